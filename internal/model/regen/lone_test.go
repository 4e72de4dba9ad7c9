package regen_test

import (
	"fmt"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

// Each region gets one span of each trace. In the second case whole traces follow, as they do on a shard that has just started.
func TestASpanThatIsAloneInItsModelKeepsItsTenant(t *testing.T) {
	for _, whole := range []int{0, 100} {
		near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
		for i := range 100 + whole {
			id, spans := span.TraceID{1, byte(i)}, []span.Span{sp("client", span.KindClient, 1, 0, 10_000, 10_010), sp("server", span.KindServer, 2, 1, 10_001, 10_002+int64(i%5))}
			for j := range spans {
				spans[j].Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, fmt.Sprint("t", i%7))}}
			}
			if i < 100 {
				near.AddTrace(id, spans[:1])
				spans = spans[1:]
			}
			far.AddTrace(id, spans)
		}
		mixed := 0
		for _, tr := range traces(t, []regen.Source{seal(t, "r1", near, model.Budget{}), seal(t, "r2", far, model.Budget{})}, regen.Query{}) {
			if tr.Spans[0].Attrs[0].Value != tr.Spans[1].Attrs[0].Value {
				mixed++
			}
		}
		if mixed > 0 {
			t.Errorf("with %d whole traces, %d servers have another tenant than their clients", whole, mixed)
		}
	}
}
