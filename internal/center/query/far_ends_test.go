package query_test

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Callees are in r0, and most callers in r1.
func TestCallsWhoseEndsAreFarApart(t *testing.T) {
	const minutes = 20
	caller := func(trace byte, model, minute int, kind span.Kind) timed {
		return timed{1, model, trace, ending(minute, 1, 0, "front", kind)}
	}
	callee := func(trace byte, model, minute int, kind span.Kind) timed {
		return timed{0, model, trace, ending(minute, 2, 1, "back", kind)}
	}
	client, server, producer, consumer := span.KindClient, span.KindServer, span.KindProducer, span.KindConsumer
	database := ending(1, 1, 0, "front", client)
	database.Attrs = []span.Attr{{Pair: span.NewPair("db.statement", span.TypeString, "COMMIT")}}
	database.Derive()
	for name, c := range map[string]struct {
		spans  []timed
		lose   bool  // r1 loses spans of minute 5
		room   int64 // for keys from minute 10 on, if it is short
		limit  int64 // likewise, and none can be passed on
		calls  string
		marked []int
		reason string
	}{
		"a callee that is 12 minutes late":   {spans: []timed{caller(1, 1, 1, client), callee(1, 13, 1, server)}, calls: "front>back:1"},
		"a caller that is 12 minutes late":   {spans: []timed{caller(1, 13, 1, client), callee(1, 1, 1, server)}, calls: "front>back:1"},
		"a consumer that lags 12 minutes":    {spans: []timed{caller(1, 1, 1, producer), callee(1, 13, 13, consumer)}, calls: "front>back:1"},
		"a caller that sends no client span": {spans: []timed{caller(1, 1, 1, server), callee(1, 1, 1, server)}, calls: "front>back:1"},
		"both 18 minutes late":               {spans: []timed{caller(1, 19, 1, client), callee(1, 19, 1, server)}, calls: "front>back:1"},
		"a parent that never comes":          {spans: []timed{callee(1, 1, 1, server), callee(2, 9, 2, consumer)}, calls: "?>back:2"},
		"a callee that is too late": {
			spans: []timed{caller(1, 1, 1, client), callee(1, 19, 1, server), callee(2, 19, 19, server)}, calls: "?>back:2", marked: []int{1}, reason: "too late",
		},
		"a caller that is too late": {
			spans: []timed{caller(1, 19, 1, client), callee(1, 1, 1, server), callee(2, 6, 6, server)}, calls: "?>back:2", marked: []int{1}, reason: "too late",
		},
		"a loss marks the unjoined in its reach": {
			spans: []timed{callee(1, 1, 1, server), callee(2, 14, 14, consumer), caller(3, 9, 9, producer), callee(3, 11, 11, consumer)},
			lose:  true, calls: "?>back:2 front>back:1", marked: []int{1, 14}, reason: "windows of r1 are incomplete",
		},
		"a lost shard, and callers with keys": {
			spans: []timed{{0, 1, 1, ending(1, 1, 0, "front", server)}, caller(2, 1, 1, client), restarted(2), callee(1, 2, 1, server), callee(2, 2, 1, server)},
			calls: "front>back:1 front>back:1", // from each region
		},
		"a lost shard, and a caller that is no client": {
			spans: []timed{{0, 0, 2, ending(0, 1, 0, "front", client)}, {0, 1, 1, ending(1, 1, 0, "front", server)}, restarted(2), callee(1, 2, 1, server)},
			calls: "front>back:1",
		},
		"a lost shard, and a caller that queries": {
			spans: []timed{{0, 1, 1, database}, restarted(2), callee(1, 2, 1, server)},
			calls: "front>back:1",
		},
		"a lost shard, and a caller that sent no span": {
			spans: []timed{{0, 1, 2, database}, restarted(2), callee(1, 2, 1, server)},
			calls: "?>back:1",
		},
		"old keys that had no room mark only the trailing": {
			spans: []timed{caller(1, 1, 1, producer), callee(1, 13, 13, consumer), callee(2, 11, 11, server), caller(3, 9, 9, client)},
			limit: 1, calls: "?>back:2", marked: []int{13}, reason: "keys that old",
		},
		"old keys that the link has room for": {
			spans: []timed{caller(1, 1, 1, producer), callee(1, 13, 13, consumer)}, room: 1, calls: "front>back:1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			windows := fitTimed(t, minutes, c.spans...)
			if c.lose {
				windows[1][5].Notes = []spool.Note{{Reason: "acknowledged data may have been lost", From: at(5), To: at(6)}}
			}
			synctest.Test(t, func(t *testing.T) {
				var room, limit atomic.Int64
				room.Store(math.MaxInt64)
				limit.Store(math.MaxInt64)
				a := newAskingWith(t, ledger.Limits{}, link.Config{SpanIndexRoom: room.Load, ReserveLimit: limit.Load})
				a.play(windows, 0, 10)
				room.Store(cmp.Or(c.room, math.MaxInt64))
				limit.Store(cmp.Or(c.limit, math.MaxInt64))
				time.Sleep(time.Minute)
				if calls, marked := graphOf(t, a.play(windows, 10, minutes), minutes, c.reason); calls != c.calls || !slices.Equal(marked, c.marked) {
					t.Errorf("%q, marked in %v", calls, marked)
				}
			})
		})
	}
}

