package attrs

import (
	"cmp"
	"math/bits"
	"slices"

	"tracefold/internal/model/entropy"
	"tracefold/internal/model/text"
)

// keyContexts is how many keys of a table learn their own odds.
const keyContexts = 24

var (
	colClasses   = entropy.NewColumn("attributes/classes", 5)
	colKeys      = entropy.NewColumn("attributes/keys", 5)
	colWords     = entropy.NewColumn("attributes/word numbers", 4)
	colResources = entropy.NewColumn("attributes/resources", 17)
	colForms     = entropy.NewColumn("attributes/pile forms", 8*numForms)
	colFixed     = entropy.NewColumn("attributes/fixed values", keyContexts+1)
	colValues    = entropy.NewColumn("attributes/pile values", 10)
	colCounts    = entropy.NewColumn("attributes/pile counts", 16)
	colRules     = entropy.NewColumn("attributes/rules", 3)
	colOdds      = entropy.NewColumn("attributes/cause odds", 3)
	colCauses    = entropy.NewColumn("attributes/causes", 35)
)

// The forms of a class's pile.
const (
	formAbsent = iota // no span has the key
	formShared
	formFixed  // all spans have one value
	formRepeat // the same one as in the last class that has a fixed value
	formOwn
	numForms
)

// forms predicts a class's form from the class before and from the key before.
type forms struct {
	last    uint64
	fixed   uint32
	present []bool // by class: whether it has the key before
}

func (f *forms) column(c int, class *class) entropy.Column {
	context := 2*int(f.last) + int(class.status)
	context *= 4
	if f.present[c+1] {
		context++
	}
	if f.present[c] {
		context += 2
	}
	return colForms.In(context)
}

// walk calls fn for each class. fn codes the class's form and returns it.
func (f *forms) walk(t *Table, fn func(c int, col entropy.Column) uint64) {
	if f.present == nil {
		f.present = make([]bool, len(t.classes)+1)
	}
	f.last, f.fixed = formAbsent, absent
	present := make([]bool, len(t.classes)+1)
	for c := range t.classes {
		f.last = fn(c, f.column(c, &t.classes[c]))
		present[c+1] = f.last != formAbsent
	}
	f.present = present
}

// smallDomain is the most values for which a fixed value is written as it is, and not as a step.
const smallDomain = 16

// encoder writes the blocks of tables that share one list of words.
type encoder struct {
	w      *entropy.Writer
	words  []string // sorted
	usages map[string]*usage
	price  float64 // of the words of the table at hand
}

// usage is a word's place in the list, how many tables use it, and what each pays for it.
type usage struct {
	place, users int
	price        float64
}

func newEncoder(tables []*Table) *encoder {
	e := &encoder{w: entropy.NewWriter(), usages: map[string]*usage{}}
	use := func(d *domain) {
		for _, word := range d.words[min(1, len(d.words)):] {
			u := e.usages[word]
			if u == nil {
				u = new(usage)
				e.usages[word] = u
				e.words = append(e.words, word)
			}
			u.users++
		}
	}
	for _, t := range tables {
		for m := range t.members {
			use(&t.members[m])
		}
		for k := range t.keys {
			use(&t.keys[k].domain)
		}
	}
	slices.Sort(e.words)
	// A word's share of the compressed list goes by what it does not have in common with the one before.
	usages := make([]*usage, len(e.words))
	var plain float64
	for i, word := range e.words {
		u := e.usages[word]
		usages[i], u.place, u.price = u, i, float64(2+len(word))
		if i > 0 {
			u.price -= float64(text.Shared(e.words[i-1], word))
		}
		plain += u.price
	}
	scale := float64(len(text.Append(nil, e.words))) / plain
	for _, u := range usages {
		u.price *= scale / float64(u.users)
	}
	return e
}

// encode returns a table's block, and its bytes with its share of the words.
func (e *encoder) encode(t *Table) (block []byte, price int) {
	e.price = 0
	if len(t.keys) == 0 {
		return nil, 0
	}
	w := e.w
	w.Count(colClasses, len(t.classes))
	previous := class{classID: classID{op: -1}}
	for _, c := range t.classes {
		w.Uint(colClasses.In(1), uint64(c.op-previous.op))
		w.Bool(colClasses.In(2), c.status == 1)
		w.Uint(colClasses.In(3+int(c.status)), uint64(c.count-1))
		previous = c
	}
	w.Count(colKeys, len(t.members))
	for m := range t.members {
		e.domain(&t.members[m])
	}
	w.Count(colResources, len(t.resources)-1)
	for v := 1; v < len(t.resources); v++ {
		for m, value := range t.resources[v] {
			w.Int(colResources.In(1+m), int64(value)-int64(t.resources[v-1][m]))
		}
	}
	w.Count(colKeys, len(t.keys)-1)
	var f forms
	for k := range t.keys {
		if k != resourceKey {
			e.domain(&t.keys[k].domain)
		}
		e.piles(t, k, &f)
		e.dependencies(t, k)
	}
	block = w.Finish(nil)
	return block, len(block) + int(e.price)
}

