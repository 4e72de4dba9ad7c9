package coord

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// D680: a stall of etcd made each node take the others for dead.
func TestNodesHaveTimeToRegisterAgainAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMem(3)
		life, die := context.WithCancel(t.Context())
		defer die()
		a, slow, dead := m.Join(t.Context(), Member{Name: "a"}), m.Join(t.Context(), Member{Name: "slow"}), m.Join(life, Member{Name: "dead"})
		synctest.Wait() // until a has heard of the others
		before := slow.Self()
		for _, name := range []string{"a", "slow", "dead"} {
			m.Cut(name)
		}
		die()
		time.Sleep(leaseLife + time.Second)
		m.Heal("a")
		for began := time.Now(); time.Since(began) < returnWithin+2*renewEvery; time.Sleep(retryEvery / 4) {
			if time.Since(began) > returnWithin/2 {
				m.Heal("slow")
			}
			if !slices.Contains(a.Live(), before) {
				t.Fatalf("%v after the stall, only these are live: %v", time.Since(began), a.Live())
			}
		}
		if slices.Contains(a.Live(), dead.Self()) {
			t.Error("a node that never came back is still live")
		}
	})
}

func TestANodeWhoseRenewalsAreAlwaysLateStillSeesDeaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMem(2)
		a := m.Join(t.Context(), Member{Name: "a"})
		m.Join(t.Context(), Member{Name: "b"})
		synctest.Wait() // until a has heard of b
		m.Cut("b")
		for began := time.Now(); time.Since(began) < mostExcused+3*leaseLife; {
			m.Cut("a")
			time.Sleep(lateAfter + retryEvery)
			m.Heal("a")
			time.Sleep(retryEvery)
			if time.Since(began) < mostExcused && len(a.Live()) != 2 {
				t.Fatal("it trusted the end of a lease while its own renewals were late")
			}
		}
		if live := a.Live(); len(live) != 1 {
			t.Errorf("live: %v", live)
		}
	})
}

// D680: a busy etcd renewed the leases of 18 edges of 83, and one of those gave the others' partitions away.
func TestALargeGroupWaitsForNodesWhoseLeasesEndTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = LargeGroup + 2
		m := NewMem(size)
		var nodes []*Cluster
		for i := range size {
			nodes = append(nodes, m.Join(t.Context(), Member{Name: fmt.Sprint(i)}))
			time.Sleep(renewEvery / size)
		}
		for _, n := range nodes[size/2:] {
			m.Cut(n.Self().Name)
		}
		for began := time.Now(); time.Since(began) < 3*leaseLife; time.Sleep(retryEvery) {
			if live := len(nodes[0].Live()); live != size {
				t.Fatalf("after %v, only %d are live", time.Since(began), live)
			}
		}
		for _, n := range nodes[size/2 : size-1] {
			m.Heal(n.Self().Name)
		}
		if time.Sleep(mostExcused); len(nodes[0].Live()) != size-1 {
			t.Errorf("%d are live, though one never came back", len(nodes[0].Live()))
		}
		m.Cut("1")
		if time.Sleep(leaseLife + together + renewEvery); len(nodes[0].Live()) != size-2 {
			t.Error("a single death is not believed")
		}
	})
}
