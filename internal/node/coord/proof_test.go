package coord

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestASlowQuorumIsReportedAndALostOneIsNot(t *testing.T) {
	for _, takes := range []time.Duration{time.Millisecond, 600 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var p proof
			// within reports whether repeated surveys get an answer within some time.
			within := func(limit time.Duration, want bool, check func() bool) bool {
				for end := time.Now().Add(limit); !time.Now().After(end); time.Sleep(retryEvery) {
					asked := time.Now()
					if got := p.recent(check); time.Since(asked) >= surveyTimeout {
						t.Errorf("a report took %v", time.Since(asked))
					} else if got == want {
						return true
					}
				}
				return false
			}
			if !within(takes+surveyTimeout, true, func() bool { time.Sleep(takes); return true }) {
				t.Errorf("a quorum that takes %v is not reported", takes)
			}
			time.Sleep(takes)
			if !within(min(takes*4, 2*surveyTimeout), false, func() bool { time.Sleep(callTimeout); return false }) {
				t.Errorf("a quorum that took %v is reported after its loss", takes)
			}
			time.Sleep(callTimeout)
		})
	}
}
