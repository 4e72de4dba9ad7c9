package ledger_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
)

func TestAKeeperWhoseWritesAreRefusedRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		var steps atomic.Int64
		type deposed struct{}
		c := querytest.New(t, ledger.Config{Limits: func(ctx context.Context) (ledger.Limits, error) {
			if ctx.Value(deposed{}) == nil { // the ledger's own keeper has nothing to do
				return ledger.Limits{}, nil
			}
			if steps.Add(1) == 1000 {
				stop() // or the clock would never move
			}
			return ledger.Limits{Bytes: 1}, nil
		}})
		for window := range 3 {
			c.Deliver("r1", spool.Window{Start: at(window), Model: querytest.Fit(t, time.Minute)})
		}
		c.Ledger.Own(context.WithValue(ctx, deposed{}, true), "r1", coord.Unchanged("a lost role", 1))
		if n := steps.Load(); n == 0 || n > 60 {
			t.Errorf("it tried %d times to expire windows", n)
		}
	})
}
