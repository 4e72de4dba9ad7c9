package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/redact"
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
// It calls query.Show for the traces that it holds, and ends early when the answer has no room.
func (a *Archive) Search(ctx context.Context, q Query) (*Results, error) {
	if err := a.allow(ctx, "search the center"); err != nil {
		return nil, err
	}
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
	case <-time.After(cmp.Or(q.Within, math.MaxInt64)):
		return &Results{Notes: []string{"the center's stored traces were not searched, as other searches were reading them"}}, nil
	}
	r, err := a.begin(ctx)
	if err != nil {
		return nil, err
	}
	if q.Kind == query.Served && a.cfg.Known != nil {
		if q.known, err = a.cfg.Known(ctx); err != nil {
			return nil, err
		}
	}
	s := &storedSearch{reading: r, Query: q, seen: map[span.TraceID]bool{}, failed: r.unread, room: query.Room(ctx), began: time.Now()}
	files := slices.DeleteFunc(slices.Clone(r.view.entries), func(e *entry) bool { return !s.promising(e) })
	slices.Reverse(files)
	slices.SortStableFunc(files, func(x, y *entry) int { return cmp.Compare(y.LastEnd, x.LastEnd) }) // they arrive in any order
	if q.Within > 0 {
		s.files(ctx, slices.DeleteFunc(slices.Clone(files), func(e *entry) bool { return e.Reasons&exact.Recalled == 0 }))
	}
	s.files(ctx, files)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if s.err != nil {
		return nil, s.err
	}
	return s.results(), nil
}

type storedSearch struct {
	*reading
	Query
	seen   map[span.TraceID]bool
	found  []*Trace // the newest so far, in order
	short  bool     // it ended early
	bytes  int
	failed int      // files
	room   int64    // of the answer, before the search
	large  []*Trace // without their parts: those that no answer has room for
	err    error
	began  time.Time
	late   bool // it ran for longer than Within
}

// goesOn reports whether to read a trace that has a span with this end, and so starts no later.
func (s *storedSearch) goesOn(ctx context.Context, end int64) bool {
	if len(s.found) == s.Limit && end <= s.found[s.Limit-1].Start.UnixNano() {
		return false
	}
	s.short = s.short || s.bytes >= searchBytes
	s.late = s.Within > 0 && time.Since(s.began) > s.Within
	return !s.short && !s.late && s.err == nil && ctx.Err() == nil
}

func (s *storedSearch) results() *Results {
	notes := unreadNotes(s.failed)
	if s.short {
		notes = append(notes, "the traces are large, so the search ended early")
	}
	if s.late {
		notes = append(notes, fmt.Sprintf("the search of the center's stored traces stopped after %s", s.Within))
	}
	if len(s.large) > 0 {
		notes = append(notes, fmt.Sprintf("real traces that are too large for this center's memory were left out (%d); for one, %s", len(s.large), s.large[0].elsewhere()))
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
	return ok || q.Service == "" || redact.HasBlank(q.Service)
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

// files searches some, which are sorted from new to old.
func (s *storedSearch) files(ctx context.Context, files []*entry) {
	for i := 0; i < len(files) && s.goesOn(ctx, files[i].LastEnd); i++ {
		s.file(ctx, files[i])
	}
}

func (s *storedSearch) file(ctx context.Context, e *entry) {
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
		held := query.HoldInTurn(ctx)
		t, bytes, unread := s.trace(ctx, row.trace, held)
		s.failed = max(s.failed, unread)
		wanted := t != nil && s.takesTrace(t)
		if held.Release(); wanted {
			s.keep(ctx, t)
			s.bytes += bytes
		}
	}
}

// keep puts a trace among those found, if it is new enough and there is room.
func (s *storedSearch) keep(ctx context.Context, t *Trace) {
	at := sort.Search(len(s.found), func(i int) bool { return s.found[i].Start.Before(t.Start) })
	if at == s.Limit {
		return
	}
	if s.Bare {
		t.Parts = nil
	}
	bytes := t.ShownBytes()
	if bytes > s.room {
		t.Parts, s.large = nil, append(s.large, t)
		return
	}
	if len(s.found) == s.Limit {
		query.Unshow(ctx, s.found[s.Limit-1].ShownBytes())
		s.found = slices.Delete(s.found, s.Limit-1, s.Limit)
	}
	switch err := query.Show(ctx, bytes); {
	case errors.Is(err, query.ErrLimit):
		s.short = true
	case err != nil:
		s.err = err
	default:
		s.found = slices.Insert(s.found, at, t)
	}
}
