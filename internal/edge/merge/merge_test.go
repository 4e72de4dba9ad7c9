package merge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/memory"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/peer"
	"tracefold/internal/span"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

const window = int64(1_800_000_000 * time.Second)

// region is three owners, and one more node that serves every tenure's chunks.
type region struct {
	t       *testing.T
	network *peer.Mem
	workers map[string]*Node
	merges  *Merges
	shards  *peer.Node
	add     func(owner string) // which is not up until it is listed

	mu      sync.Mutex
	up      []string
	lags    map[string]time.Duration
	chunks  map[shard.ChunkID][]byte
	asked   map[shard.ChunkID]int // two requests make one fetch
	onChunk func(shard.ChunkID)
}

func run(t *testing.T, test func(*region)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Hour) // lets the last timers fire
		defer stop()
		r := &region{t: t, network: peer.NewMem(), workers: map[string]*Node{}, up: []string{"a", "b", "c"},
			chunks: map[shard.ChunkID][]byte{}, asked: map[shard.ChunkID]int{}, onChunk: func(shard.ChunkID) {}}
		defer r.network.Heal()
		start := func(name string) *peer.Node {
			p := peer.New(r.network.Host(name), nil)
			if err := p.Start(ctx, name); err != nil {
				t.Fatal(err)
			}
			return p
		}
		r.add = func(name string) { r.workers[name] = New(model.Config{}, start(name), memory.NewBudget(1<<30)) }
		for _, name := range r.up {
			r.add(name)
		}
		r.shards = start("shards")
		shard.ServeChunks(r.shards, func(_ context.Context, id shard.ChunkID) ([]byte, error) {
			time.Sleep(10 * time.Millisecond) // so that all owners get slots
			r.onChunk(id)
			r.mu.Lock()
			defer r.mu.Unlock()
			r.asked[id]++
			if data, ok := r.chunks[id]; ok {
				return data, nil
			}
			return nil, errors.New("no such chunk")
		})
		r.merges = r.workers["a"].Merges(func() (owners []Worker) {
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, name := range r.up {
				owners = append(owners, Worker{Addr: name, Cores: 1, Lag: r.lags[name]})
			}
			return owners
		})
		test(r)
	})
}

// assignment fits some spans. It makes a chunk in every slot after each number of them.
func (r *region) assignment(id uint64, spans ...int) shard.Share {
	share, f := shard.Share{Addr: "shards", Assignment: id, Chunks: make([]int, model.Ranges)}, model.NewFitter(r.workers["a"].cfg)
	keep := func(slot int, data []byte) {
		r.chunks[shard.ChunkID{Assignment: id, Window: window, Slot: slot, Seq: share.Chunks[slot]}] = data
		share.Chunks[slot]++
	}
	for seq, n := range spans {
		if seq > 0 {
			f.Drain(0, keep)
		}
		for i := range n {
			op := span.NewOp(fmt.Sprint("service", i%100), "op", span.KindServer)
			f.AddTrace(span.TraceID{byte(id), byte(seq), byte(i), byte(i >> 8)}, []span.Span{{ID: 1, Start: window, End: window + 1e6, Op: op, Resource: span.NewResource(nil)}})
		}
	}
	f.SealEach(model.LargestFirst(share.Chunks), keep)
	return share
}

func (r *region) model(shares ...shard.Share) ([]byte, error) {
	return r.within(shard.ChunkList{Window: window, Shares: shares}, model.Budget{})
}

func (r *region) within(list shard.ChunkList, budget model.Budget) ([]byte, error) {
	made, err := r.merges.Model(r.t.Context(), list, budget, spool.Target{})
	return made.File, err
}

func (r *region) want(spans uint64, shares ...shard.Share) {
	r.t.Helper()
	file, err := r.model(shares...)
	if err == nil {
		err = r.merges.Check(r.t.Context(), file, model.Totals{Spans: spans}, model.Whole)
	}
	if err != nil {
		r.t.Fatal(err)
	}
}

// fetchedAgain counts the chunks of a tenure that were fetched more than once.
func (r *region) fetchedAgain(tenure uint64) (n int) {
	for id, requests := range r.asked {
		if id.Assignment == tenure && requests > 2 {
			n++
		}
	}
	return n
}

// The names in capitals are the counterexamples of test/models/commit.pml.
func TestOwnersEncodeExactlyTheManifest(t *testing.T) {
	run(t, func(r *region) {
		kept, zombie, successor := r.assignment(1, 100, 200), r.assignment(2, 1000), r.assignment(3, 400)
		r.onChunk = func(id shard.ChunkID) { // COUNTS: a chunk that is delayed is waited for
			if id.Seq == 1 && id.Slot%8 == 0 {
				time.Sleep(time.Second)
			}
		}
		r.want(1300, kept, zombie)
		r.want(1300, kept, zombie) // SET: a repeat counts once
		// MANIFEST and AGAIN: owners still hold the zombie's chunks, and have encoded them.
		// FETCH: one of them has not heard of the successor, and drops its chunks.
		r.want(700, kept, successor)
		r.workers["b"].release(&position.State{Next: window, Assignments: []position.Assignment{{ID: 1}, {ID: 2}}})
		r.want(700, kept, successor)
	})
}

