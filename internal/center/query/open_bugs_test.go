package query_test

import (
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/link"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestAConsumerThatLagsEighteenMinutesIsJoinedOrMarked(t *testing.T) {
	testenv.KnownBug(t, "V13", `has no producer, and no mark`)
	const minutes = 20
	windows := fitTimed(t, minutes, timed{1, 1, 1, ending(1, 1, 0, "front", span.KindProducer)}, timed{0, 19, 1, ending(19, 2, 1, "back", span.KindConsumer)})
	synctest.Test(t, func(t *testing.T) {
		if calls, marked := graphOf(t, newAsking(t).play(windows, 0, minutes), minutes, ""); calls != "front>back:1" && marked == nil {
			t.Errorf("%q has no producer, and no mark", calls)
		}
	})
}

func TestACallWithNoClientSpanOutlastsALackOfRoom(t *testing.T) {
	testenv.KnownBug(t, "Z7+", `"\?>back:1", marked in \[1\]`)
	caller := ending(1, 1, 0, "front", span.KindServer)
	caller.Flags = span.RemoteParent
	windows := fitTimed(t, 2, timed{1, 1, 1, caller}, timed{0, 1, 1, ending(1, 2, 1, "back", span.KindServer)})
	synctest.Test(t, func(t *testing.T) {
		a := newAskingWith(t, ledger.Limits{}, link.Config{ReserveLimit: func() int64 { return 1 }})
		a.wans[0].Cut()
		time.AfterFunc(time.Minute, a.wans[0].Heal)
		if calls, marked := graphOf(t, a.play(windows, 0, 2), 2, ""); calls != "front>back:1" {
			t.Errorf("%q, marked in %v", calls, marked)
		}
	})
}
