package query

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"tracefold/internal/ledger"
)

// usage is what one try of a query has taken of the node.
type usage struct {
	engine   *Engine
	bytes    atomic.Int64
	admitted bool
}

// admit waits for a turn to read models, or the sums of many services. So such
// queries take no more memory with more operators, and leave CPU for the quick ones.
func (u *usage) admit(ctx context.Context) error {
	select {
	case u.engine.heavy <- struct{}{}:
		u.admitted = true
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// take counts memory against the query's limit, and against twice that for all queries together.
func (u *usage) take(bytes int64) error {
	limit := u.engine.limits.MemoryBytes
	own, all := u.bytes.Add(bytes), u.engine.taken.Add(bytes)
	switch {
	case own > limit:
		return fmt.Errorf("%w: it needs over %s of memory; ask for a shorter range, a longer step, or one service or region",
			ErrLimit, humanize.IBytes(uint64(limit)))
	case all > 2*limit && own > limit/64:
		return fmt.Errorf("%w: other large queries are using its memory", ledger.ErrUnavailable)
	}
	return nil
}

func (u *usage) release() {
	if u.engine.taken.Add(-u.bytes.Load()); u.admitted {
		<-u.engine.heavy
	}
}
