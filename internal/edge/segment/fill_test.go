package segment

import (
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
)

func TestFillsThatBeginTogetherLeaveRoomForCommits(t *testing.T) {
	const size = 100 << 10
	for closing, want := range map[bool]int32{false: 3, true: 4} {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewMem()
			disk.SetCapacity(9*size + size/2)
			h := newHolder(disk, Options{Reserve: 6 * size}.withDefaults())
			slow := func(int64) iter.Seq2[[]byte, error] {
				return func(func([]byte, error) bool) { time.Sleep(time.Second) }
			}
			var begun atomic.Int32
			var fills sync.WaitGroup
			for i := range 10 {
				fills.Go(func() {
					req := fillRequest{target: target{ID: ID(fmt.Sprint("w-", i))}, Length: size, Closing: closing}
					if _, err := h.fill(t.Context(), req, slow); !errors.Is(err, errFull) {
						begun.Add(1)
					}
				})
				synctest.Wait()
			}
			if fills.Wait(); begun.Load() != want {
				t.Errorf("closing %v: %d fills began, and there is room for %d", closing, begun.Load(), want)
			}
		})
	}
}

// Y61: another program has taken half of the reserve.
func TestAShortDiskStillHelpsToCloseASmallSegment(t *testing.T) {
	const free = 400 << 10
	for length, want := range map[int64]bool{free / 5: true, free / 3: false} {
		disk := vfs.NewMem()
		disk.SetCapacity(free)
		h := newHolder(disk, Options{Reserve: 2 * free}.withDefaults())
		nothing := func(int64) iter.Seq2[[]byte, error] { return func(func([]byte, error) bool) {} }
		if _, err := h.fill(t.Context(), fillRequest{target: target{ID: "w-1"}, Length: length, Closing: true}, nothing); errors.Is(err, errFull) == want {
			t.Errorf("a copy of %d bytes ended with %v", length, err)
		}
	}
}
