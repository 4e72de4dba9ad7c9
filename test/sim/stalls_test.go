package sim

import (
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
)

// slowSegments makes every sync of a segment take a second, so that an append takes two to four.
func slowSegments(machines ...*machine) {
	for _, m := range machines {
		m.disk.SetFault(func(op vfs.Op, name string) error {
			if op == vfs.OpSync && strings.HasPrefix(name, "segments/") {
				time.Sleep(time.Second)
			}
			return nil
		})
	}
}

// Cuts stop, and two seconds before a window ends every node begins to refuse. What they took earlier completes after that end.
func TestAppendsThatFinishWhileAllNodesRefuseHideNoOutage(t *testing.T) {
	simulate(t, 28, 3, nil, func(w *world) {
		w.oracle.pace.Store(int64(200 * time.Millisecond))
		time.Sleep(30 * time.Second)
		slowSegments(w.edges...)
		refusing := time.Now().Truncate(w.cfg.Window).Add(4*w.cfg.Window - 2*time.Second)
		time.Sleep(time.Until(refusing.Add(-leader.Silence + time.Second/2)))
		for _, m := range w.edges {
			m.etcd.Cut(m.cfg.Name)
		}
		time.Sleep(leader.Silence + 6*time.Second)
		mendDisks(w.edges...)
		w.settle()
		if win := w.windowAt(refusing); !win.marked("down") {
			w.t.Errorf("%+v: every node refused from %s", win, refusing.UTC())
		}
		if win := w.windowAt(refusing.Add(-w.cfg.Window)); win.marked("") {
			w.t.Errorf("%+v: the region was slow, but took data", win)
		}
	})
}
