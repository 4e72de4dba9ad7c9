package query_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
)

// W510, W511: r1 only counts half its traces in the middle of an hour. That minute keeps its marks in every step that comes to stand for it.
func TestAMinuteKeepsItsMarksAsItsStepsGrow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limits atomic.Pointer[ledger.Limits]
		limits.Store(new(ledger.Limits))
		c, ctx := querytest.New(t, ledger.Config{Limits: func(context.Context) (ledger.Limits, error) { return *limits.Load(), nil }}), t.Context()
		flood := ledger.Ceil(time.Now().Add(1), 24*time.Hour).Add(-26 * time.Minute)
		time.Sleep(time.Until(flood) + 4*time.Hour)
		c.Overloaded(t, flood.Add(-time.Minute), 0, 0)
		c.Overloaded(t, flood, 2, 0)
		c.Overloaded(t, flood.Add(time.Minute), 0, 0)
		c.Overloaded(t, flood.Add(3*time.Hour), 0, 0)

		marks := func() (found []string) {
			note := func(what string, all []mark.Mark, err error) {
				if err != nil {
					t.Fatal(what, err)
				}
				for _, m := range all {
					if !m.Start.After(flood) && m.End.After(flood) {
						found = append(found, fmt.Sprint(what, ": ", m.Region, " ", m.Reason.Code))
					}
				}
			}
			hour := ledger.Floor(flood, time.Hour)
			for _, service := range []string{"", "shop", "bank"} {
				f := query.Filter{Service: service, From: hour, To: hour.Add(time.Hour)}
				for _, step := range []time.Duration{0, query.PerWindow, 5 * time.Minute, 10 * time.Minute, time.Hour} {
					for _, table := range []sums.Table{sums.Calls, sums.Callers} {
						note(fmt.Sprint(service, " table ", table, " by ", step), edges(t, c, query.SumsQuery{Filter: f, Table: table, Step: step}).Incomplete, nil)
					}
					spans := query.SumsQuery{Filter: f, Step: step}
					spans.Dimensions = map[string]string{"http.route": "/"}
					answer, err := c.Sums(ctx, spans)
					note(fmt.Sprint(service, " spans by ", step), answer.Incomplete, err)
				}
				counted, err := c.CountedOnly(ctx, f)
				note(service+" counted", counted, err)
			}
			return slices.Compact(slices.Sorted(slices.Values(found)))
		}
		time.Sleep(time.Minute)
		want := marks()
		if !slices.Contains(want, "shop counted: r1 "+string(mark.CountedOnly)) {
			t.Fatalf("at first the marks are %q", want)
		}
		const long = 1000 * time.Hour
		for i, steps := range [][3]time.Duration{{long, long, long}, {time.Hour, long, long}, {time.Hour, time.Hour, long}} {
			kept := [...]time.Duration{time.Minute, 10 * time.Minute, time.Hour}[i]
			limits.Store(&ledger.Limits{RetainModels: time.Hour, RetainDetails: long, RetainSteps: steps})
			time.Sleep(5 * time.Minute)
			got := marks()
			if lengths := c.Ledger.Cached().Region("r1").Lengths(flood, flood.Add(1)); lengths[0] != kept {
				t.Fatalf("with the ages %v, steps of %v are kept", steps, lengths)
			}
			for _, m := range want {
				if !slices.Contains(got, m) {
					t.Errorf("with the ages %v, this mark is gone: %s", steps, m)
				}
			}
			// Counts by value are widened to ten minutes, so those of the minute before take in the flood.
			values, err := c.ValueCounts(ctx, query.Filter{Service: "shop", From: flood.Add(-time.Minute), To: flood}, "", "carrier")
			if err != nil || !slices.ContainsFunc(values.Incomplete, func(m mark.Mark) bool { return m.Reason.Code == mark.CountedOnly }) {
				t.Errorf("with the ages %v, counts by value are %+v: %v", steps, values, err)
			}
		}
	})
}
