package sim

import (
	"bytes"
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

// namePrefix begins the key of each stored file's name.
const namePrefix = "store/file/"

// halt fails some machines at one write of a commit or a delivery, which stores some copies of files and then names them in a transaction.
// Points below the number of copies are just before one of those. The next two are before the transaction and before its answer, and the last is after both.
type halt struct {
	copies, point int64
	stored, named atomic.Int64 // the copies that were begun, and the transactions that have named any
	hit           chan struct{}
	once          sync.Once
}

// strikeIf returns an error from the first call on in which due is set.
func (h *halt) strikeIf(due bool) error {
	if due {
		h.once.Do(func() { close(h.hit) })
	}
	return errIf(isClosed(h.hit), errPowerOff)
}

// await returns once the machines halt, or after some time, with the machine that stored the last copy.
func (h *halt) await(within time.Duration, machines ...*machine) *machine {
	var last atomic.Pointer[machine]
	last.Store(machines[0])
	for _, m := range machines {
		m.disk.SetFault(func(op vfs.Op, name string) error {
			if op == vfs.OpRemove {
				return h.strikeIf(false)
			}
			if op != vfs.OpCreate || !strings.HasPrefix(name, "store/") {
				return nil
			}
			err := h.strikeIf(!isClosed(h.hit) && h.stored.Add(1) > h.point && h.point < h.copies)
			if err == nil {
				last.Store(m)
			}
			return err
		})
	}
	machines[0].etcd.SetFaultByKeys(func(_ string, puts []string, applied bool) error {
		records := slices.DeleteFunc(slices.Clone(puts), func(key string) bool { return strings.HasPrefix(key, namePrefix) })
		names := len(records) > 0 && len(records) < len(puts) // the store's repairs set only names, and cuts and the like set none
		if names && applied {
			h.named.Add(1)
		}
		return h.strikeIf(names && (h.point <= h.copies || applied && h.point == h.copies+1))
	})
	select {
	case <-h.hit:
		synctest.Wait() // the copies that were begun are finished
	case <-time.After(within):
		if h.named.Load() == 0 { // or else the crash follows the last
			machines[0].w.t.Fatal("nothing was written")
		}
	}
	return last.Load()
}

// backup is a copy of a running group.
type backup struct {
	of      []*machine
	epoch   int64
	records []coord.Op
	disks   []*vfs.Mem
}

func (w *world) backUp() backup { return w.backUpOf(w.edges...) }

func (w *world) backUpOf(group ...*machine) (b backup) {
	synctest.Wait() // so that nothing writes until time passes
	b.of, b.epoch = group, group[0].etcd.Epoch
	entries, err := group[0].member.Load().List(w.t.Context(), "")
	w.must(err)
	for _, e := range entries {
		if !strings.HasPrefix(e.Key, "coord/") {
			b.records = append(b.records, coord.Put(e.Key, e.Value))
		}
	}
	for _, m := range group {
		b.disks = append(b.disks, m.disk.Clone())
	}
	return b
}

// restore puts a backup on its machines, which are down. Their newer files stay, unless the disks are emptied first.
func (w *world) restore(b backup, empty bool) {
	emptyEtcd(b.of...)
	b.of[0].etcd.Preload(append(b.records, coord.Put(coord.RestoredKey, []byte(time.Now().Format(time.RFC3339Nano))))...)
	for i, m := range b.of {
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

var everyWrite = flag.Bool("every-write", false, "cross every write of a commit and of a delivery with every loss, which takes twenty minutes of CPU")

// writes describes what some machines write for one window.
type writes struct {
	copies int64
	of     func(*world) []*machine
}

var (
	// A commit stores three copies each of three shards' fingerprints, the digests, the keys, the model and the receipt.
	ofACommit = writes{21, func(w *world) []*machine { return w.edges }}
	// A delivery stores the model and its sums.
	ofADelivery = writes{2, func(w *world) []*machine { return []*machine{w.center} }}
)

// powerCut is one point of a halt, and what is lost with it.
type powerCut struct {
	*halt
	of   func(*world) []*machine
	loss string
}

// atEach runs a test for each point of a halt, and each loss. Without -every-write, each loss follows only the usual points.
func (ws writes) atEach(t *testing.T, usual map[string][]int64, test func(*testing.T, powerCut)) {
	t.Parallel()
	for loss := range losses {
		for n := range ws.copies + 3 {
			if *everyWrite || slices.Contains(usual[loss], n) {
				t.Run(fmt.Sprint(loss, "/", n), func(t *testing.T) { test(t, powerCut{&halt{copies: ws.copies, point: n}, ws.of, loss}) })
			}
		}
	}
}

// strike cuts all power for 5 s, and returns the edge that stored the last copy.
func (p powerCut) strike(w *world, within time.Duration) *machine {
	p.hit = make(chan struct{})
	last := w.edges[max(slices.Index(w.edges, p.await(within, p.of(w)...)), 0)]
	crashAll(w.machines()...)
	p.of(w)[0].etcd.SetFault(nil)
	time.Sleep(5 * time.Second)
	return last
}

func crashInAWindow(t *testing.T, p powerCut) {
	exactly(t, 3, nil, func(w *world) {
		w.mixed(14 * time.Second)
		b := w.backUp()
		if p.loss == lateSpool && p.of(w)[0] != w.center { // a delivery needs the link
			w.cutLink()
		}
		w.mixed(20 * time.Second) // until just before a seal
		last := p.strike(w, 3*time.Second)
		if stored, named := p.stored.Load(), p.named.Load(); stored > p.copies || named > 1 {
			w.t.Errorf("%d copies were stored and %d transactions named them, so no crash follows some of the writes", stored, named)
		}
		losses[p.loss](w, last, b)
		w.startAllBut()
		w.mixed(30 * time.Second)
		w.oracle.resend(w.oracle.recent(time.Hour))
	})
}

// crashWithAFullSpool strikes in the first commit of a region that pushes back, or in the first delivery of its spool. The link is cut again when the power returns.
func crashWithAFullSpool(t *testing.T, p powerCut) {
	exactly(t, 3, smallSpool, func(w *world) {
		w.mixed(14 * time.Second)
		b := w.backUp()
		w.fillSpool()
		within := 3 * time.Second
		if w.untilSecond(4); p.of(w)[0] == w.center {
			within = time.Minute // for the shipper's next try
			w.center.heal()
		}
		last := p.strike(w, within)
		w.cutLink()
		time.AfterFunc(45*time.Second, func() { w.network.Heal(w.center.cfg.Name) })
		before := w.center.etcd
		if losses[p.loss](w, last, b); w.center.etcd != before { // its last delivery then shows as pending until the region next delivers
			w.oracle.mu.Lock()
			clear(w.oracle.shown)
			w.oracle.mu.Unlock()
		}
		w.startAllBut()
		w.mixed(30 * time.Second)
		w.awaitAllCounted() // or the resends would make up for spans that were lost with their fingerprints
		w.oracle.resend(w.oracle.recent(time.Hour))
	})
}

func smallSpool(c *config.Node) { c.SpoolBytes = 12 << 10 }

// fillSpool cuts the link, and sends spans until the region pushes back.
func (w *world) fillSpool() {
	w.cutLink()
	for w.records().Last().Pushback == "" {
		w.mixed(time.Second)
	}
}

// awaitAllCounted fails the test unless the center has as many spans as were acknowledged, within the time for a recovery.
func (w *world) awaitAllCounted() {
	for end := time.Now().Add(recovery); ; time.Sleep(5 * time.Second) {
		missing := len(w.oracle.recent(time.Hour))
		for _, win := range w.windowsNow() {
			missing -= win.Spans
		}
		if missing <= 0 {
			return
		}
		if time.Now().After(end) {
			w.t.Fatalf("%d acknowledged spans are not counted", missing)
		}
	}
}

func TestACrashAfterAnyWriteOfACommitLosesNothing(t *testing.T) {
	ofACommit.atEach(t, map[string][]int64{
		"nothing": {12, 15, 16, 23}, "a disk": {10}, "the region's etcd": {9, 10, 12, 13, 15, 16, 19, 22}, "both etcds": {12, 18},
		"etcd and a disk": {10, 13, 19}, "etcd, and a node is late": {10, 13, 19}, "a backup is copied over": {10, 15, 21}, lateSpool: {10, 16, 22},
	}, crashInAWindow)
}

func TestACrashAfterAnyWriteOfADeliveryLosesNothing(t *testing.T) {
	ofADelivery.atEach(t, map[string][]int64{
		"the region's etcd": {2, 3}, "the center's etcd": {1, 2, 3}, "both etcds": {1, 2, 3, 4}, "a backup is copied over": {3},
	}, crashInAWindow)
}

func TestACrashInACommitLosesNothingOfAFullSpool(t *testing.T) {
	ofACommit.atEach(t, map[string][]int64{
		"a disk": {22}, "both etcds": {18}, "etcd and a disk": {19}, "a backup is copied over": {21}, lateSpool: {16},
	}, crashWithAFullSpool)
}

func TestACrashInADeliveryLosesNothingOfAFullSpool(t *testing.T) {
	ofADelivery.atEach(t, map[string][]int64{"the center's etcd": {1}, "both etcds": {3}, "etcd, and a node is late": {2}}, crashWithAFullSpool)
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
	exactly(t, 3, smallSpool, func(w *world) {
		w.mixed(20 * time.Second)
		w.fillSpool()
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
			if snap := w.records(); len(snap.Recent()) == len(snap.Fingerprints) {
				w.t.Error("no fingerprints are old, and so would give way to new data")
			}
			w.oracle.resend(w.oracle.recent(2 * time.Hour))
		}
		w.crowdDisks(3 * time.Minute) // so that only the digest knows the first request
		w.awaitAdmission()
		w.oracle.resend(w.oracle.spans[:3])
	})
}

// A late span is set aside while the fingerprints of its window are away, and its own segment goes.
func TestRecordsThatWereSetAsideOutliveTheRegionsEtcd(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		w.setALateSpanAside()
		w.loseEtcd()
	})
}