func (e *encoder) domain(d *domain) {
	e.w.Count(colWords, len(d.words)-1)
	next, context := 0, 1
	for _, word := range d.words[1:] {
		// While rungs are priced, a remainder may not be among the words.
		u := cmp.Or(e.usages[word], &usage{price: 4})
		at := max(u.place, next)
		e.price += u.price
		e.w.Uint(colWords.In(context), uint64(at-next))
		next, context = at+1, 2+min(at-next, 1)
	}
	if d.other() != absent {
		e.w.Uint(colKeys.In(1), uint64(d.distinct))
	}
}

func (e *encoder) piles(t *Table, k int, f *forms) {
	key := &t.keys[k]
	f.walk(t, func(c int, col entropy.Column) uint64 {
		p := key.own(c)
		var form uint64
		switch {
		case len(p) == 0:
			form = formShared
		case len(p) > 1:
			form = formOwn
		case p[0].value == absent:
			form = formAbsent
		case p[0].value == f.fixed:
			form = formRepeat
		default:
			form = formFixed
		}
		e.w.Uint(col, form)
		switch {
		case form == formOwn:
			e.pile(p, t.classes[c].count, key.size)
		case form != formFixed:
		case key.size <= smallDomain:
			e.w.Uint(colFixed.In(k), uint64(p[0].value-1))
		default:
			e.w.Int(colFixed.In(keyContexts), int64(p[0].value)-int64(f.fixed))
		}
		if form == formFixed {
			f.fixed = p[0].value
		}
		return form
	})
	for _, p := range key.shared {
		if len(p) > 0 {
			e.pile(p, p.total(), key.size)
		}
	}
}

// gapContext and countContext are the sizes that the next card's gap and count are likely to have.
func gapContext(size int, next uint32, cards int) entropy.Column {
	return colValues.In(1 + bits.Len(uint(4*max(size-int(next)-cards, 0)/cards)))
}

func countContext(previous, total uint32, cards int) entropy.Column {
	mean := total / uint32(cards)
	if previous > 0 {
		mean = (mean + previous) / 2
	}
	return colCounts.In(bits.Len32(mean) - 1)
}

// pile writes a pile whose total the reader knows.
func (e *encoder) pile(p pile, total uint32, size int) {
	e.w.Uint(colValues, uint64(len(p)-1))
	var next, previous uint32
	for i, c := range p {
		e.w.Uint(gapContext(size, next, len(p)-i), uint64(c.value-next))
		if i < len(p)-1 {
			e.w.Uint(countContext(previous, total, len(p)-i), uint64(c.n-1))
		}
		next = c.value + 1
		previous = c.n
		total -= c.n
	}
}

func (e *encoder) dependencies(t *Table, k int) {
	w, key := e.w, &t.keys[k]
	for _, level := range key.follow {
		w.Uint(colKeys.In(2), uint64(level))
	}
	w.Bool(colKeys.In(3), key.rules != nil)
	if key.rules != nil {
		w.Uint(colRules, uint64(key.given))
		for _, p := range key.rules {
			w.Count(colRules, len(p))
			var next uint32
			for _, c := range p {
				w.Uint(colRules.In(1), uint64(c.value-next))
				w.Uint(colRules.In(2), uint64(c.n-1))
				next = c.value + 1
			}
		}
	}
	w.Uint(colKeys.In(4), uint64(len(key.causes)))
	for _, c := range key.causes {
		if k == resourceKey {
			w.Uint(colCauses, uint64(c.member))
		}
		w.Count(colCauses, len(c.values))
		var value uint32
		for _, v := range c.values {
			w.Uint(colCauses.In(34), uint64(v-value-1))
			value = v
		}
		w.Int(colCauses, c.slowdown)
		w.Uint(colCauses, c.evidence)
		w.Count(colCauses, len(c.quotas))
		var next uint16
		var last [4]quota
		for _, q := range c.quotas {
			w.Uint(colCauses.In(1), uint64(q.cell-next))
			n, rest := quotaColumns(last[q.cell%4])
			w.Uint(n, uint64(q.n-1))
			w.Uint(rest, uint64(q.of-q.n))
			w.Int(colOdds, int64(q.lean()-last[q.cell%4].lean()))
			next, last[q.cell%4] = q.cell+1, q
		}
		for class, tilt := range c.tilts {
			if len(t.pile(key, class)) > 1 {
				w.Int(colOdds.In(1+int(t.classes[class].status)), int64(tilt))
			}
		}
	}
}

// evenSteps is about evenOdds in steps. It uses whole numbers, so that every CPU agrees.
func (q *quota) evenSteps() int {
	steps := func(n uint64) int {
		n <<= 2
		return 4*bits.Len64(n) + int(n>>(bits.Len64(n)-3)&3)
	}
	return steps(4*uint64(q.n)) - steps(4*uint64(q.of-q.n)+1)
}

// lean is how far a quota's odds are from even, which changes little from cell to cell.
func (q *quota) lean() int {
	if q.n == 0 {
		return 0
	}
	return int(q.odds) - q.evenSteps()
}

// quotaColumns returns the columns of a quota's two counts, given the last quota with the same two bits.
func quotaColumns(last quota) (n, rest entropy.Column) {
	return colCauses.In(2 + min(bits.Len32(last.n), 15)), colCauses.In(18 + min(bits.Len32(last.of-last.n), 15))
}
