package values

import (
	"maps"
	"math"
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
)

// Some values do not last for their whole window, or are much more frequent in a part of it. Such a value must not be
// assigned to spans at other times. So the window is cut into periods where its rate changes, and its factor is counted for each.

// Moment is the part of a window in which the top span of a span's piece ended. A model knows that of every tree.
type Moment uint8

// maxMoments is the most that a window has.
const maxMoments = 64

// NoMoment is that of a span whose tree has not kept its time.
const NoMoment Moment = maxMoments

// MomentOf returns the Moment of one of a window's steps.
func MomentOf(step, steps uint32) Moment {
	return Moment(uint64(step) * uint64(min(steps, maxMoments)) / uint64(steps))
}

// periods has a bit for each Moment at which a period begins, other than the first.
type periods uint64

// of returns the number of the period that holds a moment.
func (p periods) of(m Moment) int {
	return bits.OnesCount64(uint64(p) << (maxMoments - 1 - m%maxMoments))
}

func (p periods) count() int { return 1 + bits.OnesCount64(uint64(p)) }

// leastChange is the evidence, in nats, that a value's rate has changed. A model has about a million values that could seem to by chance.
const leastChange = 14

// history is how often some values came at each moment, and how often they would have if each were steady within its rows.
type history struct {
	places         []uint32 // by periodFinder.number: its place in tuples, plus one
	tuples         []tuple
	seen, expected []float32 // tuple by tuple
}

// periodFinder is the memory for finding periods.
type periodFinder struct {
	firsts       [maxColumns]uint32 // the number of each column's first value
	length       int                // the moments that the service has
	inRow, inAll history
	traces       [maxMoments]float32 // of the row at hand
	forms        []uint32            // by place in Owner.values: how many of that row's segments have it. All zero between rows
	spans        [stretch]timed      // see readHeads
	found        map[periodKey]periods
}

// periodKey is a column in a window, for one row and status, or for allRows.
type periodKey struct {
	window int64
	row    uint64 // see orderOf
	column int
}

const allRows = math.MaxUint64

// periodsOf returns those of some columns of a class.
func (p *periodFinder) periodsOf(c *Class, columns []int) (all periods) {
	for i := 0; i < len(columns) && len(p.found) > 0; i++ {
		all |= p.found[periodKey{c.window, allRows, columns[i]}] | p.found[periodKey{c.window, orderOf(c.row, c.status), columns[i]}]
	}
	return all
}

// place returns where a value's moments begin in a history.
func (p *periodFinder) place(h *history, c tuple) int {
	at := &h.places[p.firsts[c.column%maxColumns]+c.value]
	if *at == 0 {
		h.tuples = append(h.tuples, c)
		*at, h.seen = uint32(len(h.tuples)), reuse.Extend(h.seen, len(h.tuples)*p.length)
	}
	return int(*at-1) * p.length
}

func (p *periodFinder) empty(h *history) {
	for _, c := range h.tuples {
		h.places[p.firsts[c.column]+c.value] = 0
	}
	h.tuples, h.seen, h.expected = h.tuples[:0], h.seen[:0], h.expected[:0]
}

// findPeriods looks at each row by itself, and at all rows together, since a brief value may be rare in each.
func (b *builder) findPeriods() {
	p, numbers := &b.periods, uint32(0)
	for i, col := range b.t.columns {
		if p.firsts[i], numbers = numbers, numbers+uint32(len(col.values)); i < bundles {
			numbers += uint32(len(b.t.pairs))
		}
	}
	p.inRow.places, p.inAll.places = reuse.Resize(p.inRow.places, int(numbers)), reuse.Resize(p.inAll.places, int(numbers))
	p.forms = reuse.Resize(p.forms, len(b.values))
	p.length, p.found = int(b.lastMoment)+1, map[periodKey]periods{}
	byWindow := map[int64][]row{}
	for i := range b.rows {
		for part := range b.rows[i].byWindow {
			if window := part.segments[0].window; part.spans > 1 {
				byWindow[window] = append(byWindow[window], part)
			}
		}
	}
	for _, window := range slices.Sorted(maps.Keys(byWindow)) {
		// Small rows are taken together, which is much quicker.
		const small = 32
		traces := 0
		for _, r := range byWindow[window] {
			if traces += r.traces; r.spans < small {
				b.addHistory(&r)
			}
		}
		p.closeRow(nil)
		for _, r := range byWindow[window] {
			if r.spans >= small {
				b.addHistory(&r)
				p.closeRow(&periodKey{window: window, row: orderOf(r.Row, r.status)})
			}
		}
		// One trace may bring a value to several rows at once.
		inflation := max(float64(traces)/float64(max(b.traces, 1)), 1)
		for i, c := range p.inAll.tuples {
			p.note(periodKey{window, allRows, int(c.column)}, p.inAll.seen[i*p.length:][:p.length], p.inAll.expected[i*p.length:][:p.length], leastChange*inflation)
		}
		p.empty(&p.inAll)
	}
}

