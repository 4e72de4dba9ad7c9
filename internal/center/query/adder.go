package query

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// About what these take in memory.
const seriesBytes, lineBytes, tallyBytes, targetBytes, pointBytes, bucketBytes = 250, 400, 70, 80, 120, 16

// targets is the tally that each row of a service goes to, or nil for none, by its sums.Row.ID.
type targets map[string]target

type target struct {
	*tally
	doubt   sums.Doubt
	sign    int64 // of its calls
	receipt sums.Receipt
}

// share is how the spans of some rows count in their series.
type share struct {
	weight    float64 // how many spans each stands for, if the query is Estimated
	withdrawn bool    // they count negatively
	excused   bool    // their errors do not count
}

// compare puts withdrawn shares last, since spans can be taken away only down to none.
func (s share) compare(other share) int {
	return cmp.Or(cmp.Compare(bits(s.excused, s.withdrawn), bits(other.excused, other.withdrawn)), cmp.Compare(s.weight, other.weight))
}

// bits returns a number whose lowest bit is the first flag.
func bits(flags ...bool) (n int) {
	for i, set := range flags {
		if set {
			n |= 1 << i
		}
	}
	return n
}

// tally is one adder's rows of one series and share.
type tally struct {
	share
	adder   *adder
	steps   []step
	last    int  // the step that was added to last
	changed bool // since it was last read
}

type step struct {
	start int64 // in Unix nanoseconds
	sums.Sum
}

// dropEmpty deletes the steps whose rows were all taken away, and returns the memory that they had.
func (t *tally) dropEmpty() (bytes int64) {
	t.steps = slices.DeleteFunc(t.steps, func(s step) bool {
		if s.Empty() {
			bytes += pointBytes + int64(s.Bytes())
		}
		return s.Empty()
	})
	return bytes
}

// values calls fn with each step's sum, which is valid until it returns.
func (t *tally) values(s *scratch, settle bool, fn func(start int64, v *sums.Value)) error {
	var grown int
	for i := range t.steps {
		step := &t.steps[i]
		grown -= step.Bytes()
		v, err := t.adder.rows.Value(&step.Sum, &s.Scratch, settle)
		if err != nil {
			return err
		}
		grown += step.Bytes()
		fn(step.start, v)
	}
	if grown != 0 {
		t.adder.total.bytes.Add(int64(grown))
	}
	return nil
}

// adder adds rows to a total. Without one, it only judges them as its query does.
type adder struct {
	SumsQuery
	engine   *Engine
	total    *total
	region   string
	filters  map[string]func(value string) bool // by dimension
	byOrigin bool                               // the caller's region matters
	short    map[stepOf]*shortfall

	targets   map[origin]targets
	known     int // in all of them
	keyBytes  int64
	last      Labels
	lastTally *tally

	namer    *sums.Namer
	doubted  doubtedCalls
	receives receiveSpans
	edges    edgeCounts
	outlined map[string][]briefRow

	rows     sums.Adder
	row      sums.Row
	sign     int32 // 1 if the rows at hand are to be added, and -1 if they are to be taken away
	start    int64 // of their step
	unpacker sums.Unpacker
	touched  []*tally // those with histograms that may wait
	waiting  int64    // bytes of the blocks whose histograms wait in rows
	grown    int64    // bytes not yet counted in the total
}

func newAdder(e *Engine, q SumsQuery, scopes []scope) *adder {
	a := &adder{
		SumsQuery: q, engine: e, targets: map[origin]targets{},
		doubted: doubtedCalls{}, receives: receiveSpans{}, edges: edgeCounts{}, outlined: map[string][]briefRow{},
		short: map[stepOf]*shortfall{}, filters: q.filters(), byOrigin: q.callerRegions != nil || slices.Contains(q.keys(), sums.CallerRegion),
	}
	if a.By&ByRegion != 0 { // then it has one scope
		a.region = scopes[0].Name
	}
	return a
}

// forgetKeys empties the targets, and returns the memory that they had.
func (a *adder) forgetKeys() (bytes int64) {
	bytes, a.keyBytes, a.known, a.targets, a.lastTally = a.keyBytes, 0, 0, map[origin]targets{}, nil
	return bytes
}

