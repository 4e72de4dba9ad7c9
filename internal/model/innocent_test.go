package model_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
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
	cfg := model.Config{MemoryBytes: 1 << 19}
	m, _ := finish(t, cfg, model.Budget{}, wildUnderManyEntries(cfg))
	if flags := flagged(m); len(flags) != 1 || flags["wild"] == nil {
		t.Errorf("flagged %v", flags)
	}
	whole := 0
	for _, tr := range regenerated(t, m) {
		if len(tr.Spans) == 2 && tr.Spans[1].Op.Service == "steady" && !isMarked(tr) {
			whole++
		}
	}
	if whole != 2000 {
		t.Errorf("%d of the 2000 trees without the offender are whole", whole)
	}
}

// The room that is kept for others has its bound too.
func TestOthersGoFlatOnceTheyFillTheirOwnRoom(t *testing.T) {
	if flags := afterAFlood(t, 15_000); len(flags) != 2 || flags["flood"] == nil || flags["front"] == nil {
		t.Errorf("flagged %v", flags)
	}
}

// These trees take about half of the room.
func TestAnEarlyFloodTakesNoRoomFromOthers(t *testing.T) {
	if flags := afterAFlood(t, 5000); len(flags) != 1 || flags["flood"] == nil {
		t.Errorf("flagged %v", flags)
	}
}

// afterAFlood returns the flags of a window in which one service fills the room for trees, and so many calls of others follow.
func afterAFlood(t *testing.T, calls int) map[string][]string {
	cfg := model.Config{MemoryBytes: 1 << 19}
	f, sent := model.NewFitter(cfg), truth{}
	for i := range 25_000 + calls {
		spans := call("flood", "op")[1:]
		if spans[0].Parent = 0; i >= 25_000 {
			spans = call("steady", "op")
		}
		f.AddTrace(traceID(i), spans)
		sent.add(spans)
	}
	m, _ := finish(t, cfg, model.Budget{}, f.Seal())
	checkFlags(t, m, sent)
	return flagged(m)
}

func regenerated(t *testing.T, m *model.Model) (all []*regen.Trace) {
	t.Helper()
	if err := regen.Traces(t.Context(), []regen.Source{{Model: m}}, regen.Query{}, func(tr *regen.Trace) error {
		all = append(all, tr.Clone())
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return all
}

func isMarked(tr *regen.Trace) bool {
	return slices.ContainsFunc(tr.Spans, func(s regen.Span) bool { return s.Coarsened })
}
