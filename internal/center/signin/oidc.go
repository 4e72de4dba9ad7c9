package signin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
)

const (
	signInPath   = "/auth/sign-in"
	callbackPath = "/auth/callback"
	signOutPath  = "/auth/sign-out"

	sessionCookie = "tracefold-session"
	sessionLife   = 8 * time.Hour
	// attemptCookie is followed by the attempt's state, so that several tabs can sign in at once.
	attemptCookie = "tracefold-attempt-"
	attemptLife   = 10 * time.Minute
)

// provider signs browsers in by the authorization code flow, with PKCE. It also takes an ID token as a bearer token.
type provider struct {
	Gate
	cookies    cookies
	client     *http.Client
	discovered atomic.Pointer[oidc.Provider]
}

// attempt is a sign-in that has gone to the provider.
type attempt struct{ Nonce, Verifier, To string }

func newProvider(g Gate) *provider {
	site, _ := url.Parse(strings.TrimRight(g.OIDC.URL, "/")) // the configuration has been checked
	key := fmt.Sprintln("tracefold cookies", g.OIDC.Issuer, g.OIDC.ClientID, g.OIDC.ClientSecret)
	return &provider{Gate: g, cookies: cookies{key, site}, client: &http.Client{Timeout: 10 * time.Second}}
}

func (p *provider) url(path string) string { return p.cookies.site.String() + path }

func (p *provider) mount(mux *http.ServeMux) {
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		"GET " + signInPath: p.signIn, "GET " + callbackPath: p.callback, "POST " + signOutPath: p.signOut,
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Cache-Control", "no-store")
			if err := serve(w, r); err != nil {
				http.Error(w, "You cannot be signed in: "+err.Error(), statusOf(w, err))
			}
		})
	}
}

// discover asks the provider about itself at the first use. So a center starts, and its tokens work, while the provider is down.
func (p *provider) discover(ctx context.Context) (*oidc.Provider, *oauth2.Config, error) {
	found := p.discovered.Load()
	if found == nil {
		var err error
		if found, err = oidc.NewProvider(oidc.ClientContext(ctx, p.client), p.OIDC.Issuer); err != nil {
			return nil, nil, fmt.Errorf("asking the identity provider: %w", err)
		}
		p.discovered.Store(found)
	}
	scopes := p.OIDC.Scopes
	if scopes == nil {
		scopes = []string{"email", "profile"}
	}
	if !slices.Contains(scopes, oidc.ScopeOpenID) {
		scopes = append([]string{oidc.ScopeOpenID}, scopes...)
	}
	return found, &oauth2.Config{
		ClientID: p.OIDC.ClientID, ClientSecret: p.OIDC.ClientSecret, Endpoint: found.Endpoint(), RedirectURL: p.url(callbackPath), Scopes: scopes,
	}, nil
}

// sendToSignIn goes by way of the center's public URL, since the attempt's cookie must be set there.
func (p *provider) sendToSignIn(w http.ResponseWriter, r *http.Request) {
	http.Redirect(w, r, p.url(signInPath+"?to="+url.QueryEscape(r.URL.RequestURI())), http.StatusFound)
}

func (p *provider) signIn(w http.ResponseWriter, r *http.Request) error {
	_, client, err := p.discover(r.Context())
	if err != nil {
		return err
	}
	const mostInCookie = 2000
	state, a := rand.Text(), attempt{rand.Text(), oauth2.GenerateVerifier(), r.FormValue("to")}
	if !strings.HasPrefix(a.To, "/") || len(a.To) > mostInCookie { // without the slash it could lengthen the host's name
		a.To = "/"
	}
	p.cookies.set(w, attemptCookie+state, a, attemptLife)
	http.Redirect(w, r, client.AuthCodeURL(state, oidc.Nonce(a.Nonce), oauth2.S256ChallengeOption(a.Verifier)), http.StatusFound)
	return nil
}

