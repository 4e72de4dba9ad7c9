// Package merge turns the chunks that all shards have made of a window into the region's one model.
//
// The leader gives each of the window's slots to a merge worker. The worker merges the slot's chunks, and answers with an
// offer: the bytes that each service would take at each level of coarsening. From all offers the leader makes a plan that
// fits the link. Each worker then encodes its slots under that plan, and stages most of the bytes in the store. The
// leader makes only the model's head, so no node holds a whole model.
//
// # Invariants
//
//   - A slot is merged from exactly the chunks that the chunk list names, whatever else its worker has fetched.
//   - A worker reports a file only once two nodes have synced it.
//   - Nothing counts until the leader's commit names the files.
//
// # After a crash
//
// What a worker has in memory is only a cache, and any node can merge any slot. So a worker's death costs only the slots
// that it has not reported.
package merge

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/codec"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
)

// ErrBadWindow means that the chunks themselves make no model, so another attempt would fail too.
var ErrBadWindow = peer.Sentinel("merge/bad-window", "the shards' chunks make no sound model")

var errSilent = errors.New("no answer in time")

const (
	// If no merge worker finishes a slot for firstPatience, the slots in progress are taken from their workers. The time
	// then doubles, so a merge of any length can end.
	firstPatience = 40 * time.Second
	watchEvery    = 250 * time.Millisecond
	// A merge worker merges up to mostThreads slots at a time. Encoding mostly waits for the disks, so it encodes
	// encodeFactor times as many.
	mostThreads, encodeFactor = 4, 8
)

// Worker is a node that can merge slots.
type Worker struct {
	Addr  string
	Cores int
}

// Merges makes a region's models, one at a time. A slot stays with its last merge worker, so that
// a second attempt finds the first one's work, and the next window the chunks that were fetched ahead.
type Merges struct {
	node    *Node
	workers func() []Worker

	window    int64
	patience  time.Duration
	inherited int // see Inherit

	mu             sync.Mutex
	placed         map[int]string // by slot: the last merge worker to be asked
	failedAttempts map[int]int    // by slot, in this window
}

// Merges returns a maker of models. The function workers lists the nodes that are up at the time of each call.
func (n *Node) Merges(workers func() []Worker) *Merges {
	return &Merges{node: n, workers: workers, placed: map[int]string{}}
}

// Made is a model and its span index, ready to be spooled.
type Made struct {
	spool.Merged
	heads model.Heads // without their bytes
}

// Model makes the model of the chunks that a chunk list names, and has its parts staged.
func (m *Merges) Model(ctx context.Context, list shard.ChunkList, budget model.Budget, to spool.Target) (*Made, error) {
	began := time.Now()
	m.turnTo(list.Window)
	cfg := m.node.cfg
	cfg.Coarser = coarser(m.inherited)
	budget.Paths = cfg.MaxPaths()
	a := &attempt{Merges: m, load: list.Load(), failed: map[string]bool{}}
	offers, reports, stored := make([][]byte, len(a.load)), make([][]byte, len(a.load)), make([]parts, len(a.load))

	err := a.spread(ctx, true, func(ctx context.Context, addr string, slot int) (err error) {
		offers[slot], err = peer.CallBytes(ctx, m.node.peer, addr, offerPath, jobOf(list, slot, m.coarser(slot), to))
		return err
	})
	if err != nil {
		return nil, err
	}
	offered := time.Since(began)
	var plan []byte
	if err = m.node.compute(ctx, func() (err error) { plan, err = model.Plan(offers, budget); return err }); err != nil {
		return nil, err
	}
	err = a.spread(ctx, false, func(ctx context.Context, addr string, slot int) error {
		answer, err := peer.CallData(ctx, m.node.peer, addr, encodePath, jobOf(list, slot, m.coarser(slot), to), plan)
		if err != nil {
			return err
		}
		in := codec.NewReader(answer)
		reports[slot] = in.Bytes()
		return json.Unmarshal(in.Take(in.Len()), &stored[slot])
	})
	if err != nil {
		return nil, err
	}
	made, encoded := new(Made), time.Since(began)
	defer func() {
		slog.Debug("Merged a window", "offered_in", offered, "encoded_in", encoded, "took", time.Since(began), "head_bytes", len(made.Model.Main))
	}()
	return made, m.node.compute(ctx, func() error {
		heads, err := model.AssembleHeads(m.node.cfg, reports)
		made.heads = model.Heads{Spans: heads.Spans, Samples: heads.Samples}
		if err = cmp.Or(err, lay(&made.Model, heads.Model, stored), lay(&made.SpanIndex, heads.SpanIndex, stored)); err == nil {
			made.Model.Hash() // which completes the manifest
		}
		return err
	})
}

// Open opens a model that was just made. It reads the model's parts under ctx, as they are needed.
func (m *Merges) Open(ctx context.Context, made *Made) (*model.Model, error) {
	r := spool.NewReader(ctx, m.node.Store, spool.Location{Content: made.Model})
	opened, err := model.OpenAt(r.Size(), r.ReadAt) // which needs only the head
	return opened, badWindow(err)
}

// lay puts together a file's head and the parts that it names.
func lay(file *spool.Content, head model.Head, stored []parts) error {
	file.Main = head.Bytes
	for _, p := range head.Parts {
		part := stored[p.Slot][p.Kind]
		if part.Bytes() != p.Bytes {
			return fmt.Errorf("slot %d has stored %d bytes, and reports %d", p.Slot, part.Bytes(), p.Bytes)
		}
		file.Append(part)
	}
	return nil
}

// compute runs some of the model's code when a core is free. That code reads no clock, network or disk, so any failure is
// due to the window's data.
func (n *Node) compute(ctx context.Context, fn func() error) error {
	var failure error
	err := background.With(ctx, background.Merging, func() { failure = model.Guard(fn) })
	return cmp.Or(badWindow(failure), err)
}

func badWindow(cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrBadWindow, cause.Error())
}

// threads lists each worker's address once for each slot that it should merge at a time. That is one for each core, and
// one more whose chunks are fetched meanwhile, unless too few slots would be left to even out the work. Every worker is
// listed once before any is listed again.
func threads(workers []Worker, slots int) (addrs []string) {
	for thread := range mostThreads {
		ahead := len(addrs)+len(workers) <= slots/2
		for _, o := range workers {
			if thread < max(o.Cores, 1) || thread == o.Cores && ahead {
				addrs = append(addrs, o.Addr)
			}
		}
	}
	return slices.Clip(addrs)
}
