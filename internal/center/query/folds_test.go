package query_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// flooded delivers 15 minutes, each with the same few spans. In minute 3 they come after a flood, but for those of "busy".
func flooded(t *testing.T, flood func(n int) (service, name string)) *querytest.Center {
	c, cfg := querytest.New(t, ledger.Config{}), model.Config{MaxOperations: 20, MaxServices: 10}
	for minute := range 15 {
		f, id := model.NewFitter(cfg), 0
		add := func(service, name string) {
			id++
			end := at(minute).UnixNano() + 1e9
			f.AddTrace(span.TraceID{byte(minute), byte(id), byte(id >> 8)}, []span.Span{{ID: 1, Start: end - 1e6, End: end, Op: span.NewOp(service, name, span.KindServer), Resource: span.NewResource(nil)}})
		}
		for range 5 {
			add("shop", "busy")
		}
		for n := 0; minute == 3 && n < 100; n++ {
			add(flood(n))
		}
		add("shop", "refund")
		add("shop", "order 17")
		add("cron", "tick")
		file, err := model.Finish(cfg, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		c.Deliver("r1", spool.Window{Start: at(minute), Model: file})
	}
	time.Sleep(time.Minute) // for the roll-up
	return c
}

func TestWhatWasFoldedAwayIsMarkedAndNothingElse(t *testing.T) {
	word := func(n int) string { return strings.Map(func(r rune) rune { return r - '0' + 'k' }, fmt.Sprint(n)) }
	for kind, each := range map[string]struct {
		flood func(n int) (service, name string)
		low   []string
	}{
		"names":    {func(n int) (string, string) { return "shop", word(n) }, []string{"refund", "order 17"}},
		"ids":      {func(n int) (string, string) { return "shop", fmt.Sprint("order ", 100+n) }, []string{"order 17"}},
		"services": {func(n int) (string, string) { return word(n), "run" }, []string{"tick"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := flooded(t, each.flood)
			e := query.New(c.Ledger, c.Store, query.Limits{})
			for name, service := range map[string]string{"busy": "shop", "refund": "shop", "order 17": "shop", "tick": "cron"} {
				for _, minutes := range [][2]int{{3, 4}, {2, 5}, {0, 10}, {4, 15}} { // the third is a roll-up
					f := query.Filter{Service: service, From: at(minutes[0]), To: at(minutes[1])}
					want, what := slices.Contains(each.low, name) && minutes[0] <= 3, fmt.Sprint(kind, ": ", name, minutes)
					named := query.SumsQuery{Filter: f, By: query.ByName}
					named.Named(name)
					listed := query.SumsQuery{Filter: query.Filter{From: f.From, To: f.To}, By: query.ByService | query.ByName}
					for i, q := range []query.SumsQuery{named, listed} {
						answer, err := e.Sums(t.Context(), q)
						if err != nil {
							t.Fatal(err)
						}
						row := slices.IndexFunc(answer.Series, func(s *query.Series) bool { return s.Name == name })
						marked := len(answer.Incomplete) > 0 || row >= 0 && answer.Series[row].Points[0].MayBeLow
						if marked != want && (i == 0 || row >= 0) {
							t.Errorf("%s: query %d is marked: %v", what, i, marked)
						}
					}
					found, err := e.Search(t.Context(), query.TraceQuery{Filter: f, Operation: name})
					if err != nil || len(found.Unknown) > 0 != want {
						t.Errorf("%s: the search says %v: %v", what, found.Unknown, err)
					}
				}
			}
			windows, err := e.Windows(t.Context(), query.Filter{Service: "cron", From: at(3), To: at(5)})
			if err != nil || windows[0].Coarsened != (kind == "services") || windows[1].Coarsened {
				t.Errorf("%s: the windows of cron are %+v: %v", kind, windows, err)
			}
		})
	}
}
