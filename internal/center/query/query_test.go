package query_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

func at(i int) time.Time { return time.Date(2026, 3, 2, 10, i, 0, 0, time.UTC) }

// twoRegions has 8 windows of r1 and 5 of r2.
func twoRegions(t *testing.T) (*querytest.Center, map[string]*querytest.Traffic) {
	c := querytest.New(t, ledger.Config{})
	traffic := map[string]*querytest.Traffic{
		"r1": querytest.NewTraffic(t, 1, at(0), time.Minute, 8, 4),
		"r2": querytest.NewTraffic(t, 2, at(0), time.Minute, 5, 4),
	}
	for region, tr := range traffic {
		for _, w := range tr.Windows {
			c.Deliver(region, w)
		}
	}
	return c, traffic
}

// sent returns the spans of the delivered windows in [from, to).
func sent(traffic map[string]*querytest.Traffic, from, to time.Time) (spans []regen.Span) {
	for region, tr := range traffic {
		for _, trace := range slices.Concat(tr.Traces...) {
			for _, s := range trace.Spans {
				if s.End >= from.UnixNano() && s.End < min(to.UnixNano(), at(len(tr.Windows)).UnixNano()) {
					spans = append(spans, regen.Span{Span: s, Region: region})
				}
			}
		}
	}
	return spans
}

func TestSumsByEveryChoiceOfLabels(t *testing.T) {
	c, traffic := twoRegions(t)
	for by := range query.By(32) {
		want := map[query.Labels][]int64{}
		for _, s := range sent(traffic, at(1), at(7)) {
			var l query.Labels
			for label, set := range map[query.By]func(){
				query.ByRegion: func() { l.Region = s.Region }, query.ByService: func() { l.Service = s.Op.Service },
				query.ByName: func() { l.Name = s.Op.Name }, query.ByKind: func() { l.Kind = s.Op.Kind }, query.ByStatus: func() { l.Status = s.Status },
			} {
				if by&label != 0 {
					set()
				}
			}
			want[l] = append(want[l], s.Duration())
		}
		// The range is widened to whole windows.
		answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(1).Add(time.Second), To: at(6).Add(1)}, By: by})
		if err != nil || len(answer.Series) != len(want) {
			t.Fatalf("by %b: %+v, %v", by, answer, err)
		}
		for _, s := range answer.Series {
			durations, p := slices.Sorted(slices.Values(want[s.Labels])), s.Points[0]
			p99 := float64(durations[int(math.Ceil(0.99*float64(len(durations))))-1])
			if p.Count != uint64(len(durations)) || math.Abs(float64(p.Durations.Quantile(0.99))-p99) > 0.011*p99 {
				t.Errorf("%+v has %d spans and p99 %d, not %d and %v", s.Labels, p.Count, p.Durations.Quantile(0.99), len(durations), p99)
			}
		}
		if gaps := answer.Gaps; len(gaps) != 1 || gaps[0] != (ledger.Range{Region: "r2", Start: at(5), End: at(7), State: ledger.Pending}) {
			t.Errorf("gaps %+v", gaps)
		}
	}
}

func TestASharedAnswerIsTheSameAndFollowsLateSpans(t *testing.T) {
	c := querytest.New(t, ledger.Config{})
	var want hist.Histogram
	for window := range 4 {
		var traces []querytest.Trace
		for i := range 300 { // each model widens the histogram at both ends
			d := time.Duration(float64(time.Millisecond) * math.Exp(float64((i-150)*(window+1))/100))
			traces = append(traces, querytest.Call(uint64(i), "op", at(0), d, 0))
			want = want.Merge(hist.Histogram{{Index: hist.Index(int64(d)), Count: 1}})
		}
		c.Deliver("r1", spool.Window{Start: at(window), Model: querytest.Fit(t, time.Minute, traces...)})
		for range 3 {
			answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(0), To: at(1), Service: "back"}})
			if err != nil || !slices.Equal(answer.Series[0].Points[0].Durations, want) {
				t.Fatalf("after window %d: %+v, %v", window, answer, err)
			}
			clear(answer.Series[0].Points[0].Durations)
		}
	}
}

