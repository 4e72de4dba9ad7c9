package regen_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/tools/fidelity"
	"tracefold/internal/tools/workload"
)

var epoch = time.Unix(1_800_000_000, 0)

// flatBudget makes fit give up most trees, but no names.
const flatBudget = 24_000

func seal(t testing.TB, region string, f *model.Fitter, budget model.Budget) regen.Source {
	return sealWith(t, region, f, model.Config{}, budget)
}

func sealWith(t testing.TB, region string, f *model.Fitter, cfg model.Config, budget model.Budget) regen.Source {
	t.Helper()
	cfg.TimedSpans = cmp.Or(cfg.TimedSpans, timedSpans)
	file, err := model.Finish(cfg, budget, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	return regen.Source{Region: region, Model: m}
}

func traces(t testing.TB, sources []regen.Source, q regen.Query) (all []*regen.Trace) {
	t.Helper()
	if err := regen.Traces(context.Background(), sources, q, func(tr *regen.Trace) error {
		all = append(all, tr.Clone())
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return all
}

// system is a workload that was fitted, and what was sent.
type system struct {
	sources []regen.Source
	sent    *fidelity.Tally
}

// systems lets tests share their inputs.
var systems = map[string]system{}

// fit fits 10 s of three regions, across a window's end. If late, one span in 50
// comes after a seal, and so is in its region's second model.
func fit(t testing.TB, variant workload.Variant, budget model.Budget, late bool) system {
	name := fmt.Sprint(variant, budget, late, timedSpans)
	if _, ok := systems[name]; !ok {
		systems[name] = newSystem(t, variant, budget, late)
	}
	return systems[name]
}

func newSystem(t testing.TB, variant workload.Variant, budget model.Budget, late bool) system {
	const regions = 3
	s := system{sent: fidelity.NewTally(fidelity.Options{Window: time.Minute})}
	g := workload.New(workload.Config{Seed: 11, Variant: variant, Services: workload.SmallServices, SpansPerSecond: 1500, Regions: regions})
	var all []*workload.Trace
	part := func(tr *workload.Trace, i int) int {
		if late && tr.Spans[i].ID%50 == 0 {
			return regions + tr.Regions[i]
		}
		return tr.Regions[i]
	}
	for tr := range g.Traces(workload.AllRegions, epoch.Add(-3*time.Second), epoch.Add(7*time.Second)) {
		var spans []fidelity.Span
		for i, sp := range tr.Spans {
			spans = append(spans, fidelity.Span{Span: sp, Region: fmt.Sprint(tr.Regions[i]), Part: part(tr, i)})
		}
		s.sent.AddTrace(spans)
		all = append(all, tr.Clone())
	}
	for region := range regions {
		f := model.NewFitter(model.Config{CrossRegion: true})
		for _, wanted := range []int{region, regions + region} {
			for _, tr := range all {
				var spans []span.Span
				for i := range tr.Spans {
					if part(tr, i) == wanted {
						spans = append(spans, tr.Spans[i])
					}
				}
				f.AddTrace(tr.ID, spans)
			}
			next := f.Next()
			s.sources, f = append(s.sources, seal(t, fmt.Sprint(region), f, budget)), next
		}
	}
	return s
}

// judge returns the measures of what the queries give together.
func (s system) judge(t *testing.T, queries ...regen.Query) map[string]fidelity.Row {
	got := fidelity.NewTally(s.sent.Options)
	for _, q := range queries {
		for _, tr := range traces(t, s.sources, q) {
			var spans []fidelity.Span
			for _, sp := range tr.Spans {
				spans = append(spans, fidelity.Span{Span: sp.Span, Region: sp.Region})
			}
			got.AddTrace(spans)
		}
	}
	rows := map[string]fidelity.Row{}
	for _, row := range fidelity.Compare(fidelity.Evidence{Regenerated: fidelity.Pair{Real: s.sent, Other: got}, SmallCapture: true}).Rows {
		rows[row.ID] = row
	}
	return rows
}

func requirePass(t *testing.T, rows map[string]fidelity.Row, ids ...string) {
	t.Helper()
	for _, id := range ids {
		if _, ok := rows[id]; !ok {
			t.Fatalf("no measure %q", id)
		}
	}
	for id, row := range rows {
		if !row.Pass && (len(ids) == 0 || slices.Contains(ids, id)) {
			t.Errorf("%s is %v: %s", row.Name, *row.Value, row.Worst)
		}
	}
}

func TestEveryGateHoldsAcrossRegionsAndSeals(t *testing.T) {
	for _, variant := range []workload.Variant{workload.Reference, workload.Messy} {
		t.Run(string(variant), func(t *testing.T) {
			rows := fit(t, variant, model.Budget{}, true).judge(t, regen.Query{})
			if variant == workload.Messy && timedSpans < 0 { // only its own start says where a span of a skewed host was
				delete(rows, "bursts")
			}
			requirePass(t, rows)
		})
	}
}

func TestAdjoiningQueriesGiveEachSpanOnce(t *testing.T) {
	s := fit(t, workload.Messy, model.Budget{}, true)
	var queries []regen.Query
	for _, region := range []string{"0", "1", "2"} {
		queries = append(queries, regen.Query{To: epoch, Regions: []string{region}, Clip: true}, regen.Query{From: epoch, Regions: []string{region}, Clip: true})
	}
	requirePass(t, s.judge(t, queries...), "counts", "errors", "percentiles")
}

func TestFlatRowsKeepCountsAndEdges(t *testing.T) {
	s := fit(t, workload.Reference, model.Budget{Hard: flatBudget}, false)
	if bytes := s.sources[0].Model.Summary().Bytes; bytes["flat"] <= bytes["trees"] {
		t.Fatalf("the budget left %v", bytes)
	}
	rows := s.judge(t, regen.Query{})
	requirePass(t, rows, "counts", "errors", "edges")
	if worst := *rows["percentiles"].Value; worst > 0.05 {
		t.Errorf("percentiles are off by %v", worst)
	}
}

func TestASeedRepeats(t *testing.T) {
	sources := fit(t, workload.Reference, model.Budget{}, true).sources
	first, backwards := traces(t, sources, regen.Query{Seed: 5}), slices.Clone(sources)
	slices.Reverse(backwards)
	if !reflect.DeepEqual(first, traces(t, backwards, regen.Query{Seed: 5})) {
		t.Error("the same seed gave other traces")
	}
	if other := traces(t, sources, regen.Query{Seed: 6}); len(other) != len(first) || reflect.DeepEqual(first[0], other[0]) {
		t.Error("another seed did not give as many, other traces")
	}
}

func TestSearchesFindWhatAFullScanFinds(t *testing.T) {
	for _, budget := range []int64{0, flatBudget} {
		sources := fit(t, workload.Reference, model.Budget{Hard: budget}, true).sources
		all := traces(t, sources, regen.Query{})
		deep := slices.MaxFunc(all, func(a, b *regen.Trace) int { return len(a.Spans) - len(b.Spans) }).Spans
		op := deep[len(deep)-1].Op
		for _, q := range []regen.Query{
			{Service: op.Service, Operation: op.Name, Regions: []string{"1"}},
			{Service: op.Service, Errors: true, To: epoch},
			{MinDuration: 200 * time.Millisecond, MaxDuration: 300 * time.Millisecond},
		} {
			var want []span.TraceID
			for _, tr := range all {
				if slices.ContainsFunc(tr.Spans, func(s regen.Span) bool { return selects(q, s) }) {
					want = append(want, tr.ID)
				}
			}
			for _, q.Limit = range []int{0, 3, math.MaxInt32} {
				checkSearch(t, sources, q, want)
			}
		}
	}
}

// bucketOf returns the durations that a span may really have had. A flat span has the value of its bucket, which may be a wide one.
func bucketOf(s regen.Span) (lo, hi int64) {
	for scale := 0; ; scale++ {
		grid := hist.Round(scale)
		if b := grid.Of(s.Duration()); scale == hist.FineScale || s.Coarsened && grid.Value(b) == s.Duration() {
			return grid.Bounds(b)
		}
	}
}

func selects(q regen.Query, s regen.Span) bool {
	lo, hi := bucketOf(s)
	return (q.Service == "" || s.Op.Service == q.Service) && (q.Operation == "" || s.Op.Name == q.Operation) &&
		(q.Regions == nil || slices.Contains(q.Regions, s.Region)) && (!q.Errors || s.Status == span.StatusError) &&
		(q.To.IsZero() || s.End < q.To.UnixNano()) && hi >= int64(q.MinDuration) && (q.MaxDuration == 0 || lo <= int64(q.MaxDuration))
}

func checkSearch(t *testing.T, sources []regen.Source, q regen.Query, want []span.TraceID) {
	t.Helper()
	got, seen := traces(t, sources, q), map[span.TraceID]bool{}
	if len(want) < 3 || len(got) != len(want) && q.Limit != 3 || q.Limit == 3 && len(got) != 3 {
		t.Errorf("%+v: %d traces of %d", q, len(got), len(want))
	}
	for _, tr := range got {
		if !slices.Contains(want, tr.ID) || seen[tr.ID] {
			t.Fatalf("%+v: %s is not wanted, or came twice", q, tr.ID)
		}
		if seen[tr.ID] = true; q.Limit != 3 {
			continue
		}
		window, ok := regen.Locate(tr.ID)
		if again, err := regen.Lookup(context.Background(), sources, tr.ID, 0, 0); err != nil || !reflect.DeepEqual(again, tr) ||
			!ok || !window.Equal(time.Unix(0, tr.Spans[0].End).Truncate(time.Minute)) {
			t.Errorf("looking up %s in the window of %v gave another trace: %v", tr.ID, window, err)
		}
	}
}

func TestErrorsEndACall(t *testing.T) {
	sources := fit(t, workload.Reference, model.Budget{}, true).sources
	stop := errors.New("enough")
	if err := regen.Traces(context.Background(), sources, regen.Query{}, func(*regen.Trace) error { return stop }); !errors.Is(err, stop) {
		t.Errorf("got %v", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	if err := regen.Traces(ctx, sources, regen.Query{}, func(*regen.Trace) error { cancel(); return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
	cancel()
	id := traces(t, sources, regen.Query{Limit: 1})[0].ID
	for _, missing := range []span.TraceID{{1, 2, 3}, id} {
		if _, err := regen.Lookup(context.Background(), sources, missing, 99, 0); !errors.Is(err, regen.ErrNotFound) {
			t.Errorf("got %v", err)
		}
	}
}

// BenchmarkTraces regenerates a minute of the reference workload, attributes included.
func BenchmarkTraces(b *testing.B) {
	f := model.NewFitter(model.Config{MemoryBytes: 1 << 30})
	for t := range workload.New(workload.Config{Seed: 1}).Traces(0, epoch, epoch.Add(time.Minute)) {
		f.AddTrace(t.ID, t.Spans)
	}
	sources, spans := []regen.Source{seal(b, "r1", f, model.Budget{})}, 0
	for b.Loop() {
		if err := regen.Traces(context.Background(), sources, regen.Query{}, func(t *regen.Trace) error { spans += len(t.Spans); return nil }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(spans)/b.Elapsed().Seconds(), "spans/s")
}
