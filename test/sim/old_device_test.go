package sim

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
)

// Two voters start from an earlier state, and seal windows again for which the third has whole models. It returns a little later.
func TestModelsThatOnlyTheThirdVoterHasCountAfterADeviceWentBack(t *testing.T) {
	t.Parallel()
	for _, into := range []time.Duration{0, 1500 * time.Millisecond} { // the earlier state has none of its last window, or some
		t.Run(fmt.Sprint(into), func(t *testing.T) {
			simulate(t, 30, 3, func(c *config.Node) { c.Window, c.Grace = 5*time.Second, 10*time.Second }, func(w *world) {
				w.oracle.lossy = true
				w.oracle.pace.Store(int64(200 * time.Millisecond))
				lagging, old, intact := w.edges[0], w.edges[1], w.edges[2]
				time.Sleep(40 * time.Second)
				w.cutLink()
				lagging.crash()
				time.Sleep(5 * time.Second)
				w.untilSecond(0)
				time.Sleep(into)
				w.putDeviceBack(old, intact, func() { time.Sleep(16 * time.Second) }, func() { time.Sleep(50 * time.Second) })
				time.Sleep(30 * time.Second)
				w.requireAllCounted()
			})
		})
	}
}

// The snapshot is of a window's grace. The two start within the next window, so their model of that has old spans and new ones.
func TestASpanThatOnlyTheThirdVoterHasCountsAfterAQuickRestart(t *testing.T) {
	exactly(t, 3, minuteWindows, func(w *world) {
		lagging, old, intact := w.edges[0], w.edges[1], w.edges[2]
		w.cutLink()
		lagging.crash()
		time.Sleep(30 * time.Second)
		before := time.Now()
		w.oracle.add(spanAt(1, before))
		w.untilSecond(0)
		w.oracle.add(spanAt(2, time.Now()))
		w.putDeviceBack(old, intact, func() {
			w.oracle.add(spanAt(3, before))
			time.Sleep(15 * time.Second)
		}, func() {
			w.oracle.add(spanAt(4, time.Now()))
			time.Sleep(75 * time.Second)
		})
	})
}

// putDeviceBack takes a snapshot of one voter, and runs lost. The region then starts from the snapshot without another voter, which returns after away.
func (w *world) putDeviceBack(old, intact *machine, lost, away func()) {
	synctest.Wait()
	records, err := old.member.Load().List(w.t.Context(), "")
	w.must(err)
	disk, since := old.disk.Clone(), time.Now()
	lost()
	crashAll(old, intact)
	etcd := coord.NewMem(len(w.edges))
	etcd.Epoch = time.Now().Unix()
	etcd.Restore(records)
	unproven := func(key, reason string, until time.Time) coord.Op { // as real voters record it
		value, err := json.Marshal(coord.Stretch{Reason: reason, Since: since, Until: until})
		w.must(err)
		return coord.Put(key, value)
	}
	unheard := "coord/unproven/unheard/" + intact.cfg.Name
	etcd.Preload(unproven(unheard, "", time.Time{}))
	for _, m := range w.edges {
		m.etcd = etcd
	}
	old.disk = disk
	w.startAllBut(intact)
	away()
	etcd.Preload(coord.Delete(unheard), unproven("coord/unproven/lost/1", "acknowledged data may be lost", time.Now()))
	intact.start()
}
