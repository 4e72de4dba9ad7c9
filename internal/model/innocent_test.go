package model_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// wildUnderManyEntries fits calls from 20 entries of "front" to "steady", and to "wild", whose every tree is another shape.
func wildUnderManyEntries(cfg model.Config) [model.Ranges][]byte {
	f, r := model.NewFitter(cfg), rand.New(rand.NewPCG(1, 1))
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
		spans[0].Op = span.NewOp("front", fmt.Sprint("page", string(rune('a'+i/2%20))), span.KindServer)
		f.AddTrace(traceID(i), spans)
	}
	return f.Seal()
}

func TestAnOffenderUnderManyEntriesDoesNotCoarsenItsCaller(t *testing.T) {
	parts := wildUnderManyEntries(model.Config{})
	_, full := finish(t, model.Config{}, model.Budget{}, parts)
	m, _ := finish(t, model.Config{}, model.Budget{Hard: int64(len(full)) / 2}, parts)
	if flags := flagged(m); len(flags) != 1 || flags["wild"] == nil {
		t.Errorf("flagged %v", flags)
	}
}

func TestAnOffenderThatFillsAShardDoesNotCoarsenOthers(t *testing.T) {
	testenv.KnownBug(t, "G10")
	cfg := model.Config{MemoryBytes: 1 << 19}
	m, _ := finish(t, cfg, model.Budget{}, wildUnderManyEntries(cfg))
	if flags := flagged(m); len(flags) != 1 || flags["wild"] == nil {
		t.Errorf("flagged %v", flags)
	}
}
