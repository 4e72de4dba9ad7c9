package sim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/testenv"
)

// In these tests no mark excuses a count: every span is on some disk that survives, and so must count exactly once.

// exactly runs a scenario with short windows, in which the oracle sends nothing by itself.
func exactly(t *testing.T, edges int, tune func(*config.Node), scenario func(*world)) {
	testenv.Long(t)
	simulate(t, 86, edges, tune, func(w *world) {
		w.oracle.lossy = true // so windows may be marked
		w.oracle.finish()
		w.untilSecond(0)
		time.Sleep(4 * w.cfg.Window)
		scenario(w)
		time.Sleep(3 * w.cfg.Window) // for the windows of the last early spans
		w.requireAllCounted()
	})
}

// untilSecond sleeps until half a second after that second of the next window.
func (w *world) untilSecond(n time.Duration) {
	time.Sleep(time.Until(time.Now().Truncate(w.cfg.Window).Add(w.cfg.Window + n*time.Second + time.Second/2)))
}

// mixed has a timely, a late and an early span acknowledged every 2 s, for some time.
func (w *world) mixed(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(2 * time.Second) {
		n, now := int(time.Now().Unix()%1e6)*3, time.Now()
		w.oracle.add(spanAt(n, now), spanAt(n+1, now.Add(-25*time.Second)), spanAt(n+2, now.Add(25*time.Second)))
	}
}

// haltAtWrite lets some machines make n writes, and then fails all of them. A write is a stored copy of a
// file, or the first transaction after one. It returns once they halt, with the machine that stored the last copy.
// It fails the test if there are more than all.
func (w *world) haltAtWrite(n, all int64, machines ...*machine) *machine {
	var last atomic.Pointer[machine]
	last.Store(machines[0])
	var writes atomic.Int64
	var stored atomic.Bool
	hit := make(chan struct{})
	strike := sync.OnceFunc(func() { close(hit) })
	write := func() error {
		if writes.Add(1) > n {
			strike()
			return errPowerOff
		}
		return nil
	}
	for _, m := range machines {
		m.disk.SetFault(func(op vfs.Op, name string) error {
			if op == vfs.OpRemove && writes.Load() > n {
				return errPowerOff
			}
			if op != vfs.OpCreate || !strings.HasPrefix(name, "store/") {
				return nil
			}
			stored.Store(true)
			err := write()
			if err == nil {
				last.Store(m)
			}
			return err
		})
	}
	machines[0].etcd.SetFault(func(_ string, applied bool) error {
		if writes.Load() > n || stored.Load() && !applied || applied && stored.Swap(false) { // its answer may be what is lost
			return write()
		}
		return nil
	})
	select {
	case <-hit:
		if n == all {
			w.t.Errorf("there are over %d writes, so no crash follows the last", all)
		}
		synctest.Wait() // the copies that were begun are finished
	case <-time.After(3 * time.Second):
		if writes.Load() == 0 { // or else the crash follows the last
			w.t.Fatal("nothing was written")
		}
	}
	return last.Load()
}

// backup is a copy of a running region.
type backup struct {
	records []coord.Op
	disks   []*vfs.Mem
}

func (w *world) backUp() (b backup) {
	synctest.Wait() // so that nothing writes until time passes
	entries, err := w.edges[0].member.Load().List(w.t.Context(), "")
	w.must(err)
	for _, e := range entries {
		if !strings.HasPrefix(e.Key, "coord/") {
			b.records = append(b.records, coord.Put(e.Key, e.Value))
		}
	}
	for _, m := range w.edges {
		b.disks = append(b.disks, m.disk.Clone())
	}
	return b
}

// restore puts a backup on edges that are down. Their newer files stay, unless the disks are emptied first.
func (w *world) restore(b backup, empty bool) {
	emptyEtcd(w.edges...)
	w.edges[0].etcd.Preload(append(b.records, coord.Put(coord.RestoredKey, []byte(time.Now().Format(time.RFC3339Nano))))...)
	for i, m := range w.edges {
		if empty {
			m.disk = b.disks[i].Clone()
		}
		for _, name := range b.disks[i].Files() {
			data, err := vfs.ReadFile(b.disks[i], name)
			w.must(err)
			w.must(vfs.WriteAtomic(m.disk, name, data))
		}
	}
}

