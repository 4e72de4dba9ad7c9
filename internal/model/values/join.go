package values

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// A class keeps its combinations whole while they are few: a quarter of its spans up to
// mostRepeated, and its share of the serviceTuples that any service may have, and leastTuples.
const (
	mostRepeated  = 4096
	serviceTuples = 512
	leastTuples   = 2
	// Columns are tested for dependence in classes of leastTested spans or more, mostTested of them.
	leastTested, mostTested = 16, 16
	// In classes of under alwaysTested spans, two columns are taken as independent once clearTests larger ones have found them so.
	alwaysTested, clearTests = 512, 6
	// mostCallers is how many classes a row with many combinations may be divided into.
	mostCallers = 256
)

// joiner is the memory for joining columns.
type joiner struct {
	counter
	ties        [maxColumns][maxColumns]tie // of a column with an earlier one
	met         [1 << 16]uint16             // all zero between uses
	subsetOf    [1 << maxCauses]uint16
	someSubsets []subset
	groups      [maxColumns]group // of the class at hand
	part        spans             // of one caller
	ofCaller    []uint32          // see numberCallers
	places      []uint32          // see sample
	sampledOf   int
}

// tie is what a service's classes so far have shown of two columns.
type tie struct {
	votes     uint32 // not 0 if the earlier was seen to decide the later: the values that it then had
	clear     uint16 // the tests that found no dependence
	dependent bool   // some test did
}

// sample returns some values, one from each of equal stretches. Its place there varies, as traffic can come in turns.
func (j *joiner) sample(values []uint32) []uint32 {
	n := len(values)
	if n <= 96+n/64 {
		return values
	}
	if n != j.sampledOf { // all columns of a class have the same places
		j.places, j.sampledOf = reuse.Resize(j.places, min(96+n/64, 2048)), n
		step := uint64(n) << 16 / uint64(len(j.places))
		for i := range j.places {
			j.places[i] = uint32((uint64(i)*step + stitch.Mix(uint64(i))%(step-1<<16+1)) >> 16)
		}
	}
	out := j.room.Take(len(j.places))
	for i, at := range j.places {
		out[i] = values[at]
	}
	return out
}

// dependence is the share of spans that would get a combination that never came, if two samples
// were assigned apart, beyond what the sample is too small to show. It is 0 unless that is sure.
func (j *joiner) dependence(a, b []uint32, sizeOfA, sizeOfB int) float64 {
	stride, n := uint32(sizeOfB|1), len(a)
	once, never, half, b := 0, 0, n/2, b[:n]
	met := &j.met
	for i := range a {
		count := &met[uint16(a[i]*stride+b[i])]
		once += bit(*count == 0) - bit(*count == 1)
		*count++
	}
	for i, other := range b[half:] {
		never += bit(met[uint16(a[i]*stride+other)] == 0)
	}
	for i, v := range a[n-half:] {
		never += bit(met[uint16(v*stride+b[i])] == 0)
	}
	if most := int(min(uint64(sizeOfA)*uint64(stride)+1, uint64(len(met)))); most <= 32*n {
		clear(met[:most])
	} else {
		for i := range a {
			met[uint16(a[i]*stride+b[i])] = 0
		}
	}
	if float64(never-once) < 2+2*math.Sqrt(float64(once)*float64(n-once+n/8)/float64(n)) {
		return 0
	}
	return float64(never-once) / float64(n)
}

// limit is the most combinations that n spans keep whole.
func (b *builder) limit(n int) int {
	return min(n/4, mostRepeated) + int(serviceTuples*uint64(n)/b.spans) + leastTuples
}

