package ledger_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// The snapshot has one call of window 1, and the region's own disks have that and two more.
func TestAWholeWindowCountsInPlaceOfWhatASnapshotHadOfIt(t *testing.T) {
	for writers, want := range map[string]uint64{"own": 4, "own stranger": 2} {
		t.Run(writers, func(t *testing.T) {
			run(t, ledger.Config{}, func(t *testing.T, c center) {
				own := sealedBy("own", nil, c.chain(0, "a", until(59, by("own", c.window(0, 0))), until(59, by("own", callsInWindow1(t, 3)))))
				restored := sealedBy("restored", own[:1], c.chain(0, own[0].Hash(), append([]spool.Window{until(10, by(writers, callsInWindow1(t, 1)))}, c.idle(2, 14)...)...))
				restored[0].SealerStarted = at(5)
				c.send(own[0])
				c.send(restored[:11]...)
				time.Sleep(time.Hour) // so that a roll-up has the snapshot's model
				check := func(when string) {
					if calls, exported := c.calls(), c.exported(); calls != want || exported != int(want) {
						t.Errorf("%s: %d calls, and %d in the export, of %d", when, calls, exported, want)
					}
				}
				c.send(own[1])
				check("at once")
				c.send(restored[11])
				time.Sleep(time.Hour)
				check("in a new roll-up")
				c = c.withoutEtcd(ledger.Config{})
				c.send(restored[12])
				time.Sleep(time.Hour)
				check("after a loss of etcd's data")
			})
		})
	}
}

// L30: the region runs from two snapshots of window 1 in turn, and then from its own disks.
func TestAWholeWindowCountsAfterTwoSnapshotsOfIt(t *testing.T) {
	for _, order := range [][2]uint64{{1, 2}, {2, 1}, {0, 2}} { // how many of the window's three calls each has
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			run(t, ledger.Config{}, func(t *testing.T, c center) {
				before := sealedBy("own", nil, c.chain(0, "a", until(59, by("own", c.window(0, 0)))))
				history := func(sealer string, calls uint64) []link.SentWindow {
					windows := append([]spool.Window{until(int64(calls)*10, by("own", callsInWindow1(t, calls)))}, c.idle(2, 14)...)
					parcels := sealedBy(sealer, before, c.chain(0, before[0].Hash(), windows...))
					parcels[0].SealerStarted, parcels[0].Taken = at(5), model.Totals{Spans: 2 * calls}
					return parcels
				}
				check := func(when string, want uint64) {
					if calls, exported := c.calls(), c.exported(); calls != want || exported != int(want) {
						t.Errorf("%s: %d calls, and %d in the export, of %d", when, calls, exported, want)
					}
				}
				first := history("one", order[0])
				c.send(before[0])
				c.send(first[:10]...)
				c.send(history("another", order[1])[0])
				c.send(first[10])
				time.Sleep(time.Hour) // so that a roll-up has the later snapshot's model
				check("after the snapshots", 3)
				c.send(history("own again", 3)[0])
				check("at once", 4)
				c.send(first[11])
				time.Sleep(time.Hour)
				check("in a new roll-up", 4)

				withoutSums := c.withoutEtcd(ledger.Config{})
				c = c.withoutEtcd(ledger.Config{})
				c.send(first[12])
				time.Sleep(time.Hour)
				check("after a loss of etcd's data", 4)

				withoutSums.Stop()
				for _, file := range withoutSums.Disk.Files() {
					if bytes.Contains(withoutSums.Disk.Peek(file), []byte("TFSM")) {
						must(t, withoutSums.Disk.Remove(file))
					}
				}
				c = withoutSums.withoutEtcd(ledger.Config{})
				c.send(first[12])
				time.Sleep(time.Hour)
				check("after a loss of the sums too", 4)
			})
		})
	}
}

// until stamps a window's data as having come up to some second of it.
func until(second int64, w spool.Window) spool.Window {
	for range w.Writers {
		w.Stamps = append(w.Stamps, spool.Stamps{w.Start.Unix(), w.Start.Unix() + second})
	}
	return w
}

func callsInWindow1(t *testing.T, n uint64) spool.Window {
	var traces []querytest.Trace
	for id := range n {
		traces = append(traces, querytest.Call(7+id, "other", at(1).Add(time.Second), time.Millisecond, span.StatusOK))
	}
	return spool.Window{Start: at(1), Model: querytest.Fit(t, time.Minute, traces...)}
}
