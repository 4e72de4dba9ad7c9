package peer

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeAnswersTakeTurnsThatAStalledCallerCannotKeep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := New(NewMem().Host("a"), nil)
		var sending atomic.Int64
		var answers sync.WaitGroup
		stalled := make(chan struct{})
		for range 2 * bulkAnswers {
			answers.Go(func() { n.inTurn(t.Context(), 1<<20, func() { sending.Add(1); <-stalled }) })
		}
		synctest.Wait()
		n.inTurn(t.Context(), 100, func() {
			if got := sending.Load(); got != bulkAnswers {
				t.Errorf("a small answer went out beside %d large ones", got)
			}
		})
		if time.Sleep(2 * longestTurn); sending.Load() != 2*bulkAnswers {
			t.Errorf("only %d answers began", sending.Load())
		}
		close(stalled)
		answers.Wait()
		synctest.Wait() // for the timers that are due at this very moment
		if len(n.turns) != 0 {
			t.Errorf("%d turns were never given back", len(n.turns))
		}
	})
}