func TestFiltersAndEdges(t *testing.T) {
	c, traffic := twoRegions(t)
	count := func(keep func(regen.Span) bool) (n uint64) {
		for _, s := range sent(traffic, at(-60), at(60)) {
			if keep(s) {
				n++
			}
		}
		return n
	}
	back := func(s regen.Span) bool { return s.Op.Service == "back" }
	for name, test := range map[string]struct {
		q    query.SumsQuery
		keep func(regen.Span) bool
	}{
		"region":  {query.SumsQuery{Filter: query.Filter{Regions: []string{"r2"}}}, func(s regen.Span) bool { return s.Region == "r2" }},
		"service": {query.SumsQuery{Filter: query.Filter{Service: "back"}}, back},
		"matcher": {query.SumsQuery{MatchService: func(s string) bool { return s != "front" }}, back},
		"name":    {query.SumsQuery{MatchName: func(s string) bool { return s == "op1" }}, func(s regen.Span) bool { return s.Op.Name == "op1" }},
		"status": {query.SumsQuery{MatchSpan: func(_ span.Kind, s span.Status) bool { return s == span.StatusOK }},
			func(s regen.Span) bool { return s.Status == span.StatusOK }},
		"calls":   {query.SumsQuery{Filter: query.Filter{Service: "front"}, Table: sums.Calls}, back},
		"callers": {query.SumsQuery{Filter: query.Filter{Service: "back"}, Table: sums.Callers}, back},
	} {
		answer, err := c.Sums(t.Context(), test.q)
		if err != nil {
			t.Fatal(err)
		}
		failed := count(func(s regen.Span) bool { return test.keep(s) && s.Status == span.StatusError })
		if p := answer.Series[0].Points[0]; p.Count != count(test.keep) || p.Errors != failed {
			t.Errorf("%s: %d spans and %d errors, not %d and %d", name, p.Count, p.Errors, count(test.keep), failed)
		}
	}
	coverage, err := c.Coverage(t.Context(), query.Filter{From: at(0), To: at(1), Regions: []string{"r1", "typo"}})
	if err != nil || len(coverage.Gaps) != 1 || coverage.Gaps[0].Region != "typo" {
		t.Errorf("an unknown region must not read as an idle one: %+v, %v", coverage, err)
	}
}

