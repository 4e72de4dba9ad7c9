package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/shard"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/node/config"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

// requireFresh fails unless the center has every window that ended before a while ago.
func (w *world) requireFresh(within time.Duration) {
	w.t.Helper()
	for _, win := range w.windowsNow() {
		if win.State != "applied" && time.Since(win.Start.Add(w.cfg.Window)) > within {
			w.t.Errorf("%+v is not applied after %v", win, within)
			return
		}
	}
}

func TestAHungDiskStopsNoRegion(t *testing.T) {
	t.Parallel()
	for name, hangs := range map[string]func(vfs.Op, string) bool{
		"reads of segments": func(op vfs.Op, name string) bool { return op == vfs.OpRead && strings.HasPrefix(name, "segments") },
		"everything":        func(vfs.Op, string) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 21, 4, minuteWindows, func(w *world) {
				time.Sleep(3 * time.Minute)
				mended := make(chan struct{})
				w.edges[3].disk.SetFault(func(op vfs.Op, name string) error {
					if hangs(op, name) {
						<-mended
					}
					return nil
				})
				for range 10 {
					time.Sleep(30 * time.Second)
					w.requireFresh(2 * time.Minute)
				}
				close(mended)
				if windows := w.settle(); marked(windows, "") > 0 {
					w.t.Errorf("one node's fault marks windows: %+v", windows)
				}
			})
		})
	}
}

func TestSegmentsThatAreAwayStopNoIntake(t *testing.T) {
	testenv.Long(t)
	simulate(t, 22, 9, minuteWindows, func(w *world) {
		stay, gone := w.edges[:5], w.edges[5:]
		refuseWrites("segments/", stay...)
		time.Sleep(3 * time.Minute)
		w.awaitSeal()
		time.Sleep(30 * time.Second) // so the new tenures replay what only those nodes hold
		crashAll(gone...)
		for _, m := range stay {
			m.disk.SetFault(nil)
		}
		for second := range 120 {
			time.Sleep(time.Second)
			for _, m := range stay {
				if s := m.edge.Load().Status(); s.Pushback != "" {
					w.t.Fatalf("after %d s, %s pushes back: %s", second, m.cfg.Name, s.Pushback)
				}
			}
		}
		w.requireFresh(time.Minute)
		if marked(w.windowsNow(), "away") == 0 {
			w.t.Error("nothing was skipped")
		}
		w.settle()
	})
}

// The resends cannot be checked, but they alone wait, and not the segments that they came in.
func TestAbsentFingerprintsKeepNoSegments(t *testing.T) {
	testenv.Long(t)
	simulate(t, 23, 6, minuteWindows, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		refuseWrites("store/", stay...)
		time.Sleep(3 * time.Minute)
		w.awaitSeal()
		time.Sleep(20 * time.Second) // the spool is empty
		for _, m := range stay {
			m.disk.SetFault(nil)
		}
		refuseWrites("segments/", gone...)
		counted := w.oracle.recent(time.Hour)
		time.Sleep(2 * time.Minute)
		segments := func() int {
			return len(slices.DeleteFunc(stay[0].disk.Files(), func(name string) bool { return !strings.HasPrefix(name, "segments/") }))
		}
		usual := segments()
		crashAll(gone...)
		for range 8 {
			w.oracle.resend(counted)
			time.Sleep(time.Minute)
		}
		if n := segments(); n > 2*usual || marked(w.windowsNow(), "away") == 0 {
			w.t.Errorf("%d segments, where %d are usual, and the windows %+v", n, usual, w.windowsNow())
		}
		for _, win := range w.windowsNow() {
			if win.State == "applied" && time.Since(win.Start) > 4*time.Minute {
				w.oracle.checkSamples(win, false) // no profile waits
			}
		}
		for _, m := range gone {
			m.start()
		}
		time.Sleep(180 * time.Second)
		if windows := w.windowsNow(); marked(windows, "away") > 0 {
			w.t.Errorf("180 s after the last fault: %+v", windows)
		}
		w.settle()
	})
}

// poisonedProfile passes its checksum, but its tree does not add up, on which the model's code panics.
func poisonedProfile(w *world, samples int64) []byte {
	p, err := stacks.ParseFolded(fmt.Appendf(nil, "main;work %d\n", samples), stacks.Meta{Labels: map[string]string{"service_name": "poison"}})
	w.must(err)
	format := codec.Format{Magic: "TFpr", Version: 4}
	body, err := format.Unwrap(p.Body)
	w.must(err)
	body[len(body)-1]++
	return format.Wrap(nil, body)
}

