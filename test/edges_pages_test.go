package test

import (
	"testing"

	"tracefold/internal/span"
)

// Each RPC to maps fails above a request that succeeds, so the number of calls lacks its failures. Each call to bank arrives.
func TestAServicesPageHasWhatItsEdgesSentAndReceived(t *testing.T) {
	s := newStage(t)
	client := func(operation, peer string, failing float64, calls ...flow) flow {
		attrs := map[string]string{"server.address": peer, "http.request.method": "POST"}
		return flow{Service: "shop", Operation: operation, Kind: span.KindClient, Takes: ms, Failing: failing, Attrs: attrs, Calls: calls}
	}
	s.Play("r1", s.start, 0, played, func(float64) []flow {
		return []flow{{Service: "shop", Operation: "home", PerSecond: 1, Takes: ms, Calls: []flow{
			client("Maps/Route", "maps.example", 1, client("POST", "maps.example", 0)),
			client("pay", "bank", 0, flow{Service: "bank", Operation: "pay", Takes: 9 * ms}),
		}}, {Service: "shop", Operation: "restock", Kind: span.KindConsumer, PerSecond: 2, Takes: ms, Attrs: map[string]string{"messaging.system": "kafka", "messaging.destination.name": "stock"}}}
	})
	eventually(t, "the calls are joined", func() bool {
		v, err := s.Ledger.View(t.Context())
		return err == nil && v.Joined(v.Region("r1")).Unix() == s.unix(played)
	})
	s.visit("service?service=shop")
	s.sees("#ends tr:has([title*='maps.example'])", "in doubt", "1,200 · 1,200 failed", "nested: 1,200")
	s.sees("#ends tr:has([title='stock → shop'])", "2,400")
	s.sees("#callees tr:has([title='maps.example'])", "in doubt")
	s.sees("#ends tr:has([title='shop → bank']) td:nth-child(3)", "1,200")
	s.sees("#ends tr:has([title='shop → bank']) td:nth-child(4)", "1,200")
	if n := s.count("#ends .badge.incomplete"); n != 1 {
		t.Errorf("%d edges are in doubt", n)
	}
	s.picture("edges")
}
