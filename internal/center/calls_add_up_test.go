package center_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/center/webui"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
)

var addUpSeeds = flag.Uint64("addup.seeds", 6, "how many drawings TestCallsAddUpToRequests runs")

// drawChain returns a trace in which "web" calls some services in a row, by requests and by messages.
// Each span is sent to r1 or r2 in one of three models, as in "@r2/1", or is never sent.
// Each trace has its own port, or a call that failed unanswered would count for its service, which had no such request.
func drawChain(r *rand.Rand, port int) (chain []string) {
	region := 1 + r.IntN(2)
	add := func(service, rest string) {
		where := fmt.Sprint(" @r", region, "/", max(r.IntN(6)-3, 0))
		if r.IntN(10) == 0 {
			where = " @nowhere"
		}
		chain = append(chain, fmt.Sprint(service, " op ", rest, " ", 1+r.IntN(900), "ms", []string{"", "", " failed"}[r.IntN(3)], where))
	}
	name := func(attribute string) { chain[len(chain)-1] += " " + attribute }
	add("web", "internal")
	for n, caller := 0, "web"; n < 1+r.IntN(3); n++ {
		callee, topic, kinds := fmt.Sprint("s", n), "", [2]string{"client", "server"}
		if r.IntN(3) == 0 {
			topic, kinds = []string{"", "messaging.destination.name=jobs"}[r.IntN(2)], [2]string{"producer", "consumer"}
		}
		if r.IntN(5) > 0 { // or the caller sends no span for the call
			add(caller, kinds[0])
			name(fmt.Sprint("server.address=10.0.0.7 server.port=", port, " ", topic))
		}
		region, caller = 1+r.IntN(2), callee
		add(callee, kinds[1])
		for name(topic); r.IntN(4) == 0; name(topic) { // a second instrumentation
			if r.IntN(2) == 0 {
				add(callee, "internal")
			}
			add(callee, kinds[1])
		}
	}
	return chain
}

// tally is a count and an error count for each service.
type tally map[string][2]uint64

func (t tally) add(service string, count, errors uint64) {
	if count > 0 {
		t[service] = [2]uint64{t[service][0] + count, t[service][1] + errors}
	}
}

// requireCallsAddUp compares each service's requests in a window with its calls, in every interface. It returns how many had no caller.
func (s *site) requireCallsAddUp(window time.Time, when string) (unseen uint64) {
	s.t.Helper()
	end := window.Add(time.Minute)
	span := fmt.Sprintf("from=%d&to=%d", window.Unix(), end.Unix())
	var served api.Operations
	s.get("/tracefold/v1/operations?kind=served&"+span, http.StatusOK, &served)
	requests, counts := tally{}, tally{}
	for _, o := range served.Operations {
		requests.add(o.Service, o.Count, o.Errors)
		counts.add(o.Service, o.Count, 0)
	}
	same := func(what string, got, want tally) {
		s.t.Helper()
		if !maps.Equal(got, want) {
			s.t.Errorf("%s, %s has the calls %v for the requests %v", when, what, got, want)
		}
	}
	for _, params := range []string{"", "&peers=true", "&callers=true", "&callers=true&peers=true"} {
		var graph api.Edges
		s.get("/tracefold/v1/edges?"+span+params, http.StatusOK, &graph)
		got := tally{}
		for _, e := range graph.Edges {
			if e.CalleeType == "" {
				got.add(e.Callee, e.Count, e.Errors)
			}
			if e.Caller == sums.CallerNotSeen && params == "" {
				unseen += e.Count
			}
		}
		same("edges"+params, got, requests)
	}

	inUI := tally{}
	for service := range requests {
		var callers struct{ Rows []api.Spans }
		s.get("/ui/api/breakdown?by=caller&service="+service+"&"+span, http.StatusOK, &callers)
		for _, row := range callers.Rows {
			inUI.add(service, row.Count, 0)
		}
	}
	same("the UI", inUI, counts)

	var links struct {
		Data []struct {
			Child     string
			CallCount uint64
		}
	}
	s.get(fmt.Sprintf("/api/dependencies?endTs=%d&lookback=60000", end.UnixMilli()), http.StatusOK, &links)
	got := tally{}
	for _, l := range links.Data {
		got.add(l.Child, l.CallCount, 0)
	}
	same("Jaeger", got, counts)

	for _, metric := range []string{"total", "server_seconds_count"} {
		var answer struct {
			Data struct {
				Result []struct {
					Metric map[string]string
					Value  [2]any
				}
			}
		}
		expr := fmt.Sprintf(`sum by (server) (increase(traces_service_graph_request_%s{server=~"s."}[1m] @ %d))`, metric, end.Unix())
		s.get("/api/v1/query?query="+url.QueryEscape(expr), http.StatusOK, &answer)
		got := tally{}
		for _, series := range answer.Data.Result {
			n, _ := strconv.ParseUint(series.Value[1].(string), 10, 64)
			got.add(series.Metric["server"], n, 0)
		}
		same("PromQL's "+metric, got, counts)
	}
	return unseen
}

