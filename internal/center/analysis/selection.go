package analysis

import (
	"fmt"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
)

// selection is which spans a page is about.
type selection struct {
	query.Filter
	operation string // or all
	role      string // servedSpans, madeSpans or allSpans
	// among, if set, chooses some operations, each of which is judged by itself.
	among func(operation string) bool
}

// sums returns the query for the selected spans.
func (q selection) sums() query.SumsQuery {
	sums := query.SumsQuery{Filter: q.Filter}
	sums.Named(q.operation)
	sums.MatchKey = fmt.Sprintf("ui %t %q", q.role == madeSpans, q.operation)
	if q.among != nil {
		sums.MatchName, sums.MatchKey = q.among, ""
	}
	switch q.role {
	case servedSpans:
		sums.Kind = query.Served
	case madeSpans:
		sums.MatchSpan = func(k span.Kind, _ span.Status) bool { return roleOf(query.Labels{Kind: k}) == madeSpans }
	}
	return sums
}

// of narrows a selection to one subject's spans.
func (q selection) of(who subject) selection {
	if q.Service = who.service; who.operation != "" {
		q.operation, q.among = who.operation, nil
	}
	if who.served {
		q.role = servedSpans
	}
	return q
}

// about narrows a selection to the spans that a change is about.
func (q selection) about(c *change) selection { return q.of(subject{c.Service, c.Operation, c.Served}) }
