package model_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/names"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// busy has enough spans to fill a small Fitter, and for trees to outweigh the bare counts many times.
var busy = workload.Config{Seed: 7, Services: workload.SmallServices, SpansPerSecond: 10_000}

var noResource = span.NewResource(nil)

func traceID(n int) (id span.TraceID) {
	copy(id[:], fmt.Sprint(n))
	return id
}

// call returns a trace of a root in the service "front", and one child.
func call(service, name string) []span.Span {
	at := epoch.UnixNano()
	return []span.Span{
		{ID: 1, Start: at, End: at + 2e6, Op: span.NewOp("front", "GET /", span.KindServer), Resource: noResource},
		{ID: 2, Parent: 1, Start: at, End: at + 1e6, Op: span.NewOp(service, name, span.KindServer), Resource: noResource, Status: span.StatusError},
	}
}

// fitCalls fits n calls on each of some shards, and returns the counts by service and name.
func fitCalls(t *testing.T, cfg model.Config, perShard []int, trace func(n int) []span.Span) (*model.Model, map[string]model.Sum) {
	var parts [][model.Ranges][]byte
	n := 0
	for _, calls := range perShard {
		f := model.NewFitter(cfg)
		for range calls {
			f.AddTrace(traceID(n), trace(n))
			n++
		}
		parts = append(parts, f.Seal())
	}
	m, _ := finish(t, cfg, model.Budget{}, parts...)
	rows := map[string]model.Sum{}
	for k, s := range sums(t, m) {
		rows[k.op.Service+" "+k.op.Name] = s
	}
	return m, rows
}

func TestIDsAreFoldedAlikeOnAllShards(t *testing.T) {
	for name, perShard := range map[string][]int{"one shard is past the cap": {300, 10, 10}, "only the sum is": {80, 80, 80, 80}} {
		m, rows := fitCalls(t, model.Config{MaxOperations: 100}, perShard, func(n int) []span.Span { return call("orders", fmt.Sprintf("GET /v1/orders/%d", n)) })
		if row := rows["orders GET /v1/orders/{id}"]; len(rows) != 2 || row.Count != 320 || !row.Coarsened || row.MayBeLow || row.Status != span.StatusError {
			t.Errorf("%s: %d rows, with %+v", name, len(rows), row)
		}
		if got := flagged(m); len(got) != 1 || !slices.Equal(got["orders"], []string{model.GaveUpIDs}) {
			t.Errorf("%s: flagged %v", name, got)
		}
	}
}

func letters(n int) string {
	return strings.Map(func(r rune) rune { return r - '0' + 'k' }, fmt.Sprint(n))
}

func TestNamesWithoutIDsOverflow(t *testing.T) {
	m, rows := fitCalls(t, model.Config{MaxOperations: 50}, []int{1000, 20}, func(n int) []span.Span {
		if n%2 == 0 {
			return call("orders", "busy")
		}
		return call("orders", letters(n))
	})
	var total uint64
	for name, row := range rows {
		if other := row.Op.Name == names.OtherOperations; other != row.MayBeLow || other != row.Coarsened {
			t.Errorf("%s: MayBeLow is %v, and Coarsened %v", name, row.MayBeLow, row.Coarsened)
		} else if row.Op.Service == "orders" {
			total += row.Count
		}
	}
	if total != 1020 || rows["orders busy"].Count != 510 || rows["orders "+names.OtherOperations].Count != 510 || len(flagged(m)) != 1 {
		t.Errorf("%d spans in %d rows, flagged %v", total, len(rows), flagged(m))
	}
}

func TestServicesPastTheCapShareARow(t *testing.T) {
	// The second shard has room for a service that the first one refuses.
	m, rows := fitCalls(t, model.Config{MaxServices: 10}, []int{100, 1}, func(n int) []span.Span { return call(letters(min(n, 99)), "op") })
	if got := rows[names.OtherServices+" "+names.OtherOperations].Count; got != 91 {
		t.Errorf("%d spans overflowed", got)
	}
	if short, whole := rows[letters(99)+" op"], rows[letters(3)+" op"]; !short.MayBeLow || whole.MayBeLow || len(flagged(m)) != 2 {
		t.Errorf("flagged %v", flagged(m))
	}
}

