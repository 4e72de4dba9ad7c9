package ledger_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// L510: the two ends of a call in minute 2 come when that is folded. The last checkpoint is made after minute 180, and then etcd's data is lost.
func TestLateCallsOfFoldedWindowsAreJoinedAgain(t *testing.T) {
	testenv.Long(t)
	cfg := ledger.Config{Limits: func(context.Context) (ledger.Limits, error) {
		return ledger.Limits{RetainModels: time.Hour, RetainDetails: 30 * day, RetainSteps: [...]time.Duration{time.Hour, 30 * day, 30 * day}}, nil
	}}
	for name, tc := range map[string]struct {
		first, callee, caller int
		unmarked              bool
	}{
		"both after the checkpoint": {0, 182, 182, true}, "one on each side": {0, 178, 182, false}, "both before": {0, 177, 178, false},
		// The regions began an hour later, and so does all else. The blocks over minute 2 are then first made for the late spans.
		"in a new block": {60, 185, 185, true}, "one in a new block": {60, 182, 185, false}, "the caller first": {60, 185, 182, false},
		// Here the hour has a block already, and only the ten minutes get a new one.
		"in a shorter block": {30, 183, 183, true},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := cfg
			if tc.first == 30 {
				cfg = ledger.Config{RecordBytes: 1 << 10, Limits: fewRecords.Limits} // which folds windows, but keeps their shortest blocks
			}
			run(t, cfg, func(t *testing.T, c center) {
				start := func(minute int) time.Time { return at(tc.first + minute) }
				time.Sleep(time.Until(start(200)))
				deliver := func(from, to int) {
					for minute := from; minute < to; minute++ {
						for region, end := range map[string]struct {
							minute int
							kind   span.Kind
						}{"r1": {tc.callee, span.KindServer}, "r2": {tc.caller, span.KindClient}} {
							var traces []querytest.Trace
							switch minute {
							case end.minute:
								traces = append(traces, half(end.kind))
							case 122: // the details of these are made after the checkpoint
								traces = append(traces, querytest.Call(1, "get", start(minute), time.Millisecond, span.StatusOK))
							}
							if len(traces) > 0 || minute == 0 || minute == to-1 {
								c.Deliver(region, spool.Window{Start: start(minute), Model: querytest.Fit(t, time.Minute, traces...)})
							}
						}
					}
					time.Sleep(5 * time.Minute)
				}
				deliver(0, 181)
				deliver(181, 184)
				deliver(184, 186)
				if joined, marked := c.callsFromA(); joined != 1 || marked || !c.Ledger.Cached().Region("r1").Horizon.Saved.Equal(start(60)) {
					t.Fatalf("at first %d calls are joined, marked: %v, with %+v", joined, marked, c.Ledger.Cached().Region("r1").Horizon)
				}
				expect := func(when string, unmarked bool) {
					if joined, marked := c.callsFromA(); unmarked && marked || joined != 1 {
						t.Fatalf("%s, %d calls are joined, marked: %v", when, joined, marked)
					}
				}
				loseEtcd := func() {
					c.Stop()
					disk := c.Disk.Clone()
					c = center{c.Anew(disk, cfg), disk, t}
				}
				loseEtcd()
				deliver(186, 188)
				expect("after a recovery", tc.unmarked)
				deliver(188, 192)
				loseEtcd()
				deliver(192, 194)
				expect("after another, from the next checkpoint", false)
				time.Sleep(time.Until(start(400)))
				deliver(194, 400)
				expect("once their records have gone", false)
			})
		})
	}
}

// L1260: the checkpoint lists blocks of ten minutes, which are then left to their hour. A recovery misses them, but must not wait for their joins.
func TestLateCallsAreJoinedAgainThoughBlocksWereThinnedSinceTheCheckpoint(t *testing.T) {
	var byWindow atomic.Int64
	cfg := ledger.Config{RecordBytes: 1 << 10, Limits: func(context.Context) (ledger.Limits, error) {
		return ledger.Limits{RetainSteps: [...]time.Duration{time.Duration(byWindow.Load()), 0, 0}}, nil
	}}
	run(t, cfg, func(t *testing.T, c center) {
		time.Sleep(time.Until(at(200)))
		c.Deliver("r1", c.window(0))
		time.Sleep(time.Minute)
		// One delivery has all the rest, so the blocks get both spans, and none of their joins.
		c.Deliver("r2", halfOfACall(t, 178, span.KindClient))
		c.Deliver("r1", halfOfACall(t, 180, span.KindServer))
		c.Deliver("r2", c.window(180))
		time.Sleep(5 * time.Minute)
		before := c.Ledger.Cached().Region("r1")
		byWindow.Store(int64(time.Hour))
		time.Sleep(time.Minute)
		after := c.Ledger.Cached().Region("r1")
		if before.Horizon.Checkpoint.Name == "" || after.Horizon.Checkpoint != before.Horizon.Checkpoint || len(before.CoarseRuns(at(0), at(60))) > 0 || len(after.CoarseRuns(at(0), at(60))) == 0 {
			t.Fatalf("the blocks were not thinned after the checkpoint: %+v, then %+v", before.Horizon, after.Horizon)
		}
		c = c.anew(c.Disk.Clone(), cfg)
		c.deliverIdle(181, 183)
		if joined, _ := c.callsFromA(); joined != 1 {
			t.Errorf("%d calls are joined", joined)
		}
	})
}

