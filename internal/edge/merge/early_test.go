package merge

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

func TestTheTreesThatAreHandedOnEarlyAreTheModelsParts(t *testing.T) {
	run(t, func(r *region) {
		to, early := spool.Target{Start: time.Unix(0, window).UTC(), Dropped: []string{"tenant"}}, map[string]bool{}
		for _, n := range r.workers {
			n.largePart = 1
			n.OnTrees = func(_ context.Context, of spool.Target, trees []byte) {
				r.mu.Lock()
				defer r.mu.Unlock()
				if early[string(trees)] = true; !of.Start.Equal(to.Start) || !slices.Equal(of.Dropped, to.Dropped) {
					r.t.Errorf("the trees are for %v", of)
				}
			}
		}
		made, err := r.merges.Model(r.t.Context(), shard.ChunkList{Window: window, Shares: []shard.Share{r.assignment(1, 500)}}, model.Budget{}, to)
		if err != nil || len(made.Cuts) < model.Ranges/2 {
			r.t.Fatal(len(made.Cuts), err)
		}
		synctest.Wait()
		parts := map[string]bool{}
		for i, end := range made.Cuts[1:] {
			parts[string(made.File[made.Cuts[i]:end])] = true
		}
		if !maps.Equal(parts, early) {
			r.t.Errorf("the model has %d parts, and %d others were handed on", len(parts), len(early))
		}
	})
}
