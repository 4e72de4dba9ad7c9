package values

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

var (
	colRows    = entropy.NewColumn("values/rows", 8)
	colWindows = entropy.NewColumn("values/rows", 5)
	colBands   = entropy.NewColumn("values/bands", 32)
	colWords   = entropy.NewColumn("values/words", 4)
	colKeys    = entropy.NewColumn("values/keys", 8)
	colBundles = entropy.NewColumn("values/bundles", 4)
	colWeights = entropy.NewColumn("values/weights", 2)
	colCauses  = entropy.NewColumn("values/causes", 6)
	colForms   = entropy.NewColumn("values/forms", 8+formContexts*maxColumns)
	colGuesses = entropy.NewColumn("values/guesses", 4*maxColumns)
	colSteps   = entropy.NewColumn("values/steps", maxColumns)
	colCounts  = entropy.NewColumn("values/counts", 64)
	colPeriods = entropy.NewColumn("values/periods", 16)
	colQuotas  = entropy.NewColumn("values/quotas", 64)
)

// coder writes or reads, so that each part of the format is described once. Each of its
// methods takes what is to be written, and returns that or what was read.
type coder struct {
	stream
	other stream // the block of derived counts, or the body while that is at hand
	t     *Table
	// trees is set while the body is read, and the derived counts are written.
	trees  *treeReader
	forest Trees
	words  *Words // when reading

	arena *arena

	lastDerived uint64 // a bit for each column that was derived in the last class that had it

	states []columnState
	sets   []uint64 // of columns, in order of first use
	last   int      // the place there of the last class's
	shares []share  // a stack of lists
}

// stream has one of these.
type stream struct {
	w *entropy.Writer
	r *entropy.Reader
}

func (s stream) err() error {
	if s.r == nil {
		return nil
	}
	return s.r.Err()
}

// columnState is what is known of a column while classes are coded.
type columnState struct {
	below   []uint64 // by value: the weights of those before it, and then of all
	forks   []fork   // by their middles, as they are needed; the first leads to the top one
	guesses []uint32 // by the value of its given column: its last value with that, plus one
	known   uint32   // its value in the tuples at hand, plus one
	fixed   uint32   // the last that a class had
	form    int      // likewise
}

func (c *coder) ok() bool { return c.err() == nil && c.other.err() == nil }

func (c *coder) below(col entropy.Column, v, limit int) int {
	if c.r != nil {
		return c.r.Below(col, limit)
	}
	c.w.Uint(col, uint64(v))
	return v
}

func (c *coder) count(col entropy.Column, n int) int {
	if c.r != nil {
		return c.r.Count(col)
	}
	c.w.Count(col, n)
	return n
}

func (c *coder) flag(col entropy.Column, v bool) bool {
	if c.r != nil {
		return c.r.Bool(col)
	}
	c.w.Bool(col, v)
	return v
}

// near codes a number from least to most by how far it is from a guess.
func (c *coder) near(col entropy.Column, v, guess, least, most int64) int64 {
	if c.r == nil {
		c.w.Int(col, v-guess)
	} else if v = guess + c.r.Int(col); v < least || v > most {
		c.r.Fail("a number of values that is out of range")
		return least
	}
	return v
}

// each codes the length of a list, and calls fn for each element. A reader's are zero at first.
func each[T any](c *coder, col entropy.Column, list *[]T, fn func(i int, v *T)) {
	n := c.count(col, len(*list))
	if c.r != nil {
		const trusted = 1 << 12 // as a damaged block may say any number
		*list = slices.Grow(*list, min(n, trusted))
	}
	for i := 0; i < n && c.ok(); i++ {
		if c.r != nil {
			*list = append(*list, *new(T))
		}
		fn(i, &(*list)[i])
	}
}

func (t *Table) encode() (p parts) {
	c := &coder{t: t, arena: new(arena)}
	p.layout = entropy.Block(func(w *entropy.Writer) { c.w = w; c.layout(&t.Layout) })
	p.derived = entropy.Block(func(derived *entropy.Writer) {
		p.body = entropy.Block(func(w *entropy.Writer) { c.w, c.other.w = w, derived; c.body() })
	})
	if t.plain {
		p.derived = nil
	}
	return p
}

