package group

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/trait"
)

const gradeDoubts = 14

var (
	colTraits   = entropy.NewColumn("traits/families", 6)
	colValue    = entropy.NewColumn("traits/values", 3*24)
	colNewValue = entropy.NewColumn("traits/hashes", 1)
	colGrade    = entropy.NewColumn("traits/grades", 8*gradeDoubts)
)

// mostFamilies is how many the spans of one operation may change in a chunk. Guesses get none past the first half.
const mostFamilies = 128

// traitCoder codes changes and grades. Each operation has the families that its spans have changed in the chunk, and each span has a symbol for each of those.
type traitCoder struct {
	lineages []lineage       // by precedent, twice: under a parent, and as a top
	families [][]trait.Value // in order of first use, like their values
	// When writing: the places there, plus one.
	familyNumbers, valueNumbers reuse.Numbers

	// Of the group at hand.
	offers  []offered
	sites   []Site
	decks   []gradeDeck // by path
	stock   []gradeCount
	least   []uint16       // by path: the first bucket of its cell
	leads   []int16        // by site: by how much its grade is above its cell's median
	elders  []elderSibling // by site
	usual   []usualStand   // by path
	changes []trait.Change
	stands  reuse.Slab[Stand]
	grades  reuse.Slab[uint16]
}

// lineage is what is known of an operation's spans.
type lineage struct {
	slots []familySlot
	miss  [2]uint16 // how far off the two guesses at a grade have lately been, in 16ths
}

type familySlot struct {
	family trait.Family // when writing
	sure   bool         // likewise: it has had a change that was no guess
	number uint32
	idle   uint8 // for how many spans it has not changed, up to 2
}

// offered is a family that is new to the lineage of a path.
type offered struct {
	path   int32
	family trait.Family
}

// gradeDeck is the grades that a cell has left.
type gradeDeck struct {
	left   []gradeCount
	median int
}

type gradeCount struct {
	grade uint16
	spans uint32
}

func (t *traitCoder) reset() {
	t.lineages, t.families = t.lineages[:0], t.families[:0]
	t.familyNumbers.Reset(0)
	t.valueNumbers.Reset(0)
}

func (c *Coder) lineage(path int32) *lineage {
	return &c.traits.lineages[2*int(c.states[path].precedent)+boolInt(path == 0)]
}

// Traits codes the changes, grades and stands of the group that was coded last, which follow it in a model of version 4 or later.
func (c *Coder) Traits() error {
	g, t := c.g, &c.traits
	if c.bool(colTraits, g.Changes != nil) {
		graded := c.bool(colTraits.In(1), g.Blocks[0].CoarseDurations != nil)
		if t.lineages = reuse.Extend(t.lineages, 2*len(c.precedents)); c.reading() {
			g.Changes, t.changes = make([][]trait.Change, len(g.Blocks)), t.changes[:0]
			t.grades.Reset()
			t.stands.Reset()
		}
		c.newFamilies()
		for i := 0; i < len(g.Blocks) && !c.failed(); i++ {
			t.sites = g.Sites(t.sites, &g.Blocks[i])
			if c.changes(&g.Changes[i]); graded && g.Blocks[i].Times != nil {
				c.deriveGrades(&g.Blocks[i])
			} else if graded {
				c.grades(&g.Blocks[i])
				c.stands(&g.Blocks[i])
			}
		}
	}
	if c.reading() {
		return c.r.Err()
	}
	return nil
}

// findOffers lists the families that are new to the group's lineages, in order of path.
func (c *Coder) findOffers() {
	t := &c.traits
	for i, changes := range c.g.Changes {
		t.sites = c.g.Sites(t.sites, &c.g.Blocks[i])
		for _, change := range changes {
			path := t.sites[change.Place].Path
			if l := c.lineage(path); len(l.slots) < mostFamilies>>boolInt(change.Guessed) && !slices.ContainsFunc(l.slots, func(s familySlot) bool { return s.family == change.Family }) {
				l.slots, t.offers = append(l.slots, familySlot{family: change.Family}), append(t.offers, offered{path, change.Family})
			}
		}
	}
	for _, o := range t.offers { // they are added again as a reader adds them
		l := c.lineage(o.path)
		l.slots = l.slots[:len(l.slots)-1]
	}
	slices.SortStableFunc(t.offers, func(a, b offered) int { return cmp.Compare(a.path, b.path) })
}

func (c *Coder) newFamilies() {
	t := &c.traits
	if t.offers = t.offers[:0]; !c.reading() {
		c.findOffers()
	}
	var o offered
	for i, n, last := 0, c.count(colTraits.In(2), len(t.offers)), 0; i < n && !c.failed(); i++ {
		number := 0
		if !c.reading() {
			o = t.offers[i]
			number = int(t.familyNumbers.Add(uint64(o.family), uint32(len(t.families))+1)) % (len(t.families) + 1)
		}
		step := c.below(colTraits.In(3), int(o.path)-last, len(c.g.Paths)-last+1)
		if number = c.below(colTraits.In(4+boolInt(step == 0)), number, len(t.families)+1); number == 0 {
			t.families = append(t.families, nil)
			number = len(t.families)
		}
		if last += step; c.check(last < len(c.g.Paths) && len(c.lineage(int32(last)).slots) < mostFamilies, "a bad family of traits") {
			l := c.lineage(int32(last))
			l.slots = append(l.slots, familySlot{family: o.family, number: uint32(number - 1)})
		}
	}
}

