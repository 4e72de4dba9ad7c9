package edge

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
)

func TestBackfillIsPacedAndLiveSpansAreNot(t *testing.T) {
	const nodes = backfillCells / 1000 // so that each takes 1,000 cells
	var f backfill
	first := 0 // of the operations
	now := time.Unix(1_800_000_000, 0)
	send := func(ops int, minutesLate int) error {
		var spans []exacttest.Span
		for op := range ops {
			spans = append(spans, exacttest.Span{ID: 1, Name: fmt.Sprint("op ", first+op), End: now.Add(-time.Duration(minutesLate) * time.Minute)})
		}
		b, err := record.NewParser(nil).Traces(exacttest.Request("shop", spans...))
		if err != nil {
			t.Fatal(err)
		}
		defer b.Release()
		return f.admit(b, now, time.Minute, nodes)
	}
	taken := func(ops int) (windows int) {
		for send(ops, 20+windows) == nil && windows < 1000 {
			windows++
		}
		return windows
	}
	if n := taken(10); n != 100 {
		t.Errorf("a model took %d windows of 10 operations, want 100", n)
	}
	for minutes, what := range map[int]string{0: "live", 14: "late", 20: "backfill in cells that the model has", 3000: "bad-clock"} {
		if err := send(10, minutes); err != nil {
			t.Errorf("%s spans were refused: %v", what, err)
		}
	}
	now = now.Add(time.Minute)
	if n := taken(2000); n != backfillWindows {
		t.Errorf("the next model took %d windows of 2,000 operations, want %d", n, backfillWindows)
	}

	now = now.Add(time.Minute)
	first = 1
	for send(50_000, 20) == nil {
		if first += 50_000; first > 2*backfillWindows*backfillOps {
			t.Fatal("late spans whose names are all new are never refused")
		}
	}
}

// Each request has more cells than a model takes, so this is the slowest that a backfill can go.
func TestAScatteredBackfillEnds(t *testing.T) {
	const nodes, requests = backfillCells / 10, 20
	var f backfill
	began := time.Unix(1_800_000_000, 0)
	for i := range requests {
		var spans []exacttest.Span
		for cell := range 50 {
			spans = append(spans, exacttest.Span{ID: 1, Name: "op", End: began.Add(-time.Duration(20+cell*requests+i) * time.Minute)})
		}
		b, err := record.NewParser(nil).Traces(exacttest.Request("shop", spans...))
		if err != nil {
			t.Fatal(err)
		}
		now := began.Add(time.Duration(i) * time.Minute)
		if i > 0 && f.admit(b, now.Add(-time.Minute), time.Minute, nodes) == nil {
			t.Errorf("request %d was not paced", i)
		}
		if err := f.admit(b, now, time.Minute, nodes); err != nil {
			t.Errorf("request %d was refused by the next model too: %v", i, err)
		}
		b.Release()
	}
}
