package sim

import (
	"slices"
	"testing"
	"time"
)

// withCenter adds the center to machines whose clocks step. Nothing then tells that from a sleep.
func (w *world) withCenter(machines []*machine) []*machine {
	return append(slices.Clip(machines), w.center)
}

func recoversFromClockStep(t *testing.T, step, lasting time.Duration, whose func(*world) []*machine) {
	quietly(t, 64, func(w *world) {
		stepClocks(whose(w), step, lasting)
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
	whose := func(w *world) []*machine { return w.withCenter(w.majority(nil)) }
	recoversFromClockStep(t, time.Hour, 30*time.Second, whose)
	recoversFromClockStep(t, 30*24*time.Hour, 80*time.Second, whose)
}

func TestARegionRecoversFromALongClockStepWithinThreeMinutes(t *testing.T) {
	t.Parallel()
	recoversFromClockStep(t, time.Hour, 2*time.Minute, func(w *world) []*machine { return w.majority(nil) })
}

// Once the center has spoken, the region needs it no more, even across a power loss.
func TestAClockStepThatTheCenterDeniesIsNotFollowed(t *testing.T) {
	simulate(t, 69, 3, nil, func(w *world) {
		step := func(by time.Duration, machines ...*machine) {
			for _, m := range machines {
				m.skew.Store(int64(by))
			}
		}
		requireAhead := func(by time.Duration) {
			w.t.Helper()
			time.Sleep(40 * time.Second)
			if s := w.edges[0].edge.Load().Status(); (time.Until(s.Time) - by).Abs() > 3*time.Second {
				w.t.Fatalf("at %v, the region should be %v ahead: %+v", time.Now(), by, s.Progress)
			}
		}
		requireAhead(0)
		step(time.Hour, w.edges...)
		requireAhead(0)
		step(time.Minute, w.edges...)
		requireAhead(0)
		if windows := w.windowsNow(); marked(windows[1:], "") > 0 {
			w.t.Error(windows)
		}
		w.cutLink()
		crashAll(w.edges...)
		time.Sleep(10 * time.Second)
		for _, m := range w.edges {
			m.start()
		}
		requireAhead(0)
		w.center.heal()
		step(time.Minute, w.center)
		requireAhead(time.Minute)
	})
}

func TestClocksThatStayAheadAreFollowedWithinThreeMinutes(t *testing.T) {
	t.Parallel()
	quietly(t, 64, func(w *world) {
		const step = 5 * time.Hour
		for _, m := range w.withCenter(w.edges) {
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
