package center_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// layered is a call with two clients and two servers. The outer server is under the inner client, and the inner server is changed by a test.
type layered struct {
	parent  uint64 // of the inner server: 1 for the outer client, or 2 for the inner one
	name    string
	change  func(inner *span.Span)
	callers string // where the clients are sent
	servers string
}

func (l layered) send(s *site) {
	const peer = " server.address=tools"
	s.send(20, "agent call client 60ms"+peer+l.callers, "agent POST client 55ms http.request.method=POST"+peer+l.callers,
		"tools POST server 50ms"+l.servers, "tools "+cmp.Or(l.name, "forecast")+" server 40ms mcp.method.name=tools/call"+l.servers)
	for _, traces := range s.pending {
		for _, trace := range traces {
			if inner := &trace.Spans[len(trace.Spans)-1]; inner.ID == 4 {
				if inner.Parent = l.parent; l.change != nil {
					l.change(inner)
				}
			}
		}
	}
}

func linked(s *span.Span) { s.Flags |= span.LinksInTrace }

func (s *site) requireRequests(want uint64) {
	s.t.Helper()
	s.promQL(allCalls+" > 0", fmt.Sprint("agent tools ", want))
	s.promQL(`sum(increase(traces_span_metrics_calls_total{service_name="tools", tracefold_nested=""}[3m]))`, fmt.Sprint(want))
	s.promQL(`sum(increase(traces_span_metrics_calls_total{service_name="tools"}[3m]))`, "40")
}

func TestTwoLayersOfServerSpansAreOneRequest(t *testing.T) {
	for name, l := range map[string]layered{
		"with a link":                     {parent: 1, change: linked},
		"with a link, and it runs on":     {parent: 1, change: func(s *span.Span) { linked(s); s.End += 1e9 }},
		"with a link, and late callers":   {parent: 1, change: linked, callers: " @late"},
		"with a link, and late servers":   {parent: 1, change: linked, servers: " @late"},
		"with a link, and one client":     {parent: 2, change: linked, servers: " @late"},
		"with a link, in another region":  {parent: 1, change: linked, servers: " @r2"},
		"without a link":                  {parent: 1},
		"without a link, with one client": {parent: 2},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				if l.send(s); l.servers == " @r2" {
					s.deliver("r1", "r2")
				} else {
					s.deliverApart(model.Config{CrossRegion: true})
				}
				s.requireRequests(20)
				s.promQL(`sum by (server) (increase(traces_service_graph_request_client_seconds_count[3m])) > 0`, "tools 20")
			})
		})
	}
}

func TestRetriesAndMirroredRequestsAreNoLayers(t *testing.T) {
	otherPod := span.NewResource([]*span.Pair{span.NewPair("k8s.pod.name", span.TypeString, "canary")})
	for name, l := range map[string]layered{
		"the same operation": {parent: 2, name: "POST"},
		"one after another":  {parent: 2, change: func(s *span.Span) { linked(s); s.Start, s.End = s.Start+1e9, s.End+1e9 }},
		"only overlapping":   {parent: 2, change: func(s *span.Span) { s.End += 1e9 }},
		"another process":    {parent: 2, change: func(s *span.Span) { linked(s); s.Resource = otherPod }},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				l.send(s)
				s.deliver("r1")
				s.requireRequests(40)
			})
		})
	}
}

func TestASecondLayerKeepsItsPlaceAndValues(t *testing.T) {
	for how := range flattenings {
		t.Run(how, func(t *testing.T) {
			withSite(t, func(s *site) {
				began := s.window
				layered{parent: 1, change: linked}.send(s)
				s.deliverFlat(how, "r1")
				for _, route := range []string{"operations?service=tools&kind=served", "edges?service=agent"} {
					if n, _ := s.tally(route, began); n != 20 {
						t.Errorf("%s has %d of 20", route, n)
					}
				}
				if labels := s.get("/api/v1/labels", http.StatusOK, nil); strings.Count(labels, "nested") != 1 {
					t.Errorf("the labels are %s", labels)
				}
				if how == "kept" {
					s.requireUnder("forecast", "call", "tools/call")
				}
			})
		})
	}
}

// requireUnder wants each regenerated span of an operation under one of another, and with a value.
func (s *site) requireUnder(operation, parent, value string) {
	var found struct {
		Data []struct {
			Spans []struct {
				SpanID, OperationName string
				References            []struct{ SpanID string }
				Tags                  json.RawMessage
			}
		}
	}
	s.get(fmt.Sprintf("/api/traces?service=tools&limit=100&start=1&end=%d", s.window.UnixMicro()), http.StatusOK, &found)
	right := 0
	for _, trace := range found.Data {
		names := map[string]string{}
		for _, sp := range trace.Spans {
			names[sp.SpanID] = sp.OperationName
		}
		for _, sp := range trace.Spans {
			if sp.OperationName == operation && names[sp.References[0].SpanID] == parent && strings.Contains(string(sp.Tags), value) {
				right++
			}
		}
	}
	if right != 20 {
		s.t.Errorf("%d of 20 spans of %s are under %s with %s", right, operation, parent, value)
	}
}