func TestAServiceThatCannotBeEncodedKeepsItsCounts(t *testing.T) {
	t.Parallel()
	// The model first merges a service's profiles at its owner, at the shard's seal, or as they come.
	for _, profiles := range []int{1, 2, 14} {
		t.Run(fmt.Sprint(profiles, " profiles"), func(t *testing.T) {
			simulate(t, 24, 3, minuteWindows, func(w *world) {
				time.Sleep(2 * time.Minute)
				for id := range uint64(profiles) {
					p := &sentProfile{end: time.Now(), samples: 7, acked: true}
					w.oracle.mu.Lock()
					w.oracle.profiles = append(w.oracle.profiles, p)
					w.oracle.mu.Unlock()
					batch := record.ProfileBatch(record.Profile{Service: "poison", Identity: (id + 1) << 40, End: p.end.UnixNano(), Body: poisonedProfile(w, 7)})
					w.must(w.edges[0].edge.Load().Append(w.t.Context(), new(intake.Ticket), batch))
				}
				time.Sleep(3 * time.Minute)
				w.requireFresh(time.Minute)
				var answer struct {
					Windows []struct {
						Services []model.Coarsened `json:"coarsened_services"`
					}
				}
				w.must(w.oracle.get("windows", &answer))
				var flagged []string
				for _, win := range answer.Windows {
					for _, s := range win.Services {
						if slices.Contains(s.GaveUp, model.GaveUpShapes) {
							flagged = append(flagged, s.Service)
						}
					}
				}
				if !slices.Equal(flagged, []string{"poison"}) {
					w.t.Errorf("flagged: %v", flagged)
				}
				if windows := w.settle(); marked(windows, "") > 0 {
					w.t.Error(windows)
				}
			})
		})
	}
}

// offeredBytes returns what the senders of a seed add to the cuts in a second.
func offeredBytes(t *testing.T, seed uint64) (rate float64) {
	simulateNow(t, seed, 6, minuteWindows, func(w *world) {
		const measure = 3 * time.Minute
		time.Sleep(80 * time.Second)
		ctx, cancel := context.WithTimeout(context.Background(), measure)
		defer cancel()
		view, sizes := position.NewView(), map[uint64]int64{}
		go view.Follow(ctx, w.edges[0].member.Load()) //nolint:errcheck // then nothing is counted
		_, _ = view.Await(ctx, func(s *position.Snapshot) bool { sizes[s.Last().Seq] = s.Last().Bytes(); return false })
		for _, size := range sizes {
			rate += float64(size) / float64(len(sizes))
		}
	})
	return rate
}

// The shards can read 1.5 times what the senders offer. A backlog of 100 s then clears in time only if they never pause.
func TestABusyRegionRecoversWithinThreeMinutes(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	const seed = 25
	offered := offeredBytes(t, seed)
	if t.Logf("the senders offer %.0f bytes a second", offered); offered == 0 {
		t.FailNow()
	}
	for name, fault := range map[string]func(*world){
		"power loss": func(w *world) {
			crashAll(w.edges...)
			time.Sleep(time.Minute)
		},
		"segments away": func(w *world) {
			refuseWrites("segments/", w.edges[:3]...)
			w.awaitSeal()
			time.Sleep(50 * time.Second)
			crashAll(w.edges[3:]...)
			for _, m := range w.edges {
				m.disk.SetFault(nil)
			}
			time.Sleep(5 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, seed, 6, func(c *config.Node) { minuteWindows(c); c.ShardRate = config.Bytes(1.5 * offered) }, func(w *world) {
				time.Sleep(3 * time.Minute)
				if windows := w.windowsNow(); marked(windows, "") > 0 {
					w.t.Fatalf("before the fault: %+v", windows)
				}
				fault(w)
				for _, m := range w.edges {
					m.start()
				}
				time.Sleep(180 * time.Second)
				w.requireFresh(40 * time.Second)
				if s := w.edges[0].edge.Load().Status(); s.Pushback != "" || marked(w.windowsNow(), "away") > 0 {
					w.t.Errorf("it pushes back for %q, with the windows %+v", s.Pushback, w.windowsNow())
				}
				w.settle()
			})
		})
	}
}

