package archive

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/node/peer"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

const (
	askPath = "/real/ask"

	// pollFor is how long a region's call waits for something to ask.
	pollFor = 40 * time.Second
	// between is how long after one call a region may take to make the next.
	between = 5 * time.Second
	// maxAsks fit into a lane's reply. Past maxWaiting, a region is not asked for more.
	maxAsks, maxWaiting = 64, 1024
	// In that reply, a recall or a task takes at most askBytes, besides the task itself.
	askBytes = 80
)

var (
	errNotHere = peer.Sentinel("archive/not-here", "its link to the center is down")
	errBusy    = peer.Sentinel("archive/busy", "too many recalls are waiting for it")
)

// longPolls is where recalls, and the tasks of searches, wait for the regions whose links end at this node.
// A region opens every connection, so it keeps one call waiting here.
type longPolls struct {
	mu      sync.Mutex
	regions map[string]*line
}

// line is one region's part of the long polls.
type line struct {
	until   time.Time     // the region counts as connected until then
	poll    int           // the number of its latest call; earlier ones may be dead
	wake    chan struct{} // closed at a new ask or call
	waiting []*ask
}

type ask struct {
	number uint64
	trace  span.TraceID
	task   json.RawMessage // in place of the trace
	within time.Duration
	sent   bool
	answer chan []byte
}

// askRequest asks the center node at which a region's link ends.
type askRequest struct {
	Region string
	Trace  span.TraceID
	Within time.Duration
	Task   json.RawMessage `json:",omitempty"` // a search.Task, in place of the trace
}

func (l *line) stir() {
	close(l.wake)
	l.wake = make(chan struct{})
}

// ask returns a region's Answer, with the pieces of one trace, or its search.Report on a task.
func (b *longPolls) ask(ctx context.Context, req askRequest) ([]byte, error) {
	k := &ask{number: rand.Uint64(), trace: req.Trace, task: req.Task, within: req.Within, answer: make(chan []byte, 1)}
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

func (b *longPolls) post(region string, k *ask) (*line, error) {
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

func (b *longPolls) serveAsks(ctx context.Context, region string, _ []byte) ([]byte, error) {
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
		room := link.MaxLaneReply - askBytes
		for _, k := range l.waiting {
			if k.sent || len(wanted) == maxAsks || askBytes+len(k.task) > room {
				continue
			}
			if k.sent, room = true, room-askBytes-len(k.task); k.task != nil {
				asks.Jobs = append(asks.Jobs, exact.Job{Number: k.number, Within: k.within, Task: k.task})
			} else {
				asks.Numbers = append(asks.Numbers, k.number)
				wanted = append(wanted, exact.Piece{Trace: k.trace, Kinds: exact.Recalled})
			}
		}
		if len(wanted)+len(asks.Jobs) > 0 {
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
func (b *longPolls) deliver(region string, answer exact.Answer, pieces []exact.Piece) (late []exact.Piece) {
	var waiting []*ask
	b.mu.Lock()
	if l := b.regions[region]; l != nil {
		waiting = slices.DeleteFunc(slices.Clone(l.waiting), func(k *ask) bool { return k.task != nil || !slices.Contains(answer.Numbers, k.number) })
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

// serveReport hands a report to the search that waits for it, if that still does.
func (b *longPolls) serveReport(_ context.Context, region string, body []byte) ([]byte, error) {
	var report search.Report
	pieces, err := exact.Unpack(body, &report)
	if err != nil {
		return nil, err
	}
	plain := exact.PackPlain(report, pieces) // so that its size tells the search what memory it needs
	b.mu.Lock()
	defer b.mu.Unlock()
	if l := b.regions[region]; l != nil {
		for _, k := range l.waiting {
			if k.number == report.Number && k.task != nil && len(k.answer) == 0 {
				k.answer <- plain
			}
		}
	}
	return nil, nil
}

func (a *Archive) serveAnswer(ctx context.Context, region string, body []byte) ([]byte, error) {
	var answer exact.Answer
	pieces, err := exact.Unpack(body, &answer)
	if err != nil {
		return nil, err
	}
	if late := a.longPolls.deliver(region, answer, pieces); len(late) > 0 {
		// It is kept, so that asking again finds a trace that is too large to come in time.
		err = a.put(ctx, &entry{Notes: []string{region + ": it answered a recall late, and other regions may have more"}}, []regionPieces{{region, late}})
	}
	return nil, err
}
