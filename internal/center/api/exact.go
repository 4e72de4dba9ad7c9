package api

import (
	"context"
	"slices"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// Exact is the spans at each end of an edge that ended in its row's region. It is empty if an earlier release summed some of that region's windows.
type Exact struct {
	Sent     *End `json:"sent,omitempty"`     // the caller's client and producer spans that name the callee
	Received *End `json:"received,omitempty"` // the callee's spans that the caller called
	Polls    *End `json:"polls,omitempty"`    // the callee's receive spans, if it has any for this topic
}

// End is the spans at one end of an edge.
type End struct {
	Spans
	Nested *Spans `json:"nested,omitempty"` // those under another span of this end, which Spans leaves out
}

// Doubt is a reason for which an edge's calls or failures may be wrong.
type Doubt struct {
	Code   mark.Code `json:"code"`
	Reason string    `json:"reason"`
}

// exactOf returns the query for the exact counts of q's edges.
func exactOf(q query.SumsQuery) query.SumsQuery {
	q.By, q.Exact = q.By|query.ByStatus|query.ByNested, []span.Status{sums.Sent, sums.Received, sums.Polled}
	return q
}

// addExact gives the rows of an answer to q those exact counts and their doubts, and adds the rows that have only those.
func (s server) addExact(ctx context.Context, q query.SumsQuery, ends []total, coverage query.Coverage, answer *Edges) error {
	answer.WithoutExact = slices.DeleteFunc(coverage.Incomplete, func(r ledger.Range) bool { return !query.LacksExactCounts(r) })
	lacks := map[string]bool{}
	for _, r := range answer.WithoutExact {
		lacks[r.Region] = true
	}
	rows, withCalls, places := answer.Edges, len(answer.Edges), map[edgeRow]int{}
	for i := range rows {
		if places[rows[i].id] = i; !lacks[rows[i].Region] {
			rows[i].Sent, rows[i].Received = new(End), new(End)
		}
	}
	for _, t := range ends {
		if lacks[t.Region] {
			continue
		}
		at, ok := places[rowOf(q.Table, t.Labels)]
		if !ok {
			at, rows = len(rows), append(rows, newEdge(q.Table, t.Labels, Spans{}))
			places[rows[at].id], rows[at].Sent, rows[at].Received = at, new(End), new(End)
		}
		rows[at].set(t)
	}
	doubts, err := s.Doubts(ctx, q)
	for i := range rows {
		for _, code := range doubts[rows[i].id.Edge] {
			rows[i].Doubts = append(rows[i].Doubts, Doubt{code, code.Sentence()})
		}
	}
	answer.Edges, answer.WithoutCalls = rows[:withCalls], rows[withCalls:]
	return err
}

func (e *Exact) set(t total) {
	end := e.Sent
	switch t.Status {
	case sums.Received:
		end = e.Received
	case sums.Polled:
		end = new(End)
		e.Polls = end
	default:
	}
	if t.Nested {
		end.Nested = &t.Spans
	} else {
		end.Spans = t.Spans
	}
}

// edgeRow tells the rows of /edges apart.
type edgeRow struct {
	query.Edge
	region     string
	dimensions sums.Dimensions
	unknown    bool
}

func rowOf(table sums.Table, l query.Labels) edgeRow {
	return edgeRow{query.EdgeOf(table, l), l.Region, l.Dimensions, l.Unknown}
}
