package leader

import (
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