// emptyEtcd gives machines that are down an etcd that has lost all its data.
func emptyEtcd(machines ...*machine) {
	empty := coord.NewMem(len(machines))
	empty.Epoch = time.Now().Unix()
	for _, m := range machines {
		m.etcd = empty
	}
}

func (w *world) startAllBut(late ...*machine) {
	for _, m := range w.machines() {
		if !slices.Contains(late, m) {
			m.start()
		}
	}
}

func (w *world) machines() []*machine { return append(slices.Clip(w.edges), w.center) }

func (w *world) deleteStoredFiles(machines ...*machine) {
	for _, m := range machines {
		for _, name := range m.disk.Files() {
			if strings.HasPrefix(name, "store/") {
				w.must(m.disk.Remove(name))
			}
		}
		w.must(m.disk.SyncDir("store"))
	}
}

// syncDeletions keeps the files that the edges have deleted from coming back after a crash.
func (w *world) syncDeletions() {
	for _, m := range w.edges {
		w.must(errors.Join(m.disk.SyncDir("store"), m.disk.SyncDir("segments")))
	}
}

const lateSpool = "all but one node, which is late with the spool"

// losses are what may be gone when the power comes back. Each gets the edge that stored the last copy, and a backup that is two windows old.
var losses = map[string]func(*world, *machine, backup){
	"nothing":           func(*world, *machine, backup) {},
	"a disk":            func(_ *world, m *machine, _ backup) { m.replaceDisk(vfs.NewMem()) },
	"the region's etcd": func(w *world, _ *machine, _ backup) { emptyEtcd(w.edges...) },
	"the center's etcd": func(w *world, _ *machine, _ backup) { emptyEtcd(w.center) },
	"both etcds":        func(w *world, _ *machine, _ backup) { emptyEtcd(w.edges...); emptyEtcd(w.center) },
	"etcd and a disk":   func(w *world, m *machine, _ backup) { emptyEtcd(w.edges...); m.replaceDisk(vfs.NewMem()) },
	"etcd, and a node is late": func(w *world, m *machine, _ backup) {
		emptyEtcd(w.edges...)
		w.startAllBut(m)
		w.mixed(time.Minute)
	},
	lateSpool: func(w *world, m *machine, _ backup) {
		emptyEtcd(w.edges...)
		for _, other := range w.edges {
			if other != m {
				other.replaceDisk(vfs.NewMem())
			}
		}
		w.startAllBut(m)
		w.mixed(time.Minute)
	},
	"a backup is copied over": func(w *world, _ *machine, b backup) { w.restore(b, false) },
}

var everyWrite = flag.Bool("every-write", false, "cross every write of a commit and of a delivery with every loss, which takes ten minutes of CPU")

// crashAtEachWrite cuts all power after each of the writes that some machines make for one window.
// Without -every-write, each loss follows only the usual ones.
func crashAtEachWrite(t *testing.T, writes int64, usual map[string][]int64, of func(*world) []*machine) {
	t.Parallel()
	for name, lose := range losses {
		for n := range writes + 1 {
			if !*everyWrite && !slices.Contains(usual[name], n) {
				continue
			}
			t.Run(fmt.Sprint(name, "/", n), func(t *testing.T) {
				exactly(t, 3, nil, func(w *world) {
					w.mixed(14 * time.Second)
					b := w.backUp()
					if name == lateSpool && of(w)[0] != w.center { // a delivery needs the link
						w.cutLink()
					}
					w.mixed(20 * time.Second) // until just before a seal
					last := w.edges[max(slices.Index(w.edges, w.haltAtWrite(n, writes, of(w)...)), 0)]
					crashAll(w.machines()...)
					of(w)[0].etcd.SetFault(nil)
					time.Sleep(5 * time.Second)
					lose(w, last, b)
					w.startAllBut()
					w.mixed(30 * time.Second)
					w.oracle.resend(w.oracle.recent(time.Hour))
				})
			})
		}
	}
}

// strayWrites allows for other transactions that fall among the copies, each of which counts as two writes.
const strayWrites = 6

// A commit stores three copies each of three shards' fingerprints, the digests, the keys, the model and the receipt. Then comes its transaction, and the answer to that.
func TestACrashAfterAnyWriteOfACommitLosesNothing(t *testing.T) {
	crashAtEachWrite(t, 23+strayWrites, map[string][]int64{
		"nothing": {12, 15, 16, 23, 23 + strayWrites}, "a disk": {10}, "the region's etcd": {9, 10, 12, 13, 15, 16, 19, 22}, "both etcds": {12},
		"etcd and a disk": {10, 13}, "etcd, and a node is late": {10, 13}, "a backup is copied over": {10, 15}, lateSpool: {10, 16, 22},
	}, func(w *world) []*machine { return w.edges })
}

