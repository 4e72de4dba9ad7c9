// Package shard counts each span and profile once. For each tenure that a node
// holds, a worker pulls its partitions' slice of every cut, assembles traces,
// removes duplicates, and fits them into the open window's chunks.
package shard

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"tracefold/internal/base/background"
	"tracefold/internal/base/memory"
	"tracefold/internal/base/scratch"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/pace"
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

var errNotOwner = errors.New("this node does not hold the tenure")

// Config is what the workers of one node share.
type Config struct {
	Schedule    position.Schedule
	Model       model.Config
	Memory      *memory.Budget // may be nil
	Scratch     *scratch.Space // for chunks and fingerprints; it may be nil
	MostThreads int            // workers that the node has cores and memory for
	// DiskRoom returns the bytes that the node's disk can still take, even if intake pushes back.
	DiskRoom func() int64
	// Rate, if not 0, is the most bytes of cuts that a worker reads in a second.
	Rate int64
	// Lateness, if set, returns how long the spans that intake has just taken had waited at their senders.
	Lateness func() time.Duration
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
	finder  *dedup.Finder
	resends *lru.Cache[resendsKey, []byte] // never changed
	// standing is held while the node answers for a checkpoint's Result.
	standing *semaphore.Weighted
	stopping atomic.Bool // see PrepareToStop

	mu      sync.Mutex
	workers map[uint64]*worker // by tenure
	staged  map[Ref]*stagedResult
	threads int
	meter   *pace.Meter
}

// New returns a node that serves its peers at once, and works once it is Run.
func New(cfg Config, cluster *coord.Cluster, p *peer.Node, s *store.Store, segments *segment.Node, view *position.View) *Node {
	n := &Node{cfg: cfg, cluster: cluster, peer: p, store: s, view: view, workers: map[uint64]*worker{}, staged: map[Ref]*stagedResult{}, threads: 1, meter: pace.NewMeter(time.Now())}
	n.slicer = newSlicer(segments, cfg.Model.MemoryBytes/4)
	n.finder, n.standing = dedup.NewFinder(), semaphore.NewWeighted(1)
	n.resends, _ = lru.New[resendsKey, []byte](keptResends) // fails only for a size of zero
	peer.HandleBytes(p, slicePath, n.serveSlice)
	peer.HandleBytes(p, detourPath, n.serveDetour)
	ServeChunks(p, n.Chunk)
	ServeMore(p, n.awaitMore)
	peer.HandleJSON(p, sharePath, n.serveShare)
	peer.HandleJSON(p, resultPath, n.serveResult)
	return n
}

// Run keeps one worker for each of the node's tenures, until ctx ends.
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

// sealed waits for one of the node's tenures to seal a window.
func (n *Node) sealed(ctx context.Context, tenure uint64, window int64) (*worker, *sealed, error) {
	n.mu.Lock()
	w := n.workers[tenure]
	n.mu.Unlock()
	if w == nil {
		return nil, nil, errNotOwner
	}
	s, err := w.await(ctx, window)
	return w, s, err
}

// Failure is a tenure whose worker has ended, as the model's code failed on its data, or its disk lost some of its work.
type Failure struct {
	Assignment uint64              `json:"tenure"`
	CountsOnly position.CountsOnly `json:"plain"`          // what may get its successor through
	Disk       bool                `json:"disk,omitempty"` // the data is not to blame, so nothing need be plain
}
