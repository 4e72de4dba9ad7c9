package query_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

func TestAnExportWhoseKeysDoNotComeSaysSo(t *testing.T) {
	windows, _ := drawing{seed: 1, traces: 30}.draw(t)
	synctest.Test(t, func(t *testing.T) {
		c := querytest.New(t, ledger.Config{})
		for region := range windows {
			for _, w := range windows[region] {
				c.Deliver(fmt.Sprint("r", region), w)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go func() {
			for clock.Sleep(ctx, time.Second) {
				_, _ = c.Ledger.Heard(ctx, "r0", link.Status{}) // without these the export would not wait, and the test would fail
			}
		}()
		time.Sleep(2 * time.Second)

		var lacks query.Coverage
		began, traces := time.Now(), 0
		err := c.Export(ctx, query.TraceQuery{Filter: query.Filter{From: at(1), To: at(2)}},
			func(c query.Coverage) { lacks = c }, func(*regen.Trace) error { traces++; return nil })
		if took := time.Since(began); err != nil || took.Round(time.Second) != 20*time.Second || traces < 30 || len(lacks.Incomplete) == 0 {
			t.Errorf("%d traces after %v, marked %+v: %v", traces, took, lacks.Incomplete, err)
		}
	})
}

// r1 is cut off after minute 2. The callee of minute 1 comes in r0's model of minute 6.
func TestAnExportSaysThatLateSpansLackTheirKeys(t *testing.T) {
	windows := fitTimed(t, 8, timed{1, 1, 1, ending(1, 1, 0, "front", span.KindProducer)}, timed{0, 6, 1, ending(1, 2, 1, "back", span.KindConsumer)})
	synctest.Test(t, func(t *testing.T) {
		c := querytest.New(t, ledger.Config{})
		for region, minutes := range []int{8, 3} {
			for _, w := range windows[region][:minutes] {
				c.Deliver(fmt.Sprint("r", region), w)
			}
		}
		time.Sleep(time.Minute)
		for minute, marked := range []bool{false, true, false} {
			var lacks query.Coverage
			err := c.Export(t.Context(), query.TraceQuery{Filter: query.Filter{From: at(minute), To: at(minute + 1)}},
				func(c query.Coverage) { lacks = c }, func(*regen.Trace) error { return nil })
			if err != nil || len(lacks.Incomplete) > 0 != marked {
				t.Errorf("minute %d is marked %+v: %v", minute, lacks.Incomplete, err)
			}
		}
	})
}