// A copy's header can be one sync behind after a power loss, and must not make it pass for short.
func TestAPowerLossSkipsNothing(t *testing.T) {
	testenv.Long(t)
	simulate(t, 25, 6, minuteWindows, func(w *world) {
		time.Sleep(3 * time.Minute)
		crashAll(w.edges...)
		time.Sleep(time.Minute)
		for _, m := range w.edges {
			m.start()
		}
		for range 60 {
			if time.Sleep(time.Second); marked(w.windowsNow(), "away") > 0 {
				w.t.Fatal(w.windowsNow())
			}
		}
		w.settle()
	})
}

// One node's chunks come out empty, as from a faulty encoder, until it restarts.
func TestAModelThatLacksSpansIsNeverCommitted(t *testing.T) {
	simulate(t, 26, 3, minuteWindows, func(w *world) {
		time.Sleep(2 * time.Minute)
		w.awaitSeal()
		time.Sleep(10 * time.Second)
		faulty := w.edges[2]
		shard.ServeChunks(faulty.peer, func(context.Context, shard.ChunkID) ([]byte, error) { return nil, nil })
		next := faulty.edge.Load().Status().NextWindow
		time.Sleep(3 * time.Minute)
		if s := faulty.edge.Load().Status(); !s.NextWindow.Equal(next) || s.Stalled == "" {
			w.t.Errorf("from %v, the region went on to %+v", next, s.Progress)
		}
		faulty.crash()
		faulty.start()
		time.Sleep(3 * time.Minute)
		if !slices.ContainsFunc(w.settle(), func(win window) bool { return win.Start.Equal(next) && win.Coarsened && win.Spans > 0 }) {
			w.t.Error("the window was not made again, plain")
		}
	})
}

func TestANodeWhoseShardIsStuckLosesItsPartitions(t *testing.T) {
	simulate(t, 27, 4, minuteWindows, func(w *world) {
		time.Sleep(2 * time.Minute)
		view, stuck := position.NewView(), w.edges[3]
		go func() { _ = view.Follow(w.edges[0].member.Load().Context(), w.edges[0].member.Load()) }()
		holds := func(stalled time.Duration) bool {
			leader.ServeReports(stuck.peer, func(leader.Poll) leader.Report {
				return leader.Report{Progress: shard.Progress{Stalled: stalled}, Heard: view.Current().Seq()}
			})
			time.Sleep(10 * time.Second)
			return slices.ContainsFunc(view.Current().State.Assignments, func(t position.Assignment) bool { return t.Node == stuck.cfg.Name })
		}
		if slow, hung := holds(30*time.Second), holds(time.Minute); !slow || hung {
			w.t.Errorf("it has partitions while it is slow: %v; and while it is stuck: %v", slow, hung)
		}
		w.settle()
	})
}

func TestLosingWhatWasSetAsideIsMarked(t *testing.T) {
	testenv.Long(t)
	simulate(t, 28, 9, minuteWindows, func(w *world) {
		voters, first, second := w.edges[:3], w.edges[3:6], w.edges[6:]
		storeOn := func(machines []*machine) {
			refuseWrites("store/", w.edges...)
			for _, m := range machines {
				m.disk.SetFault(nil)
			}
			time.Sleep(2 * time.Minute)
			w.awaitSeal()
			time.Sleep(20 * time.Second) // the spool is empty
		}
		storeOn(first)
		old := w.oracle.recent(time.Minute)[0]
		crashAll(first...)
		w.oracle.add(&sentSpan{trace: 1 << 40, id: 1, name: "late", start: old.start, end: old.end})
		storeOn(second)
		crashAll(second...)
		w.oracle.lossy, w.oracle.destroyed = true, time.Now()
		for _, m := range second {
			m.replaceDisk(vfs.NewMem())
		}
		for _, m := range voters {
			m.disk.SetFault(nil)
		}
		windows := w.settle()
		i := slices.IndexFunc(windows, func(win window) bool { return win.Start.Equal(old.end.Truncate(time.Minute)) })
		if !windows[i].marked("lost") || w.edges[0].edge.Load().Status().Awaited > 0 {
			w.t.Errorf("the late span's window is %+v", windows[i])
		}
	})
}
