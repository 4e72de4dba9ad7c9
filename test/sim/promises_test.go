package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/leader"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func marked(windows []window, reason string) int {
	return len(slices.DeleteFunc(slices.Clone(windows), func(w window) bool { return !w.marked(reason) }))
}

func (w *world) windowsNow() []window {
	windows, err := w.oracle.windows()
	w.must(err)
	return windows
}

func TestOneFailureMarksNoWindow(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(*seeds / 4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 3, defaultWindows, func(w *world) {
				time.Sleep(90 * time.Second)
				w.pause(time.Minute)
				w.holder([]string{leader.Role, "any"}[seed%2]).crash()
				for range 20 {
					time.Sleep(5 * time.Second)
					if w.oracle.checkNow(); marked(w.windowsNow(), "") > 0 {
						w.t.Fatal(w.windowsNow())
					}
				}
				if windows := w.settle(); marked(windows, "") > 0 {
					w.t.Error(windows)
				}
			})
		})
	}
}

func TestCrashAtEveryStepOfASeal(t *testing.T) {
	t.Parallel()
	for step := range 24 {
		for _, role := range []string{leader.Role, "any"} {
			t.Run(fmt.Sprint(role, "/step=", step), func(t *testing.T) {
				simulate(t, uint64(step), 3, nil, func(w *world) {
					time.Sleep(30 * time.Second)
					w.awaitSeal()
					w.holder(role).crashAtStep(step, 3*time.Second)
					time.Sleep(15 * time.Second)
					w.settle()
				})
			})
		}
	}
}

func TestSingleNodeRegionSurvivesPowerLoss(t *testing.T) {
	simulate(t, 1, 1, nil, func(w *world) {
		for range 5 {
			w.pause(40 * time.Second)
			faults["crash"](w, w.edges[0])
		}
		w.settle()
	})
}

func TestOutageIsMarkedAndDoesNotRunTheHorizon(t *testing.T) {
	simulate(t, 2, 3, func(c *config.Node) { c.Window = time.Minute }, func(w *world) {
		o := w.oracle
		time.Sleep(3 * time.Minute)
		o.finish()
		o.senders.Wait()
		resend := func() {
			for batch := range slices.Chunk(o.spans, 50) {
				if !o.offer(w.t.Context(), w.edges[0], batch) {
					w.t.Fatal("a resend was refused")
				}
			}
		}
		crashAll(w.edges...)
		time.Sleep(40 * time.Minute)
		for _, m := range w.edges {
			m.start()
		}
		time.Sleep(9 * time.Minute) // the first span is now 15 minutes of accepting old, at most
		resend()
		if n := marked(w.settle(), "down for 60 s"); n < 39 || n > 40 {
			w.t.Errorf("%d whole windows are marked as down", n)
		}
	})
}

func TestFingerprintsAndSegmentsAreDeleted(t *testing.T) {
	testenv.Long(t)
	simulate(t, 3, 3, func(c *config.Node) { c.Window = time.Minute }, func(w *world) {
		time.Sleep(3 * time.Minute)
		w.settle()
		data := func() []string {
			return slices.DeleteFunc(w.edges[0].disk.Files(), func(name string) bool {
				return !strings.HasPrefix(name, "segments/") && !strings.HasPrefix(name, "store/")
			})
		}
		held := data()
		time.Sleep(spool.Horizon)
		w.crowdDisks(15 * time.Minute)
		digests, err := w.edges[0].member.Load().List(w.t.Context(), "region/digests/") // which stay for two days, in a file each
		w.must(err)
		all := data()
		left := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return strings.HasPrefix(name, "store/") }) // the segments of the last probes
		if len(all)-len(left) != len(digests) || len(left) > len(held) || slices.ContainsFunc(left, func(name string) bool { return slices.Contains(held, name) }) {
			w.t.Errorf("of %v, %v are left, with the digests of %d windows", held, all, len(digests))
		}
	})
}

