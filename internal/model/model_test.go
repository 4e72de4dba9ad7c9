package model_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/tools/workload"
)

var (
	epoch                  = time.Unix(1_800_000_000, 0)
	trafficFrom, trafficTo = epoch.Add(-3 * time.Second), epoch.Add(7 * time.Second)
)

type key struct {
	window int64
	op     span.Op
	status span.Status
}

// truth is what was sent.
type truth map[key]hist.Histogram

func (t truth) add(spans []span.Span) {
	for _, s := range spans {
		k := key{time.Unix(0, s.End).Truncate(time.Minute).Unix(), *s.Op, s.Status}
		t[k] = t[k].Add(hist.Index(s.Duration()), 1)
	}
}

// shards fits 10 s of a workload, across a window's end, on n shards.
func shards(cfg model.Config, w workload.Config, n int) ([][model.Ranges][]byte, truth) {
	name := fmt.Sprint(cfg, w, n)
	if _, ok := fitted[name]; !ok {
		parts, sent := fitShards(cfg, w, n)
		fitted[name] = func() ([][model.Ranges][]byte, truth) { return slices.Clip(parts), sent }
	}
	return fitted[name]()
}

// fitted lets tests share their inputs, which they must not change.
var fitted = map[string]func() ([][model.Ranges][]byte, truth){}

func fitShards(cfg model.Config, w workload.Config, n int) ([][model.Ranges][]byte, truth) {
	fitters, sent := make([]*model.Fitter, n), truth{}
	for i := range fitters {
		fitters[i] = model.NewFitter(cfg)
	}
	for t := range workload.New(w).Traces(0, trafficFrom, trafficTo) {
		fitters[int(t.ID[0])%n].AddTrace(t.ID, t.Spans)
		sent.add(t.Spans)
	}
	var parts [][model.Ranges][]byte
	for _, f := range fitters {
		parts = append(parts, f.Seal())
	}
	return parts, sent
}

func small(v workload.Variant) workload.Config {
	return workload.Config{Seed: 7, Variant: v, Services: workload.SmallServices, SpansPerSecond: 4000}
}

func finish(t testing.TB, cfg model.Config, budget model.Budget, parts ...[model.Ranges][]byte) (*model.Model, []byte) {
	t.Helper()
	file, err := model.Finish(cfg, budget, parts...)
	if err != nil {
		t.Fatal(err)
	}
	m, err := model.Open(file)
	if err != nil {
		t.Fatal(err)
	}
	return m, file
}

// sums adds up the rows of each operation.
func sums(t testing.TB, m *model.Model) map[key]model.Sum {
	t.Helper()
	got := map[key]model.Sum{}
	if err := m.Sums(func(s model.Sum) {
		k := key{s.Window.Unix(), *s.Op, s.Status}
		s.Count, s.Durations = s.Count+got[k].Count, s.Durations.Merge(got[k].Durations)
		got[k] = s
	}); err != nil {
		t.Fatal(err)
	}
	return got
}

func flagged(m *model.Model) map[string][]string {
	flags := map[string][]string{}
	for _, w := range m.Summary().Windows {
		for _, c := range w.Coarsened {
			flags[c.Service] = c.GaveUp
		}
	}
	return flags
}

func TestSumsAreExactOnAnyNumberOfShards(t *testing.T) {
	for _, variant := range []workload.Variant{workload.Reference, workload.Messy, workload.Hot} {
		for _, n := range []int{1, 7} {
			cfg := model.Config{CrossRegion: true}
			parts, sent := shards(cfg, small(variant), n)
			m, _ := finish(t, cfg, model.Budget{}, parts...)
			got := sums(t, m)
			if !maps.EqualFunc(sent, got, func(h hist.Histogram, s model.Sum) bool {
				return slices.Equal(h, s.Durations) && s.Count == h.Count() && s.Error == model.MinError
			}) {
				t.Errorf("%s on %d shards: the %d sums differ from the %d sent", variant, n, len(got), len(sent))
			}
			if flags := flagged(m); len(flags) > 0 {
				t.Errorf("%s on %d shards: flagged %v", variant, n, flags)
			}
		}
	}
}

func TestEmptyModel(t *testing.T) {
	m, file := finish(t, model.Config{}, model.Budget{Hard: 1 << 20}, model.NewFitter(model.Config{}).Seal())
	if len(sums(t, m)) > 0 || len(m.Summary().Windows) > 0 || len(file) > 200 {
		t.Errorf("%d bytes with summary %+v", len(file), m.Summary())
	}
	if _, err := m.Usage(); err != nil {
		t.Error(err)
	}
}

func TestTheSamePartsGiveTheSameFile(t *testing.T) {
	parts, _ := shards(model.Config{}, small(workload.Messy), 2)
	for _, budget := range []model.Budget{{}, {Hard: 40_000}} {
		_, first := finish(t, model.Config{}, budget, parts...)
		if _, again := finish(t, model.Config{}, budget, parts...); !slices.Equal(first, again) {
			t.Errorf("under %+v, files of %d and %d bytes differ", budget, len(first), len(again))
		}
	}
}

// BenchmarkModel reports the time per span of each stage, attributes included, on 10 s of the reference workload.
func BenchmarkModel(b *testing.B) {
	var traces []*workload.Trace
	spans := 0
	for t := range workload.New(workload.Config{Seed: 1}).Traces(0, trafficFrom, trafficTo) {
		traces, spans = append(traces, t.Clone()), spans+len(t.Spans)
	}
	fit := func() [model.Ranges][]byte {
		f := model.NewFitter(model.Config{CrossRegion: true})
		for _, t := range traces {
			f.AddTrace(t.ID, t.Spans)
		}
		return f.Seal()
	}
	parts := fit()
	for _, stage := range []struct {
		name string
		run  func()
	}{{"fit", func() { fit() }}, {"merge", func() { finish(b, model.Config{}, model.Budget{}, parts) }}} {
		b.Run(stage.name, func(b *testing.B) {
			for b.Loop() {
				stage.run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*spans), "ns/span")
		})
	}
}
