package jaeger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	spans "tracefold/internal/span/search"
)

// ringTime is the budget of a search of the regions' rings. With the fetching that follows, it ends before Jaeger's UI gives up.
const ringTime = 4 * time.Second

// needsRings reports whether a search asks the regions, given how many of the center's own real traces match.
// Browsing a service is the most frequent search, and any real trace serves it, so that alone does not wait for the links.
func (q *search) needsRings(stored int, from source) bool {
	browses := from == anySource && len(q.tags)+len(q.NotStatus) == 0 && !q.Errors && q.MinDuration+q.MaxDuration == 0
	return stored == 0 || stored < q.realLimit(from) && !browses
}

// realLimit is how many real traces a search is sure to show.
func (q *search) realLimit(from source) int {
	if from == anySource && len(q.tags) == 0 { // regenerated ones fill the other half
		return min(max(q.Limit/2, 1), archive.MaxTraces)
	}
	return min(q.Limit, archive.MaxTraces)
}

// addFromRings adds what the regions find to the center's own real traces. It reports whether they left some of the range unsearched.
func (s *server) addFromRings(ctx context.Context, readings []search, from source, stored *archive.Results) (unsure bool, _ error) {
	var ways []spans.Condition
	for _, q := range readings {
		all := archive.Conditions(q.TraceQuery)
		for _, key := range slices.Sorted(maps.Keys(q.tags)) {
			all = append(all, tagCondition(key, q.tags[key]))
		}
		ways = append(ways, spans.Condition{All: all})
	}
	q := readings[0]
	found, err := s.real.SearchRings(ctx, archive.RingQuery{
		Query: spans.Spans(spans.Condition{Any: ways}), From: q.From, To: q.To, Regions: q.Regions, Limit: q.realLimit(from), Budget: ringTime, Match: matchesAny(readings),
	})
	if errors.Is(err, query.ErrInvalid) { // as for very long tags, with which the rest of the search can cope
		stored.Notes = append(stored.Notes, "the regions were not searched: "+err.Error())
		return false, nil
	} else if err != nil {
		return false, err
	}
	for _, m := range found.Traces {
		if i := slices.IndexFunc(stored.Traces, func(t *archive.Trace) bool { return t.TraceID == m.Trace.TraceID }); i < 0 {
			stored.Traces = append(stored.Traces, m.Trace)
		} else if m.Spans > stored.Traces[i].Spans {
			stored.Traces[i] = m.Trace
		}
	}
	slices.SortStableFunc(stored.Traces, func(a, b *archive.Trace) int { return b.Start.Compare(a.Start) })
	stored.Notes = append(stored.Notes, found.Notes...)
	return len(found.Notes) > 0, nil
}

// tagCondition returns a condition that every span meets which has a tag. See located.hasAll, which has the last word.
func tagCondition(key, value string) spans.Condition {
	shown := cmp.Or(otherKeys[key], key)
	// A kind or status is still among the tags only in the reading that takes it for an attribute, or if it has no value.
	if slices.Contains([]string{keyError, keyScopeVersion, keyTraceState}, shown) || value == "" && (shown == keyKind || shown == keyStatus) {
		return spans.Condition{}
	}
	has := func(key string) spans.Condition {
		if value == "" {
			return spans.Condition{Field: spans.Attribute, Key: key, Op: spans.Exists}
		}
		return spans.Has(key, values.Tag{Value: value}.Text())
	}
	ways := []spans.Condition{has(key)}
	if key == "event" {
		shown = span.KeyEventName
	}
	if shown = strings.TrimPrefix(shown, resourcePrefix); shown != key {
		ways = append(ways, has(shown))
	}
	if dimension, want := span.AsDimension(key, value); value != "" && value != values.EmptyText && slices.Contains(span.DefaultDimensions, dimension) {
		ways = append(ways, spans.Condition{Field: spans.Dimension, Key: dimension, Value: want})
	}
	return spans.Condition{Any: ways}
}
