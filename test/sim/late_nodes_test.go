package sim

import (
	"testing"
	"time"

	"tracefold/internal/testenv"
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
	testenv.KnownBug(t, "L33", "spans were acknowledged and")
	exactly(t, 6, nil, func(w *world) {
		refuseWrites("store/", w.edges[:3]...)
		refuseWrites("segments/", w.edges[3:]...)
		w.mixed(time.Minute)
		w.loseEtcdWithLateNodes()
	})
}

func TestAGapInARecoveredSpoolIsNotBlamedOnTheCenter(t *testing.T) {
	testenv.KnownBug(t, "L34", "windows say that the center was restored")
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
