package query_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/model/stitch"
)

// askWatch makes the asks of the windows before a time slow, and counts what a center gets meanwhile.
type askWatch struct {
	before      time.Time
	slow        atomic.Int64 // parts of those asks that were served
	slowAtReply atomic.Int64 // how many they were when r0 first brought anchors of its newest window
	newest      time.Time
}

type watchedAsks struct {
	link.Asker
	watch *atomic.Pointer[askWatch]
}

func (a watchedAsks) Ask(ctx context.Context, region string, window time.Time, byTrace bool) (stitch.Ask, error) {
	if w := a.watch.Load(); w != nil && window.Before(w.before) {
		time.Sleep(3 * time.Second)
		w.slow.Add(1)
	}
	return a.Asker.Ask(ctx, region, window, byTrace)
}

func (a watchedAsks) Reply(ctx context.Context, region string, reply *link.Reply) error {
	for _, answer := range reply.Answers {
		if w := a.watch.Load(); w != nil && region == "r0" && answer.Window.Equal(w.newest) && len(answer.Anchors) > 0 {
			w.slowAtReply.CompareAndSwap(0, w.slow.Load())
		}
	}
	return a.Asker.Reply(ctx, region, reply)
}

// D1611: a region's new shipper has none of the asks of the last 15 minutes.
func TestANewShipperAnswersRecentAsksBeforeItHasTheOldOnes(t *testing.T) {
	const minutes, crash = 9, 5 // the last three minutes have only late spans
	windows, truth, _, _ := cutWorkload(t, minutes, true)
	synctest.Test(t, func(t *testing.T) {
		a := newAsking(t)
		for minute := range minutes {
			if minute == crash {
				a.settled()
				a.regions[0].Crash(a.regions[0].Shipper(), 1)
				a.watch.Store(&askWatch{before: at(minute - 1), newest: at(minute)})
			}
			for region := range windows {
				a.seal(region, windows[region][minute])
			}
		}
		got := edges(t, a.settled(), query.SumsQuery{Table: sums.Calls, Step: query.PerWindow})
		if compareEdges(t, got, sums.Calls, truth); len(got.Incomplete) > 0 {
			t.Errorf("the calls are marked: %v", got.Incomplete)
		}
		if w := a.watch.Load(); w.slowAtReply.Load() == 0 || 2*w.slowAtReply.Load() > w.slow.Load() {
			t.Errorf("the newest window's anchors came after %d of %d parts of old asks", w.slowAtReply.Load(), w.slow.Load())
		}
	})
}