// A delivery stores the model and its sums.
func TestACrashAfterAnyWriteOfADeliveryLosesNothing(t *testing.T) {
	crashAtEachWrite(t, 4+strayWrites, map[string][]int64{
		"the region's etcd": {2, 3}, "the center's etcd": {1, 2, 3}, "both etcds": {1, 2, 3, 4, 4 + strayWrites}, "a backup is copied over": {3},
	}, func(w *world) []*machine { return []*machine{w.center} })
}

func TestTheLastConfirmedWindowOutlivesBothEtcds(t *testing.T) {
	exactly(t, 3, nil, func(w *world) {
		w.mixed(38 * time.Second)
		w.syncDeletions()
		crashAll(w.machines()...)
		losses["both etcds"](w, nil, backup{})
		w.startAllBut()
	})
}

// A region that pushes back has no segments, so only the models themselves show that it has forgotten some.
func TestAFullSpoolThatTurnsUpLateIsShipped(t *testing.T) {
	exactly(t, 3, func(c *config.Node) { c.SpoolBytes = 12 << 10 }, func(w *world) {
		w.mixed(20 * time.Second)
		w.cutLink()
		for w.records().Last().Pushback == "" {
			w.mixed(time.Second)
		}
		time.Sleep(3 * time.Minute)
		w.syncDeletions()
		w.refound()
		w.center.heal()
		w.mixed(time.Minute)
		w.edges[2].start()
		w.mixed(20 * time.Second)
	})
}

// The model is shipped as lost, and so loses its name.
func TestASpooledModelCountsWhenItsHoldersReturnAfterAll(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		w.cutLink()
		refuseWrites("store/", stay...)
		w.mixed(8 * time.Second)
		time.Sleep(time.Minute)
		crashAll(gone...)
		mendDisks(stay...)
		time.Sleep(30 * time.Second)
		_, err := leader.DeclareLost(w.t.Context(), stay[0].peer, w.holder(leader.Role).cfg.Peer)
		w.must(err)
		w.center.heal()
		if time.Sleep(4 * time.Minute); marked(w.windowsNow(), "lost model") == 0 {
			w.t.Fatal("no model was lost")
		}
		w.startAllBut()
	})
}

// With its stored files the region loses its fingerprints, so the center cannot tell what it has of the segments.
func TestLateSpansCountBesideSegmentsThatAreReplayedUnchecked(t *testing.T) {
	t.Parallel()
	for _, second := range []time.Duration{1, 5, 8} {
		t.Run(fmt.Sprint(second*time.Second), func(t *testing.T) {
			exactly(t, 3, nil, func(w *world) {
				w.untilSecond(second)
				w.everyFewSeconds(40 * time.Second)
				counted := time.Now().Add(-20 * time.Second)
				crashAll(w.edges...)
				w.deleteStoredFiles(w.edges...)
				w.loseEtcd()
				for n := range 30 {
					w.oracle.add(spanAt(2e6+n, counted))
					time.Sleep(time.Second)
				}
			})
		})
	}
}

// No model that can have the late span has any for its window.
func TestALateSpanInAReplayedSegmentCountsWhereItCannotCountTwice(t *testing.T) {
	exactly(t, 3, nil, func(w *world) {
		old := time.Now()
		w.everyFewSeconds(5 * time.Minute)
		w.oracle.add(spanAt(2e6, old))
		crashAll(w.edges...)
		w.deleteStoredFiles(w.edges...)
		w.loseEtcd()
	})
}

func TestABackupThatIsCopiedOverTheDataCountsNothingTwice(t *testing.T) {
	t.Parallel()
	for _, kept := range []bool{true, false} {
		t.Run(fmt.Sprint("fingerprints kept: ", kept), func(t *testing.T) {
			exactly(t, 3, minuteWindows, func(w *world) {
				w.mixed(30 * time.Second)
				b := w.backUp()
				time.Sleep(2 * time.Minute)
				then := w.backUp()
				time.Sleep(17 * time.Minute)
				w.mixed(100 * time.Second)
				crashAll(w.edges...)
				for i, m := range w.edges {
					for _, name := range then.disks[i].Files() {
						if !kept && slices.Contains(m.disk.Files(), name) && strings.HasPrefix(name, "store/") {
							w.must(m.disk.Remove(name))
						}
					}
				}
				w.restore(b, false)
				w.startAllBut()
				w.mixed(30 * time.Second)
			})
		})
	}
}