// setALateSpanAside leaves the last three of six edges down. It returns once the span is only in a file of records that are set aside.
func (w *world) setALateSpanAside() {
	stay, gone := w.edges[:3], w.edges[3:]
	refuseWrites("store/", stay...)
	time.Sleep(40 * time.Second)
	first := spanAt(1, time.Now())
	w.oracle.add(first)
	time.Sleep(time.Minute)
	crashAll(gone...)
	mendDisks(stay...)
	time.Sleep(time.Minute)
	late := spanAt(1, first.end)
	late.id, late.name = 2, "set aside"
	w.oracle.add(late)
	w.awaitState("the span's segment has gone", func() bool {
		return !slices.ContainsFunc(stay, func(m *machine) bool {
			return slices.ContainsFunc(m.disk.Files(), func(name string) bool {
				return strings.HasPrefix(name, "segments/") && bytes.Contains(m.disk.Peek(name), []byte(late.name))
			})
		})
	})
	if w.syncDeletions(); len(w.records().State.Deferred) == 0 {
		w.t.Fatal("nothing is set aside")
	}
}

// Both histories have the file, and only the first may count its records.
func TestRecordsThatWereSetAsideCountOnceAfterARestore(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		w.setALateSpanAside()
		b := w.backUp()
		w.startAllBut()
		w.awaitAllCounted()
		w.runFromEach(b)
	})
}

