package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// The Limit of a search.
const (
	DefaultTraces = 20
	MaxTraces     = 10_000
)

// heldSpanBytes is what a span takes while it is held. Its texts are its model's.
const heldSpanBytes = 500

// Unfinished is why a search may lack traces of the newest window.
const Unfinished = "some traces run on into a window that is not delivered yet, and were left out"

// TraceQuery selects the traces that have a span which passes every filter.
// A zero field does not filter.
type TraceQuery struct {
	Filter
	Operation                string
	MinDuration, MaxDuration time.Duration // as in regen.Query
	Errors                   bool          // the span failed
	NotStatus                []span.Status // it has none of these
	// Tags is attributes of the span or its resource, as text, or "" for any value.
	// A trace is found only if the model can vouch for it.
	Tags  map[string]string
	Match func(*regen.Trace) bool // a last filter, on the whole trace
	Limit int                     // of a search
	Bare  bool                    // as in regen.Query
}

// Traces is the answer to a search.
type Traces struct {
	Traces []*regen.Trace
	// Unknown says why other spans may have matched too, or is the sentence of mark.PartOfWindow. With any, an empty answer does not mean that none did.
	Unknown []string
	Coverage
	dealt []ledger.Range // see regen.Query.Dealt
}

// Search regenerates whole traces, from the newest windows first. It leaves out
// a trace that runs on into the next window until that is delivered.
// What it finds fits one answer. The caller must Show those that it writes.
func (e *Engine) Search(ctx context.Context, q TraceQuery) (*Traces, error) {
	if q.Limit = cmp.Or(q.Limit, DefaultTraces); q.Limit < 0 || q.Limit > MaxTraces {
		return nil, fmt.Errorf("%w: the limit is %d; a search returns 1 to %d traces, and export any number", ErrInvalid, q.Limit, MaxTraces)
	}
	return run(ctx, e, q.Filter, func(ctx context.Context, s *selection) (*Traces, error) {
		if err := s.checkDimensions(ctx, &SumsQuery{Filter: q.Filter}); err != nil {
			return nil, err
		}
		f := &search{Engine: e, selection: s, q: q, seen: map[span.TraceID]bool{}}
		if folded, err := s.foldedAway(ctx, q.Operation); err != nil {
			return nil, err
		} else if len(folded) > 0 {
			f.unknown = []string{mark.FoldedAway.Sentence()}
		}
		if q.Match != nil {
			f.narrow = true
			err := s.compute(ctx, func() error { return f.run(ctx) })
			answer := &Traces{f.found, f.unknown, s.marks(about{trees: true}), f.dealt}
			return answer, cmp.Or(err, s.doubtTimes(ctx, answer), s.doubtCountedOnly(ctx, answer))
		}
		doubts := slices.Clone(f.unknown)
		// Operators who ask the same of the same models share one search.
		question := fmt.Sprintf("search %q %q %d %d %t %d %t %q %q %q %v", q.Service, q.Operation, q.MinDuration, q.MaxDuration, q.Errors, q.Limit, q.Bare,
			q.Tags, q.Dimensions, q.Kind, q.NotStatus)
		for _, sc := range s.scopes {
			question += fmt.Sprintf(" %q %d %d", sc.Name, sc.from.Unix(), sc.to.Unix())
			f.asked.add(sc.from, sc.to)
		}
		shared, err := f.shared(ctx, question)
		// That was a search of whole windows, which many ranges share. It seldom reaches a part of one that the range leaves out.
		if err == nil && slices.ContainsFunc(shared.Traces, func(t *regen.Trace) bool { return !slices.ContainsFunc(t.Spans, s.mayBeWithin) }) {
			f = &search{Engine: e, selection: s, q: q, seen: map[span.TraceID]bool{}, unknown: slices.Clone(doubts), asked: f.asked, narrow: true}
			shared, err = f.shared(ctx, fmt.Sprint(question, " within ", s.From.UnixNano(), s.To.UnixNano()))
		}
		found := make([]*regen.Trace, len(shared.Traces))
		for i, t := range shared.Traces {
			found[i] = t.Clone()
		}
		answer := &Traces{found, slices.Clone(shared.Unknown), s.marks(about{trees: true}), shared.dealt}
		return answer, cmp.Or(err, s.doubtTimes(ctx, answer), s.doubtCountedOnly(ctx, answer))
	})
}

