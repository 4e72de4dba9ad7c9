package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
)

// faults each strike one machine, or all, for a while and are then mended. The
// copies cover every one, so none may cost a span.
var faults = map[string]func(w *world, m *machine){
	"crash": func(w *world, m *machine) {
		m.crash()
		w.pause(20 * time.Second)
		m.start()
	},
	"crash in a seal": func(w *world, m *machine) {
		w.awaitSeal()
		m.restartAtStep(w.rng.IntN(24))
	},
	"crash in a recovery": func(w *world, m *machine) {
		m.crash()
		w.pause(8 * time.Second)
		other := w.holder(leader.Role)
		other.crash()
		w.pause(8 * time.Second)
		m.start()
		other.start()
	},
	"empty disk": func(w *world, m *machine) { w.swapDisk(m, vfs.NewMem()) },
	"old disk": func(w *world, m *machine) {
		backup := m.disk.Clone()
		w.pause(20 * time.Second)
		w.swapDisk(m, backup)
	},
	"power loss": func(w *world, _ *machine) {
		crashAll(w.edges...)
		w.pause(40 * time.Second)
		for _, m := range w.edges {
			m.start()
			w.pause(3 * time.Second)
		}
	},
	"no quorum": func(w *world, m *machine) {
		gone := w.majority(m)
		crashAll(gone...)
		w.pause(25 * time.Second)
		for _, m := range gone {
			m.start()
		}
	},
	"every node cut off": func(w *world, _ *machine) { w.isolateAll(time.Duration(w.rng.Int64N(int64(20 * time.Second)))) },
	"failing segment writes": func(w *world, m *machine) {
		others := slices.DeleteFunc(slices.Clone(w.edges), func(o *machine) bool { return o == m })
		refuseWrites("segments/", others...)
		w.pause(40 * time.Second)
		mendDisks(others...)
	},
	"most clocks": func(w *world, m *machine) {
		stepClocks(w.majority(m), time.Duration(w.rng.Int64N(int64(2*time.Hour)))-time.Hour, time.Duration(w.rng.Int64N(int64(8*time.Second))))
	},
	"isolation": func(w *world, m *machine) {
		m.isolate()
		w.pause(30 * time.Second)
		m.heal()
	},
	"pause": func(w *world, m *machine) { m.freeze(time.Duration(w.rng.Int64N(int64(40 * time.Second)))) },
	"pause in a seal": func(w *world, m *machine) {
		w.awaitSeal()
		time.Sleep(time.Duration(w.rng.IntN(4)) * 5 * time.Millisecond)
		m.freeze(20 * time.Second)
	},
	"rejoin": func(w *world, m *machine) {
		if other := w.holder("any"); w.rng.IntN(2) == 0 {
			other.isolate()
			defer other.heal()
		}
		w.pause(10 * time.Second)
		m.rejoin()
	},
	"one-way partition": func(w *world, m *machine) {
		w.network.Cut(m.cfg.Name, w.edges[w.rng.IntN(len(w.edges))].cfg.Name)
		w.pause(40 * time.Second)
		m.heal()
	},
	"cut from etcd only": func(w *world, m *machine) {
		m.etcd.Cut(m.cfg.Name)
		w.pause(20 * time.Second)
		m.heal()
	},
	"lost etcd replies": func(w *world, m *machine) {
		m.etcd.SetFault(func(_ string, applied bool) error {
			if applied && time.Now().UnixMilli()/700%2 == 0 {
				return errors.New("timed out")
			}
			return nil
		})
		w.pause(20 * time.Second)
		m.etcd.SetFault(nil)
	},
	"failing fsync": diskFault(func(op vfs.Op) error { return errIf(op == vfs.OpSync, syscall.EIO) }),
	"full disk":     diskFault(func(op vfs.Op) error { return errIf(op == vfs.OpWrite, syscall.ENOSPC) }),
	"slow disk": diskFault(func(op vfs.Op) error {
		if op == vfs.OpSync {
			time.Sleep(700 * time.Millisecond)
		}
		return nil
	}),
	"flipped bytes": func(w *world, m *machine) {
		for _, name := range m.disk.Files() {
			m.disk.Flip(name, w.rng.Int64N(300))
		}
		w.swapDisk(m, nil)
	},
	"clock": func(w *world, m *machine) {
		for range 3 {
			m.skew.Store(w.rng.Int64N(int64(time.Hour)) - int64(30*time.Minute))
			w.pause(10 * time.Second)
		}
		m.skew.Store(0)
	},
	"link": func(w *world, _ *machine) {
		w.cutLink()
		w.pause(40 * time.Second)
		w.center.heal()
	},
	"center crash in a delivery": func(w *world, _ *machine) {
		w.awaitSeal()
		w.center.restartAtStep(w.rng.IntN(16))
	},
}

