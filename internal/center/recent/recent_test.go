package recent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/link/live"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/span"
)

// message is the report of the tick that ended so many ticks ago, with one request for each of some services.
func message(ago int64, services int, silent ...string) []byte {
	now, table := time.Now().UnixNano(), new(live.Table)
	h := live.Heading{Tick: live.TickOf(now) - 1 - ago, Silent: silent}
	for i := range services {
		table.Add(table.Service(fmt.Append(nil, "s", i)), h.Tick, 0, 100, 1)
	}
	return live.Message(now, table.Report(h).Encode())
}

func receive(t *testing.T, s *Store, region string, message []byte) string {
	reply, err := s.Receive(t.Context(), region, message)
	if err != nil {
		t.Fatal(err)
	}
	return string(reply)
}

// total returns all the requests that a store has had of r1.
func total(t *testing.T, s *Store) (n uint64) {
	v := s.View("r1")
	series, err := v.Series(t.Context(), Query{From: v.Due, To: v.Due, ByDelivery: true, Earlier: true, Status: [...]bool{true, true, true}})
	for _, points := range series {
		n += points[0].Count
	}
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestATickCountsOnceAndOnlyAFullerReportReplacesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1 << 20)
		for i, step := range []struct {
			message []byte
			want    uint64
			silent  int
		}{{message(0, 2, "e1"), 2, 1}, {message(0, 2, "e1"), 2, 1}, {message(0, 1, "e1", "e2"), 2, 1}, {message(0, 3), 3, 0}, {message(-5, 9), 3, 0}} {
			held := fmt.Sprintf(`{"%d":%d}`, live.TickOf(time.Now().UnixNano())-1, step.silent)
			if reply := receive(t, s, "r1", step.message); total(t, s) != step.want || reply != held {
				t.Errorf("after report %d it has %d requests, and answers %s", i, total(t, s), reply)
			}
		}
		if _, err := s.Receive(t.Context(), "r1", message(0, 1)[:20]); err == nil {
			t.Error("half a report is taken")
		}
	})
}

func TestTheOldestReportsGiveWayToMemoryAndStillCountOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 20_000
		s := New(room)
		for range 50 {
			time.Sleep(live.Tick)
			receive(t, s, "r1", message(0, 100))
			receive(t, s, "r2", message(0, 100))
		}
		receive(t, s, "r1", message(30, 100))
		if bytes := s.region("r1").bytes + s.region("r2").bytes; bytes > room || bytes < room/2 || total(t, s) != 5000 {
			t.Errorf("%d bytes, and %d requests", bytes, total(t, s))
		}
		time.Sleep(2 * live.Kept)
		if s.sweep(); len(s.Regions()) > 0 {
			t.Errorf("%v are still kept", s.Regions())
		}
	})
}

func TestBriefsGiveTheCountsOfTheirReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, rng, briefs, numberings := New(1<<30), rand.New(rand.NewPCG(1, 2)), 0, map[*numbering]bool{}
		for i := range 60 {
			time.Sleep(live.Tick)
			now, table := time.Now().UnixNano(), new(live.Table)
			tick := live.TickOf(now) - 1
			for range 200 { // names come and go
				table.Add(table.Service(fmt.Append(nil, "s", 20*i+rng.IntN(100))), tick+1-rng.Int64N(40), span.Status(rng.IntN(live.Statuses)), 100, 1+rng.Uint64N(1000))
			}
			if i%20 == 0 {
				table.Add(table.Service([]byte("s1")), tick, 0, 100, 1<<32)
			}
			s.Add("r1", now, table.Report(live.Heading{Tick: tick}))
		}
		with, without := s.View("r1"), s.View("r1")
		for i, r := range with.reports {
			if without.reports[i].brief = nil; r.brief != nil {
				briefs, numberings[r.brief.numbering] = briefs+1, true
			}
		}
		if briefs != 57 || len(numberings) < 2 {
			t.Fatalf("%d briefs in %d numberings", briefs, len(numberings))
		}
		for range 300 {
			coin := func() bool { return rng.IntN(2) == 0 }
			q := Query{To: with.Due - rng.Int64N(30), ByDelivery: coin(), Earlier: coin(), Together: coin(), Idle: coin(), ByService: coin(), ByStatus: coin(), Status: [...]bool{coin(), coin(), coin()}}
			if q.From = q.To - rng.Int64N(40); coin() {
				q.Without, q.Service = []int64{q.To - 1}, func(name string) bool { return len(name)%2 == 0 }
			}
			got, _ := with.Series(t.Context(), q)
			if want, _ := without.Series(t.Context(), q); !reflect.DeepEqual(got, want) {
				t.Fatalf("%+v gives other counts", q)
			}
		}
	})
}

func TestARegionThatBeginsAnewWithAnEarlierClockIsHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, ahead := New(1<<20), time.Now().Add(24*time.Hour).UnixNano()
		s.Add("r1", ahead, new(live.Table).Report(live.Heading{Tick: live.TickOf(ahead) - 1}))
		if receive(t, s, "r1", message(0, 4)); total(t, s) != 4 || len(s.held("r1", live.Tick)) != 1 {
			t.Errorf("it has %d requests in %v", total(t, s), s.held("r1", live.Tick))
		}
	})
}

func TestEveryCenterNodeHasEveryReportEvenIfItWasAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute)
		defer stop()
		network, etcd := peer.NewMem(), coord.NewMem(3)
		start := func(name string) *Store {
			node, s := peer.New(network.Host(name), nil), New(1<<20)
			if err := node.Start(ctx, name); err != nil {
				t.Fatal(err)
			}
			s.Share(etcd.Join(ctx, coord.Member{Name: name}), node)
			go s.Run(ctx)
			synctest.Wait()
			return s
		}
		first, second := start("c1"), start("c2")
		if receive(t, first, "r1", message(0, 1)); total(t, second) != 1 {
			t.Error("a report is not passed on")
		}
		network.Isolate("c2")
		for range 10 {
			time.Sleep(live.Tick)
			began := time.Now()
			if receive(t, first, "r1", message(0, 1)); time.Since(began) > passWithin {
				t.Errorf("a silent node holds a report up for %v", time.Since(began))
			}
		}
		network.Heal()
		third := start("c3")
		time.Sleep(3 * live.Tick)
		if total(t, second) != 11 || total(t, third) != 11 {
			t.Errorf("of 11 requests, a node that was cut off has %d, and a new one %d", total(t, second), total(t, third))
		}
	})
}