// divide adds the class of a row and status, or a class for each of its callers if its values follow those.
func (b *builder) divide(c Class, s *spans) {
	s.settle()
	c.derived = s.derived
	if b.folded != (Services{}) {
		apply(s.callers, func(caller uint32) uint32 { return caller * uint32(bit(!b.folded.has(Caller(caller)))) })
	}
	few := b.few(s)
	if !b.followsCaller(s, few) {
		b.addClass(c, s, few)
		return
	}
	part := &b.part
	part.traces = s.traces
	for order := range b.byCaller(s.callers) {
		n := len(order)
		part.fixed, part.varying, part.buckets = append(part.fixed[:0], s.fixed...), part.varying[:0], reuse.Resize(part.buckets, n)
		for _, col := range s.varying {
			values := b.room.Take(n)
			for i, at := range order {
				values[i] = col.values[at]
			}
			part.varying = append(part.varying, cells{col.column, values})
		}
		part.moments = reuse.Resize(part.moments, n)
		for i, at := range order {
			part.buckets[i], part.moments[i] = s.buckets[at], s.moments[at]
		}
		c.caller = Caller(s.callers[order[0]])
		b.callersUsed.add(c.caller)
		part.settle()
		b.addClass(c, part, b.few(part))
	}
}

// byCaller yields the places of each caller's spans, in order of callers.
func (j *joiner) byCaller(callers []uint32) iter.Seq[[]uint32] {
	numbers, g := j.numberCallers(callers)
	next, order, sum := j.room.Take(g.size()), j.room.Take(len(callers)), uint32(0)
	lists := make([][]uint32, g.size())
	for number, n := range g.counts {
		next[number], lists[number], sum = sum, order[sum:sum+n], sum+n
	}
	for at, number := range numbers {
		order[next[number]] = uint32(at)
		next[number]++
	}
	slices.SortFunc(lists, func(x, y []uint32) int { return cmp.Compare(callers[x[0]], callers[y[0]]) })
	return slices.Values(lists)
}

// settle moves the columns that do not vary after all to those that are fixed.
func (s *spans) settle() {
	s.varying = slices.DeleteFunc(s.varying, func(col cells) bool {
		same := constant(col.values)
		if same && col.values[0] != absent {
			at := len(s.fixed)
			for at > 0 && s.fixed[at-1].column > col.column {
				at--
			}
			s.fixed = slices.Insert(s.fixed, at, fixed{col.column, col.values[0]})
		}
		return same
	})
}

func constant(values []uint32) bool {
	return !slices.ContainsFunc(values, func(v uint32) bool { return v != values[0] })
}

// few returns the group of the columns with up to gatedValues values, which has no counts if their combinations are many.
// A column with more values, such as an id, is split off first.
func (b *builder) few(s *spans) group {
	var few uint64
	for k, col := range s.varying {
		few |= uint64(bit(b.hasFew(col))) << k
	}
	if few == 0 || !b.joint {
		return group{columns: few}
	}
	return b.group(b.t, s.varying, few, b.limit(len(s.buckets)))
}

func (b *builder) hasFew(col cells) bool {
	return col.column < bundles || len(b.t.columns[col.column].values) <= gatedValues+1 || b.t.columns[col.column].specific
}

// hasFewHere reports whether a column has few values in one class, however many it has in its service. A statement is such,
// if the service also records the commands to its cache. The values must recur across traces, unlike a user's id in a quiet window.
func (b *builder) hasFewHere(col cells, traces int) bool {
	return b.distinct([][]uint32{col.values}, min(gatedValues, max(traces/2, 2))).size() > 0
}

func (b *builder) followsCaller(s *spans, few group) bool {
	n := len(s.callers)
	if len(s.varying) == 0 || !b.joint || constant(s.callers) {
		return false
	}
	limit := b.limit(n) - leastTuples
	whole := few.size() > 0 && few.size() <= limit
	numbers, callers := b.numberCallers(s.callers)
	if whole {
		if with := b.distinct(append(chosen(nil, s.varying, few.columns), s.callers), limit); with.size() > 0 && with.size() < few.size()*callers.size() {
			return true
		}
	}
	if callers.size() > mostCallers {
		return false
	}
	if slices.ContainsFunc(s.varying, func(col cells) bool {
		return (b.hasFew(col) || b.hasFewHere(col, s.traces)) && b.goesWithCaller(col, numbers, callers.counts, s.traces)
	}) {
		return true
	}
	// The spans of one trace share their caller and much else, which proves nothing.
	sample := b.sample(numbers)
	return n >= 4*leastTested && s.traces >= len(sample)/2 && slices.ContainsFunc(s.varying[:min(len(s.varying), mostTested)], func(col cells) bool {
		return b.dependence(b.sample(col.values), sample, len(b.t.columns[col.column].values), callers.size()) > 0.02
	})
}

