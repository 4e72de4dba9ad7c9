package link

import (
	"errors"
	"sync"
	"time"
)

// A center node may confirm small windows and still refuse the lane's work for good, as when its network is too slow to store it.
// The region then tries the next node. All may refuse, so it moves only between windows, and only as often as on advice.

// refusedLimit is how long a center node may refuse every call of one route. It outlasts an election in etcd.
const refusedLimit = 15 * time.Second

var errRefusing = errors.New("this center node keeps refusing keys or real traces")

// refusals follows the lane's calls in one session.
type refusals struct {
	mu   sync.Mutex
	runs map[string]refusalRun // by route, since its last success
}

type refusalRun struct{ first, last time.Time }

// note takes the outcome of a call.
func (r *refusals) note(route string, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		delete(r.runs, route)
	} else if why, refused := errors.AsType[refusal](err); refused && string(why) != errBusy.Error() {
		run, ok := r.runs[route]
		if run.last = time.Now(); !ok {
			run.first = run.last
		}
		r.runs[route] = run
	}
}

func (r *refusals) lasting() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, run := range r.runs {
		if run.last.Sub(run.first) >= refusedLimit {
			return true
		}
	}
	return false
}

// betweenWindows returns why the region should now move to the next center node, if it should.
func (s *session) betweenWindows(advised bool) (why error) {
	switch {
	case s.refusals.lasting():
		why = errRefusing
		s.centers.widen()
	case advised && !s.stay.lasts():
		why = errElsewhere
	}
	if why == nil || !s.centers.allowMove() {
		return nil
	}
	return why
}
