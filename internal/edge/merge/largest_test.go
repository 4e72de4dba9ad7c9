package merge

import (
	"fmt"
	"sync/atomic"
	"testing"

	"tracefold/internal/base/memory"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/model"
)

// D681: the largest slot of a large region took 60 s beside a shard, and the next largest 28.
func TestTheLargestSlotGoesToAnOwnerWithoutShards(t *testing.T) {
	const largest = 7
	run(t, func(r *region) {
		r.merges.workers = func() []Worker {
			return []Worker{{Addr: "a", Cores: 1}, {Addr: "b", Cores: 1}, {Addr: "c", NoShards: true}}
		}
		r.merges.placed[largest] = process{addr: "a"} // in the window before
		share := r.assignment(1, 100)
		share.Load = make([]int, model.Ranges)
		share.Load[largest] = 1 << 20
		r.want(100, share)
		for name, n := range r.workers {
			if has := n.merged[slotID{window, largest}] != nil; has != (name == "c") {
				r.t.Errorf("that %s merged the largest slot is %v", name, has)
			}
		}
	})
}

// D1570.
func TestEachOwnerBeginsWithOneOfTheLargestSlots(t *testing.T) {
	m := &Merges{placed: map[int]process{0: {addr: "a"}, 1: {addr: "y"}, 2: {addr: "y"}, 3: {addr: "a"}, 4: {addr: "x"}}, workers: func() []Worker {
		return []Worker{{Addr: "a"}, {Addr: "b"}, {Addr: "x", NoShards: true}, {Addr: "y", NoShards: true}}
	}}
	m.placeLargest([]int{50, 40, 30, 20, 10})
	var got string
	for slot := range 5 {
		got += m.placed[slot].addr
	}
	if got != "xybax" {
		t.Errorf("the slots, from the largest, are at %s", got)
	}
}

// D1575: the slowest nodes fetched and read their slots again for the plan, and the commit waited for that.
func TestInALargeRegionTheLastSlotOfEachOwnerIsMergedOnce(t *testing.T) {
	run(t, func(r *region) {
		list := shard.ChunkList{Window: window}
		for id := range uint64(manyShards + 1) {
			list.Shares = append(list.Shares, r.assignment(id+1, 400))
		}
		r.up = nil
		var merges atomic.Int32
		for i := range model.Ranges {
			name := fmt.Sprint("owner", i)
			r.add(name)
			r.workers[name].Merged, r.up = func() { merges.Add(1) }, append(r.up, name)
		}
		file, err := r.within(list, model.Budget{Soft: 1, Hard: 1})
		if err != nil || model.Check(file, model.Totals{Spans: 400 * (manyShards + 1)}, model.Whole) != nil || merges.Load() != model.Ranges {
			r.t.Errorf("the slots were merged %d times: %v", merges.Load(), err)
		}
	})
}

// D1570.
func TestANodeWithoutShardsHoldsMoreChunksInALargeRegion(t *testing.T) {
	run(t, func(r *region) {
		n := r.workers["a"]
		n.memory.Set(2 * n.workingBytes)
		alone := n.hasRoom()
		n.View.Current().State = &position.State{Assignments: make([]position.Assignment, 64)}
		large := n.hasRoom()
		if n.budget.Open(memory.Windows).Set(1); alone || !large || n.hasRoom() {
			t.Errorf("it has room: %v in a small region, %v in a large one, and %v once it has a shard", alone, large, n.hasRoom())
		}
	})
}

// D1576.
func TestAStoppingOwnerGetsNoSlots(t *testing.T) {
	run(t, func(r *region) {
		r.merges.workers = func() []Worker {
			return []Worker{{Addr: "a", Cores: 1}, {Addr: "b", NoShards: true, Stopping: true}, {Addr: "c", NoShards: true}}
		}
		r.merges.placed[7] = process{addr: "b"} // in the window before
		share := r.assignment(1, 100)
		share.Load = make([]int, model.Ranges)
		share.Load[7] = 1 << 20
		if r.want(100, share); len(r.workers["b"].merged) > 0 || r.workers["c"].merged[slotID{window, 7}] == nil {
			t.Errorf("it merged %d slots, and the largest is at %v", len(r.workers["b"].merged), r.merges.placed[7])
		}
	})
}
