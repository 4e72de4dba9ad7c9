package model_test

import (
	"cmp"
	"maps"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/names"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

// serviceAt is a service in the interval that starts at some Unix nanosecond.
type serviceAt struct {
	service string
	start   int64
}

// timelines reads those of all services, and checks that they add up to the model's sums in each window.
func timelines(t *testing.T, m *model.Model) map[serviceAt]model.Counts {
	t.Helper()
	sums, services := map[serviceAt]model.Counts{}, map[string]bool{}
	if err := m.Sums(func(s model.Sum) {
		at := serviceAt{s.Op.Service, s.Window.UnixNano()}
		c := sums[at]
		if c.Spans += s.Count; s.Status == span.StatusError {
			c.Errors += s.Count
		}
		sums[at], services[s.Op.Service] = c, true
	}); err != nil {
		t.Fatal(err)
	}
	all, byWindow := map[serviceAt]model.Counts{}, map[serviceAt]model.Counts{}
	for name := range services {
		s, _ := m.Service(name)
		intervals, err := s.Timeline()
		if err != nil {
			t.Fatal(err)
		}
		for _, in := range intervals {
			at := serviceAt{name, in.Window.UnixNano()}
			c := byWindow[at]
			c.Add(model.Counts{Spans: in.Spans, Errors: in.Errors})
			all[serviceAt{name, in.Start.UnixNano()}], byWindow[at] = in.Counts, c
		}
	}
	if !maps.Equal(sums, byWindow) {
		t.Error("the timelines do not add up to the sums")
	}
	return all
}

// countTrace adds a whole trace to counts, by the rule in the docs and without the model's code.
func countTrace(counts map[serviceAt]model.Counts, spans []span.Span, window time.Duration) {
	byID := map[uint64]*span.Span{}
	for i := range spans {
		byID[spans[i].ID] = &spans[i]
	}
	for _, s := range spans {
		at := serviceAt{s.Op.Service, max(s.End-s.End%int64(window), s.End-s.End%5e9)}
		one := model.Counts{Spans: 1}
		if s.Status == span.StatusError {
			one.Errors = 1
		}
		nested := false
		for p := byID[s.Parent]; p != nil && p.Op.Service == s.Op.Service && !p.Op.Kind.Calls(); p = byID[p.Parent] {
			nested = nested || p.Op.Kind == s.Op.Kind
		}
		if s.Op.Kind.Serves() && !nested {
			one.Requests, one.FailedRequests = 1, one.Errors
		}
		one.Add(counts[at])
		counts[at] = one
	}
}

func TestTimelinesAreExactWhateverElseIsGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		cfg    model.Config
		budget model.Budget
		plain  bool
	}{
		"whole":                   {},
		"windows of 7 s":          {cfg: model.Config{Window: 7 * time.Second}},
		"windows of 1.5 s":        {cfg: model.Config{Window: 1500 * time.Millisecond}},
		"windows of an hour":      {cfg: model.Config{Window: time.Hour}},
		"flat for want of memory": {cfg: model.Config{MemoryBytes: 256 << 10}},
		"at the last step":        {budget: model.Budget{Hard: 1}},
		"plain":                   {plain: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, want := small(workload.Fleet), map[serviceAt]model.Counts{}
			w.SpansPerSecond = 300
			fitters := []*model.Fitter{model.NewFitter(c.cfg), model.NewFitter(c.cfg)}
			for _, f := range fitters {
				f.CountsOnly = func(uint64) bool { return c.plain }
			}
			// The traffic crosses a window's end. Some more is three hours late, and some five minutes early.
			for _, from := range []time.Time{epoch.Add(-8 * time.Second), epoch.Add(-3 * time.Hour), epoch.Add(5 * time.Minute)} {
				for tr := range workload.New(w).Traces(0, from, from.Add(16*time.Second)) {
					fitters[tr.ID[0]%2].AddTrace(tr.ID, tr.Spans)
					countTrace(want, tr.Spans, cmp.Or(c.cfg.Window, time.Minute))
				}
			}
			m, _ := finish(t, c.cfg, c.budget, fitters[0].Seal(), fitters[1].Seal())
			if got := timelines(t, m); !maps.Equal(got, want) {
				t.Errorf("%d intervals differ from the %d that were sent", len(got), len(want))
			}
		})
	}
}

func TestARequestThatTwoLayersTraceCountsOnceInATimeline(t *testing.T) {
	m, _ := fitCalls(t, model.Config{}, []int{3}, func(int) []span.Span { return call("front", "inner") })
	if got, want := timelines(t, m)[serviceAt{"front", epoch.UnixNano()}], (model.Counts{Spans: 6, Errors: 3, Requests: 3}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// X550. A client that only wraps another counts as an internal span, so it does not part two layers of one request.
func TestATimelineHasTheRequestsThatAreNotNested(t *testing.T) {
	at := epoch.UnixNano()
	client := func(id, parent uint64, peer string) span.Span {
		op := span.NewOp("front", "GET", span.KindClient)
		row := span.NewRow(op, []*span.Pair{span.NewPair(span.DimMethod, span.TypeString, "GET"), span.NewPair(span.DimPeer, span.TypeString, peer)})
		return span.Span{ID: id, Parent: parent, Start: at, End: at + 2e6, Op: op, Row: row, Resource: noResource}
	}
	spans := append(call("front", "inner"), client(3, 1, "orders"), client(4, 3, "gateway"))
	spans[1].Parent = 3
	if !model.Nested(slices.Clone(spans), func(int, *span.Row) bool { return false })[1] {
		t.Fatal("the server under the wrapper is not nested")
	}
	m, _ := fitCalls(t, model.Config{}, []int{3}, func(int) []span.Span { return spans })
	if got, want := timelines(t, m)[serviceAt{"front", at}], (model.Counts{Spans: 12, Errors: 3, Requests: 3}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestServicesPastTheCapShareATimeline(t *testing.T) {
	m, _ := fitCalls(t, model.Config{MaxServices: 4}, []int{10}, func(n int) []span.Span { return call(letters(n), "op") })
	if got := timelines(t, m)[serviceAt{names.OtherServices, epoch.UnixNano()}]; got.Spans != 7 || got.Errors != 7 {
		t.Errorf("got %+v", got)
	}
}

func TestATimelineReachesBothEndsOfTime(t *testing.T) {
	ends := []int64{0, 1, math.MaxInt64 - 1, math.MaxInt64}
	m, _ := fitCalls(t, model.Config{}, []int{len(ends)}, func(n int) []span.Span {
		s := call("", "")[:1]
		s[0].Start, s[0].End = ends[n], ends[n]
		return s
	})
	if got := timelines(t, m); len(got) != 2 || got[serviceAt{"front", 0}].Spans != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestAModelOfAnEarlierReleaseSaysThatItHasNoTimelines(t *testing.T) {
	file, err := os.ReadFile("../../test/testdata/frozen-2416ff7/file.model")
	if err != nil {
		t.Fatal(err)
	}
	if m, err := model.Open(file); err != nil || m.HasTimelines() {
		t.Errorf("it has timelines, or does not open: %v", err)
	}
}
