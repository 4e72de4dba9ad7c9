package query_test

import (
	"testing"
	"testing/synctest"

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
