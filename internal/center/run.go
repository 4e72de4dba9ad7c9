package center

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node"
	"tracefold/internal/node/config"
)

// defaultStopDelay gives a load balancer time to notice. Kubernetes withdraws a pod's address only while the pod is already stopping.
const defaultStopDelay = 7 * time.Second

// RunNode runs a whole center node. When stopping ends, it fails /readyz and answers
// for a while longer, so that clients can move. An interrupt stops it at once.
func RunNode(stopping context.Context, cfg config.Node) error {
	ctx, stop := signal.NotifyContext(context.WithoutCancel(stopping), os.Interrupt)
	defer stop()
	var serving atomic.Bool
	defer context.AfterFunc(stopping, func() {
		slog.Info("Stopping", "reason", context.Cause(stopping))
		if delay := stopDelay(cfg); delay > 0 && serving.Load() {
			clock.Sleep(ctx, delay)
		}
		stop()
	})()
	return node.Run(ctx, cfg, nil, nil, func(ctx context.Context, env node.Env) error {
		serving.Store(true)
		defer serving.Store(false)
		go env.WatchDrains(ctx, nil)
		return serve(ctx, stopping, env)
	})
}

func stopDelay(cfg config.Node) time.Duration {
	if cfg.StopDelay != 0 || config.Loopback(cfg.HTTP) {
		return cfg.StopDelay
	}
	return defaultStopDelay
}

// leaving has clients and load balancers move to other nodes once stopping ends.
func leaving(stopping context.Context, routes http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stopping.Err() != nil {
			if w.Header().Set("Connection", "close"); r.URL.Path == "/readyz" {
				http.Error(w, "this node is about to stop", http.StatusServiceUnavailable)
				return
			}
		}
		routes.ServeHTTP(w, r)
	})
}
