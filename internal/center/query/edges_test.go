package query_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

type edge struct {
	region, callerRegion, caller, callee string
	window                               int64
}

type calls struct{ count, errors uint64 }

// cutWorkload fits some minutes of three regions, in which one span in 20 comes
// a seal late. It returns the models by region, the true edges, and those as the callers saw them.
func cutWorkload(t *testing.T, minutes int, withhold bool) (models [3][]spool.Window, truth, sent map[edge]calls, durations hist.Histogram) {
	g := workload.New(workload.Config{Seed: 5, SpansPerSecond: 200, Regions: len(models), Services: workload.SmallServices})
	truth, sent = map[edge]calls{}, map[edge]calls{}
	pieces := map[[2]int][]querytest.Trace{} // by region and seal
	for trace := range g.Traces(workload.AllRegions, at(0), at(minutes-3)) {
		trace = trace.Clone()
		places, parts := map[uint64]int{}, map[[2]int][]span.Span{}
		for i, s := range trace.Spans {
			places[s.ID] = i
			if callee, ok := strings.CutSuffix(s.Row.Value(span.DimPeer), ".prod.svc.cluster.local"); ok && s.Op.Kind == span.KindClient && s.Row.Value(span.DimDatabase) == "" &&
				!slices.ContainsFunc(trace.Spans, func(child span.Span) bool { return child.Parent == s.ID }) { // it never arrived
				region := fmt.Sprint("r", trace.Regions[i])
				e := edge{region, region, s.Op.Service, callee, time.Unix(0, s.End).Truncate(time.Minute).Unix()}
				truth[e], sent[e] = calls{truth[e].count + 1, truth[e].errors + 1}, calls{sent[e].count + 1, sent[e].errors + 1}
			}
			if p := places[s.Parent]; s.Parent != 0 && trace.Spans[p].Op.Service != s.Op.Service {
				caller, from := &trace.Spans[p], fmt.Sprint("r", trace.Regions[p])
				add := func(to map[edge]calls, region string, end int64, failed bool) {
					e := edge{region, from, caller.Op.Service, s.Op.Service, time.Unix(0, end).Truncate(time.Minute).Unix()}
					c := to[e]
					if c.count++; failed {
						c.errors++
					}
					to[e] = c
				}
				add(truth, fmt.Sprint("r", trace.Regions[i]), s.End, s.Status == span.StatusError || caller.Status == span.StatusError)
				if durations = durations.Add(hist.Index(s.Duration()), 1); caller.Op.Kind == span.KindClient {
					add(sent, from, caller.End, caller.Status == span.StatusError)
				}
			}
			part := [2]int{trace.Regions[i], int(time.Unix(0, s.End).Sub(at(0)) / time.Minute)}
			if s.ID%20 == 0 {
				part[1]++
			}
			parts[part] = append(parts[part], s)
		}
		for part, spans := range parts {
			pieces[part] = append(pieces[part], querytest.Trace{ID: trace.ID, Spans: spans})
		}
	}
	cfg := model.Config{CrossRegion: true, Withhold: withhold}
	for region := range models {
		for minute, f := 0, model.NewFitter(cfg); minute < minutes; minute, f = minute+1, f.Next() {
			for _, p := range pieces[[2]int{region, minute}] {
				f.AddTrace(p.ID, p.Spans)
			}
			file, reserve, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
			if err != nil {
				t.Fatal(err)
			}
			models[region] = append(models[region], spool.Window{Start: at(minute), Model: file, SpanIndex: reserve})
		}
	}
	return models, truth, sent, durations
}

func TestEdgesCountCallsAcrossRegionsAndSeals(t *testing.T) {
	testenv.Long(t)
	const minutes = 15
	models, truth, sent, durations := cutWorkload(t, minutes, false)
	whole := map[edge]calls{}
	for e, c := range truth {
		e.window = time.Time{}.Unix()
		whole[e] = calls{whole[e].count + c.count, whole[e].errors + c.errors}
	}
	// The last region is in step, or its link is cut until the others have made their roll-ups.
	for _, lag := range []int{0, minutes} {
		synctest.Test(t, func(t *testing.T) {
			c := querytest.New(t, ledger.Config{Regions: []string{"r0", "r1", "r2"}})
			for minute := range minutes + lag {
				for region, behind := range []int{0, 0, lag} {
					if m := minute - behind; m >= 0 && m < minutes {
						c.Deliver(fmt.Sprint("r", region), models[region][m])
						time.Sleep(time.Duration(minute%3) * 2 * time.Second)
					}
				}
				if minute == minutes-1 && lag > 0 {
					if got := edges(t, c, query.SumsQuery{Filter: query.Filter{Regions: []string{"r0"}}, Table: sums.Calls}); len(got.Incomplete) == 0 {
						t.Error("calls from a region that has not delivered are missing without a mark")
					}
				}
			}
			time.Sleep(time.Minute)
			for _, table := range []sums.Table{sums.Calls, sums.Callers} {
				compareEdges(t, edges(t, c, query.SumsQuery{Table: table, Step: query.PerWindow}), table, truth)
				compareEdges(t, edges(t, c, query.SumsQuery{Table: table, Step: query.PerWindow, CallerSide: true}), table, sent)
				answer := edges(t, c, query.SumsQuery{Table: table})
				compareEdges(t, answer, table, whole)
				var all hist.Histogram
				for _, s := range answer.Series {
					all = all.Merge(s.Points[0].Durations)
				}
				for _, q := range []float64{0.5, 0.99} {
					if got, want := all.Quantile(q), durations.Quantile(q); math.Abs(float64(got-want)) > 0.05*float64(want) {
						t.Errorf("quantile %v is %d, not %d", q, got, want)
					}
				}
			}
			if r := c.Ledger.Cached().Region("r0"); !slices.ContainsFunc(r.JoinedPieces(at(-60), at(60), 0), func(p ledger.Piece) bool { return p.Record == nil }) {
				t.Error("no roll-up was read")
			}
		})
	}
}

func edges(t *testing.T, c *querytest.Center, q query.SumsQuery) *query.Sums {
	q.By, q.ByDimensions = query.ByRegion|query.ByService|query.ByName, []string{sums.CallerRegion}
	answer, err := c.Sums(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func compareEdges(t *testing.T, answer *query.Sums, table sums.Table, truth map[edge]calls) {
	t.Helper()
	if len(answer.Incomplete) > 0 {
		t.Errorf("incomplete: %v", answer.Incomplete)
	}
	got := map[edge]calls{}
	for _, s := range answer.Series {
		for _, p := range s.Points {
			e := edge{s.Region, s.Dimensions.Value(sums.CallerRegion), s.Service, s.Name, p.Start.Unix()}
			if table == sums.Callers {
				e.caller, e.callee = e.callee, e.caller
			}
			got[e] = calls{p.Count, p.Errors}
		}
	}
	if maps.Equal(got, truth) {
		return
	}
	var missing, all int64
	for e, want := range truth {
		missing, all = missing+int64(want.count-got[e].count), all+int64(want.count)
	}
	t.Errorf("%d rows, not %d; %d of %d calls are missing", len(got), len(truth), missing, all)
}
