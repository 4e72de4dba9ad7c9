// Package signin finds out who makes each request to a center, and whether they may use real traces.
//
// Gate puts the user in the request's context. The archive, through which every real span is read, calls UseRealTraces
// with that context, and it refuses one without a user. A session is a signed cookie, which any center node
// can check against the group's list of those that have ended. docs/reference/sign-in.md describes it for users.
package signin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// The roles.
const (
	Viewer       = "viewer"       // sees aggregates and regenerated traces
	Investigator = "investigator" // may also search and recall real ones
)

// User is whom a request is from.
type User struct {
	Name string `json:"name"`
	Role string `json:"role"`
	By   string `json:"by"` // how that is known: oidc, proxy, token, certificate or loopback

	basis string // see person
}

// Gate admits a center's users.
type Gate struct {
	config.SignIn
	// Full judges certificates, and the tokens of investigators.
	Full access.Guard
	// ViewerTokens and ProxyTokens return the present ones. Each may be nil.
	ViewerTokens, ProxyTokens func() []string
	// Ended is needed only with OIDC.
	Ended *EndedSessions
}

// refusal is an error with its HTTP status.
type refusal struct {
	status int
	error
}

func refuse(status int, format string, args ...any) error {
	return refusal{status, fmt.Errorf(format, args...)}
}

var errUnknown = refuse(http.StatusUnauthorized, "you are not signed in; reload the page, or send a token or a client certificate")

// Handler passes the requests of known users on to next.
func (g Gate) Handler(next http.Handler) http.Handler {
	mux, provider := http.NewServeMux(), (*provider)(nil)
	if g.OIDC != nil {
		provider = newProvider(g)
		provider.mount(mux)
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		user, err := g.identify(r)
		if errors.Is(err, errUnknown) && provider != nil {
			user, err = provider.identify(r)
		}
		switch unknown := errors.Is(err, errUnknown); {
		case unknown && provider == nil:
			access.Challenge(w)
		case unknown && strings.HasSuffix(r.URL.Path, signInPath) && r.Method == http.MethodGet: // another redirect would come back here
			http.Error(w, fmt.Sprintf("You cannot be signed in: the center was asked for %.200q, and not for %s. "+
				"sign_in.oidc.url must be the center's own address, and a proxy must remove any path that it has.", r.URL.Path, signInPath), http.StatusNotFound)
		case unknown && r.Method == http.MethodGet && strings.Contains(r.Header.Get("Accept"), "text/html"):
			provider.sendToSignIn(w, r)
		case err != nil:
			api.WriteJSON(w, statusOf(w, err), api.Failure{Error: err.Error()})
		case r.URL.Path == "/ui/api/user":
			api.WriteJSON(w, http.StatusOK, user)
		default:
			next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), visitKey{}, visit{user, r})))
		}
	})
	return mux
}

func statusOf(w http.ResponseWriter, err error) int {
	r, ok := errors.AsType[refusal](err)
	if !ok {
		return http.StatusBadGateway // the provider failed
	} else if r.status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	return r.status
}

// identify tries every way but OIDC.
func (g Gate) identify(r *http.Request) (User, error) {
	authorization := r.Header.Get("Authorization")
	has := func(tokens func() []string) bool {
		return tokens != nil && access.Guard{Tokens: tokens}.Allow(authorization, nil)
	}
	byToken := func(role string) (User, error) {
		return User{Name: fmt.Sprintf("%.4x", sha256.Sum256([]byte(access.TokenOf(authorization)))), Role: role, By: "token"}, nil
	}
	switch holder, _ := pki.Peer(r.TLS); {
	case g.Proxy != nil && has(g.ProxyTokens):
		return g.fromProxy(r.Header)
	case g.Proxy != nil && len(r.Header.Values(g.Proxy.UserHeader)) > 0:
		return User{}, refuse(http.StatusForbidden, "only the proxy may send %s, with its own token", g.Proxy.UserHeader)
	case has(g.ViewerTokens):
		return byToken(Viewer)
	case has(g.Full.Tokens):
		return byToken(Investigator)
	case !g.Full.Allow("", r.TLS):
		return User{}, errUnknown
	case holder.Name != "":
		return User{Name: holder.Name, Role: Investigator, By: "certificate"}, nil
	}
	return User{Name: "anyone", Role: Investigator, By: "loopback"}, nil
}

func (g Gate) fromProxy(header http.Header) (User, error) {
	names := header.Values(g.Proxy.UserHeader)
	if len(names) != 1 || names[0] == "" {
		return User{}, refuse(http.StatusForbidden, "the proxy must name one user in %s", g.Proxy.UserHeader)
	}
	groups := strings.Split(strings.Join(header.Values(g.Proxy.GroupsHeader), ","), ",")
	for i := range groups {
		groups[i] = strings.TrimSpace(groups[i])
	}
	return g.user(person{Name: names[0], Groups: groups}, "proxy")
}

type visitKey struct{}

type visit struct {
	User
	request *http.Request
}

// UseRealTraces returns query.ErrForbidden unless ctx is of an investigator's request, and otherwise logs what they do.
func UseRealTraces(ctx context.Context, action string) error {
	v, _ := ctx.Value(visitKey{}).(visit)
	if v.Role != Investigator {
		return fmt.Errorf("%w%s", query.ErrForbidden, v.basis)
	}
	slog.Info("Real traces were used", "user", v.Name, "by", v.By, "action", action,
		"from", v.request.RemoteAddr, "request", fmt.Sprintf("%.4096s", v.request.URL.RequestURI()))
	return nil
}
