package merge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
)

// slowSlots has each merge of a slot take a second, and returns the count of those merges.
func (r *region) slowSlots() *atomic.Int32 {
	merged := new(atomic.Int32)
	for _, n := range r.workers {
		n.Merged = func() { merged.Add(1); time.Sleep(time.Second) }
	}
	return merged
}

// checkpointed gives tenure 1 a checkpoint that stored reads. It returns the function that has that stand in.
func (r *region) checkpointed(stored func(shard.ChunkID) ([]byte, error)) (standIn func()) {
	ctx, stop := context.WithCancel(r.t.Context())
	r.t.Cleanup(stop)
	etcd, view := coord.NewMem(1).Join(ctx, coord.Member{Name: "a", ID: "a"}), position.NewView()
	go view.Follow(ctx, etcd) //nolint:errcheck // then no checkpoint is seen
	write := func(session string) {
		st := position.State{Next: window, Assignments: []position.Assignment{{ID: 1, Session: session}}}
		if ok, err := etcd.Txn(ctx, nil, st.Put(), (&position.Checkpoint{Assignment: 1, Window: window}).Put()); !ok {
			r.t.Error(err)
		}
	}
	write("live")
	for _, n := range r.workers {
		n.View, n.Stored = view, func(_ context.Context, id shard.ChunkID) ([]byte, error) { return stored(id) }
	}
	return func() { write(position.FromCheckpoint) }
}

func TestACheckpointTakesOverFromAShardThatDiesInTheMerge(t *testing.T) {
	for name, silent := range map[string]bool{"it refuses": false, "it is silent": true} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *region) {
				share, merged := r.assignment(1, 100, 200), r.slowSlots()
				standIn := r.checkpointed(func(id shard.ChunkID) ([]byte, error) { return r.chunks[id], nil })
				time.AfterFunc(3*time.Second, func() {
					if !silent {
						shard.ServeChunks(r.shards, func(context.Context, shard.ChunkID) ([]byte, error) { return nil, errors.New("restarted") })
						return
					}
					r.network.Isolate("shards")
					time.AfterFunc(4*time.Second, standIn)
				})
				began := time.Now()
				if r.want(300, share); merged.Load() != model.Ranges || time.Since(began) > firstPatience/2 {
					t.Errorf("%d slots were merged, in %v", merged.Load(), time.Since(began))
				}
			})
		})
	}
}

func TestOnlyACheckpointThatStandsInCanCallForAReplay(t *testing.T) {
	run(t, func(r *region) {
		share := r.assignment(1, 100)
		standIn := r.checkpointed(func(shard.ChunkID) ([]byte, error) { return nil, fmt.Errorf("%w: lost", shard.ErrCheckpoint) })
		clear(r.chunks)
		if _, err := r.model(share); err == nil || errors.Is(err, shard.ErrCheckpoint) {
			t.Errorf("while the shard has its lease: %v", err)
		}
		standIn()
		if _, err := r.model(share); !errors.Is(err, shard.ErrCheckpoint) {
			t.Errorf("once it is gone: %v", err)
		}
	})
}

func TestANewLeaderFindsTheSlotsThatAreMerged(t *testing.T) {
	run(t, func(r *region) {
		list, merged := shard.ChunkList{Window: window, Shares: []shard.Share{r.assignment(1, 500)}}, r.slowSlots()
		ctx, dies := context.WithTimeout(r.t.Context(), 8*time.Second)
		defer dies()
		if _, err := r.merges.Model(ctx, list, model.Budget{}, job{}.Target); err == nil || merged.Load() < model.Ranges/2 {
			t.Fatal("the first leader must end half way", err, merged.Load())
		}
		r.up = []string{"b", "c", "a"}
		r.merges = r.workers["b"].Merges(r.merges.workers)
		if r.want(500, list.Shares...); merged.Load() > model.Ranges+6 { // an owner that is free may take another's slot
			t.Errorf("%d slots were merged", merged.Load())
		}
	})
}

// In a rolling restart every owner fails once.
func TestAnOwnerThatRestartsGetsSlotsAgain(t *testing.T) {
	run(t, func(r *region) {
		share, began := r.assignment(1, 500), time.Now()
		r.slowSlots()
		var mu sync.Mutex
		sessions := map[string]string{}
		r.merges.workers = func() (owners []Worker) {
			mu.Lock()
			defer mu.Unlock()
			for _, name := range r.up {
				owners = append(owners, Worker{Addr: name, Session: sessions[name], Cores: 1})
			}
			return owners
		}
		for i, name := range r.up {
			time.AfterFunc(time.Duration(2*i+1)*time.Second+time.Second/2, func() {
				mu.Lock()
				defer mu.Unlock()
				sessions[name] = "second"
			})
		}
		if r.want(500, share); time.Since(began) > 20*time.Second {
			t.Errorf("the merge took %v", time.Since(began))
		}
	})
}
