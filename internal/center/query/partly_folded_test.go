package query_test

import (
	"slices"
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

func TestAServiceThatOneShardTurnedAwayIsMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, cfg, id := querytest.New(t, ledger.Config{}), model.Config{MaxServices: 10}, 0
		full, other := model.NewFitter(cfg), model.NewFitter(cfg)
		add := func(f *model.Fitter, service string, n int) {
			for end := at(0).UnixNano() + 1e9; n > 0; n-- {
				id++
				f.AddTrace(span.TraceID{byte(id)}, []span.Span{{ID: 1, Start: end - 1e6, End: end, Op: span.NewOp(service, "run", span.KindServer), Resource: span.NewResource(nil)}})
			}
		}
		add(full, "whole", 5)
		for letter := 'a'; letter <= 'z'; letter++ {
			add(full, string(letter), 1)
		}
		add(full, "short", 1)
		add(other, "short", 5)
		file, err := model.Finish(cfg, model.Budget{}, full.Seal(), other.Seal())
		if err != nil {
			t.Fatal(err)
		}
		c.Deliver("r1", spool.Window{Start: at(0), Model: file})
		c.Deliver("r1", spool.Window{Start: at(14), Model: querytest.Fit(t, time.Minute)})
		time.Sleep(time.Minute) // for the roll-up
		for service, want := range map[string]bool{"whole": false, "short": true} {
			for _, minutes := range []int{1, 10} {
				f := query.Filter{From: at(0), To: at(minutes)}
				listed, err := c.Sums(t.Context(), query.SumsQuery{Filter: f, By: query.ByService})
				if err != nil {
					t.Fatal(err)
				}
				if p := listed.Series[slices.IndexFunc(listed.Series, func(s *query.Series) bool { return s.Service == service })].Points[0]; p.Count != 5 || p.MayBeLow != want {
					t.Errorf("%s is listed with %+v", service, p)
				}
				f.Service = service
				if timeline, err := c.Timeline(t.Context(), f); err != nil || len(timeline.Incomplete) > 0 != want {
					t.Errorf("the timeline of %s is %+v: %v", service, timeline, err)
				}
			}
		}
	})
}