// anew replaces c with a center that has only a disk, and to which the regions go on delivering.
func (c center) anew(disk *vfs.Mem, cfg ledger.Config) center {
	c.Stop()
	return center{c.Anew(disk, cfg), disk, c.t}
}

// deliverIdle has both regions deliver some empty windows, and lets the center finish with them.
func (c center) deliverIdle(from, to int) {
	for minute := from; minute < to; minute++ {
		c.Deliver("r1", c.window(minute))
		c.Deliver("r2", c.window(minute))
	}
	time.Sleep(5 * time.Minute)
}

// callsFromA returns how many calls b has from a in the first hour, and whether that is marked. It must have no other caller.
func (c center) callsFromA() (joined uint64, marked bool) {
	answer, err := c.Sums(c.t.Context(), query.SumsQuery{Filter: query.Filter{Service: "b", From: at(0), To: at(60)}, Table: sums.Callers, By: query.ByName})
	must(c.t, err)
	for _, s := range answer.Series {
		if s.Name == "a" {
			joined += s.Points[0].Count
		} else if s.Points[0].Count > 0 {
			c.t.Errorf("%d calls are from %s", s.Points[0].Count, s.Name)
		}
	}
	return joined, slices.ContainsFunc(answer.Incomplete, func(m mark.Mark) bool { return m.Reason.Code == mark.JoinsLost })
}

// L510: the center stops when the block of ten minutes has been made again with a late call's join, and the hour's has not.
func TestLateCallsAreJoinedAgainThoughOnlyOneOfTwoBlocksHasThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cfg, disk, etcd := ledger.Config{RecordBytes: 1 << 10, Limits: fewRecords.Limits}, vfs.NewMem(), coord.NewMem(1)
		c := center{querytest.OnEtcd(t, disk, etcd, cfg), disk, t}
		time.Sleep(time.Until(at(200)))
		c.deliverIdle(0, 1)
		c.Deliver("r2", halfOfACall(t, 178, span.KindClient))
		c.Deliver("r1", halfOfACall(t, 180, span.KindServer))
		c.Deliver("r2", c.window(180))
		time.Sleep(5 * time.Minute)
		var left atomic.Pointer[vfs.Mem]
		etcd.SetFaultByKeys(func(_ string, keys []string, applied bool) error {
			if applied && slices.ContainsFunc(keys, func(key string) bool { return strings.HasSuffix(key, fmt.Sprint("r1/block/false-0-", at(0).Unix())) }) {
				left.CompareAndSwap(nil, disk.Clone())
			}
			return nil
		})
		c.Deliver("r2", c.window(190))
		c.Deliver("r1", c.window(190))
		if time.Sleep(5 * time.Minute); left.Load() == nil {
			t.Fatal("the block was not made again")
		}
		c = c.anew(left.Load(), cfg)
		c.deliverIdle(191, 193)
		if joined, _ := c.callsFromA(); joined != 1 {
			t.Errorf("%d calls are joined", joined)
		}
	})
}

// L510: the block is made when both models have been joined, and the caller's region has yet to answer.
func TestLateCallsAreJoinedAgainThoughTheirAnswerCameAfterTheBlock(t *testing.T) {
	testenv.KnownBug(t, "L510", "after the recovery, 0 calls are joined")
	cfg := ledger.Config{RecordBytes: 1 << 10, Limits: fewRecords.Limits}
	run(t, cfg, func(t *testing.T, c center) {
		time.Sleep(time.Until(at(200)))
		caller := withheld(t, 178, half(span.KindClient))
		c.deliverIdle(0, 1)
		c.Deliver("r2", caller)
		c.Deliver("r1", halfOfACall(t, 179, span.KindServer))
		// The block must have this later call's join by the next step of folding, and so says that the models above were joined too.
		for region, kind := range map[string]span.Kind{"r1": span.KindServer, "r2": span.KindClient} {
			other := half(kind)
			other.ID[0], other.Spans[0].Op = 1, span.NewOp("other in "+region, "op", kind)
			c.Deliver(region, spool.Window{Start: at(180), Model: querytest.Fit(t, time.Minute, other)})
		}
		c.deliverIdle(181, 182)
		c.deliverIdle(190, 191)
		c.answer("r2", caller)
		time.Sleep(time.Minute)
		if joined, _ := c.callsFromA(); joined != 1 {
			t.Fatalf("at first %d calls are joined", joined)
		}
		c = c.anew(c.Disk.Clone(), cfg)
		c.deliverIdle(191, 193)
		c.answer("r2", caller)
		time.Sleep(time.Minute)
		if joined, _ := c.callsFromA(); joined != 1 {
			t.Errorf("after the recovery, %d calls are joined", joined)
		}
	})
}