func TestBusyServicesKeepTheirPlaceInAFlood(t *testing.T) {
	cfg := model.Config{MaxServices: 10}
	f := model.NewFitter(cfg)
	for n := range 20 {
		f.AddTrace(traceID(n), call("steady", "op"))
	}
	f = f.Next()
	for n := range 100 {
		f.AddTrace(traceID(n), call(letters(n), "op"))
	}
	f.AddTrace(traceID(100), call("steady", "op"))
	m, _ := finish(t, cfg, model.Budget{}, f.Seal())
	if s, err := m.Service("steady"); s == nil || len(s.GaveUp) > 0 {
		t.Errorf("got %+v, %v", s, err)
	}
}

func edges(t *testing.T, m *model.Model) map[string][2]uint64 {
	got := map[string][2]uint64{}
	if err := m.Edges(func(e model.Edge) {
		if e.From.Row != nil && e.To.Row != nil {
			key := fmt.Sprint(e.To.Window.Unix(), e.From.Row.Op.Service, ">", e.To.Row.Op.Service)
			got[key] = [2]uint64{got[key][0] + e.Count, got[key][1] + e.Count*uint64(e.To.Status/span.StatusError)}
		}
	}); err != nil {
		t.Fatal(err)
	}
	return got
}

func TestEdgesAreExact(t *testing.T) {
	want := map[string][2]uint64{}
	for tr := range workload.New(small(workload.Reference)).Traces(0, trafficFrom, trafficTo) {
		services := map[uint64]string{}
		for _, s := range tr.Spans {
			if services[s.ID] = s.Op.Service; s.Parent != 0 && services[s.Parent] != s.Op.Service {
				k := fmt.Sprint(time.Unix(0, s.End).Truncate(time.Minute).Unix(), services[s.Parent], ">", s.Op.Service)
				want[k] = [2]uint64{want[k][0] + 1, want[k][1] + uint64(s.Status/span.StatusError)}
			}
		}
	}
	parts, _ := shards(model.Config{}, small(workload.Reference), 2)
	for _, hard := range []int64{0, 1} {
		if m, _ := finish(t, model.Config{}, model.Budget{Hard: hard}, parts...); !maps.Equal(edges(t, m), want) {
			t.Errorf("at a budget of %d, the %d edges differ from the %d sent", hard, len(edges(t, m)), len(want))
		}
	}
}

// checkFlags fails unless totals are exact, and every sum is as good as its flags say.
func checkFlags(t *testing.T, m *model.Model, sent truth) {
	t.Helper()
	flags, got, totals := flagged(m), sums(t, m), map[key]int64{}
	for k, s := range got {
		totals[key{k.window, span.Op{Service: k.op.Service}, k.status}] += int64(s.Count)
	}
	for k, want := range sent {
		totals[key{k.window, span.Op{Service: k.op.Service}, k.status}] -= int64(want.Count())
		gaveUp, s := flags[k.op.Service], got[k]
		if slices.Contains(gaveUp, model.GaveUpNames) || slices.Contains(gaveUp, model.GaveUpIDs) {
			continue
		}
		if s.Count != want.Count() || !slices.Contains(gaveUp, model.GaveUpPrecision) && !slices.Equal(s.Durations, want) {
			t.Fatalf("%v, which gave up %v, has %d spans of %d, or other durations", k, gaveUp, s.Count, want.Count())
		}
		for _, q := range []float64{0.5, 0.99} {
			if a, b := float64(s.Durations.Quantile(q)), float64(want.Quantile(q)); math.Abs(a-b) > (s.Error+model.MinError)*b {
				t.Fatalf("%v: quantile %v is %v, want %v within %v", k, q, a, b, s.Error)
			}
		}
	}
	for k, off := range totals {
		if off != 0 {
			t.Fatalf("%v is off by %d", k, off)
		}
	}
}

func TestCoarseningFitsTheBudgetInOrder(t *testing.T) {
	parts, sent := shards(model.Config{}, busy, 2)
	_, full := finish(t, model.Config{}, model.Budget{}, parts...)
	var order []string
	for budget := len(full) * 11 / 10; budget > len(full)/20; budget = budget * 3 / 4 {
		m, file := finish(t, model.Config{}, model.Budget{Hard: int64(budget)}, parts...)
		if len(file) > budget || len(file) < budget/3 {
			t.Errorf("%d bytes under a budget of %d", len(file), budget)
		}
		checkFlags(t, m, sent)
		if len(flagged(m)) > 0 && budget > len(full) {
			t.Errorf("flagged %v without need", flagged(m))
		}
		for _, what := range []string{model.GaveUpBands, model.GaveUpPrecision, model.GaveUpShapes, model.GaveUpNames} {
			for _, gaveUp := range flagged(m) {
				if slices.Contains(gaveUp, what) && !slices.Contains(order, what) {
					order = append(order, what)
				}
			}
		}
	}
	if want := []string{model.GaveUpBands, model.GaveUpPrecision, model.GaveUpShapes, model.GaveUpNames}; !slices.Equal(order, want) {
		t.Errorf("gave up %q, want %q", order, want)
	}
}

