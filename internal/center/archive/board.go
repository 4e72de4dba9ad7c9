package archive

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tracefold/internal/node/peer"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

const (
	askPath = "/real/ask"

	// pollFor is how long a region's call waits for something to ask.
	pollFor = 40 * time.Second
	// between is how long after one call a region may take to make the next.
	between = 5 * time.Second
	// maxAsks fit into a lane's reply. Past maxWaiting, a region is not asked for more.
	maxAsks, maxWaiting = 64, 1024
)

var (
	errNotHere = peer.Sentinel("archive/not-here", "its link to the center is down")
	errBusy    = peer.Sentinel("archive/busy", "too many recalls are waiting for it")
)

// board is where the recalls wait for the regions whose links end at this node.
// A region opens every connection, so it keeps one call waiting here.
type board struct {
	mu      sync.Mutex
	regions map[string]*line
}

// line is one region's part of the board.
type line struct {
	until   time.Time     // the region counts as connected until then
	poll    int           // the number of its latest call; earlier ones may be dead
	wake    chan struct{} // closed at a new ask or call
	waiting []*ask
}

type ask struct {
	number uint64
	trace  span.TraceID
	sent   bool
	answer chan []byte
}

// askRequest asks the center node at which a region's link ends.
type askRequest struct {
	Region string
	Trace  span.TraceID
	Within time.Duration
}

func (l *line) stir() {
	close(l.wake)
	l.wake = make(chan struct{})
}

// ask returns a region's Answer, with the pieces of one trace.
func (b *board) ask(ctx context.Context, req askRequest) ([]byte, error) {
	k := &ask{number: rand.Uint64(), trace: req.Trace, answer: make(chan []byte, 1)}
	l, err := b.post(req.Region, k)
	if err != nil {
		return nil, err
	}
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		l.waiting = slices.DeleteFunc(l.waiting, func(other *ask) bool { return other == k })
	}()
	ctx, cancel := context.WithTimeout(ctx, req.Within)
	defer cancel()
	select {
	case answer := <-k.answer:
		return answer, nil
	case <-ctx.Done():
		return nil, errSilent
	}
}

func (b *board) post(region string, k *ask) (*line, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l := b.regions[region]
	switch {
	case l == nil || time.Now().After(l.until):
		return nil, errNotHere
	case len(l.waiting) >= maxWaiting:
		return nil, errBusy
	}
	l.waiting = append(l.waiting, k)
	l.stir()
	return l, nil
}

func (b *board) serveAsks(ctx context.Context, region string, _ []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pollFor)
	defer cancel()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.regions == nil {
		b.regions = map[string]*line{}
	}
	l := b.regions[region]
	if l == nil {
		l = &line{wake: make(chan struct{})}
		b.regions[region] = l
	}
	l.poll++
	l.until = time.Now().Add(pollFor + between)
	l.stir()
	var asks exact.Asks
	var wanted []exact.Piece
	for poll := l.poll; poll == l.poll && ctx.Err() == nil; {
		for _, k := range l.waiting {
			if !k.sent && len(wanted) < maxAsks {
				k.sent = true
				asks.Numbers = append(asks.Numbers, k.number)
				wanted = append(wanted, exact.Piece{Trace: k.trace, Kinds: exact.Recalled})
			}
		}
		if len(wanted) > 0 {
			l.until = time.Now().Add(between)
			break
		}
		wake := l.wake
		b.mu.Unlock()
		select {
		case <-wake:
		case <-ctx.Done():
		}
		b.mu.Lock()
	}
	return exact.PackReply(asks, wanted), nil
}

// deliver hands an answer to those who wait for it, and returns the pieces that nobody does.
func (b *board) deliver(region string, answer exact.Answer, pieces []exact.Piece) (late []exact.Piece) {
	var waiting []*ask
	b.mu.Lock()
	if l := b.regions[region]; l != nil {
		waiting = slices.DeleteFunc(slices.Clone(l.waiting), func(k *ask) bool { return !slices.Contains(answer.Numbers, k.number) })
	}
	b.mu.Unlock()
	late = slices.Clone(pieces)
	packed := map[span.TraceID][]byte{} // once, however many ask for a trace
	for _, k := range waiting {
		if packed[k.trace] == nil {
			packed[k.trace] = exact.PackPlain(answer, slices.DeleteFunc(slices.Clone(pieces), func(p exact.Piece) bool { return p.Trace != k.trace }))
		}
		select {
		case k.answer <- packed[k.trace]:
		default:
		}
		late = slices.DeleteFunc(late, func(p exact.Piece) bool { return p.Trace == k.trace })
	}
	return late
}

func (a *Archive) serveAnswer(ctx context.Context, region string, body []byte) ([]byte, error) {
	var answer exact.Answer
	pieces, err := exact.Unpack(body, &answer)
	if err != nil {
		return nil, err
	}
	if late := a.board.deliver(region, answer, pieces); len(late) > 0 {
		// It is kept, so that asking again finds a trace that is too large to come in time.
		err = a.put(ctx, &entry{Notes: []string{region + ": it answered a recall late, and other regions may have more"}}, []regionPieces{{region, late}})
	}
	return nil, err
}
