package center_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tracefold/internal/center/mark"
	"tracefold/internal/model"
)

const (
	allCalls    = `sum by (client, server) (increase(traces_service_graph_request_total[3m]))`
	callsFailed = `sum by (client, server) (increase(traces_service_graph_request_failed_total[3m]))`
)

// everyCut runs a test for each choice of a chain's spans that come a model late.
func everyCut(t *testing.T, chain []string, test func(s *site, chain []string)) {
	for late := range 1<<len(chain) - 1 {
		cut := slices.Clone(chain)
		for i := range cut {
			cut[i] += strings.Repeat(" @late", late>>i&1)
		}
		t.Run(fmt.Sprintf("late=%b", late), func(t *testing.T) { withSite(t, func(s *site) { test(s, cut) }) })
	}
}

func TestACallIsItsLeadsWhateverIsUnderThat(t *testing.T) {
	const get, serve = "shop GET client 700ms failed server.address=bank", "bank charge server 20ms"
	for name, chain := range map[string][]string{
		"set-up that names the host":     {get, "shop getconn client 1ms server.address=bank:8080", "shop dns client 1ms server.address=bank"},
		"set-up under an internal span":  {get, "shop dial internal 2ms", "shop connect client 1ms server.address=bank"},
		"set-up that names a proxy":      {get + " http.request.method=GET", "shop http.getconn client 1ms server.address=proxy:3128"},
		"an attempt":                     {get, "shop attempt internal 600ms", serve},
		"an attempt that is a client":    {get, "shop attempt client 600ms failed", serve},
		"two spans between":              {get, "shop retry internal 600ms", "shop attempt internal 600ms", serve},
		"only the attempt fails":         {"shop GET client 700ms server.address=bank", "shop attempt client 600ms failed", serve},
		"a database that sends its span": {"shop SELECT client 700ms failed db.namespace=bank", "shop attempt internal 600ms", serve},
	} {
		t.Run(name, func(t *testing.T) {
			everyCut(t, chain, func(s *site, chain []string) {
				s.send(10, chain...)
				s.deliverApart(model.Config{CrossRegion: true})
				s.promQL(allCalls, "shop bank 10")
				s.promQL(callsFailed, "shop bank 10")
				s.promQL(`sum by (client, server) (increase(traces_service_graph_request_client_seconds_count[3m])) > 0`, "shop bank 10")
			})
		})
	}
}

func TestEachRequestUnderAClientIsACall(t *testing.T) {
	const request = " client 9ms failed server.address=bank http.request.method=GET"
	withSite(t, func(s *site) {
		s.send(10, "shop pay"+request, "shop GET"+request)
		for i := range s.pending["r1"] { // a second try
			trace := &s.pending["r1"][i]
			trace.Spans = append(trace.Spans, trace.Spans[1])
			trace.Spans[2].ID = 3
		}
		s.deliver("r1")
		s.promQL(callsFailed, "shop bank 20")
	})
}

const (
	receive = "mail poll client 1ms messaging.operation.type=receive messaging.destination.name=orders"
	process = "mail process consumer 5ms messaging.destination.name=orders"
)

func TestAServicesFirstMessagesCountOnce(t *testing.T) {
	for _, chain := range [][]string{{receive, process}, {receive, "mail batch internal 6ms", process}} {
		everyCut(t, chain, func(s *site, chain []string) {
			s.send(10, chain...)
			s.deliverApart(model.Config{CrossRegion: true})
			s.promQL(allCalls, "orders mail 10")
		})
	}
}

func TestOnlyItsOwnConsumersKeepAReceiveSpanFromCounting(t *testing.T) {
	for elsewhere, want := range map[string]string{
		"": "1", "@r2": "21", "deployment.environment.name=staging": "21", "service.namespace=other": "21", "service.version=2": "21",
	} {
		t.Run(elsewhere, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.send(1, process+" "+elsewhere)
				for range 2 {
					s.send(10, receive)
					s.deliver("r1", "r2")
				}
				s.promQL(allCalls, "orders mail "+want)
			})
		})
	}
}

// The consumer spans start their own traces. They end in the window of the receive spans, and would count once if they came in its model.
func TestFirstMessagesAreReceivedOnceThoughTheirConsumersAreElsewhereAndLater(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(10, receive)
		s.send(10, process+" @late")
		s.deliverApart(model.Config{CrossRegion: true})
		s.requireExactTotals("received", "orders mail 10")
		s.requireExactTotals("polls", "orders mail 10")
		s.requireDoubt("orders>mail", mark.ReceivedDiffers)
	})
}
