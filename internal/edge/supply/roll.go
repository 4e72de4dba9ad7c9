package supply

import (
	"cmp"
	"sync"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/exact"
)

// roll remembers since when members are away, and that some have left, which
// bounds the time of the requests that only they have.
type roll struct {
	mu   sync.Mutex
	away map[string]int64 // by Member.ID; 0 while it is live
	left int64            // the last time at which a former member can have taken a request
}

func (r *roll) update(known []coord.Member) {
	r.mu.Lock()
	defer r.mu.Unlock()
	away := map[string]int64{}
	for _, m := range known {
		away[m.ID] = 0
		if m.Session == "" {
			away[m.ID] = cmp.Or(r.away[m.ID], time.Now().UnixNano())
		}
	}
	for id, since := range r.away {
		if _, ok := away[id]; !ok {
			r.left = max(r.left, lastTook(since))
		}
	}
	r.away = away
}

func lastTook(awaySince int64) int64 {
	now := time.Now().UnixNano()
	return min(cmp.Or(awaySince, now)+int64(leader.Silence), now)
}

// silent returns the lapse of a member that does not answer.
func (r *roll) silent(m coord.Member) exact.Lapse {
	r.mu.Lock()
	defer r.mu.Unlock()
	return exact.Lapse{From: 1, To: lastTook(r.away[m.ID]), Why: "node " + m.Name + " did not answer"}
}

// departed returns the lapse of the former members, if they took requests after since.
func (r *roll) departed(since int64) []exact.Lapse {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.left <= since {
		return nil
	}
	return []exact.Lapse{{From: since, To: r.left, Why: "a node left with what it had taken until " + exact.Clock(r.left)}}
}
