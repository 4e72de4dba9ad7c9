package center_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestNoRegeneratedSpanShowsAShardsFinding(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(3, "shop get client 5ms server.address=s3.example rpc.method=Get")
		s.deliver("r1")
		if body := s.get("/tracefold/v1/export?from=0", http.StatusOK, nil); !strings.Contains(body, "s3.example") || strings.Contains(body, span.DimNested) {
			t.Error(body)
		}
	})
}

func TestCallTreesBeginAtTheRequestsServed(t *testing.T) {
	for name, service := range map[string]string{"polls by the old conventions": "mail", "a context that leaks between requests": "bank", "nested server spans": "bank"} {
		withSite(t, func(s *site) {
			from := s.window.Add(time.Minute)
			want := s.play(renderings[name], cuttings["whole"], hardship{}).requests[service].n
			got, err := s.Shapes(s.t.Context(), query.ShapeQuery{Filter: query.Filter{Service: service, Kind: query.Served, From: from, To: from.Add(time.Minute)}})
			if err != nil || got.Trees != want {
				t.Errorf("%s: %+v for %d requests: %v", name, got, want, err)
			}
		})
	}
}

const emptyPoll = "mail poll consumer 1s messaging.operation=receive messaging.destination.name=orders"

// requireTimeline checks how many spans of a kind mail's timeline has in a window.
func (s *site) requireTimeline(window time.Time, kind string, want int) string {
	s.t.Helper()
	var answer struct{ Timeline []struct{ Count int } }
	body, n := s.get(fmt.Sprintf("/tracefold/v1/timeline?service=mail&kind=%s&from=%d&to=%d", kind, window.Unix(), window.Unix()+60), http.StatusOK, &answer), 0
	for _, tick := range answer.Timeline {
		n += tick.Count
	}
	if n != want {
		s.t.Errorf("%d spans of the kind %q: %s", want, kind, body)
	}
	return body
}

func TestEmptyPollsAreNoRequestsInATimeline(t *testing.T) {
	withSite(t, func(s *site) {
		s.requireTimeline(s.minutes(func() { s.send(20, process); s.send(80, emptyPoll) }), "served", 20)
	})
}

// Each window has a new shard here, so only the center remembers the messages of the first.
func TestEmptyPollsBeforeAShardsFirstMessageAreNoRequestsInATimeline(t *testing.T) {
	withSite(t, func(s *site) {
		first := s.minutes(func() { s.send(80, emptyPoll); s.send(20, process) })
		idle := s.minutes(s.sending(80, emptyPoll))
		s.requireTimeline(first, "served", 20)
		s.requireTimeline(idle, "served", 0)
		if all := s.requireTimeline(first, "", 100) + s.requireTimeline(idle, "", 80); strings.Contains(all, "no_detail") {
			t.Error(all)
		}
	})
}

func TestReceiveSpansThatCountAreRequestsInAnExport(t *testing.T) {
	withSite(t, func(s *site) {
		s.minutes(s.sending(8, emptyPoll), func() { s.send(3, emptyPoll); s.send(2, process) }, s.sending(5, emptyPoll))
		if n := strings.Count(s.get("/tracefold/v1/export?from=0&service=mail&kind=served", http.StatusOK, nil), `"name":"poll"`); n != 8 {
			t.Errorf("%d receive spans are exported, and 8 have counted as requests", n)
		}
	})
}

func TestEmptyPollsBeforeAShardsFirstMessageAreNoRequestsInAnExport(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(8, emptyPoll)
		s.send(2, process)
		s.deliver("r1")
		if strings.Contains(s.get("/tracefold/v1/export?from=0&service=mail&kind=served&min_duration=500ms", http.StatusOK, nil), "poll") {
			t.Error("a poll is exported as a slow request")
		}
	})
}

func TestALateCalleesWindowIsMarkedWhileItsJoinsAreHeldUp(t *testing.T) {
	requireLateCalleeMarked(t, 3*time.Minute)
}

