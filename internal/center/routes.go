package center

import (
	"cmp"
	"context"
	"net/http"

	"tracefold/internal/base/background"
	"tracefold/internal/center/analysis"
	"tracefold/internal/center/api"
	"tracefold/internal/center/costs"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/grafana/pyroscope"
	"tracefold/internal/center/grafana/tempo"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/notify"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/signin"
	"tracefold/internal/center/webui"
)

// OperatorRoutes returns the routes that every center node mounts for operators, without any data behind them.
// They cannot answer. The sweep for secrets in test/routes reads their patterns, so that it covers each new route.
func OperatorRoutes() *http.ServeMux { return new(center).operatorRoutes() }

func (c *center) operatorRoutes() *http.ServeMux {
	routes := http.NewServeMux()
	api.Mount(routes, c.engine)
	analysis.New(c.engine).Mount(routes) // it has turns of its own, so that scripts cannot take all those of the pages
	routes.Handle("GET /tracefold/v1/bucket", api.JSON(c.bucketStatus).Taking())
	notify.Mount(routes, c.Cluster, c.Config)
	webui.MountLive(routes, c.engine, c.archive, c.live)
	metrics := prom.New(c.engine, prom.Config{Window: c.Config.Window, Grace: c.Config.Grace, Runs: c.runs, Live: c.live, Examples: c.archive.Examples, MaxSamples: int(c.Config.MemoryBytes / 512)})
	metrics.Mount(routes)
	c.archive.Mount(routes, c.engine, metrics.Unheard)
	costs.Mount(routes, c.engine, c.archive)
	jaeger.Mount(routes, c.engine, c.archive, metrics)
	data := grafana.Source{Engine: c.engine, Metrics: metrics}
	tempo.Mount(routes, data, c.archive)
	pyroscope.Mount(routes, data)
	return routes
}

// handler serves the node's own routes, and behind the guard all that operators use.
func (c *center) handler(queries *http.ServeMux) http.Handler {
	mux := c.Routes(func(ctx context.Context) error {
		_, err := c.ledger.View(ctx)
		return cmp.Or(err, c.standing.Ready())
	})
	gate := signin.Gate{SignIn: c.Config.SignIn, Full: c.Guard()}
	if gate.OIDC != nil {
		gate.Ended = signin.FollowEndedSessions(c.Cluster.Context(), c.Cluster)
	}
	gate.ViewerTokens, gate.ProxyTokens = c.SignInTokens()
	answers := measured(queries)
	mux.Handle("/", gate.Handler(prom.LiveRulesTo(answers, api.Yielding(c.ledger.Behind, background.Cores()/2, answers))))
	return mux
}