func TestSpoolThenPushBack(t *testing.T) {
	const bound = 6000
	simulate(t, 4, 3, func(c *config.Node) { c.SpoolBytes = bound }, func(w *world) {
		time.Sleep(30 * time.Second)
		w.cutLink()
		time.Sleep(3 * time.Minute)
		status := w.edges[0].edge.Load().Status()
		if status.Pushback == "" || status.SpoolBytes > bound || *status.SpoolSeconds != 0 || w.edges[1].edge.Load().Admit(new(intake.Ticket)) == nil {
			w.t.Errorf("the region does not push back: %+v", status)
		}
		if windows := w.settle(); marked(windows, "pushed back for 10 s and refused") == 0 {
			w.t.Error(windows)
		}
	})
}

func TestAbsentHoldersMarkWindowsUntilTheyReturn(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(*seeds / 4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 8, nil, func(w *world) {
				time.Sleep(time.Minute)
				crashAll(w.edges[3:]...)
				for range 30 {
					time.Sleep(5 * time.Second)
					w.oracle.checkNow()
				}
				windows := w.windowsNow()
				if last := windows[len(windows)-4]; marked(windows, "away") == 0 || last.State != "applied" {
					w.t.Errorf("the region must say what it lacks, and carry on: %v", windows)
				}
				w.settle()
			})
		})
	}
}

func TestLossPastTheCopiesIsNeverShownAsComplete(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(*seeds / 4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 8, nil, func(w *world) {
				w.oracle.lossy = true
				time.Sleep(time.Minute)
				gone := w.edges[3:]
				crashAll(gone...)
				w.oracle.destroyed = time.Now()
				after := time.Now().Add(5 * time.Second) // the loss, and any request that was under way
				w.pause(time.Minute)
				if seed%2 == 0 {
					time.Sleep(time.Minute)
					_, err := leader.DeclareLost(w.t.Context(), w.edges[0].peer, w.holder(leader.Role).cfg.Peer)
					w.must(err)
					time.Sleep(2 * time.Minute)
					if windows := w.windowsNow(); marked(windows, "away") > 0 {
						w.t.Errorf("still waiting after the data was declared lost: %v", windows)
					}
				}
				for _, m := range gone {
					m.replaceDisk(vfs.NewMem())
					m.start()
				}
				time.Sleep(2 * time.Minute)
				if windows := w.windowsNow(); marked(windows, "away") > 0 {
					w.t.Errorf("still waiting after the nodes were replaced: %v", windows)
				}
				time.Sleep(span.MaxEarly) // the lost data may have had spans that early
				windows := w.settle()
				if last := windows[len(windows)-1]; marked(windows, "lost") == 0 || last.marked("acknowledged") {
					w.t.Error(windows)
				}
				for _, win := range windows { // later windows may be marked, but must have what came since
					if _, since := w.oracle.tally(win.Start, func(s *sentSpan) bool { return s.acked.After(after) }); win.Start.After(after) && win.Spans < since {
						w.t.Errorf("%+v: %d of its spans were acknowledged after the loss", win, since)
					}
				}
			})
		})
	}
}

func TestSpoolKeepsItsBoundWhenModelsGrow(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for _, bound := range []config.Bytes{6_000, 7_000, 12_000, 14_000, 22_000, 24_000} {
		t.Run(fmt.Sprint(bound), func(t *testing.T) {
			simulate(t, 5, 3, func(c *config.Node) { c.SpoolBytes = bound }, func(w *world) {
				time.Sleep(40 * time.Second)
				w.cutLink()
				w.oracle.pace.Store(int64(10 * time.Millisecond))
				for range 90 {
					time.Sleep(time.Second)
					if status := w.edges[0].edge.Load().Status(); status.SpoolBytes > int64(bound) {
						w.t.Fatalf("%+v", status)
					} else if status.Pushback != "" {
						w.oracle.pace.Store(int64(time.Second))
					}
				}
				w.settle()
			})
		})
	}
}

func TestSpooledModelsOutliveTheRegionsEtcd(t *testing.T) {
	testenv.Long(t)
	simulate(t, 6, 3, nil, func(w *world) {
		w.oracle.lossy = true
		time.Sleep(30 * time.Second)
		w.cutLink()
		time.Sleep(2 * time.Minute)
		sealed := w.edges[0].edge.Load().Status().NextWindow
		w.loseEtcd()
		w.cutLink()
		time.Sleep(time.Hour / 3) // past the time for which nameless files are kept
		for _, win := range w.settle() {
			if win.Start.Before(sealed) && win.State != "applied" {
				w.t.Errorf("%+v was in the spool", win)
			}
		}
	})
}
