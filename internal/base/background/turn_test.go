package background

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
)

// oneTurn leaves the test a single turn.
func oneTurn(t *testing.T) {
	was := enabled.Swap(true)
	line.held = Turns() - 1
	t.Cleanup(func() { enabled.Store(was); line.held = 0 })
}

func TestTheMostUrgentWorkHasTheNextTurn(t *testing.T) {
	oneTurn(t)
	synctest.Test(t, func(t *testing.T) {
		var first Turn
		first.Take(t.Context(), Merging)
		var order []int
		var all sync.WaitGroup
		for i, u := range []Urgency{Ahead, Merging, Due, Merging} {
			all.Go(func() {
				var turn Turn
				turn.Take(t.Context(), u)
				order = append(order, i)
				turn.Give()
			})
			if synctest.Wait(); first.Outranked() != (i >= 2) {
				t.Errorf("after %d have come, being outranked is %v", i+1, first.Outranked())
			}
		}
		first.Take(t.Context(), Merging)
		order = append(order, -1)
		first.Give()
		if all.Wait(); !slices.Equal(order, []int{2, 1, 3, -1, 0}) {
			t.Error(order)
		}
	})
}

func TestWorkThatNobodyWantsLeavesTheLine(t *testing.T) {
	oneTurn(t)
	synctest.Test(t, func(t *testing.T) {
		var first Turn
		first.Take(t.Context(), Ahead)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { synctest.Wait(); cancel() }()
		if With(ctx, Due, func() { t.Error("it ran") }) == nil || first.Outranked() {
			t.Error("it is still in line")
		}
		first.Take(t.Context(), Ahead) // nobody waits, so at once
		first.Give()
	})
}

func TestANodeThatIsBehindUsesEveryCore(t *testing.T) {
	defer func(was int) { cores = was }(cores)
	cores = 2
	oneTurn(t)
	synctest.Test(t, func(t *testing.T) {
		var merge, shard, search Turn
		var all sync.WaitGroup
		holding := func() int { synctest.Wait(); return line.held }
		merge.Take(t.Context(), Merging)
		all.Go(func() { search.Take(t.Context(), Searching) })
		all.Go(func() { shard.Take(t.Context(), Ahead) })
		if holding() != 1 {
			t.Error("no core is left for acknowledgements")
		}
		if Hurry(true); holding() != 2 || !shard.held {
			t.Error("the shard still waits")
		}
		if shard.Give(); holding() != 1 {
			t.Error("a search has the last core")
		}
		Hurry(false)
		merge.Give()
		all.Wait()
		search.Give()
	})
}
