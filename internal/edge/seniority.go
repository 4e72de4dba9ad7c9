package edge

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// If every try had the same chance, some refused requests would wait ten times as long as most. Each trace would then come in pieces over
// minutes, which doubles the work for its spans just when the region has none to spare. So a sender's requests are taken about in order.

const (
	// mostWaiting is how many refused requests a node remembers, and mostQueues of how many connections.
	mostWaiting, mostQueues = 1 << 16, 1 << 12
	// usualOf is the number of a connection's tries over which their wait is averaged.
	usualOf = 256
)

// seniority remembers since when requests have been refused.
type seniority struct {
	since *simplelru.LRU[uint64, time.Time] // by the hash of a request
	usual *simplelru.LRU[string, float64]   // by connection, and by host: the seconds that its tries have waited
}

func newSeniority() *seniority {
	since, _ := simplelru.NewLRU[uint64, time.Time](mostWaiting, nil) // both fail only for a size of zero
	usual, _ := simplelru.NewLRU[string, float64](mostQueues, nil)
	return &seniority{since, usual}
}

// try notes a try, and ranks it among its connection's, from -1 for the newest to 1 for the oldest. It is 0 if none of them waits,
// and also for the one whose turn it is, which has waited twice as long as the mean. So it hardly shifts the shares of senders.
func (s *seniority) try(from string, request uint64, now time.Time) float64 {
	since, ok := s.since.Get(request)
	if !ok {
		since = now
		s.since.Add(request, now)
	}
	waited := now.Sub(since).Seconds()
	// A new connection starts from its host's. With none, all its retries would rank first, and a sender of HTTP/1 makes many.
	ofHost, _ := s.usual.Get(host(from))
	usual, ok := s.usual.Get(from)
	if !ok {
		usual = ofHost
	}
	s.usual.Add(host(from), ofHost+(waited-ofHost)/usualOf)
	s.usual.Add(from, usual+(waited-usual)/usualOf)
	return (waited - 2*usual) / (waited + 2*usual + 2)
}

func (s *seniority) taken(request uint64) { s.since.Remove(request) }