// numberCallers returns a number for each span's caller, in order of first use, and a group that has only the spans of each.
func (j *joiner) numberCallers(callers []uint32) (numbers []uint32, _ group) {
	var recent [16]struct{ caller, number uint32 } // by hash; the number is plus one
	numbers, counts := j.room.Take(len(callers)), j.ofCaller[:0]
	j.seen.Reset(min(len(callers), 8))
	for i, caller := range callers {
		last := &recent[caller*0x9e3779b1>>28]
		if last.caller != caller || last.number == 0 {
			last.caller, last.number = caller, j.seen.Add(uint64(caller), uint32(len(counts)+1))
			counts = reuse.Extend(counts, int(last.number))
		}
		numbers[i] = last.number - 1
		counts[last.number-1]++
	}
	j.ofCaller = counts
	return numbers, group{counts: counts}
}

// goesWithCaller reports whether a column has only a few pairs of a value and a caller, and lacks others that chance would have made.
// It looks at all spans, so it holds however few they are, and for a rare caller. ofCaller has each caller's spans.
func (b *builder) goesWithCaller(col cells, callers, ofCaller []uint32, traces int) bool {
	n := len(callers)
	pairs := b.pairs(col.values, callers, len(b.t.columns[col.column].values), len(ofCaller), min(n, 2*(len(b.t.columns[col.column].values)+len(ofCaller))))
	if pairs.size() == 0 {
		return false
	}
	ofValue, once := b.room.Zeroed(pairs.size()), 0
	b.seen.Reset(pairs.size())
	for i, first := range pairs.firsts {
		ofValue[b.seen.Add(uint64(col.values[first]), uint32(b.seen.Len()+1))-1] += pairs.counts[i]
		once += bit(pairs.counts[i] == 1)
	}
	invented := float64(n) // the spans that would get a pair that never came, if the two were dealt apart
	for _, first := range pairs.firsts {
		invented -= float64(ofValue[b.seen.Find(uint64(col.values[first]))-1]) * float64(ofCaller[callers[first]]) / float64(n)
	}
	// About as many would by chance as there are pairs that came once. Few spans cannot rule that out, but then one side decides the other.
	decides := pairs.size() == max(b.seen.Len(), len(ofCaller)) && once < n
	return decides || (invented-float64(once))*float64(traces)/float64(n) > 2+2*math.Sqrt(float64(once))+float64(pairs.size())*float64(n-traces)/float64(n)
}

// addClass adds a class to the table.
func (b *builder) addClass(c Class, s *spans, few group) {
	c.fixed = b.fixed.Clone(s.fixed)
	b.lostDependencies = b.lostDependencies || !b.joint && len(s.varying) > 1
	groups := b.factorize(b.groups[:0], s, few)
	c.factors, c.varies = b.factors.Take(len(groups)), len(groups) > 0
	for i, g := range groups {
		c.factors[i] = b.factor(s.varying, g)
		if wanted := b.periods.periodsOf(&c, c.factors[i].columns); wanted != 0 && b.joint {
			b.countByPeriod(&c.factors[i], s, g.columns, wanted)
		} else if wanted != 0 {
			b.lostDependencies = true
		}
	}
	b.band(&c, s)
	b.classes = append(b.classes, c)
}

