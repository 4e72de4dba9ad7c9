package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

const (
	// MaxTraces is the largest Limit of a search.
	MaxTraces = 1000
	// searches is how many run at once. Each is bounded by searchLimit, and by searchBytes of OTLP.
	searches    = 4
	searchLimit = 30 * time.Second
	searchBytes = 64 << 20
)

// Search finds stored traces. It asks no region. Its errors are those of package query.
func (a *Archive) Search(ctx context.Context, q Query) (*Results, error) {
	if q.Limit = cmp.Or(q.Limit, query.DefaultTraces); q.Limit < 0 || q.Limit > MaxTraces {
		return nil, fmt.Errorf("%w: the limit is %d; a search returns 1 to %d real traces", query.ErrInvalid, q.Limit, MaxTraces)
	}
	if !q.To.IsZero() && q.To.Before(q.From) {
		return nil, fmt.Errorf("%w: the range ends before its start", query.ErrInvalid)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, searchLimit,
		fmt.Errorf("%w: it took over %s; shorten the range, or name a service", query.ErrLimit, searchLimit))
	defer cancel()
	select {
	case a.searching <- struct{}{}:
		defer func() { <-a.searching }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	r, err := a.begin(ctx)
	if err != nil {
		return nil, err
	}
	s := &search{reading: r, Query: q, seen: map[span.TraceID]bool{}, failed: r.unread}
	files := slices.DeleteFunc(slices.Clone(r.view.entries), func(e *entry) bool { return !s.promising(e) })
	slices.Reverse(files)
	slices.SortStableFunc(files, func(x, y *entry) int { return cmp.Compare(y.LastEnd, x.LastEnd) }) // they arrive in any order
	for i := 0; i < len(files) && s.goesOn(ctx, files[i].LastEnd); i++ {
		s.file(ctx, files[i])
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return s.results(), nil
}

type search struct {
	*reading
	Query
	seen   map[span.TraceID]bool
	found  []*Trace // the newest so far, in order
	short  bool     // it ended early
	bytes  int
	failed int // files
}

// goesOn reports whether to read a trace that has a span with this end, and so starts no later.
func (s *search) goesOn(ctx context.Context, end int64) bool {
	if len(s.found) == s.Limit && end <= s.found[s.Limit-1].Start.UnixNano() {
		return false
	}
	s.short = s.bytes >= searchBytes
	return !s.short && ctx.Err() == nil
}

func (s *search) results() *Results {
	notes := unreadNotes(s.failed)
	if s.short {
		notes = append(notes, "the traces are large, so the search ended early")
	}
	if i := slices.IndexFunc(s.view.entries, func(e *entry) bool { return e.Bundle != nil }); i >= 0 && len(s.found) < s.Limit {
		if from := s.view.entries[i].Bundle.From; s.From.Before(time.Unix(0, from)) {
			notes = append(notes, "the center has the sample and the exemplars since "+exact.Clock(from))
		}
	}
	return &Results{s.found, notes}
}

// overlaps reports whether any time from first to last is in the range.
func (q *Query) overlaps(first, last int64) bool {
	return (q.From.IsZero() || !time.Unix(0, last).Before(q.From)) && (q.To.IsZero() || time.Unix(0, first).Before(q.To))
}

func (q *Query) takes(region string, kinds exact.Kinds) bool {
	return (region == "" || len(q.Regions) == 0 || slices.Contains(q.Regions, region)) && (q.Kinds == 0 || q.Kinds&kinds != 0)
}

func (q *Query) promising(e *entry) bool {
	d := e.dir.Load()
	if d == nil || !q.takes(e.Region, e.Reasons) || !q.overlaps(e.FirstEnd, e.LastEnd) {
		return false
	}
	_, ok := slices.BinarySearch(d.services, serviceHash(q.Service))
	return ok || q.Service == ""
}

// matches returns the rows that have a span which passes the filters, newest first.
func (q *Query) matches(ix *index) (rows []*row) {
	for i := range ix.rows {
		r := &ix.rows[i]
		if q.takes(r.region, r.kinds) && slices.ContainsFunc(r.spans, func(s spanRow) bool {
			op := &ix.ops[s.op]
			return q.Passes(op.service, op.name, s.failed, time.Duration(s.duration)) && q.overlaps(s.end, s.end)
		}) {
			rows = append(rows, r)
		}
	}
	slices.SortFunc(rows, func(x, y *row) int { return cmp.Compare(y.spans[0].end, x.spans[0].end) })
	return rows
}

func (s *search) file(ctx context.Context, e *entry) {
	ix, err := s.index(ctx, e)
	if err != nil {
		s.failed++
		return
	}
	for _, row := range s.matches(ix) {
		if s.seen[row.trace] || !s.goesOn(ctx, row.spans[0].end) {
			continue
		}
		s.seen[row.trace] = true
		t, bytes, unread := s.trace(ctx, row.trace)
		s.failed = max(s.failed, unread)
		if t != nil && s.takesTrace(t) {
			at := sort.Search(len(s.found), func(i int) bool { return s.found[i].Start.Before(t.Start) })
			s.found = slices.Insert(s.found, at, t)[:min(len(s.found)+1, s.Limit)]
			s.bytes += bytes
		}
	}
}
