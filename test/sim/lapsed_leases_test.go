package sim

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// stallEtcd has the region's etcd answer nobody for d, while its leases run out. The edges then hear from it one by one, over two seconds.
func (w *world) stallEtcd(d time.Duration) {
	etcd := w.edges[0].etcd
	etcd.NeedQuorum() // or leases would not end without one
	for _, m := range w.edges {
		etcd.Cut(m.cfg.Name)
	}
	time.Sleep(d)
	for _, i := range w.rng.Perm(len(w.edges)) {
		etcd.Heal(w.edges[i].cfg.Name)
		time.Sleep(2 * time.Second / time.Duration(len(w.edges)))
	}
	w.needVoters()
}

// D680: every shard was replaced, and the new ones skipped the segments of holders that had yet to register again.
func TestAStallOfEtcdCostsNoShardItsWork(t *testing.T) {
	testenv.Long(t)
	simulate(t, 81, 6, func(c *config.Node) { c.Window = 20 * time.Second }, func(w *world) {
		time.Sleep(time.Minute)
		before := w.records().State.Assignments
		for _, second := range []time.Duration{2, 5, 12} { // before a seal, across one, and after the commit
			time.Sleep(time.Until(time.Now().Truncate(w.cfg.Window).Add(2*w.cfg.Window + second*time.Second)))
			w.stallEtcd(6 * time.Second)
			for range 20 {
				time.Sleep(time.Second)
				if st := w.records().State; !slices.Equal(st.Assignments, before) || len(st.Skipped) > 0 {
					w.t.Fatalf("after the stall, %d segments are skipped, and the shards are %v", len(st.Skipped), tenures(st))
				}
			}
		}
		for _, win := range w.settle()[1:] {
			if len(win.Incomplete) > 0 || win.Coarsened {
				w.t.Errorf("%+v is flagged", win)
			}
		}
	})
}

func tenures(st *position.State) (ids []uint64) {
	for _, t := range st.Assignments {
		ids = append(ids, t.ID)
	}
	return ids
}
