package leader

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/cut"
)

func TestLeavingOutCutsDelaysNoSeal(t *testing.T) {
	schedule := cut.Schedule{Window: 15 * time.Second, Grace: 6 * time.Second}
	at := func(second int) int64 { return int64(time.Duration(second)*time.Second + 10*time.Millisecond) }
	last, made := &cut.Cut{Time: at(150)}, []int{}
	for second := 151; second <= 165; second++ {
		if c := (&cut.Cut{Since: last.Time, Time: at(second)}); !canWait(last, schedule, c) {
			last, made = c, append(made, second-150)
		}
	}
	if want := []int{2, 3, 5, 6, 8, 10, 12, 14, 15}; !slices.Equal(made, want) {
		t.Errorf("cuts at seconds %v of the window, want %v", made, want)
	}
	if canWait(last, schedule, &cut.Cut{Since: last.Time, Time: at(166), Pushback: "the spool is full"}) {
		t.Error("push-back was put off")
	}
}
