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
