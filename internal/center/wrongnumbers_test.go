package center_test

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/model"
	"tracefold/internal/testenv"
)

// These tests ask for the right number of calls where the center has only a doubt. Other tests require those doubts.

const estimatedCalls = `sum by (client, server) (increase(traces_estimated_service_graph_request_total[5m]))`

func TestTheNumberOfCallsIsRightForLayersThatDisagree(t *testing.T) {
	play := func(t *testing.T, name string) {
		withSite(t, func(s *site) {
			window := s.window.Add(time.Minute)
			s.requireTruth(window, s.play(renderings[name], cuttings["whole"], hardship{}))
		})
	}
	t.Run("a failure above a good request", func(t *testing.T) {
		testenv.KnownBug(t, "W194", `edges\s+got`)
		play(t, "an RPC to an outside host that fails over HTTP")
	})
	t.Run("a bare call with a side call", func(t *testing.T) {
		testenv.KnownBug(t, "W195", `edges\s+got`)
		play(t, "a token for an outside host whose call states only its peer")
	})
}

func TestTheEstimatedCallsToAServerThatSamplesMoreAreRight(t *testing.T) {
	testenv.KnownBug(t, "W200", `got \["cart bank 310"\]`)
	withSite(t, func(s *site) {
		s.sendSampledCalls("peer.service=bank sampling.threshold=0", "sampling.threshold=f", true)
		s.promQL(estimatedCalls, "cart bank 160")
	})
}

func TestTheEstimatedCallsOfAClientThatSamplesMoreAreOnItsEdge(t *testing.T) {
	testenv.KnownBug(t, "W201", `got \["\(caller not seen\) bank 150"`)
	withSite(t, func(s *site) {
		s.sendSampledCalls("peer.service=bank sampling.threshold=f", "sampling.threshold=0", false)
		s.promQL(estimatedCalls, "cart bank 160")
	})
}

// Each end keeps one span in 16 of 160 calls, and never that of the same call.
func TestAnEstimateOfCallsThatNeverKeptBothSpansIsRightOrInDoubt(t *testing.T) {
	testenv.KnownBug(t, "W350+", `160 calls are estimated with no doubt as .*"320"`)
	withSite(t, func(s *site) {
		s.send(10, "cart POST client 20ms server.address=10.0.0.7 sampling.threshold=f")
		s.send(10, "cart POST client 20ms @nowhere", "bank pay server 10ms sampling.threshold=f")
		delete(s.pending, "nowhere")
		for range 3 {
			s.deliver("r1", "r2")
		}
		body := s.get("/api/v1/query?query="+url.QueryEscape("sum("+estimatedCalls+")"), http.StatusOK, nil)
		if !strings.Contains(body, `"160"`) && !strings.Contains(body, "cart to ") {
			t.Errorf("160 calls are estimated with no doubt as %s", body)
		}
	})
}

func TestFailuresAtANewAddressCountForItsService(t *testing.T) {
	testenv.KnownBug(t, "W80", `got \["shop>10.0.0.7 5" "shop>bank 10"\]`)
	const pay = "shop pay client 30ms server.address=10.0.0.7"
	withSite(t, func(s *site) {
		s.send(10, pay, "bank charge server 20ms @r2")
		s.send(5, pay+" failed")
		for range 3 {
			s.deliver("r1", "r2")
		}
		s.allEdges("", "shop>bank 15")
	})
}

// Ten polls each state a message. The two consumer spans may be those of two of them, so there were at least ten messages.
func TestMessagesCountThoughOnlyAFewHaveConsumerSpans(t *testing.T) {
	testenv.KnownBug(t, "W81", `at least 10 messages count as`)
	withSite(t, func(s *site) {
		s.send(1, process)
		s.deliver("r1")
		s.minutes(s.sending(10, receive+statesOne), s.sending(1, process))
		var answer api.Edges
		s.get("/tracefold/v1/edges?from=0&peers=true", http.StatusOK, &answer)
		var messages uint64
		for _, e := range answer.Edges {
			messages += e.Calls
		}
		if messages < 10 {
			t.Errorf("at least 10 messages count as %d", messages)
		}
	})
}

func TestFirstMessagesCountOnceThoughTheirConsumersAreElsewhereAndLater(t *testing.T) {
	testenv.KnownBug(t, "F21", `got \["orders>mail 20"\]`)
	withSite(t, func(s *site) {
		s.send(10, receive)
		s.send(10, process+" @late")
		s.deliverApart(model.Config{CrossRegion: true})
		s.allEdges("", "orders>mail 10")
	})
}