// Spans come late, in another region or never. After every delivery, each request is one call.
func TestCallsAddUpToRequests(t *testing.T) {
	for seed := range *addUpSeeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			withSite(t, func(s *site) {
				webui.Mount(s.mux, s.Engine, nil)
				r, window := rand.New(rand.NewPCG(seed, 0)), s.window
				for port := range 150 {
					s.send(1, drawChain(r, 8000+port)...)
				}
				cfg, unseen := model.Config{CrossRegion: true}, []uint64(nil)
				fitters := map[string]*model.Fitter{"r1": model.NewFitter(cfg), "r2": model.NewFitter(cfg)}
				for minute := range 3 {
					start := window.Add(time.Duration(minute) * time.Minute)
					time.Sleep(time.Until(start.Add(85 * time.Second)))
					for _, region := range slices.Sorted(maps.Keys(fitters)) {
						var file []byte
						file, fitters[region] = sealModel(s.t, cfg, fitters[region], s.pending[fmt.Sprint(region, "/", minute)])
						s.Deliver(region, spool.Window{Start: start, Model: file})
						time.Sleep(10 * time.Second)
						unseen = append(unseen, s.requireCallsAddUp(window, fmt.Sprint("after model ", minute, " of ", region)))
					}
				}
				if last := unseen[len(unseen)-1]; last == 0 || last >= unseen[1] {
					s.t.Errorf("the calls with no caller went %v; some callers come late, and some never", unseen)
				}
			})
		})
	}
}

// A proxy that sends no spans lies between the two.
func TestACallWhoseMiddleIsMissingCountsOnce(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(10, "shop GET client 40ms peer.service=bank", "proxy GET server 35ms @nowhere", "bank GET server 30ms")
		s.deliver("r1")
		s.promQL(allCalls, "shop bank 10")
		s.promQL(`sum(increase(traces_service_graph_request_server_seconds_count{server="bank"}[1m]))`, "10")
	})
}

func sealModel(t *testing.T, cfg model.Config, f *model.Fitter, traces []querytest.Trace) (file []byte, next *model.Fitter) {
	for _, trace := range traces {
		f.AddTrace(trace.ID, trace.Spans)
	}
	next = f.Next()
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	return file, next
}

func TestARequestWithoutACallerKeepsItsFigures(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(4, "browser GET client 40ms @nowhere", "shop GET server 30ms failed")
		s.send(6, "mobile GET client 40ms", "shop GET server 8ms")
		s.send(5, "shop GET server 1s") // these start their traces
		s.deliver("r1")
		s.rows("edges?service=shop&callers=true", "mobile shop: 0/6 8-8ms, calls 0/6, client 0/6 40-40ms", "unseen (caller not seen) shop: 4/4 30-30ms")
		s.promQL(`sum by (client, connection_type) (increase(traces_service_graph_request_failed_total[1m])) > 0`, "(caller not seen) virtual_node 4")
	})
}
