package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
	"tracefold/internal/link/spool"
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

// turnedAwaySince returns how many spans of a window were sent in vain after some time.
func (o *oracle) turnedAwaySince(window, t time.Time) (n int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.spans {
		if s.end.Truncate(o.w.cfg.Window).Equal(window) && s.turnedAway.After(t) {
			n++
		}
	}
	return n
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
		// The only mark that the window before may have is for its late spans, and only if the outage did keep some out.
		win := w.windowAt(refusing.Add(-w.cfg.Window))
		keptOut := w.oracle.turnedAwaySince(win.Start, refusing)
		if w.t.Logf("the outage turned away %d spans of that window", keptOut); keptOut > 0 {
			win.Incomplete = slices.DeleteFunc(win.Incomplete, func(why string) bool { return why == spool.LateTurnedAway })
		}
		if win.marked("") {
			w.t.Errorf("%+v: the region was slow, but took data", win)
		}
	})
}
