package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// About what these take in memory.
const seriesBytes, targetBytes, pointBytes, bucketBytes = 250, 80, 120, 16

// targets is the tally that each row of a service goes to, or nil for none, by its sums.Row.ID.
type targets map[string]target

type target struct {
	*tally
	doubt   sums.Doubt
	sign    int64 // of its calls
	receipt sums.Receipt
}

// share is the rows of a series whose spans count alike.
type share struct {
	Labels
	withdrawn bool // they count negatively
	excused   bool // their errors do not count
}

// tally is a series in the making.
type tally struct {
	steps   []step
	last    int   // the step that was added to last
	buckets int64 // as last counted in the usage
}

type step struct {
	start int64 // in Unix nanoseconds
	sums.Sum
}

// adder adds rows into series.
type adder struct {
	SumsQuery
	engine    *Engine
	usage     *usage
	region    string
	filters   map[string]func(value string) bool // by dimension
	byOrigin  bool                               // the caller's region matters
	series    map[share]*tally
	targets   map[[3]string]targets // by region, with byOrigin, service, and what the file implies
	last      share
	lastTally *tally
	row       sums.Row
	rows      sums.Adder
	waiting   int64 // bytes of the blocks that rows keeps
	short     map[stepOf]*shortfall
	doubted   doubtedCalls
	receives  receiveSpans
	grown     int64 // bytes not yet counted in usage
}

func newAdder(e *Engine, q SumsQuery, u *usage) *adder {
	return &adder{
		SumsQuery: q, engine: e, usage: u, series: map[share]*tally{}, targets: map[[3]string]targets{},
		short: map[stepOf]*shortfall{}, doubted: doubtedCalls{}, receives: receiveSpans{}, filters: q.filters(), byOrigin: q.callerRegions != nil || slices.Contains(q.keys(), sums.CallerRegion),
	}
}

func (a *adder) addAll(ctx context.Context, scopes []scope, pieces [][]ledger.Piece) ([]*Series, error) {
	if a.By&ByRegion != 0 { // then it has one scope
		a.region = scopes[0].Name
	}
	var all []heldBy
	for i, sc := range scopes {
		for j := range pieces[i] {
			all = append(all, heldBy{sc.Name, &pieces[i][j]})
		}
	}
	if err := a.noteFolds(ctx, all); err != nil {
		return nil, err
	}
	// Each reader takes a run of one service's blocks. Many services' blocks are too large to read ahead.
	const run = 8
	if runs := slices.Collect(slices.Chunk(all, run)); a.Service != "" && len(scopes) > 1 {
		if err := inOrder(ctx, len(runs), func(i int) (func() error, error) { return a.readAhead(ctx, runs[i]) }, func(add func() error) error { return add() }); err != nil {
			return nil, err
		}
	} else if err := a.read(ctx, all, a.addBlock); err != nil {
		return nil, err
	}
	series, err := a.finish()
	lacking, lackingErr := a.withoutExactCounts(ctx, all)
	return append(series, lacking...), cmp.Or(err, lackingErr)
}

// block is one service's rows in a piece, or a part of them.
type block struct {
	*sums.Index
	heldBy
	service string
	rows    []byte
}

func (a *adder) read(ctx context.Context, pieces []heldBy, fn func(block) error) (err error) {
	for i := 0; i < len(pieces) && err == nil; i++ {
		s := &scanner{Engine: a.engine, region: pieces[i].region, table: a.Table, exact: a.exact(), service: a.Service, match: a.MatchService}
		err = s.blocks(ctx, pieces[i].piece, func(x *sums.Index, service string, rows []byte) error {
			return fn(block{x, pieces[i], service, rows})
		})
	}
	return err
}

var errFarAhead = errors.New("too many rows to read ahead")

// readAhead reads some pieces, and returns what adds them. If they are too large to hold, that reads them again.
func (a *adder) readAhead(ctx context.Context, pieces []heldBy) (add func() error, _ error) {
	var blocks []block
	var held int64
	err := a.read(ctx, pieces, func(b block) error {
		if blocks, held = append(blocks, b), held+int64(len(b.rows)); held > a.engine.limits.MemoryBytes/16 {
			return errFarAhead
		}
		return nil
	})
	if errors.Is(err, errFarAhead) {
		return func() error { return a.read(ctx, pieces, a.addBlock) }, nil
	}
	return func() (err error) {
		for i := 0; i < len(blocks) && err == nil; i++ {
			err = a.addBlock(blocks[i])
		}
		return err
	}, err
}

func (a *adder) addBlock(b block) error {
	if err := b.Scan(b.rows, &a.row, b.piece.Keep, a.open(b)); err != nil {
		return err
	}
	a.waiting += int64(len(b.rows))
	err := a.usage.take(a.grown)
	a.grown = 0
	if err == nil && a.waiting > a.engine.limits.MemoryBytes/64 {
		err = a.settle()
	}
	return err
}