func TestCountsOutliveAnyBudget(t *testing.T) {
	parts, sent := shards(model.Config{}, small(workload.Messy), 2)
	m, _ := finish(t, model.Config{}, model.Budget{Hard: 1}, parts...)
	checkFlags(t, m, sent)
}

// countShapes adds a tree to counts, by a hash of its operations, statuses and edges, unless it has a span of some service.
func countShapes(counts map[uint64]int, spans []span.Span, without string) {
	below := map[uint64]uint64{}
	for _, s := range slices.Backward(spans) {
		if s.Op.Service == without {
			return
		}
		below[s.Parent] += stitch.Mix(s.Op.Hash + uint64(s.Status) + below[s.ID])
	}
	counts[below[spans[0].Parent]]++
}

func TestOnlyTheOffenderIsCoarsened(t *testing.T) {
	testenv.Long(t)
	w := small(workload.Shapes)
	parts, sent := fitShards(model.Config{}, w, 2)
	offender := workload.New(w).Offenders()[0]
	// Forty more times its traffic makes it by far the largest.
	f := model.NewFitter(model.Config{})
	for tr := range workload.New(w).Traces(0, trafficTo, trafficTo.Add(400*time.Second)) {
		if tr.Spans[0].Op.Service == offender {
			f.AddTrace(tr.ID, tr.Spans)
			sent.add(tr.Spans)
		}
	}
	parts = append(parts, f.Seal())
	others := map[uint64]int{}
	for tr := range workload.New(w).Traces(0, trafficFrom, trafficTo) {
		countShapes(others, tr.Spans, offender)
	}
	untimed := model.Config{TimedSpans: -1} // or the budget would have to leave out the starts of the slowest trees too
	whole, _ := finish(t, untimed, model.Budget{}, parts...)
	_, counted := finish(t, untimed, model.Budget{NoShared: true}, parts...) // a coarsened model derives no counts
	bare := int64(len(counted))

	// While the budget has room for all else, the offender gives way, and the others do not even lose their shared values.
	m, _ := finish(t, untimed, model.Budget{Hard: (bare + sharedBytes(t, whole)) * 85 / 100}, parts...)
	checkFlags(t, m, sent)
	if flags := flagged(m); len(flags) != 1 || flags[offender] == nil {
		t.Errorf("with room for the others, flagged %v", flags)
	}

	// This budget is too small for the others' shared values even without the offender. They lose nothing else.
	m, _ = finish(t, untimed, model.Budget{Hard: bare * 76 / 100}, parts...)
	checkFlags(t, m, sent)
	flags := flagged(m)
	maps.DeleteFunc(flags, func(_ string, gaveUp []string) bool { return model.Coarsened{GaveUp: gaveUp}.OnlyShared() })
	// A service that the offender calls has spans in the trees that it gave up, and those differ in their children.
	if len(flags) != 2 || flags[offender] == nil || !slices.Equal(flags["document-scorer"], []string{model.GaveUpShapes}) {
		t.Errorf("flagged %v", flags)
	}
	shown := map[uint64]int{}
	for _, tr := range regenerated(t, m) {
		var spans []span.Span
		for _, s := range tr.Spans {
			spans = append(spans, s.Span)
		}
		countShapes(shown, spans, offender)
	}
	if !maps.Equal(shown, others) {
		t.Errorf("the trees without the offender had %d shapes, and regenerate with %d, or in other numbers", len(others), len(shown))
	}
}

func TestAnOffenderDoesNotCoarsenItsCaller(t *testing.T) {
	f, sent, r := model.NewFitter(model.Config{}), truth{}, rand.New(rand.NewPCG(1, 1))
	for i := range 4000 {
		spans := call("steady", "op")
		if i%2 == 0 {
			spans = call("wild", "op")
			for rule := range uint64(40) {
				step := spans[1]
				step.ID, step.Parent, step.Op = 100+rule, spans[1].ID, span.NewOp("wild", fmt.Sprint("rule", rule), span.KindInternal)
				if r.IntN(2) == 0 {
					spans = append(spans, step)
				}
			}
		}
		f.AddTrace(traceID(i), spans)
		sent.add(spans)
	}
	parts := f.Seal()
	_, full := finish(t, model.Config{}, model.Budget{}, parts)
	m, _ := finish(t, model.Config{}, model.Budget{Hard: int64(len(full)) / 2}, parts)
	checkFlags(t, m, sent)
	if flags := flagged(m); len(flags) != 1 || !slices.Contains(flags["wild"], model.GaveUpShapes) {
		t.Errorf("flagged %v", flags)
	}
}

