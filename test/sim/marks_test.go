package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

func defaultWindows(c *config.Node) { c.Window, c.Grace = config.DefaultWindow, config.DefaultGrace }

func mendDisks(machines ...*machine) {
	for _, m := range machines {
		m.disk.SetFault(nil)
	}
}

// isolateAll cuts every edge off from every other for a while, so that none can store or agree.
func (w *world) isolateAll(d time.Duration) {
	for _, m := range w.edges {
		m.isolate()
	}
	time.Sleep(d)
	for _, m := range w.edges {
		m.heal()
	}
}

// stepClocks sets clocks wrong for a while.
func stepClocks(machines []*machine, by, lasting time.Duration) {
	for _, m := range machines {
		m.skew.Store(int64(by))
	}
	time.Sleep(lasting)
	for _, m := range machines {
		m.skew.Store(0)
	}
}

// spanAt returns a trace of one span, which no other sender has.
func spanAt(n int, end time.Time) *sentSpan {
	return &sentSpan{trace: 1<<40 + uint64(n), id: 1, name: "single", start: end, end: end}
}

func (w *world) windowAt(t time.Time) window {
	windows := w.windowsNow()
	return windows[slices.IndexFunc(windows, func(win window) bool { return win.Start.Add(w.cfg.Window).After(t) })]
}

// The last three nodes take late spans, and die before a cut has them.
func TestLateSpansOnAbsentNodesMarkTheirOwnWindows(t *testing.T) {
	testenv.Long(t)
	simulate(t, 20, 6, nil, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		refuseWrites("segments/", stay...)
		time.Sleep(2 * time.Minute)
		old := time.Now().Add(-90 * time.Second)
		w.oracle.add(spanAt(1, old))
		crashAll(gone...)
		mendDisks(stay...)
		time.Sleep(90 * time.Second)
		if win := w.windowAt(old); !win.marked("away") {
			w.t.Errorf("%+v lacks a span", win)
		}
		w.settle()
	})
}

// The first case is what a mix of faults on real processes found, with the seed 51877.
func TestShortOutagesAreMarked(t *testing.T) {
	t.Parallel()
	outages := map[string]func(*world, time.Duration){
		"most voters die, and the other nodes cannot store": func(w *world, d time.Duration) {
			crashAll(w.edges[:2]...)
			refuseWrites("segments/", w.edges[2])
			time.Sleep(d)
			mendDisks(w.edges[2])
			w.edges[0].start()
			w.edges[1].start()
		},
		"every node is cut off": (*world).isolateAll,
	}
	for name, outage := range outages {
		for _, d := range []time.Duration{4 * time.Second, 9 * time.Second, 14 * time.Second} {
			t.Run(fmt.Sprint(name, "/", d), func(t *testing.T) {
				simulate(t, uint64(d), 4, nil, func(w *world) {
					time.Sleep(40 * time.Second)
					middle := time.Now().Add(d / 2)
					outage(w, d)
					if windows := w.settle(); !w.windowAt(middle).marked("down") || marked(windows[1:], "") > 3 {
						w.t.Error(windows)
					}
				})
			})
		}
	}
}

func TestFailingWritesAreAnOutageThatStopsTheHorizon(t *testing.T) {
	testenv.Long(t)
	simulate(t, 21, 3, minuteWindows, func(w *world) {
		time.Sleep(3 * time.Minute)
		w.oracle.finish()
		w.oracle.senders.Wait()
		refuseWrites("segments/", w.edges[1:]...)
		time.Sleep(spool.Horizon + 7*time.Minute)
		for _, m := range w.edges {
			if m.edge.Load().Ready(w.t.Context()) == nil {
				w.t.Errorf("%s cannot store, but is ready", m.cfg.Name)
			}
		}
		mendDisks(w.edges...)
		w.oracle.resend(w.oracle.recent(time.Hour))
		if n := marked(w.settle(), "down for 60 s"); n < 21 || n > 22 {
			w.t.Errorf("%d whole windows are marked as down", n)
		}
	})
}

