package query_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/regen"
)

// r1 only counts half its traces in minute 1, and r2 three quarters in minute 3.
func twoFloods(t *testing.T) *querytest.Center {
	c := querytest.New(t, ledger.Config{})
	for minute, quarters := range [][2]int{{}, {2, 0}, {}, {0, 3}, {}} {
		c.Overloaded(t, at(minute), quarters[0], quarters[1])
	}
	time.Sleep(10 * time.Second) // for the joins
	return c
}

// W501.
func TestTracesThatGoOnInAnOverloadedRegionSayWhatShareItKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := twoFloods(t), t.Context()
		for _, want := range []struct {
			service      string
			table        sums.Table
			minute       int
			other, share string
		}{{"bank", sums.Callers, 1, "r1", "50% "}, {"shop", sums.Calls, 3, "r2", "25% "}, {"bank", sums.Callers, 0, "", ""}, {"shop", sums.Calls, 4, "", ""}} {
			f := query.Filter{Service: want.service, From: at(want.minute), To: at(want.minute + 1)}
			check := func(what string, got query.Coverage) {
				marks := slices.DeleteFunc(slices.Clone(got.Incomplete), func(m mark.Mark) bool { return !m.Reason.Code.LacksTraces() })
				if want.other == "" && len(marks) == 0 {
					return
				}
				if len(marks) != 1 || marks[0].Reason.Code != mark.OtherCounted || marks[0].Reason.Other != want.other || !strings.HasPrefix(marks[0].Reason.Detail, want.share) || !marks[0].Start.Equal(f.From) {
					t.Errorf("%+v: %s has the marks %v", want, what, got.Incomplete)
				}
			}
			found, err := c.Search(ctx, query.TraceQuery{Filter: f})
			if err != nil {
				t.Fatal(err)
			}
			check("a search", found.Coverage)
			shapes, err := c.Shapes(ctx, query.ShapeQuery{Filter: f})
			if err != nil {
				t.Fatal(err)
			}
			check("shapes", shapes.Coverage)
			if err := c.Export(ctx, query.TraceQuery{Filter: f}, func(got query.Coverage) { check("an export", got) }, func(*regen.Trace) error { return nil }); err != nil {
				t.Fatal(err)
			}
			calls := query.SumsQuery{Filter: f, Table: want.table}
			check("calls", edges(t, c, calls).Coverage)
			if doubts, err := c.Doubts(ctx, calls); len(doubts) > 0 || err != nil {
				t.Errorf("%+v: the doubts are %v: %v", want, doubts, err)
			}
		}
	})
}

// W501.
func TestCallsWithinARegionThatKeptAllAreNotMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := querytest.New(t, ledger.Config{})
		for minute := range 4 {
			c.Overloaded(t, at(minute), 2, 0)
		}
		time.Sleep(10 * time.Second) // for the joins
		local := edges(t, c, query.SumsQuery{Table: sums.Calls, Filter: query.Filter{Service: "bank", From: at(1), To: at(2)}})
		if len(local.Incomplete) > 0 {
			t.Errorf("they have the marks %v", local.Incomplete)
		}
	})
}

// W502.
func TestAProfileSaysWhatShareOfItHasStacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := twoFloods(t)
		for minute, want := range [][]string{nil, {query.StacklessCaveat(0.5)}, nil} {
			q := query.ProfileQuery{Filter: query.Filter{Service: "shop", From: at(minute), To: at(minute + 1)}}
			p, err := c.Pprof(t.Context(), q, func(query.Coverage) []string { return nil })
			if err != nil || !slices.Equal(p.Caveats, want) {
				t.Errorf("minute %d: %+v, %v", minute, p, err)
			}
		}
	})
}
