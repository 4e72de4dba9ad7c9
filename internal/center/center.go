// Package center is the center's process: it takes the regions' links, keeps the
// ledger, and answers queries.
package center

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/ledger"
	"tracefold/internal/link"
	"tracefold/internal/node"
	"tracefold/internal/query"
)

// The ages up to which data is kept, unless the disk's budget is reached first.
const (
	DefaultRetainModels = 48 * time.Hour
	DefaultRetainSums   = 14 * 24 * time.Hour
)

// Center is one running node of the center.
type Center struct {
	node.Env
	Ledger *ledger.Ledger
	Engine *query.Engine
	Link   *link.Server
}

// Serve runs a center node until ctx ends.
func Serve(ctx context.Context, env node.Env) error {
	c := New(env)
	handler := c.handler()
	regions, err := env.Network.Listen(env.Config.Link)
	if err != nil {
		return err
	}
	public, err := env.Listen(env.Config.HTTP)
	if err != nil {
		regions.Close()
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { c.Ledger.Run(ctx); return nil })
	g.Go(func() error { c.publishMetrics(ctx); return nil })
	g.Go(func() error { return c.Link.Serve(ctx, regions) })
	g.Go(func() error { return node.ServeHTTP(ctx, public, handler) })
	return g.Wait()
}

// New puts a node's parts together, without starting them.
func New(env node.Env) *Center {
	cfg := env.Config
	retainModels := cmp.Or(cfg.RetainModels, DefaultRetainModels)
	c := &Center{Env: env}
	c.Ledger = ledger.New(env.Cluster, env.Store, ledger.Config{
		Regions: cfg.Regions, Window: cfg.Window, NodeBytes: dataBytes(int64(cfg.DiskBytes)),
		RetainModels: retainModels, RetainSums: cmp.Or(cfg.RetainSums, max(DefaultRetainSums, retainModels)),
	})
	c.Engine = query.New(c.Ledger, env.Store, query.Limits{MemoryBytes: int64(cfg.MemoryBytes) / 4, CacheBytes: int64(cfg.MemoryBytes) / 4})
	c.Link = link.NewServer(env.Peer.Credentials(), c.Ledger)
	return c
}

// dataBytes is the part of a disk for models and sums. The rest is for etcd, and
// for files that are staged or wait to be deleted.
func dataBytes(disk int64) int64 { return max(disk/2, disk/10*8-1<<30) }

func (c *Center) handler() http.Handler {
	routes := http.NewServeMux()
	c.mount(routes)
	mux := c.Routes(func(ctx context.Context) error {
		_, err := c.Ledger.View(ctx)
		return err
	})
	mux.Handle("/", c.Guard().Handler(measured(routes)))
	return mux
}
