package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

func TestCountsByValueAreTheSameOnceTheirModelsHaveExpired(t *testing.T) {
	testenv.Long(t)
	g, services := workload.New(workload.Config{Seed: 2, SpansPerSecond: 300, Services: 12}), map[string]bool{}
	var windows []spool.Window
	for minute := range 3 {
		f := model.NewFitter(model.Config{})
		for trace := range g.Traces(0, at(minute), at(minute+1)) {
			f.AddTrace(trace.ID, trace.Spans)
			services[trace.Spans[len(trace.Spans)-1].Op.Service] = true
		}
		file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
		if windows = append(windows, spool.Window{Start: at(minute), Model: file}); err != nil {
			t.Fatal(err)
		}
	}
	run(t, querytest.Within(ledger.Limits{RetainModels: 20 * time.Minute, RetainDetails: day}), func(t *testing.T, c center) {
		type cell struct{ service, kind, key, value string }
		count := func() map[cell][2]uint64 {
			cells := map[cell][2]uint64{}
			for service := range services {
				for _, kind := range []string{"", "client"} {
					ask := func(key string) *query.ValueCounts {
						answer, err := c.ValueCounts(t.Context(), query.Filter{From: at(0), To: at(10), Service: service, Kind: kind}, "", key)
						if err != nil || len(answer.Gaps) > 0 {
							t.Fatalf("%+v, %v", answer, err)
						}
						return answer
					}
					for _, key := range ask("").Keys {
						for _, m := range ask(key).Models {
							m.Values["(none)"] = m.Absent
							for value, n := range m.Values {
								at := cell{service, kind, key, value}
								cells[at] = [2]uint64{cells[at][0] + n.Spans, cells[at][1] + n.Errors}
							}
						}
					}
				}
			}
			maps.DeleteFunc(cells, func(_ cell, n [2]uint64) bool { return n[0] == 0 })
			return cells
		}
		sentWindows := c.chain(0, "a", append(windows, c.idle(3, 40)...)...)
		c.send(sentWindows[:10]...)
		want := count()
		c.send(sentWindows[10:]...)
		time.Sleep(time.Hour)
		if r := c.region(); r.ModelsFrom.Before(at(3)) {
			t.Fatalf("the models have not expired: %+v", r)
		}
		if got := count(); !maps.Equal(got, want) || len(want) < 1000 {
			maps.DeleteFunc(want, func(at cell, n [2]uint64) bool { return got[at] == n })
			t.Errorf("%d of %d counts differ: %.600s", len(want), len(got), fmt.Sprint(want))
		}

		dropped := slices.MinFunc(slices.Collect(maps.Keys(count())), func(a, b cell) int { return strings.Compare(a.key, b.key) }).key
		if _, err := c.Ledger.Heard(t.Context(), "r1", link.Status{DropKeys: []string{dropped}}); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		for at := range count() {
			if at.key == dropped && at.value != "(none)" && at.value != values.Text(span.NewOpaquePair(dropped, span.TypeString)) {
				t.Errorf("a dropped key shows: %+v", at)
			}
		}
	})
}
