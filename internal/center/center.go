// Package center is the center's process: it takes the regions' links, keeps the
// ledger, and answers queries.
package center

import (
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/scratch"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/bucket"
	"tracefold/internal/center/digests"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/recent"
	"tracefold/internal/center/runs"
	"tracefold/internal/center/signin"
	"tracefold/internal/center/standing"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/live"
	"tracefold/internal/node"
)

// center is one running node of the center.
type center struct {
	node.Env
	ledger  *ledger.Ledger
	digests *digests.Keeper
	engine  *query.Engine
	runs    *runs.Log
	live    *recent.Store
	link    *link.Server
	archive *archive.Archive
	offered chan struct{} // closed once this run has told the others its offer

	clock *sharedClock

	absences absences
	standing standing.Views

	scratch   *scratch.Space
	freeBytes atomic.Int64 // on the disk, at the last look
}

// Serve runs a center node until ctx ends.
func Serve(ctx context.Context, env node.Env) error { return serve(ctx, ctx, env) }

// serve is Serve for a node that turns its clients away once stopping ends.
func serve(ctx, stopping context.Context, env node.Env) error {
	history, err := openBucket(env.Config.Bucket)
	if err != nil {
		return err
	}
	return newCenter(env, history).serve(ctx, stopping)
}

// ServeWith is Serve with a bucket that is open already, or nil for none.
func ServeWith(ctx context.Context, env node.Env, history bucket.Bucket) error {
	return newCenter(env, history).serve(ctx, ctx)
}

func (c *center) serve(ctx, stopping context.Context) error {
	env := c.Env
	if err := c.scratch.Clear(); err != nil {
		slog.Warn("Cannot delete the scratch files of an earlier run", "error", err)
	}
	senders, err := c.senders()
	if err != nil {
		return err
	}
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
	g.Go(func() error { c.clock.run(ctx, c.ledger); return nil })
	g.Go(func() error { c.ledger.Run(ctx); return nil })
	g.Go(func() error { c.runs.Share(ctx, env.Cluster, env.Cluster.Self().Name); return nil })
	g.Go(func() error { c.digests.Run(ctx); return nil })
	g.Go(func() error { c.archive.Run(ctx); return nil })
	g.Go(func() error { c.live.Run(ctx); return nil })
	for _, send := range senders {
		g.Go(func() error { send(ctx); return nil })
	}
	g.Go(func() error { c.watchRoom(ctx); return nil })
	g.Go(func() error { c.publishMetrics(ctx); return nil })
	g.Go(func() error { return c.link.Serve(ctx, regions) })
	queries := c.operatorRoutes()
	g.Go(func() error { c.standing.Run(ctx, c.engine, queries); return nil })
	g.Go(func() error { return node.ServeHTTP(ctx, public, env.Shield(leaving(stopping, c.handler(queries)))) })
	return g.Wait()
}

// newCenter puts a node's parts together, without starting them.
func newCenter(env node.Env, history bucket.Bucket) *center {
	cfg := env.Config
	c := &center{Env: env, offered: make(chan struct{}), clock: newSharedClock(env), runs: runs.New(cfg.Window)}
	c.scratch = scratch.New(env.FS, int64(cfg.MemoryBytes)/32, func() int64 { return c.freeBytes.Load()/2 - c.scratch.OnDisk() })
	c.ledger = ledger.New(env.Cluster, env.Store, ledger.Config{
		Regions: cfg.Regions, Window: cfg.Window, PassUnreadable: cfg.PassUnreadable, Limits: c.ledgerLimits, Now: c.clock.now,
		MemoryBytes: int64(cfg.MemoryBytes) / 2, Scratch: c.scratch, Bucket: history,
		Installation: env.Installation(), Owns: env.Owns, Beside: besideLedger,
	})
	c.digests = digests.New(env.Cluster, env.Store, c.ledger, c.digestRoom)
	if reach := ledger.Reach(len(cfg.Regions), cfg.Window); cfg.RetainModels > reach {
		slog.Warn("Models expire sooner than retain_models asks, as the center holds only so many", "after", reach, "regions", len(cfg.Regions))
	}
	c.engine = query.New(c.ledger, env.Store, query.Limits{MemoryBytes: int64(cfg.MemoryBytes) / 4, CacheBytes: int64(cfg.MemoryBytes) / 4})
	c.link = link.NewServer(env.Peer.Credentials(), c.ledger)
	c.link.Join(env.Cluster, env.Peer)
	c.link.Now = c.clock.median
	c.link.Busy, c.link.First = c.ledger.Applying, c.ledger.First
	env.ServeUpgrade(nil)
	c.link.HandleAsks(c.ledger)
	c.link.HandleCoverage(c.ledger.Coverage)
	c.link.HandleDigests(c.digests)
	c.live = recent.New(int(cfg.MemoryBytes / 16))
	c.live.Share(env.Cluster, env.Peer)
	c.link.HandleLane(live.Route, c.live.Receive)
	c.archive = archive.New(archive.Config{Limits: c.archiveLimits, Regions: c.regionNames, DropKeys: c.dropKeys, Allow: signin.UseRealTraces, Known: c.known}, env.Cluster, env.Store, env.Peer, c.link)
	return c
}

func (c *center) known(ctx context.Context) (*sums.Known, error) {
	v, err := c.ledger.View(ctx)
	if err == nil {
		c.ledger.Learn(ctx, v)
	}
	return c.ledger.Known(), err
}

func (c *center) dropKeys(ctx context.Context) (map[string][]string, error) {
	v, err := c.ledger.View(ctx)
	if err != nil {
		return nil, err
	}
	keys := map[string][]string{}
	for _, r := range v.Regions {
		keys[r.Name] = r.Dropped().Keys()
	}
	return keys, nil
}

func (c *center) regionNames() (names []string) {
	for _, r := range c.ledger.Cached().Regions {
		names = append(names, r.Name)
	}
	return names
}