// searched is the answer to a search, and what it was made from.
type searched struct {
	Traces
	extent
	state string // around the extent
}

// shared runs a search, unless an answer is cached whose models and joins are still the latest.
func (f *search) shared(ctx context.Context, question string) (Traces, error) {
	for state := around(f.view, f.asked); ; {
		question += state
		answer, err := cached(ctx, f.answers, answerKey(question, nil), func() (searched, int64, error) {
			err := f.run(ctx)
			return searched{Traces{Traces: f.found, Unknown: f.unknown, dealt: f.dealt}, f.asked, around(f.view, f.asked)}, f.bytes.Load(), err
		})
		// Its traces may have led beyond its range.
		if state = around(f.view, answer.extent); err != nil || state == answer.state {
			return answer.Traces, err
		}
	}
}

// held is a window, and the models of the selected regions that have data for it.
type held struct {
	from, to time.Time
	models   []heldBy
	bytes    int64 // of the models that were sealed for it
}

type heldBy struct {
	region string
	piece  *ledger.Piece
}

// windows returns the selection's windows that have models, in order. Where
// regions' windows differ in length, it cuts time by the longest.
func (s *selection) windows() []*held {
	var length time.Duration
	for _, sc := range s.scopes {
		length = max(length, sc.Length)
	}
	byStart := map[int64]*held{}
	for _, sc := range s.scopes {
		for _, p := range sc.modelPieces() {
			for _, window := range p.Windows() {
				for t := ledger.Floor(window, length); t.Before(window.Add(p.Record.Length)); t = t.Add(length) {
					h := byStart[t.UnixNano()]
					if h == nil {
						h = &held{from: t, to: t.Add(length)}
						byStart[t.UnixNano()] = h
					}
					h.models = append(h.models, heldBy{sc.Name, &p})
					if p.Record.Start.Equal(window) {
						h.bytes += p.Record.Model.Bytes
					}
				}
			}
		}
	}
	return slices.SortedFunc(maps.Values(byStart), func(a, b *held) int { return a.from.Compare(b.from) })
}

// regen returns the query for part of its range.
func (q TraceQuery) regen(from, to time.Time, unknown func(reason string)) regen.Query {
	rq := regen.Query{
		From: from, To: to, Regions: q.Regions, Service: q.Service, Operation: q.Operation,
		MinDuration: q.MinDuration, MaxDuration: q.MaxDuration, Errors: q.Errors, NotStatus: q.NotStatus,
		Unnested: q.Kind == Served, OnlyPolls: onlyPolls, Match: q.Match, Bare: q.Bare,
	}
	for _, key := range slices.Sorted(maps.Keys(q.Tags)) {
		rq.Tags = append(rq.Tags, values.Tag{Key: key, Value: q.Tags[key]})
	}
	if rq.Unknown = unknown; q.Kind != "" || len(q.Dimensions) > 0 {
		rq.Rows = func(row *span.Row) bool {
			takes, judged := q.takesRow(row)
			if !judged {
				unknown(mark.Unjudged.Sentence())
			}
			return takes
		}
	}
	return rq
}

// takesRow applies the filters on kind and dimensions, and reports whether it could. Only a trace shows whether a span is nested.
func (f *Filter) takesRow(row *span.Row) (takes, judged bool) {
	if !f.TakesKind(row.Op.Kind, row.Op.Kind.Serves()) {
		return false, true
	}
	takes, judged = true, true
	for key, want := range f.Dimensions {
		switch value, added := row.Value(key), row.Value(span.DimAdded); {
		case value == "" && !row.Unknown && added == "" && !sums.SplitBy("", key): // only its model's sums know whether it was split by the key
			takes, judged = takes && want == "", false
		case value == "" && (row.Unknown || !sums.SplitBy(added, key)):
			takes, judged = false, false
		case !span.DimensionIs(value, want):
			return false, true
		}
	}
	return takes, judged
}

