package regen_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// keepBusy passes so many other traces through a shard, in windows that nobody reads, and returns the Fitter that follows.
func keepBusy(f *model.Fitter, n int, s span.Span) *model.Fitter {
	for i := range n {
		if i%2000 == 0 {
			f = f.Next()
		}
		id := span.TraceID{2}
		binary.BigEndian.PutUint64(id[8:], uint64(i))
		f.AddTrace(id, []span.Span{s})
	}
	return f.Next()
}

func TestABusyShardStillKnowsWhichParentsAreWanted(t *testing.T) {
	job, step := sp("job", 0, 1, 0, 0, 90), sp("step", 0, 2, 1, 10, 20)
	first := model.NewFitter(model.Config{CrossRegion: true, MemoryBytes: 2 << 20})
	first.SetTime(step.End)
	first.AddTrace(span.TraceID{1}, []span.Span{step})
	last := keepBusy(first, 20_000, sp("request", span.KindServer, 1, 9, 0, 1))
	last.SetTime(step.End + int64(14*time.Minute))
	last.AddTrace(span.TraceID{1}, []span.Span{job})
	sources := []regen.Source{seal(t, "r1", first, model.Budget{}), seal(t, "r1", last, model.Budget{})}
	if got := outline(traces(t, sources, regen.Query{})); got != ">job job>step" {
		t.Error(got)
	}
}

func TestAChildWhoseParentMayBeForgottenFlagsItsService(t *testing.T) {
	job, step, later := sp("job", 0, 1, 0, 0, 90), sp("step", 0, 2, 1, 10, 20), sp("step", 0, 2, 7, 10_000, 20_000)
	for name, c := range map[string]struct {
		others  int
		child   span.Span
		flagged bool
	}{"remembered": {100, step, false}, "forgotten": {20_000, step, true}, "a child that is on time": {20_000, later, false}} {
		f := model.NewFitter(model.Config{CrossRegion: true, MemoryBytes: 2 << 20})
		f.SetTime(job.End + 1e9)
		f.AddTrace(span.TraceID{1}, []span.Span{job})
		f = keepBusy(f, c.others, sp("request", span.KindServer, 1, 0, 0, 1))
		f.AddTrace(span.TraceID{1}, []span.Span{c.child})
		flags := seal(t, "r1", f, model.Budget{}).Model.Summary().Windows[0].Coarsened
		if flagged := len(flags) == 1 && slices.Equal(flags[0].GaveUp, []string{model.GaveUpJoins}); flagged != c.flagged {
			t.Errorf("%s: %v", name, flags)
		}
	}
}

func TestALateChildIsNotTakenForThatOfALikeID(t *testing.T) {
	var a, b uint64 // their words agree in the low 32 bits
	for seen := map[uint32]uint64{}; a == 0; {
		b++
		word := uint32(stitch.Word(b, false))
		a, seen[word] = seen[word], b
	}
	first := model.NewFitter(model.Config{})
	first.AddTrace(span.TraceID{1}, []span.Span{sp("stranger", 0, a, 0, 0, 90)})
	next := first.Next()
	next.AddTrace(span.TraceID{1}, []span.Span{sp("child", 0, 1<<40, b, 10, 20)})
	sources := []regen.Source{seal(t, "r1", first, model.Budget{}), seal(t, "r1", next, model.Budget{})}
	if got := outline(traces(t, sources, regen.Query{})); got != ">stranger | ?>child" {
		t.Error(got)
	}
}
