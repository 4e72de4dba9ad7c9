package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/leader"
	"tracefold/internal/testenv"
)

// followers returns the edges that do not lead.
func (w *world) followers() []*machine {
	leads := w.holder(leader.Role)
	return slices.DeleteFunc(slices.Clone(w.edges), func(m *machine) bool { return m == leads })
}

// requireSteady fails if, for a while, an edge pushes back or a window is later than within.
func (w *world) requireSteady(while, within time.Duration) {
	w.t.Helper()
	for began := time.Now(); time.Since(began) < while && !w.t.Failed(); time.Sleep(5 * time.Second) {
		for _, m := range w.edges {
			if s := m.edge.Load().Status(); s.Pushback != "" {
				w.t.Errorf("after %s, %s pushes back: %s", time.Since(began), m.cfg.Name, s.Pushback)
			}
		}
		w.requireFresh(within)
	}
}

func TestEdgesThatCannotReachEachOtherStopNoRegion(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	for name, cuts := range map[string][][2]int{
		"one from two": {{0, 2}, {2, 0}, {0, 3}, {3, 0}},
		"one from one": {{1, 2}, {2, 1}},
		"one way":      {{2, 0}, {3, 0}},
		"two from two": {{0, 2}, {0, 3}, {1, 2}, {1, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 71, 5, nil, func(w *world) {
				time.Sleep(time.Minute)
				others := w.followers()
				for _, c := range cuts {
					w.network.Cut(others[c[0]].cfg.Name, others[c[1]].cfg.Name)
				}
				w.requireSteady(5*time.Minute, time.Minute)
				w.network.Heal()
				w.settle()
			})
		})
	}
}

// Its lease is renewed, but none of its transactions gets through, so it cannot even resign.
func TestALeaderThatCannotResignIsDeposed(t *testing.T) {
	simulate(t, 72, 3, nil, func(w *world) {
		time.Sleep(time.Minute)
		first := w.holder(leader.Role)
		w.network.Isolate(first.cfg.Name)
		first.etcd.SetFault(func(name string, _ bool) error {
			if name == first.cfg.Name {
				return context.DeadlineExceeded
			}
			return nil
		})
		other := w.followers()[0]
		time.Sleep(time.Minute)
		if s := other.edge.Load().Status(); time.Since(s.NextWindow) > 30*time.Second {
			w.t.Errorf("nothing is committed: %+v", s.Progress)
		}
		first.etcd.SetFault(nil)
		w.network.Heal()
		w.settle()
	})
}
