// Package access decides who may send data to an edge or query a center, and
// has the client that the commands ask them with.
package access

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"net/http"
	"slices"
	"strings"

	"tracefold/internal/node/pki"
)

// Guard admits a client that has one of the tokens, or a certificate of one of the
// roles. The zero Guard admits everyone, and is for loopback listeners.
type Guard struct {
	Tokens func() []string
	Roles  []string
	Creds  *pki.Credentials // knows which certificates are withdrawn
}

// Allow judges an Authorization header, which may hold the token as a bearer
// token or as a basic password, and the connection's TLS state, which may be nil.
func (g Guard) Allow(authorization string, state *tls.ConnectionState) bool {
	if id, ok := pki.Peer(state); ok && slices.Contains(g.Roles, id.Role) && !g.Creds.Withdrawn(state) {
		clients.note(state.PeerCertificates[0].NotAfter)
		return true
	}
	if g.Tokens == nil {
		return g.Roles == nil
	}
	got := sha256.Sum256([]byte(TokenOf(authorization)))
	return slices.ContainsFunc(g.Tokens(), func(token string) bool {
		want := sha256.Sum256([]byte(token))
		return subtle.ConstantTimeCompare(got[:], want[:]) == 1
	})
}

// TokenOf returns the bearer token or the basic password in an Authorization header.
func TokenOf(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		_, token, _ = (&http.Request{Header: http.Header{"Authorization": {authorization}}}).BasicAuth()
	}
	return token
}

// Challenge answers 401, in a way that has a browser ask for the token.
func Challenge(w http.ResponseWriter) {
	w.Header().Set("WWW-Authenticate", `Basic realm="tracefold: any user name, with the token as the password"`)
	http.Error(w, "this needs the token or a client certificate", http.StatusUnauthorized)
}

// Handler answers 401 to the clients that g does not admit.
func (g Guard) Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !g.Allow(r.Header.Get("Authorization"), r.TLS) {
			Challenge(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}
