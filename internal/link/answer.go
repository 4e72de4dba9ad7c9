package link

import (
	"context"
	"errors"
	"log/slog"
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

// answerer answers the center's asks from the region's span indexes, during one term.
type answerer struct {
	spool  *spool.Spool
	asks   *lru.Cache[askName, stitch.Ask]
	term   context.Context
	needed atomic.Pointer[time.Time] // of the last Round, if any
}

func newAnswerer(term context.Context, sp *spool.Spool, cacheBytes int) *answerer {
	return &answerer{spool: sp, asks: lru.New[askName, stitch.Ask](cacheBytes), term: term}
}

// run does one round after another, until the lane's session ends.
func (a *answerer) run(lane *Lane) {
	ctx := lane.s.ctx
	for pause := time.Second; ctx.Err() == nil; {
		if err := a.round(ctx, lane); err == nil {
			pause = time.Second
		} else if ctx.Err() == nil {
			slog.Warn("cannot answer the center's asks for keys yet", "err", err)
			clock.Sleep(ctx, pause)
			pause = min(2*pause, 16*time.Second)
		}
	}
}

func (a *answerer) round(ctx context.Context, lane *Lane) error {
	b, err := lane.Call(routeRound, nil)
	if err != nil {
		return err
	}
	r, err := unpackRound(b)
	if err != nil {
		return err
	}
	a.needed.Store(&r.Needed)
	kept, err := a.spool.SpanIndexes(ctx)
	if err != nil {
		return err
	}
	if r.To != nil {
		if err := a.reply(lane, r, kept); err != nil {
			return err
		}
	}
	return a.spool.Release(ctx, kept, r.Release)
}

func (a *answerer) reply(lane *Lane, r *Round, kept []spool.SpanIndex) error {
	asks := map[askName]stitch.Ask{} // those of this round, which the cache may be too small for
	reply, began := &Reply{From: r.From, To: r.To}, time.Now()
	for _, window := range r.SpanIndexes {
		var asked []askName
		for region, w := range r.Asked(window, a.spool.Window()) {
			asked = append(asked, askName{Region: region, Window: w.UnixMilli()})
		}
		answer := Answer{Window: window}
		if i, ok := slices.BinarySearchFunc(kept, window, func(r spool.SpanIndex, t time.Time) int { return r.Start.Compare(t) }); ok && len(asked) > 0 {
			if err := a.search(lane, kept[i], asked, asks, &answer); err != nil {
				return err
			}
		}
		// That an older span index has nothing goes without saying.
		if len(asked) > 0 && (len(answer.Anchors) > 0 || answer.ModelHash == "" || !window.Before(r.From[r.Region])) {
			reply.Answers = append(reply.Answers, answer)
		}
	}
	body, err := reply.pack()
	if err == nil {
		slog.Debug("Searched span indexes", "reserves", len(reply.Answers), "asks", len(asks), "took", time.Since(began), "reply_bytes", len(body))
		_, err = lane.sendKeys(routeReply, body)
	}
	return err
}

// search fills in an answer, unless the span index turns out to be gone or useless.
func (a *answerer) search(lane *Lane, stored spool.SpanIndex, names []askName, fetched map[askName]stitch.Ask, answer *Answer) error {
	spanIndex, err := a.spool.OpenSpanIndex(a.term, stored)
	if err == nil {
		for i := range names {
			names[i].ByTrace = spanIndex.ByTrace()
		}
		asks, fetchErr := a.fetch(lane, names, fetched)
		if fetchErr != nil {
			return fetchErr
		}
		background.Do(func() { answer.Anchors, err = spanIndex.Answer(asks...) })
	}
	if Useless(err) {
		return nil
	}
	answer.ModelHash = stored.ModelHash
	return err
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
		if atHand[name] = asks[i]; fetched[i] {
			a.asks.Add(name, asks[i], len(asks[i].Steps)+100)
		}
	}
	return asks, err
}