// runFromOlderSnapshot has a region spool what comes some time after a snapshot. It then runs from the snapshot, and at last from its own disks.
func (w *world) runFromOlderSnapshot(pause time.Duration) {
	w.mixed(22 * time.Second)
	older := w.backUp()
	w.cutLink()
	time.Sleep(pause)
	w.mixed(30 * time.Second)
	w.runFromEach(older, w.backUp())
}

func (w *world) runFromEach(backups ...backup) {
	for _, b := range backups {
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

// L30: each snapshot has more of the same windows than the last.
func TestASpooledModelCountsAfterTwoSnapshotsOfItsWindow(t *testing.T) {
	exactly(t, 3, nil, func(w *world) {
		w.mixed(22 * time.Second)
		w.cutLink()
		var backups []backup
		for _, d := range []time.Duration{0, 4 * time.Second, 26 * time.Second} {
			w.mixed(d)
			backups = append(backups, w.backUp())
		}
		w.runFromEach(backups...)
	})
}

// The snapshot runs within the window in which it was made, so its model has new spans too.
func TestASpooledModelCountsThoughASnapshotsModelHasPartOfItAndMore(t *testing.T) {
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

// The region's backup has the model in its spool. The center's confirmation makes it delete that last copy.
func TestAModelThatTheCenterHasLostIsKeptWhenItIsDeliveredAgain(t *testing.T) {
	exactly(t, 1, nil, func(w *world) {
		s := spanAt(1, time.Now())
		sumsOnly := func() bool {
			answer, err := w.oracle.fetch("windows?" + w.oracle.rangeOf(w.windowAt(s.end)))
			w.must(err)
			return strings.Contains(string(answer), "sums_only")
		}
		w.cutLink()
		w.oracle.add(s)
		time.Sleep(30 * time.Second)
		b := w.backUp()
		w.center.heal()
		time.Sleep(time.Minute)
		crashAll(w.machines()...)
		for _, name := range w.center.disk.Files() {
			if strings.HasPrefix(readCopy(w.center.disk.Peek(name)).name, "model/") {
				w.center.disk.OnRemoval(nil) // until it starts
				w.must(w.center.disk.Remove(name))
			}
		}
		w.center.start()
		for end := time.Now().Add(20 * time.Minute); !sumsOnly(); time.Sleep(10 * time.Second) {
			if time.Now().After(end) {
				w.t.Fatal("the center does not miss the model")
			}
		}
		w.restore(b, true)
		w.startAllBut()
		if time.Sleep(time.Minute); sumsOnly() {
			w.t.Error("the window still has only sums")
		}
	})
}

// The snapshot's segments wait for the center, and then count beside new spans. The region's own disks have only a model of them left.
func TestASpooledModelCountsThoughItsSegmentsAreGoneAndAnotherHasPartOfItAndMore(t *testing.T) {
	testenv.KnownBug(t, "L30", `2 spans were acknowledged and 2 sent for .* was not applied.* Spans:1 `)
	exactly(t, 3, nil, func(w *world) {
		w.cutLink()
		w.oracle.add(spanAt(1, time.Now()))
		older := w.backUp()
		w.oracle.add(spanAt(2, time.Now()))
		time.Sleep(2 * time.Minute)
		own := w.backUp()
		crashAll(w.edges...)
		w.restore(older, true)
		w.loseEtcd()
		w.cutLink()
		time.Sleep(time.Minute)
		w.center.heal()
		w.everyFewSeconds(time.Minute)
		time.Sleep(time.Minute)
		w.runFromEach(own)
	})
}
