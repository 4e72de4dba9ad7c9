package center

import (
	"context"
	"net/http"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/api"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/grafana/pyroscope"
	"tracefold/internal/center/grafana/tempo"
	"tracefold/internal/center/jaeger"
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
	webui.Mount(routes, c.engine, c.archive)
	metrics := prom.New(c.engine, prom.Config{Window: c.Config.Window, Grace: c.Config.Grace, Runs: c.runs, Examples: c.archive.Examples, MaxSamples: int(c.Config.MemoryBytes / 512)})
	metrics.Mount(routes)
	c.archive.Mount(routes, c.engine, metrics.Unheard)
	jaeger.Mount(routes, c.engine, c.archive, metrics)
	data := grafana.Source{Engine: c.engine, Metrics: metrics}
	tempo.Mount(routes, data, c.archive)
	pyroscope.Mount(routes, data)
	return routes
}

// handler serves the node's own routes, and behind the guard all that operators use.
func (c *center) handler() http.Handler {
	mux := c.Routes(func(ctx context.Context) error {
		_, err := c.ledger.View(ctx)
		return err
	})
	gate := signin.Gate{SignIn: c.Config.SignIn, Full: c.Guard()}
	gate.ViewerTokens, gate.ProxyTokens = c.SignInTokens()
	mux.Handle("/", gate.Handler(measured(c.operatorRoutes())))
	return mux
}
