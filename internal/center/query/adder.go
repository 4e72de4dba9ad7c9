package query

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unique"

	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// About what these take in memory.
const seriesBytes, lineBytes, tallyBytes, targetBytes, pointBytes, bucketBytes = 250, 400, 70, 60, 120, 16

// targets is the tally that each row of a service goes to, or nil for none, by its sums.Row.ID.
type targets map[string]*tally

// share is how the spans of some rows count in their series: so many times, and negatively if they are withdrawn.
type share struct {
	times   float64
	excused bool // their errors do not count
}

// compare puts withdrawn shares last, since spans can be taken away only down to none.
func (s share) compare(other share) int {
	if s.times != other.times || s.excused == other.excused {
		return cmp.Compare(other.times, s.times)
	}
	if s.excused {
		return 1
	}
	return -1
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

	rows     sums.Adder
	start    int64 // of the step of the rows at hand
	unpacker sums.Unpacker
	shown    [1]sums.Block
	touched  []*tally // those with histograms that may wait
	waiting  int64    // bytes of the blocks that rows keeps
	grown    int64    // bytes not yet counted in the total
}

func newAdder(e *Engine, q SumsQuery, scopes []scope) *adder {
	a := &adder{
		SumsQuery: q, engine: e, targets: map[origin]targets{},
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

func (a *adder) addBlocks(blocks [][]block) error {
	var row sums.Row
	var b *block
	var sign int32
	var aside bool
	keep := func(window time.Time) bool {
		sign, aside = b.sign(window), b.keepsRest && !window.Equal(b.piece().Record.Start)
		if sign != 0 {
			a.start = a.startOf(b.date(window, sign))
		}
		return sign != 0 || aside
	}
	for _, some := range blocks {
		for i := range some {
			b = &some[i]
			shown, err := a.unpack(b)
			for j := 0; j < len(shown) && err == nil; j++ {
				known := a.targetsOf(b, shown[j].Service)
				err = b.Scan(shown[j].Rows, &row, keep, func(r *sums.Row) {
					if aside {
						b.rest = append(b.rest, r.Stored()...)
					}
					if sign != 0 {
						a.add(known, b, shown[j].Service, r, sign)
					}
				})
				a.waiting += int64(len(shown[j].Rows))
			}
			if err != nil {
				return err
			}
		}
	}
	a.shown[0] = sums.Block{}
	a.total.bytes.Add(a.grown)
	if a.grown = 0; !a.CountsOnly && a.waiting > a.engine.limits.MemoryBytes/32/int64(len(a.total.adders)) {
		return a.settle()
	}
	return nil
}

// unpack returns a block's rows as the query may see them.
func (a *adder) unpack(b *block) (_ []sums.Block, err error) {
	rows, grain := &a.shown[0], grainOf(b.piece(), a.CountsOnly)
	switch rows.Service, rows.Rows = b.service, b.rows; {
	case !b.packed:
		return a.shown[:], nil
	case a.CountsOnly: // no histogram waits in them
		rows.Rows, err = a.unpacker.Unpack(b.rows, grain)
	default:
		rows.Rows, err = sums.UnpackAs(b.rows, grain)
	}
	if b.dropped == nil || err != nil {
		return a.shown[:], err
	}
	return a.total.scanner(b.region).shown(b.Index, *rows, b.dropped)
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

// learn finds the target of a row that is not among the known ones.
func (a *adder) learn(known targets, b *block, service string, r *sums.Row) *tally {
	k, o := r.Key(), a.originOf(b, service)
	k.Dimensions += o.implied
	if a.calls() && k.Marks&(sums.Polled|sums.Uncounted) != 0 {
		return a.target(o.region, o.service, k, pollsOf(b.region, a.Table, service, k, r.Window))
	}
	t, bytes := a.target(o.region, o.service, k, unique.Handle[polls]{}), targetBytes+int64(len(r.ID()))
	known[string(r.ID())], a.known, a.keyBytes, a.grown = t, a.known+1, a.keyBytes+bytes, a.grown+bytes
	return t
}

// takes applies the filters that are not about dimensions.
func (a *adder) takes(k sums.Key) bool {
	return (a.MatchName == nil || a.MatchName(k.Name)) && a.takesSpans(k)
}

// takesSpans is takes whatever the name.
func (a *adder) takesSpans(k sums.Key) bool {
	switch {
	case a.MatchSpan != nil && !a.MatchSpan(k.Kind, k.Status):
		return false
	case !a.calls():
		return a.TakesKind(k.Kind, k.Served()) && (a.MatchNested == nil || a.MatchNested(k.Marks&sums.Nested != 0))
	case k.Kind == sums.ToService:
		return !a.CalleeSide || k.Marks&sums.Open == 0
	case a.CallerSide && (k.Kind == sums.FromTopic || k.Kind == sums.FromUnseen):
		return false
	case k.Kind == sums.FromUnseen:
		return !a.Peers || k.Marks&sums.OfTopic == 0
	case (k.Kind == sums.FromTopic) == (a.Table == sums.Calls):
		return a.AsPeer
	}
	return a.Peers
}

func (a *adder) target(region, service string, k sums.Key, p unique.Handle[polls]) *tally {
	if !a.takes(k) {
		return nil
	}
	if among := a.callerRegions; among != nil {
		if caller, _ := a.dimension(region, k, sums.CallerRegion); !slices.Contains(among, caller) {
			return nil
		}
	}
	l, s, judged := a.labels(region, service, k), share{1, a.CalleeSide && k.Marks&sums.CallerFailed != 0}, true
	for key, takes := range a.filters {
		value, known := a.dimension(region, k, key)
		if judged = judged && known; known && !takes(value) {
			return nil
		}
	}
	if !judged {
		l = Labels{Region: a.region, Unjudged: true}
	}
	if l.polls = p; a.Weighted {
		s.times = k.Dimensions.Weight()
	} else if a.By&ByWeight != 0 && judged {
		l.Weight = k.Dimensions.Weight()
	}
	if k.Marks&sums.Withdrawn != 0 {
		s.times = -s.times
	}
	if a.lastTally == nil || a.lastTally.share != s || a.last != l { // neighbouring rows mostly go together
		l.Service = strings.Clone(l.Service)
		a.last, a.lastTally = l, a.total.tally(a, l, s)
	}
	return a.lastTally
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
	if a.By&ByServed != 0 {
		l.Kind = k.Brief()
	}
	if a.By&ByStatus != 0 {
		l.Status = k.Status
	}
	if a.By&BySystem != 0 {
		l.System = k.Dimensions.Value(sums.PeerSystem)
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

func (a *adder) add(known targets, b *block, service string, r *sums.Row, sign int32) {
	if a.calls() && r.Kind == sums.ToService && a.CallerSide != (r.Marks&sums.CallerSide != 0) {
		return // the other view of the same calls
	}
	t, ok := known[string(r.ID())]
	if !ok {
		t = a.learn(known, b, service, r)
	}
	if t == nil {
		return
	}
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
	if a.rows.Add(&t.steps[t.last].Sum, r, sign, !a.CountsOnly); !t.changed {
		t.changed, a.touched = true, append(a.touched, t)
	}
}

// settle decodes the histograms that wait.
func (a *adder) settle() error {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	for _, t := range a.touched {
		for i := range t.steps {
			sum := &t.steps[i].Sum
			before := sum.Bytes()
			if err := a.rows.Settle(sum, &s.Scratch); err != nil {
				return err
			}
			a.grown += int64(sum.Bytes() - before)
		}
	}
	a.rows.Reset()
	a.total.bytes.Add(a.grown)
	a.waiting, a.grown = 0, 0
	return nil
}
