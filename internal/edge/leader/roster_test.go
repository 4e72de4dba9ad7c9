package leader

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

func TestANodeThatAnswersButHearsNoCutsLosesItsPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, etcd := peer.NewMem(), coord.NewMem(1)
		heard := map[string]uint64{}
		r := &roster{starts: map[string][]time.Time{}}
		for _, name := range []string{"deaf", "sound"} {
			r.peer, r.cluster = peer.New(network.Host(name), nil), etcd.Join(t.Context(), coord.Member{Name: name, ID: name, Addr: name})
			ServeReports(r.peer, func(Poll) Report { return Report{Heard: heard[name]} })
			if err := r.peer.Start(t.Context(), name); err != nil {
				t.Fatal(err)
			}
		}
		var last uint64
		pass := func(seconds int, hearing []string, want ...string) {
			t.Helper()
			var c census
			for range seconds {
				time.Sleep(time.Second)
				for _, name := range hearing {
					heard[name] = last
				}
				last++
				c = r.poll(t.Context(), time.Now(), last)
			}
			var got []string
			for _, w := range c.workers {
				got = append(got, w.node)
			}
			if !slices.Equal(got, want) || len(c.usable) != len(want) {
				t.Errorf("at cut %d, %v may get partitions and %d keep theirs", last, got, len(c.usable))
			}
		}
		pass(20, []string{"deaf", "sound"}, "deaf", "sound")
		pass(10, []string{"sound"}, "deaf", "sound")
		pass(5, []string{"sound"}, "sound")
		pass(1, []string{"deaf", "sound"}, "deaf", "sound")
	})
}

func TestAnIdleRegionStillHasALoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &roster{
			peer: peer.New(peer.NewMem().Host("n"), nil), starts: map[string][]time.Time{},
			cluster: coord.NewMem(1).Join(t.Context(), coord.Member{Name: "n", ID: "n", Addr: "n"}),
		}
		idle := position.Load{Of: "memory", Node: "n"}
		ServeReports(r.peer, func(Poll) Report { return Report{Load: idle} })
		if err := r.peer.Start(t.Context(), "n"); err != nil {
			t.Fatal(err)
		}
		if got := r.poll(t.Context(), time.Now(), 0).load; got != idle {
			t.Errorf("the load is %+v", got)
		}
	})
}

// D681: etcd's leader had no time for its shard and its slot, and 82 idle edges waited for it.
func TestTheVotersAndTheLeaderOfALargeRegionGetNoWork(t *testing.T) {
	const voters = 5
	for size, want := range map[int]int{coord.LargeGroup: coord.LargeGroup, coord.LargeGroup + 1: coord.LargeGroup - voters} {
		synctest.Test(t, func(t *testing.T) {
			network, etcd := peer.NewMem(), coord.NewMem(size)
			r := &roster{starts: map[string][]time.Time{}}
			for i := range size {
				name := fmt.Sprint(i)
				r.peer, r.cluster = peer.New(network.Host(name), nil), etcd.Join(t.Context(), coord.Member{Name: name, Voter: i < voters})
				ServeReports(r.peer, func(Poll) Report { return Report{} })
				if err := r.peer.Start(t.Context(), name); err != nil {
					t.Fatal(err)
				}
			}
			c := r.poll(t.Context(), time.Now(), 0)
			if len(c.workers) != want || len(c.usable) != size {
				t.Errorf("of %d nodes, %d get work, and %d keep what they have until the commit", size, len(c.workers), len(c.usable))
			}
		})
	}
}