// factorize appends the groups of a class's columns, in order: one if their combinations are few,
// and else it joins those that depend on each other most.
func (b *builder) factorize(groups []group, s *spans, few group) []group {
	cols, n := s.varying, len(s.buckets)
	all := uint64(1)<<len(cols) - 1
	if few.columns != all && b.joint && (few.size() > 0 || few.columns == 0) {
		if whole := b.group(b.t, cols, all, b.limit(n)); whole.size() > 0 {
			few = whole
		}
	}
	for k := range cols {
		if few.size() == 0 || few.columns>>k&1 == 0 {
			groups = append(groups, b.group(b.t, cols, 1<<k, n))
		} else if bits.TrailingZeros64(few.columns) == k {
			groups = append(groups, few)
		}
	}
	if few.size() > 0 || !b.joint {
		return groups
	}
	var room [32]link
	for _, l := range b.links(room[:0], s, groups) {
		x := slices.IndexFunc(groups, func(g group) bool { return g.columns>>l.a&1 == 1 })
		y := slices.IndexFunc(groups, func(g group) bool { return g.columns>>l.b&1 == 1 })
		if x == y {
			continue
		}
		larger := max(groups[x].size(), groups[y].size())
		if g := b.group(b.t, cols, groups[x].columns|groups[y].columns, max(b.limit(n)/2, larger+larger/4)); g.size() > 0 {
			groups[min(x, y)] = g
			groups = slices.Delete(groups, max(x, y), max(x, y)+1)
		}
	}
	return groups
}

// link is two of a class's columns that depend on each other.
type link struct {
	a, b     int
	strength float64
}

// links appends a class's links, the strongest first, given each column's group.
func (b *builder) links(links []link, s *spans, singles []group) []link {
	cols, n := s.varying[:min(len(s.varying), mostTested)], len(s.buckets)
	var samples [mostTested][]uint32
	sample := func(k int) []uint32 {
		if samples[k] == nil {
			samples[k] = b.sample(cols[k].values)
		}
		return samples[k]
	}
	for y := range cols {
		for x := range y {
			tie, strength := &b.ties[cols[y].column][cols[x].column], 0.0
			if n >= alwaysTested || n >= leastTested && tie.votes == 0 && (tie.dependent || tie.clear < clearTests) {
				strength = b.dependence(sample(x), sample(y), len(b.t.columns[cols[x].column].values), len(b.t.columns[cols[y].column].values))
				tie.clear, tie.dependent = min(tie.clear+1, clearTests), tie.dependent || strength > 0
			}
			if size := singles[x].size(); strength > 0 && tie.votes == 0 && n >= 4*leastTested && 2*size < s.traces {
				tie.votes = uint32(b.group(b.t, cols, 1<<x|1<<y, size).size())
			}
			if tie.votes > 0 {
				strength = 1
			}
			if strength > 0 {
				links = append(links, link{x, y, strength})
			}
		}
	}
	slices.SortStableFunc(links, func(x, y link) int { return cmp.Compare(y.strength, x.strength) })
	return links
}

// factor makes a group's tuples.
func (b *builder) factor(cols []cells, g group) factor {
	columns := b.columns.Take(bits.OnesCount64(g.columns))[:0]
	for set := g.columns; set != 0; set &= set - 1 {
		columns = append(columns, cols[bits.TrailingZeros64(set)].column)
	}
	return b.counter.factor(b.t, &b.counts, columns, cols, g)
}

// factor makes the tuples of a group of some columns, in some memory.
func (c *counter) factor(t *Table, memory *reuse.Slab[uint32], numbers []int, cols []cells, g group) factor {
	width := len(numbers)
	f := factor{columns: numbers, counts: memory.Clone(g.counts), values: memory.Take(g.size() * width)}
	if g.firsts == nil {
		shift := 0
		for j, column := range slices.Backward(f.columns) {
			size := t.columns[column].bits()
			for tuple, key := range g.keys {
				f.values[tuple*width+j] = key >> shift & (1<<size - 1)
			}
			shift += size
		}
		return f
	}
	var room [maxColumns][]uint32
	columns, order := chosen(room[:0], cols, g.columns), c.room.Take(g.size())
	for i := range order {
		order[i] = uint32(i)
	}
	slices.SortFunc(order, func(x, y uint32) int {
		for _, values := range columns {
			if order := int(values[g.firsts[x]]) - int(values[g.firsts[y]]); order != 0 {
				return order
			}
		}
		return 0
	})
	for tuple, i := range order {
		f.counts[tuple] = g.counts[i]
		for j, values := range columns {
			f.values[tuple*width+j] = values[g.firsts[i]]
		}
	}
	return f
}
