package model_test

import (
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestOneFitterHoldsTwentyMillionSpansAsTrees(t *testing.T) {
	testenv.Long(t)
	testenv.KnownBug(t, "R1", `\d+ services are flagged`)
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
