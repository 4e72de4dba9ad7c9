package center_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// The oracle in this file counts whole traces by the definition in docs/reference/promql.md. Of the product it uses only the dimensions that intake gives a span.

// atEnd is the spans of one count, such as "sent shop>bank" or "received nested orders>mail".
type atEnd struct {
	n, failed, estimate uint64
	durations           []float64
}

type atEnds map[string]*atEnd

func (ends atEnds) at(key string) *atEnd {
	ends[key] = cmp.Or(ends[key], new(atEnd))
	return ends[key]
}

func (ends atEnds) add(count string, nested bool, caller, callee string, s *span.Span) {
	if nested {
		count += " nested"
	}
	e := ends.at(count + " " + caller + ">" + callee)
	e.n, e.estimate = e.n+1, e.estimate+map[string]uint64{"": 1, "8": 2, "c": 4}[s.Row.Value("sampling.threshold")]
	if e.durations = append(e.durations, float64(s.End-s.Start)); s.Status == span.StatusError {
		e.failed++
	}
}

func (ends atEnds) counts() map[string][3]uint64 {
	counts := map[string][3]uint64{}
	for key, e := range ends {
		if e.n+e.failed+e.estimate > 0 {
			counts[key] = [...]uint64{e.n, e.failed, e.estimate}
		}
	}
	return counts
}

func isCall(s *span.Span) bool { return s.Op.Kind == span.KindClient || s.Op.Kind == span.KindProducer }
func isRequest(s *span.Span) bool {
	return s.Op.Kind == span.KindServer || s.Op.Kind == span.KindConsumer
}

func movesNoMessage(s *span.Span) bool {
	return slices.Contains([]string{"receive", "create", "settle"}, s.Row.Value("messaging.operation.type"))
}

func inTwoServices(a, b *span.Span) bool {
	x, y := a.Row.Value("service.namespace"), b.Row.Value("service.namespace")
	return a.Op.Service != b.Op.Service || x != y && x != "" && y != ""
}

// namedBy returns the database, topic or peer that a span names, or "".
func namedBy(s *span.Span) string {
	peer := s.Row.Value("peer.service")
	if database := s.Row.Value("db.namespace"); database != "" {
		return strings.TrimSuffix(database+"@"+peer, "@")
	}
	if strings.Contains(peer+".", ".svc.") {
		peer, _, _ = strings.Cut(peer, ".")
	}
	return cmp.Or(s.Row.Value("messaging.destination.name"), peer)
}

// parentOf returns nil if a span has none in its trace. A server that has a client's id, as in Zipkin, is under that client, and has the children
// of both. Of any others with its parent's id, it takes the one that began nearest to it.
func parentOf(s *span.Span, trace []*span.Span) (parent *span.Span) {
	apart := func(p *span.Span) int64 { return max(p.Start-s.Start, s.Start-p.Start) }
	for _, p := range trace {
		switch {
		case p.ID == s.ID && p.Op.Kind == span.KindClient && s.Op.Kind == span.KindServer:
			return p
		case p == s || p.ID != s.Parent:
		case parent == nil, p.Op.Kind == parent.Op.Kind && apart(p) < apart(parent), p.Op.Kind == span.KindServer && parent.Op.Kind != span.KindServer:
			parent = p
		}
	}
	return parent
}

func countEnds(traces [][]*span.Span) atEnds {
	ends := atEnds{}
	for _, trace := range traces {
		for _, s := range trace {
			service, topic, parent := s.Op.Service, s.Row.Value("messaging.destination.name"), parentOf(s, trace)
			if movesNoMessage(s) {
				if s.Row.Value("messaging.operation.type") == "receive" {
					ends.add("polls", false, topic, service, s)
				}
				continue
			}
			top, above := s, parent
			for above != nil && !inTwoServices(above, top) && !isCall(above) && !isRequest(above) {
				top, above = above, parentOf(above, trace)
			}
			local := above != nil && !inTwoServices(above, top)
			if isCall(s) {
				ends.add("sent", local && isCall(above) && (namedBy(s) == "" || namedBy(s) == namedBy(above)), service, cmp.Or(namedBy(s), "(callee not seen)"), s)
			}
			switch {
			case parent != nil && inTwoServices(parent, s):
				ends.add("received", false, parent.Op.Service, service, s)
			case s.Op.Kind == span.KindConsumer && topic != "":
				ends.add("received", local && above.Op.Kind == span.KindConsumer && !movesNoMessage(above) && above.Op.Name != s.Op.Name, topic, service, s)
			case isRequest(s) && above == nil && top.Parent != 0:
				ends.add("received", false, "(caller not seen)", service, s)
			}
		}
	}
	return ends
}

