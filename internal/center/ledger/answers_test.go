package ledger_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// lateCalls is one window of r1 with clients of different durations. Their servers are in r2, and come a few at a time.
type lateCalls struct {
	center
	caller    spool.Window
	clients   querytest.Trace
	delivered int // servers
	window    int // r2's next
}

func newLateCalls(c center) *lateCalls {
	const clients = 60
	l := &lateCalls{center: c, clients: half(span.KindClient), window: 2}
	like := l.clients.Spans[0]
	l.clients.Spans = nil
	for i := range clients {
		like.ID, like.Start = uint64(10+i), like.End-int64(i+1)*20e6
		l.clients.Spans = append(l.clients.Spans, like)
	}
	l.caller = withheld(c.t, 2, l.clients)
	c.Deliver("r1", l.caller)
	return l
}

// serve delivers the servers of so many more clients, and has r1 answer.
func (l *lateCalls) serve(n int) {
	servers := querytest.Trace{ID: l.clients.ID}
	for _, client := range l.clients.Spans[l.delivered:][:n] {
		server := half(span.KindServer).Spans[0]
		server.ID, server.Parent = client.ID+100, client.ID
		servers.Spans = append(servers.Spans, server)
	}
	l.Deliver("r2", spool.Window{Start: at(l.window), Model: querytest.Fit(l.t, time.Minute, servers)})
	l.delivered, l.window = l.delivered+n, l.window+1
	l.Deliver("r1", l.center.window(l.window))
	l.answer("r1", l.caller)
	time.Sleep(time.Minute)
}

func (l *lateCalls) record() *ledger.Record { return l.Ledger.Cached().Region("r1").Record(at(2)) }

// requireJoined requires that exactly the clients that have servers count as calls to b, each with its own duration, and are one trace with those.
func (l *lateCalls) requireJoined(when string) {
	l.t.Helper()
	got, err := l.Sums(l.t.Context(), query.SumsQuery{Filter: query.Filter{From: at(2), To: at(3)}, Table: sums.Calls, By: query.ByName, CallerSide: true})
	must(l.t, err)
	if len(got.Series) != 1 || got.Series[0].Name != "b" || got.Series[0].Points[0].Count != uint64(l.delivered) || len(got.Incomplete) > 0 {
		l.t.Fatalf("%s, with %d servers: %+v", when, l.delivered, got)
	}
	durations := got.Series[0].Points[0].Durations
	if slowest, want := float64(hist.Value(durations[len(durations)-1].Index)), float64(l.delivered)*20e6; slowest < 0.98*want || slowest > 1.02*want {
		l.t.Errorf("%s, the slowest of %d calls took %v ns", when, l.delivered, slowest)
	}
	pairs := 0
	must(l.t, l.Export(l.t.Context(), query.TraceQuery{}, func(query.Coverage) {}, func(trace *regen.Trace) error {
		for _, s := range trace.Spans {
			if s.Op.Service == "b" && !s.Fragment {
				pairs++
			}
		}
		return nil
	}))
	if pairs != l.delivered {
		l.t.Errorf("%s, %d of %d servers are exported under their clients", when, pairs, l.delivered)
	}
}

func TestSmallAnswersGoIntoASecondListUntilThatIsLarge(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		l := newLateCalls(c)
		l.serve(40)
		first := l.record().Answers
		for _, n := range []int{1, 1} {
			l.serve(n)
			if l.requireJoined("after a small answer"); l.record().Answers != first || l.record().Later.Answers.Name == "" {
				t.Fatalf("the first list was written again: %+v", l.record())
			}
		}
		l.serve(10)
		if l.requireJoined("after a large one"); l.record().Later != (ledger.Answered{}) {
			t.Errorf("there are still two lists: %+v", l.record())
		}
	})
}

func TestBothListsOfAnswersOutliveTheCentersEtcdData(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		l := newLateCalls(c)
		for _, n := range []int{40, 1, 1} {
			l.serve(n)
		}
		for _, region := range []string{"r1", "r2"} { // so that the windows before are confirmed
			c.Deliver(region, c.window(8))
		}
		want := *l.record()
		l.center = c.withoutEtcd(ledger.Config{})
		time.Sleep(time.Hour)
		if got := l.record(); got.Answered != want.Answered || got.Later != want.Later || want.Later.LastAnswer == 0 {
			t.Errorf("the answers are\n%+v, not\n%+v", got, want)
		}
		l.answer("r1", l.caller)
		time.Sleep(time.Minute)
		l.requireJoined("after the salvage")
	})
}

// A step must then withdraw the same durations as it would have with the lists themselves.
func TestListsOfAnswersThatCannotBeReadAreMadeFromTheirAnchors(t *testing.T) {
	for _, later := range []bool{false, true} {
		t.Run(fmt.Sprint("the second list=", later), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mem := vfs.NewMem()
				disk := &hangingDisk{FS: mem, end: t.Context().Done()}
				c := center{querytest.OnDisk(t, disk, ledger.Config{}), mem, t}
				l := newLateCalls(c)
				for _, n := range []int{40, 1, 1} {
					l.serve(n)
				}
				hung := l.record().Answers.Name
				if later {
					hung = l.record().Later.Answers.Name
				}
				c.loseJoins(1, 0)
				disk.having.Store(&hung)
				l.Center = c.Restart()
				time.Sleep(10 * time.Minute)
				l.requireJoined("after the joins were made again")
			})
		})
	}
}
