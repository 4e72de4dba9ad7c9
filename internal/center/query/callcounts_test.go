package query_test

import (
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// The two come from different tables. The range has a block, windows after it, and joins.
func TestTheGraphHasTheSameCountsWithAndWithoutDurations(t *testing.T) {
	testenv.Long(t)
	synctest.Test(t, func(t *testing.T) {
		c, cfg := querytest.New(t, ledger.Config{}), model.Config{CrossRegion: true}
		g := workload.New(workload.Config{Seed: 3, Variant: workload.Fleet, SpansPerSecond: 40, Regions: 2, Services: 30})
		for i := range 2 * 13 {
			region, minute, f := i%2, i/2, model.NewFitter(cfg)
			for trace := range g.Traces(region, at(minute), at(minute+1)) {
				f.AddTrace(trace.ID, trace.Spans)
			}
			file, err := model.Finish(cfg, model.Budget{}, f.Seal())
			if err != nil {
				t.Fatal(err)
			}
			c.Deliver(fmt.Sprint("r", region), spool.Window{Start: at(minute), Model: file})
		}
		time.Sleep(20 * time.Minute)
		if pieces := c.Ledger.Cached().Region("r0").Pieces(at(0), at(10), 0); pieces[0].Record != nil {
			t.Fatal("there is no block")
		}
		const by = query.ByRegion | query.ByService | query.ByName | query.ByKind | query.ByStatus
		for _, q := range []query.SumsQuery{
			{By: by}, {By: by, Peers: true, AsPeer: true, Step: 10 * time.Minute}, {By: by, CalleeSide: true, Weighted: true}, {By: by | query.ByWeight, Step: query.PerWindow},
		} {
			q.Table = sums.Calls
			want, err := c.Sums(t.Context(), q)
			if err != nil || len(want.Series) < 20 {
				t.Fatalf("%+v, %v", want, err)
			}
			for _, s := range want.Series {
				for i := range s.Points {
					s.Points[i].Durations = nil
				}
			}
			q.CountsOnly = true
			if got, err := c.Sums(t.Context(), q); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%+v differs: %v", q, err)
			}
		}
	})
}