// addBlocks adds the rows that their changes bring, and takes away those that they drop. What the total grows by counts in u.
func (a *adder) addBlocks(ctx context.Context, blocks [][]block, u *usage) error {
	var b *block
	keep := func(window time.Time) bool {
		if a.sign = b.sign(window); a.sign != 0 {
			a.start = a.startOf(b.date(window, a.sign))
		}
		return a.sign != 0
	}
	addPart := func(rows []byte) error {
		shown, err := b.view.show(b.Index, a.namer, sums.Block{Service: b.service, Rows: rows})
		err = cmp.Or(err, b.setRestAside(rows))
		for j := 0; j < len(shown) && err == nil; j++ {
			err = b.Scan(shown[j].Rows, &a.row, keep, a.open(b, shown[j].Service))
			a.waiting += int64(len(shown[j].Rows))
		}
		if err == nil && a.waiting+a.grown > a.engine.limits.MemoryBytes/32/int64(len(a.total.adders)) {
			err = cmp.Or(a.settle(u), ctx.Err())
		}
		return err
	}
	for _, b = range byService(blocks) {
		if err := a.unpack(b, addPart); err != nil {
			return err
		}
		if err := a.total.pace.advance(len(b.stored), a.engine.limits.Time); err != nil {
			return err
		}
	}
	return a.countGrowth(u)
}

// byService puts together each service's blocks of some files. Their rows mostly have the same targets, which are then in the processor's cache.
func byService(files [][]block) (all []*block) {
	for _, blocks := range files {
		for i := range blocks {
			all = append(all, &blocks[i])
		}
	}
	slices.SortStableFunc(all, func(a, b *block) int { return strings.Compare(a.service, b.service) })
	return all
}

// unpack calls fn with a block's rows as they are stored, in parts if they are many.
func (a *adder) unpack(b *block, fn func(rows []byte) error) error {
	table, grain := b.view.source(b.Index), grainOf(b.piece(), a.CountsOnly)
	switch {
	case b.parts != nil:
		return b.parts(fn)
	case a.forOutlines && !a.CountsOnly || sums.HasParts(table, b.stored):
		return b.PartsAs(table, b.stored, grain)(fn)
	}
	rows, err := a.unpacker.Unpack(b.Index, table, b.stored, grain) // only outlines keep parts of rows
	if err != nil {
		return err
	}
	return fn(rows)
}

// origin is as much of where a row comes from as decides its target.
type origin struct {
	region, service string
	implied         sums.Dimensions
}

func (a *adder) originOf(b *block, service string) (o origin) {
	if a.By&ByService != 0 {
		o.service = service
	}
	if a.byOrigin {
		o.region = b.region
	}
	if a.Table == sums.Rows {
		o.implied = b.Implied()
	}
	return o
}

func (a *adder) targetsOf(b *block, service string) targets {
	o := a.originOf(b, service)
	known := a.targets[o]
	if known == nil {
		known, o.service = targets{}, strings.Clone(o.service) // or it would keep a whole index
		a.targets[o] = known
	}
	return known
}

// open returns what adds the rows that a block shows for a service.
func (a *adder) open(b *block, service string) func(*sums.Row) {
	if a.forEvidence {
		return a.openEdges(b.view.exact, service)
	} else if a.forOutlines {
		return a.openOutline(service)
	}
	known, calls := a.targetsOf(b, service), a.calls()
	return func(r *sums.Row) {
		if calls && r.Kind == sums.ToService && a.CallerSide != (r.Marks&sums.CallerSide != 0) {
			return // the other view of the same calls
		}
		to, ok := known[string(r.ID())]
		if !ok {
			to = a.learn(known, b, service, r)
		}
		if to.tally != nil && to.receipt != sums.LeftOut {
			a.add(to.tally, r)
		}
		if to.receipt != "" && a.withReceivers && r.Marks&sums.Unknown == 0 && service != sums.OtherTopics && string(r.Name) != sums.OtherTopics {
			a.addReceives(receiverIn{b.region, r.Key().Receiver(a.Table, strings.Clone(service))}, b.windowOf(r), a.callsIn(to, r))
		}
		if to.doubt != "" {
			a.doubted.add(doubtedStep{stepOf{b.region, "", a.start}, to.doubt}, a.callsIn(to, r))
		}
	}
}

