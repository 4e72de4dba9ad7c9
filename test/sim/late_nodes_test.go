package sim

import (
	"testing"
	"time"

	"tracefold/internal/edge/leader"
)

// The late node died before the center confirmed that model, so it is spooled again, behind the new chain's.
func TestALateCopyOfTheCentersLastModelConfirmsNoOthers(t *testing.T) {
	exactly(t, 3, minuteWindows, func(w *world) {
		late := w.edges[0]
		if late == w.holder("shipper") {
			late = w.edges[1]
		}
		w.untilSecond(30)
		w.oracle.add(spanAt(1, time.Now()))
		w.untilSecond(0)
		w.cutLink()
		time.Sleep(w.cfg.Grace + 3*time.Second)
		late.crash()
		w.center.heal()
		w.untilSecond(0)
		w.syncDeletions()
		crashAll(w.machines()...)
		emptyEtcd(w.edges...)
		w.startAllBut(late, w.center)
		w.everyFewSeconds(2 * time.Minute)
		late.start()
		time.Sleep(2 * time.Minute)
		w.center.start()
	})
}

// The other nodes have the fingerprints of the windows before and after, and so know what is missing.
func TestASegmentCountsThatReturnsWithTheMissingFingerprints(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		stay, gone := w.edges[:3], w.edges[3:]
		refuseWrites("store/", stay...)
		w.oracle.add(spanAt(1, time.Now().Add(2*time.Minute)))
		time.Sleep(2 * w.cfg.Window)
		refuseWrites("segments/", stay...)
		refuseWrites("store/", gone...)
		w.everyFewSeconds(40 * time.Second)
		w.oracle.add(spanAt(2, time.Now()))
		w.loseEtcdWithLateNodes()
	})
}

// loseEtcdWithLateNodes has the first three of six edges start a minute before the others.
func (w *world) loseEtcdWithLateNodes() {
	crashAll(w.edges...)
	mendDisks(w.edges...)
	emptyEtcd(w.edges...)
	w.startAllBut(w.edges[3:]...)
	w.everyFewSeconds(time.Minute)
	w.startAllBut()
	time.Sleep(time.Minute)
}

func TestSegmentsCountWholeThoughTheirFingerprintsReturnLater(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		refuseWrites("store/", w.edges[:3]...)
		refuseWrites("segments/", w.edges[3:]...)
		w.mixed(time.Minute)
		w.loseEtcdWithLateNodes()
	})
}

func TestAGapInARecoveredSpoolIsNotBlamedOnTheCenter(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		w.cutLink()
		for _, without := range [][]*machine{w.edges[:3], w.edges[3:]} {
			mendDisks(w.edges...)
			refuseWrites("store/", without...)
			w.everyFewSeconds(10 * time.Second)
			time.Sleep(30 * time.Second)
		}
		w.loseEtcdWithLateNodes()
		if n := marked(w.windowsNow(), "the center was restored"); n > 0 {
			w.t.Fatalf("%d windows say that the center was restored", n)
		}
	})
}

// startWithoutTheStoredFiles has three edges with all segments start a new etcd, which has never heard of the three with all stored files.
func (w *world) startWithoutTheStoredFiles() {
	first, late := w.edges[:3], w.edges[3:]
	refuseWrites("store/", first...)
	refuseWrites("segments/", late...)
	w.mixed(30 * time.Second)
	w.cutLink()
	w.mixed(30 * time.Second)
	crashAll(w.edges...)
	emptyEtcd(first...)
	for _, m := range late {
		m.etcd = first[0].etcd
	}
	w.startAllBut(late...)
	w.mixed(20 * time.Second)
}

func TestRecoveredSegmentsAwaitEdgesThatEtcdHasForgotten(t *testing.T) {
	exactly(t, 6, minuteWindows, func(w *world) {
		w.startWithoutTheStoredFiles()
		if time.Sleep(13 * time.Minute); marked(w.windowsNow(), "away") == 0 {
			w.t.Error("no window says that data is away")
		}
		w.startAllBut()
	})
}

func TestRecoveredSegmentsCountOnceAbsentEdgesAreDeclaredLost(t *testing.T) {
	simulate(t, 86, 6, nil, func(w *world) {
		w.oracle.lossy = true
		w.oracle.finish()
		time.Sleep(time.Minute)
		refuseWrites("segments/", w.edges[3:]...)
		time.Sleep(40 * time.Second)
		s := spanAt(1, time.Now())
		w.oracle.add(s)
		crashAll(w.edges...)
		emptyEtcd(w.edges[:3]...)
		w.startAllBut(w.edges[3:]...)
		time.Sleep(10 * time.Second)
		_, err := leader.DeclareLost(w.t.Context(), w.edges[0].peer, w.holder(leader.Role).cfg.Peer)
		w.must(err)
		time.Sleep(time.Minute)
		if win := w.windowAt(s.end); win.Spans != 1 || win.marked("away") {
			w.t.Errorf("one span was acknowledged for %+v", win)
		}
	})
}

// The backup's segments have their records, and are read late because their holders start late.
func TestLateSpansCountBesideABackupsSegmentsThatAreReadLate(t *testing.T) {
	exactly(t, 6, nil, func(w *world) {
		refuseWrites("segments/", w.edges[:3]...)
		refuseWrites("store/", w.edges[3:]...)
		w.everyFewSeconds(35 * time.Second)
		counted := time.Now()
		w.oracle.add(spanAt(1, counted))
		b := w.backUp()
		time.Sleep(30 * time.Second)
		crashAll(w.edges...)
		w.restore(b, true)
		w.startAllBut(w.edges[3:]...)
		for n := range 15 {
			w.oracle.add(spanAt(2e6+n, counted))
			if time.Sleep(2 * time.Second); n == 7 {
				w.startAllBut()
			}
		}
	})
}
