package query

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
)

// Remember keeps what a caller makes of the engine's answers until the dropped keys change, in a part of the engine's cache that large answers cannot empty.
// The key names the question, and the data by its Version, WindowVersions or ModelsVersion. The value is shared, so do not change it.
func Remember[T any](ctx context.Context, e *Engine, key string, load func() (value T, bytes int64, err error)) (T, error) {
	return cached(ctx, e.remembered, answerKey(key, nil), load)
}

// Version is equal for two filters only while they select the same data, with the same gaps and the same Lateness.
func (e *Engine) Version(ctx context.Context, f Filter) (string, error) {
	return run(ctx, e, f, func(_ context.Context, s *selection) (string, error) {
		var pieces []ledger.Piece
		key := fmt.Appendf(nil, "%q %q %q %t %q", f.Service, f.Kind, f.Dimensions, f.WithoutLost, e.droppedVersion())
		for _, sc := range s.scopes {
			pieces = append(pieces, sc.JoinedPieces(sc.from, sc.to, 0)...)
			key = fmt.Appendln(key, sc.Name, sc.Epoch, sc.Length, sc.from, clock.Earlier(sc.to, sc.Next), clock.Earlier(sc.Next, sc.to.Add(LateReach)),
				clock.Later(sc.Horizon.Models, sc.from), sc.Horizon.Repairs)
		}
		c := s.marks(about{})
		for _, g := range append(c.Gaps, c.Incomplete...) {
			if g.State != ledger.Pending {
				key = fmt.Appendln(key, g)
			}
		}
		return answerKey(string(key), pieces).file, nil
	})
}

// WindowVersions names the files that each window of one region's range is read from, by the window's start.
// A block counts only for the windows whose records are gone, so that compaction does not change the others.
func (e *Engine) WindowVersions(ctx context.Context, f Filter) (func(start time.Time) uint64, error) {
	return run(ctx, e, f, func(_ context.Context, s *selection) (func(time.Time) uint64, error) {
		dropped, versions := xxh3.HashString(e.droppedVersion()), map[int64]uint64{}
		var blocks []ledger.Piece
		for _, sc := range s.scopes {
			folded := clock.Later(sc.from, clock.Earlier(sc.Horizon.Folded, sc.to))
			recent, _ := sc.RecordPieces(folded, sc.to)
			for _, p := range append(recent, sc.JoinedPieces(sc.from, folded, PerWindow)...) {
				if p.Record == nil {
					blocks = append(blocks, p)
					continue
				}
				files := xxh3.HashString(p.Sums.Name + " " + p.Record.Model.Name)
				for _, w := range p.Windows() {
					// An older window of another length counts for all that overlap it.
					_, end := sc.Align(w, w.Add(1))
					for t := ledger.Floor(w, sc.Length); t.Before(end); t = t.Add(sc.Length) {
						versions[t.UnixNano()] += files
					}
				}
			}
		}
		return func(start time.Time) uint64 {
			version := dropped + versions[start.UnixNano()]
			for i := range blocks {
				if p := &blocks[i]; !start.Before(p.From) && start.Before(p.To) {
					version += xxh3.HashString(p.Sums.Name)
				}
			}
			return version
		}, nil
	})
}
