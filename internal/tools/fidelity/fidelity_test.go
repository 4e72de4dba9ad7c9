package fidelity

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

var (
	epoch     = time.Date(2026, time.March, 2, 12, 0, 0, 0, time.UTC)
	generator = sync.OnceValue(func() *workload.Generator {
		return workload.New(workload.Config{Seed: 3, Variant: workload.Incident, SpansPerSecond: 1500, Regions: 2, Services: workload.SmallServices})
	})
	// realTraces are cut only at the borders of regions.
	realTraces = sync.OnceValue(func() (traces [][]Span) {
		for t := range generator().Traces(workload.AllRegions, epoch, epoch.Add(30*time.Second)) {
			var spans []Span
			for i, s := range t.Clone().Spans {
				spans = append(spans, Span{s, string(rune('a' + t.Regions[i])), t.Regions[i]})
			}
			traces = append(traces, spans)
		}
		return traces
	})
)

func causes() (all []Cause) {
	for _, c := range generator().Causes() {
		all = append(all, Cause{c.Service, c.Key, c.Value})
	}
	return all
}

// damage changes a copy of the n-th trace, whose parents come before their children.
type damage func(n int, spans []Span) []Span

func tallyOf(o Options, d damage) *Tally {
	t := NewTally(o)
	for n, spans := range realTraces() {
		if d != nil {
			spans = slices.Clone(spans)
			for i := range spans {
				spans[i].Attrs = slices.Clone(spans[i].Attrs)
			}
			spans = d(n, spans)
		}
		t.AddTrace(spans)
	}
	return t
}

func judge(d damage) Report {
	o := Options{Window: time.Hour, Causes: causes()}
	return Compare(Evidence{Regenerated: Pair{tallyOf(o, nil), tallyOf(o, d)}})
}

func valueOf(t *testing.T, r Report, id string) float64 {
	t.Helper()
	i := slices.IndexFunc(r.Rows, func(row Row) bool { return row.ID == id })
	if i < 0 || r.Rows[i].Value == nil {
		t.Fatalf("the report has no %s", id)
	}
	return *r.Rows[i].Value
}

// once applies the first change that works, to one trace only.
func once(change func(spans []Span) []Span) damage {
	done := false
	return func(_ int, spans []Span) []Span {
		if !done {
			if changed := change(spans); changed != nil {
				done = true
				return changed
			}
		}
		return spans
	}
}

func eachSpan(change func(s, parent *Span)) damage {
	return func(_ int, spans []Span) []Span {
		for i := range spans {
			var parent *Span
			if p := slices.IndexFunc(spans[:i], func(p Span) bool { return p.ID == spans[i].Parent }); p >= 0 {
				parent = &spans[p]
			}
			change(&spans[i], parent)
		}
		return spans
	}
}

func moveTo(s *Span, start int64) { s.Start, s.End = start, start+s.End-s.Start }

func uncut(spans []Span) bool {
	return !slices.ContainsFunc(spans, func(s Span) bool { return s.Part != spans[0].Part })
}

// hide gives the cause's value to other spans of its service, as a model without dependencies would.
func hide(c Cause) damage {
	var lastAttrs []span.Attr
	var lastResource *span.Resource
	return eachSpan(func(s, _ *Span) {
		if s.Op.Service != c.Service || s.Op.Kind != span.KindServer {
			return
		}
		attrs, resource := s.Attrs, s.Resource
		if lastResource != nil {
			s.Attrs, s.Resource = lastAttrs, lastResource
		}
		lastAttrs, lastResource = attrs, resource
	})
}

func TestAnExactCopyPassesEveryGate(t *testing.T) {
	r := judge(func(_ int, spans []Span) []Span {
		slices.Reverse(spans)
		return spans
	})
	if !r.Pass || strings.Contains(r.Table(), "FAIL") {
		t.Fatal(r.Table())
	}
	for _, id := range []string{"counts", "errors", "edges", "shapes", "cut_edges", "percentiles", "outside", "overlapping",
		"critical_path", "critical_path_slow", "attributes", "cause_errors", "cause_p99"} {
		if v := valueOf(t, r, id); v > 1e-6 {
			t.Errorf("%s is %g", id, v)
		}
	}
	if auc := valueOf(t, r, "classifier"); math.Abs(auc-0.5) > 0.03 {
		t.Errorf("the classifier tells a copy from the original, with AUC %g", auc)
	}
}

