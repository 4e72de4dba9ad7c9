package sim

import (
	"testing"
	"time"
)

func recoversFromClockStep(t *testing.T, step, lasting time.Duration) {
	quietly(t, 64, func(w *world) {
		stepClocks(w.majority(nil), step, lasting)
		time.Sleep(3 * time.Minute)
		s := spanAt(1, time.Now().Add(time.Minute))
		time.Sleep(time.Minute)
		w.oracle.add(s)
		time.Sleep(3 * time.Minute)
		if win := w.windowAt(s.end); win.Spans != 1 || win.marked("") {
			w.t.Errorf("the clocks were right for four minutes before the one span of %+v", win)
		}
	})
}

func TestARegionRecoversFromAClockStepWithinThreeMinutes(t *testing.T) {
	t.Parallel()
	recoversFromClockStep(t, time.Hour, 30*time.Second)
	recoversFromClockStep(t, 30*24*time.Hour, 80*time.Second)
}

func TestClocksThatStayAheadAreFollowedWithinThreeMinutes(t *testing.T) {
	t.Parallel()
	quietly(t, 64, func(w *world) {
		const step = 5 * time.Hour
		for _, m := range w.edges {
			m.skew.Store(int64(step))
		}
		time.Sleep(2 * time.Minute)
		if s := w.edges[0].edge.Load().Status(); time.Until(s.Time) < step-time.Minute || s.Stalled != "" {
			w.t.Errorf("%+v", s.Progress)
		}
	})
}

// The step back is followed, and the region's time falls behind by little. To undo it is no jump ahead of that.
func TestUndoingAStepBackRefusesNothing(t *testing.T) {
	simulate(t, 66, 3, minuteWindows, func(w *world) {
		time.Sleep(2 * time.Minute)
		stepClocks(w.majority(nil), -time.Hour, time.Minute)
		for range 60 {
			if time.Sleep(time.Second); w.edges[0].edge.Load().Ready(t.Context()) != nil {
				w.t.Fatal("it is not ready")
			}
		}
	})
}
