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
