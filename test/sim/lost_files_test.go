package sim

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/leader"
)

// The edge fails to take one of the commit's files. The power fails before repair has made up for that, and only this edge keeps its disk.
func TestAnEdgeThatMissedAFileOfACommitCountsAllByItself(t *testing.T) {
	t.Parallel()
	for _, missed := range []int64{0, 4} { // three files of fingerprints come first, and then the digests, the keys and the model in any order
		t.Run(fmt.Sprint(missed), func(t *testing.T) {
			exactly(t, 3, nil, func(w *world) {
				w.mixed(14 * time.Second)
				w.cutLink()
				w.mixed(20 * time.Second) // until just before a seal
				var files atomic.Int64
				w.edges[2].disk.SetFault(func(op vfs.Op, name string) error {
					return errIf(op == vfs.OpCreate && strings.HasPrefix(name, "store/") && files.Add(1)-1 == missed, syscall.EIO)
				})
				for files.Load() == 0 {
					time.Sleep(300 * time.Millisecond)
				}
				w.refound()
				w.center.heal()
				w.mixed(time.Minute)
				w.startAllBut()
			})
		})
	}
}

var receiptName = regexp.MustCompile(`fingerprints/\d+-receipt-`)

// deleteFingerprints leaves the receipts.
func (w *world) deleteFingerprints(machines ...*machine) {
	for _, m := range machines {
		for _, name := range m.disk.Files() {
			if data, _ := vfs.ReadFile(m.disk, name); bytes.Contains(data, []byte("fingerprints/")) && !receiptName.Match(data) {
				w.must(m.disk.Remove(name))
			}
		}
		w.must(m.disk.SyncDir("store"))
	}
}

func TestSegmentsCountOnceThoughEtcdAndTheFingerprintsAreLost(t *testing.T) {
	t.Parallel()
	for _, sent := range []time.Duration{34 * time.Second, 38 * time.Second} { // until before a seal, and after one
		t.Run(fmt.Sprint(sent), func(t *testing.T) {
			exactly(t, 3, nil, func(w *world) {
				for range 2 {
					w.untilSecond(0)
					w.mixed(sent)
					crashAll(w.edges...)
					w.deleteFingerprints(w.edges...)
					w.loseEtcd()
				}
			})
		})
	}
}

// Every copy of the model goes, with the fingerprints, while its segments are still held.
func TestALostModelIsMadeAgainFromItsSegments(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{false, true} {
		t.Run(fmt.Sprint("it returns: ", returns), func(t *testing.T) {
			exactly(t, 6, nil, func(w *world) {
				stay, gone := w.edges[:3], w.edges[3:]
				refuseWrites("store/", stay...)
				refuseWrites("segments/", gone...)
				w.mixed(30 * time.Second)
				w.cutLink()
				w.mixed(8 * time.Second) // until just after a seal
				crashAll(gone...)
				mendDisks(stay...)
				time.Sleep(time.Minute)
				_, err := leader.DeclareLost(w.t.Context(), stay[0].peer, w.holder(leader.Role).cfg.Peer)
				w.must(err)
				w.center.heal()
				time.Sleep(time.Minute)
				if !returns {
					w.deleteStoredFiles(gone...)
				}
				w.startAllBut()
			})
		})
	}
}
