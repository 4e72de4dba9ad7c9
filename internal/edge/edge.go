// Package edge wires one edge node together: intake into segments, the shard
// workers, the merge, and its turns as the region's leader and shipper.
package edge

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/background"
	"tracefold/internal/base/lru"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/merge"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/ring"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
	"tracefold/internal/edge/supply"
	"tracefold/internal/edge/tally"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
	"tracefold/internal/span/record"
)

// Edge is one edge node, without its public listeners.
type Edge struct {
	env      node.Env
	budget   budget
	schedule position.Schedule
	started  time.Time

	encoder  *record.Encoder // it appends under the segment writer's lock
	segments *segment.Node
	scratch  *scratch.Space
	view     *position.View
	shards   *shard.Node
	merge    *merge.Node
	spool    *spool.Spool
	shipper  *link.Shipper
	real     *supply.Node
	live     *tally.Region

	admission    admission
	resends      resends
	digests      digests
	atCenter     centerDigests
	pauses       pauses
	refusals     refusals
	availability *leader.AvailabilityLog
	keptUptime   atomic.Pointer[keptUptime]
	confirmedAt  atomic.Pointer[time.Time] // when the center last took a model
	tail         tail
	paths        *leader.Paths
	stall        stall
	meter        loadMeter
	spared       sparedNode
	begun        atomic.Bool // see storeBeginning
}

// New returns a node that answers its peers, and does the rest once it is Run.
func New(env node.Env) *Edge {
	cfg := env.Config
	record.FitMemory(int64(cfg.MemoryBytes))
	e := &Edge{
		env: env, budget: newBudget(cfg), schedule: position.Schedule{Window: cfg.Window, Grace: cfg.Grace},
		started: time.Now(), encoder: record.NewEncoder(), view: position.NewView(), availability: leader.NewAvailabilityLog(env.Now),
		resends: newResends(env.Store, newBudget(cfg)), paths: leader.NewPaths(env.Cluster, env.Peer),
	}
	e.live = e.newTally()
	e.digests = newDigests(env.Store, e.readAtCenter)
	if env.Asleep != nil {
		e.view.Asleep = env.Asleep
	}
	e.pauses.view, e.encoder.Window = e.view, cfg.Window
	// Copies from other writers go on a little past the point at which this node pushes back.
	e.segments = segment.New(env.FS, env.Cluster, env.Peer, segment.Options{
		MaxBytes: e.budget.data, Reserve: e.budget.reserve / 4 * 3, Remember: e.budget.frames,
		Arrived: record.FrameArrived, Dropped: cfg.DropKeys, Owner: env.Owner(),
		InTouch:    func() bool { return time.Since(e.view.Current().Heard) < position.Every*3/2 },
		Overloaded: func() bool { last := e.view.Current().Last(); return last != nil && last.Limit > 0 },
	})
	e.real = supply.New(supply.Config{
		// The ring gives way well before the disk is so full that intake pushes back.
		Ring:  ring.Config{Bytes: e.budget.recall, KeepFree: e.budget.reserve / 2 * 3, Promised: e.promised, DropKeys: cfg.DropKeys, FileBytes: int64(cfg.MemoryBytes) / 32},
		OneIn: cfg.SampleOneIn, Window: cfg.Window, BitsPerSecond: int64(cfg.LinkRate),
		Spooled: func() bool { _, windows := e.spool.Usage(); return windows > 0 },
	}, env.FS, env.Cluster, env.Peer)
	// It takes no room that a commit may need, as only a commit frees it.
	e.scratch = scratch.New(env.FS, e.budget.waiting, e.admission.room.Load)
	models := model.Config{Window: cfg.Window, MaxError: cfg.MaxError, MemoryBytes: e.budget.tables, CrossRegion: true, Withhold: true}
	e.shards = shard.New(shard.Config{
		Schedule: e.schedule, Model: models, Memory: env.Memory, Scratch: e.scratch, MostThreads: e.budget.threads, OnCandidate: e.real.OnCandidate,
		Rate: int64(cfg.ShardRate), Detour: e.paths.Detour, DiskRoom: e.admission.spare.Load, Lateness: e.admission.lateness.current,
	}, env.Cluster, env.Peer, env.Store, e.segments, e.view)
	e.merge = merge.New(models, env.Peer, env.Memory)
	e.merge.Own, e.merge.View, e.merge.Stored = e.shards.Chunk, e.view, e.shards.StoredChunk
	e.merge.Store, e.merge.Scratch, e.merge.Merged = env.Store, e.scratch, env.Merged
	e.spool = spool.New(env.Cluster, env.Store, cfg.Region, cfg.Window)
	e.shipper = link.NewShipper(e.spool, env.Cluster, env.Network, env.Peer.Credentials(), link.Config{
		Centers: cfg.Centers, BitsPerSecond: int64(cfg.LinkRate), SpoolLimit: e.spoolLimit, Detail: e.detail, Answer: true, SpanIndexRoom: e.reserveRoom, ReserveLimit: e.reserveLimit,
		DropKeys: cfg.DropKeys, CacheBytes: int(e.budget.keysInUse), OpenWindow: e.openWindow, Clock: e.regionTime,
		Withdraw: func(ctx context.Context, start time.Time) error { return leader.Withdraw(ctx, e.region(), start) },
		Remake:   func(ctx context.Context, start time.Time) error { return leader.Remake(ctx, e.region(), start) },
		Lane:     e.useLane,
	})
	env.ServeUpgrade(e.shipper.CenterHas)
	e.atCenter.cut, e.atCenter.files = e.shipper.Cut, lru.New[string, []byte](int(cfg.MemoryBytes/64))
	peer.HandleBytes(env.Peer, centerDigestsPath, e.atCenter.serve)
	e.merge.OnTrees = e.shipper.TakeEarlyParts(env.Peer)
	e.admission.backfill.hasRoom = e.askForBackfill
	peer.HandleJSON(env.Peer, backfillPath, new(cellUnion).hasRoom)
	e.spared.processor = env.Processor
	leader.ServeSpeed(env.Peer, e.spared.speed)
	leader.ServeReports(env.Peer, func(p leader.Poll) leader.Report {
		e.availability.Hear(p)
		refused, uncut := e.countRefusals(0)
		cause, _ := e.refusals.cause.Load().(string)
		return leader.Report{
			Progress: e.shards.Progress(), Cores: background.Turns(), Heard: e.view.Current().Seq(), BadPaths: e.paths.Bad(),
			Testimony: e.testify(), Center: e.shipper.CenterClock(), Refused: refused, Unpublished: uncut, Cause: cause, Load: e.meter.load(), Tail: e.tail.current(),
			Room: e.admission.room.Load(), Disk: e.admission.disk.Load(), Taken: e.admission.diskLimit.taken(), Surcharge: e.admission.surcharge.Load(),
			CenterSilent: time.Since(e.shipper.CenterHeard()), CPU: math.Float64frombits(e.meter.cpu.Load()),
		}
	})
	return e
}

