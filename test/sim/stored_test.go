package sim

import (
	"bytes"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestReturnAfterYears(t *testing.T) {
	testenv.Long(t)
	const years = 3 * 365 * 24 * time.Hour
	keepAll := func(c *config.Node) { c.Window, c.RetainModels, c.RetainSums = time.Minute, 2*years, 2*years }
	simulate(t, 21, 3, keepAll, func(w *world) {
		o, all := w.oracle, append(slices.Clone(w.edges), w.center)
		time.Sleep(3 * time.Minute)
		w.cutLink()
		time.Sleep(2 * time.Minute)
		o.finish()
		o.senders.Wait()
		time.Sleep(3 * time.Second)                      // all is cut, and some is not sealed
		o.add(spanAt(1, time.Now().Add(-2*time.Minute))) // but for this
		o.abort()
		crashAll(all...)
		left := time.Now()
		time.Sleep(years)
		for _, m := range all {
			m.start()
		}
		back := time.Now()
		time.Sleep(10 * time.Second)
		for batch := range slices.Chunk(o.spans, 50) {
			if !o.offer(w.t.Context(), w.edges[0], batch) {
				w.t.Fatal("a resend was refused")
			}
		}
		before, lateEnd := len(o.spans), back.Add(-23*time.Hour)
		o.add(&sentSpan{trace: 1 << 40, id: 1, name: "queued", start: lateEnd.Add(-time.Second), end: lateEnd})
		time.Sleep(3 * time.Minute)

		windows := func(from, to time.Time) []window {
			var answer struct{ Windows []window }
			w.must(o.get(fmt.Sprintf("windows?from=%d&to=%d", from.Unix(), to.Unix()), &answer))
			return answer.Windows
		}
		acked := 0
		for _, win := range windows(left.Add(-time.Hour), left.Add(span.MaxEarly)) {
			acked += o.checkFinal(win)
		}
		if acked != before {
			w.t.Errorf("the old windows have %d of %d spans", acked, before)
		}
		// Late spans can still come for the last day, and nothing can for the years before.
		day := windows(back.Add(-span.MaxLate), back.Add(time.Minute))
		for _, win := range day {
			want := 0
			if win.Start.Equal(lateEnd.Truncate(time.Minute)) {
				want = 1
			}
			if win.State != "applied" || win.Spans != want {
				w.t.Fatalf("want it applied with %d spans: %+v", want, win)
			}
		}
		if n := marked(day, "down for 60 s"); n < 1439 || marked(day, "restored") > 0 {
			w.t.Errorf("%d of the last day's windows are marked as down; the first is %+v", n, day[0])
		}
		if win := windows(left.Add(years/2), left.Add(years/2+time.Minute))[0]; win.State != "lost" {
			w.t.Errorf("want a gap, got %+v", win)
		}
	})
}

// A record of a later format must be named in a message and left alone, so that the later build finds all as it was.
func TestRecordsOfALaterFormatAreKept(t *testing.T) {
	for _, prefix := range []string{"region/state", "spool/entry/", "spool/head", "segments/", "store/file/", "ledger/region/r1/window/", "real/entry/"} {
		t.Run(prefix, func(t *testing.T) {
			var said bytes.Buffer
			defer slog.SetDefault(slog.Default())
			slog.SetDefault(slog.New(slog.NewTextHandler(&said, nil)))
			simulateNow(t, 22, 1, nil, func(w *world) {
				time.Sleep(time.Minute)
				w.cutLink()
				time.Sleep(30 * time.Second)
				w.oracle.finish()
				w.oracle.senders.Wait()
				m := w.edges[0]
				if strings.HasPrefix(prefix, "ledger") || strings.HasPrefix(prefix, "real") {
					m = w.center
				}
				w.mayStop.Store(true)
				later := m.shiftVersions(prefix, nil, 1)
				if time.Sleep(3 * time.Minute); prefix == "store/file/" {
					time.Sleep(17 * time.Minute) // copies without a name go within 15
				}
				if _, err := w.oracle.windows(); (err != nil) != strings.HasPrefix(prefix, "ledger") {
					w.t.Errorf("the center answers: %v", err)
				}
				m.shiftVersions(prefix, later, -1)
				w.settle()
			})
			if !regexp.MustCompile(`has version \d+ and this build reads version \d+`).Match(said.Bytes()) {
				t.Error("no message names the version")
			}
		})
	}
}

// shiftVersions rewrites records in etcd, and restarts the machine. They are those under prefix, or
// else was, which must be unchanged. It returns them as they now are.
func (m *machine) shiftVersions(prefix string, was []coord.Entry, by int) []coord.Entry {
	ctx := m.w.t.Context()
	now, err := m.member.Load().List(ctx, prefix)
	if m.w.must(err); was == nil {
		was = now
	}
	var ops []coord.Op
	for i, e := range was {
		if !slices.ContainsFunc(now, func(n coord.Entry) bool { return n.Key == e.Key && bytes.Equal(n.Value, e.Value) }) {
			m.w.t.Fatalf("%s was changed or deleted", e.Key)
		}
		was[i].Value = testenv.ShiftVersion(e.Value, by)
		ops = append(ops, coord.Put(e.Key, was[i].Value))
	}
	if len(ops) == 0 {
		m.w.t.Fatal("there is no such record")
	}
	_, err = m.member.Load().Txn(ctx, nil, ops...)
	m.w.must(err)
	m.crash()
	m.start()
	m.w.center.heal()
	return was
}