func TestAResendWhoseFingerprintIsGoneMarksItsWindow(t *testing.T) {
	simulate(t, 22, 3, minuteWindows, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		time.Sleep(3 * time.Minute)
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		time.Sleep(spool.Horizon + 5*time.Minute)
		w.crowdDisks(3 * time.Minute)
		w.oracle.resend(append(w.oracle.newSpans(1), s)) // the same request would count once
		if windows := w.settle(); !w.windowAt(s.end).marked("twice") || marked(windows[1:], "") != 1 {
			w.t.Error(windows)
		}
	})
}

func TestABriefClockStepCostsNothing(t *testing.T) {
	t.Parallel()
	for _, edges := range []int{1, 3} {
		for _, step := range []time.Duration{40 * time.Minute, 20 * time.Minute, -40 * time.Minute} {
			t.Run(fmt.Sprint(edges, "/", step), func(t *testing.T) {
				simulate(t, 23, edges, nil, func(w *world) {
					time.Sleep(40 * time.Second)
					stepClocks(w.majority(nil), step, 5*time.Second)
					time.Sleep(30 * time.Second)
					if windows := w.settle(); marked(windows[1:], "") > 0 {
						w.t.Error(windows)
					}
				})
			})
		}
	}
}

// Unless the center denies them, the region follows the wrong clocks, and is then ahead of the right ones.
func TestALastingClockStepDelaysNoData(t *testing.T) { withEachWitness(t, lastingClockStep) }

func lastingClockStep(t *testing.T, center witness) {
	simulate(t, 24, 3, minuteWindows, func(w *world) {
		const step = 8 * time.Minute
		time.Sleep(150 * time.Second)
		center.during(w, w.majority(nil), func(machines []*machine) { stepClocks(machines, step, time.Minute) })
		for n := range 4 {
			s := spanAt(n, time.Now())
			s.name = fmt.Sprint("single", n)
			w.oracle.add(s)
			time.Sleep(2 * time.Minute)
			var answer struct{ Operations []struct{ Operation string } }
			w.must(w.oracle.get("operations?"+w.oracle.rangeOf(w.windowAt(s.end)), &answer))
			if !slices.Contains(answer.Operations, struct{ Operation string }{s.name}) {
				w.t.Errorf("span %d does not show after two minutes", n)
			}
		}
		w.oracle.pace.Store(int64(20 * time.Second))
		time.Sleep(4 * step)
		if windows := w.settle(); len(windows[len(windows)-1].Incomplete) > 0 {
			w.t.Error(windows)
		}
	})
}

func TestRollingRestartsAndLinkCutsMarkNothing(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(max(*seeds/10, 1)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 3+int(seed%3), defaultWindows, func(w *world) {
				time.Sleep(90 * time.Second)
				for _, m := range w.edges {
					faults["crash"](w, m)
					for e := m.edge.Load(); e == nil || e.Ready(w.t.Context()) != nil; e = m.edge.Load() {
						time.Sleep(time.Second)
					}
					w.pause(5 * time.Second)
					if windows := w.windowsNow(); marked(windows, "") > 0 {
						w.t.Fatal(windows)
					}
				}
				faults["link"](w, nil)
				if windows := w.settle(); marked(windows, "") > 0 {
					w.t.Error(windows)
				}
			})
		})
	}
}

func TestAChangeOfLeaderRefusesNothingAtLiveNodes(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(*seeds / 4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 3+int(seed%3), nil, func(w *world) {
				w.oracle.pace.Store(int64(200 * time.Millisecond))
				time.Sleep(30 * time.Second)
				w.pause(w.cfg.Window)
				dead := w.holder(leader.Role)
				if seed%2 == 0 {
					dead.crash()
				} else {
					dead.isolate()
				}
				time.Sleep(30 * time.Second)
				w.oracle.mu.Lock()
				for _, a := range w.oracle.attempts {
					if !a.acked && a.to != dead {
						w.t.Errorf("%s refused at %s", a.to.cfg.Name, a.end.UTC())
					}
				}
				w.oracle.mu.Unlock()
				w.settle()
			})
		})
	}
}

