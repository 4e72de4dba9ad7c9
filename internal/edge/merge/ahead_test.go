package merge

import (
	"context"
	"maps"
	"testing"
	"time"

	"tracefold/internal/base/memory"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/model"
)

func TestTheSealLeavesOnlyTheLastChunksToFetch(t *testing.T) {
	run(t, func(r *region) {
		share := r.assignment(1, 100, 200, 300)
		r.want(600, share)

		next := window + int64(time.Minute)
		for id, data := range maps.Clone(r.chunks) {
			id.Window = next
			r.chunks[id] = data
		}
		shard.ServeMore(r.shards, func(_ context.Context, _ shard.Ref, have shard.Counts) (shard.Counts, error) {
			more := shard.Counts{}
			for slot, count := range have {
				if count+1 < share.Chunks[slot] {
					more[slot] = count + 1
				}
			}
			return more, nil
		})
		for _, n := range r.workers {
			for ref, have := range n.expected(next) {
				n.follow(r.t.Context(), ref, have)
			}
			n.release(&position.State{Next: next, Assignments: []position.Assignment{{ID: 1}}})
		}

		clear(r.asked)
		file, err := r.within(shard.ChunkList{Window: next, Shares: []shard.Share{share}}, model.Budget{})
		if err != nil || model.Check(file, model.Totals{Spans: 600}, model.Whole) != nil {
			r.t.Fatal("the model is wrong", err)
		}
		early := 0
		for id := range r.asked {
			if id.Seq+1 < share.Chunks[id.Slot] {
				early++
			}
		}
		if early > model.Ranges/8 { // an owner that is free may take another's slot
			t.Errorf("%d early chunks were fetched at the seal", early)
		}
	})
}

func TestShardsThatHangWhileFollowedHoldUpNoMerge(t *testing.T) {
	run(t, func(r *region) {
		share, began := r.assignment(1, 100), time.Now()
		r.onChunk = func(id shard.ChunkID) {
			if id.Assignment > 1 {
				time.Sleep(10 * time.Minute)
			}
		}
		shard.ServeMore(r.shards, func(context.Context, shard.Ref, shard.Counts) (shard.Counts, error) { return shard.Counts{0: 1}, nil })
		for _, n := range r.workers {
			for tenure := range uint64(2 * mostFetches) {
				go n.follow(r.t.Context(), shard.Ref{Addr: "shards", Assignment: 2 + tenure, Window: window}, shard.Counts{0: 0})
			}
		}
		time.Sleep(time.Second)
		if r.want(100, share); time.Since(began) > 10*time.Second {
			t.Errorf("the merge took %v", time.Since(began))
		}
	})
}

func TestAnOwnerWithoutMemoryHoldsNoChunkAndCanStillCoarsen(t *testing.T) {
	run(t, func(r *region) {
		for _, n := range r.workers {
			n.memory = memory.NewBudget(0).Open(memory.Merge)
		}
		manifest, last := shard.ChunkList{Window: window, Shares: []shard.Share{r.assignment(1, 500, 500)}}, 1<<30
		for _, budget := range []model.Budget{{}, {Soft: 1, Hard: 1}} {
			file, err := r.within(manifest, budget)
			if err != nil || model.Check(file, model.Totals{Spans: 1000}, model.Whole) != nil || len(file) >= last {
				r.t.Fatalf("%+v gives %d bytes after %d: %v", budget, len(file), last, err)
			}
			if last = len(file); budget.Hard == 0 && r.fetchedAgain(1) > 0 {
				t.Errorf("%d chunks were fetched again for a plan that changes nothing", r.fetchedAgain(1))
			}
		}
		for name, n := range r.workers {
			if len(n.held) > 0 || n.memory.Room() != 0 {
				t.Errorf("%s holds %d chunks, and has room for %d bytes", name, len(n.held), n.memory.Room())
			}
		}
	})
}

func TestAnOwnerOverItsBudgetKeepsNoMergedSlot(t *testing.T) {
	run(t, func(r *region) {
		manifest := shard.ChunkList{Window: window, Shares: []shard.Share{r.assignment(1, 500, 500)}}
		for _, n := range r.workers {
			budget := memory.NewBudget(0)
			n.memory = budget.Open(memory.Merge)
			budget.Measure(1)
		}
		file, err := r.within(manifest, model.Budget{})
		if err != nil || model.Check(file, model.Totals{Spans: 1000}, model.Whole) != nil || r.fetchedAgain(1) == 0 {
			t.Errorf("%d chunks were fetched again: %v", r.fetchedAgain(1), err)
		}
	})
}

// D14+: an overloaded node is over its budget until the commit, whatever it drops.
func TestAnOwnerOverItsBudgetMergesSmallSlotsOnce(t *testing.T) {
	run(t, func(r *region) {
		for _, n := range r.workers {
			budget := memory.NewBudget(1 << 30)
			n.memory = budget.Open(memory.Merge)
			n.memory.Set(n.memory.Allowed()) // so it holds no chunk, and a second merge would fetch them again
			budget.Measure(2 << 30)
		}
		if r.want(1000, r.assignment(1, 500, 500)); r.fetchedAgain(1) > 0 {
			t.Errorf("%d chunks were fetched again", r.fetchedAgain(1))
		}
	})
}