// read reads one part of a block.
func (c *coder) read(part []byte, usage entropy.Usage, fn func()) error {
	c.r = entropy.Borrow(part)
	defer c.r.Release()
	c.r.Measure(usage)
	fn()
	return cmp.Or(c.err(), c.other.err())
}

func (c *coder) decode(p parts, usage entropy.Usage) error {
	t, a := c.t, c.arena
	t.classes, t.order = a.classes[:0], a.order[:0]
	err := c.read(p.layout, usage, func() { c.layout(&t.Layout) })
	a.classes, a.order = t.classes, t.order
	if err == nil {
		err = c.read(p.pairs, usage, c.readWords)
	}
	if err == nil {
		err = c.read(p.body, usage, c.body)
	}
	return err
}

// Halves cuts a block that Encode made after its layout.
func Halves(block []byte) (layout, body []byte) {
	in := codec.NewReader(block)
	in.Bytes()
	return block[:len(block)-in.Len()], in.Peek()
}

// DecodeLayout reads the small first half of a block.
func DecodeLayout(block []byte, d Dialect) (*Layout, error) {
	c, in := &coder{t: d.emptyTable(block), arena: new(arena)}, codec.NewReader(block)
	if c.t.partial {
		return &c.t.Layout, nil
	}
	return &c.t.Layout, cmp.Or(c.read(in.Bytes(), nil, func() { c.layout(&c.t.Layout) }), in.Err())
}

// Decode reads a block. usage may be nil.
func Decode(block []byte, d Dialect, words *Words, usage entropy.Usage) (*Table, error) {
	return (*Room)(nil).Decode(block, d, words, usage)
}

// Decode reads a block into a table that is valid until the Room is used again.
func (r *Room) Decode(block []byte, d Dialect, words *Words, usage entropy.Usage) (*Table, error) {
	c := &coder{t: d.emptyTable(block), words: words, arena: r.begin()}
	if c.t.partial {
		return c.t, nil
	}
	p, err := partsOf(block, !d.Plain)
	if err != nil || p.leftOut {
		return nil, cmp.Or(err, ErrLeftOut)
	}
	if !d.Plain {
		c.other.r = entropy.Borrow(p.derived)
		defer c.other.r.Release()
	}
	if err := c.decode(p, usage); err != nil {
		return nil, err
	}
	if d.DoubtedResources {
		c.t.doubtResources()
	}
	return c.t, nil
}

// describe adds the hashes of each column and its values.
func (t *Table) describe(a *arena) {
	for i := range t.columns {
		col := &t.columns[i]
		col.hash, col.hashes, col.only = uint64(i), listOf(a, &a.words, len(col.values)), listOf(a, &a.pairs, len(col.values))
		for v, places := range col.values {
			if len(places) == 1 {
				col.only[v] = t.pairs[places[0]]
			}
			for _, p := range places {
				if col.hashes[v] += t.pairs[p].Hash; i >= bundles {
					col.hash, col.key = t.pairs[p].KeyHash, shared.KeyOf(t.pairs[p].KeyHash)
				}
			}
		}
		col.hash = stitch.Mix(col.hash)
		col.ratios = [2]float64{ratioOf(col.hash), ratioOf(stitch.Mix(col.hash))}
	}
}

// prepare adds all that assigning needs.
func (t *Table) prepare(a *arena) {
	t.describe(a)
	t.numberShared(new(reuse.Numbers))
	for _, places := range t.columns[resourceColumn].values {
		var pairs []*span.Pair
		for _, p := range places {
			pairs = append(pairs, t.pairs[p])
		}
		sort.SliceStable(pairs, func(x, y int) bool { return pairs[x].Key < pairs[y].Key })
		t.resources = append(t.resources, span.NewResource(pairs))
	}
}

const maxRows = 1 << 30