// shows reports whether a span is in a window that the selection shows.
func (s *selection) shows(sp *regen.Span) bool {
	i := slices.IndexFunc(s.scopes, func(sc scope) bool { return sc.Name == sp.Region })
	if i < 0 {
		return false
	}
	sc, end := s.scopes[i], time.Unix(0, sp.End)
	return !end.Before(sc.from) && end.Before(sc.to) && !end.Before(sc.Horizon.Models) && sc.Shows(end)
}

type search struct {
	*Engine
	*selection
	q       TraceQuery
	seen    map[span.TraceID]bool
	found   []*regen.Trace
	unknown []string
	dealt   []ledger.Range
	narrow  bool   // it leaves out the traces that are surely outside the range, though in its windows
	waiting bool   // a trace was left out as Unfinished
	asked   extent // see withSources
	shown   int64  // the shownBytes of found
}

func (f *search) run(ctx context.Context) error {
	var err error
	for _, w := range slices.Backward(f.windows()) {
		if err != nil || len(f.found) >= f.q.Limit {
			break
		}
		err = f.window(ctx, w)
	}
	if f.waiting && len(f.found) < f.q.Limit { // with fewer than were asked for, the answer would pass for all that there are
		f.doubt(Unfinished)
	}
	return err
}

func (f *search) window(ctx context.Context, w *held) error {
	promising, err := f.promising(ctx, w)
	if len(promising) == 0 || err != nil {
		return err
	}
	rq := f.q.regen(w.from, w.to, f.doubt)
	rq.Promising = func(s regen.Source) bool {
		return slices.ContainsFunc(promising, func(m heldBy) bool { return m.region == s.Region && m.piece.Record.Start.Equal(s.Sealed) })
	}
	rq.Dealt = func(region string) {
		f.dealt = slices.Compact(append(f.dealt, ledger.Range{Region: region, Start: w.from, End: w.to}))
	}
	rq.MaxSpans, rq.TooLarge = f.maxSpans(f.q.Bare), f.tooLarge
	rq.WholeFrom, rq.WholeTo = f.scopes[0].from, f.scopes[0].to
	rq.Limit, rq.Match = f.q.Limit-len(f.found), func(t *regen.Trace) bool { return f.wanted(w, t) }
	asked, err := f.withSources(ctx, f.view, w.from, w.to, false, func(sources []regen.Source) error { return regen.Traces(ctx, sources, rq, f.keep) })
	f.asked.add(asked.from, asked.to)
	return err
}

// maxSpans returns how many spans of one trace a query can show, or only build if they are to be bare.
func (e *Engine) maxSpans(bare bool) int {
	if bare {
		return int(e.limits.MemoryBytes/bareSpanBytes) + 1
	}
	return int(e.limits.MemoryBytes/usualSpanBytes) + 1
}

func (f *search) tooLarge(id span.TraceID) {
	f.doubt(fmt.Sprintf("trace %s is too large for this center's memory, and was left out; export has it", id))
}

func (f *search) doubt(reason string) {
	if !slices.Contains(f.unknown, reason) {
		f.unknown = append(f.unknown, reason)
	}
}

func (f *search) keep(t *regen.Trace) error {
	f.seen[t.ID], f.found, f.shown = true, append(f.found, t.Clone()), f.shown+f.shownBytes(t)
	return f.take(int64(len(t.Spans)) * heldSpanBytes)
}

func (f *search) shownBytes(t *regen.Trace) int64 {
	if f.q.Bare {
		return 0
	}
	return ShownBytes(t)
}

// wanted judges a trace of a window. One that runs on past the window waits for the next, which may have more of it.
// It does not wait for later ones: such a span has a fast clock.
func (f *search) wanted(w *held, t *regen.Trace) bool {
	shown, waits := false, false
	for i := range t.Spans {
		sp := &t.Spans[i]
		waits = waits || min(sp.End, w.to.UnixNano()) >= f.view.Region(sp.Region).Next.UnixNano()
		shown = shown || f.shows(sp) && (f.q.Service == "" || sp.Op.Service == f.q.Service)
	}
	if !shown || f.seen[t.ID] || f.narrow && !slices.ContainsFunc(t.Spans, f.mayBeWithin) {
		return false
	}
	switch bytes := f.shownBytes(t); {
	case waits:
		f.waiting = true
	case bytes > f.limits.MemoryBytes:
		f.tooLarge(t.ID)
	case f.shown+bytes > f.limits.MemoryBytes:
		f.doubt("some traces were left out, as the answer has no room for more spans; export has them")
		f.q.Limit = len(f.found) // so this window is the last
	default:
		return f.q.Match == nil || f.q.Match(t)
	}
	return false
}

