package supply

import (
	"testing"

	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

func TestDroppingAnExemplarThatAnotherRegionChoseTooLeavesALapse(t *testing.T) {
	id := span.TraceID{1}
	piece := byTrace([]exact.Piece{{Trace: id, Kinds: exact.Exemplar, Marks: exact.Follows}, {Trace: id, Kinds: exact.Exemplar}})[id]
	if left, gaps := dropLargest([]exact.Piece{piece}, nil, 1); len(left) != 0 || len(gaps) != 1 {
		t.Errorf("%d pieces are left, with the lapses %v", len(left), gaps)
	}
}
