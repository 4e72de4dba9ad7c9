package coord

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// proof is a check that a report rests on, and that takes longer than a survey waits if the voters' disks are slow.
// It then goes on, and its outcome serves the next survey.
type proof struct {
	running singleflight.Group
	late    atomic.Pointer[time.Time] // when the last check passed, if it was too slow for its own survey
}

// recent reports whether check passes, or has just passed. It answers in time for a survey.
func (p *proof) recent(check func() bool) bool {
	const wait = surveyTimeout / 2
	done := p.running.DoChan("", func() (any, error) {
		began, passed := time.Now(), check()
		if p.late.Store(nil); passed && time.Since(began) >= wait {
			p.late.Store(new(time.Now()))
		}
		return passed, nil
	})
	select {
	case result := <-done:
		return result.Val == true
	case <-time.After(wait):
		passed := p.late.Load()
		return passed != nil && time.Since(*passed) < 2*surveyTimeout
	}
}