func (c *coder) layout(l *Layout) {
	l.partial = c.flag(colRows, l.partial)
	last := Class{row: -1}
	var edge, home int64
	if l.byWindow {
		home = c.near(colWindows, l.busiestWindow(), 0, math.MinInt64, math.MaxInt64)
	}
	each(c, colRows, &l.classes, func(_ int, class *Class) {
		class.row = last.row + c.below(colRows.In(1+bit(last.status == span.StatusError)), class.row-last.row, maxRows-last.row)
		class.status = span.Status(c.below(colRows.In(3+bit(class.row == last.row)), int(class.status), 3))
		if again := class.row == last.row && class.status == last.status; l.byWindow && again {
			class.window = c.near(colWindows.In(1+bit(last.caller != 0)+2*bit(last.caller == 0 && last.window < home)), class.window, last.window, math.MinInt64, math.MaxInt64)
		} else if l.byWindow {
			class.window = c.near(colWindows.In(4), class.window, home, math.MinInt64, math.MaxInt64)
		}
		if c.flag(colRows.In(5+bit(last.caller != 0)), class.caller != 0) {
			if c.r != nil {
				class.caller = Caller(c.r.Bits(colRows, 32))
			} else {
				c.w.Bits(colRows, uint64(class.caller), 32)
			}
		}
		if c.r != nil && (class.row < 0 || class.compare(&last) <= 0) {
			c.r.Fail("classes that are out of order")
		}
		room, n := math.MaxInt32, len(class.bands)
		if n = 1 + c.below(colBands.In(bit(class.status == span.StatusError)), n-1, MaxBands); c.r != nil {
			class.bands = c.arena.bands.Zeroed(n)
		}
		for j := range class.bands {
			b, before := &class.bands[j], band{}
			if j == 1 {
				edge = c.near(colBands.In(2), int64(b.from), edge, 1, buckets)
				b.from = uint16(edge)
			}
			if j > 0 {
				before = class.bands[j-1]
			}
			if j > 1 {
				b.from = before.from + 1 + uint16(c.below(colBands.In(3+bit(before.from%(1<<scale) == 0)), int(b.from-before.from-1), buckets-int(before.from)))
			}
			context := 5 + bit(class.status == span.StatusError) + 2*bit(n > 1)
			if j > 0 {
				context = 9 + 2*bits.Len32(before.n) + bit(j+1 == n)
			}
			b.n = 1 + uint32(c.below(colBands.In(context), int(b.n-1), room))
			room -= int(b.n)
		}
		class.varies = class.spans() > 1 && c.flag(colRows.In(7), class.varies)
		class.before, l.allBands = l.allBands, l.allBands+n
		last, l.order = *class, append(l.order, orderOf(class.row, class.status))
	})
}

// busiestWindow returns the window that most classes are likely to be of: that of the class with the most spans.
func (l *Layout) busiestWindow() (window int64) {
	var most uint32
	for i := range l.classes {
		if n := l.classes[i].spans(); n > most {
			window, most = l.classes[i].window, n
		}
	}
	return window
}

// writeWords writes the places of a table's pairs among the slot's words.
func writeWords(w *entropy.Writer, words []string, places map[string]int) {
	w.Count(colWords, len(words))
	last, context := -1, 1
	for _, word := range words {
		step := places[word] - last - 1
		w.Int(colWords.In(context), int64(step))
		last, context = places[word], 1+bit(step == 0)
	}
}

func (c *coder) readWords() {
	words := c.words
	last, context := int64(-1), 1
	each(c, colWords, &c.t.pairs, func(_ int, p **span.Pair) {
		at := c.near(colWords.In(context), 0, last+1, 0, int64(words.Len())-1)
		if last, context = at, 1+bit(at == last+1); c.ok() {
			if *p = words.Pair(int(at)); *p == nil {
				c.r.Fail("an attribute's word")
			}
		}
	})
}

func (c *coder) body() {
	t := c.t
	c.keys()
	for i := 0; i < bundles && c.ok(); i++ {
		c.bundles(&t.columns[i])
	}
	each(c, colCauses, &t.causes, c.cause)
	if c.ok() {
		t.markCauses()
		c.weights()
	}
	if c.r != nil && c.ok() {
		if !c.arena.lent {
			t.prepare(c.arena)
		}
		if c.trees != nil {
			c.trees.begin(t, c.arena, c.forest.Sets)
		}
	}
	for i := 0; i < len(t.classes) && c.ok(); i++ {
		c.class(i)
	}
}