func TestANewTenureCostsOnlyItsOwnChunks(t *testing.T) {
	run(t, func(r *region) {
		kept := r.assignment(1, 100)
		r.want(300, kept, r.assignment(2, 200))
		r.want(500, kept, r.assignment(3, 400))
		if n := r.fetchedAgain(1); n > model.Ranges/16 { // a merge worker that is free may take another's slot
			t.Errorf("%d chunks were fetched again", n)
		}
	})
}

// KEEP: the shards still have what the merge worker had.
func TestAnOwnerThatFailsLosesOnlyItsOwnSlots(t *testing.T) {
	for name, c := range map[string]struct {
		noticed bool
		within  time.Duration
	}{"its lease ends": {true, 2 * time.Second}, "it keeps its lease": {false, firstPatience + 2*time.Second}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *region) {
				share, began, had := r.assignment(1, 500), time.Now(), 0
				fail := sync.OnceFunc(func() {
					r.network.Isolate("c")
					r.workers["c"].mu.Lock()
					had = len(r.workers["c"].merged)
					r.workers["c"].mu.Unlock()
					r.mu.Lock()
					defer r.mu.Unlock()
					if c.noticed {
						r.up = r.up[:2]
					}
				})
				r.onChunk = func(id shard.ChunkID) {
					if id.Slot == model.Ranges/2 {
						fail()
					}
				}
				r.want(500, share)
				if again := r.fetchedAgain(1); had == 0 || again > had || time.Since(began) > c.within {
					t.Errorf("the owner had %d slots; %d were done again, in %v", had, again, time.Since(began))
				}
			})
		})
	}
}

func TestAMergeMayTakeAnyTime(t *testing.T) {
	run(t, func(r *region) {
		share, began := r.assignment(1, 100), time.Now()
		r.onChunk = func(shard.ChunkID) { time.Sleep(90 * time.Second) }
		for try := 0; ; try++ { // as the leader does
			file, err := r.model(share)
			if err == nil && model.Check(file, model.Totals{Spans: 100}, model.Whole) == nil && time.Since(began) > 20*time.Minute {
				return
			}
			if err == nil || try == 3 {
				t.Fatal(err, time.Since(began))
			}
		}
	})
}

func TestAMissingChunkIsNotABadWindow(t *testing.T) {
	run(t, func(r *region) {
		share, id := r.assignment(1, 100), shard.ChunkID{Assignment: 1, Window: window, Slot: 5}
		delete(r.chunks, id)
		if _, err := r.model(share); err == nil || errors.Is(err, ErrBadWindow) {
			t.Errorf("with a chunk missing: %v", err)
		}
		r.chunks[id], r.up = []byte("no chunk at all"), r.up[1:]
		if _, err := r.model(share); !errors.Is(err, ErrBadWindow) {
			t.Errorf("with a chunk that is nonsense: %v", err)
		}
	})
}

func TestAModelThatLacksASpanIsABadWindow(t *testing.T) {
	run(t, func(r *region) {
		file, err := r.model(r.assignment(1, 100))
		if err != nil || !errors.Is(r.merges.Check(r.t.Context(), file, model.Totals{Spans: 101}, model.Whole), ErrBadWindow) {
			t.Error("it passes", err)
		}
	})
}

func TestOwnersLetGoAtTheCommit(t *testing.T) {
	run(t, func(r *region) {
		r.want(100, r.assignment(1, 100))
		n := r.workers["b"]
		held := len(n.held)
		n.release(&position.State{Next: window + int64(time.Minute), Assignments: []position.Assignment{{ID: 1}}})
		if held == 0 || len(n.held)+len(n.merged) > 0 || n.memory.Room() != n.memory.Allowed() {
			t.Errorf("of %d chunks, %d are left, with %d slots and room for %d bytes", held, len(n.held), len(n.merged), n.memory.Room())
		}
	})
}

func TestOnlyTheServicesThatFailAreMadePlain(t *testing.T) {
	for _, bad := range [][]uint64{{0}, {999}, {3, 700}} {
		plain, err := culprits(func(plain func(uint64) bool) (err error) {
			for service := range uint64(1000) {
				if !plain(service) && slices.Contains(bad, service) {
					err = errors.New("a fault")
				}
			}
			return err
		})
		if got := slices.Sorted(maps.Keys(plain)); err != nil || !slices.Equal(got, bad) {
			t.Errorf("%v fail, and %v are plain: %v", bad, got, err)
		}
	}
}
