package analysis

import (
	"context"
	"sync"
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
