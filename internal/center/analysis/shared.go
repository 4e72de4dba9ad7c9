package analysis

import (
	"context"
	"encoding/json"
	"reflect"

	"golang.org/x/sync/semaphore"

	"tracefold/internal/center/query"
)

// shared keeps a costly answer, which many operators want at once, in the engine's cache.
// It makes only a few at a time, so that cheap queries still get their turn.
func shared[T any](ctx context.Context, e *query.Engine, turns *semaphore.Weighted, key string, load func() (T, error)) (T, error) {
	const bytesPerEncoded = 3 // an answer's memory, for each byte of its JSON
	return query.Remember(ctx, e, key, func() (answer T, _ int64, err error) {
		if err := turns.Acquire(ctx, 1); err != nil {
			return answer, 0, err
		}
		defer turns.Release(1)
		if answer, err = load(); err != nil {
			return answer, 0, err
		}
		encoded, err := json.Marshal(answer)
		return answer, bytesPerEncoded * int64(len(encoded)), err
	})
}

// turnsFor returns the turns of the overview, or those of a service's pages.
func (s *Server) turnsFor(f query.Filter) *semaphore.Weighted {
	if f.Service == "" {
		return s.overviews
	}
	return s.summaries
}

// sizeOf is the memory of a slice, without what its elements point to.
func sizeOf[T any](s []T) int64 { return int64(cap(s)) * int64(reflect.TypeFor[T]().Size()) }