// addHistory adds a row's spans to inRow. It leaves out the values that all of them have, and those whose trees say when they occurred.
func (b *builder) addHistory(r *row) {
	p := &b.periods
	for _, s := range r.segments {
		for _, a := range s.attrs {
			p.forms[a.id]++
		}
	}
	for _, s := range r.segments {
		for from := 0; from < len(s.cells); from += stretch * s.width {
			cells := s.stretchAt(from)
			spans := p.readHeads(cells, s.width)
			addTraces(p.traces[:], spans)
			for _, a := range s.attrs {
				switch {
				case a.shared:
				case a.cell > 0 && len(b.keys[a.key].kept) > 1:
					p.addCells(spans, cells[a.cell:], s.width, b.tuples, s.cells[max(from-s.width, 0)+int(a.cell)]*uint32(bit(from > 0)))
				case int(p.forms[a.id]) < len(r.segments):
					at := p.place(&p.inRow, b.tuples[s.first(a)])
					addTraces(p.inRow.seen[at:], spans)
				}
			}
		}
	}
	for _, s := range r.segments {
		for _, a := range s.attrs {
			p.forms[a.id] = 0
		}
	}
}

// timed is when a span's piece ended, and whether it is the first of its trace in its form.
type timed struct {
	moment Moment
	first  uint8
}

// readHeads returns those of a stretch of spans. They are valid until the next call.
func (p *periodFinder) readHeads(cells []uint32, width int) []timed {
	n := 0
	for i := headCell; i < len(cells); i, n = i+width, n+1 {
		one := &p.spans[n%stretch]
		one.moment, one.first = momentIn(cells[i]), uint8(cells[i]/newTraceOfRow&1)
	}
	return p.spans[:n]
}

func addTraces(byMoment []float32, spans []timed) {
	// Spans mostly come in order of time, and each addition to a moment would have to wait for the last.
	moment, n := spans[0].moment, 0
	for _, one := range spans {
		if one.moment != moment {
			byMoment[moment] += float32(n)
			moment, n = one.moment, 0
		}
		n += int(one.first)
	}
	byMoment[moment] += float32(n)
}

// closeRow moves inRow to inAll. Given a key, it notes the row's own periods.
func (p *periodFinder) closeRow(key *periodKey) {
	all := p.traces[:p.length]
	traces := max(total(all), 1)
	for i, c := range p.inRow.tuples {
		seen, at := p.inRow.seen[i*p.length:][:p.length], p.place(&p.inAll, c)
		p.inAll.expected = reuse.Extend(p.inAll.expected, len(p.inAll.seen))
		addTo(p.inAll.seen[at:][:p.length], seen, 1)
		if addTo(p.inAll.expected[at:][:p.length], all, total(seen)/traces); key != nil {
			p.note(periodKey{key.window, key.row, int(c.column)}, seen, all, leastChange)
		}
	}
	p.empty(&p.inRow)
	clear(all)
}

// addCells adds a variable of some spans, given the value of the span before them. A value that one trace repeats counts once.
func (p *periodFinder) addCells(spans []timed, ids []uint32, width int, tuples []tuple, last uint32) {
	places, seen, length := p.inRow.places, p.inRow.seen, p.length
	for i, one := range spans {
		id := ids[i*width]
		c := tuples[id]
		at := (int(places[p.firsts[c.column%maxColumns]+c.value]) - 1) * length
		if at < 0 {
			at = p.place(&p.inRow, c)
			seen = p.inRow.seen
		}
		seen[at+int(one.moment)] += zeroOrOne[(one.first|uint8(bit(id != last)))&1]
		last = id
	}
}

var zeroOrOne = [2]float32{0, 1}

func addTo(sums, terms []float32, factor float32) {
	for i, term := range terms[:len(sums)] {
		sums[i] += term * factor
	}
}

func total(terms []float32) (sum float32) {
	for _, term := range terms {
		sum += term
	}
	return sum
}

// note adds the periods of one value, if its rate surely changes.
func (p *periodFinder) note(key periodKey, seen, expected []float32, least float64) {
	if found := changes(seen, expected, least); found != 0 {
		p.found[key] |= (found | absences(seen, expected)) &^ 1 & (1<<len(seen) - 1)
	}
}