func TestAFullFitterCountsFlat(t *testing.T) {
	cfg := model.Config{MemoryBytes: 1 << 20}
	parts, sent := shards(cfg, busy, 1)
	m, _ := finish(t, cfg, model.Budget{}, parts...)
	checkFlags(t, m, sent)
	if !slices.ContainsFunc(slices.Collect(maps.Values(flagged(m))), func(s []string) bool { return slices.Contains(s, model.GaveUpShapes) }) {
		t.Errorf("flagged %v", flagged(m))
	}
}

func TestMarksReachTheSummary(t *testing.T) {
	f := model.NewFitter(model.Config{})
	spans := call("skewed", "op")
	spans[1].Flags = span.BadClock
	addPiece(f, spans)
	m, _ := finish(t, model.Config{}, model.Budget{}, f.Seal())
	if got := flagged(m); !slices.Equal(m.Summary().BadClocks, []string{"skewed"}) || len(got) != 1 || !slices.Equal(got["front"], []string{model.GaveUpLargeTraces}) {
		t.Errorf("summary %+v", m.Summary())
	}
}

func TestAHugeTraceFlagsItsSourceAndNotItsCaller(t *testing.T) {
	f, spans := model.NewFitter(model.Config{}), call("huge", "op")
	for id := range uint64(10) {
		row := spans[1]
		row.ID, row.Parent = 100+id, spans[1].ID
		spans = append(spans, row)
	}
	addPiece(f, spans)
	m, _ := finish(t, model.Config{}, model.Budget{}, f.Seal())
	if got := flagged(m); len(got) != 1 || got["huge"] == nil {
		t.Errorf("flagged %v", got)
	}
}

func TestNotableTracesAreFew(t *testing.T) {
	f, counts := model.NewFitter(model.Config{}), map[model.Candidate]int{}
	for n := range 200 {
		if n == 100 {
			f, counts = f.Next(), map[model.Candidate]int{}
		}
		spans := call("back", "op")
		if spans[0].Start -= int64(n) * 1e6; n >= 150 {
			spans = call("back", "new")
		}
		candidate := f.AddTrace(traceID(n), spans)
		for _, reason := range []model.Candidate{model.CandidateError, model.CandidateSlow, model.CandidateShape} {
			counts[candidate&reason]++
		}
	}
	if counts[model.CandidateError] != 3 || counts[model.CandidateSlow] > 50 || counts[model.CandidateSlow] < 30 || counts[model.CandidateShape] != 1 {
		t.Errorf("got %v", counts)
	}
}

// addPiece adds a part of a trace that was too large to gather.
func addPiece(f *model.Fitter, spans []span.Span) {
	b := span.NewBatch(1 << 20)
	b.AddTrace(traceID(1), spans)
	b.Traces[0].Piece = true
	f.Add(b, nil)
}

// The plan for a smaller budget may fold one service less than the plan before it did.
func TestAMergerFollowsAPlanThatFoldsLessThanItsLast(t *testing.T) {
	parts, sent := shards(model.Config{}, small(workload.Messy), 2)
	mergers, offers, bodies := make([]*model.Merger, model.Ranges), make([][]byte, model.Ranges), make([]model.Body, model.Ranges)
	for r := range mergers {
		mergers[r] = model.NewMerger(model.Config{})
		for _, p := range parts {
			if err := mergers[r].Add(p[r]); err != nil {
				t.Fatal(err)
			}
		}
		offers[r] = mergers[r].Offer()
	}
	for _, budget := range []model.Budget{{Hard: 1}, {}} {
		plan, err := model.Plan(offers, budget)
		for r := 0; r < len(mergers) && err == nil; r++ {
			bodies[r], err = mergers[r].Encode(plan)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	file, _, err := model.Assemble(model.Config{}, bodies)
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	checkFlags(t, m, sent)
	if direct, _ := finish(t, model.Config{}, model.Budget{}, parts...); !maps.Equal(edges(t, m), edges(t, direct)) {
		t.Error("its edges differ from those of a model that was never folded")
	}
}
