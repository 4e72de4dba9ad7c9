package query_test

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

// answerRounds does what a region's shipper does, until the center asks no more. It empties the reserves that are released.
func answerRounds(t *testing.T, c *querytest.Center, own string, windows []spool.Window) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	for range 100 {
		round, err := c.Ledger.Round(t.Context(), own)
		must(err)
		reply := &link.Reply{From: round.From, To: round.To}
		for i, w := range windows {
			var index *model.SpanIndex
			if w.SpanIndex != nil {
				index, err = model.OpenSpanIndex(int64(len(w.SpanIndex)), sums.InMemory(w.SpanIndex))
				must(err)
			}
			var asks []stitch.Ask
			for region, start := range round.Asked(w.Start, time.Minute) {
				ask, err := c.Ledger.Ask(t.Context(), region, start, index != nil && index.ByTrace())
				must(err)
				asks = append(asks, ask)
			}
			if a := (link.Answer{Window: w.Start}); len(asks) > 0 && slices.ContainsFunc(round.SpanIndexes, w.Start.Equal) {
				if index != nil {
					a.ModelHash = spool.Hash(w.Model)
					a.Anchors, err = index.Answer(asks...)
					must(err)
				}
				reply.Answers = append(reply.Answers, a)
			}
			if w.Start.Before(round.Release) {
				windows[i].SpanIndex = nil
			}
		}
		if round.To == nil {
			return
		}
		must(c.Ledger.Reply(t.Context(), own, reply))
	}
	t.Fatal("the rounds do not end")
}

// The center loses its etcd data long after the caller's model and reserve have gone.
func TestJoinedCallsAreRecoveredWithTheLedger(t *testing.T) {
	const minutes = 40
	for _, damaged := range []bool{false, true} {
		windows := lateCallees(t, minutes)[0]
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(at(60)))
			cfg, disk := querytest.Within(ledger.Limits{RetainModels: time.Minute}), vfs.NewMem()
			c := querytest.OnDisk(t, disk, cfg)
			for _, w := range windows {
				c.Deliver("r0", w)
				answerRounds(t, c, "r0", windows)
			}
			time.Sleep(time.Hour)
			first := c.Ledger.Cached().Region("r0").Records[0]
			if first.Model.Name+first.Retained.Name != "" || windows[0].SpanIndex != nil {
				t.Fatalf("the model or the reserve is still there: %+v", first)
			}
			disk = disk.Clone()
			for _, name := range disk.Files() {
				if b, _ := vfs.ReadFile(disk, name); damaged && bytes.Contains(b, []byte(first.Answers.Name)) {
					_ = disk.Remove(name) // the result shows whether that worked
				}
			}
			c = querytest.OnDisk(t, disk, cfg)
			time.Sleep(time.Hour)
			answerRounds(t, c, "r0", windows)
			calls, marked := graphOf(t, c, minutes-2, "the center lost their keys")
			if damaged && (calls != "?>back:1 ?>web:1 ?>worker:1" || !slices.Contains(marked, 1)) || !damaged && (calls != "?>web:1 front>back:1 front>worker:1" || marked != nil) {
				t.Errorf("with the answers lost (%v): %q, marked in %v", damaged, calls, marked)
			}
		})
	}
}