// Run works until ctx ends, or until something fails that trying again cannot mend.
func (e *Edge) Run(ctx context.Context) error {
	defer e.merge.Close()
	if err := e.scratch.Clear(); err != nil {
		slog.Warn("Cannot delete the scratch files of an earlier run", "error", err)
	}
	g, ctx := errgroup.WithContext(ctx)
	run := func(fn func(context.Context)) { g.Go(func() error { fn(ctx); return nil }) }
	g.Go(func() error { return e.view.Follow(ctx, e.env.Cluster) })
	g.Go(func() error { return e.segments.Run(ctx) })
	g.Go(func() error { return e.spool.Run(ctx) })
	run(e.real.Run)
	run(e.live.Run)
	run(e.keepUptime)
	run(e.watchSparing)
	run(e.watchConfirmations)
	g.Go(func() error {
		snap, err := e.view.Await(ctx, func(*position.Snapshot) bool { return true })
		if err != nil {
			return nil // ctx ended
		}
		if st := snap.State; st != nil && st.Window != e.schedule.Window {
			return fmt.Errorf("window is %s, but this region's data is in windows of %s", e.schedule.Window, st.Window)
		}
		run(e.shards.Run)
		run(e.merge.Run)
		run(e.shipper.Run)
		run(e.watchDisk)
		run(e.probe)
		run(func(ctx context.Context) { e.paths.Run(ctx, e.late) })
		leader.Run(ctx, e.region())
		return nil
	})
	return g.Wait()
}

// useLane runs while this node is the shipper and a center answers.
func (e *Edge) useLane(ctx context.Context, lane *link.Lane) {
	var tasks sync.WaitGroup
	tasks.Go(func() { e.live.Ship(ctx, lane) })
	tasks.Go(func() {
		shared := e.adoptDigests(ctx, lane) // first, since intake takes the center's answer as the sign that they are listed
		tasks.Go(func() { e.shareDigests(ctx, lane, shared) })
		leader.Reconcile(ctx, e.region(), lane.AskCoverage)
	})
	e.atCenter.lane.Store(lane)
	defer e.atCenter.lane.CompareAndSwap(lane, nil)
	e.real.Ship(ctx, lane)
	tasks.Wait()
}

func (e *Edge) region() leader.Region {
	return leader.Region{
		Schedule: e.schedule, Budget: e.modelBudget, Voters: e.env.Voters, SpoolFull: e.spoolFull, SpoolLimit: e.spoolLimit,
		DiskShort: e.diskShort, DigestRoom: func() int64 { return store.Capacity(e.budget.digests, e.env.Cluster.Size()) },
		Cluster: e.env.Cluster, Peer: e.env.Peer, Paths: e.paths, View: e.view, Segments: e.segments, Merge: e.merge, Spool: e.spool, Store: e.env.Store,
	}
}
