package model

import (
	"testing"

	"tracefold/internal/span"
)

// A shard's batch has no entry for a text of a key whose values are mostly new, such as a path with an id in it.
func TestLayersReadSpelledValues(t *testing.T) {
	const path = "/orders/8812"
	b := span.NewBatch(0)
	b.AddTrace(span.TraceID{1}, []span.Span{{ID: 1, End: 1, Op: span.NewOp("cart", "GET", span.KindServer),
		Attrs: []span.Attr{{Pair: span.NewPair("url.path", span.TypeString, path)}}}})
	s := &b.Spans[0]
	b.Variables[s.First+1] = b.TextVariable([]byte(path))
	if got := (&layers{batch: b}).text(s, "url.path"); got != path {
		t.Errorf("the path is %q", got)
	}
}
