package edge

import (
	"maps"
	"math"
	"strings"
	"sync"
	"time"

	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/position"
)

const (
	// Profiles are sure of a part of the limit, and spans of the rest. While only their totals are kept, that is
	// totalsOfUsual of the share that they had before the limit, and at least totalsPart. That share goes by about usualBytes of requests.
	profilesPart, totalsPart, totalsOfUsual, usualBytes = 0.5, 0.125, 0.75, 1 << 30
	// bucketDepth is how much of half the limit a bucket may save up.
	bucketDepth = 4 * time.Second
	// A sender with all the traffic needs a full bucket, and one with 2^-rungs of it an empty one.
	rungs = 12
	// A bucket holds brim times the highest level, as bytes run over only when nobody waits for them.
	brim = 1.25
	// A sender's bytes count half after usageHalfLife, and it is forgotten after forgetAfter.
	usageHalfLife, forgetAfter = 10 * time.Second, time.Minute
	// seniorPart is how much of a bucket's depth a request's seniority adds to its level, or takes from it. It is less than the brim adds.
	seniorPart = 0.225
	// Requests are told apart for so long after the quota last refused one, by when most have been tried again.
	contestedFor = 10 * time.Second
)

// rateLimiter holds a node to its share of what a region that is behind can take, and divides that fairly.
// Spans and profiles each have a bucket that gets a part of it, and what one cannot hold runs over into the other.
type rateLimiter struct {
	mu              sync.Mutex
	spans, profiles *bucket // nil while there is no limit
	spare           float64 // what neither could hold, for the next burst; or a debt
	filled, faded   time.Time
	refused         time.Time // when it last refused spans
	waiting         *seniority
	usual           struct{ profiles, all float64 } // the bytes that came lately without a limit
}

// bucket admits a request if it is fuller than a level that rises with what the sender has had lately.
// Heavy senders keep it just at their level, so lighter ones always find enough.
type bucket struct {
	balance, depth float64
	used           float64 // by all
	usual          float64 // the size of a request
	senders        map[string]*sender
	services       map[uint64]*usage
}

type usage struct {
	bytes float64 // lately
	at    time.Time
}

// sender is a connection. Its host is one too, with the bytes of its heaviest connection. A new connection starts from
// those or, if they are fewer, from the bytes of the host's first requests. So one that connects for each request gains nothing,
// and a light one does not wait behind the others.
type sender struct {
	usage
	service *usage  // of its last request, if that had only one
	firsts  float64 // of a host: the bytes of its connections' first requests, lately
}

// admit reports whether a request may come in under a limit in bytes a second, of which 0 is none.
// A request's size is known only once it is stored, so it pays the usual size now, and settle mends that.
func (q *rateLimiter) admit(t *intake.Ticket, limit int64, overload position.Overload) bool {
	var request uint64
	if limit > 0 && !t.Profiles && t.Content != nil && q.contested() {
		request = t.Content.Hash()
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if limit == 0 {
		q.spans, q.profiles, q.spare = nil, nil, 0
		return true
	}
	part := profilesPart
	if overload.Slim {
		part = min(max(totalsOfUsual*q.usual.profiles/(q.usual.all+1), totalsPart), part)
	}
	isNew := q.spans == nil
	q.fill(float64(limit), part, time.Now())
	// A flood's first limit is a guess, made before the region has measured what counting saves, and it may lie just below what senders
	// offer. So it begins with all its savings, which last until it is mended. Without them, a few requests at once would be refused.
	if isNew && overload.Flood != 0 {
		q.spare = float64(limit) * bucketDepth.Seconds()
	}
	b := q.bucket(t)
	level := b.level(t.From)
	if request != 0 {
		level = max(level-b.depth*seniorPart*q.waiting.try(t.From, request, q.filled), 0)
	}
	if b.balance < level {
		if !t.Profiles {
			if q.filled.Sub(q.refused) > forgetAfter {
				q.waiting = newSeniority()
			}
			q.refused = q.filled
		}
		return false
	}
	if request != 0 {
		q.waiting.taken(request)
	}
	t.Paid = b.usual
	b.balance -= t.Paid
	return true
}

func (q *rateLimiter) contested() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.refused) < contestedFor
}

func (q *rateLimiter) bucket(t *intake.Ticket) *bucket {
	if t.Profiles {
		return q.profiles
	}
	return q.spans
}