func (s *site) edgesIn(window time.Time) (answer api.Edges) {
	s.get(fmt.Sprintf("/tracefold/v1/edges?peers=true&from=%d&to=%d", window.Unix(), window.Unix()+60), http.StatusOK, &answer)
	return answer
}

// endsOf adds up the exact counts of an answer's rows, and calls each with every row's share of one.
func endsOf(answer api.Edges, each func(key string, spans *api.Spans)) atEnds {
	ends := atEnds{}
	for _, e := range slices.Concat(answer.Edges, answer.WithoutCalls) {
		for count, end := range map[string]*api.End{"sent": e.Sent, "received": e.Received, "polls": cmp.Or(e.Polls, new(api.End))} {
			for count, spans := range map[string]*api.Spans{count: &end.Spans, count + " nested": cmp.Or(end.Nested, new(api.Spans))} {
				key := count + " " + e.Caller + ">" + e.Callee
				at := ends.at(key)
				at.n, at.failed, at.estimate = at.n+spans.Count, at.failed+spans.Errors, at.estimate+cmp.Or(spans.Estimate, spans).Count
				each(key, spans)
			}
		}
	}
	return ends
}

// requireExactOrFlagged is for models that gave something up. Their counts may differ, but only where the answer says so.
func (s *site) requireExactOrFlagged(window time.Time, traces [][]*span.Span) {
	s.t.Helper()
	answer := s.edgesIn(window)
	flagged := len(answer.Incomplete) > 0
	got, want := endsOf(answer, func(_ string, spans *api.Spans) { flagged = flagged || spans.Coarsened }).counts(), countEnds(traces).counts()
	if !flagged && !maps.Equal(got, want) {
		s.t.Errorf("the exact counts, with no flag\n got %v\nwant %v", got, want)
	}
}

// requireExactCounts compares a window's exact counts, in edges and in PromQL, with a count of the spans.
func (s *site) requireExactCounts(window time.Time, traces [][]*span.Span) {
	s.t.Helper()
	want := countEnds(traces)
	got := endsOf(s.edgesIn(window), func(key string, spans *api.Spans) {
		if spans.Coarsened {
			s.t.Errorf("%s is flagged", key)
		}
		// A model does not say which of a row's durations were those of the spans that a join has found nested.
		if all := want[key]; all != nil && all.n == spans.Count && want[strings.Replace(key, " ", " nested ", 1)] == nil && !strings.Contains(key, " nested ") {
			if median := slices.Sorted(slices.Values(all.durations))[(all.n-1)/2]; math.Abs(float64(spans.P50)/median-1) > 0.03 {
				s.t.Errorf("%s has a median of %d ns, not %v", key, spans.P50, median)
			}
		}
	})
	for where, got := range map[string]atEnds{"edges": got, "PromQL": s.promEnds(window)} {
		if !maps.Equal(got.counts(), want.counts()) {
			s.t.Errorf("the exact counts, failures and estimates in %s\n got %v\nwant %v", where, got.counts(), want.counts())
		}
	}
}

func (s *site) promEnds(window time.Time) atEnds {
	ends := atEnds{}
	for _, count := range []string{"sent", "received", "polls"} {
		for i, metric := range []string{"service_graph_%s_seconds_count", "service_graph_%s_failed_total", "estimated_service_graph_%s_total"} {
			var answer struct {
				Data struct {
					Result []struct {
						Metric map[string]string
						Values [][2]any
					}
				}
			}
			expr := "sum by (client, server, tracefold_nested) (increase(traces_" + fmt.Sprintf(metric, count) + "[1m]))"
			s.get(fmt.Sprintf("/api/v1/query_range?step=60&start=%d&end=%[1]d&query=%s", window.Unix()+60, url.QueryEscape(expr)), http.StatusOK, &answer)
			for _, series := range answer.Data.Result {
				nested := map[string]string{"true": " nested"}[series.Metric["tracefold_nested"]]
				e := ends.at(count + nested + " " + series.Metric["client"] + ">" + series.Metric["server"])
				n, _ := strconv.ParseUint(series.Values[0][1].(string), 10, 64)
				*[...]*uint64{&e.n, &e.failed, &e.estimate}[i] += n
			}
		}
	}
	return ends
}

// sampled returns the spans of a trace that are kept, if the service of its first span has one threshold and all others have another.
// As with consistent sampling, a trace that one in four keeps is also kept by one in two.
func sampled(trace []*span.Span, number uint64, thresholds [2]string) (kept []*span.Span) {
	for _, s := range trace {
		threshold := thresholds[1]
		if s.Op.Service == trace[0].Op.Service {
			threshold = thresholds[0]
		}
		if number/2%map[string]uint64{"": 1, "8": 2, "c": 4}[threshold] != 0 {
			continue
		}
		if kept = append(kept, s); threshold != "" {
			s.Attrs = append(s.Attrs, span.Attr{Pair: span.NewPair("sampling.threshold", span.TypeString, threshold)})
			s.Derive()
		}
	}
	return kept
}

