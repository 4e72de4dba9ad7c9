package link

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/lru"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node/store"
)

// usualCacheBytes is what an answerer keeps in memory, unless it is told. An ask is needed again for each new span index in its reach.
const usualCacheBytes = 192 << 20

// searchesAtOnce bounds the memory of a round. A search holds the column of its span index and some filters, which is 20 MB or so at the full rate.
const searchesAtOnce = 3

// answerer answers the center's asks from the region's span indexes, during one term.
type answerer struct {
	spool    *spool.Spool
	asks     *lru.Cache[askName, stitch.Ask]
	term     context.Context
	needed   atomic.Pointer[time.Time] // of the last Round, if any
	answered atomic.Pointer[time.Time] // the region's own time in the Cursor of the last Reply, if any
}

func newAnswerer(term context.Context, sp *spool.Spool, cacheBytes int) *answerer {
	return &answerer{spool: sp, asks: lru.New[askName, stitch.Ask](cacheBytes), term: term}
}

// run does one round after another, until the lane's session ends.
func (a *answerer) run(lane *Lane) {
	ctx, b := lane.s.ctx, &backlog{asks: map[askName]stitch.Ask{}}
	for pause := time.Second; ctx.Err() == nil; {
		if err := a.round(ctx, lane, b); err == nil || errors.Is(err, spool.ErrChanged) {
			pause = time.Second
		} else if ctx.Err() == nil {
			slog.Warn("cannot answer the center's asks for keys yet", "err", err)
			clock.Sleep(ctx, pause)
			pause = min(2*pause, 16*time.Second)
		}
	}
}

func (a *answerer) round(ctx context.Context, lane *Lane, b *backlog) error {
	packed, err := lane.Call(routeRound, nil)
	if err != nil {
		return err
	}
	r, err := unpackRound(packed)
	if err != nil {
		return err
	}
	a.needed.Store(&r.Needed)
	release := a.delivered(r.Release) // a model may go during the reply
	if r.To != nil {
		if whole, err := a.fetchOld(lane, r, b); !whole {
			return err
		}
		if err := a.reply(lane, r, b.asks, true); err != nil {
			return err
		}
		a.answered.Store(new(r.To[r.Region]))
	}
	clear(b.asks)
	return a.spool.Release(ctx, a.delivered(release))
}

// delivered returns a time, or the first spooled window if that is earlier. A center that has other models of those windows knows nothing of their span indexes.
func (a *answerer) delivered(t time.Time) time.Time {
	for _, it := range a.spool.Oldest(math.MaxInt) { // one that was taken over waits behind later ones
		if t = clock.Earlier(t, it.Place()); it.Withheld {
			t = clock.Earlier(t, it.Start)
		}
	}
	return t
}

// reply answers a round, and adds its asks to those at hand. Unless the round is whole, the reply has only anchors, and all is asked again.
func (a *answerer) reply(lane *Lane, r *Round, asks map[askName]stitch.Ask, whole bool) error {
	kept, err := a.spanIndexesFor(lane.s.ctx, r)
	if err != nil {
		return err
	}
	// A span index is read from the region's other nodes, so several are searched at once, and beside the fetching of later asks.
	var searches errgroup.Group
	searches.SetLimit(searchesAtOnce)
	reply, began := new(Reply), time.Now()
	if whole {
		reply.From, reply.To = r.From, r.To
	}
	var answers []*Answer
	copies := map[time.Time]int{} // of each window's span index
	for _, window := range r.SpanIndexes {
		var asked []askName
		for region, w := range r.Asked(window, a.spool.Window()) {
			asked = append(asked, askName{Region: region, Window: w.UnixMilli()})
		}
		if len(asked) == 0 {
			continue
		}
		stored := slices.DeleteFunc(slices.Clone(kept), func(r spool.SpanIndex) bool { return !r.Start.Equal(window) })
		if copies[window] = len(stored); len(stored) == 0 {
			answers = append(answers, &Answer{Window: window})
		}
		for _, reserve := range stored {
			answer := &Answer{Window: window}
			answers = append(answers, answer)
			search, err := a.prepare(lane, reserve, asked, asks, answer)
			if err != nil {
				return errors.Join(err, searches.Wait())
			}
			searches.Go(search)
		}
	}
	if err := searches.Wait(); err != nil {
		return err
	}
	anchors := 0
	for _, answer := range answers {
		// That an older span index has nothing goes without saying, if it is the window's only one.
		if len(answer.Anchors) > 0 || whole && (answer.ModelHash == "" || answer.Lacking || !answer.Window.Before(r.From[r.Region]) || copies[answer.Window] > 1) {
			reply.Answers, anchors = append(reply.Answers, *answer), anchors+len(answer.Anchors)
		}
	}
	body, err := reply.pack()
	if err != nil {
		return err
	}
	searched := time.Now()
	if _, err = lane.Call(routeReply, body); err == nil && anchors > 0 {
		slog.Info("Answered asks for keys", "until", r.To[r.Region].UTC(), "whole", whole, "asks", len(asks), "span_indexes", len(answers), "anchors", anchors, "reply_bytes", len(body),
			"fetch_and_search", searched.Sub(began).Round(time.Millisecond), "reply", time.Since(searched).Round(time.Millisecond))
	}
	return err
}

