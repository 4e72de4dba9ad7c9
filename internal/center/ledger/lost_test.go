package ledger_test

import (
	"cmp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
)

// exported returns how many calls the export of all windows has.
func (c center) exported() int {
	c.t.Helper()
	spans := 0
	err := c.Export(c.t.Context(), query.TraceQuery{}, func(query.Coverage) {}, func(trace *regen.Trace) error {
		spans += len(trace.Spans)
		return nil
	})
	if err != nil {
		c.t.Fatal(err)
	}
	return spans / 2
}

func TestSpansThatWereQueuedDuringARebuildShowInTheirWindows(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		c.send(c.chain(0, "a", c.window(0, 0))...)
		rebuilt := c.chain(5, "b", c.window(5, 5), c.window(6, 2, 2, 2, 4))
		c.send(rebuilt[0])
		c.expect("1? l l l l 1? p")
		c.send(rebuilt[1])
		c.expect("1? l l3 l l1 1? 0?")
		if got := c.exported(); got != 6 {
			t.Errorf("the export has %d calls of 6", got)
		}
		w := c.windows(2, 3)[0]
		if !strings.Contains(w.Reason, "rebuilt") || w.AppliedAt != nil {
			t.Errorf("%+v", w)
		}
		if n := c.Ledger.Cached().Region("r1").LostModels(); n != 4 {
			t.Errorf("%d models count as lost, of 4", n)
		}
	})
}

// Releases up to 732badbd left the spans of lost windows out of their roll-ups.
func TestARollUpThatLacksALostWindowIsIgnoredAndDeleted(t *testing.T) {
	run(t, ledger.Config{}, func(t *testing.T, c center) {
		windows := make([]spool.Window, 13)
		for i := range windows {
			windows[i] = c.window(i, i)
		}
		windows[4] = c.window(4, 3, 4)
		parcels := c.chain(0, "a", windows...)
		parcels[3].Model = nil
		c.send(parcels...)
		time.Sleep(time.Hour)
		check := func(pieces int) {
			t.Helper()
			if got := c.pieces(0, 10); got != pieces {
				t.Errorf("ten minutes take %d files, not %d", got, pieces)
			}
			answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(0), To: at(10)}})
			if got := querytest.Cells(answer)[querytest.Cell{Window: time.Time{}.Unix()}]; err != nil || got != 20 {
				t.Errorf("they have %d spans of 20: %v", got, err)
			}
		}
		check(1)
		time.Sleep(time.Millisecond) // the keeper now rests
		m, err := model.Open(c.window(0, 0, 0, 0, 0, 0, 0, 0, 0, 0).Model)
		if err = cmp.Or(err, c.Ledger.PlantRollup(t.Context(), "r1", at(0), 10*time.Minute, m)); err != nil {
			t.Fatal(err)
		}
		check(1)
		synctest.Wait()
		files := c.Store.Stats().Files
		time.Sleep(time.Minute)
		if check(1); c.Ledger.Cached().Region("r1").Unused() > 0 || c.Store.Stats().Files != files-1 {
			t.Error("the roll-up is still stored")
		}
	})
}
