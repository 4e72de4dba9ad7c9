package merge

import (
	"testing"
	"time"
)

// D702: a merge kept a slower machine's shards from their work, so they were later at each seal.
func TestAnOwnerWhoseShardsLagMergesNothingWhileOthersCan(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		lags       map[string]time.Duration
		othersFail bool
		idle       int // of the five owners
	}{
		"one lags":           {lags: map[string]time.Duration{"a": 2 * s, "d": 9 * s}, idle: 1},
		"one lags a little":  {lags: map[string]time.Duration{"d": 4 * s}},
		"two lag":            {lags: map[string]time.Duration{"c": 9 * s, "d": 20 * s}, idle: 1},
		"all lag":            {lags: map[string]time.Duration{"a": 20 * s, "b": 21 * s, "c": 22 * s, "d": 25 * s, "e": 19 * s}},
		"the others all end": {lags: map[string]time.Duration{"d": 9 * s}, othersFail: true, idle: 4},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(r *region) {
				r.add("d")
				r.add("e")
				r.up, r.lags = append(r.up, "d", "e"), c.lags
				share := r.assignment(1, 100)
				if c.othersFail {
					r.merges.turnTo(window)
					r.merges.excused, r.up = laggards(r.merges.workers()), []string{"d"}
				}
				r.want(100, share)
				idle := 0
				for _, n := range r.workers {
					if len(n.merged) == 0 {
						idle++
					}
				}
				if slots := len(r.workers["d"].merged); idle != c.idle || (slots == 0) != (c.idle == 1) {
					r.t.Errorf("%d owners were idle, and the one that lags most had %d slots", idle, slots)
				}
				if r.merges.turnTo(window + int64(time.Minute)); r.merges.excused != nil {
					r.t.Error("it is excused from the next window too")
				}
			})
		})
	}
}
