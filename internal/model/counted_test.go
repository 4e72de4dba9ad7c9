package model_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/model"
	calls "tracefold/internal/model/call"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/span/record"
	"tracefold/internal/tools/workload"
)

// facts is what a model says, as text. exact is what counting keeps, and calls is what only whole traces give.
type facts struct {
	exact, calls         map[string]string
	guessed, sentGuessed []string
}

func factsOf(t *testing.T, m *model.Model) facts {
	t.Helper()
	tally, err := m.Tally(new(scratch.File))
	if err != nil {
		t.Fatal(err)
	}
	f, a, sent := facts{exact: map[string]string{}, calls: map[string]string{}}, &model.Adder{Tally: tally}, map[string]hist.Histogram{}
	name := func(e model.End) string {
		if e.Row == nil {
			return "nobody"
		}
		name := fmt.Sprint(e.Row.Op.Service, e.Row.Op.Name, e.Row.Op.Kind, e.Status, e.Window.Unix(), e.Row.Unknown)
		for _, p := range e.Row.Dimensions {
			if p.Key != span.DimNested || e.Row.Op.Kind.Serves() { // what a shard finds of a client bears only on calls
				name += " " + p.Key + "=" + p.Value
			}
		}
		return name
	}
	for _, s := range tally.Services {
		a.Add(s, func(sum model.Sum) {
			own := name(model.End{Row: sum.Row, Status: sum.Status, Window: sum.Window})
			a.SplitRoots(&sum, func(part *model.Sum, roots bool) {
				key := fmt.Sprint(own, part.Nested, roots)
				sent[key] = sent[key].Merge(part.Durations)
			})
			if sum.Coarsened {
				f.guessed = append(f.guessed, own)
			}
		}, func(e model.Edge) {
			f.calls[fmt.Sprint(name(e.From), name(e.To), e.Failed, e.Orphan)] = fmt.Sprint(e.Count, e.Durations)
		})
		a.AddLabelled(s, func(l *model.Labelled) {
			if own := l.Label & (calls.Sent | calls.Polled); own != 0 {
				key := fmt.Sprint("sent ", name(l.End), l.Label&(own|calls.Inside))
				if sent[key] = sent[key].Merge(l.Durations); l.Coarsened {
					f.sentGuessed = append(f.sentGuessed, key)
				}
			}
			if l.Label&(calls.FromParent|calls.FromUnseen) != 0 {
				f.calls[fmt.Sprint("received ", name(l.End), l.Label, l.Parent != nil && l.Parent.Op.Service == "")] += fmt.Sprint(l.Count, " ")
			}
		})
		intervals, err := s.Timeline()
		f.exact["timeline "+s.Name] = fmt.Sprint(intervals, err)
	}
	for key, h := range sent {
		f.exact[key] = fmt.Sprint(h)
	}
	return f
}

func requireEqual(t *testing.T, what string, got, want map[string]string) {
	t.Helper()
	for _, key := range slices.Concat(slices.Sorted(maps.Keys(want)), slices.Sorted(maps.Keys(got))) {
		if got[key] != want[key] {
			t.Fatalf("%s: %s is %q, and should be %q", what, key, got[key], want[key])
		}
	}
}

