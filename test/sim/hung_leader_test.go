package sim

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
)

func TestCommitsGoOnAfterAFailedWriteWhileTheLeadersDiskHangs(t *testing.T) {
	simulate(t, 52, 3, minuteWindows, func(w *world) {
		time.Sleep(3 * time.Minute)
		hung, mended := w.holder(leader.Role), make(chan struct{})
		defer w.settle()
		defer close(mended)
		hung.disk.SetFault(func(op vfs.Op, name string) error {
			if op == vfs.OpWrite && strings.HasPrefix(name, "store/") {
				<-mended
			}
			return nil
		})
		second := w.edges[0]
		if second == hung {
			second = w.edges[1]
		}
		second.disk.SetFault(func(op vfs.Op, name string) error {
			return errIf(op == vfs.OpWrite && strings.HasPrefix(name, "store/"), syscall.ENOSPC)
		})
		time.Sleep(100 * time.Second)
		second.disk.SetFault(nil)
		time.Sleep(recovery)
		w.requireFresh(2 * time.Minute)
	})
}
