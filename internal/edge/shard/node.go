// Package shard turns a region's log into the chunks of its models, and counts each span and profile once.
//
// A node runs one worker for each of its assignments. For every log position, the worker fetches its own partitions'
// records from the segments' replicas (pull.go, slices.go). It gathers spans into traces (assemble.go, pending.go),
// removes duplicates (pass.go), and fits the rest into the open window (fit.go). At the seal it offers the chunks to the
// merge, and the fingerprints to the leader (sealed.go, result.go). The workers' backlog sets the region's rate limit
// (controller.go).
//
// # Invariants
//
//   - Which window takes a span depends on the times in the log, and never on this node's clock.
//   - When a window is sealed, everything that arrived before its end has been fitted, deferred, or reported as unread.
//   - A record that cannot be checked for duplicates, because a fingerprint file is away, is deferred to a later window.
//     It is neither counted nor dropped on a guess.
//
// # After a crash
//
// A worker's state is not replicated, and nothing that it has made counts until the leader commits it. If it dies, a new
// assignment replays the log from the last commit. Only when deaths keep delaying a commit do workers store checkpoints
// (checkpoint.go).
package shard

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tracefold/internal/base/background"
	"tracefold/internal/base/memory"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

var duplicateSpans = promauto.NewCounter(prometheus.CounterOpts{
	Name: "tracefold_shard_duplicate_spans_total",
	Help: "Spans that were not counted again: resent, or read a second time after a change of owner.",
})

var errNotOwner = errors.New("this node does not have the assignment")

// Config is what the workers of one node share.
type Config struct {
	Schedule    position.Schedule
	Model       model.Config
	Memory      *memory.Budget // may be nil
	Scratch     *scratch.Space // for chunks; it may be nil
	MostThreads int            // workers that the node has cores and memory for
	// DiskRoom returns the bytes that the node's disk can still take, even if intake pushes back.
	DiskRoom func() int64
	// Rate, if not 0, is the most bytes of log positions that a worker reads in a second.
	Rate int64
	// Detour, if set, returns the address of the node through which to ask a holder, or "" to ask it directly.
	Detour func(holder coord.Member) string
	// OnCandidate, if set, hears of traces that would make good exemplars. It must
	// not block, or keep spans.
	OnCandidate func(span.TraceID, []span.Skeleton, model.Candidate)
}

// Node runs one node's workers, and serves its segments to all workers.
type Node struct {
	cfg     Config
	cluster *coord.Cluster
	peer    *peer.Node
	store   *store.Store
	view    *position.View
	slicer  *slicer

	mu      sync.Mutex
	workers map[uint64]*worker // by assignment
	staged  map[Ref]*stagedResult
	threads int
	control controller
}

// New returns a node that serves its peers at once, and works once it is Run.
func New(cfg Config, cluster *coord.Cluster, p *peer.Node, s *store.Store, segments *segment.Node, view *position.View) *Node {
	n := &Node{cfg: cfg, cluster: cluster, peer: p, store: s, view: view, workers: map[uint64]*worker{}, staged: map[Ref]*stagedResult{}, threads: 1, control: controller{length: cfg.Schedule.Window, at: time.Now()}}
	n.slicer = newSlicer(segments, cfg.Model.MemoryBytes/4)
	peer.HandleBytes(p, slicePath, n.slicer.serve)
	peer.HandleBytes(p, detourPath, n.serveDetour)
	ServeChunks(p, n.Chunk)
	ServeMore(p, n.awaitMore)
	peer.HandleJSON(p, sharePath, n.serveShare)
	peer.HandleJSON(p, resultPath, n.serveResult)
	return n
}

// Run keeps one worker for each of the node's assignments, until ctx ends.
func (n *Node) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	var known []position.Assignment
	for ctx.Err() == nil {
		snap := n.view.Current()
		if st := snap.State; st != nil {
			n.mu.Lock()
			maps.DeleteFunc(n.workers, func(_ uint64, w *worker) bool {
				ended := !slices.Contains(st.Assignments, w.assignment)
				if ended {
					w.stop()
				}
				return ended
			})
			maps.DeleteFunc(n.staged, func(ref Ref, staged *stagedResult) bool {
				void := ref.void(st)
				if void {
					running.Go(func() { n.discard(ctx, staged) })
				}
				return void || ref.Window < st.Next
			})
			for _, t := range st.Assignments {
				if n.workers[t.ID] == nil && t.Session == n.cluster.Self().Session {
					ctx, stop := context.WithCancel(ctx)
					w := newWorker(ctx, n, t, snap)
					n.workers[t.ID], w.stop, w.puller.ahead = w, stop, keptPartitions(known, st.Assignments)
					running.Go(func() { background.Do(func() { w.run(ctx, firstState(st)) }) })
					running.Go(func() { w.keepCheckpoints(ctx) })
				}
			}
			known = st.Assignments
			n.mu.Unlock()
		}
		select {
		case <-snap.Outdated():
		case <-ctx.Done():
		}
	}
}

