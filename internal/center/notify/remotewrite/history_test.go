package remotewrite

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// W531: the receiver has had these windows. In counters that begin from zero, they would all be new traffic.
func TestWindowsThatAreAppliedAgainAreNotSentAgain(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s := siteOf(t, querytest.OnDisk(t, disk, ledger.Config{}), config.RemoteWrite{}, "")
	s.deliver(0, 12)
	s.sentUntil(12)
	s.stop()
	s.Stop()
	if _, err := s.etcd.Txn(t.Context(), nil, coord.Delete(prefix+"r1")); err != nil {
		t.Fatal(err)
	}
	// The node starts before its ledger has found the files.
	var started time.Time
	started, s.Center = time.Now(), s.Anew(disk, ledger.Config{})
	s.deliver(12, 13)
	s.restartAt(started)
	s.sentUntil(13)
	s.wants(back, at(13), just(10))
}

// W530: the receiver was down for longer than the models are kept.
func TestABacklogThatWasFoldedIsSentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limits atomic.Pointer[ledger.Limits]
		limits.Store(new(ledger.Limits))
		c := querytest.New(t, ledger.Config{RecordBytes: 1, Limits: func(context.Context) (ledger.Limits, error) { return *limits.Load(), nil }})
		start := ledger.Ceil(time.Now().Add(1), time.Hour)
		minute := func(n int) time.Time { return start.Add(time.Duration(n) * time.Minute) }
		time.Sleep(time.Until(start) + 40*time.Hour)
		// Each model has a call of its own window, and a late one for the window of the model before it.
		windows := []int{3, 4, 50, 100, 170, 200, 260, 330, 400, 470}
		for i, n := range windows {
			traces := []querytest.Trace{querytest.Call(uint64(2*i+1), "op", minute(n).Add(time.Second), time.Millisecond, span.StatusUnset)}
			if i > 0 {
				traces = append(traces, querytest.Call(uint64(2*i+2), "op", minute(windows[i-1]).Add(time.Second), time.Millisecond, span.StatusUnset))
			}
			c.Deliver("r1", spool.Window{Start: minute(n), Model: querytest.Fit(t, time.Minute, traces...)})
		}
		const long = 1000 * time.Hour
		limits.Store(&ledger.Limits{RetainModels: time.Hour, RetainDetails: long, RetainSteps: [3]time.Duration{long, long, long}})
		time.Sleep(10 * time.Minute)
		r := c.Ledger.Cached().Region("r1")
		if !r.Horizon.Deleted.After(minute(50)) {
			t.Fatalf("the records are still there: %+v", r.Horizon)
		}

		s, all := newSchema(config.RemoteWrite{Labels: []string{"service_name"}}), totals{}
		for p := (&place{region: "r1", Since: minute(3), Until: minute(3)}); p.Until.Before(r.Next); {
			d, err := query.Read(t.Context(), c.Engine, func(ctx context.Context, n *query.Snapshot) (*delivery, error) { return s.read(ctx, n, p, nil) })
			if err != nil || d.window.State != ledger.Applied {
				t.Fatalf("after %s comes %+v, %v", p.Until, d, err)
			}
			all.add(s, d)
			p.Until = d.window.End
		}
		if got := all[separator+"back"]; got == nil || got.count != uint64(2*len(windows)-1) || got.owed != nil {
			t.Errorf("the total is %+v", got)
		}
	})
}
