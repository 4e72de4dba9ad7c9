package query_test

import (
	"errors"
	"testing"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// Each trace has 401 spans, which take 2 MB to write. A query may take 3 MB, and all together 6.
func TestTracesCountAsMemoryUntilTheyAreWritten(t *testing.T) {
	roomy := wideTrace(t, 400)
	e := query.New(roomy.Ledger, roomy.Store, query.Limits{MemoryBytes: 3 << 20})
	found, err := e.Search(t.Context(), query.TraceQuery{})
	if err != nil || len(found.Traces) != 1 || len(found.Unknown) == 0 {
		t.Fatalf("a search with room for one trace: %+v, %v", found, err)
	}
	lookUp := func() (func(), error) {
		ctx, done := e.Answering(t.Context())
		_, err := e.Lookup(ctx, found.Traces[0].ID)
		return done, err
	}
	var writing []func()
	for err == nil && len(writing) < 10 {
		var done func()
		done, err = lookUp()
		writing = append(writing, done)
	}
	if len(writing) != 4 || !errors.Is(err, ledger.ErrUnavailable) {
		t.Errorf("look-up %d ended with %v", len(writing), err)
	}
	for _, done := range writing {
		done()
	}
	if _, err := lookUp(); err != nil {
		t.Errorf("once those are written: %v", err)
	}
}