func errIf(fails bool, err error) error {
	if fails {
		return err
	}
	return nil
}

func diskFault(fault func(vfs.Op) error) func(*world, *machine) {
	return func(w *world, m *machine) {
		m.disk.SetFault(func(op vfs.Op, _ string) error { return fault(op) })
		w.pause(30 * time.Second)
		m.disk.SetFault(nil)
	}
}

// swapDisk restarts a machine on another disk, if one is given. It then leaves
// time to restore the copies, as a second loss before that is not covered.
func (w *world) swapDisk(m *machine, disk *vfs.Mem) {
	if disk != nil {
		m.crash()
		m.replaceDisk(disk)
		w.pause(15 * time.Second)
		m.start()
	}
	time.Sleep(2*w.cfg.Window + w.cfg.Grace + 30*time.Second)
}

// awaitSeal returns just before the next seal is due.
func (w *world) awaitSeal() {
	since := time.Duration(time.Now().Add(-w.cfg.Grace).UnixNano()) % w.cfg.Window
	time.Sleep(w.cfg.Window - since - time.Nanosecond)
}

// randomFaults strikes four times, and settles.
func (w *world) randomFaults() {
	names := slices.Sorted(maps.Keys(faults))
	time.Sleep(20 * time.Second)
	for range 4 {
		name, role := names[w.rng.IntN(len(names))], []string{leader.Role, "shipper", "any"}[w.rng.IntN(3)]
		m := w.holder(role)
		w.script = append(w.script, fmt.Sprintf("%s: %s on %s", time.Now().UTC().Format("15:04:05.000000"), name, role))
		w.t.Log(w.script[len(w.script)-1], m.cfg.Name)
		slog.Info("SIM "+name, "node", m.cfg.Name)
		faults[name](w, m)
		go w.oracle.checkNow() // however long the center takes, the next fault is on time
		w.pause(15 * time.Second)
	}
	w.settle()
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(*seeds) {
		schedule := func(c *config.Node) {
			if seed%7 == 6 { // several windows are open at once
				c.Window, c.Grace = 4*time.Second, 10*time.Second
			}
		}
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, []int{3, 3, 4, 5}[seed%4], schedule, (*world).randomFaults)
		})
	}
}

func TestASeedFixesTrafficAndFaults(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for seed := range uint64(3) {
		var runs [2][]string
		for i := range runs {
			simulateNow(t, seed, 3, nil, func(w *world) {
				w.randomFaults()
				for _, s := range w.oracle.spans {
					w.script = append(w.script, fmt.Sprint(s.trace, s.id, s.parent, s.name, s.failed, s.start.UnixNano(), s.end.UnixNano()))
				}
				runs[i] = w.script
			})
		}
		if !slices.Equal(runs[0], runs[1]) {
			t.Errorf("seed %d had %d events and then %d, or different ones", seed, len(runs[0]), len(runs[1]))
		}
	}
}

// The last node leaves its group just as it finds that the others have lost their disks.
func TestANodeStopsItsWorkWhateverItsPeersDo(t *testing.T) {
	t.Parallel()
	for _, seed := range someSeeds(*seeds / 4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			simulate(t, seed, 3, nil, func(w *world) {
				w.oracle.lossy = true
				time.Sleep(30 * time.Second)
				m := w.holder([]string{leader.Role, "shipper", "any"}[seed%3])
				others := slices.DeleteFunc(slices.Clone(w.edges), func(o *machine) bool { return o == m })
				w.pause(10 * time.Second)
				m.freeze(20 * time.Second)
				crashAll(others...)
				m.etcd.Cut(m.cfg.Name)
				w.pause(3 * time.Second)
				m.rejoin()
			})
		})
	}
}
