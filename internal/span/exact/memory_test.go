package exact_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/span/exact/exacttest"
)

// Each trace takes 50 kB to write, but for the newest, which takes 500. A query may take 175 kB, and all together 350.
func TestASearchCountsTheRealTracesThatItHolds(t *testing.T) {
	o := usual
	o.oneIn = 1
	simulate(t, o, func(w *world) {
		for _, n := range []int{10, 10, 10, 10, 10, 10, 100} {
			id, spans := w.randomID(), make([]exacttest.Span, n)
			for i := range spans {
				spans[i] = exacttest.Span{Trace: id, ID: uint64(1 + i), End: time.Now()}
			}
			w.send("r1", "front", spans...)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		e := query.New(nil, nil, query.Limits{MemoryBytes: 175_000})
		search := func(q archive.Query) (*archive.Results, error) {
			ctx, _ := e.Answering(w.t.Context()) // no answer is written
			return w.archive().Search(ctx, q)
		}
		for range 2 {
			found, err := search(archive.Query{})
			if err != nil {
				w.t.Fatal(err)
			}
			if notes := strings.Join(found.Notes, "; "); len(found.Traces) != 3 || !strings.Contains(notes, "ended early") || !strings.Contains(notes, "too large") {
				w.t.Errorf("%d traces, with %q", len(found.Traces), notes)
			}
		}
		if _, err := search(archive.Query{}); !errors.Is(err, ledger.ErrUnavailable) {
			w.t.Errorf("a third search at once gave %v", err)
		}
		if found, err := search(archive.Query{Bare: true}); err != nil || len(found.Traces) != 7 {
			w.t.Errorf("a list: %+v, %v", found, err)
		}
	})
}
