package sim

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/testenv"
)

// Shards that keep up read frames from memory. It takes a replay to meet a disk whose reads hang.
func TestAReplayGoesRoundADiskWhoseReadsHang(t *testing.T) {
	testenv.Long(t)
	simulate(t, 21, 4, minuteWindows, func(w *world) {
		time.Sleep(3 * time.Minute)
		var hung atomic.Int64
		mended := make(chan struct{})
		w.edges[3].disk.SetFault(func(op vfs.Op, name string) error {
			if op == vfs.OpRead && strings.HasPrefix(name, "segments") {
				hung.Add(1)
				<-mended
			}
			return nil
		})
		w.edges[0].crash()
		time.Sleep(20 * time.Second)
		w.edges[0].start()
		for range 10 {
			time.Sleep(30 * time.Second)
			w.requireFresh(2 * time.Minute)
		}
		close(mended)
		if windows := w.settle(); marked(windows, "") > 0 || hung.Load() == 0 {
			w.t.Errorf("%d reads hung, and the windows are %+v", hung.Load(), windows)
		}
	})
}
