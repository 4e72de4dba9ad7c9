package center_test

import (
	"os"
	"testing"

	"go.yaml.in/yaml/v3"
)

// bank is down in a region that is cut off, an RPC to maps fails above its request, and a quarter of the messages fail. The calls to auth are healthy.
// So are those to search, of which 1% fail, though a tail sampler keeps every failure and one good trace in 256 (W353).
func TestTheShippedAlertsSeeFailuresAtEitherEnd(t *testing.T) {
	var file struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	text, err := os.ReadFile("../../deploy/call-alerts.yaml")
	if err == nil {
		err = yaml.Unmarshal(text, &file)
	}
	if err != nil {
		t.Fatal(err)
	}
	want := map[string][]string{"CallsFailAtTheCaller": {"shop bank 1", "shop maps.example 1"}, "CallsFailAtTheCallee": {"orders mail 0.25"}}
	withSite(t, func(s *site) {
		s.send(1, "bank tick internal 1ms @r2")
		s.deliver("r1", "r2")
		for range 6 {
			s.send(10, "shop GET client 5ms peer.service=bank failed")
			s.send(10, "shop Route client 9ms peer.service=maps.example failed", "shop POST client 8ms peer.service=maps.example http.request.method=POST")
			s.send(10, "shop GET client 5ms peer.service=auth", "auth check server 4ms")
			s.send(1, "shop GET client 5ms peer.service=search sampling.threshold=ff", "search find server 4ms sampling.threshold=ff")
			s.send(3, "shop GET client 5ms peer.service=search failed", "search find server 4ms failed")
			s.send(3, process)
			s.send(1, process+" failed")
			s.deliver("r1")
		}
		for _, rule := range file.Groups[0].Rules {
			s.promQL(rule.Expr, want[rule.Alert]...)
			delete(want, rule.Alert)
		}
	})
	if len(want) > 0 {
		t.Errorf("there are no rules for %v", want)
	}
}