// keptPartitions returns those whose assignment is the same in both lists.
func keptPartitions(before, after []position.Assignment) record.PartitionSet {
	moved := record.AllPartitions()
	for _, t := range after {
		if slices.Contains(before, t) {
			moved = moved.Without(t.Partitions)
		}
	}
	return record.AllPartitions().Without(moved)
}

// sealed waits for one of the node's assignments to seal a window.
func (n *Node) sealed(ctx context.Context, assignment uint64, window int64) (*worker, *sealed, error) {
	n.mu.Lock()
	w := n.workers[assignment]
	n.mu.Unlock()
	if w == nil {
		return nil, nil, errNotOwner
	}
	s, err := w.await(ctx, window)
	return w, s, err
}

// note records one step of a worker with the controller.
func (n *Node) note(w *worker, act action, worked time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	c := &n.control
	c.current.worked += worked / time.Duration(max(min(len(n.workers), background.TurnsNow()), 1))
	if act.verb == read {
		bytes := float64(act.position.Bytes()) * w.assignment.Share()
		c.current.read, w.windowBytes = c.current.read+bytes, w.windowBytes+bytes
	}
	if act.verb == seal {
		c.seal(w.assembler.window, w.windowBytes)
		w.windowBytes = 0
	}
}

// Failure is an assignment whose worker has ended, as the model's code failed on its data, or its disk lost a chunk.
type Failure struct {
	Assignment uint64              `json:"tenure"`
	CountsOnly position.CountsOnly `json:"plain"`          // what may get its successor through
	Disk       bool                `json:"disk,omitempty"` // the data is not to blame, so nothing need be counts-only
}

// Progress is how a node's workers are doing.
type Progress struct {
	Lag     time.Duration `json:"lag,omitempty"`   // how far the slowest worker is behind the log positions
	Limit   int64         `json:"limit,omitempty"` // if not 0, the most bytes a second that the region should take
	Shed    bool          `json:"shed,omitempty"`  // the busiest services should give up detail
	Busy    float64       `json:"busy,omitempty"`  // the part of their time that they need
	Threads int           `json:"lanes"`           // how many workers the node's load calls for
	// Stalled is how long some worker has been at one step that should take moments.
	Stalled time.Duration `json:"stalled,omitempty"`
	Failed  []Failure     `json:"failed,omitempty"`
}

// Behind reports whether some worker has more than a few log positions to read.
func (n *Node) Behind() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	last := n.view.Current().Seq()
	return slices.ContainsFunc(slices.Collect(maps.Values(n.workers)), func(w *worker) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.next+fewPositions <= last
	})
}

// Progress returns the workers' state.
func (n *Node) Progress() Progress {
	n.mu.Lock()
	defer n.mu.Unlock()
	var p Progress
	var cores float64
	var b backlog
	snap := n.view.Current()
	for _, w := range n.workers {
		w.mu.Lock()
		b.add(snap, w.next, w.assignment.Share())
		b.awaits, b.merging = b.awaits || w.awaited.Load() > 0, b.merging || len(w.sealed) > 0
		if w.failure != nil {
			p.Failed = append(p.Failed, *w.failure)
		}
		w.mu.Unlock()
		p.Stalled = max(p.Stalled, w.working.stalled(), w.staging.stalled())
		if w.full.Load() {
			p.Limit = 1 // the least, as 0 is no limit
		}
		cores += float64(w.load.Load()) / float64(n.cfg.Schedule.Window)
	}
	background.Hurry(b.positions > hurryPositions)
	v := n.control.decide(b, background.Used(), time.Now())
	p.Limit, p.Shed, p.Busy, p.Lag = position.Tighter(p.Limit, v.limit), v.shed, v.busy, b.lag
	measured := !slices.ContainsFunc(slices.Collect(maps.Values(n.workers)), func(w *worker) bool { return w.load.Load() == 0 })
	// A change in the number of threads costs a replay, so it takes a large change in load.
	if each := cores / float64(n.threads); measured && (each > 0.7 || each < 0.2) {
		n.threads = min(max(int(math.Ceil(cores/0.5)), 1), n.cfg.MostThreads)
	}
	p.Threads = n.threads
	return p
}