// changes codes those of the block at hand. A symbol is 0 for none, 1 for a value that is new to its family, or 2 plus the value's place there.
func (c *Coder) changes(all *[]trait.Change) {
	t, rest, first := &c.traits, *all, len(c.traits.changes)
	for place, site := range t.sites {
		n := 0
		for n < len(rest) && rest[n].Place == uint32(place) {
			n++
		}
		own, slots := rest[:n], c.lineage(site.Path).slots
		rest = rest[n:]
		for i := range slots {
			s, symbol, value := &slots[i], 0, trait.Value(0)
			values, before, guessed := &t.families[s.number], c.written(), !s.sure
			if at := slices.IndexFunc(own, func(c trait.Change) bool { return c.Family == s.family }); at >= 0 {
				next := uint32(len(*values)) + 1
				value, guessed, s.sure = own[at].Value, own[at].Guessed, s.sure || !own[at].Guessed
				symbol = 1 + int(t.valueNumbers.Add(uint64(s.number)<<32|uint64(value), next)%next)
			}
			switch symbol = c.below(colValue.In(3*min(halfLog2(uint32(len(*values))), 23)+int(s.idle)), symbol, len(*values)+2); {
			case symbol == 0:
				s.idle = min(s.idle+1, 2)
			case symbol > 1:
				value = (*values)[symbol-2]
			case c.reading():
				value = trait.ValueOf(c.r.Bits(colNewValue, 32))
			default:
				c.w.Bits(colNewValue, uint64(value), 32)
			}
			if c.ExtraBytes += boolInt(guessed) * (c.written() - before); symbol == 0 {
				continue
			}
			if s.idle = 0; symbol == 1 {
				*values = append(*values, value)
			}
			if c.reading() {
				t.changes = append(t.changes, trait.Change{Place: uint32(place), Value: value})
			}
		}
		if c.failed() {
			return
		}
	}
	if c.reading() {
		*all = t.changes[first:]
	}
}

// grades codes each span's as one of those that its cell has left. The guess is the cell's median, or as far from that as its parent is from its own.
// For a top, the top before it stands for the parent.
func (c *Coder) grades(b *Block) {
	t := &c.traits
	if c.stackGrades(b); c.reading() {
		b.CoarseDurations = t.grades.Take(len(t.sites))
	}
	t.leads = reuse.Zeroed(t.leads, len(t.sites))
	top := 0
	for i, site := range t.sites {
		deck, above, at := &t.decks[site.Path], i-int(site.Up), 0
		if site.Up == 0 {
			above, top = top, i
		}
		find := func(grade int) (at int) {
			for at < len(deck.left)-1 && int(deck.left[at].grade) < grade {
				at++
			}
			return at
		}
		if !c.check(len(deck.left) > 0, "a span without a grade") {
			return
		}
		if n := len(deck.left); n > 1 {
			miss, guesses := &c.lineage(site.Path).miss, [2]int{find(deck.median), find(deck.median + int(t.leads[above]))}
			if !c.reading() {
				at = find(int(b.CoarseDurations[i]))
			}
			better := boolInt(miss[1] < miss[0])
			context := min(halfLog2(uint32(n))-2, 7)*gradeDoubts + min(halfLog2(uint32(miss[better])/2), gradeDoubts-1)
			at = c.around(colGrade.In(context), at, guesses[better], n)
			for k, guess := range guesses {
				miss[k] += uint16(2*max(at-guess, guess-at)) - (miss[k]+7)/8
			}
		}
		b.CoarseDurations[i], t.leads[i] = deck.left[at].grade, int16(int(deck.left[at].grade)-deck.median)
		if deck.left[at].spans--; deck.left[at].spans == 0 {
			deck.left = slices.Delete(deck.left, at, at+1)
		}
	}
}

// deriveGrades gives a reader those of a timed block, whose Times say more than grades and stands do.
func (c *Coder) deriveGrades(b *Block) {
	if t := &c.traits; c.reading() && !c.failed() {
		b.CoarseDurations, t.least = t.grades.Take(len(t.sites)), reuse.Resize(t.least, len(c.g.Paths))
		for _, cell := range b.Cells {
			t.least[cell.Path] = cell.Bins[0].Bucket
		}
		for i, site := range t.sites {
			b.CoarseDurations[i] = c.g.Grade(site.Path, b.Times[i].Bucket, t.least[site.Path])
		}
	}
}

// stackGrades gives each cell of a block its deck.
func (c *Coder) stackGrades(b *Block) {
	t := &c.traits
	t.decks, t.stock = reuse.Resize(t.decks, len(c.g.Paths)), t.stock[:0]
	for _, cell := range b.Cells {
		deck, below := gradeDeck{left: room(&t.stock, len(cell.Bins))}, uint32(0)
		for _, bin := range cell.Bins {
			grade := c.g.Grade(cell.Path, bin.Bucket, cell.Bins[0].Bucket)
			if n := len(deck.left); n == 0 || deck.left[n-1].grade != grade {
				deck.left = append(deck.left, gradeCount{grade: grade})
			}
			if deck.left[len(deck.left)-1].spans += bin.Count; 2*below < cell.Count {
				deck.median = int(grade)
			}
			below += bin.Count
		}
		deck.left = take(&t.stock, len(deck.left))
		t.decks[cell.Path] = deck
	}
}

// around codes a number under n by its distance from a guess, to either side while there are both.
func (s stream) around(c entropy.Column, v, guess, n int) int {
	near, code := min(guess, n-1-guess), max(v-guess, guess-v)
	if code <= near {
		code = 2*code - boolInt(v < guess)
	} else {
		code += near
	}
	switch code = s.below(c, code, n); {
	case code <= 2*near:
		return guess + (code+1)/2*(1-2*(code&1))
	case guess == near:
		return code
	}
	return n - 1 - code
}