// spanIndexesFor returns those that are kept. To say that one is gone is final, and after a loss of etcd's data a round
// can come before the leader has taken them over. So it first looks on the disks for any that the round needs.
func (a *answerer) spanIndexesFor(ctx context.Context, r *Round) ([]spool.SpanIndex, error) {
	kept, err := a.spool.SpanIndexes(ctx)
	missing := slices.DeleteFunc(slices.Clone(r.SpanIndexes), func(window time.Time) bool {
		return slices.ContainsFunc(kept, func(one spool.SpanIndex) bool { return one.Start.Equal(window) })
	})
	if len(missing) == 0 || err != nil {
		return kept, err
	}
	if err := a.spool.RecoverSpanIndexes(ctx, func(window time.Time) bool { return slices.ContainsFunc(missing, window.Equal) }); err != nil {
		return nil, err
	}
	return a.spool.SpanIndexes(ctx)
}

// prepare opens a span index and fetches its asks. It returns the search, which fills in an answer unless the span index turns out to be gone or useless.
func (a *answerer) prepare(lane *Lane, stored spool.SpanIndex, names []askName, fetched map[askName]stitch.Ask, answer *Answer) (search func() error, _ error) {
	finish := func(err error) error {
		if Useless(err) {
			return nil
		}
		answer.ModelHash = stored.ModelHash
		return err
	}
	spanIndex, err := a.spool.OpenSpanIndex(a.term, stored)
	if err != nil {
		return func() error { return nil }, finish(err)
	}
	for i := range names {
		names[i].ByTrace = spanIndex.ByTrace()
	}
	asks, err := a.fetch(lane, names, fetched)
	answer.Lacking, answer.LacksRoots = spanIndex.Lacking(), spanIndex.LacksRoots()
	return func() (err error) {
		background.Do(func() { answer.Anchors, err = spanIndex.Answer(asks...) })
		return finish(err)
	}, err
}

// Useless reports whether an error in reading a span index means that no later try can do better.
func Useless(err error) bool {
	return errors.Is(err, store.ErrLost) || errors.Is(err, store.ErrNotFound) || errors.Is(err, codec.ErrCorrupt)
}

// fetch returns some asks, and adds them to those at hand.
func (a *answerer) fetch(lane *Lane, names []askName, atHand map[askName]stitch.Ask) ([]stitch.Ask, error) {
	var g errgroup.Group
	g.SetLimit(fetchCalls)
	asks, fetched := make([]stitch.Ask, len(names)), make([]bool, len(names))
	for i, name := range names {
		var ok bool
		if asks[i], ok = atHand[name]; !ok {
			asks[i], ok = a.asks.Get(name)
		}
		if ok {
			continue
		}
		g.Go(func() error {
			b, err := packJSON(name)
			if err == nil {
				b, err = lane.fetch(routeAsk, b)
			}
			asks[i], fetched[i] = name.unpack(b), err == nil
			return err
		})
	}
	err := g.Wait()
	for i, name := range names {
		if fetched[i] {
			a.asks.Add(name, asks[i], len(asks[i].Steps)+100)
		}
		if err == nil { // else some are empty, and a later round would take them for whole
			atHand[name] = asks[i]
		}
	}
	return asks, err
}
