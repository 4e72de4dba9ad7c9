package model_test

import (
	"maps"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestOnlyBusyServicesGiveUpValuesInAnOverload(t *testing.T) {
	f, sent := model.NewFitter(model.Config{}), truth{}
	for n := range 20_000 {
		service := "busy"
		if n%10 == 0 {
			service = letters(n % 50)
		}
		spans := []span.Span{root(service, text("tier", letters(n/50%2)))}
		f.AddTrace(traceID(n), spans)
		if sent.add(spans); n%1000 == 0 {
			f.Shed(0, false)
		}
	}
	m, _ := finish(t, model.Config{}, model.Budget{}, f.Seal())
	checkFlags(t, m, sent)
	if got := flagged(m); len(got) != 1 || !slices.Equal(got["busy"], []string{values.GaveUpCounts, model.GaveUpShared}) {
		t.Errorf("flagged %v", got)
	}
	kept, _, _ := m.Values(letters(10))
	if counts, exact := kept.Counts(0, "tier"); !exact || len(counts) != 2 || counts[0].Spans != 200 {
		t.Errorf("a light service has %v, exact: %v", counts, exact)
	}
}

func TestAFloodOfFragmentsKeepsBoundedKeys(t *testing.T) {
	cfg := model.Config{CrossRegion: true, Withhold: true}.Share(1.0 / 64)
	sizes := map[bool]int{}
	for _, shed := range []bool{false, true} {
		f, sent := model.NewFitter(cfg), truth{}
		if shed {
			f.Shed(1<<30, false)
		}
		for n := range 60_000 {
			service := "busy"
			if n%100 == 0 {
				service = "light"
			}
			fragment := call(service, "op")[1:]
			f.AddTrace(traceID(n), fragment)
			sent.add(fragment)
		}
		m, file := finish(t, cfg, model.Budget{}, f.Seal())
		checkFlags(t, m, sent)
		want := map[string][]string{}
		if sizes[shed] = len(file); shed {
			want["busy"] = []string{model.GaveUpCallers, model.GaveUpBands, model.GaveUpCalleeKeys, model.GaveUpShared}
		}
		if got := flagged(m); !maps.EqualFunc(got, want, slices.Equal) {
			t.Errorf("flagged %v, want %v", got, want)
		}
	}
	if sizes[true] > sizes[false]/6 {
		t.Errorf("the model takes %d bytes, and %d with all its keys", sizes[true], sizes[false])
	}
}

// docs/reference/files.md promises this many (R1).
func TestOneFitterHoldsTwentyMillionSpansAsTrees(t *testing.T) {
	testenv.Long(t)
	cfg := model.Config{CrossRegion: true, Withhold: true}
	f := model.NewFitter(cfg)
	var traces [][]span.Span
	for n := range 256 {
		traces = append(traces, bush(letters(n), n, 20))
	}
	for n, spans := 0, 0; spans < 20e6; n++ {
		f.AddTrace(traceID(n), traces[n%len(traces)])
		spans += len(traces[n%len(traces)])
	}
	if m, _ := finish(t, cfg, model.Budget{}, f.Seal()); len(flagged(m)) > 0 {
		t.Errorf("%d services are flagged", len(flagged(m)))
	}
}
