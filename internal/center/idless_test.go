package center_test

import (
	"testing"

	"tracefold/internal/center/query"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// In Zipkin a server span may have its client's id. Two spans that both lack an id do not share one.
func TestSpansWithoutIDsAreJoinedToNothing(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "shop GET client 20ms server.address=maps.example")
		s.send(5, "bank charge server 5ms host.name=a @late")
		for _, traces := range s.pending {
			for i := range traces {
				traces[i].ID, traces[i].Spans[0].ID = span.TraceID{15: 1}, 0
			}
		}
		s.deliverApart(model.Config{CrossRegion: true})
		s.promQL(allCalls, "shop maps.example 3")
		if n := len(s.search(query.TraceQuery{}).Traces); n != 8 {
			t.Errorf("8 spans without ids make %d traces", n)
		}
	})
}
