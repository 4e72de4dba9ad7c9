package center_test

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"testing"

	"tracefold/internal/center/api"
)

func TestEachCalleeOfOneOperationKeepsItsOwnLatency(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(100, "shop POST client 30ms", "quick charge server 20ms")
		s.send(100, "shop POST client 900ms", "slow charge server 800ms")
		s.deliver("r1")
		s.rows("edges?service=shop",
			"shop quick: 0/100 20-20ms, calls 0/100, client 0/100 30-30ms", "shop slow: 0/100 800-800ms, calls 0/100, client 0/100 900-900ms")
	})
}

// clientP50s returns the client's p50 in milliseconds on each edge from shop, or "flagged".
func (s *site) clientP50s() map[string]string {
	var answer api.Edges
	s.get(fmt.Sprintf("/tracefold/v1/edges?service=shop&from=%d", s.window.Unix()-60), http.StatusOK, &answer)
	all := map[string]string{}
	for _, e := range answer.Edges {
		client := e.CallerRegions["r1"].Client
		if all[e.Callee] = fmt.Sprint(math.Round(float64(client.P50)/30e6) * 30); client.Coarsened {
			all[e.Callee] = "flagged"
		}
	}
	return all
}

func TestAClientsLatencyIsItsCalleesOrIsFlagged(t *testing.T) {
	const root, quick, slow = "shop GET server 10s", "quick charge server 20ms", "slow charge server 800ms"
	exact, flagged := map[string]string{"quick": "30", "slow": "900"}, map[string]string{"quick": "flagged", "slow": "flagged"}
	for name, c := range map[string]struct {
		chains [2][]string
		want   map[string]string
	}{
		"under two spans":           {[2][]string{{root, "shop a internal 1s", "shop POST client 30ms", quick}, {root, "shop b internal 1s", "shop POST client 900ms", slow}}, exact},
		"in one cell":               {[2][]string{{root, "shop POST client 30ms", quick}, {root, "shop POST client 900ms", slow}}, flagged},
		"all as long":               {[2][]string{{root, "shop POST client 900ms", quick}, {root, "shop POST client 900ms", slow}}, map[string]string{"quick": "900", "slow": "900"}},
		"joined":                    {[2][]string{{root, "shop POST client 30ms", quick + " @r2"}, {root, "shop POST client 900ms", slow + " @r2"}}, flagged},
		"joined, of two operations": {[2][]string{{root, "shop pay client 30ms", quick + " @r2"}, {root, "shop ship client 900ms", slow + " @r2"}}, exact},
		"one of them joined":        {[2][]string{{root, "shop a internal 1s", "shop POST client 30ms", quick}, {root, "shop b internal 1s", "shop POST client 900ms", slow + " @r2"}}, exact},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				for range 2 {
					for i := range 20 {
						s.send(1, c.chains[i%2]...)
					}
					s.deliver("r1", "r2")
					if got := s.clientP50s(); !maps.Equal(got, c.want) {
						t.Errorf("%v, not %v", got, c.want)
					}
				}
			})
		})
	}
}

func TestCalleesThatAreJoinedInTurnKeepTheirLatencyOrAreFlagged(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(10, "shop POST client 30ms", "quick charge server 20ms @r2")
		s.send(10, "shop POST client 900ms", "slow charge server 800ms @r3")
		began, last := s.window, s.pending["r3"]
		s.deliver("r1", "r2")
		s.window, s.pending["r3"] = began, last
		s.deliver("r3")
		var answer api.Edges
		s.get("/tracefold/v1/edges?service=shop", http.StatusOK, &answer)
		for _, e := range answer.Edges {
			if client := e.CallerRegions["r1"].Client; !client.Coarsened && (e.Callee == "quick" && client.P99 > 40e6 || e.Callee == "slow" && client.P50 < 800e6) {
				t.Errorf("calls to quick took 30 ms and those to slow 900, and %s has %+v", e.Callee, client)
			}
		}
		if len(answer.Edges) != 2 {
			t.Errorf("%+v", answer.Edges)
		}
	})
}
