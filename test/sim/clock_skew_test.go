package sim

import (
	"testing"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/testenv"
)

// setClocks puts the machines' clocks ahead of the true time, and waits.
func setClocks(ahead, wait time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.skew.Store(int64(ahead))
	}
	time.Sleep(wait)
}

func (w *world) requireRegionOnTime() {
	w.t.Helper()
	if s := w.edges[0].edge.Load().Status(); time.Until(s.Time).Abs() > 4*time.Second {
		w.t.Fatalf("at %v, the region has %+v", time.Now(), s.Progress)
	}
}

// requireMarkedDown checks the windows that lie wholly between two times.
func (w *world) requireMarkedDown(off, on time.Time) {
	w.t.Helper()
	windows, within := w.windowsNow(), 0
	length := windows[1].Start.Sub(windows[0].Start)
	for _, each := range windows {
		if each.Start.After(off) && each.Start.Add(length).Before(on) {
			if within++; !each.marked("was down") {
				w.t.Errorf("down from %v to %v: %+v", off, on, each)
			}
		}
	}
	if within == 0 {
		w.t.Error(windows)
	}
}

// restartUnheard has all edges off for a time, and starts them with their clocks ahead and the link cut.
func (w *world) restartUnheard(after, ahead time.Duration) (off, on time.Time) {
	crashAll(w.edges...)
	w.cutLink()
	off = time.Now()
	setClocks(ahead, after, w.edges...)
	on = time.Now()
	for _, m := range w.edges {
		m.start()
	}
	return off, on
}

func TestAVoterThatStartsLateDoesNotMakeARegionFollowADeniedJump(t *testing.T) {
	t.Parallel()
	for _, center := range []witness{denies, cutOff} {
		t.Run(string(center), func(t *testing.T) {
			simulate(t, 69, 3, nil, func(w *world) {
				time.Sleep(40 * time.Second)
				setClocks(20*time.Minute, 40*time.Second, w.edges[1:]...)
				crashAll(w.edges...)
				if center == cutOff {
					w.cutLink()
				}
				time.Sleep(10 * time.Second)
				w.edges[0].start()
				w.edges[1].start()
				time.Sleep(40 * time.Second)
				w.edges[2].start()
				time.Sleep(40 * time.Second)
				w.requireRegionOnTime()
				w.center.heal()
				time.Sleep(40 * time.Second)
				w.requireRegionOnTime()
			})
		})
	}
}

func TestAnOutageIsMarkedThoughJumpedClocksCamePartOfTheWayBackInIt(t *testing.T) {
	simulate(t, 69, 3, nil, func(w *world) {
		time.Sleep(40 * time.Second)
		setClocks(20*time.Minute, 40*time.Second, w.edges...)
		off, on := w.restartUnheard(90*time.Second, 400*time.Second)
		time.Sleep(20 * time.Second)
		w.center.heal()
		time.Sleep(2 * time.Minute)
		w.requireMarkedDown(off, on)
		w.requireRegionOnTime()
	})
}

func TestABlipOfTheCentersClockDoesNotMoveARegionWhoseClocksHaveJumped(t *testing.T) {
	testenv.Long(t)
	simulate(t, 69, 3, nil, func(w *world) {
		time.Sleep(40 * time.Second)
		setClocks(30*time.Minute, time.Minute, w.edges...)
		for _, step := range []struct{ ahead, lasting time.Duration }{
			{20 * time.Minute, 3 * time.Second},
			{30 * time.Minute, 20 * time.Second}, // it agrees with the voters, but not for long
			{20 * time.Minute, time.Minute},
			{time.Hour, time.Minute},
		} {
			setClocks(step.ahead, step.lasting, w.center)
			setClocks(0, 20*time.Second, w.center)
			w.requireRegionOnTime()
		}
	})
}

func TestARegionFollowsItsVotersOnceTheCenterHasComeNearThem(t *testing.T) {
	simulate(t, 69, 3, nil, func(w *world) {
		time.Sleep(40 * time.Second)
		setClocks(5*time.Minute, time.Minute, w.edges...)
		setClocks(5*time.Minute-20*time.Second, time.Minute, w.center)
		if s := w.edges[0].edge.Load().Status(); time.Until(s.Time) < 4*time.Minute {
			w.t.Fatalf("at %v, the region has %+v", time.Now(), s.Progress)
		}
	})
}

func TestWithTheLinkCutNoJumpIsFollowedAndNothingIsRefused(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, jump := range []time.Duration{20 * time.Second, time.Hour, 30 * 24 * time.Hour, -time.Hour} {
		t.Run(jump.String(), func(t *testing.T) {
			simulate(t, 69, 3, nil, func(w *world) {
				time.Sleep(40 * time.Second)
				w.cutLink()
				setClocks(0, 30*time.Second, w.edges...)
				setClocks(jump, 3*time.Minute, w.edges...)
				w.requireRegionOnTime()
				w.oracle.mu.Lock()
				for _, a := range w.oracle.attempts {
					if !a.acked && time.Since(a.end) < 3*time.Minute {
						w.t.Errorf("%s refused at %s", a.to.cfg.Name, a.end.UTC())
					}
				}
				w.oracle.mu.Unlock()
				w.holder(leader.Role).crash()
				time.Sleep(time.Minute)
				for _, m := range w.edges {
					m.start()
				}
				time.Sleep(20 * time.Second)
				w.requireRegionOnTime()
				w.center.heal()
				time.Sleep(time.Minute)
				w.requireRegionOnTime()
				w.settle()
			})
		})
	}
}

// A hypervisor can stop machines so that only their wall clocks show it. Here all clocks leap, as the test's own cannot.
func TestASleepThatOnlyTheCenterCanConfirmIsMarkedAndThenFollowed(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	quietly(t, 69, func(w *world) {
		const slept = 5 * time.Minute
		w.cutLink()
		time.Sleep(30 * time.Second)
		off := time.Now()
		setClocks(slept, 2*time.Minute, append(w.edges[:3:3], w.center)...)
		w.requireRegionOnTime()
		w.center.heal()
		time.Sleep(slept + 2*time.Minute) // the oracle asks only for the windows before its own time
		w.requireMarkedDown(off, off.Add(slept))
		if s := w.edges[0].edge.Load().Status(); (time.Until(s.Time) - slept).Abs() > 4*time.Second {
			w.t.Errorf("at %v, the region has %+v", time.Now(), s.Progress)
		}
	})
}