func (c *coder) keys() {
	t, first := c.t, uint32(0)
	for len(t.columns) < bundles {
		t.columns = append(t.columns, column{values: [][]uint32{absent: nil}, given: len(t.columns)})
	}
	each(c, colKeys, &t.keys, func(_ int, k *tableKey) {
		k.first, k.end = first, first+1+uint32(c.below(colKeys.In(1), int(k.end-first-1), len(t.pairs)-int(first)))
		first, k.short = k.end, c.flag(colKeys.In(2), k.short)
		if kind := c.below(colKeys.In(3), min(k.column, bundles), bundles+bit(c.r == nil || len(t.columns) < maxColumns)); c.r != nil {
			if k.column = kind; kind == bundles && c.ok() {
				t.addColumn(k)
			}
		}
	})
	if c.r != nil && int(first) != len(t.pairs) {
		c.r.Fail("values without a key")
	}
	for i := range t.columns {
		col := &t.columns[i]
		col.specific = c.flag(colKeys.In(4), col.specific)
		col.doubtful = !t.plain && c.flag(colKeys.In(6), col.doubtful)
		col.given = i - c.below(colKeys.In(5), i-col.given, i+1)
	}
}

// bundles codes each value of a column by how its pairs differ from those of the one before.
func (c *coder) bundles(col *column) {
	values, before := col.values[1:], []uint32(nil)
	each(c, colBundles, &values, func(_ int, pairs *[]uint32) {
		each(c, colBundles.In(1), pairs, func(j int, p *uint32) {
			var guess int64
			if j < len(before) {
				guess = int64(before[j])
			} else if j > 0 {
				guess = int64((*pairs)[j-1])
			}
			*p = uint32(c.near(colBundles.In(2+bit(j < len(before))), int64(*p), guess, 0, int64(len(c.t.pairs))-1))
		})
		before = *pairs
	})
	col.values = append(col.values[:1], values...)
}

func (c *coder) cause(i int, x *cause) {
	var last int64
	each(c, colCauses, &x.pairs, func(j int, p *uint32) {
		last = c.near(colCauses.In(1+bit(j > 0)), int64(*p), last, last, int64(len(c.t.pairs))-1)
		*p = uint32(last)
	})
	if c.r != nil && (i >= maxCauses || len(x.pairs) == 0) {
		c.r.Fail("a cause")
	}
	if !c.t.plain {
		x.tails[0] = uint16(c.below(colCauses.In(4), int(x.tails[0]), buckets))
		x.tails[1] = x.tails[0] + uint16(c.below(colCauses.In(5), int(x.tails[1]-x.tails[0]), buckets-int(x.tails[0])))
	}
	x.evidence = uint64(c.below(colCauses.In(1), int(min(x.evidence, math.MaxInt32-1)), math.MaxInt32))
	x.slowdown, last = c.near(colCauses.In(1), x.slowdown, 0, -maxSlowdown, maxSlowdown), 0
	each(c, colCauses, &x.durations, func(j int, b *band) {
		last = c.near(colCauses.In(1+bit(j > 0)), int64(b.from), last+1, last, buckets-1)
		b.from, b.n = uint16(last), 1+uint32(c.below(colCauses.In(1+2*bit(j > 0)), int(b.n-1), math.MaxInt32))
	})
}

// weights codes about how often each value comes, in quarters of an octave. Counts are coded against those.
func (c *coder) weights() {
	t, a := c.t, c.arena
	c.states = make([]columnState, len(t.columns))
	uses := make([][]uint64, len(t.columns))
	for i, col := range t.columns {
		uses[i] = listOf(a, &a.words, len(col.values))
	}
	for i := 0; i < len(t.classes) && c.w != nil; i++ {
		for _, f := range t.classes[i].factors {
			for tuple, n := range f.counts {
				for j, v := range f.tuple(tuple) {
					uses[f.columns[j]][v] += uint64(n)
				}
			}
		}
	}
	for i, col := range t.columns {
		s := &c.states[i]
		s.below, s.guesses = listOf(a, &a.words, len(col.values)+1)[:1], listOf(a, &a.counts, len(t.columns[col.given].values))
		s.forks = listOf(a, &a.forks, len(col.values))
		weighted, level := c.flag(colWeights, slices.Max(uses[i]) > 2), int64(0)
		for _, n := range uses[i] {
			if weighted {
				level = c.near(colWeights.In(1), levelOf(n), level, 0, 4*33)
			}
			s.below = append(s.below, s.below[len(s.below)-1]+[]uint64{9, 11, 13, 15}[level%4]<<(level/4))
		}
	}
}