func (a *adder) open(b block) func(*sums.Row) {
	region, service, implied := b.region, b.service, b.Implied()
	if a.By&ByService == 0 {
		service = ""
	}
	if !a.byOrigin {
		region = ""
	}
	if a.Table != sums.Rows {
		implied = ""
	}
	at := [...]string{region, service, string(implied)}
	known := a.targets[at]
	if known == nil {
		known = targets{}
		a.targets[at] = known
	}
	return func(r *sums.Row) {
		s, ok := known[string(r.ID())]
		if !ok {
			if a.calls() && r.Kind == sums.ToService && a.CallerSide != (r.Marks&sums.CallerSide != 0) {
				return // the other view of the same calls
			}
			k := r.Key()
			k.Dimensions += implied
			if s.tally = a.target(region, service, k); s.tally != nil && a.calls() {
				s.doubt, s.sign = k.Doubt(), 1-2*int64(k.Marks&sums.Withdrawn/sums.Withdrawn)
			}
			if s.tally != nil && a.calls() && k.Kind == sums.FromTopic {
				s.receipt = k.Receiver(a.Table, b.service).Receipt()
			}
			known[string(r.ID())] = s
			a.grown += targetBytes + int64(len(r.ID()))
		}
		if s.tally != nil && s.receipt != sums.LeftOut {
			a.add(s.tally, r)
		}
		if s.receipt != "" && a.withReceivers && r.Marks&sums.Unknown == 0 && b.service != sums.OtherTopics && string(r.Name) != sums.OtherTopics {
			a.addReceives(receiverIn{b.region, r.Key().Receiver(a.Table, b.service)}, window{r.Window.UnixNano(), b.piece.Record == nil}, s.sign*int64(r.Value(false).Count))
		}
		if s.doubt != "" {
			a.doubted[doubtedStep{stepOf{b.region, "", a.startOf(r.Window)}, s.doubt}] += s.sign * int64(r.Value(false).Count)
		}
	}
}

// takes applies the filters that are not about dimensions.
func (a *adder) takes(k sums.Key) bool {
	return a.takesName(k.Name) && a.takesSpans(k)
}

// takesSpans is takes whatever the name.
func (a *adder) takesSpans(k sums.Key) bool {
	return a.takesKind(k) && a.takesEnd(k.Status) && (a.MatchNested == nil || a.MatchNested(k.Marks&sums.Nested != 0))
}

// takesEnd reports whether a query of the exact counts takes what a row counts. Any other query does.
func (a *adder) takesEnd(what span.Status) bool { return !a.exact() || slices.Contains(a.Exact, what) }

func (a *adder) takesKind(k sums.Key) bool {
	switch {
	case a.MatchSpan != nil && !a.MatchSpan(k.Kind, k.Status):
		return false
	case !a.calls():
		return a.TakesKind(k.Kind, k.Served())
	case k.Kind == sums.ToService:
		return (!a.CalleeSide || k.Marks&sums.Open == 0) && (!a.Peers || k.Marks&sums.OfTopic == 0)
	case a.CallerSide && (k.Kind == sums.FromTopic || k.Kind == sums.FromUnseen):
		return false
	case k.Kind == sums.FromUnseen:
		return !a.Peers || k.Marks&sums.OfTopic == 0
	case (k.Kind == sums.FromTopic) == (a.Table == sums.Calls):
		return a.AsPeer
	}
	return a.Peers
}

func (a *adder) target(region, service string, k sums.Key) *tally {
	if !a.takes(k) {
		return nil
	}
	if among := a.callerRegions; among != nil {
		if caller, _ := a.dimension(region, k, sums.CallerRegion); !slices.Contains(among, caller) {
			return nil
		}
	}
	s, judged := share{a.labels(region, service, k), k.Marks&sums.Withdrawn != 0 != a.Withdrawals, a.CalleeSide && k.Marks&sums.CallerFailed != 0}, true
	for key, takes := range a.filters {
		value, known := a.dimension(region, k, key)
		if judged = judged && known; known && !takes(value) {
			return nil
		}
	}
	if !judged {
		s.Labels = Labels{Region: a.region, Unjudged: true}
	}
	if a.By&ByWeight != 0 && judged {
		s.Weight = k.Dimensions.Weight()
	}
	if s == a.last && a.lastTally != nil { // neighbouring rows mostly go together
		return a.lastTally
	}
	t := a.series[s]
	if t == nil {
		s.Service, t = strings.Clone(s.Service), new(tally) // or it would keep a whole index
		a.series[s] = t
		a.grown += seriesBytes
	}
	a.last, a.lastTally = s, t
	return t
}

