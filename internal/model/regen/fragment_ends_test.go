package regen_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// A request gives up on a server in another region, whose query ends half a millisecond before the request does.
// The server's model does not know when that is.
func TestASpanOfAFragmentStaysJustBeforeTheRootsEnd(t *testing.T) {
	if timedSpans < 0 {
		t.Skip("no tree is timed")
	}
	const n, ms = 300, int64(time.Millisecond)
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	for range n {
		spans := c.chain(tenantOf(0), link{"web", span.KindClient}, link{"back", span.KindServer}, link{"back", span.KindInternal})
		end := spans[0].End
		spans[0].Start = end - 30*ms
		spans[1].Start, spans[1].End = end-25*ms, end+20*ms+c.Int64N(5*ms)
		spans[2].Start, spans[2].End = end-2*ms, end-ms/2
		c.add(spans, func(i int) (region, model int) { return min(i, 1), 0 })
	}
	got, wrong := traces(t, c.sources(t), regen.Query{}), 0
	for _, tr := range got {
		if s := tr.Spans[len(tr.Spans)-1]; s.End > tr.Spans[0].End || s.End < tr.Spans[0].End-ms {
			wrong++
		}
	}
	if len(got) != n || wrong > 0 {
		t.Errorf("of %d traces, %d have a query that ends after the root, or over 1 ms before it", len(got), wrong)
	}
}
