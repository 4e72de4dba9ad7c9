package ledger_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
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
				calls := func() (joined uint64, marked bool) {
					answer, err := c.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{Service: "b", From: at(0), To: at(60)}, Table: sums.Callers, By: query.ByName})
					must(t, err)
					for _, s := range answer.Series {
						if s.Name == "a" {
							joined += s.Points[0].Count
						} else if s.Points[0].Count > 0 {
							t.Errorf("%d calls are from %s", s.Points[0].Count, s.Name)
						}
					}
					return joined, slices.ContainsFunc(answer.Incomplete, func(m mark.Mark) bool { return m.Reason.Code == mark.JoinsLost })
				}
				deliver(0, 181)
				deliver(181, 184)
				deliver(184, 186)
				if joined, marked := calls(); joined != 1 || marked || !c.Ledger.Cached().Region("r1").Horizon.Saved.Equal(start(60)) {
					t.Fatalf("at first %d calls are joined, marked: %v, with %+v", joined, marked, c.Ledger.Cached().Region("r1").Horizon)
				}
				expect := func(when string, unmarked bool) {
					if joined, marked := calls(); unmarked && marked || joined != 1 {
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
