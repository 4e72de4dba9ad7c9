package leader

import (
	"testing"
	"time"

	"tracefold/internal/edge/position"
)

func TestEachWindowOfAnOutageHasItsOwnMark(t *testing.T) {
	entries := idleEntries(position.Schedule{Window: time.Minute}, []int64{0, int64(time.Minute), int64(time.Hour)}, nil, time.Time{})
	for _, w := range entries {
		if len(w.Notes) != 1 || !w.Notes[0].From.Equal(w.Start) || !w.Notes[0].To.Equal(w.Start.Add(time.Minute)) {
			t.Errorf("the window of %s has the notes %+v", w.Start, w.Notes)
		}
	}
}
