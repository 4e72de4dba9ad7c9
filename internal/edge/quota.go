package edge

import (
	"sync"
	"time"
)

// quotaBurst is how much of a quota may be saved up, for senders that come in waves.
const quotaBurst = 500 * time.Millisecond

// quota holds a node to its share of what a region that is behind can take. A
// request's size is known only once it is stored, so it is paid for afterwards.
type quota struct {
	mu      sync.Mutex
	balance float64 // bytes
	at      time.Time
}

// allows reports whether a request may come in under a limit in bytes a second, of which 0 is none.
func (q *quota) allows(limit int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	q.balance = min(q.balance+float64(limit)*now.Sub(q.at).Seconds(), float64(limit)*quotaBurst.Seconds())
	q.at = now
	if limit == 0 {
		q.balance = 0
	}
	return q.balance >= 0
}

func (q *quota) spend(bytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.balance -= float64(bytes)
}
