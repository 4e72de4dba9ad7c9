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
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// In r1, "orders" calls "stock", and "ledger" in r2. In the second of three windows, r1 only counts three traces in four. "quiet" has none of those.
func floodedCenter(t *testing.T) *querytest.Center {
	c, cfg := querytest.New(t, ledger.Config{}), model.Config{CrossRegion: true}
	for minute := range 3 {
		one := func(id, parent uint64, service string, kind span.Kind, attrs ...span.Attr) span.Span {
			end := at(minute).UnixNano() + 30e9
			s := span.Span{ID: id, Parent: parent, Start: end - 1e6, End: end, Op: span.NewOp(service, "op", kind), Resource: span.NewResource(nil), Attrs: attrs}
			s.Derive()
			return s
		}
		text := func(key, value string) span.Attr { return span.Attr{Pair: span.NewPair(key, span.TypeString, value)} }
		f := model.NewFitter(cfg)
		var abroad []querytest.Trace
		for n := range 40 {
			id := span.TraceID{1, byte(minute), byte(n)}
			spans := []span.Span{one(1, 0, "orders", span.KindServer, text("tenant", "acme")), one(2, 1, "orders", span.KindClient, text("peer.service", "ledger")),
				one(3, 1, "orders", span.KindClient, text("peer.service", "stock")), one(4, 3, "stock", span.KindServer)}
			if abroad = append(abroad, querytest.Trace{ID: id, Spans: []span.Span{one(5, 2, "ledger", span.KindServer)}}); minute == 1 && n%4 > 0 {
				f.CountTrace(id, spans)
			} else {
				f.AddTrace(id, spans)
			}
		}
		f.AddTrace(span.TraceID{2, byte(minute)}, []span.Span{one(1, 0, "quiet", span.KindServer)})
		file, err := model.Finish(cfg, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		c.Deliver("r1", spool.Window{Start: at(minute), Model: file})
		c.Deliver("r2", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, abroad...)})
	}
	time.Sleep(10 * time.Second) // for the joins
	return c
}

func TestAnswersThatLackCountedTracesSayWhatShareWasKeptAndNoOthersDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := floodedCenter(t), t.Context()
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		marked := func(what string, got query.Coverage, want bool) {
			t.Helper()
			marks := slices.DeleteFunc(slices.Clone(got.Incomplete), func(r ledger.Range) bool { return r.Reason.Code != mark.CountedOnly })
			if !want && len(marks) == 0 {
				return
			}
			if !want || len(marks) != 1 || marks[0].Region != "r1" || !marks[0].Start.Equal(at(1)) || !marks[0].End.Equal(at(2)) || !strings.HasPrefix(marks[0].Reason.Detail, "25% ") {
				t.Errorf("%s has the marks %v", what, got.Incomplete)
			}
		}
		flood, calm := query.Filter{Service: "orders", From: at(0), To: at(3)}, query.Filter{Service: "orders", From: at(2), To: at(3)}
		quiet := query.Filter{Service: "quiet", From: at(0), To: at(3)}
		for _, want := range []struct {
			what   string
			q      query.SumsQuery
			count  uint64
			marked bool
		}{
			{"spans", query.SumsQuery{}, 360, false},
			{"requests", query.SumsQuery{By: query.ByNested}, 360, false},
			{"what was sent", query.SumsQuery{Table: sums.Calls, Exact: []span.Status{sums.Sent}, By: query.ByNested, Peers: true}, 240, false},
			{"what was received", query.SumsQuery{Table: sums.Calls, Exact: []span.Status{sums.Received}}, 180, true},
			{"calls", query.SumsQuery{Table: sums.Calls, Peers: true}, 180, true},
		} {
			want.q.Filter, want.q.Step = flood, query.PerWindow
			answer, err := c.Sums(ctx, want.q)
			must(err)
			var count uint64
			for _, s := range answer.Series {
				for _, p := range s.Points {
					if count += p.Count; p.Coarsened {
						t.Errorf("%s: %+v is flagged", want.what, p)
					}
				}
			}
			if marked(want.what, answer.Coverage, want.marked); count != want.count || !want.marked && len(answer.Incomplete) > 0 {
				t.Errorf("%s: %d of %d, with the marks %v", want.what, count, want.count, answer.Incomplete)
			}
		}
		abroad := edges(t, c, query.SumsQuery{Table: sums.Callers, Filter: query.Filter{Service: "ledger", Regions: []string{"r2"}, From: at(1), To: at(2)}})
		if !slices.ContainsFunc(abroad.Incomplete, func(r ledger.Range) bool { return r.Reason.Code == mark.KeysGivenUp }) {
			t.Errorf("the callers of another region's service have the marks %v", abroad.Incomplete)
		}
		if doubts, err := c.Doubts(ctx, query.SumsQuery{Filter: flood, Table: sums.Calls}); len(doubts) > 0 || err != nil {
			t.Errorf("the calls that were not kept raise %v: %v", doubts, err)
		}

		for _, f := range []query.Filter{flood, calm, quiet} {
			want := f.Service == flood.Service && f.From.Equal(flood.From)
			found, err := c.Search(ctx, query.TraceQuery{Filter: f})
			must(err)
			if marked("a search", found.Coverage, want); slices.Contains(found.Unknown, query.CountedOnly) != want {
				t.Errorf("a search of %+v has the doubts %q", f, found.Unknown)
			}
			shapes, err := c.Shapes(ctx, query.ShapeQuery{Filter: f})
			must(err)
			if marked("shapes", shapes.Coverage, want); shapes.Distinct != 1 {
				t.Errorf("%+v has %d shapes", f, shapes.Distinct)
			}
			causes, err := c.Causes(ctx, query.CauseQuery{Filter: f})
			must(err)
			marked("causes", causes.Coverage, want)
			must(c.Export(ctx, query.TraceQuery{Filter: f}, func(got query.Coverage) { marked("an export", got, want) }, func(*regen.Trace) error { return nil }))
			values, err := c.ValueCounts(ctx, f, "", "tenant")
			must(err)
			marked("values", values.Coverage, want)
			for _, m := range values.Models {
				if kept := m.Values["acme"].Spans; f.Service == "orders" && (m.Exact == m.Start.Equal(at(1)) || m.Absent.Spans != 2*kept || kept != 40 && kept != 10) {
					t.Errorf("the values are %+v", m)
				}
			}
		}

		windows, err := c.Windows(ctx, query.Filter{Regions: []string{"r1"}, From: at(0), To: at(3)})
		if must(err); windows[0].Coarsened || windows[2].Coarsened || !windows[1].Coarsened || windows[1].CountedOnly != 120 || len(windows[1].Incomplete) > 0 {
			t.Errorf("the windows are %+v", windows)
		}
	})
}

