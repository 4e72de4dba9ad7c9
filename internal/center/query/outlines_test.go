package query_test

import (
	"fmt"
	"math"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// The drawn spans are late, sampled and of several versions, and joins find some to be nested.
func TestOutlinesSayWhatEstimatesDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minutes = 12
		time.Sleep(time.Until(at(minutes + 1)))
		c := querytest.New(t, ledger.Config{})
		for minute, traces := range drawMinutes(1, minutes) {
			for region := range traces {
				c.Deliver(fmt.Sprint("r", region), spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces[region]...)})
			}
		}
		time.Sleep(time.Minute) // for the joins and the block
		round := func(n float64) float64 { return math.Round(n * 1e6) }
		describe := func(e *sums.Estimate) string {
			return fmt.Sprint(e.Count, e.Errors, round(e.Spans), round(e.Failures), e.Durations.Quantile(0.51), e.Durations.Quantile(0.991))
		}
		for minute := range minutes {
			f := query.Filter{From: at(minute), To: at(minute + 1), Regions: []string{fmt.Sprint("r", minute%3)}}
			cells, err := c.Estimates(t.Context(), query.SumsQuery{Filter: f, By: query.ByService | query.ByServed | query.ByRefused | query.ByVersion})
			wholes, versions, want := map[string]*sums.Estimate{}, map[string]map[string]uint64{}, map[string]string{}
			for _, cell := range cells {
				who := fmt.Sprint(cell.Service, cell.Kind.Serves())
				if wholes[who] == nil {
					wholes[who], versions[who] = new(sums.Estimate), map[string]uint64{}
				}
				wholes[who].Add(&cell.Estimate)
				versions[who][cell.Dimensions.Value(span.DimVersion)] += cell.Count
				want[who] = fmt.Sprint(describe(wholes[who]), versions[who])
			}
			outlines, outlinesErr := query.Outlines(t.Context(), c.Engine, f, func(o *query.Outline) [2]string {
				versions := map[string]uint64{}
				for _, v := range o.Versions {
					versions[v.Version] = v.Count
				}
				return [2]string{fmt.Sprint(o.Service, o.Served), fmt.Sprint(describe(&o.Estimate), versions)}
			})
			got := map[string]string{}
			for _, o := range outlines {
				got[o[0]] = o[1]
			}
			if err != nil || outlinesErr != nil || len(outlines) != len(want) || len(want) == 0 || !reflect.DeepEqual(got, want) {
				t.Errorf("minute %d: %v, %v\n%v\nwant\n%v", minute, err, outlinesErr, got, want)
			}
		}
	})
}