func requireLateCalleeMarked(t *testing.T, after time.Duration) {
	withSite(t, func(s *site) {
		began, n := s.window.Unix()+60, 0
		lateServers := func(_, _ place) place { n++; return map[int]place{0: {1, 2}}[n%3] }
		s.play(renderings["HTTP"], lateServers, hardship{after: func(window int, _ *truth) {
			if window < 3 {
				s.settle()
				return
			}
			time.Sleep(after)
			var answer api.Edges
			body := s.get(fmt.Sprintf("/tracefold/v1/edges?from=%d&to=%d", began, began+60), http.StatusOK, &answer)
			if !strings.Contains(body, "caller not seen") || len(answer.Incomplete) == strings.Count(body, "passed a proxy") {
				t.Errorf("before its keys come: %s", body)
			}
		}})
	})
}

// throughAnotherRegion plays calls from shop to bank to ledger, of which only bank is in the second region. Each server has its client's id.
func throughAnotherRegion(t *testing.T, ofShop, ofLedger string) {
	withSite(t, func(s *site) {
		window, n := s.window.Add(time.Minute), 0
		s.requireTruth(window, s.play(rendering{draw: func(e *event) {
			first := e.call(e.request(), 10, false, "GET client "+ofShop, "bank")
			e.spans[2].ID, e.spans[2].Parent = first.ID, first.Parent
			e.arrived("bank", "ledger", false, 4, 2)
			second := e.span(first, 16, 20, false, "bank GET client")
			e.span(first, 17, 19, false, "ledger serve server "+ofLedger).ID = second.ID
		}}, func(_, _ place) place {
			if n++; slices.Contains([]int{3, 4}, n%5) { // bank's spans
				return place{region: 1}
			}
			return place{}
		}, hardship{}))
	})
}

func TestZipkinsSharedIDsThroughAnotherRegionKeepTheirCallers(t *testing.T) {
	for _, ofShop := range []string{"http.path=/book", "peer.service=bank", "server.address=10.0.0.7 http.path=/pay"} {
		throughAnotherRegion(t, ofShop, "http.path=/book")
	}
}

func TestSharedIDsThroughAnotherRegionKeepTheirCallers(t *testing.T) {
	testenv.KnownBug(t, "W88", `shop>ledger`)
	throughAnotherRegion(t, "", "")
}

func TestALateCalleesWindowIsRightOrMarkedAtOnce(t *testing.T) {
	requireLateCalleeMarked(t, 0)
}

func TestALateCallersWindowIsMarkedUntilItIsJoined(t *testing.T) {
	withSite(t, func(s *site) {
		began, n := s.window.Unix()+60, 0
		expect := func(unjoined bool) {
			var answer api.Edges
			body := s.get(fmt.Sprintf("/tracefold/v1/edges?from=%d&to=%d", began, began+60), http.StatusOK, &answer)
			if strings.Contains(body, "caller not seen") != unjoined || len(answer.Incomplete) > 0 != unjoined {
				t.Errorf("unjoined is %t: %s", unjoined, body)
			}
		}
		lateClients := func(_, _ place) place {
			if n++; n%3 == 0 {
				return place{region: 1}
			}
			return place{late: 2}
		}
		steady := renderings["HTTP"]
		steady.before = steady.draw
		s.play(steady, lateClients, hardship{after: func(window int, _ *truth) {
			if window == 3 {
				expect(true)
			}
			s.settle()
		}})
		expect(false)
	})
}

func TestEmptyPollsAreNoRequestsInAnExportBesideReceiveSpansThatCount(t *testing.T) {
	testenv.KnownBug(t, "W86", `a poll is exported`)
	withSite(t, func(s *site) {
		s.send(8, emptyPoll)
		s.send(2, emptyPoll+statesOne, process)
		s.send(2, strings.Replace(emptyPoll, "1s", "1ms", 1)+statesOne)
		s.deliver("r1")
		if strings.Count(s.get("/tracefold/v1/export?from=0&service=mail&kind=served&min_duration=500ms", http.StatusOK, nil), `"name":"poll"`) > 0 {
			t.Error("a poll is exported as a slow request")
		}
	})
}
