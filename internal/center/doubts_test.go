package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
)

// rightButDoubted has the renderings whose number is right by a rule that the exact counts cannot bear out, and the edge that says so.
// Other events make the same counts, and then the number is wrong. No other rendering may have a doubt.
var rightButDoubted = map[string]string{
	"HTTP retries":   "shop>bank",
	"Thrift retries": "shop>bank",
	"a balancer that reads a long response from an alias":                    "shop>pay.example",
	"a balancer that reads a long response from an outside host":             "shop>files.example",
	"a gateway that fails for an outside host":                               "shop>gateway",
	"a gateway that times out for an untraced host":                          "shop>gateway",
	"a gateway that times out while the traced service is in another region": "shop>gateway",
	"a gateway to an untraced procedure":                                     "shop>gateway",
	"a lost client beside a call through a silent proxy":                     "(caller not seen)>bank",
	"a mapper whose driver closes each statement":                            "shop>app@pg",
	"a mapper with queries of two tables and no text":                        "shop>app@pg",
	"a mapper with three queries in steps":                                   "shop>app@pg",
	"a new version with only receive spans":                                  "orders>mail",
	"a query in a cursor's callback":                                         "shop>app@pg",
	"a query in another's callback":                                          "shop>app@pg",
	"a query over HTTP to a database that sends spans":                       "shop>app@pg",
	"a redirect in its request's callback":                                   "shop>maps.example",
	"a retry in its request's callback":                                      "shop>maps.example",
	"a silent proxy that retries a request which was shed":                   "shop>bank",
	"a slow wrapper over a host in its domain":                               "shop>s3.example",
	"a slow wrapper over the same path":                                      "shop>maps",
	"a task after the message above it":                                      "orders>mail",
	"a task of another queue under a message":                                "orders>mail",
	"a task under one listener of two":                                       "orders>mail",
	"a task with two layers under a message that may fail":                   "orders>mail",
	"a traced retry in its request's callback":                               "shop>bank",
	"an SDK that states only its peer, and fetches a token from it":          "shop>auth",
	"an SDK that states only its peer, and reads a long response":            "shop>files",
	"messages that fail before they are processed":                           "orders>mail",
	"only receive spans":                                                     "orders>mail",
	"only receive spans after consumer spans":                                "orders>mail",
	"processes with and without consumer spans":                              "orders>mail",
	"retries at a host in the wrapper's domain":                              "shop>s3.example",
	"sibling layers of which one decodes its path":                           "(caller not seen)>bank",
	"two listeners, of which one only has a receive span":                    "shop>mail",
	"two redirects in their requests' callbacks":                             "shop>maps.example",
}

func doubtsOf(answer api.Edges) map[string][]mark.Code {
	doubts := map[string][]mark.Code{}
	for _, e := range slices.Concat(answer.Edges, answer.WithoutCalls) {
		for _, d := range e.Doubts {
			if edge := e.Caller + ">" + e.Callee; !slices.Contains(doubts[edge], d.Code) {
				doubts[edge] = append(doubts[edge], d.Code)
			}
		}
	}
	return doubts
}

// requireDoubts wants one edge of a window in doubt, or none if that is "".
func (s *site) requireDoubts(window time.Time, edge string) {
	s.t.Helper()
	if doubts := doubtsOf(s.edgesIn(window)); len(doubts) != min(len(edge), 1) || edge != "" && doubts[edge] == nil {
		s.t.Errorf("the doubts are %v, and should be about %q", doubts, edge)
	}
}

// requireWrongEdgesMarked wants a doubt on each edge whose number is not what happened, in edges and in PromQL, unless the whole answer says that calls may be proxied.
func (s *site) requireWrongEdgesMarked(window time.Time, happened *truth) {
	s.t.Helper()
	answer, got := s.edgesIn(window), map[string]outcomes{}
	if slices.ContainsFunc(answer.Incomplete, func(r ledger.Range) bool { return r.Reason.Code == mark.MayBeProxied }) {
		return
	}
	for edge := range happened.calls {
		got[edge] = outcomes{}
	}
	for _, e := range answer.Edges {
		got[e.Caller+">"+e.Callee] = got[e.Caller+">"+e.Callee].plus(e.Calls, e.Failed)
	}
	for edge, calls := range got {
		if calls == happened.calls[edge] {
			continue
		}
		caller, callee, _ := strings.Cut(edge, ">")
		expr := fmt.Sprintf("increase(traces_service_graph_request_total{client=%q, server=%q}[1m])", caller, callee)
		body := s.get(fmt.Sprintf("/api/v1/query_range?step=60&start=%d&end=%[1]d&query=%s", window.Unix()+60, url.QueryEscape(expr)), http.StatusOK, nil)
		if doubts := doubtsOf(answer)[edge]; doubts == nil || !strings.Contains(body, "from "+caller+" to "+callee+": "+doubts[0].Sentence()) {
			s.t.Errorf("%s has %v for %v, with the doubts %q, and in PromQL %s", edge, calls, happened.calls[edge], doubts, body)
		}
	}
}