func TestCountedTracesKeepTheirCountsAndInventNothing(t *testing.T) {
	for _, variant := range []workload.Variant{workload.Fleet, workload.Messy} {
		for _, ranks := range []int{200, record.Ranks} {
			cfg, w := model.Config{CrossRegion: true}, small(variant)
			w.Regions, w.SpansPerSecond = 3, 2000
			all, kept, mixed := model.NewFitter(cfg), model.NewFitter(cfg), [2]*model.Fitter{model.NewFitter(cfg), model.NewFitter(cfg)}
			var taken model.Totals
			var counted uint64
			sent := truth{}
			for trace := range workload.New(w).Traces(0, trafficFrom, trafficTo) {
				all.AddTrace(trace.ID, trace.Spans)
				if sent.add(trace.Spans); record.Rank(trace.ID) < ranks {
					mixed[trace.ID[0]%2].CountTrace(trace.ID, trace.Spans)
					counted += uint64(len(trace.Spans))
				} else {
					mixed[trace.ID[0]%2].AddTrace(trace.ID, trace.Spans)
					kept.AddTrace(trace.ID, trace.Spans)
				}
				for _, s := range trace.Spans {
					if taken.Spans++; s.Status == span.StatusError {
						taken.Errors++
					}
				}
			}
			m, file := finish(t, cfg, model.Budget{}, mixed[0].Seal(), mixed[1].Seal())
			if err := model.Check(file, taken, model.Whole); err != nil {
				t.Fatal(err)
			}
			ofAll, _ := finish(t, cfg, model.Budget{}, all.Seal())
			ofKept, _ := finish(t, cfg, model.Budget{}, kept.Seal())
			got, what := factsOf(t, m), fmt.Sprint(variant, " at ", ranks)
			requireEqual(t, what, got.exact, factsOf(t, ofAll).exact)
			requireEqual(t, what, got.calls, factsOf(t, ofKept).calls)
			if len(got.guessed) > 0 {
				t.Errorf("%s: the sums of %v are flagged", what, got.guessed)
			}
			var said uint64
			for _, window := range m.Summary().Windows {
				for _, c := range window.Coarsened {
					if said += c.CountedOnly; !slices.Equal(c.GaveUp, []string{model.GaveUpWholeTraces}) {
						t.Errorf("%s: %+v", what, c)
					}
				}
			}
			if said != counted {
				t.Errorf("%s: it says that %d spans were only counted, and %d were", what, said, counted)
			}
			requireHonestTraces(t, m, sent, counted)
		}
	}
}

