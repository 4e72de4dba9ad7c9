package ledger_test

import (
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// The snapshot has one call of window 1, and the region's own disks have that and two more.
func TestAWholeWindowCountsInPlaceOfWhatASnapshotHadOfIt(t *testing.T) {
	for writers, want := range map[string]uint64{"own": 4, "own stranger": 2} {
		t.Run(writers, func(t *testing.T) {
			run(t, ledger.Config{}, func(t *testing.T, c center) {
				until := func(second int64, w spool.Window) spool.Window {
					for range w.Writers {
						w.Stamps = append(w.Stamps, spool.Stamps{w.Start.Unix(), w.Start.Unix() + second})
					}
					return w
				}
				calls := func(n uint64) spool.Window {
					var traces []querytest.Trace
					for id := range n {
						traces = append(traces, querytest.Call(7+id, "other", at(1).Add(time.Second), time.Millisecond, span.StatusOK))
					}
					return spool.Window{Start: at(1), Model: querytest.Fit(t, time.Minute, traces...)}
				}
				own := sealedBy("own", nil, c.chain(0, "a", until(59, by("own", c.window(0, 0))), until(59, by("own", calls(3)))))
				restored := sealedBy("restored", own[:1], c.chain(0, own[0].Hash(), append([]spool.Window{until(10, by(writers, calls(1)))}, c.idle(2, 14)...)...))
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
