package link

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/stitch"
)

// A busy region makes keys faster than its link could carry them, and few of them are ever asked for. So when
// the disks can hold no more, the least likely ones go, and no span is refused for their sake. The center marks what may lack them.

// giveWay keeps the span indexes within a limit, with or without a center, until the term ends.
func (a *answerer) giveWay(limit func() int64) {
	a.keepWithin(a.term, limit, "cannot make room for keys yet", func(kept []spool.SpanIndex) (bool, error) {
		newest := kept[len(kept)-1].Start
		recent := slices.IndexFunc(kept, func(r spool.SpanIndex) bool { return a.spool.Near(r, newest) })
		// Regions that are in touch still ask for the recent ones, and late spans that are yet to be sealed mostly for the last two.
		last := max(recent, len(kept)-2)
		for _, some := range [][]spool.SpanIndex{kept[:recent], kept[recent:last], kept[last:]} {
			for step := stitch.NoSpares; step <= stitch.Thinnest; step++ {
				if i := slices.IndexFunc(some, short(step)); i >= 0 {
					return true, a.thin(a.term, some[i], step, kept)
				}
			}
		}
		if answered := a.answered.Load(); answered == nil || a.spool.Near(kept[0], *answered) {
			return false, nil
		}
		slog.Warn("Neither the disks nor the link have room for a window's keys, so its calls to regions that are behind will not be joined", "window", kept[0].Start)
		return true, a.spool.Drop(a.term, kept[0])
	})
}

// short returns whether a span index has yet to take a step.
func short(step stitch.Thinning) func(spool.SpanIndex) bool {
	return func(r spool.SpanIndex) bool { return r.Thinning < step }
}

// thin has one of the kept span indexes take a step.
func (a *answerer) thin(ctx context.Context, r spool.SpanIndex, step stitch.Thinning, kept []spool.SpanIndex) error {
	var file []byte
	if r.Yielding > 0 {
		asks, err := a.ownAsks(ctx, r.Start, kept)
		if err != nil {
			return err
		}
		spanIndex, err := a.spool.OpenSpanIndex(ctx, r)
		if err == nil {
			background.Do(func() { file, err = spanIndex.Thin(step, asks...) })
		}
		if err != nil && !Useless(err) {
			return err
		}
	}
	return a.spool.Thinned(ctx, r, step, file)
}

// ownAsks returns those of the region's own models in reach of a window. The center may not have had the chance to send them.
func (a *answerer) ownAsks(ctx context.Context, window time.Time, kept []spool.SpanIndex) (asks []stitch.Ask, _ error) {
	for _, r := range kept {
		if r.Start.Sub(window).Abs() > stitch.Reach+a.spool.Window() {
			continue
		}
		var ask stitch.Ask
		spanIndex, err := a.spool.OpenSpanIndex(ctx, r)
		if err == nil {
			ask, err = spanIndex.OwnAsk()
		}
		if err == nil {
			asks = append(asks, ask)
		} else if !Useless(err) {
			return nil, err
		}
	}
	return asks, nil
}