func (a *adder) labels(region, service string, k sums.Key) Labels {
	l := Labels{
		Region: a.region, Service: service,
		Nested: a.By&ByNested != 0 && k.Marks&sums.Nested != 0, Refused: a.By&ByRefused != 0 && k.Marks&sums.Refused != 0,
	}
	if a.By&ByName != 0 {
		l.Name = k.Name
	}
	if a.By&ByKind != 0 {
		l.Kind = k.Kind
	}
	if a.By&byOpen != 0 && k.Marks&sums.Open != 0 {
		l.Kind = sums.ToHost
	}
	if a.By&ByServed != 0 {
		l.Kind = k.Brief()
	}
	if a.By&ByStatus != 0 {
		l.Status = k.Status
	}
	if a.By&ByVersion != 0 {
		l.Dimensions = l.Dimensions.With(span.DimVersion, k.Dimensions.Value(span.DimVersion))
	}
	for _, key := range a.ByDimensions {
		value, known := a.dimension(region, k, key)
		l.Dimensions, l.Unknown = l.Dimensions.With(key, value), l.Unknown || !known
	}
	return l
}

// startOf returns the start of a window's step.
func (a *adder) startOf(window time.Time) (start int64) {
	if a.Step > 0 {
		start = window.UnixNano()
		start -= (start%int64(a.Step) + int64(a.Step)) % int64(a.Step)
	}
	return start
}

// timeOf returns a step's start as a Point has it.
func (a *adder) timeOf(start int64) time.Time {
	if a.Step == 0 {
		return time.Time{}
	}
	return time.Unix(0, start).UTC()
}

func (a *adder) add(t *tally, r *sums.Row) {
	start := a.startOf(r.Window)
	at := func(i int) bool { return i < len(t.steps) && t.steps[i].start == start }
	if at(t.last + 1) {
		t.last++
	} else if !at(t.last) {
		var found bool
		if t.last, found = slices.BinarySearchFunc(t.steps, start, func(s step, start int64) int { return cmp.Compare(s.start, start) }); !found {
			t.steps, a.grown = slices.Insert(t.steps, t.last, step{start: start}), a.grown+pointBytes
		}
	}
	a.rows.Add(&t.steps[t.last].Sum, r, !a.CountsOnly)
}

// settle decodes the histograms that wait.
func (a *adder) settle() error {
	for _, t := range a.series {
		before := t.buckets
		t.buckets = 0
		for i := range t.steps {
			v, err := a.rows.Finish(&t.steps[i].Sum)
			if err != nil {
				return err
			}
			t.buckets += int64(cap(v.Durations))
		}
		if err := a.usage.take(bucketBytes * (t.buckets - before)); err != nil {
			return err
		}
	}
	a.rows.Reset()
	a.waiting = 0
	return nil
}

func (a *adder) finish() ([]*Series, error) {
	if err := a.settle(); err != nil {
		return nil, err
	}
	all, byLabels := make([]*Series, 0, len(a.series)), map[Labels]*Series{}
	for _, withdrawn := range []bool{false, true} {
		for sh, t := range a.series {
			if sh.withdrawn != withdrawn {
				continue
			}
			s := byLabels[sh.Labels]
			if s == nil {
				s = &Series{sh.Labels, make([]Point, 0, len(t.steps))}
				all, byLabels[sh.Labels] = append(all, s), s
			}
			for i := range t.steps {
				v, _ := a.rows.Finish(&t.steps[i].Sum) // it is settled
				if sh.excused {
					v.Errors = 0
				}
				s.add(a.timeOf(t.steps[i].start), v, withdrawn)
			}
		}
	}
	slices.SortFunc(all, func(a, b *Series) int {
		if a.Service != b.Service {
			return cmp.Compare(a.Service, b.Service)
		}
		if a.Name != b.Name {
			return cmp.Compare(a.Name, b.Name)
		}
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Status, b.Status), cmp.Compare(a.Dimensions, b.Dimensions), cmp.Compare(a.flags(), b.flags()),
			cmp.Compare(a.Weight, b.Weight))
	})
	return slices.Concat(a.flagFolds(slices.DeleteFunc(all, func(s *Series) bool { return len(s.Points) == 0 })), a.doubts(), a.receivers()), nil
}

func (l *Labels) flags() (bits int) {
	for i, set := range [...]bool{l.Nested, l.Refused, l.Unknown, l.Unjudged} {
		if set {
			bits |= 1 << i
		}
	}
	return bits
}

// add adds v to the point at start, or takes it away. It may keep it.
func (s *Series) add(start time.Time, v *sums.Value, withdrawn bool) {
	i, found := len(s.Points), false
	if i > 0 && !s.Points[i-1].Start.Before(start) {
		i, found = slices.BinarySearchFunc(s.Points, start, func(p Point, start time.Time) int { return p.Start.Compare(start) })
	}
	if !found {
		if s.Points = slices.Insert(s.Points, i, Point{Start: start}); !withdrawn {
			s.Points[i].Value = *v
			return
		}
	}
	if !withdrawn {
		s.Points[i].Add(v)
	} else if s.Points[i].Withdraw(v); s.Points[i].Count == 0 && s.Points[i].Errors == 0 {
		s.Points = slices.Delete(s.Points, i, i+1)
	}
}
