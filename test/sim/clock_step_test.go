package sim

import (
	"slices"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

// witness is what the center can tell of a step of the edges' clocks.
type witness string

const (
	denies   witness = "the center denies it"
	stepsToo witness = "the center steps too"
	cutOff   witness = "the link is cut"
	down     witness = "the center is down"
)

func withEachWitness(t *testing.T, test func(*testing.T, witness)) {
	t.Parallel()
	for _, center := range []witness{denies, stepsToo, cutOff, down} {
		t.Run(string(center), func(t *testing.T) { test(t, center) })
	}
}

// during makes the center such a witness while step runs, which gets the machines whose clocks it is to set.
func (center witness) during(w *world, edges []*machine, step func([]*machine)) {
	switch center {
	case denies:
	case stepsToo:
		edges = append(slices.Clip(edges), w.center)
	case cutOff:
		w.cutLink()
	case down:
		w.center.crash()
	}
	step(edges)
	w.center.heal()
	w.center.start()
}

func recoversFromClockStep(t *testing.T, step, lasting time.Duration, center witness) {
	quietly(t, 64, func(w *world) {
		center.during(w, w.majority(nil), func(machines []*machine) { stepClocks(machines, step, lasting) })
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
	testenv.Long(t)
	withEachWitness(t, func(t *testing.T, center witness) {
		t.Parallel()
		recoversFromClockStep(t, time.Hour, 30*time.Second, center)
		recoversFromClockStep(t, 30*24*time.Hour, 80*time.Second, center)
	})
}

func TestARegionRecoversFromALongClockStepWithinThreeMinutes(t *testing.T) {
	t.Parallel()
	for _, center := range []witness{denies, cutOff, down} {
		t.Run(string(center), func(t *testing.T) {
			t.Parallel()
			recoversFromClockStep(t, time.Hour, 2*time.Minute, center)
		})
	}
}

// Once the center has spoken, the region needs it no more, even across a power loss.
func TestAClockStepThatTheCenterDeniesIsNotFollowed(t *testing.T) {
	t.Parallel()
	t.Run("link cut", func(t *testing.T) { restartAfterADeniedStep(t, true) })
	t.Run("link up", func(t *testing.T) { restartAfterADeniedStep(t, false) })
}

func restartAfterADeniedStep(t *testing.T, linkCut bool) {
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
		crashAll(w.edges...)
		if linkCut {
			w.cutLink() // only now, as a crash heals a machine's links
		}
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

func TestPuttingOneClockRightDoesNotMakeARegionFollowTheOthers(t *testing.T) {
	simulate(t, 69, 3, nil, func(w *world) {
		requireOnTime := func() {
			w.t.Helper()
			time.Sleep(time.Minute)
			if s := w.edges[0].edge.Load().Status(); time.Until(s.Time).Abs() > 3*time.Second {
				w.t.Fatalf("at %v, the region has %+v", time.Now(), s.Progress)
			}
		}
		requireOnTime()
		for i, m := range w.edges {
			m.skew.Store(int64(20*time.Minute + time.Duration(i)*5*time.Second))
		}
		requireOnTime()
		w.cutLink()
		time.Sleep(20 * time.Second)
		w.edges[2].skew.Store(0) // which takes the median back by 5 s
		requireOnTime()
		w.center.heal()
		w.edges[0].skew.Store(0)
		requireOnTime()
	})
}

func TestARegionKeepsItsTimeWhileJumpedClocksAreSlewedBack(t *testing.T) {
	simulate(t, 69, 3, nil, func(w *world) {
		set := func(ahead, lasting time.Duration) {
			for _, m := range w.edges {
				m.skew.Store(int64(max(ahead, 0)))
			}
			time.Sleep(lasting)
		}
		set(0, 40*time.Second)
		set(40*time.Second, 40*time.Second)
		for ahead := 40 * time.Second; ahead > -10*time.Second; ahead -= time.Second {
			set(ahead, 5*time.Second)
			if s := w.edges[0].edge.Load().Status(); time.Until(s.Time).Abs() > 4*time.Second {
				w.t.Fatalf("at %v, with its clocks %v ahead, the region has %+v", time.Now(), ahead, s.Progress)
			}
		}
		if windows := w.windowsNow(); marked(windows[1:], "") > 0 {
			w.t.Error(windows)
		}
	})
}

func TestClocksThatStayAheadAreFollowedWithinThreeMinutesOnlyIfTheCentersAre(t *testing.T) {
	withEachWitness(t, func(t *testing.T, center witness) {
		t.Parallel()
		quietly(t, 64, func(w *world) {
			const step = 5 * time.Hour
			want := step
			if center != stepsToo {
				want = 0
			}
			center.during(w, w.edges, func(machines []*machine) {
				for _, m := range machines {
					m.skew.Store(int64(step))
				}
				time.Sleep(2 * time.Minute)
				if s := w.edges[0].edge.Load().Status(); (time.Until(s.Time)-want).Abs() > time.Minute || s.Stalled != "" {
					w.t.Errorf("%+v", s.Progress)
				}
			})
		})
	})
}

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

// After a restart, nothing in the region tells clocks that are still ahead from ones that were put right.
func TestAnOutageIsMarkedThoughJumpedClocksWerePutRightInIt(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, jump := range []time.Duration{30 * time.Second, 90 * time.Second, time.Hour} {
		t.Run(jump.String(), func(t *testing.T) {
			simulate(t, 69, 3, nil, func(w *world) {
				time.Sleep(40 * time.Second)
				for _, m := range w.edges {
					m.skew.Store(int64(jump))
				}
				time.Sleep(40 * time.Second)
				crashAll(w.edges...)
				w.cutLink()
				off := time.Now()
				time.Sleep(time.Minute)
				on := time.Now()
				for _, m := range w.edges {
					m.skew.Store(0)
					m.start()
				}
				time.Sleep(2 * time.Minute)
				w.center.heal()
				time.Sleep(time.Minute)
				windows, down := w.windowsNow(), 0
				length := windows[1].Start.Sub(windows[0].Start)
				for _, each := range windows {
					switch marked := each.marked("was down"); {
					case each.Start.After(off) && each.Start.Add(length).Before(on):
						if down++; !marked {
							w.t.Errorf("down from %v to %v: %+v", off, on, each)
						}
					case marked && each.Start.After(on.Add(20*time.Second)):
						w.t.Errorf("up from %v: %+v", on, each)
					}
				}
				if down == 0 {
					w.t.Error(windows)
				}
			})
		})
	}
}

func TestAStepOfTheCentersClockDoesNotMoveARegionWhoseClocksHaveJumped(t *testing.T) {
	testenv.Long(t)
	simulate(t, 69, 3, nil, func(w *world) {
		set := func(ahead, lasting time.Duration, machines ...*machine) {
			for _, m := range machines {
				m.skew.Store(int64(ahead))
			}
			time.Sleep(lasting)
		}
		requireOnTime := func() {
			w.t.Helper()
			if s := w.edges[0].edge.Load().Status(); time.Until(s.Time).Abs() > 4*time.Second {
				w.t.Fatalf("at %v, the region has %+v", time.Now(), s.Progress)
			}
		}
		time.Sleep(40 * time.Second)
		set(time.Hour, 40*time.Second, w.edges...)
		for _, ahead := range []time.Duration{100 * time.Second, 0, -100 * time.Second, 0} {
			set(ahead, 45*time.Second, w.center)
			requireOnTime()
		}
		w.cutLink() // what is slewed meanwhile is no step of the center's
		for slewed := range time.Duration(12) {
			set(time.Hour-slewed*time.Second, 10*time.Second, w.edges...)
		}
		w.center.heal()
		time.Sleep(time.Minute)
		requireOnTime()
	})
}
