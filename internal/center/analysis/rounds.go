package analysis

import (
	"context"
	"fmt"
	"sync"

	"tracefold/internal/center/query"
)

// rounds has those who ask one question take turns, and lets all who are waiting share the next answer. That is begun after they
// asked, so it is fresh enough for each. Regions deliver a second apart, and each operator would otherwise have an overview of their own made.
type rounds struct {
	mu        sync.Mutex
	questions map[string]*round
}

type round struct {
	askers, begun int // guarded by rounds.mu; begun counts answers

	turn     chan struct{} // its one slot guards the rest
	answer   any
	answered int // the value of begun for that answer
}

func (all *rounds) do(ctx context.Context, question string, answer func() (any, error)) (any, error) {
	r, before := all.join(question)
	defer all.leave(question, r)
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if r.answered > before {
		return r.answer, nil
	}
	all.mu.Lock()
	r.begun++
	number := r.begun
	all.mu.Unlock()
	made, err := answer()
	if err == nil {
		r.answer, r.answered = made, number
	}
	return made, err
}

func (all *rounds) join(question string) (r *round, begun int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.questions == nil {
		all.questions = map[string]*round{}
	}
	if r = all.questions[question]; r == nil {
		r = &round{turn: make(chan struct{}, 1)}
		all.questions[question] = r
	}
	r.askers++
	return r, r.begun
}

func (all *rounds) leave(question string, r *round) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if r.askers--; r.askers == 0 {
		delete(all.questions, question)
	}
}

// inRounds answers a question about all services from a moment of the ledger of its own, and any other at once.
func inRounds[T any](ctx context.Context, s *Server, route string, f query.Filter, answer func(context.Context) (T, error)) (T, error) {
	if f.Service != "" {
		return answer(ctx)
	}
	made, err := s.rounds.do(ctx, fmt.Sprintf("%s %d %d %q %q %q", route, f.From.UnixNano(), f.To.UnixNano(), f.Regions, f.Kind, f.Dimensions),
		func() (any, error) { return answer(query.OneSnapshot(ctx)) })
	shared, _ := made.(T) // an error may come with nil
	return shared, err
}
