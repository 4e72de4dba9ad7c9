package edge

import (
	"iter"
	"sync"
	"time"
)

// mostLateness is how much a request's lateness counts at most, so that a bad clock does not outweigh all others.
const mostLateness = time.Minute

// lateness measures how long the spans that a node takes have waited at their senders. That tells a backlog from a flood.
type lateness struct {
	mu       sync.Mutex
	sum      time.Duration
	requests int64
	mean     time.Duration
	since    time.Time
}

// note takes the ends of the spans of a request that came at a time. The first stands for all.
func (l *lateness) note(came int64, ends iter.Seq[int64]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for end := range ends {
		l.sum, l.requests = l.sum+min(max(time.Duration(came-end), 0), mostLateness), l.requests+1
		return
	}
}

// current returns the mean of the last second that had requests.
func (l *lateness) current() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.requests > 0 && time.Since(l.since) >= time.Second/2 {
		l.mean, l.sum, l.requests, l.since = l.sum/time.Duration(l.requests), 0, 0, time.Now()
	}
	return l.mean
}
