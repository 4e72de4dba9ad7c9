package node

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
)

// Guard returns who may send data to an edge, or query a center. It admits everyone only
// on a node without TLS, and config.Load turns TLS on for every node that listens beyond loopback.
func (e Env) Guard() access.Guard {
	if e.Config.Role == pki.Edge {
		return e.guard(e.Config.Token, e.tokens, pki.Sender)
	}
	g := e.guard(e.Config.Token, e.tokens, pki.Operator)
	if g.Tokens == nil && e.Config.HasRoles() {
		g.Tokens = func() []string { return nil }
	}
	return g
}

// SignInTokens returns the present tokens of a center's viewers and of its proxy. Each may be nil.
func (e Env) SignInTokens() (viewers, proxy func() []string) { return e.viewerTokens, e.proxyTokens }

// followTokenFiles keeps every kind of token up to date until ctx ends.
func (e *Env) followTokenFiles(ctx context.Context) {
	cfg := e.Config
	e.tokens, e.monitorTokens = followTokens(ctx, cfg.TokenFile, cfg.Token), followTokens(ctx, cfg.MonitorTokenFile, cfg.MonitorToken)
	e.viewerTokens = followTokens(ctx, cfg.ViewerTokenFile, cfg.ViewerToken)
	if p := cfg.SignIn.Proxy; p != nil {
		e.proxyTokens = followTokens(ctx, p.TokenFile, p.Token)
	}
}

// refuseRetiredTokens leaves out of every kind the tokens that the node's group has retired, and keeps a viewer's token from rising.
func (e *Env) refuseRetiredTokens() {
	for kind, tokens := range map[string]*func() []string{"data": &e.tokens, "monitor": &e.monitorTokens, "viewer": &e.viewerTokens, "proxy": &e.proxyTokens} {
		*tokens = withoutRetired(e.Cluster, kind, *tokens)
	}
	if e.Config.Role != pki.Edge {
		e.viewerTokens = withFormerViewers(e.Cluster, e.viewerTokens, e.tokens)
	}
}

// MonitorGuard returns who may see the node's own metrics, profiles and status.
// The tokens that send data or query never do, and a node that asks for one does not leave these open.
func (e Env) MonitorGuard() access.Guard {
	g := e.guard(e.Config.MonitorToken, e.monitorTokens, pki.Operator)
	if g.Tokens == nil && e.Guard().Tokens != nil {
		g.Tokens = func() []string { return nil }
	}
	return g
}

// Shield wraps all that the node serves on its HTTP port. A node on loopback with no token trusts whoever
// can connect, which includes any web page that is open on its machine, so it refuses what such pages send.
func (e Env) Shield(routes http.Handler) http.Handler {
	if cfg := e.Config; !cfg.TLS.Serve && cfg.TokenFile == "" && !cfg.HasRoles() && config.Loopback(cfg.HTTP) {
		return access.LocalOnly(routes, cfg.SharedNames)
	}
	return routes
}

// guard takes the configured tokens, or those of their file if it is followed.
func (e Env) guard(configured string, followed func() []string, role string) (g access.Guard) {
	if g.Tokens = followed; followed == nil && configured != "" {
		g.Tokens = func() []string { return strings.Fields(configured) }
	}
	if e.Config.TLS.Serve {
		g.Roles, g.Creds = []string{role}, e.Peer.Credentials()
	}
	return g
}

// followTokens returns the tokens that a file holds, and reads it again each second until ctx ends. It is nil without a file.
// A file that cannot be read changes nothing. One that is empty or malformed ends the tokens that begin no line of it, once it
// has been so twice: it may just be half written, and senders drop what is refused.
func followTokens(ctx context.Context, file, first string) func() []string {
	if file == "" {
		return nil
	}
	var tokens atomic.Pointer[[]string]
	tokens.Store(new(strings.Fields(first)))
	go func() {
		complain := rate.Sometimes{Interval: time.Minute}
		for flawed := false; clock.Sleep(ctx, time.Second); {
			text, err := config.ReadTokens(file)
			if err == nil {
				tokens.Store(new(strings.Fields(text)))
			} else if lines, readErr := config.TokenLines(file); flawed && readErr == nil {
				tokens.Store(new(slices.DeleteFunc(slices.Clone(*tokens.Load()), func(token string) bool {
					return !slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line+" ", token+" ") })
				})))
			}
			if flawed = err != nil; flawed {
				complain.Do(func() { slog.Warn("No new token can be read", "err", err) })
			}
		}
	}()
	return func() []string { return *tokens.Load() }
}