func TestSpansWhoseKeysCollideAreNotJoined(t *testing.T) {
	const id, like = 1888877, 2780925
	if trace := stitch.TraceOf(span.TraceID{1, 1}).Hash; stitch.KeyOf(trace, id) != stitch.KeyOf(trace, like) {
		t.Fatal("the keys differ")
	}
	windows := fitTimed(t, 1, timed{1, 0, 1, ending(0, id, 0, "front", span.KindClient)},
		timed{0, 0, 1, ending(0, 2, id, "back", span.KindServer)}, timed{0, 0, 1, ending(0, 3, like, "stranger", span.KindServer)})
	synctest.Test(t, func(t *testing.T) {
		c := newAsking(t).play(windows, 0, 1)
		if calls, marked := graphOf(t, c, 1, ""); calls != "?>stranger:1 front>back:1" || marked != nil {
			t.Errorf("%q, marked in %v", calls, marked)
		}
		var unjoined []string
		err := c.Export(t.Context(), query.TraceQuery{Filter: query.Filter{From: at(0), To: at(1)}}, func(query.Coverage) {}, func(trace *regen.Trace) error {
			for _, s := range trace.Spans {
				if s.Fragment {
					unjoined = append(unjoined, s.Op.Service)
				}
			}
			return nil
		})
		if err != nil || !slices.Equal(unjoined, []string{"stranger"}) {
			t.Errorf("the export has %v without parents: %v", unjoined, err)
		}
	})
}

func TestACallWithNoSpanOfItsOwnIsJoinedAcrossRegions(t *testing.T) {
	windows := fitTimed(t, 2, timed{1, 0, 2, ending(0, 1, 0, "front", span.KindClient)},
		timed{1, 1, 1, ending(1, 1, 0, "front", span.KindServer)}, timed{0, 1, 1, ending(1, 2, 1, "back", span.KindServer)})
	synctest.Test(t, func(t *testing.T) {
		if calls, marked := graphOf(t, newAsking(t).play(windows, 0, 2), 2, ""); calls != "front>back:1" || marked != nil {
			t.Errorf("%q, marked in %v", calls, marked)
		}
	})
}

func TestAConsumerThatLagsPastTheReachCountsAsNotSeen(t *testing.T) {
	const minutes = 20
	windows := fitTimed(t, minutes, timed{1, 1, 1, ending(1, 1, 0, "front", span.KindProducer)}, timed{0, 19, 1, ending(19, 2, 1, "back", span.KindConsumer)})
	synctest.Test(t, func(t *testing.T) {
		if calls, marked := graphOf(t, newAsking(t).play(windows, 0, minutes), minutes, ""); calls != "?>back:1" || marked != nil {
			t.Errorf("%q, marked in %v", calls, marked)
		}
	})
}

// The center keeps 5 minutes of sums, so the producer's window has gone when its consumer comes.
func TestAConsumerWhoseProducersWindowHasExpiredIsMarked(t *testing.T) {
	const minutes = 12
	windows := fitTimed(t, minutes, timed{1, 1, 1, ending(1, 1, 0, "front", span.KindProducer)},
		timed{0, 11, 1, ending(11, 2, 1, "back", span.KindConsumer)}, timed{0, 10, 2, ending(10, 2, 1, "web", span.KindServer)})
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(at(60)))
		a := newAskingWithin(t, ledger.Limits{RetainSums: 5 * time.Minute}, nil)
		a.play(windows, 0, 10)
		if calls, marked := graphOf(t, a.play(windows, 10, minutes), minutes, "had expired"); calls != "?>back:1 ?>web:1" || !slices.Equal(marked, []int{11}) {
			t.Errorf("%q, marked in %v", calls, marked)
		}
	})
}
