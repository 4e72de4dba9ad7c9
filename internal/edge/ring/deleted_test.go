package ring

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
)

func TestFilesDeletedUnderARunningRingLeaveALapse(t *testing.T) {
	withRing(t, Config{Bytes: 2 << 20}, func(r *rig) {
		r.add(100, 1000)
		r.check()
		infos, _ := r.disk.List(dir)
		for _, info := range infos {
			if err := r.disk.Remove(dir + "/" + info.Name); err != nil {
				r.t.Fatal(err)
			}
		}
		if found := r.check(); found != 0 {
			r.t.Errorf("%d requests outlived their files", found)
		}
	})
}

func TestReadsThatFailAtAStartCostNoFile(t *testing.T) {
	cfg := Config{Bytes: 8 << 20}
	withRing(t, cfg, func(r *rig) {
		r.add(100, 1000)
		r.check()
		r.stop()
		var reads atomic.Int64
		r.disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpRead && reads.Add(1) <= 2 {
				return syscall.EIO
			}
			return nil
		})
		r.start(cfg)
		time.Sleep(time.Second)
		if found := r.check(); found != 100 {
			r.t.Errorf("%d of 100 requests are left", found)
		}
	})
}
