package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/exact"
	"tracefold/internal/query"
	"tracefold/internal/span"
	"tracefold/internal/store"
)

const (
	// MaxTraces is the largest Limit of a search.
	MaxTraces = 1000

	// searches is how many run at once. Each is bounded by searchLimit, and by searchBytes of OTLP.
	searches    = 4
	searchLimit = 30 * time.Second
	searchBytes = 64 << 20

	readLimit = 2 * time.Second // of one part of a file
	readers   = 8
)

func (a *Archive) read(ctx context.Context, e *entry, from, to int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	return a.files.ReadAt(ctx, e.file(), from, to-from)
}

func (a *Archive) index(ctx context.Context, e *entry) (*index, error) {
	if ix, ok := a.indexes.Get(e.name); ok {
		return ix, nil
	}
	wrapped, err := a.read(ctx, e, e.Index, e.Directory)
	if err != nil {
		return nil, err
	}
	ix, err := decodeIndex(wrapped)
	if err == nil {
		a.indexes.Add(e.name, ix)
	}
	return ix, err
}

// readDirectories reads those that are not in memory, and returns how many it could not.
func (a *Archive) readDirectories(ctx context.Context, v *view) int {
	var g errgroup.Group
	g.SetLimit(readers)
	var unread atomic.Int64
	for _, e := range slices.Backward(v.entries) {
		if e.Bytes == 0 || e.dir.Load() != nil {
			continue
		}
		g.Go(func() error {
			wrapped, err := a.read(ctx, e, e.Directory, e.Bytes)
			var d *directory
			if err == nil {
				d, err = decodeDirectory(wrapped)
			}
			if err == nil {
				e.dir.Store(d)
			} else if !errors.Is(err, store.ErrNotFound) { // that one has just expired
				unread.Add(1)
			}
			return nil
		})
	}
	_ = g.Wait()
	return int(unread.Load())
}

// readAhead keeps the directories in memory, so that no query waits for them.
func (a *Archive) readAhead(ctx context.Context) {
	for {
		v := a.view.Load()
		a.readDirectories(ctx, v)
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return
		}
	}
}

// reading is one query's look at the stored traces.
type reading struct {
	*Archive
	view   *view
	unread int // directories
}

func (a *Archive) begin(ctx context.Context) (*reading, error) {
	v, err := a.current(ctx)
	if err != nil {
		return nil, err
	}
	return &reading{a, v, a.readDirectories(ctx, v)}, nil
}

// source is a row, and its entry.
type source struct {
	*entry
	*row
}

// gather adds all that is stored of a trace to b. It also returns how many files it could not read.
func (r *reading) gather(ctx context.Context, b *builder) (sources []source, unread int) {
	for _, e := range r.view.entries {
		if d := e.dir.Load(); d == nil || !d.mayHave(b.id) {
			continue
		}
		ix, err := r.index(ctx, e)
		for i := 0; err == nil && i < len(ix.rows); i++ {
			if row := &ix.rows[i]; row.trace == b.id {
				if err = r.addRow(ctx, b, e, row); err == nil {
					sources = append(sources, source{e, row})
				}
			}
		}
		if err != nil {
			unread++
		}
	}
	return sources, unread + r.unread
}

func (a *Archive) addRow(ctx context.Context, b *builder, e *entry, row *row) error {
	block, err := a.read(ctx, e, row.offset, row.offset+row.bytes)
	if err != nil {
		return err
	}
	pieces, err := exact.Unpack(block, new(any))
	b.add(row.region, pieces)
	return err
}

// trace returns what is stored of a trace, or nil, and its size or the files that could not be read.
func (r *reading) trace(ctx context.Context, id span.TraceID) (t *Trace, bytes, unread int) {
	b := newBuilder(id)
	sources, unread := r.gather(ctx, b)
	if t = b.trace(); t != nil {
		t.setNotes(r.storedWays(r.view, t, sources), b.cut, unread)
	}
	return t, b.bytes, unread
}

// Stored returns what the center holds of a trace, or a *Miss. It asks no region.
func (a *Archive) Stored(ctx context.Context, id span.TraceID) (*Trace, error) {
	r, err := a.begin(ctx)
	if err != nil {
		return nil, err
	}
	t, _, unread := r.trace(ctx, id)
	if t == nil {
		return nil, &Miss{id, []Reason{r.notStored(id, unread)}}
	}
	return t, nil
}

func (r *reading) notStored(id span.TraceID, unread int) Reason {
	why := "it is not among the exemplars, or the traces recalled before"
	if unread > 0 {
		return Reason{centerName, unreadNotes(unread)[0]}
	}
	var level exact.Level
	for _, list := range r.view.bundles {
		level = max(level, list[len(list)-1].Bundle.Level)
	}
	switch {
	case len(r.view.bundles) == 0 || level >= exact.None:
	case level.Keeps(id):
		why += ", or the sample that has come and is still kept"
	default:
		why += fmt.Sprintf(", and its id is not in the sample of 1 in %d", uint64(1)<<level)
	}
	return Reason{centerName, why}
}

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
	for _, e := range slices.Backward(r.view.entries) {
		if len(s.found) < q.Limit && s.bytes < searchBytes && ctx.Err() == nil && s.promising(e) {
			s.file(ctx, e)
		}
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
	found  []*Trace
	bytes  int
	failed int // files
}

func (s *search) results() *Results {
	slices.SortStableFunc(s.found, func(x, y *Trace) int { return y.Start.Compare(x.Start) })
	notes := unreadNotes(s.failed)
	if len(s.found) < s.Limit && s.bytes >= searchBytes {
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
			op, d := &ix.ops[s.op], time.Duration(s.duration)
			return (s.failed || !q.Errors) && d >= q.MinDuration && (d <= q.MaxDuration || q.MaxDuration == 0) &&
				(q.Service == "" || op.service == q.Service) && (q.Operation == "" || op.name == q.Operation) && q.overlaps(s.end, s.end)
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
		if s.seen[row.trace] || len(s.found) >= s.Limit || s.bytes >= searchBytes || ctx.Err() != nil {
			continue
		}
		s.seen[row.trace] = true
		t, bytes, unread := s.trace(ctx, row.trace)
		if s.failed = max(s.failed, unread); t != nil && (s.Match == nil || s.Match(t)) {
			s.found, s.bytes = append(s.found, t), s.bytes+bytes
		}
	}
}
