package center

import (
	"cmp"
	"context"
	"net/http"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/grafana/pyroscope"
	"tracefold/internal/center/grafana/tempo"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/signin"
	"tracefold/internal/center/webui"
)

// queries serves all that operators use.
func (c *center) queries() *http.ServeMux {
	routes := http.NewServeMux()
	metrics := prom.New(c.engine, prom.Config{Window: c.Config.Window, Grace: c.Config.Grace, MaxSamples: int(c.Config.MemoryBytes / 512), Examples: c.archive.Examples})
	metrics.Mount(routes)
	figures := analysis.New(c.engine)
	c.mountStableAPI(routes, figures, metrics.Unheard)
	webui.Mount(routes, c.engine, figures, c.archive)
	jaeger.Mount(routes, c.engine, c.archive, metrics)
	data := grafana.Source{Engine: c.engine, Metrics: metrics}
	tempo.Mount(routes, data, c.archive)
	pyroscope.Mount(routes, data)
	return routes
}

// mountStableAPI adds every route under /tracefold/v1/. Each must be described in api/openapi.yaml.
func (c *center) mountStableAPI(mux api.Mux, figures *analysis.Server, unheard archive.Unheard) {
	api.Mount(mux, c.engine)
	figures.Mount(mux)
	c.archive.Mount(mux, c.engine, unheard)
}

// handler serves the node's own routes, and its queries to those who are signed in.
func (c *center) handler(routes *http.ServeMux) http.Handler {
	mux := c.Routes(func(ctx context.Context) error {
		_, err := c.ledger.View(ctx)
		return cmp.Or(err, c.standing.Ready())
	})
	gate := signin.Gate{SignIn: c.Config.SignIn, Full: c.Guard()}
	gate.ViewerTokens, gate.ProxyTokens = c.SignInTokens()
	mux.Handle("/", gate.Handler(measured(routes)))
	return mux
}