// levelOf returns a number's octave and its next two bits. It leaves out bits that are mostly chance, and 0 is far below 1.
func levelOf(n uint64) int64 {
	if n == 0 {
		return 0
	}
	octave := min(bits.Len64(n)-1, 30)
	quarter := n << 2 >> octave & 3
	if octave < 6 {
		quarter &= 2
	}
	return int64(4*(octave+2)) + int64(quarter)
}

// The forms of a column in a class. The next is to join the first factor, and so on.
const (
	formFixed = iota
	formOwn
	formJoin
	formContexts = 12
)

func (c *coder) class(number int) {
	class := &c.t.classes[number]
	var forms [maxColumns]uint8
	var values [maxColumns]uint32
	var set uint64
	for _, f := range class.fixed {
		set, values[f.column] = set|1<<f.column, f.value
	}
	for i, f := range class.factors {
		for j, column := range f.columns {
			set, forms[column] = set|1<<column, uint8(formOwn+bit(j > 0)*(1+i))
		}
	}
	n, factors := class.spans(), 0
	// A class's size, and whether its first columns were joined, say much about the rest.
	context := min((bits.Len32(n)-1)/2, 3) * 3
	if set = c.set(set); c.r != nil {
		c.arena.beginClass(class)
	}
	if c.derivedColumns(class, set); c.trees != nil && class.derived != 0 {
		if all := c.forest.Occupants; number < len(all) && (len(all[number]) == int(n) || !class.varies && len(all[number]) > 0) {
			c.trees.turnTo(all[number])
		} else {
			c.r.Fail("a class whose spans are not all in trees")
		}
	}
	for ; set != 0 && c.ok(); set &= set - 1 {
		column := bits.TrailingZeros64(set)
		s, form := &c.states[column], formFixed
		if class.varies {
			form = c.below(colForms.In(8+formContexts*column+context), int(forms[column]), formJoin+factors)
		}
		switch {
		case form == formFixed:
			if class.derived>>column&1 == 1 {
				s.known = 1 + c.derivedValue(column, values[column])
			} else {
				s.known = 1 + c.fixedValue(column, values[column])
			}
			if c.r != nil {
				class.fixed = append(class.fixed, fixed{column, s.known - 1})
			}
		case form == formOwn:
			if factors, context = factors+1, context-context%3+1+bit(factors > 0); c.r != nil {
				c.arena.addFactor(class, column)
			}
		case c.r != nil:
			class.factors[form-formJoin].columns = append(class.factors[form-formJoin].columns, column)
		}
	}
	if c.r != nil {
		if c.arena.keepClass(class); class.varies != (factors > 0) {
			c.r.Fail("a class without factors")
		}
	}
	for i := 0; i < factors && c.ok(); i++ {
		f := &class.factors[i]
		if c.r != nil {
			c.arena.beginFactor(f)
		}
		c.factor(class, f, n)
		if c.r != nil && c.ok() {
			c.arena.keepFactor(c.t, f, n)
		}
		if len(f.subsets) > 1 && len(class.bands) > 1 {
			c.quotas(class, f)
		}
	}
	for i := range c.states {
		c.states[i].known = 0
	}
}

// set codes which columns a class has: those of an earlier class, or new ones.
func (c *coder) set(set uint64) uint64 {
	at := slices.Index(c.sets, set)
	if len(c.sets) == 0 || !c.flag(colForms, at == c.last) {
		if c.last = c.below(colForms.In(1), at+1, len(c.sets)+1) - 1; c.last < 0 {
			var read uint64
			for column := range c.t.columns {
				read |= uint64(bit(c.flag(colForms.In(2), set>>column&1 == 1))) << column
			}
			const mostSets = 256
			c.sets = append(c.sets[:min(len(c.sets), mostSets-1)], read)
			c.last = len(c.sets) - 1
		}
	}
	return c.sets[c.last]
}

