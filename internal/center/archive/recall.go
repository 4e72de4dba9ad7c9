package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/node/peer"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

const (
	// A recall waits askLimit for the regions, and then storeLimit for what they sent to be stored.
	askLimit, storeLimit = 4200 * time.Millisecond, 300 * time.Millisecond

	// centerName stands for the center itself in a Reason.
	centerName = "center"
)

var errNoCenter = errors.New("its link is down, or ends at a center node that cannot be reached")

var errSilent = peer.Sentinel("archive/silent", "it did not answer in time: its link is down or busy, or the trace is large. What it still sends is kept, so ask again")

// reply is one region's answer to a recall, or its report on a task.
type reply struct {
	regionPieces
	search.Report // of which an exact.Answer has the Gaps
	err           error
}

// Get asks every region for a trace, and returns within 5 s what they and the
// center have of it, or a *Miss. What it recalls is stored.
// It counts as a query's memory until it returns, and fails if other queries leave it none. It waits for no turn,
// since a silent region would then hold up every look-up.
func (a *Archive) Get(ctx context.Context, id span.TraceID) (*Trace, error) {
	if err := a.allow(ctx, fmt.Sprintf("recall %x", id[:])); err != nil {
		return nil, err
	}
	if id == (span.TraceID{}) {
		return nil, &Miss{id, []Reason{{centerName, "an id of zeros names no trace"}}}
	}
	began := time.Now()
	limited, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	held := query.Hold(ctx)
	defer held.Release()
	regions := a.regions()
	replies := make([]reply, len(regions))
	var wg sync.WaitGroup
	for i, region := range regions {
		wg.Go(func() { replies[i] = a.askRegion(limited, askRequest{Region: region, Trace: id}, held) })
	}
	b := newBuilder(id, held)
	var sources []source
	var unread int
	r, err := a.begin(limited)
	if err == nil {
		sources, unread = r.gather(limited, b)
	}
	wg.Wait()
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}

	stored, kinds := len(b.seen), b.kinds
	var parts []regionPieces
	for _, reply := range replies {
		b.add(reply.region, reply.pieces, interval{0, time.Now().UnixNano()})
		parts = append(parts, reply.regionPieces)
	}
	if err := held.Err(); err != nil {
		return nil, err
	}
	t := b.trace()
	switch {
	case t == nil && err != nil:
		return nil, err
	case t == nil:
		return nil, miss(id, r.notStored(id, unread), replies)
	}
	need := b.need()
	asked := recallOf(replies, began, need.start)
	recalled := need.recalled(asked, regions)
	if t.Spans > stored {
		a.keep(ctx, asked, parts)
	} else {
		t.Kinds = kinds
	}
	ways := []way{recalled}
	if err == nil {
		ways = append(ways, a.storedWays(r.view, need, t, sources)...)
	}
	if len(recalled.doubts) == 0 {
		unread = 0 // the regions had all of it
	}
	t.setNotes(need, ways, b.cut, unread)
	return t, nil
}

// askRegion asks through every center node, of which one has the region's link.
func (a *Archive) askRegion(ctx context.Context, ask askRequest, held *query.Reservation) reply {
	ask.Within = max(ask.Within, askLimit)
	ctx, cancel := context.WithTimeout(ctx, ask.Within)
	defer cancel()
	region := ask.Region
	live := a.cluster.Live()
	replies := make(chan reply, len(live))
	admit := func(bytes int64) error { return held.Add(2 * bytes) } // the node with the link has a copy
	for _, m := range live {
		go func() {
			r := reply{regionPieces: regionPieces{region: region}}
			var body []byte
			if body, r.err = peer.CallAdmitted(ctx, a.peer, m.Addr, askPath, ask, admit); r.err == nil {
				r.pieces, r.err = exact.Unpack(body, &r.Report)
			}
			replies <- r
		}()
	}
	failed := reply{regionPieces: regionPieces{region: region}, err: errNotHere}
	for range live {
		switch r := <-replies; {
		case r.err == nil:
			return r
		case errors.Is(r.err, errBusy):
			failed.err = errBusy
		case errors.Is(r.err, errSilent), errors.Is(r.err, context.DeadlineExceeded): // at either end
			failed.err = errSilent
		case !errors.Is(r.err, errNotHere) && errors.Is(failed.err, errNotHere):
			failed.err = errNoCenter
		}
	}
	return failed
}

// recall is what one recall covered: in each of its regions, all that arrived before Asked, but for the gaps.
type recall struct {
	Asked int64
	Gaps  map[string][]exact.Gap `json:"Lapses"`
}

// recallOf folds each region's gaps that end before start into one, which keeps an entry small.
func recallOf(replies []reply, asked time.Time, start int64) *recall {
	c := &recall{asked.UnixNano(), map[string][]exact.Gap{}}
	for _, r := range replies {
		var gaps []exact.Gap
		var early exact.Gap
		for _, l := range r.Gaps {
			if l.To >= start {
				gaps = append(gaps, l)
			} else if l.To > early.To {
				early.To, early.Why = l.To, l.Why
			}
		}
		if early.To > 0 {
			gaps = append(gaps, early)
		}
		if r.err != nil {
			gaps = append(gaps, always(r.err.Error()))
		}
		c.Gaps[r.region] = gaps
	}
	return c
}

// keep stores a recalled trace. It does not wait long, since the caller has the trace.
func (a *Archive) keep(ctx context.Context, asked *recall, parts []regionPieces) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		held := query.Hold(ctx) // it may outlast the look-up
		defer held.Release()
		for _, part := range parts {
			held.Count(int64(exact.Size(part.pieces)))
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), searchLimit)
		defer cancel()
		if err := a.put(ctx, &entry{Recall: asked}, parts); err != nil {
			slog.Warn("A recalled trace was not stored", "error", err)
		}
	}()
	select {
	case <-done:
	case <-time.After(storeLimit):
	}
}

func miss(id span.TraceID, center Reason, replies []reply) *Miss {
	m := &Miss{id, []Reason{center}}
	for _, r := range replies {
		why := []string{"not found"}
		if len(r.pieces) > 0 {
			why = []string{"its spans are too large to send"}
		}
		for _, l := range r.Gaps {
			if l.Why != "" {
				why = append(why, l.Why)
			}
		}
		if r.err != nil {
			why = []string{r.err.Error()}
		}
		m.Reasons = append(m.Reasons, Reason{r.region, strings.Join(why, ", and ")})
	}
	return m
}