// acrossASeal has 50 spans of "shop" that are each nested in another, which ends some windows later.
type acrossASeal struct {
	kind                       span.Kind
	innerCounted, outerCounted bool
	later                      int
	between                    bool // an internal span is between the two, and ends in the window after the inner one's
}

// count returns the requests that the service has served or the calls that it has sent, and whether any are flagged.
// It fails if those of "bank" are flagged, which has traces that were only counted, and no span that lacks its parent.
func (a acrossASeal) count(t *testing.T, q query.SumsQuery) (count uint64, flagged bool) {
	synctest.Test(t, func(t *testing.T) {
		c, cfg := querytest.New(t, ledger.Config{}), model.Config{CrossRegion: true}
		for minute := range a.later + 1 {
			f := model.NewFitter(cfg)
			add := func(counted bool, id, parent uint64, service, name string, kind span.Kind) {
				s := span.Span{ID: id, Parent: parent, Start: at(0).UnixNano() + 20e9 + int64(id)*1e9, End: at(minute).UnixNano() + 51e9, Op: span.NewOp(service, name, kind), Resource: span.NewResource(nil)}
				if key := map[span.Kind]string{span.KindClient: "peer.service", span.KindConsumer: "messaging.destination.name"}[kind]; key != "" {
					s.Attrs = []span.Attr{{Pair: span.NewPair(key, span.TypeString, "stock")}}
				}
				s.Derive()
				for n := range 50 {
					if id := (span.TraceID{service[0], byte(n)}); counted {
						f.CountTrace(id, []span.Span{s})
					} else {
						f.AddTrace(id, []span.Span{s})
					}
				}
			}
			add(minute == a.later, uint64(minute+1), 0, "bank", "pay", a.kind)
			switch {
			case minute == 0 && a.between:
				add(a.innerCounted, 3, 2, "shop", "inner", a.kind)
			case minute == 0:
				add(a.innerCounted, 3, 1, "shop", "inner", a.kind)
			case minute == a.later:
				add(a.outerCounted, 1, 0, "shop", "outer", a.kind)
			case minute == 1 && a.between:
				add(false, 2, 1, "shop", "between", span.KindInternal)
			}
			file, err := model.Finish(cfg, model.Budget{}, f.Seal())
			if err != nil {
				t.Fatal(err)
			}
			c.Deliver("r1", spool.Window{Start: at(minute), Model: file})
		}
		time.Sleep(10 * time.Second) // for the joins
		if q.By, q.From, q.To = query.ByService|query.ByNested, at(0), at(a.later+1); a.kind == span.KindClient {
			q.Table, q.Exact, q.Peers = sums.Calls, []span.Status{sums.Sent}, true
		} else {
			q.By |= query.ByKind
		}
		answer, err := c.Sums(t.Context(), q)
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range answer.Series {
			for _, p := range s.Points {
				if s.Service == "bank" && p.Coarsened {
					t.Errorf("%+v is flagged", s.Labels)
				} else if s.Service == "shop" && s.Kind != span.KindInternal {
					if flagged = flagged || p.Coarsened; !s.Nested {
						count += p.Count
					}
				}
			}
		}
	})
	return count, flagged
}

// W504.
func TestNestedSpansThatASealPartsCountOnceOrAreFlaggedIfEitherIsOnlyCounted(t *testing.T) {
	for _, kind := range []span.Kind{span.KindServer, span.KindClient, span.KindConsumer} {
		for _, a := range []acrossASeal{
			{later: 1}, {later: 2, between: true},
			{later: 1, innerCounted: true}, {later: 1, innerCounted: true, outerCounted: true},
			{later: 1, outerCounted: true}, {later: 14, outerCounted: true}, {later: 2, outerCounted: true, between: true},
		} {
			a.kind = kind
			for _, q := range []query.SumsQuery{{}, {Filter: query.Filter{Service: "shop"}, Step: query.PerWindow}, {Step: 10 * time.Minute}} {
				count, flagged := a.count(t, q)
				if whole := !a.innerCounted && !a.outerCounted; count != 50 && !flagged || whole && flagged {
					t.Errorf("%+v in steps of %v: %d count; flagged: %t", a, q.Step, count, flagged)
				}
			}
		}
	}
}
