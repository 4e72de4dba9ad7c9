package tempo

import (
	"context"
	"errors"
	"slices"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/center/viewer"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

// findReal searches the regions' rings, and then the center's stored traces for the time that the rings did not cover.
func (t *traceSearch) findReal(ctx context.Context) error {
	q, regions, err := t.narrowed(ctx, t.Spans, false)
	if q == nil || err != nil {
		return err
	}
	var root, long []search.Condition
	for _, set := range traceql.Required(t.Spans) {
		for _, c := range traceql.Terms(set) {
			switch field, ofRoot := rootFields[c.Field]; {
			case c.Field == traceql.TraceID && c.Op == search.Equal:
				return t.findByID(ctx, c.Value)
			case ofRoot && c.Op != search.Exists:
				c.Field = field
				root = append(root, c)
			case c.Field == traceql.TraceDuration && (c.Op == search.Greater || c.Op == search.AtLeast):
				long = append(long, search.Condition{Field: search.Duration, Op: c.Op, Value: c.Value + "ns"})
			}
		}
	}
	if root != nil && regions == nil { // or the root may be in a region that is not searched
		q = traceql.AlsoHas(q, append(root, traceql.IsRoot)...)
	}
	// No region knows how long a trace is. But most long traces have a long span, and the rings' index finds those at once.
	rounds := []*search.Query{q}
	if long != nil {
		rounds = []*search.Query{traceql.AlsoHas(q, long...), q}
	}
	var last *archive.RingResults
	for i := 0; i < len(rounds) && !t.full() && err == nil; i++ {
		last, err = t.real.SearchRings(ctx, archive.RingQuery{
			Query: rounds[i], From: t.from, To: t.to, Regions: regions, Limit: t.wanted(), Budget: archive.DefaultBudget / time.Duration(len(rounds)),
			Bare: true, Match: func(found *archive.Trace) bool { return t.offer(ctx, viewer.FromArchive(found)) },
		})
	}
	if err != nil {
		return err
	}
	if err := t.noteCoverage(ctx, last); err != nil || last.Complete || t.full() {
		return err
	}
	filters, _ := archive.FiltersOf(traceql.LastRequired(q))
	filters.From, filters.To, filters.Regions = t.from, last.UncoveredUntil(t.from, t.to), regions
	return t.findStored(ctx, archive.QueryOf(filters))
}

var rootFields = map[search.Field]search.Field{traceql.RootName: search.Name, traceql.RootService: search.Service}

// noteCoverage notes what the rings did not cover.
func (t *traceSearch) noteCoverage(ctx context.Context, found *archive.RingResults) error {
	known, err := t.data.Regions(ctx)
	for _, r := range found.Regions {
		// Rings that reach back to their region's first window lack nothing.
		short := t.from.Before(r.HeldFrom) && !t.full() && slices.ContainsFunc(known, func(k query.Region) bool {
			return k.Name == r.Region && k.Epoch > 0 && r.HeldFrom.After(k.First.Add(k.Window))
		})
		if !short && len(r.Gaps)+len(r.DroppedKeys) == 0 && r.State != archive.OutOfBudget {
			t.answer.Metrics.Completed++
		}
	}
	t.answer.Metrics.Total = len(found.Regions)
	t.note(t.answer.Metrics.Completed < len(found.Regions), found.Notes...)
	return err
}

func (t *traceSearch) findStored(ctx context.Context, q archive.Query) error {
	if q.Within = archive.StoredTime; len(t.found) > 0 || !t.unsure {
		q.Within = archive.ExtraStoredTime
	}
	q.Limit, q.Bare, q.Match = t.wanted(), true, func(found *archive.Trace) bool { return t.offer(ctx, viewer.FromArchive(found)) }
	defer func(unsure bool) { t.unsure = unsure }(t.unsure) // the rings alone decide that, as they have every span and these are a sample
	found, err := t.real.Search(ctx, q)
	if err == nil {
		t.note(false, found.Notes...)
	}
	return err
}

// findByID answers a query that names its trace, which needs no search.
func (t *traceSearch) findByID(ctx context.Context, id string) error {
	found, lacks, err := viewer.Get(ctx, t.data.Engine, t.real, id)
	if errors.Is(err, query.ErrNotFound) {
		t.note(true, err.Error())
		return nil
	} else if err != nil {
		return err
	}
	t.note(true, lacks...)
	for at := range found.Spans {
		if end := at.Span.EndTimestamp().AsTime(); !end.Before(t.from) && (t.to.IsZero() || end.Before(t.to)) && !found.Synthetic {
			t.offer(ctx, found)
			break
		}
	}
	return nil
}
