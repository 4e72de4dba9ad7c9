package merge

import (
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/memory"
	"tracefold/internal/base/scratch"
	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

// D700: the slots' keys are more than the owner has memory for, and the rest of them is less.
func TestAnOwnerThatIsShortOfMemoryKeepsItsSlotsOnTheDisk(t *testing.T) {
	for name, c := range map[string]struct {
		room  int64
		fails vfs.Op
		once  bool
	}{"a sound disk": {1 << 30, "", true}, "a full disk": {0, "", false}, "a disk that cannot be read": {1 << 30, vfs.OpRead, false}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *region) {
				r.up = r.up[1:2]
				owner, disk := r.workers["b"], vfs.NewMem()
				for _, n := range r.workers {
					n.cfg.CrossRegion, n.cfg.Withhold = true, true
				}
				list := shard.ChunkList{Window: window, Shares: []shard.Share{r.assignment(1, 60_000)}}
				merge := func() (index []byte) {
					made, err := r.merges.Model(r.t.Context(), list, model.Budget{}, spool.Target{})
					if err != nil || model.Check(made.File, model.Totals{Spans: 60_000}, model.Whole) != nil {
						r.t.Fatal("the model is wrong", err)
					}
					index, _ = made.IndexRest.Bytes() // which is in memory
					return index
				}
				keys := merge()
				owner.release(&position.State{Next: window + int64(time.Minute)})

				budget := memory.NewBudget(20 * int64(len(keys)) * 3 / 4) // of which slots may keep a twentieth
				owner.memory, owner.Scratch = budget.Open(memory.Merge), scratch.New(disk, 0, func() int64 { return c.room })
				budget.Measure(1 << 30)
				disk.SetFault(func(op vfs.Op, _ string) error {
					if op == c.fails {
						return syscall.EIO
					}
					return nil
				})
				var merges atomic.Int32
				owner.Merged = func() { merges.Add(1) }
				if again := merge(); string(again) != string(keys) || (merges.Load() == model.Ranges) != c.once {
					r.t.Errorf("%d merges gave %d bytes of keys, of %d", merges.Load(), len(again), len(keys))
				}

				for range 3 { // D780: as when the commit fails, and is tried again
					merge()
				}
				if synctest.Wait(); owner.Scratch.OnDisk() > 2*int64(len(keys)) {
					r.t.Errorf("four attempts leave %d bytes on the disk, for %d of keys", owner.Scratch.OnDisk(), len(keys))
				}

				owner.release(&position.State{Next: window + int64(time.Minute)})
				if synctest.Wait(); len(disk.Files()) > 0 {
					r.t.Errorf("the commit leaves %q", disk.Files())
				}
			})
		})
	}
}
