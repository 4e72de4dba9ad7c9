package query_test

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// r0 is cut off, and r1 cannot pass its keys on. In each of r1's minutes, a third are of answered calls, and most of the rest are spare.
func TestKeysGiveWayWhileAnotherRegionIsCutOff(t *testing.T) {
	const minutes = 20
	client, server := span.KindClient, span.KindServer
	failed := ending(2, 2, 1, "local", server)
	failed.Status = span.StatusError
	spans := []timed{
		{1, 1, 1, ending(1, 1, 0, "front", client)}, {0, 1, 1, ending(1, 2, 1, "called", server)},
		{1, 2, 2, ending(2, 1, 0, "front", client)}, {1, 2, 2, failed}, {0, 2, 2, ending(2, 3, 1, "retried", server)},
		{1, 3, 3, ending(3, 1, 0, "front", client)}, {1, 3, 3, ending(3, 2, 1, "local", server)}, {0, 3, 3, ending(3, 3, 1, "mirrored", server)},
		{1, 4, 4, ending(4, 1, 0, "front", server)}, {0, 4, 4, ending(4, 2, 1, "spanless", server)},
	}
	for minute := range minutes {
		trace := byte(10 + minute)
		spans = append(spans, timed{1, minute, trace, ending(minute, 1, 0, "busy", server)})
		for id := uint64(2); id < 600; id += 3 {
			spans = append(spans, timed{1, minute, trace, ending(minute, id, 1, "busy", span.KindInternal)},
				timed{1, minute, trace, ending(minute, id+1, 1, "busy", client)}, timed{1, minute, trace, ending(minute, id+2, id+1, "near", server)})
		}
	}
	for i := range spans {
		spans[i].Flags |= span.RemoteParent
	}
	windows, all := fitTimed(t, minutes, spans...), 0
	for _, w := range windows[1] {
		all += len(w.SpanIndex)
	}
	for name, c := range map[string]struct {
		share  float64 // of the keys that the disks hold
		passed bool    // what is left then goes to the center
		calls  string
		marked []int
		reason string
	}{
		"room for all":   {2, false, "front>called:1 front>mirrored:1 front>retried:1 front>spanless:1", nil, ""},
		"for all calls":  {0.7, false, "?>spanless:1 front>called:1 front>mirrored:1 front>retried:1", []int{4}, "given up some keys"},
		"for open calls": {0.1, false, "?>mirrored:1 ?>spanless:1 front>called:1 front>retried:1", []int{3, 4}, "given up some keys"},
		"and passed on":  {0.1, true, "?>mirrored:1 ?>spanless:1 front>called:1 front>retried:1", []int{3, 4}, "given up some keys"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var room atomic.Int64
				room.Store(math.MaxInt64)
				limit := int64(c.share * float64(all))
				a := newAskingWith(t, ledger.Limits{}, link.Config{SpanIndexRoom: room.Load, ReserveLimit: func() int64 { return limit }})
				a.wans[0].Cut()
				for minute := range minutes {
					for region := range windows {
						a.seal(region, windows[region][minute])
					}
					time.Sleep(20 * time.Second)
					r := a.regions[1]
					if firm, _ := r.Up(r.Names[0]).Value.(*spool.Spool).FirmBytes(); max(firm, a.spanIndexBytes(1)) > limit {
						t.Fatalf("r1 keeps %d bytes of keys, and pushes back for %d, with room for %d", a.spanIndexBytes(1), firm, limit)
					}
				}
				if c.passed {
					room.Store(1)
					time.Sleep(time.Minute)
				}
				a.wans[0].Heal()
				if calls, marked := graphOf(t, a.settled(), minutes, c.reason); calls != c.calls || !slices.Equal(marked, c.marked) {
					t.Errorf("%q, marked in %v", calls, marked)
				}
			})
		})
	}
}

// r0 is cut off with no room for keys. Its calls have no client span, and their two spans are in different models, in either order.
func TestARegionsOwnLateCallsOutlastThinning(t *testing.T) {
	const minutes = 4
	server := span.KindServer
	spans := []timed{
		{0, 1, 1, ending(1, 1, 0, "front", server)}, {0, 2, 1, ending(1, 2, 1, "late", server)},
		{0, 2, 2, ending(2, 1, 0, "front", server)}, {0, 1, 2, ending(1, 2, 1, "early", server)},
		{0, 1, 3, ending(1, 1, 0, "idle", server)}, {0, 2, 4, ending(2, 1, 0, "idle", server)},
	}
	for i := range spans {
		spans[i].Flags |= span.RemoteParent
	}
	windows := fitTimed(t, minutes, spans...)
	synctest.Test(t, func(t *testing.T) {
		var limit atomic.Int64
		limit.Store(math.MaxInt64)
		a := newAskingWith(t, ledger.Limits{}, link.Config{ReserveLimit: limit.Load})
		a.wans[0].Cut()
		for minute := range minutes {
			for region := range windows {
				a.seal(region, windows[region][minute])
			}
		}
		time.Sleep(time.Minute)
		whole := a.spanIndexBytes(0)
		limit.Store(1)
		if time.Sleep(time.Minute); a.spanIndexBytes(0) >= whole {
			t.Fatal("no key went")
		}
		a.wans[0].Heal()
		if calls, marked := graphOf(t, a.settled(), minutes, ""); calls != "front>early:1 front>late:1" || marked != nil {
			t.Errorf("%q, marked in %v", calls, marked)
		}
	})
}

// W134. A root client in r1, which is cut off, shares its id with a root server in r0.
func TestACallBetweenRootsIsJoinedOrMarkedWhenKeysAreThinned(t *testing.T) {
	const minutes = 10
	spans := []timed{{1, 1, 1, ending(1, 1, 0, "front", span.KindClient)}, {0, 1, 1, ending(1, 1, 0, "back", span.KindServer)}}
	for id := range uint64(100) {
		spans = append(spans, timed{0, 1, 2, ending(1, 1+id, min(id, 1), "busy", span.KindInternal)})
	}
	windows := fitTimed(t, minutes, spans...)
	for limit, want := range map[int64]struct {
		calls  string
		marked []int
	}{200: {"front>back:1", nil}, 1: {"", []int{1}}} {
		synctest.Test(t, func(t *testing.T) {
			a := newAskingWith(t, ledger.Limits{}, link.Config{ReserveLimit: func() int64 { return limit }})
			a.wans[1].Cut()
			for minute := range 3 {
				for region := range windows {
					a.seal(region, windows[region][minute])
				}
			}
			time.Sleep(time.Minute)
			a.wans[1].Heal()
			if calls, marked := graphOf(t, a.play(windows, 3, minutes), minutes, "no longer had their keys"); calls != want.calls || !slices.Equal(marked, want.marked) {
				t.Errorf("with room for %d bytes: %q, marked in %v", limit, calls, marked)
			}
		})
	}
}
