package link

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node/store"
)

// While one region is cut off, the others keep their span indexes for its asks. One that runs out of room passes
// its oldest to the center, which then answers for it. If it cannot, or not fast enough, they are thinned; see thin.go.

// keepWithin takes steps while the span indexes take more than some bytes, until ctx ends. A step reports whether it did anything.
func (a *answerer) keepWithin(ctx context.Context, bytes func() int64, failure string, step func(kept []spool.SpanIndex) (bool, error)) {
	steps := func() error {
		for {
			kept, err := a.spool.SpanIndexes(ctx)
			if err != nil || spool.BytesOf(kept) <= max(bytes(), 0) {
				return err
			}
			if did, err := step(kept); (!did || err != nil) && !errors.Is(err, spool.ErrChanged) {
				return err
			}
		}
	}
	for pause := time.Second; clock.Sleep(ctx, pause); {
		if a.spool.SpanIndexBytes() <= bytes() {
			continue
		}
		if err := steps(); err == nil {
			pause = time.Second
		} else if ctx.Err() == nil {
			slog.Warn(failure, "err", err)
			pause = min(2*pause, 16*time.Second)
		}
	}
}

// passOn passes span indexes to the center while they take more than their room, until the lane's session ends.
func (a *answerer) passOn(lane *Lane, room func() int64) {
	ctx := lane.s.ctx
	a.keepWithin(ctx, room, "cannot pass keys to the center yet", func(kept []spool.SpanIndex) (bool, error) {
		needed := a.needed.Load()
		if needed == nil {
			return false, nil
		}
		if i := slices.IndexFunc(kept, short(stitch.NoAnswered)); i >= 0 && kept[i].Start.Before(*needed) {
			return true, a.thin(ctx, kept[i], stitch.NoAnswered, kept)
		}
		oldest := kept[0]
		if oldest.Bytes > store.MaxLabelled { // the center stores it as one file, so it must be thinned first
			return false, nil
		}
		// The center keeps a span index with its model, so that goes first.
		if waiting, _, err := a.spool.Find(ctx, cmp.Or(oldest.Place, oldest.Start)); err != nil || waiting != nil {
			return false, err
		}
		if err := a.pass(lane, oldest); err != nil {
			return false, err
		}
		return true, a.spool.Drop(ctx, oldest)
	})
}

func (a *answerer) pass(lane *Lane, r spool.SpanIndex) error {
	file, err := a.spool.ReadSpanIndex(lane.s.ctx, r)
	if Useless(err) {
		return nil
	} else if err != nil {
		return err
	}
	name, err := packJSON(Answer{Window: r.Start, ModelHash: r.ModelHash})
	if err == nil {
		_, err = lane.Bulk(routeSpanIndex, append(codec.AppendBytes(nil, name), file...))
	}
	return err
}
