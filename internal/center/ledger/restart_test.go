package ledger_test

import (
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
)

func TestLateSpansShowAfterOnlyTheCenterWasRestored(t *testing.T) {
	for name, c := range map[string]struct {
		sealedUntil int // in the region's history, by the run that sealed the center's last window
		want        string
	}{
		"the center alone":                       {3, "1? 2? l 1?"},
		"the region to the center's last window": {2, "1? 2? l 1?"},
		"the region to before it":                {1, "1? 1? l 1?"},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, ledger.Config{}, func(_ *testing.T, center center) {
				parcels := center.chain(0, "a", center.window(0, 0), center.window(1, 1), center.window(2), center.window(3, 1, 3))
				parcels[1].Sealer, parcels[3].Sealer = "first", "second"
				parcels[3].Earlier = map[string]int64{"first": at(c.sealedUntil).Unix()}
				center.send(parcels[:2]...)
				center.send(parcels[3])
				center.expect(c.want)
			})
		})
	}
}

// Window 1 has nothing that could be sent again, until the second region adds to it.
func TestLateSpansShowAfterARebuildWhereNoneCanBeAResend(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.send(c.chain(0, "a", c.window(0, 0), c.window(1), c.window(2, 2))...)
		c.send(c.chain(3, "b", c.window(3, 0, 1, 2), c.window(4, 1))...)
		c.send(c.chain(5, "c", c.window(5, 1, 3))...)
		c.expect("1? 2? 1? 1? 0? 0?")
		spans := 0
		err := c.Export(t.Context(), query.TraceQuery{}, func(query.Coverage) {}, func(trace *regen.Trace) error {
			spans += len(trace.Spans)
			return nil
		})
		if spans != 10 || err != nil {
			t.Errorf("the export has %d spans: %v", spans, err)
		}
	})
}

func TestARegionThatIsRebuiltWithLongerWindowsKeepsItsFirst(t *testing.T) {
	const length = 5 * time.Minute
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.send(sealedBy("first", nil, c.chain(0, "a", by("old", c.window(0, 0)), by("old", c.window(1, 1))))...)
		prev := "b"
		for i, start := range []time.Time{at(0), at(5)} {
			call := querytest.Call(uint64(7+i), "op", start.Add(3*time.Minute), time.Millisecond, 0)
			w := by("new", spool.Window{Start: start, Model: querytest.Fit(t, length, call)})
			e, err := spool.Describe(w, length, at(0), prev)
			must(t, err)
			c.send(sealedBy("second", nil, []link.SentWindow{{Entry: e, Model: w.Model}})...)
			prev = e.Hash()
		}
		for range 2 { // the second time, from a roll-up
			if calls, exported := c.calls(), c.exported(); calls != 4 || exported != 4 || !c.says(0, "longer windows") {
				t.Errorf("%d calls, and %d in the export, of 4: %+v", calls, exported, c.windows(0, 10))
			}
			time.Sleep(time.Hour)
		}
	})
}

// A bad clock runs on through a rebuild. Half an hour later, one of its first spans comes again.
func TestABadTimeFromBeforeARebuildMarksItsWindowHoweverLate(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		showing := func(second int64, w spool.Window) spool.Window {
			w.BadClocks, w.BadTimes = true, spool.Times{{second, second + 50}}
			return w
		}
		c.send(sealedBy("first", nil, c.chain(0, "a", by("old", showing(0, c.window(0, 0)))))...)
		later := append(c.idle(1, 30), by("new", showing(1800, c.window(30, 30))), by("new", showing(10, c.window(31, 31))))
		c.send(sealedBy("second", nil, c.chain(1, "b", later...))...)
		if c.says(30, "twice") || !c.says(31, "twice") {
			t.Errorf("%+v", c.windows(30, 32))
		}
	})
}
