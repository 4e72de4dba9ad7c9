package beat

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestThePeriodGrowsOnlyWhileItGathersRequestsAndAnswersAreInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const beats = 2000
		var tuner Tuner
		play := func(gathers bool, commit time.Duration) (period time.Duration, late int) {
			for range beats {
				c := tuner.Begin()
				time.Sleep(c.period + commit)
				tuner.End(gathers)
				c.Answered()
				if period = c.period; period+commit > answerWithin {
					late++
				}
			}
			return period, late
		}
		if period, _ := play(true, time.Millisecond); period != LongestPeriod {
			t.Errorf("with quick commits it is %v", period)
		}
		if period, late := play(true, answerWithin-20*time.Millisecond); period <= Period || late > beats/50 {
			t.Errorf("with slower ones it is %v, and %d beats are late", period, late)
		}
		if period, _ := play(true, 40*time.Millisecond); period != Period {
			t.Errorf("with slow ones it is %v", period)
		}
		play(true, time.Millisecond)
		if period, _ := play(false, time.Millisecond); period != Period {
			t.Errorf("with senders that wait for their answers it is %v", period)
		}
	})
}
