package calltree

import (
	"maps"
	"slices"
	"testing"

	"tracefold/internal/span"
)

func forestOf(spans []span.Span) *Forest {
	var f Forest
	f.Build(len(spans), func(i int) *span.Span { return &spans[i] })
	return &f
}

func TestCriticalPathOfAKnownTree(t *testing.T) {
	at := func(id, parent uint64, start, end int64) span.Span {
		return span.Span{ID: id, Parent: parent, Start: start, End: end, Op: span.NewOp("s", "op", span.KindInternal)}
	}
	f := forestOf([]span.Span{
		at(1, 0, 0, 100),
		at(2, 1, 10, 30), // first stage
		at(3, 1, 40, 70), // in parallel with 4, and over sooner
		at(4, 1, 45, 90),
		at(5, 4, 80, 200),  // outlives its parent
		at(6, 1, 150, 160), // wholly after its parent
	})
	got := map[uint64]int64{}
	f.CriticalPath(0, func(i int32, nanos int64) { got[f.spans[i].ID] += nanos })
	if want := map[uint64]int64{1: 35, 2: 20, 4: 35, 5: 10}; !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestForestOfFlawedSpans(t *testing.T) {
	at := func(id, parent uint64, start int64, kind span.Kind) span.Span {
		return span.Span{ID: id, Parent: parent, Start: start, Op: span.NewOp("s", "op", kind)}
	}
	f := forestOf([]span.Span{
		at(2, 1, 3, span.KindInternal), at(1, 0, 2, span.KindServer), at(1, 0, 1, span.KindClient), // a shared id
		at(3, 4, 5, span.KindInternal), at(4, 3, 4, span.KindInternal), // a cycle
		at(5, 5, 6, span.KindInternal), // its own parent
		at(6, 9, 7, span.KindInternal), // an orphan
	})
	if want := []int32{1, 2, -1, 4, -1, -1, -1}; !slices.Equal(f.parent, want) || len(f.order) != len(want) {
		t.Errorf("parents are %v, want %v; order %v", f.parent, want, f.order)
	}
}