// changes returns the bounds of the stretch in which a value is furthest from its expected share, if there is
// enough evidence for that, and those that it then finds before, within and after the stretch.
func changes(seen, expected []float32, least float64) periods {
	n, all := total(seen), total(expected)
	if n < 4 || all == 0 {
		return 0
	}
	var excess, lowest, highest float32
	var low, high int
	for i, rate := 0, n/all; i < len(seen)-1; i++ {
		if excess += seen[i] - rate*expected[i]; excess < lowest {
			lowest, low = excess, i+1
		} else if excess > highest {
			highest, high = excess, i+1
		}
	}
	// A smaller excess moves no span by more than a step.
	if excess = highest - lowest; excess < max(3, n/32) {
		return 0
	}
	from, to := min(low, high), max(low, high)
	inside, share := total(seen[from:to]), total(expected[from:to])/all
	if surpriseAt(inside, n*share)+surpriseAt(n-inside, n*(1-share)) < least {
		return 0
	}
	return 1<<from | 1<<to | changes(seen[:from], expected[:from], least) |
		changes(seen[from:to], expected[from:to], least)<<from | changes(seen[to:], expected[to:], least)<<to
}

// surpriseAt is one term of a log-likelihood ratio.
func surpriseAt(seen, expected float32) float64 {
	if seen <= 0 {
		return 0
	}
	return float64(seen) * math.Log(float64(seen/max(expected, 1e-3)))
}

// absences returns the bounds of the stretches in which a value never came, though it was expected several times.
func absences(seen, expected []float32) (found periods) {
	rate := total(seen) / total(expected)
	var to int
	for from := 0; from < len(seen); from = to + 1 {
		for to = from; to < len(seen) && seen[to] == 0; {
			to++
		}
		if rate*total(expected[from:to]) >= 2 {
			found |= 1<<from | 1<<to
		}
	}
	return found
}

// countByPeriod counts a factor's tuples again, for each of some periods in which its class has spans. set has its columns' places in s.
func (b *builder) countByPeriod(f *factor, s *spans, set uint64, wanted periods) {
	var present uint64
	for _, m := range s.moments {
		present |= 1 << m
	}
	for last, rest := Moment(bits.TrailingZeros64(present)), present; rest != 0; rest &= rest - 1 {
		next := Moment(bits.TrailingZeros64(rest))
		f.periods, last = f.periods|periods(bit(wanted.of(next) != wanted.of(last)))<<next, next
	}
	if f.periods == 0 {
		return
	}
	f.values, f.counts = nil, nil
	var room [maxColumns][]uint32
	columns, cols, within := chosen(room[:0], s.varying, set), make([]cells, len(f.columns)), b.room.Take(len(s.moments)+1)
	for period := range f.periods.count() {
		n := 0
		for i, m := range s.moments {
			within[n] = uint32(i)
			n += bit(f.periods.of(m) == period)
		}
		for j, values := range columns {
			cols[j] = cells{f.columns[j], b.room.Take(n)}
			for i, at := range within[:n] {
				cols[j].values[i] = values[at]
			}
		}
		part := b.factor(cols, b.group(b.t, cols, 1<<len(cols)-1, len(cols[0].values)))
		f.values, f.counts = append(f.values, part.values...), append(f.counts, part.counts...)
		f.periodEnds = append(f.periodEnds, len(f.counts))
	}
}

// periodOf returns the period of a tuple.
func (f *factor) periodOf(tuple int) int {
	period, _ := slices.BinarySearch(f.periodEnds, tuple+1)
	return period
}

// factor codes the tuples of a factor of n spans, period by period.
func (c *coder) factor(class *Class, f *factor, n uint32) {
	if c.t.plain || !c.flag(colPeriods, f.periods != 0) {
		if few := f.leading(class.derived); few > 0 {
			c.derivedTuples(f, few, n)
		} else {
			c.tuples(f, 0, 0, len(f.counts), n)
		}
		return
	}
	for period, from, begins := 0, 0, 0; n > 0 && c.ok(); period++ {
		var to int
		var spans uint32
		if c.w != nil {
			to = f.periodEnds[period]
			for _, count := range f.counts[from:to] {
				spans += count
			}
		}
		// The last period has the spans that are left, and no length.
		length := c.below(colPeriods.In(1), bits.TrailingZeros64(uint64(f.periods>>begins&^1))%maxMoments, maxMoments-begins)
		if begins += length; length > 0 {
			f.periods, spans = f.periods|1<<begins, 1+uint32(c.below(colPeriods.In(2+min(bits.Len32(n), 13)), int(spans-1), int(n-1)))
		} else {
			spans = n
		}
		if c.tuples(f, 0, from, to, spans); c.r != nil {
			f.periodEnds = append(f.periodEnds, len(f.counts))
		}
		from, n = to, n-spans
	}
}