func (q *rateLimiter) fill(limit, profiles float64, now time.Time) {
	depth := limit / 2 * bucketDepth.Seconds()
	if q.spans == nil {
		q.spans, q.profiles, q.filled, q.faded = newBucket(depth), newBucket(depth), now, now
		q.spare = -depth * (brim - 1) // they begin full, and repay that from what runs over
	}
	s, p, bytes := q.spans, q.profiles, limit*now.Sub(q.filled).Seconds()
	s.resize(depth)
	p.resize(depth)
	q.filled = now
	ofSpans, ofProfiles := bytes*(1-profiles)+max(q.spare, 0), bytes*profiles
	if profiles == profilesPart || now.Sub(q.refused) > contestedFor { // or else spans keep theirs for their next wave of retries
		ofSpans, ofProfiles = 0, ofProfiles+s.add(ofSpans)
	}
	q.spare = min(min(q.spare, 0)+s.add(ofSpans+p.add(ofProfiles)), limit*bucketDepth.Seconds())
	if since := now.Sub(q.faded); since >= time.Second {
		q.faded = now
		for _, b := range []*bucket{s, p} {
			b.fade(math.Exp2(-since.Seconds()/usageHalfLife.Seconds()), now)
		}
	}
}

func newBucket(depth float64) *bucket {
	return &bucket{balance: depth * brim, depth: depth, senders: map[string]*sender{}, services: map[uint64]*usage{}}
}

// resize keeps the bucket as full as it was. Otherwise a limit that rises would leave all senders below their levels.
func (b *bucket) resize(depth float64) {
	b.balance, b.depth = max(b.balance, 0)*depth/b.depth+min(b.balance, 0), depth
}

// add returns what does not fit.
func (b *bucket) add(bytes float64) (over float64) {
	before := b.balance
	b.balance = min(before+bytes, b.depth*brim)
	return min(before+bytes-b.balance, bytes)
}

func (b *bucket) fade(factor float64, now time.Time) {
	b.used *= factor
	fade := func(u *usage) bool { u.bytes *= factor; return now.Sub(u.at) > forgetAfter }
	maps.DeleteFunc(b.senders, func(_ string, s *sender) bool { s.firsts *= factor; return fade(&s.usage) })
	maps.DeleteFunc(b.services, func(_ uint64, u *usage) bool { return fade(u) })
}

// level goes by the mean of the sender's bytes and its service's, so that many instances of one service count as one heavy sender.
func (b *bucket) level(from string) float64 {
	s, known := b.senders[from]
	if !known {
		s = b.senders[host(from)]
	}
	if s == nil || s.bytes == 0 {
		return 0
	}
	bytes := s.bytes
	if s.service != nil {
		bytes = (bytes + s.service.bytes) / 2
	}
	if !known {
		bytes = min(bytes, s.firsts)
	}
	return b.depth * max(1+math.Log2(bytes/b.used)/rungs, 0)
}

func host(addr string) string { return addr[:max(strings.LastIndexByte(addr, ':'), 0)] }

// settle charges for a request that took that many bytes. Its service is 0 if it had several.
func (q *rateLimiter) settle(t *intake.Ticket, service uint64, size int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	b, bytes := q.bucket(t), float64(size)
	if b == nil {
		fade := math.Exp(-bytes / usualBytes)
		if q.usual.profiles, q.usual.all = q.usual.profiles*fade, q.usual.all*fade+bytes; t.Profiles {
			q.usual.profiles += bytes
		}
		return
	}
	b.balance += t.Paid - bytes
	b.used += bytes
	if b.usual += (bytes - b.usual) / 16; b.used == bytes {
		b.usual = bytes
	}
	var of *usage
	if service != 0 {
		of = entry(b.services, service)
		of.bytes, of.at = of.bytes+bytes, q.filled
	}
	s, heaviest := entry(b.senders, t.From), entry(b.senders, host(t.From))
	if s.bytes == 0 {
		s.bytes = min(heaviest.bytes, heaviest.firsts)
		heaviest.firsts += bytes
	}
	s.usage, s.service = usage{s.bytes + bytes, q.filled}, of
	if heaviest.at = q.filled; s.bytes > heaviest.bytes {
		heaviest.bytes, heaviest.service = s.bytes, of
	}
}

func entry[K comparable, V any](m map[K]*V, key K) *V {
	if m[key] == nil {
		m[key] = new(V)
	}
	return m[key]
}