// promising asks the sums which of a window's models have a span in it that the search could want.
func (f *search) promising(ctx context.Context, w *held) (models []heldBy, _ error) {
	q := f.q
	if q.Service == "" && q.Operation == "" && !q.Errors && q.MinDuration == 0 && q.MaxDuration == 0 {
		return w.models, nil
	}
	if q.Service == "" { // the tables of all services are large, so the first model with such a span stands for all
		for _, m := range w.models {
			if found, err := f.promises(ctx, m, w); found || err != nil {
				return w.models, err
			}
		}
		return nil, nil
	}
	found := make([]bool, len(w.models))
	err := sideBySide(len(found), smallReadsAtOnce, func(i int) (err error) {
		found[i], err = f.promises(ctx, w.models[i], w)
		return err
	})
	for i, m := range w.models {
		if found[i] {
			models = append(models, m)
		}
	}
	return models, err
}

func (f *search) promises(ctx context.Context, m heldBy, w *held) (found bool, err error) {
	q := &f.q
	test := func(r *sums.Row) {
		if found || q.Errors && r.Status != span.StatusError || q.Operation != "" && string(r.Name) != q.Operation {
			return
		}
		if !r.Window.Before(w.to) || r.Window.Before(w.from.Add(w.from.Sub(w.to)+1)) {
			return
		}
		v := r.Value(true)
		found = slices.ContainsFunc(v.Durations, func(b hist.Bucket) bool {
			lo, hi := hist.Bounds(b.Index) // a model's own bucket may be wider, by up to the error
			return float64(hi)*(1+v.Error) >= float64(q.MinDuration) && (q.MaxDuration == 0 || float64(lo) <= float64(q.MaxDuration)*(1+v.Error))
		})
	}
	s := &scanner{Engine: f.Engine, region: m.region, service: q.Service}
	if q.Operation != "" {
		s.table = sums.Operations
	}
	err = s.scan(ctx, m.piece, func(string) func(*sums.Row) { return test })
	return found, err
}

// Lookup regenerates the trace that Search or Export gave an id. A miss is
// ErrNotFound, and says why.
func (e *Engine) Lookup(ctx context.Context, id span.TraceID) (*regen.Trace, error) {
	start, ok := regen.Locate(id)
	if !ok {
		return nil, fmt.Errorf("%w: %s is not the id of a regenerated trace", ErrNotFound, id)
	}
	return run(ctx, e, Filter{From: start, To: start.Add(1)}, func(ctx context.Context, s *selection) (*regen.Trace, error) {
		if err := s.admit(ctx); err != nil {
			return nil, err
		}
		var t *regen.Trace // its top's window need not be applied: that span's clock may be fast
		_, err := e.withSources(ctx, s.view, start, start.Add(1), false, func(sources []regen.Source) (err error) {
			t, err = regen.Lookup(ctx, sources, id, 0, e.maxSpans(false))
			return err
		})
		switch {
		case errors.Is(err, regen.ErrTooLarge), err == nil && ShownBytes(t) > e.limits.MemoryBytes:
			return nil, fmt.Errorf("%w: the trace is too large for this center's memory; export has it", ErrLimit)
		case err == nil:
			return t, Show(ctx, ShownBytes(t))
		case !errors.Is(err, regen.ErrNotFound):
			return nil, err
		}
		why := "no model regenerates it"
		if gaps := s.marks(about{models: true}).Gaps; len(gaps) > 0 {
			why = fmt.Sprintf("that window is %s in %s", gaps[0].State, gaps[0].Region)
		}
		return nil, fmt.Errorf("%w: trace %s would be in the window of %s, but %s", ErrNotFound, id, start.UTC().Format(time.RFC3339), why)
	})
}