func TestEachMeasureCatchesItsDamage(t *testing.T) {
	testenv.Long(t)
	durations := func() (all []int64) {
		for _, spans := range realTraces() {
			all = append(all, spans[0].Duration())
		}
		return slices.Sorted(slices.Values(all))
	}()
	veryLong := durations[len(durations)*99/100]
	for name, c := range map[string]struct {
		damage       damage
		fail, spared string // measures that must fail, and that must not
	}{
		"one span dropped": {once(func(s []Span) []Span {
			if !uncut(s) || len(s) < 2 {
				return nil
			}
			return s[:len(s)-1]
		}), "counts edges shapes", "joined"},
		"one error hidden": {once(func(s []Span) []Span {
			if s[0].Status != span.StatusError || !uncut(s) {
				return nil
			}
			s[0].Status = span.StatusUnset
			return s
		}), "errors shapes", "counts edges"},
		"one span under the wrong parent": {once(func(s []Span) []Span {
			if last := &s[len(s)-1]; uncut(s) && len(s) > 2 && last.Parent != s[0].ID {
				last.Parent = s[0].ID
				return s
			}
			return nil
		}), "edges shapes", "counts errors percentiles"},
		"a fragment shown as an entry point": {once(func(s []Span) []Span {
			if !uncut(s) {
				return nil
			}
			s[0].Parent = 1
			return s
		}), "shapes", "counts edges"},
		"a twentieth of the joins missed": {func(n int, s []Span) []Span {
			return eachSpan(func(s, parent *Span) {
				if n%20 == 0 && parent != nil && parent.Part != s.Part {
					s.Parent = 1
				}
			})(n, s)
		}, "joined cut_edges", "counts edges shapes"},
		"durations 1.5% long": {eachSpan(func(s, _ *Span) { s.Start -= s.Duration() * 15 / 1000 }), "percentiles", "counts shapes"},
		"children start early": {eachSpan(func(s, parent *Span) {
			if parent != nil && s.ID%20 == 0 {
				moveTo(s, parent.Start-1)
			}
		}), "outside", "percentiles shapes"},
		"all children start at once": {eachSpan(func(s, parent *Span) {
			if parent != nil {
				moveTo(s, parent.Start)
			}
		}), "overlapping critical_path", "percentiles shapes"},
		"slow traces blame their root": {func(_ int, s []Span) []Span {
			for i := 1; i < len(s) && s[0].Duration() >= veryLong; i++ {
				moveTo(&s[i], s[0].End)
			}
			return s
		}, "critical_path_slow", "percentiles shapes"},
		"a twentieth of the values lost": {eachSpan(func(s, _ *Span) {
			if s.ID%20 == 0 && len(s.Attrs) > 0 {
				s.Attrs[0].Pair = span.NewOpaquePair(s.Attrs[0].Key, s.Attrs[0].Type)
			}
		}), "attributes", "percentiles shapes critical_path"},
		"the failing canary smeared": {hide(causes()[0]), "cause_errors", "errors percentiles"},
		"the slow zone smeared":      {hide(causes()[1]), "cause_p99", "errors percentiles"},
		"another value blamed": {eachSpan(func(s, _ *Span) {
			if s.Status == span.StatusError {
				s.Attrs = append(s.Attrs, span.Attr{Pair: span.NewPair("scapegoat", span.TypeString, "yes")})
			}
		}), "cause_rank", "cause_errors cause_p99"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failed := judge(c.damage).Failed()
			for id := range strings.FieldsSeq(c.fail + " " + c.spared) {
				if slices.Contains(failed, id) != slices.Contains(strings.Fields(c.fail), id) {
					t.Errorf("failed %v, want %q and not %q", failed, c.fail, c.spared)
					break
				}
			}
		})
	}
}

func TestClassifierFindsWhatTheGatesMiss(t *testing.T) {
	// Each only child is moved to its parent's start.
	r := judge(func(n int, spans []Span) []Span {
		children := map[uint64]int{}
		for _, s := range spans {
			children[s.Parent]++
		}
		return eachSpan(func(s, parent *Span) {
			if parent != nil && children[s.Parent] == 1 && children[s.ID] == 0 && s.Start >= parent.Start && s.End <= parent.End {
				moveTo(s, parent.Start)
			}
		})(n, spans)
	})
	if auc := valueOf(t, r, "classifier"); !r.Pass || auc < 0.55 {
		t.Errorf("failed %v, and the AUC is %g", r.Failed(), auc)
	}
}