func TestARegionThatMakesNoProgressSaysWhy(t *testing.T) {
	t.Parallel()
	for why, stop := range map[string]func(*world){
		"no cut":            func(w *world) { crashAll(w.edges[1:]...) },
		"no node can store": func(w *world) { refuseWrites("segments/", w.edges[1:]...) },
		"not committed":     func(w *world) { refuseWrites("store/", w.edges...) },
	} {
		t.Run(why, func(t *testing.T) {
			simulate(t, 25, 3, nil, func(w *world) {
				stalled := func() string { return w.edges[0].edge.Load().Status().Stalled }
				if time.Sleep(time.Minute); stalled() != "" {
					w.t.Error(stalled())
				}
				stop(w)
				if time.Sleep(80 * time.Second); !strings.Contains(stalled(), why) {
					w.t.Errorf("the status says %q", stalled())
				}
				mendDisks(w.edges...)
				w.settle()
			})
		})
	}
}

// Y111
func TestARegionThatWasOffDoesNotBlameItsDisks(t *testing.T) {
	simulate(t, 25, 1, nil, func(w *world) {
		time.Sleep(10 * time.Second)
		crashAll(w.edges...)
		time.Sleep(time.Minute)
		refuseWrites("segments/", w.edges...) // so the first cuts come before the first write, as they can by chance
		w.edges[0].start()
		for i := range 20 {
			if time.Sleep(time.Second); i == 3 {
				mendDisks(w.edges...)
			}
			if e := w.edges[0].edge.Load(); e != nil && e.Status().Stalled != "" {
				w.t.Errorf("the status says %q", e.Status().Stalled)
			}
		}
		w.settle()
	})
}

// One node no longer leads, and the other has yet to learn that it does not.
func TestOnlyTheLeaderDeclaresNodesLost(t *testing.T) {
	testenv.Long(t)
	simulate(t, 26, 5, nil, func(w *world) {
		time.Sleep(30 * time.Second)
		former := w.holder(leader.Role)
		former.isolate()
		time.Sleep(15 * time.Second)
		former.heal()
		time.Sleep(5 * time.Second)
		away := w.edges[slices.IndexFunc(w.edges[3:], func(m *machine) bool { return m != former })+3]
		away.crash()
		time.Sleep(15 * time.Second)
		declare := func(m *machine) {
			if lost, err := leader.DeclareLost(w.t.Context(), former.peer, m.cfg.Peer); err == nil || len(former.member.Load().Known()) != 5 {
				w.t.Errorf("%s gave up %v", m.cfg.Name, lost)
			}
		}
		if w.holder(leader.Role) != former {
			declare(former)
		}
		deposed := w.holder(leader.Role)
		_, err := former.member.Load().Txn(w.t.Context(), nil, coord.Delete("coord/role/"+leader.Role))
		w.must(err)
		declare(deposed)
		w.settle()
	})
}

// Owners that cannot deliver lose their partitions for minutes, all but one. Then that one dies.
func TestShunnedNodesWorkAgainIfNoOthersCan(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			simulate(t, 27, 3, nil, func(w *world) {
				time.Sleep(30 * time.Second)
				refuseWrites("store/", w.edges...)
				time.Sleep(70 * time.Second)
				mendDisks(w.edges...)
				w.edges[i].crash()
				time.Sleep(time.Minute)
				if status := w.edges[(i+1)%3].edge.Load().Status(); time.Since(status.NextWindow) > 2*w.cfg.Window {
					w.t.Errorf("%+v", status.Progress)
				}
				w.settle()
			})
		})
	}
}
