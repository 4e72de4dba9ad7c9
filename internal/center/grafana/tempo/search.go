package tempo

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/query"
	"tracefold/internal/center/viewer"
	"tracefold/internal/span"
	"tracefold/internal/span/search"
	"tracefold/internal/span/search/traceql"
)

const defaultSpansPerSet = 3

type searchAnswer struct {
	Traces  []*foundTrace `json:"traces"`
	Metrics struct {
		Inspected int `json:"inspectedTraces"`
		// A job is a region here. It is completed if it left nothing unsearched that the limit had room for.
		Completed int `json:"completedJobs"`
		Total     int `json:"totalJobs"`
	} `json:"metrics"`
}

// traceSearch is one search. Each source of traces narrows it as far as it can, and offers what is left.
type traceSearch struct {
	*server
	matcher
	from, to time.Time // zero is no bound
	limit    int
	began    time.Time // a query is about the spans that were acknowledged before this

	answer  searchAnswer
	found   map[span.TraceID]*foundTrace
	notes   []string // what was not searched
	unsure  bool     // there may be matching spans in that
	leftOut bool     // a note says that partial traces were left out
	err     error    // of the first trace that could not be matched or kept
}

func (s *server) search(r *request) (any, error) {
	t := &traceSearch{
		server: s, began: time.Now(), from: r.time("start"), to: r.time("end"), limit: cmp.Or(r.count("limit", 0), query.DefaultTraces), found: map[span.TraceID]*foundTrace{},
		matcher: matcher{Query: r.query(), spansPerSet: cmp.Or(r.count("spss", defaultSpansPerSet), math.MaxInt), programs: map[string]*search.Program{}},
	}
	for _, name := range []string{"tags", "minDuration", "maxDuration"} {
		if r.text(name) != "" {
			r.refuse(`tracefold does not support the parameter %s; write TraceQL in q, like { .tenant = "acme" && traceDuration > 1s }`, name)
		}
	}
	switch {
	case r.err != nil:
		return nil, r.err
	case t.Metric != nil:
		return nil, invalid("%s gives metrics and not traces; send the query to /api/metrics/query_range", t.Metric.Function)
	case t.limit > archive.MaxTraces:
		return nil, invalid("the limit is %d; a search returns 1 to %d traces", t.limit, archive.MaxTraces)
	}
	err := t.findReal(r.Context())
	if errors.Is(err, query.ErrForbidden) && traceql.Tests(t.Spans, traceql.Synthetic) {
		t.note(true, err.Error())
		err = nil
	}
	if err == nil && !t.full() && traceql.Tests(t.Spans, traceql.Synthetic) {
		err = t.findRegenerated(r.Context())
	}
	if r.warnings = t.notes; err != nil || t.err != nil {
		return nil, cmp.Or(t.err, err)
	}
	return t.finish()
}

// offer keeps a trace if it matches, and reports whether its source should count it. After an error all count, which ends the search soon.
func (t *traceSearch) offer(ctx context.Context, trace *viewer.Trace) bool {
	if t.found[trace.ID] != nil || t.err != nil {
		return t.err != nil
	}
	t.answer.Metrics.Inspected++
	found, err := t.match(trace, false)
	mayLack := !trace.Synthetic && len(trace.Warnings) > 0
	if found != nil && mayLack && trace.Through.Before(t.began) {
		if found, err = t.match(trace, true); found == nil && !t.leftOut {
			t.leftOut = true
			t.note(true, fmt.Sprintf("some traces were left out, as they match only if they have no more spans than could be fetched; one is %s (%.1000s)",
				trace.ID, strings.Join(trace.Warnings, "; ")))
		}
	}
	if found != nil && mayLack {
		found.lacks = trace.Warnings
		t.note(false, "some traces that were found may lack spans, and their "+keyWarning+" says why")
	}
	if found != nil {
		const copies = 8               // as Go's maps, and as JSON
		text, _ := json.Marshal(found) // plain fields
		t.found[trace.ID], err = found, query.Show(ctx, copies*int64(len(text)))
	}
	t.err = err
	return found != nil || err != nil
}

func (t *traceSearch) wanted() int { return t.limit - len(t.found) }

func (t *traceSearch) full() bool { return t.wanted() <= 0 || t.err != nil }

func (t *traceSearch) note(unsure bool, notes ...string) {
	for _, note := range notes {
		if t.unsure = t.unsure || unsure; !slices.Contains(t.notes, note) {
			t.notes = append(t.notes, note)
		}
	}
}

// finish tells the user what was not searched in the two ways that Grafana shows: as an error if nothing was found, and else as a column.
func (t *traceSearch) finish() (*searchAnswer, error) {
	lacks := strings.Join(t.notes, "; ")
	if t.unsure && len(t.found) == 0 {
		return nil, fmt.Errorf("%w: no trace was found, but there may be some: %s", query.ErrNotFound, lacks)
	}
	all := slices.AppendSeq([]*foundTrace{}, maps.Values(t.found))
	slices.SortFunc(all, func(a, b *foundTrace) int { return cmp.Or(cmp.Compare(b.Start, a.Start), cmp.Compare(a.ID, b.ID)) })
	t.answer.Traces = all[:min(len(all), t.limit)]
	for _, found := range all {
		var warnings []string
		if t.unsure {
			warnings = append(warnings, fmt.Sprintf("The search lacks data: %.2000s", lacks))
		}
		if found.lacks != nil {
			warnings = append(warnings, fmt.Sprintf("This trace may lack spans: %.2000s", strings.Join(found.lacks, "; ")))
		}
		if warnings != nil {
			found.SpanSet.Attributes = []keyValue{textPair(keyWarning, strings.Join(warnings, ". "))}
		}
	}
	unifyColumns(t.answer.Traces)
	return &t.answer, nil
}

// narrowed returns a query that every matching real or regenerated trace also matches, or nil if there can be none.
// It also returns the regions whose spans can be in its sets, or nil for all.
func (s *server) narrowed(ctx context.Context, q *search.Query, synthetic bool) (_ *search.Query, regions []string, _ error) {
	facts := traceql.Facts{traceql.Synthetic: strconv.FormatBool(synthetic)}
	anywhere := traceql.Prune(traceql.Bind(q, facts))
	all, err := s.data.Regions(ctx)
	forms := map[string]*search.Query{}
	for _, r := range all {
		facts[traceql.Region] = r.Name
		if there := traceql.Bind(q, facts); takesSpans(there) {
			key, _ := json.Marshal(there) // plain fields
			forms[string(key)], regions = there, append(regions, r.Name)
		}
	}
	switch {
	case len(regions) == 0 && len(all) > 0:
		return nil, nil, err
	case len(regions) == len(all):
		regions = nil
	}
	if len(forms) == 1 {
		return traceql.Prune(slices.Collect(maps.Values(forms))[0]), regions, err
	}
	return anywhere, regions, err
}

// takesSpans reports whether a span can be in any set of a query.
func takesSpans(q *search.Query) bool {
	if q.Spans != nil {
		return traceql.Prune(q) != nil
	}
	return takesSpans(q.Left) || takesSpans(q.Right)
}
