package query

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/model/regen"
)

// Export calls fn with every trace that q selects, however long that takes. It
// leaves out the spans outside q's windows and regions, so that adjoining exports
// give each span once. The span that selects a trace may be among those. The trace is reused after fn returns.
//
// Before the first trace it tells begin what the answer will lack.
func (e *Engine) Export(ctx context.Context, q TraceQuery, begin func(Coverage), fn func(*regen.Trace) error) (err error) {
	defer func() {
		if err != nil && !errors.Is(err, ledger.ErrUnavailable) {
			_, err = e.recover(ctx, err)
		}
	}()
	e.ledger.AwaitAnswers(ctx, q.To)
	s, err := e.selection(ctx, q.Filter)
	if err != nil {
		return err
	}
	coverage := s.marks(about{trees: true})
	if len(q.Dimensions) > 0 { // the sums know beforehand which spans the filter cannot judge
		judged, err := e.Sums(ctx, SumsQuery{Filter: q.Filter, By: ByRegion, CountsOnly: true})
		if err != nil {
			return err
		}
		for _, m := range judged.Incomplete {
			if !slices.Contains(coverage.Incomplete, m) {
				coverage.put(m)
			}
		}
	}
	if err := s.markCountedTrees(ctx, &coverage); err != nil {
		return err
	}
	if q.selects() {
		coverage.Gaps = append(coverage.Gaps, s.gapsAround()...)
	}
	folded, err := s.foldedAway(ctx, q.Operation)
	if coverage.Incomplete = append(coverage.Incomplete, folded...); err != nil {
		return err
	}
	cut, err := s.cutWindows(ctx)
	if coverage.Incomplete = append(coverage.Incomplete, cut...); err != nil {
		return err
	}
	turn := e.newExportTurn()
	defer turn.release()
	if err := turn.take(ctx); err != nil {
		return err
	}
	begin(coverage)
	for windows := s.windows(); len(windows) > 0; {
		n, bytes := 1, windows[0].bytes
		for ; n < len(windows) && bytes+windows[n].bytes < e.limits.MemoryBytes/8 && !s.differ(windows[0].from, windows[n].from); n++ {
			bytes += windows[n].bytes
		}
		if err := writeTraces(ctx, turn, e.regenerate(ctx, s, q, windows[:n]), fn); err != nil {
			return err
		}
		windows = windows[n:]
	}
	return nil
}

// selects reports whether q takes only some of the traces in its regions and range.
func (q *TraceQuery) selects() bool {
	return q.Service != "" || q.Operation != "" || q.Kind != "" || len(q.Dimensions)+len(q.Tags) > 0 || q.Errors || q.MinDuration+q.MaxDuration > 0
}

// gapsAround returns the gaps outside the selection that may hold other spans of its traces: other regions', and the window after.
func (s *selection) gapsAround() (gaps []ledger.Range) {
	var cut extent // of the models that have calls with one end elsewhere
	var open bool  // the last window's traces may go on in the next
	for _, sc := range s.scopes {
		for _, rec := range sc.Holding(sc.from, sc.to) {
			if rec.Sums.Callers+rec.Sums.Callees > 0 || rec.Withheld {
				cut.add(sc.from, clock.Earlier(sc.to, sc.Next))
				open = open || !rec.End.Before(sc.to)
			}
		}
	}
	for _, r := range s.view.Regions {
		from, to := r.Align(clock.Later(cut.from, r.First), cut.to)
		if slices.ContainsFunc(s.scopes, func(sc scope) bool { return sc.Region == r }) {
			from = to
		}
		if open {
			to = to.Add(r.Length)
		}
		if !cut.to.IsZero() && r.Epoch > 0 {
			gaps = append(gaps, r.Gaps(from, to, true)...)
		}
	}
	return gaps
}

func (s *selection) differ(a, b time.Time) bool {
	return slices.ContainsFunc(s.view.Regions, func(r *ledger.Region) bool { return !r.Alike(a, b) })
}

// writeTraces calls write with each of some traces. If it loses its turn to a client that stalls, it ends their regeneration, which frees
// the memory of that. It later begins again, and leaves out those that are written, as they always come in one order.
func writeTraces(ctx context.Context, turn *exportTurn, traces iter.Seq2[*regen.Trace, error], write func(*regen.Trace) error) error {
	var written progress
	resume := func() (ended bool, _ error) {
		next, stop := iter.Pull2(traces)
		defer stop()
		for made := (progress{}); turn.held; {
			t, err, more := next()
			switch {
			case err != nil:
				return true, err
			case (!more || made.traces == written.traces) && made != written:
				return true, errExportChanged
			case !more:
				return true, nil
			}
			if made.add(t); made.traces > written.traces {
				written = made
				if err := turn.awaitClient(func() error { return write(t) }, stop); err != nil {
					return true, err
				}
			}
		}
		return false, nil
	}
	for {
		if err := turn.take(ctx); err != nil {
			return err
		}
		if ended, err := resume(); ended {
			return err
		}
	}
}

var errExportChanged = fmt.Errorf("%w: the traces changed while the client read nothing, as when a key is dropped", ledger.ErrUnavailable)

// progress stands for a sequence of traces.
type progress struct{ traces, hash uint64 }

func (p *progress) add(t *regen.Trace) {
	p.traces, p.hash = p.traces+1, xxh3.HashSeed(t.ID[:], p.hash+uint64(len(t.Spans)))
}

// regenerate yields an export's traces in some windows, and then any error.
func (e *Engine) regenerate(ctx context.Context, s *selection, q TraceQuery, windows []*held) iter.Seq2[*regen.Trace, error] {
	return func(yield func(*regen.Trace, error) bool) {
		wanted := true
		err := e.export(ctx, s, q, windows, func(t *regen.Trace) error {
			if wanted = yield(t, nil); !wanted {
				return context.Canceled
			}
			return nil
		})
		if err != nil && wanted {
			yield(nil, err)
		}
	}
}

func (e *Engine) export(ctx context.Context, s *selection, q TraceQuery, windows []*held, fn func(*regen.Trace) error) error {
	rq := q.regen(windows[0].from, windows[len(windows)-1].to, func(string) {})
	memory, counted := &Reservation{usage: usage{engine: e}}, int64(0)
	defer memory.Release()
	rq.Clip, rq.Room = true, func(bytes int64) int64 { // the exports that are running share one query's memory
		room := e.limits.MemoryBytes / int64(max(len(e.exports), 1))
		memory.Count(min(bytes, room) - counted)
		counted = min(bytes, room)
		return room
	}
	var buffer []regen.Span
	clip := func(t *regen.Trace) error {
		buffer = append(buffer[:0], t.Spans...)
		shown := *t
		if shown.Spans = slices.DeleteFunc(buffer, func(sp regen.Span) bool { return !s.shows(&sp) }); len(shown.Spans) == 0 {
			return nil
		}
		return fn(&shown)
	}
	_, err := e.withSources(ctx, s.view, rq.From, rq.To, true, func(sources []regen.Source) error { return regen.Traces(ctx, sources, rq, clip) })
	return err
}
