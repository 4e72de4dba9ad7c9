package prom

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// exactCounts is the metrics of the spans at each end of the service graph's edges.
var exactCounts = slices.Concat(
	exactCount("sent", sums.Sent, "client and producer spans, by the peer, database or topic that they name"),
	exactCount("received", sums.Received, "spans that serve another service, a topic or a caller that was not seen"),
	exactCount("polls", sums.Polled, "receive spans, by their topic"),
)

func exactCount(name string, of span.Status, spans string) []*metric {
	name = "traces_service_graph_" + name
	return changed(append([]*metric{
		counter(name+"_total", graph, calls, "The "+spans+"."),
		counter(name+"_failed_total", graph, failures, "The failures of "+spans+"."),
	}, durations(name+"_seconds", graph, time.Second, "Durations of "+spans+".")...), func(m *metric) { m.spansAtEnd = of })
}

// withoutExactCounts takes away the stretches that have a window of a track which lacks them. Part of a count would pass for all of it.
func (g *group) withoutExactCounts(tracks []*track) {
	for _, tr := range tracks {
		if tr.Lacks.Code != mark.NoExactCounts {
			continue
		}
		g.list = slices.DeleteFunc(g.list, func(st stretch) bool {
			return slices.ContainsFunc(tr.points, func(p query.Point) bool { return !p.Start.Before(st.from) && p.Start.Before(st.to) })
		})
	}
}

// overStretches returns a query for the range that the stretches of some groups cover.
func overStretches(q query.SumsQuery, groups []group) query.SumsQuery {
	q.From, q.To = time.Time{}, time.Time{}
	for _, g := range groups {
		if len(g.list) == 0 {
			continue
		}
		if q.To.IsZero() {
			q.From = g.list[0].from
		}
		q.From, q.To = clock.Earlier(q.From, g.list[0].from), clock.Later(q.To, g.list[len(g.list)-1].to)
	}
	return q
}

// warnOfDoubts names the edges of a counter's query whose number of calls the exact counts do not bear out.
func (src *source) warnOfDoubts(ctx context.Context, m *metric, q query.SumsQuery) error {
	const named = 3
	if !m.edges || m.spansAtEnd != 0 || m.kind != "counter" || !q.From.Before(q.To) {
		return nil
	}
	doubts, err := src.Doubts(ctx, q)
	for _, code := range mark.OfEdges {
		edges := slices.DeleteFunc(doubts.Edges(code), func(e query.Edge) bool {
			return q.MatchSpan != nil && !q.MatchSpan(e.Kind, 0) && (e.Kind != sums.ToService || !q.MatchSpan(sums.ToHost, 0))
		})
		if len(edges) == 0 || code == mark.SampledApart && !m.weighted {
			continue
		}
		var names []string
		for _, e := range edges[:min(len(edges), named)] {
			names = append(names, e.Caller+" to "+e.Callee)
		}
		if len(edges) > named {
			names = append(names, fmt.Sprintf("and %d more edges", len(edges)-named))
		}
		src.note(&src.warnings, fmt.Sprintf("from %s: %s", strings.Join(names, ", "), code.Sentence()))
	}
	return err
}