func TestAdjoiningExportsGiveEachSpanOnce(t *testing.T) {
	c, traffic := twoRegions(t)
	key := func(s regen.Span) string {
		return fmt.Sprint(s.Region, s.End/int64(time.Minute), s.Op.Service, s.Op.Name, s.Status)
	}
	want := map[string]int{}
	for _, s := range sent(traffic, at(-10), at(10)) {
		want[key(s)]++
	}
	for _, width := range []int{1, 20} {
		got := map[string]int{}
		for i := -10; i < 10; i += width {
			q := query.TraceQuery{Filter: query.Filter{From: at(i), To: at(i + width)}}
			err := c.Export(t.Context(), q, func(query.Coverage) {}, func(trace *regen.Trace) error {
				for _, s := range trace.Spans {
					got[key(s)]++
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("by %d windows:\n got %v\nwant %v", width, got, want)
		}
	}
}

func TestSearchThenLookup(t *testing.T) {
	c, traffic := twoRegions(t)
	q := query.TraceQuery{Filter: query.Filter{Service: "back"}, Operation: "op2", Errors: true, Limit: 1000}
	matches := func(s regen.Span) bool { return s.Op.Name == "op2" && s.Status == span.StatusError }
	want := slices.DeleteFunc(sent(traffic, at(-60), at(60)), func(s regen.Span) bool { return !matches(s) })
	found, err := c.Search(t.Context(), q)
	if err != nil || len(found.Traces) != len(want) || len(want) < 5 {
		t.Fatalf("found %+v, not %d traces: %v", found, len(want), err)
	}
	for _, trace := range found.Traces {
		again, err := c.Lookup(t.Context(), trace.ID)
		same := func(a, b regen.Span) bool {
			return a.ID == b.ID && a.Start == b.Start && a.End == b.End && a.Op.Hash == b.Op.Hash
		}
		if err != nil || !slices.ContainsFunc(trace.Spans, matches) || !slices.EqualFunc(again.Spans, trace.Spans, same) {
			t.Errorf("%+v came back as %+v, %v", trace, again, err)
		}
	}
	q.Limit = 2
	if newest, err := c.Search(t.Context(), q); err != nil || len(newest.Traces) != 2 || newest.Traces[0].Spans[0].End/6e10 != found.Traces[0].Spans[0].End/6e10 {
		t.Errorf("%+v, %v", newest, err)
	}
	if _, err := c.Lookup(t.Context(), span.TraceID{1}); !errors.Is(err, query.ErrNotFound) {
		t.Error(err)
	}
}

func TestShapesAreCountedAcrossModels(t *testing.T) {
	c, traffic := twoRegions(t)
	want := map[string]uint64{}
	for _, s := range sent(traffic, at(1), at(7)) {
		if s.Op.Service == "back" {
			want[fmt.Sprint(s.Op.Name, s.Status)]++
		}
	}
	for _, service := range []string{"front", "back"} {
		q := query.ShapeQuery{Filter: query.Filter{From: at(1), To: at(7), Service: service}, Models: 100}
		answer, err := c.Shapes(t.Context(), q)
		if err != nil {
			t.Fatal(err)
		}
		got := map[string]uint64{}
		for _, s := range answer.Shapes {
			leaf := s.Shape
			if service == "front" {
				leaf = s.Children[0].Shape
			}
			got[fmt.Sprint(leaf.Op.Name, leaf.Status)] = s.Trees
		}
		if !maps.Equal(got, want) || answer.Read != answer.Models {
			t.Errorf("under %s:\n got %v\nwant %v", service, got, want)
		}
		q.Bytes = 1
		if part, err := c.Shapes(t.Context(), q); err != nil || part.Read != 2 || part.Trees == 0 { // one of each region
			t.Errorf("within a byte: %+v, %v", part, err)
		}
		q.Models, q.Limit, q.Bytes = 5, 2, 0
		if part, err := c.Shapes(t.Context(), q); err != nil || part.Read != 4 || len(part.Shapes) != 2 || part.Trees >= answer.Trees { // as many of each
			t.Errorf("a sample: %+v, %v", part, err)
		}
	}
}

func TestCausesNameTheFailingValue(t *testing.T) {
	c := querytest.New(t, ledger.Config{})
	for window, failing := range []int{1, 2} {
		var traces []querytest.Trace
		for i := range 2000 {
			trace := querytest.Call(uint64(i), "pay", at(window), time.Millisecond, span.StatusOK)
			call := &trace.Spans[1]
			if call.Resource = span.NewResource([]*span.Pair{span.NewPair("version", span.TypeString, fmt.Sprint(i%5))}); i%5 == failing {
				call.Status = span.StatusError
			}
			traces = append(traces, trace)
		}
		c.Deliver("r1", spool.Window{Start: at(window), Model: querytest.Fit(t, time.Minute, traces...)})
		causes, err := c.Causes(t.Context(), query.CauseQuery{Filter: query.Filter{From: at(window), To: at(window + 1), Service: "back"}, Operation: "pay"})
		if err != nil || len(causes.Failing) != 1 || causes.Failing[0].Value != fmt.Sprint(failing) {
			t.Errorf("%+v, %v", causes, err)
		}
	}
}

func TestProfilesAddUpOverAnyRange(t *testing.T) { synctest.Test(t, profilesAddUp) }

func profilesAddUp(t *testing.T) {
	c := querytest.New(t, ledger.Config{})
	want := map[[2]int]uint64{} // by window and version
	for window := range 25 {
		f := model.NewFitter(model.Config{})
		for version, late := range []int{0, 0, 11} {
			n := window*3 + version + 1
			p, err := stacks.ParseFolded(fmt.Appendf(nil, "main;f%d %d\n", window%4, n),
				stacks.Meta{Labels: map[string]string{"service_name": "back", "version": fmt.Sprint(version)}})
			if err != nil || f.AddProfile(p.Body, at(window-late).UnixNano()) != nil {
				t.Fatal(err)
			}
			want[[2]int{window - late, version}] += uint64(n)
		}
		file, err := model.Finish(model.Config{}, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		c.Deliver("r1", spool.Window{Start: at(window), Model: file})
		time.Sleep(time.Duration(window%3) * 5 * time.Second) // so that roll-ups are made, and late profiles follow them
		for _, from := range []int{0, 0, window / 2} {
			for _, version := range []string{"", "2"} {
				p, err := c.Profile(t.Context(), query.ProfileQuery{Filter: query.Filter{From: at(from), To: at(20), Service: "back"}, Version: version})
				if err != nil {
					t.Fatal(err)
				}
				var got, sent uint64
				p.Stacks(func(s stacks.Stack) { got += s.Samples })
				for key, n := range want {
					if key[0] >= from && key[0] < 20 && (version == "" || key[1] == 2) {
						sent += n
					}
				}
				if got != sent {
					t.Errorf("after window %d, from %d, version %q has %d samples, not %d", window, from, version, got, sent)
				}
			}
		}
	}
}

func TestLimits(t *testing.T) {
	c := querytest.New(t, ledger.Config{})
	var traces []querytest.Trace
	for i := range 2000 {
		traces = append(traces, querytest.Call(uint64(i), fmt.Sprint("op", i), at(0), time.Second, 0))
	}
	c.Deliver("r1", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, traces...)})
	for _, limits := range []query.Limits{{MemoryBytes: 100_000}, {Time: 1}} {
		_, err := query.New(c.Ledger, c.Store, limits).Sums(t.Context(), query.SumsQuery{By: query.ByName})
		if !errors.Is(err, query.ErrLimit) {
			t.Errorf("with %+v: %v", limits, err)
		}
	}
	if _, err := c.Windows(t.Context(), query.Filter{From: at(1), To: at(0)}); !errors.Is(err, query.ErrInvalid) {
		t.Error(err)
	}
}

func TestParseFilter(t *testing.T) {
	for _, from := range []string{"1772445600", "1772445600.0", "2026-03-02T10:00:00Z", "2026-03-02t10:00:00.000z",
		"2026-03-02T12:00:00%2B02:00", "2026-03-02T12:00:00+02:00", "2026-03-02%2005:00:00-05:00"} {
		values, _ := url.ParseQuery("region=a,b&region=c&from=" + from)
		if f, err := query.ParseFilter(values); err != nil || !f.From.Equal(at(0)) || len(f.Regions) != 3 {
			t.Errorf("%s: %+v, %v", from, f, err)
		}
	}
	for _, to := range []string{"yesterday", "NaN", "1772445600000", "2026-03-02"} {
		if _, err := query.ParseFilter(url.Values{"to": {to}}); !errors.Is(err, query.ErrInvalid) {
			t.Errorf("%s: %v", to, err)
		}
	}
}

func TestOneMomentLastsUntilItsFilesAreReplaced(t *testing.T) {
	c := querytest.New(t, ledger.Config{})
	deliver := func(i int) {
		c.Deliver("r1", spool.Window{Start: at(i), Model: querytest.Fit(t, time.Minute, querytest.Call(1, "op", at(i), time.Millisecond, span.StatusOK))})
	}
	ctx := query.OneSnapshot(t.Context())
	deliver(0)
	for i := range 2 {
		if regions, err := c.Regions(ctx); err != nil || !regions[0].Next.Equal(at(1)) {
			t.Errorf("%+v, %v", regions, err)
		}
		deliver(1 + i)
	}
	v, err := c.Ledger.View(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	gone := v.Region("r1").Records[0].Sums.Name
	if err := c.Ledger.Repair(t.Context(), "r1", gone); err != nil {
		t.Fatal(err)
	}
	for _, err := c.Store.Get(ctx, gone); err == nil; _, err = c.Store.Get(ctx, gone) {
		time.Sleep(time.Millisecond)
	}
	if answer, err := c.Sums(ctx, query.SumsQuery{}); err != nil || answer.Series[0].Points[0].Count != 6 {
		t.Errorf("%+v, %v", answer, err)
	}
}