// guess returns where a column's last value is kept for the value of its given column, or nil if that is unknown.
func (c *coder) guess(column int) *uint32 {
	if given := c.t.columns[column].given; given != column && c.states[given].known > 0 {
		return &c.states[column].guesses[c.states[given].known-1]
	}
	return nil
}

func (c *coder) fixedValue(column int, v uint32) uint32 {
	s, col := &c.states[column], &c.t.columns[column]
	guess := c.guess(column)
	switch {
	case len(col.values) == 2:
		v = 1
	case guess != nil && *guess > 0 && c.flag(colGuesses.In(4*column), v == *guess-1):
		v = *guess - 1
	case s.fixed > 0 && c.flag(colGuesses.In(4*column+1+s.form), v == s.fixed):
		v, s.form = s.fixed, 1
	case col.specific:
		v, s.form = uint32(c.near(colSteps.In(column), int64(v), int64(s.fixed)+1, 0, int64(len(col.values))-1)), 0
	default:
		c.shares = append(c.shares, share{v, 1})
		top := len(c.shares) - 1
		c.splitAll(s, top, 1)
		v, c.shares = c.shares[len(c.shares)-1].value, c.shares[:top]
		s.form = 0
	}
	if s.fixed = v; guess != nil {
		*guess = v + 1
	}
	return v
}

// tuples codes the n spans of a factor that have the same values in its first columns.
// A writer's are the tuples from one place up to another.
func (c *coder) tuples(f *factor, depth, from, to int, n uint32) {
	if depth == len(f.columns) {
		if c.r != nil {
			for _, column := range f.columns {
				f.values = append(f.values, c.states[column].known-1)
			}
			f.counts = append(f.counts, n)
		}
		return
	}
	column := f.columns[depth]
	s, guess, width, top := &c.states[column], c.guess(column), len(f.columns), len(c.shares)
	for tuple := from; tuple < to; tuple++ {
		if value := f.values[tuple*width+depth]; tuple == from || value != c.shares[len(c.shares)-1].value {
			c.shares = append(c.shares, share{value, 0})
		}
		c.shares[len(c.shares)-1].spans += f.counts[tuple]
	}
	if guess != nil && *guess > 0 && c.flag(colGuesses.In(4*column+3), len(c.shares) == top+1 && c.shares[top].value == *guess-1) {
		c.shares = append(c.shares[:top], share{*guess - 1, n})
	} else {
		c.splitAll(s, top, n)
	}
	for i, end := top, len(c.shares); i < end && c.ok(); i++ {
		has, first := c.shares[i], from
		if s.known = has.value + 1; guess != nil {
			*guess = s.known
		}
		if c.r != nil || depth+1 < width {
			for from < to && f.values[from*width+depth] == has.value {
				from++
			}
			c.tuples(f, depth+1, first, from, has.spans)
		}
	}
	s.known, c.shares = 0, c.shares[:top]
}

// quotas codes each subset's spans in each band, but for the last subset and band, which have the rest.
func (c *coder) quotas(class *Class, f *factor) {
	if c.r != nil {
		f.quotas = c.arena.counts.Zeroed(len(class.bands) * len(f.subsets))
	}
	left, all := reuse.Resize(make([]uint32, 0, 32), len(f.subsets)), class.spans()
	for p := range left {
		left[p] = f.subsets[p].spans
	}
	for i, b := range class.bands {
		room, others := b.n, all
		for p := range left {
			// It has what the later subsets cannot fill, and no more than it has left.
			others -= left[p]
			least, most := room-min(room, others), min(room, left[p])
			q := &f.band(i)[p]
			if k := *q; least == most {
				*q = least
			} else if context := 4*min(i, 2) + 2*bit(p > 0); c.flag(colQuotas.In(48+context), k == most) {
				*q = most
			} else if most-least == 1 || c.flag(colQuotas.In(49+context), k == least) {
				*q = least
			} else if *q = least + 1; most-least > 2 {
				*q += c.part(colQuotas, k-least-1, most-least-2, oddsOf(uint64(left[p]), uint64(left[p]+others)))
			}
			room, left[p] = room-*q, left[p]-*q
		}
		all -= b.n
	}
}
