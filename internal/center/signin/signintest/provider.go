// Package signintest is an OpenID Connect provider on loopback, for tests.
package signintest

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"fmt"
	"html"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/oauth2"
)

// The only client that the provider knows.
const (
	ClientID     = "tracefold"
	ClientSecret = "a-secret-of-some-length"
)

// groups has the provider's users. Each one's address is at example.com.
var groups = map[string][]string{"ida": {"staff", "sre"}, "vic": {"staff"}, "guest": nil}

// Provider signs in whichever user is chosen on its page.
type Provider struct {
	*httptest.Server
	// Changes replaces claims in the ID token of each sign-in. UserInfo is that endpoint's answer, which is 503 if it is nil.
	Changes, UserInfo map[string]any

	key *rsa.PrivateKey
}

// New starts a provider that stops with the test.
func New(t testing.TB) *Provider {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	mux, grants := http.NewServeMux(), new(sync.Map)
	discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.RS256}}}
	p := &Provider{Server: httptest.NewServer(mux), key: key}
	t.Cleanup(p.Close)
	mux.Handle("/keys", discovery)
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"issuer": "%s", "authorization_endpoint": "%[1]s/auth", "token_endpoint": "%[1]s/token",
			"jwks_uri": "%[1]s/keys", "userinfo_endpoint": "%[1]s/userinfo"}`, p.URL)
	})
	mux.HandleFunc("/userinfo", func(w http.ResponseWriter, r *http.Request) {
		if p.UserInfo == nil || r.Header.Get("Authorization") != "Bearer for-userinfo" {
			http.Error(w, "unavailable", http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(p.UserInfo) // the test sees a short answer
	})
	mux.HandleFunc("/auth", func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("user") == "" {
			for user := range groups {
				fmt.Fprintf(w, `<p><a href="?%s&amp;user=%s">%[2]s</a>`, html.EscapeString(r.URL.RawQuery), user)
			}
			return
		}
		code := rand.Text()
		grants.Store(code, r.Form)
		http.Redirect(w, r, r.FormValue("redirect_uri")+"?"+url.Values{"code": {code}, "state": r.Form["state"]}.Encode(), http.StatusFound)
	})
	mux.HandleFunc("/token", func(w http.ResponseWriter, r *http.Request) {
		stored, _ := grants.LoadAndDelete(r.FormValue("code"))
		grant, _ := stored.(url.Values)
		w.Header().Set("Content-Type", "application/json")
		if id, secret, _ := r.BasicAuth(); id != ClientID || secret != ClientSecret {
			w.WriteHeader(http.StatusUnauthorized)
			fmt.Fprint(w, `{"error": "invalid_client"}`)
			return
		}
		if grant.Get("code_challenge") != oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) {
			http.Error(w, "invalid_grant", http.StatusBadRequest)
			return
		}
		changes := map[string]any{"nonce": grant.Get("nonce")}
		maps.Copy(changes, p.Changes)
		fmt.Fprintf(w, `{"access_token": "for-userinfo", "id_token": %q}`, p.Token(grant.Get("user"), changes))
	})
	return p
}

// Token returns a user's ID token, with some claims replaced.
func (p *Provider) Token(user string, changes map[string]any) string {
	claims := map[string]any{
		"iss": p.URL, "aud": ClientID, "exp": time.Now().Add(time.Hour).Unix(),
		"sub": user, "email": user + "@example.com", "email_verified": true, "groups": groups[user],
	}
	maps.Copy(claims, changes)
	text, _ := json.Marshal(claims) // plain values
	return oidctest.SignIDToken(p.key, "key", oidc.RS256, string(text))
}
