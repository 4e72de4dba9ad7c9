package merge

import (
	"testing"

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
