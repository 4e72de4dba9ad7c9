package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
)

// W562: the callers' model has been delivered, and is gone from the region, when etcd's data is lost.
func TestLateCallsAreJoinedByTheKeysOfDeliveredModelsAfterALossOfEtcdsData(t *testing.T) {
	exactly(t, 3, minuteWindows, func(w *world) {
		const calls = 20
		from := time.Now().Truncate(w.cfg.Window)
		var callers, callees []*sentSpan
		for n := range calls { // a model has the keys of some top spans, and only its span index has the others
			root := spanAt(n, time.Now())
			client := *root
			client.id, client.parent, client.name, client.odd = 2, 1, "call", func(s ptrace.Span) { s.SetKind(ptrace.SpanKindClient) }
			callers, callees = append(callers, root, &client), append(callees, serversOf([]*sentSpan{&client}, 3)...)
		}
		w.oracle.add(callers...)
		w.everyFewSeconds(3 * w.cfg.Window) // a region keeps its last confirmed model
		w.awaitAllCounted()
		w.loseEtcd()
		w.oracle.add(callees...)
		w.awaitAllCounted()
		w.awaitState("every call is joined", func() bool {
			type edge struct {
				Caller, Callee string
				Count          int
			}
			var answer struct{ Edges []edge }
			err := w.oracle.get(fmt.Sprintf("edges?from=%d&to=%d", from.Unix(), from.Add(w.cfg.Window).Unix()), &answer)
			return err == nil && slices.Equal(answer.Edges, []edge{{"shop", "bank", calls}})
		})
	})
}