// callsIn returns by how much a row of calls changes their number.
func (a *adder) callsIn(to target, r *sums.Row) int64 {
	return int64(a.sign) * to.sign * int64(r.Value(false).Count)
}

// learn finds the target of a row that is not among the known ones.
func (a *adder) learn(known targets, b *block, service string, r *sums.Row) (to target) {
	k, o := r.Key(), a.originOf(b, service)
	k.Dimensions += o.implied
	if to.tally = a.target(o.region, o.service, k); to.tally != nil && a.calls() {
		to.doubt, to.sign = k.Doubt(), 1-2*int64(k.Marks&sums.Withdrawn/sums.Withdrawn)
		if k.Kind == sums.FromTopic {
			to.receipt = k.Receiver(a.Table, service).Receipt()
		}
	}
	bytes := targetBytes + int64(len(r.ID()))
	known[string(r.ID())], a.known, a.keyBytes, a.grown = to, a.known+1, a.keyBytes+bytes, a.grown+bytes
	return to
}

// takes applies the filters that are not about dimensions.
func (a *adder) takes(k sums.Key) bool {
	return a.takesName(k.Name) && a.takesSpans(k)
}

// takesSpans is takes whatever the name.
func (a *adder) takesSpans(k sums.Key) bool {
	return a.takesKind(k) && a.takesEnd(k.Status) && (a.MatchNested == nil || a.MatchNested(k.Marks&sums.Nested != 0)) &&
		(a.MatchRoot == nil || a.MatchRoot(k.Marks&sums.Root != 0))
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
	l, judged := a.labels(region, service, k), true
	s := share{withdrawn: k.Marks&sums.Withdrawn != 0 != a.Withdrawals, excused: a.CalleeSide && k.Marks&sums.CallerFailed != 0}
	for key, takes := range a.filters {
		value, known := a.dimension(region, k, key)
		if judged = judged && known; known && !takes(value) {
			return nil
		}
	}
	switch {
	case !judged:
		l = Labels{Region: a.region, Unjudged: true}
	case a.By&ByWeight != 0:
		l.Weight = k.Dimensions.Weight()
	case a.Estimated:
		s.weight = k.Dimensions.Weight()
	}
	if a.lastTally == nil || a.lastTally.share != s || a.last != l { // neighbouring rows mostly go together
		l.Service = strings.Clone(l.Service) // or it would keep a whole index
		a.last, a.lastTally = l, a.total.tally(a, l, s)
	}
	return a.lastTally
}

func (a *adder) labels(region, service string, k sums.Key) Labels {
	l := Labels{
		Region: a.region, Service: service,
		Nested: a.By&ByNested != 0 && k.Marks&sums.Nested != 0, Refused: a.By&ByRefused != 0 && k.Marks&sums.Refused != 0,
		Root: a.By&ByRoot != 0 && k.Marks&sums.Root != 0,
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
	start := a.start
	at := func(i int) bool { return i < len(t.steps) && t.steps[i].start == start }
	if at(t.last + 1) {
		t.last++
	} else if !at(t.last) {
		var found bool
		if t.last, found = slices.BinarySearchFunc(t.steps, start, func(s step, start int64) int { return cmp.Compare(s.start, start) }); !found {
			t.steps, a.grown = slices.Insert(t.steps, t.last, step{start: start}), a.grown+pointBytes
		}
	}
	if a.rows.Add(&t.steps[t.last].Sum, r, a.sign, !a.CountsOnly); !t.changed {
		t.changed, a.touched = true, append(a.touched, t)
	}
}

// settle decodes the histograms that wait.
func (a *adder) settle(u *usage) error {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	for i := 0; i < len(a.touched) && !a.CountsOnly; i++ {
		for j := range a.touched[i].steps {
			sum := &a.touched[i].steps[j].Sum
			before := sum.Bytes()
			if err := a.rows.Settle(sum, &s.Scratch); err != nil {
				return err
			}
			a.grown += int64(sum.Bytes() - before)
		}
	}
	a.rows.Reset()
	a.waiting = 0
	return a.countGrowth(u)
}

func (a *adder) countGrowth(u *usage) error {
	grown := a.grown
	a.grown = 0
	a.total.bytes.Add(grown)
	return u.take(grown)
}