// requireDoubt wants exactly one doubt of an edge, over all windows.
func (s *site) requireDoubt(edge string, code mark.Code) {
	s.t.Helper()
	var answer api.Edges
	if body := s.get("/tracefold/v1/edges?peers=true&from=0", http.StatusOK, &answer); !slices.Equal(doubtsOf(answer)[edge], []mark.Code{code}) {
		s.t.Errorf("%s should have the doubt %s: %s", edge, code, body)
	}
}

// A client that ends just after its window's end has its server in the window before, and the span under it too.
func TestCallsThatStraddleARangeRaiseNoDoubt(t *testing.T) {
	withSite(t, func(s *site) {
		first := s.window
		for _, lasts := range append(slices.Repeat([]string{"30ms"}, 40), "60s") {
			s.send(1, "shop GET client "+lasts+" peer.service=bank", "bank serve server 20ms")
			s.send(1, "shop Get client "+lasts+" peer.service=maps rpc.grpc.status_code=0", "shop POST client 20ms peer.service=maps http.request.method=POST")
		}
		s.send(11, "page GET client 60s peer.service=bank", "bank serve server 20ms")
		s.send(1, "page GET client 30ms peer.service=bank", "bank serve server 20ms")
		s.deliver("r1")
		s.requireDoubts(first, "") // W352: the clients' window is still to come
		s.deliver("r1")
		s.requireDoubts(first, "")
		s.requireDoubts(first.Add(time.Minute), "")
		s.requireExactTotals("sent", "page bank 12", "shop bank 41", "shop maps 41", "shop maps true 41")
	})
}

// W350. Each trace has one rate, so no call's two spans differ. But the greatest rate at one end is not that at the other.
func TestTracesOfSeveralRatesRaiseNoDoubt(t *testing.T) {
	const rare = " sampling.threshold=f"
	for name, chain := range map[string][]string{
		"a call that never arrived":    {"shop GET client 30ms peer.service=bank failed" + rare},
		"a client in the next window":  {"shop GET client 60s peer.service=bank" + rare, "bank serve server 20ms" + rare},
		"a message beside the calls":   {"shop send producer 1ms" + rare, "bank process consumer 20ms" + rare},
		"a server in another region":   {"shop GET client 60s peer.service=bank" + rare, "bank serve server 20ms @r2" + rare},
		"a rate of one beside no rate": {"shop GET client 30ms peer.service=bank sampling.threshold=0", "bank serve server 20ms"},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				first := s.window
				s.send(10, "shop GET client 30ms peer.service=bank", "bank serve server 20ms")
				s.send(1, chain...)
				for range 3 {
					s.deliver("r1", "r2")
				}
				s.requireDoubts(first, "")
			})
		})
	}
}

// W350. The greatest rate is the same at both ends, but the callee keeps fewer of the other traces than the caller.
func TestACallWhoseEndsDifferIsMarkedBesideOneWhoseEndsAgree(t *testing.T) {
	for _, region := range []string{" @r1", " @r2"} {
		withSite(t, func(s *site) {
			s.send(1, "shop GET client 30ms peer.service=bank sampling.threshold=f", "bank serve server 20ms sampling.threshold=f"+region)
			s.send(5, "shop GET client 30ms peer.service=bank", "bank serve server 20ms sampling.threshold=8"+region)
			s.send(5, "shop GET client 30ms peer.service=bank")
			for range 3 {
				s.deliver("r1", "r2")
			}
			s.requireDoubt("shop>bank", mark.SampledApart)
		})
	}
}

// W351.
func TestSteadyRetriesOfAProxyAreMarkedInEveryWindow(t *testing.T) {
	withSite(t, func(s *site) {
		first := s.window
		for range 3 {
			s.send(20, "shop GET client 30ms peer.service=bank", "bank serve server 10ms")
			for i := range 10 {
				trace := &s.pending["r1"][i]
				again := trace.Spans[1]
				again.ID, again.Start, again.End = 3, again.Start+15e6, again.End+15e6
				trace.Spans = append(trace.Spans, again)
			}
			s.deliver("r1")
		}
		for i := range time.Duration(3) {
			s.requireDoubts(first.Add(i*time.Minute), "shop>bank")
		}
	})
}

func (s *site) requireExactTotals(count string, want ...string) {
	s.t.Helper()
	s.promQL("sum by (client, server, tracefold_nested) (increase(traces_service_graph_"+count+"_total[5m])) > 0", want...)
}
