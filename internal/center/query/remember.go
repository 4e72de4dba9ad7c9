package query

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
)

// Remember keeps what a caller makes of the engine's answers in the engine's own cache, until the dropped keys change.
// The key names the question, and the data by its Version, WindowVersions or ModelsVersion. The value is shared, so do not change it.
func Remember[T any](ctx context.Context, e *Engine, key string, load func() (value T, bytes int64, err error)) (T, error) {
	return cached(ctx, e.answers, answerKey("remembered "+key, nil), load)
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
		c := s.coverage(false)
		for _, g := range append(c.Gaps, c.Incomplete...) {
			if g.State != ledger.Pending {
				key = fmt.Appendln(key, g)
			}
		}
		return answerKey(string(key), pieces).file, nil
	})
}

// WindowVersions names the files that each window of one region's range is read from, by the window's start.
func (e *Engine) WindowVersions(ctx context.Context, f Filter) (func(start time.Time) uint64, error) {
	return run(ctx, e, f, func(_ context.Context, s *selection) (func(time.Time) uint64, error) {
		dropped, versions := xxh3.HashString(e.droppedVersion()), map[int64]uint64{}
		for _, sc := range s.scopes {
			for _, p := range sc.JoinedPieces(sc.from, sc.to, PerWindow) {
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
		return func(start time.Time) uint64 { return dropped + versions[start.UnixNano()] }, nil
	})
}
