package archive

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// The center's stored traces have no index of attributes. So a search that goes on in them, after the rings,
// has StoredTime for that, or ExtraStoredTime if the rings have found something.
const (
	StoredTime      = 5 * time.Second
	ExtraStoredTime = 300 * time.Millisecond
)

// searchEverywhere is SearchRings, but goes on in the center's stored traces for the time that the rings did not cover.
// So a trace that someone has opened is still found once the rings have lost it. It obeys neither Match nor Bare, and keeps no spans.
func (a *Archive) searchEverywhere(ctx context.Context, q RingQuery) (*RingResults, error) {
	found, err := a.SearchRings(ctx, q)
	if err != nil {
		return nil, err
	}
	filters, _ := FiltersOf(traceql.LastRequired(q.Query))
	filters.From, filters.To, filters.Regions = q.From, found.UncoveredUntil(q.From, q.To), q.Regions
	stored := QueryOf(filters)
	stored.Limit, stored.Bare, stored.Within = q.limit()-len(found.Traces), true, min(StoredTime, q.Budget)
	if found.Complete || stored.Limit <= 0 {
		return found, nil
	} else if len(found.Traces) > 0 {
		stored.Within = min(stored.Within, ExtraStoredTime)
	}
	if found.Done = false; q.Progress != nil {
		q.Progress(found)
	}
	program, _ := search.Compile(q.sought(), nil) // SearchRings has checked it
	matches := map[span.TraceID]*Match{}
	stored.Match = func(t *Trace) bool {
		if slices.ContainsFunc(found.Traces, func(m *Match) bool { return m.ID == t.ID }) {
			return false
		}
		if selected := t.selected(program, q.Regions); len(selected) > 0 {
			matches[t.TraceID] = newMatch(nil, Listed{t.Summary, t.Notes}, selected)
		}
		return matches[t.TraceID] != nil
	}
	more, err := a.Search(ctx, stored)
	if err != nil {
		return nil, err
	}
	for _, t := range more.Traces {
		matches[t.TraceID].Trace, found.Traces = t, append(found.Traces, matches[t.TraceID])
	}
	slices.SortStableFunc(found.Traces, newestFirst)
	found.Done, found.Notes = true, append(found.Notes, more.Notes...)
	return found, nil
}

// UncoveredUntil returns the time from which the rings covered all the rest of a range. Zero is no bound.
func (r *RingResults) UncoveredUntil(from, to time.Time) time.Time {
	for _, region := range r.Regions {
		if region.State != Finished || len(region.Gaps) > 0 {
			return to
		}
		from = clock.Later(from, region.HeldFrom)
	}
	if !to.IsZero() && to.Before(from) {
		return to
	}
	return from
}

// selected returns the spans of a stored trace that a program selects. Only those of some regions can match, unless that is none.
func (t *Trace) selected(program *search.Program, regions []string) []search.Span {
	var spans search.Trace
	for _, p := range t.Parts {
		among := search.AllSets
		if len(regions) > 0 && !slices.Contains(regions, p.Region) {
			among = 0
		}
		for _, otlp := range p.Encoded() {
			program.Add(&spans, exact.Piece{OTLP: otlp, Arrived: t.Start.Add(t.Duration).UnixNano()}, among)
		}
	}
	return program.Select(&spans)
}

// FiltersOf returns what the center's indexes can tell of a set's conditions, and the conditions that are left.
func FiltersOf(c search.Condition) (q query.TraceQuery, left []search.Condition) {
	for _, term := range traceql.Terms(c) {
		d, _ := time.ParseDuration(term.Value) // the query's reader has checked a duration
		switch equal := term.Op == search.Equal || term.Op == ""; {
		case term.Field == search.Service && equal:
			q.Service = term.Value
		case term.Field == search.Name && equal:
			q.Operation = term.Value
		case term.Field == search.Kind && equal:
			q.Kind = term.Value
		case term.Field == search.Status && equal && term.Value == search.StatusNames[span.StatusError]:
			q.Errors = true
		case term.Field == search.Duration && (term.Op == search.Greater || term.Op == search.AtLeast):
			q.MinDuration = max(q.MinDuration, d)
		case term.Field == search.Duration && (term.Op == search.Less || term.Op == search.AtMost):
			q.MaxDuration = d
		default:
			left = append(left, term)
		}
	}
	return q, left
}