func (p *provider) callback(w http.ResponseWriter, r *http.Request) error {
	ctx, name, a := r.Context(), attemptCookie+r.FormValue("state"), attempt{}
	if _, ok := p.cookies.get(r, name, &a); !ok {
		return refuse(http.StatusBadRequest, "this browser did not begin the sign-in, or it took over %v; open %s again", attemptLife, p.url("/"))
	}
	p.cookies.set(w, name, nil, -time.Second)
	if problem := r.FormValue("error"); problem != "" {
		return refuse(http.StatusForbidden, "the provider says %.100q: %.300q", problem, r.FormValue("error_description"))
	}
	_, client, err := p.discover(ctx)
	if err != nil {
		return err
	}
	tokens, err := client.Exchange(oidc.ClientContext(ctx, p.client), r.FormValue("code"), oauth2.VerifierOption(a.Verifier))
	if failed, ok := errors.AsType[*oauth2.RetrieveError](err); ok && failed.ErrorCode == "invalid_client" {
		return fmt.Errorf("the provider refuses the center's client_id or its secret, which must be alone in client_secret_file: %w", err)
	} else if err != nil {
		return err
	}
	idToken, _ := tokens.Extra("id_token").(string)
	said, err := p.verify(ctx, idToken, a.Nonce)
	if err != nil {
		return err
	}
	who := p.person(said, p.complete(ctx, said, tokens))
	user, err := p.user(who, "oidc")
	if err != nil {
		slog.Warn("A user was refused", "reason", err, "from", r.RemoteAddr)
		return err
	}
	slog.Info("A user signed in", "user", user.Name, "role", user.Role, "id", who.ID, "provider", who.Basis, "from", r.RemoteAddr)
	p.cookies.set(w, sessionCookie, who, sessionLife)
	http.Redirect(w, r, p.url(a.To), http.StatusFound)
	return nil
}

// identify goes by a request's ID token, or else by its session.
func (p *provider) identify(r *http.Request) (User, error) {
	var who person
	if token := access.TokenOf(r.Header.Get("Authorization")); strings.Count(token, ".") == 2 {
		said, err := p.verify(r.Context(), token, "")
		if err != nil {
			return User{}, err
		}
		// A sign-in needs no such check, since the center fetches that token itself, and knows it by its nonce.
		if !said.isIssuedTo(p.OIDC.ClientID) {
			return User{}, refuse(http.StatusUnauthorized, "the token may have been issued to another application: its azp must be %q, or it must have no azp and no other audience", p.OIDC.ClientID)
		}
		who = p.person(said, nil)
	} else if _, ok := p.session(r, &who); !ok {
		return User{}, errUnknown
	}
	return p.user(who, "oidc")
}

// verify checks an ID token's signature, issuer, audience and expiry, and its nonce if one is given.
func (p *provider) verify(ctx context.Context, idToken, nonce string) (said claims, _ error) {
	found, _, err := p.discover(ctx)
	if err != nil {
		return nil, err
	}
	token, err := found.Verifier(&oidc.Config{ClientID: p.OIDC.ClientID}).Verify(ctx, idToken)
	if err == nil {
		err = token.Claims(&said)
	}
	switch {
	case err != nil:
		return nil, refuse(http.StatusUnauthorized, "the ID token is not valid: %w", err)
	case nonce != "" && token.Nonce != nonce:
		return nil, refuse(http.StatusUnauthorized, "the ID token is from another sign-in")
	case token.Subject == "":
		return nil, refuse(http.StatusUnauthorized, "the ID token names no subject")
	}
	return said, nil
}

// complete adds what the provider's UserInfo endpoint says to an ID token that lacks the groups or a verified address.
// Okta, for one, leaves both out of the token.
func (p *provider) complete(ctx context.Context, said claims, accessToken *oauth2.Token) error {
	found, groupsClaim := p.discovered.Load(), p.groupsClaim()
	isGroup := func(entry string) bool { return strings.HasPrefix(entry, config.GroupPrefix) }
	lacksGroups := said[groupsClaim] == nil && slices.ContainsFunc(slices.Concat(p.Viewers, p.Investigators), isGroup)
	if found.UserInfoEndpoint() == "" || !lacksGroups && said.address() != "" {
		return nil
	}
	info, err := found.UserInfo(oidc.ClientContext(ctx, p.client), oauth2.StaticTokenSource(accessToken))
	if err != nil {
		return err
	}
	if info.Subject != said.text("sub") {
		return errors.New("it describes another user")
	}
	var more claims
	if err := info.Claims(&more); err != nil {
		return err
	}
	if said[groupsClaim] == nil {
		said[groupsClaim] = more[groupsClaim]
	}
	if said.address() == "" && more.isTrue("email_verified") { // both, since the proof is of that address only
		said["email"], said["email_verified"] = more["email"], true
	}
	return nil
}
