package webui

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// memo keeps costly answers that many operators want at once. It makes only a
// few at a time, so that cheap queries still get their turn.
type memo[T any] struct {
	loads   singleflight.Group
	turns   chan struct{}
	entries *lru.Cache[string, T]
}

func newMemo[T any](entries, atOnce int) *memo[T] {
	cache, _ := lru.New[string, T](entries) // the size is positive
	return &memo[T]{entries: cache, turns: make(chan struct{}, atOnce)}
}

func (m *memo[T]) get(ctx context.Context, key string, load func() (T, error)) (T, error) {
	for {
		v, err, shared := m.loads.Do(key, func() (any, error) { return m.fill(ctx, key, load) })
		// Whoever began the load may have left the page.
		if !shared || ctx.Err() != nil || !errors.Is(err, context.Canceled) {
			answer, _ := v.(T) // an error may come with nil
			return answer, err
		}
	}
}

func (m *memo[T]) fill(ctx context.Context, key string, load func() (T, error)) (T, error) {
	v, ok := m.entries.Get(key)
	if ok {
		return v, nil
	}
	select {
	case m.turns <- struct{}{}:
		defer func() { <-m.turns }()
	case <-ctx.Done():
		return v, ctx.Err()
	}
	v, err := load()
	if err == nil {
		m.entries.Add(key, v)
	}
	return v, err
}

// shared keeps the answers of a route that depends on its filter alone, or on a role and an operation too.
func (s *server) shared(h handler) handler {
	return func(r *http.Request, f query.Filter) (any, error) {
		version, err := s.version(r.Context(), f)
		if err != nil {
			return nil, err
		}
		answers := s.overviews
		if f.Service != "" {
			answers = s.summaries
		}
		return answers.get(r.Context(), fmt.Sprintf("%s %q %q %s", r.URL.Path, r.Form.Get("role"), r.Form.Get("operation"), version), func() (any, error) { return h(r, f) })
	}
}

// version is equal for two filters only while they select the same data. That
// changes with a delivery, which may hold late spans, and with a new gap.
func (s *server) version(ctx context.Context, f query.Filter) (string, error) {
	regions, err := s.regions(ctx, f)
	if err != nil {
		return "", err
	}
	coverage, err := s.engine.Coverage(ctx, f)
	key := fmt.Appendf(nil, "%q %q %q", f.Service, f.Kind, f.Dimensions)
	for _, r := range regions {
		key = fmt.Appendln(key, r.Name, r.Epoch, r.Next, r.ModelsFrom, ledger.Floor(f.From, r.Window), clock.Earlier(ledger.Ceil(f.To, r.Window), r.Next))
	}
	for _, g := range append(coverage.Gaps, coverage.Incomplete...) {
		if g.State != ledger.Pending {
			key = fmt.Appendln(key, g)
		}
	}
	return string(key), err
}