func TestAFlagExcusesOnlyWhatItStates(t *testing.T) {
	blurred := causes()[0].Service
	blur := eachSpan(func(s, _ *Span) {
		if s.Op.Service == blurred {
			s.Start -= s.Duration() / 25
			s.Attrs = nil
		}
	})
	for _, c := range []struct {
		flagged map[string]float64
		fail    string
	}{
		{map[string]float64{blurred: 0.043}, ""},
		{map[string]float64{blurred: 0.022}, "past_stated"},
		{map[string]float64{"another": 0.043}, "percentiles"},
	} {
		all, rest := Options{Window: time.Hour}, Options{Window: time.Hour, Flagged: map[string]bool{}}
		for service := range maps.Keys(c.flagged) {
			rest.Flagged[service] = true
		}
		failed := Compare(Evidence{Regenerated: Pair{tallyOf(all, nil), tallyOf(all, blur)}, Flagged: c.flagged,
			Unflagged: Pair{tallyOf(rest, nil), tallyOf(rest, blur)}}).Failed()
		if c.fail == "" && failed != nil || c.fail != "" && !slices.Contains(failed, c.fail) {
			t.Errorf("with flags %v, failed %v, want %q", c.flagged, failed, c.fail)
		}
	}
}

func TestProfileMeasuresCatchTheirDamage(t *testing.T) {
	var sent *workload.Profile
	for sent = range generator().Profiles(0, epoch, epoch.Add(10*time.Second)) {
		break
	}
	for want, change := range map[string]func(p *profile.Profile){
		"":               func(*profile.Profile) {},
		"profile_totals": func(p *profile.Profile) { p.Sample[0].Value[0]++ },
		"profile_functions": func(p *profile.Profile) { // 0.2 points of self time go to the caller
			hot := slices.MaxFunc(p.Sample, func(a, b *profile.Sample) int { return cmp.Compare(a.Value[1], b.Value[1]) })
			var moved int64
			for _, s := range p.Sample {
				moved += s.Value[1] / 500
			}
			hot.Value[1] -= moved
			p.Sample = append(p.Sample, &profile.Sample{Location: hot.Location[1:], Value: []int64{0, moved}})
		},
		"profile_overlap": func(p *profile.Profile) { // callers change places, and no function's time changes
			for _, s := range p.Sample[len(p.Sample)/2:] {
				slices.Reverse(s.Location[1:])
			}
		},
	} {
		var whole, damaged Stacks
		p := sent.Build()
		change(p)
		if err := cmp.Or(whole.Add(sent.Build()), damaged.Add(p)); err != nil {
			t.Fatal(err)
		}
		var score ProfileScore
		score.Add("window", "service", &whole, &damaged, 1)
		if got := strings.Join(Compare(Evidence{Profiles: &score}).Failed(), " "); got != want {
			t.Errorf("failed %q, want %q", got, want)
		}
	}
}

func TestOverlapIgnoresTheOrderOfSpans(t *testing.T) {
	at, op := epoch.UnixNano(), span.NewOp("s", "call", span.KindInternal)
	var spans []Span
	// A root, a call, an instant at its start, one within it, and one at its end.
	for i, times := range [][2]int64{{0, 9}, {1, 5}, {1, 1}, {3, 3}, {5, 5}} {
		s := span.Span{ID: uint64(i + 1), Parent: uint64(min(i, 1)), Start: at + times[0], End: at + times[1], Op: op, Resource: span.NewResource(nil)}
		spans = append(spans, Span{Span: s})
	}
	for range 2 {
		tally := NewTally(Options{Window: time.Hour})
		tally.AddTrace(slices.Clone(spans))
		if got := tally.timing.overlapping; got != 2 {
			t.Errorf("%d siblings overlap, want the call and the instant within it", got)
		}
		slices.Reverse(spans)
	}
}

// Two siblings overlap if each starts before the other ends. So few ticks make many ties.
func TestOverlapAgreesWithComparingEveryPair(t *testing.T) {
	rng, at, op := rand.New(rand.NewPCG(1, 2)), epoch.UnixNano(), span.NewOp("s", "call", span.KindInternal)
	for range 2000 {
		spans := []Span{{Span: span.Span{ID: 1, Start: at, End: at + 9, Op: op, Resource: span.NewResource(nil)}}}
		for id := range 2 + rng.Uint64N(4) {
			s := spans[0]
			s.ID, s.Parent, s.Start = id+2, 1, at+rng.Int64N(6)
			s.End = s.Start + rng.Int64N(3)
			spans = append(spans, s)
		}
		var want int64
		for _, a := range spans[1:] {
			if slices.ContainsFunc(spans[1:], func(b Span) bool { return a.ID != b.ID && a.Start < b.End && b.Start < a.End }) {
				want++
			}
		}
		tally := NewTally(Options{Window: time.Hour})
		if tally.AddTrace(spans); tally.timing.overlapping != want {
			t.Fatalf("%d siblings overlap, want %d: %+v", tally.timing.overlapping, want, spans)
		}
	}
}