func TestOldFingerprintsOutliveTheRegionsEtcd(t *testing.T) {
	exactly(t, 3, minuteWindows, func(w *world) {
		for range 2 { // the second time, it takes over what it took over before
			w.mixed(70 * time.Second)
			time.Sleep(20 * time.Minute)
			w.mixed(70 * time.Second)
			w.loseEtcd()
			time.Sleep(3 * time.Minute)
			if snap := w.records(); len(snap.Young()) == len(snap.Fingerprints) {
				w.t.Error("no fingerprints are old, and so would give way to new data")
			}
			w.oracle.resend(w.oracle.recent(2 * time.Hour))
		}
		w.crowdDisks(3 * time.Minute) // so that only the digest knows the first request
		w.awaitAdmission()
		w.oracle.resend(w.oracle.spans[:3])
	})
}

// Late spans are set aside while segments are replayed, and their own segments go.
func TestRecordsThatWereSetAsideOutliveTheRegionsEtcd(t *testing.T) {
	exactly(t, 3, func(c *config.Node) { c.Window = 5 * time.Minute }, func(w *world) {
		w.mixed(10 * time.Second)
		w.loseEtcd()
		w.oracle.add(spanAt(4e6, time.Now().Add(-10*time.Minute)))
		w.untilSecond(4 * 60)
		if len(w.records().State.Aside) == 0 {
			w.t.Fatal("nothing is set aside")
		}
		w.loseEtcd()
	})
}

// runFromOlderSnapshot has a region spool what comes some time after a snapshot. It then runs from the snapshot, and at last from its own disks.
func (w *world) runFromOlderSnapshot(pause time.Duration) {
	w.mixed(22 * time.Second)
	older := w.backUp()
	w.cutLink()
	time.Sleep(pause)
	w.mixed(30 * time.Second)
	for _, b := range []backup{older, w.backUp()} {
		crashAll(w.edges...)
		w.restore(b, true)
		w.center.heal()
		w.startAllBut()
		time.Sleep(time.Minute)
	}
}

func TestASpoolCountsThoughTheRegionRanFromAnOlderSnapshot(t *testing.T) {
	exactly(t, 3, nil, func(w *world) { w.runFromOlderSnapshot(2 * w.cfg.Window) })
}

func TestARestoreHidesNoEarlySpansThatTheRegionRemembers(t *testing.T) {
	exactly(t, 3, nil, func(w *world) {
		ahead := time.Now().Add(70 * time.Second)
		w.oracle.add(spanAt(1, ahead), spanAt(2, ahead))
		time.Sleep(20 * time.Second)
		w.oracle.add(spanAt(3, ahead), spanAt(4, time.Now().Add(-time.Second)))
		b := w.backUp()
		w.oracle.add(spanAt(5, time.Now().Add(-time.Second)))
		time.Sleep(8 * time.Second) // for one more delivery
		crashAll(w.edges...)
		w.restore(b, true)
		w.startAllBut()
		time.Sleep(time.Minute)
	})
}

func TestASpooledModelCountsThoughASnapshotReplayedPartOfIt(t *testing.T) {
	exactly(t, 3, nil, func(w *world) { w.runFromOlderSnapshot(0) })
}

// The snapshot runs within the window in which it was made, so its model has new spans too.
func TestASpooledModelCountsThoughASnapshotsModelHasPartOfItAndMore(t *testing.T) {
	testenv.KnownBug(t, "L30", `3 spans were acknowledged and 3 sent for .* Spans:2 `)
	exactly(t, 3, minuteWindows, func(w *world) {
		w.oracle.add(spanAt(1, time.Now()))
		older := w.backUp()
		w.oracle.add(spanAt(2, time.Now()))
		for i, b := range []backup{older, w.backUp()} {
			crashAll(w.edges...)
			w.restore(b, true)
			w.startAllBut()
			w.oracle.add(spanAt(3+i, time.Now()))
			time.Sleep(75 * time.Second)
		}
	})
}
