package query_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/testenv"
)

// idle has every region seal empty windows.
func (a *asking) idle(from, to int) {
	for minute := from; minute < to; minute++ {
		for region := range a.regions {
			a.seal(region, spool.Window{Start: at(minute), Model: querytest.Fit(a.T, time.Minute)})
		}
	}
}

func (a *asking) spanIndexBytes(region int) int64 {
	r := a.regions[region]
	return r.Up(r.Names[0]).Value.(*spool.Spool).SpanIndexBytes()
}

// The last region is cut off for longer than the center keeps models, or than the others have room for their keys.
func TestALongCutLosesNoCall(t *testing.T) {
	testenv.Long(t)
	const minutes = 7
	windows, truth, sent, _ := cutWorkload(t, minutes, true)
	for name, c := range map[string]struct {
		limits ledger.Limits
		room   int64
	}{
		"models expire": {ledger.Limits{RetainModels: time.Minute}, math.MaxInt64},
		"no room":       {ledger.Limits{}, 1},
		"both":          {ledger.Limits{RetainModels: time.Minute}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(at(60)))
				a := newAskingWithin(t, c.limits, func() int64 { return c.room })
				a.wans[2].Cut()
				for minute := range minutes {
					for region := range windows {
						a.seal(region, windows[region][minute])
					}
					time.Sleep(20 * time.Second)
				}
				a.idle(minutes, 50)
				time.Sleep(2 * time.Minute)
				if kept := a.spanIndexBytes(0); kept > c.room || a.spanIndexBytes(2) == 0 {
					t.Errorf("r0 keeps %d bytes of keys, and r2 %d", kept, a.spanIndexBytes(2))
				}
				a.wans[2].Heal()
				center := a.settled()
				compareEdges(t, edges(t, center, query.SumsQuery{Table: sums.Calls, Step: query.PerWindow}), sums.Calls, truth)
				compareEdges(t, edges(t, center, query.SumsQuery{Table: sums.Calls, Step: query.PerWindow, CallerSide: true}), sums.Calls, sent)
				for _, r := range center.Ledger.Cached().Regions {
					for _, rec := range r.Records[:minutes-3] {
						if rec.Retained.Name+rec.SpanIndex.Name != "" || (rec.Model.Name == "") != (c.limits.RetainModels > 0) {
							t.Errorf("%s still has %+v", r.Name, rec)
						}
					}
				}
			})
		})
	}
}