// The test of the number of calls checks the exact counts too, where every span is kept.
func TestEachEndHasItsOwnSamplingHoweverItIsTracedAndCut(t *testing.T) {
	testenv.Long(t)
	for name, r := range renderings {
		for how, h := range map[string]struct {
			cut        string
			thresholds [2]string
		}{"the callee samples more": {"by process", [2]string{"8", "c"}}, "the caller samples more": {"by span", [2]string{"c", ""}}} {
			t.Run(name+", "+how, func(t *testing.T) {
				t.Parallel()
				withSite(t, func(s *site) {
					window := s.window.Add(time.Minute)
					s.requireExactCounts(window, s.play(r, cuttings[h.cut], hardship{thresholds: h.thresholds}).traces)
				})
			})
		}
	}
}

// A flat table has each span's parent, so whole traces keep their counts, unless an internal span comes under several kinds of span. None does here.
func TestTreesThatAreCountedFlatKeepTheirExactCounts(t *testing.T) {
	testenv.Long(t)
	for name, r := range renderings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withSite(t, func(s *site) {
				window := s.window.Add(time.Minute)
				want := countEnds(s.play(r, cuttings["whole"], hardship{paths: 1}).traces).counts()
				if got := endsOf(s.edgesIn(window), func(string, *api.Spans) {}).counts(); !maps.Equal(got, want) && !strings.HasSuffix(name, "in another region") {
					t.Errorf("the exact counts\n got %v\nwant %v", got, want)
				}
			})
			withSite(t, func(s *site) {
				window := s.window.Add(time.Minute)
				s.requireExactOrFlagged(window, s.play(r, cuttings["by span"], hardship{paths: 1}).traces)
			})
		})
	}
}

// Calls that were joined late are in files of their own until a roll-up takes them in.
func TestRollUpsKeepTheExactCounts(t *testing.T) {
	withSite(t, func(s *site) {
		first := s.window
		for range 75 {
			s.send(2, "shop Pay client 9ms peer.service=bank failed", "shop POST client 8ms peer.service=bank", "bank pay server 5ms @r2")
			s.deliver("r1", "r2")
		}
		if pieces := s.Ledger.Cached().Region("r2").JoinedPieces(first, first.Add(time.Hour), 0); len(pieces) > 20 {
			t.Fatalf("the hour is still %d files", len(pieces))
		}
		var answer api.Edges
		s.get(fmt.Sprintf("/tracefold/v1/edges?from=%d&to=%d", first.Unix(), first.Unix()+3600), http.StatusOK, &answer)
		want := map[string][3]uint64{"sent shop>bank": {120, 120, 120}, "sent nested shop>bank": {120, 0, 120}, "received shop>bank": {120, 0, 120}}
		if got := endsOf(answer, func(string, *api.Spans) {}).counts(); !maps.Equal(got, want) {
			t.Errorf("got %v", got)
		}
	})
}

// W354. The parents come late. Those of the slow requests turn out to be clients, so they are nested, and the quick ones are not.
func TestDurationsThatAJoinMovesAreRightOrFlagged(t *testing.T) {
	for name, between := range map[string][]string{"at a fragment's top": nil, "under an internal top": {"shop work internal 2s"}} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				first := s.window
				for range 10 {
					for _, ends := range [][2]string{{"shop Route client 59s peer.service=maps @late", "1s"}, {"shop serve server 59s @late", "10ms"}} {
						s.send(1, slices.Concat(ends[:1], between, []string{"shop GET client " + ends[1] + " peer.service=maps http.request.method=GET"})...)
					}
				}
				s.deliverApart(model.Config{CrossRegion: true})
				sent := s.edgesIn(first).Edges[0].Sent
				if sent.Count != 10 || sent.Nested.Count != 10 {
					t.Fatalf("%+v were sent, and %+v are nested", sent.Spans, sent.Nested)
				}
				for spans, took := range map[*api.Spans]float64{&sent.Spans: 10e6, sent.Nested: 1e9} {
					right := math.Abs(float64(spans.P50)/took-1) < 0.012 && math.Abs(float64(spans.P99)/took-1) < 0.012
					if !right && !spans.Coarsened || between == nil && spans.Coarsened {
						t.Errorf("spans of %v ns are %+v", took, spans)
					}
				}
			})
		})
	}
}