// requireHonestTraces holds a model's regenerated spans to what was sent, of which so many were only counted.
func requireHonestTraces(t *testing.T, m *model.Model, sent truth, counted uint64) {
	t.Helper()
	got, sources := truth{}, []regen.Source{{Region: "r1", Model: m}}
	err := regen.Traces(t.Context(), sources, regen.Query{}, func(trace *regen.Trace) error {
		for _, s := range trace.Spans {
			again := s.Span
			if again.Derive(); s.CountedOnly != trace.Spans[0].CountedOnly || s.CountedOnly && (s.Fragment || !s.Coarsened || s.Op.Service != trace.Spans[0].Op.Service) {
				return fmt.Errorf("a span of %v is %+v", s.Op, s)
			}
			for _, key := range []string{span.DimEnvironment, span.DimVersion, span.DimHTTPStatus, span.DimPeer} {
				if s.CountedOnly && again.Row.Value(key) != s.Row.Value(key) {
					return fmt.Errorf("a span of %v has %q for %s, and its row %q", s.Op, again.Row.Value(key), key, s.Row.Value(key))
				}
			}
			if got.add([]span.Span{s.Span}); s.CountedOnly {
				counted--
			}
		}
		return nil
	})
	if err != nil || counted != 0 {
		t.Fatalf("%d counted spans were not regenerated as such: %v", int64(counted), err)
	}
	for k, want := range sent {
		if got[k].Count() != want.Count() {
			t.Fatalf("%v has %d regenerated spans, of %d", k, got[k].Count(), want.Count())
		}
	}
	err = regen.Traces(t.Context(), sources, regen.Query{Limit: 10_000}, func(trace *regen.Trace) error {
		if trace.Spans[0].CountedOnly {
			return fmt.Errorf("a search found a span of %v that was only counted", trace.Spans[0].Op)
		}
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestCountedSpansAreNestedAsWholeOnesAreOrElseFlagged(t *testing.T) {
	cfg := model.Config{CrossRegion: true}
	whole, counted, torn := model.NewFitter(cfg), model.NewFitter(cfg), model.NewFitter(cfg)
	for n := range 100 {
		spans := underGateway(n)
		retry := spans[len(spans)-2-(n+1)%2] // under the call to stock
		retry.ID, retry.Parent, retry.End = 1<<40, retry.ID, retry.Start+int64(n)*1e5
		spans = append(spans, retry)
		whole.AddTrace(traceID(n), spans)
		counted.CountTrace(traceID(n), spans)
		if n == 0 {
			spans = slices.DeleteFunc(spans, func(s span.Span) bool { return s.Op.Name == "filter" })
		}
		torn.CountTrace(traceID(n), spans)
	}
	var all [3]facts
	for i, f := range []*model.Fitter{whole, counted, torn} {
		m, _ := finish(t, cfg, model.Budget{}, f.Seal())
		all[i] = factsOf(t, m)
	}
	requireEqual(t, "nested spans", all[1].exact, all[0].exact)
	if len(all[1].calls)+len(all[1].guessed)+len(all[2].calls) > 0 || len(all[2].guessed) != 1 || all[2].guessed[0][:len("ordersPlace")] != "ordersPlace" {
		t.Errorf("with all parents: %v and %v; with one missing: %v and %v", all[1].calls, all[1].guessed, all[2].calls, all[2].guessed)
	}
}

// W504: a seal has parted all attempts from their wrappers, so the model has nothing to show that they are nested.
func TestCountedCallsThatAllLackTheirAncestorsAreFlagged(t *testing.T) {
	for withParents, flagged := range map[int]int{0: 1, 1: 0} {
		f, end, resource := model.NewFitter(model.Config{}), trafficFrom.UnixNano()+1e9, span.NewResource(nil)
		for n := range 50 {
			spans := []span.Span{
				{ID: 2, Parent: 1, Start: end - 1e6, End: end, Op: span.NewOp("shop", "attempt", span.KindClient), Resource: resource},
				{ID: 1, Start: end - 2e6, End: end, Op: span.NewOp("shop", "pay", span.KindServer), Resource: resource},
			}
			if n >= withParents {
				spans = spans[:1]
			}
			f.CountTrace(traceID(n), spans)
		}
		m, _ := finish(t, model.Config{}, model.Budget{}, f.Seal())
		if got := factsOf(t, m).sentGuessed; len(got) != flagged {
			t.Errorf("with %d parents, %v are flagged", withParents, got)
		}
	}
}

// These do not fit the table's slots, or overflow one.
func TestCountedSpansOfManyWindowsOrOfOneBucketAreExact(t *testing.T) {
	f, sent, op := model.NewFitter(model.Config{}), truth{}, span.NewOp("shop", "op", span.KindServer)
	for n := range 140_000 {
		end := trafficFrom.Add(-time.Duration(max(200-n, 0)) * time.Minute).UnixNano()
		spans := []span.Span{{ID: 1, Parent: uint64(n % 200 / 199), Start: end - 1e6, End: end, Op: op, Resource: span.NewResource(nil)}}
		f.CountTrace(traceID(n), spans)
		sent.add(spans)
	}
	m, _ := finish(t, model.Config{}, model.Budget{}, f.Seal())
	got := sums(t, m)
	for k, want := range sent {
		if got[k].Count != want.Count() || len(got) != len(sent) {
			t.Fatalf("%v has %d spans, of %d", k, got[k].Count, want.Count())
		}
	}
}

func TestOnlyTheWindowsWithCountedSpansAreFlagged(t *testing.T) {
	f, op := model.NewFitter(model.Config{}), span.NewOp("shop", "op", span.KindServer)
	for n, add := range []func(span.TraceID, []span.Span){f.CountTrace, func(id span.TraceID, spans []span.Span) { f.AddTrace(id, spans) }} {
		end := trafficFrom.Add(time.Duration(n) * time.Minute).UnixNano()
		add(traceID(n), []span.Span{{ID: 1, Start: end - 1e6, End: end, Op: op, Resource: span.NewResource(nil)}})
	}
	m, _ := finish(t, model.Config{}, model.Budget{}, f.Seal())
	if windows := m.Summary().Windows; len(windows) != 2 || len(windows[0].Coarsened) != 1 || len(windows[1].Coarsened) != 0 {
		t.Errorf("%+v", windows)
	}
}
