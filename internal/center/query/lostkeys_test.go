package query_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// In r1, "orders" calls "stock", and "ledger" in r2. The trees of r1 are counted flat.
func TestCallsWhoseKeysWereGivenUpAreMarkedAtBothEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		one := func(id, parent uint64, service string, kind span.Kind) span.Span {
			end := at(0).UnixNano() + 1e9
			return span.Span{ID: id, Parent: parent, Start: end - 1e6, End: end, Op: span.NewOp(service, "op", kind), Resource: span.NewResource(nil)}
		}
		cfg := model.Config{CrossRegion: true}
		f := model.NewFitter(cfg)
		f.AddTrace(span.TraceID{1}, []span.Span{one(1, 0, "orders", span.KindServer), one(2, 1, "orders", span.KindClient), one(3, 1, "orders", span.KindClient), one(4, 3, "stock", span.KindServer)})
		file, err := model.Finish(cfg, model.Budget{Paths: 1}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		c := querytest.New(t, ledger.Config{})
		c.Deliver("r1", spool.Window{Start: at(0), Model: file})
		c.Deliver("r2", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, querytest.Trace{ID: span.TraceID{1}, Spans: []span.Span{one(5, 2, "ledger", span.KindServer)}})})
		time.Sleep(10 * time.Second) // for the joins
		for _, want := range []struct {
			table   sums.Table
			service string
			marked  bool
		}{{sums.Calls, "", true}, {sums.Calls, "orders", true}, {sums.Callers, "ledger", true}, {sums.Callers, "stock", false}, {sums.Calls, "ledger", false}} {
			answer := edges(t, c, query.SumsQuery{Table: want.table, Filter: query.Filter{Service: want.service}})
			if slices.ContainsFunc(answer.Incomplete, func(r ledger.Range) bool { return r.Reason == mark.KeysGivenUp.Reason() }) != want.marked {
				t.Errorf("%+v: %v", want, answer.Incomplete)
			}
		}
	})
}

// A callee ends before its caller, so it may be in the window before. If that model gives up its key, the caller's call stays an open one.
func TestAnOpenCallIsMarkedIfItsCalleeLostItsKeyInAnotherWindow(t *testing.T) {
	for _, calleeRegion := range []string{"r1", "r2"} {
		synctest.Test(t, func(t *testing.T) {
			one := func(minute int, id, parent uint64, service string, kind span.Kind) span.Span {
				end := at(minute).UnixNano() + 1e9
				return span.Span{ID: id, Parent: parent, Start: end - 1e6, End: end, Op: span.NewOp(service, "op", kind), Resource: span.NewResource(nil)}
			}
			cfg := model.Config{CrossRegion: true}
			f := model.NewFitter(cfg)
			f.AddTrace(span.TraceID{1}, []span.Span{one(0, 3, 2, "stock", span.KindServer), one(0, 4, 3, "stock", span.KindInternal)})
			flat, err := model.Finish(cfg, model.Budget{Paths: 1}, f.Seal())
			if err != nil {
				t.Fatal(err)
			}
			c := querytest.New(t, ledger.Config{})
			c.Deliver(calleeRegion, spool.Window{Start: at(0), Model: flat})
			c.Deliver("r1", spool.Window{Start: at(1), Model: querytest.Fit(t, time.Minute,
				querytest.Trace{ID: span.TraceID{1}, Spans: []span.Span{one(1, 1, 0, "orders", span.KindServer), one(1, 2, 1, "orders", span.KindClient)}})})
			for _, region := range slices.Compact([]string{"r1", calleeRegion}) {
				c.Deliver(region, spool.Window{Start: at(3), Model: querytest.Fit(t, time.Minute)})
			}
			time.Sleep(time.Minute)
			for _, want := range []struct {
				query.SumsQuery
				minute int
				marked bool
			}{
				{query.SumsQuery{Table: sums.Calls, Peers: true}, 1, true},
				{query.SumsQuery{Table: sums.Calls, Peers: true, Filter: query.Filter{Service: "orders"}}, 1, true},
				{query.SumsQuery{Table: sums.Callers, AsPeer: true, Filter: query.Filter{Service: sums.CalleeNotSeen}}, 1, true},
				{query.SumsQuery{Table: sums.Callers, CallerSide: true, Filter: query.Filter{Service: "stock"}}, 1, true},
				{query.SumsQuery{Table: sums.Calls, CalleeSide: true}, 1, false},
				{query.SumsQuery{Table: sums.Calls, Peers: true}, 2, false},
			} {
				want.From, want.To = at(want.minute), at(want.minute+1)
				answer := edges(t, c, want.SumsQuery)
				if slices.ContainsFunc(answer.Incomplete, func(r ledger.Range) bool { return r.Reason.Code == mark.KeysGivenUp }) != want.marked {
					t.Errorf("callee in %s, %+v: %v", calleeRegion, want, answer.Incomplete)
				}
			}
		})
	}
}
