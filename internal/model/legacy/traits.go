package legacy

import (
	"math/bits"
	"slices"

	"tracefold/internal/model/entropy"
	"tracefold/internal/model/group"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/tree"
)

// Version 4 of the model kept "traits" after each group: hashes of shared values, without their keys. So it takes the
// model's tables to convert them. Each span also had its duration to 9%, which is kept, and its place against its
// parent, called a "stand", which is passed over.

const coarseDurationDoubts = 14

var (
	colFamilies       = entropy.NewColumn("traits/families", 6)
	colValue          = entropy.NewColumn("traits/values", 3*24)
	colNewValue       = entropy.NewColumn("traits/hashes", 1)
	colCoarseDuration = entropy.NewColumn("traits/grades", 8*coarseDurationDoubts)
	colStand          = entropy.NewColumn("traits/stands", 4*tree.Places*tree.Places)
	colRank           = entropy.NewColumn("traits/stands", 8)
	colDetail         = entropy.NewColumn("traits/stands", tree.Places+8)
)

// Reader reads those of one chunk.
type Reader struct {
	r          *entropy.Reader
	keys       map[shared.Value]shared.Key
	dictionary *shared.Dictionary
	numbers    map[listed]uint32
	lineages   map[[3]uint32]*lineage // by operation, status and whether it is a top
	families   [][]shared.Value       // the values of a key, or the resources of a service
	paths      []*lineage             // of the group at hand
	sites      []group.Site           // of the block at hand
}

type listed struct {
	list  *[]shared.Value
	value shared.Value
}

// lineage is what is known of an operation's spans.
type lineage struct {
	slots []slot
	miss  [2]uint16 // how far off the two guesses at a coarse duration have lately been, in 16ths
}

type slot struct{ family, idle int }

// NewReader returns a reader for the chunk that r has just begun. keys has the key of each pair and resource
// of the model, by the low 32 bits of its hash. Any other value is left out.
func NewReader(r *entropy.Reader, keys map[shared.Value]shared.Key) *Reader {
	return &Reader{r: r, keys: keys, dictionary: shared.NewDictionary(), numbers: map[listed]uint32{}, lineages: map[[3]uint32]*lineage{}}
}

// Read reads what follows a group, and gives it its Shared, Dictionary and Coarse durations.
func (t *Reader) Read(g *group.Group, service func(row uint32) uint64) error {
	if !t.r.Bool(colFamilies) {
		return t.r.Err()
	}
	graded := t.r.Bool(colFamilies.In(1))
	t.readFamilies(g)
	g.Dictionary = t.dictionary
	for i := 0; i < len(g.Blocks) && t.r.Err() == nil; i++ {
		t.sites = g.Sites(t.sites, &g.Blocks[i])
		if g.Shared = append(g.Shared, t.readChanges(g, service)); graded {
			t.readCoarseDurations(g, &g.Blocks[i])
			t.skipStands(g, &g.Blocks[i])
		}
	}
	return t.r.Err()
}

func (t *Reader) readFamilies(g *group.Group) {
	const mostFamilies = 64
	t.paths = t.paths[:0]
	for i, p := range g.Paths {
		key := [3]uint32{p.Operation, uint32(p.Status), uint32(min(i, 1))}
		if t.lineages[key] == nil {
			t.lineages[key] = new(lineage)
		}
		t.paths = append(t.paths, t.lineages[key])
	}
	for n, path := t.r.Count(colFamilies.In(2)), 0; n > 0 && t.r.Err() == nil; n-- {
		step := t.r.Below(colFamilies.In(3), len(g.Paths)-path)
		family := -1
		if len(t.families) > 0 {
			family += t.r.Below(colFamilies.In(4+bit(step == 0)), len(t.families)+1)
		}
		if family < 0 {
			family, t.families = len(t.families), append(t.families, nil)
		}
		path += step
		if t.paths[path].slots = append(t.paths[path].slots, slot{family: family}); len(t.paths[path].slots) > mostFamilies {
			t.r.Fail("a bad family of traits")
		}
	}
}

// readChanges reads a symbol for each slot of each site: 0 for no change, 1 for a value that is new to its family, or 2 plus the value's place there.
func (t *Reader) readChanges(g *group.Group, service func(row uint32) uint64) (all shared.Numbered) {
	var numbers [shared.MaxKeys]uint32
	last := 0
	for place, site := range t.sites {
		var changed uint64
		for i := range t.paths[site.Path].slots {
			s := &t.paths[site.Path].slots[i]
			family := &t.families[s.family]
			symbol := t.r.Below(colValue.In(3*min(halfLog2(len(*family)), 23)+s.idle), len(*family)+2)
			if symbol == 0 {
				s.idle = min(s.idle+1, 2)
				continue
			}
			if s.idle = 0; symbol == 1 {
				*family = append(*family, shared.ValueOf(t.r.Bits(colNewValue, 32)))
				symbol = len(*family) + 1
			}
			v := (*family)[symbol-2]
			if key, ok := t.keys[v]; !ok {
				continue
			} else if k := t.dictionary.Number(key); k == 0 {
				numbers[0], changed = t.number(t.dictionary.Of(service(g.Paths[site.Path].Row)), shared.ResourceOf(uint64(v))), changed|1
			} else if k > 0 {
				numbers[k], changed = t.number(&t.dictionary.Values[k], v), changed|1<<k
			}
		}
		if changed != 0 {
			all, last = all.Append(place-last, changed, &numbers), place
		}
	}
	return all
}

func (t *Reader) number(list *[]shared.Value, v shared.Value) uint32 {
	n, ok := t.numbers[listed{list, v}]
	if !ok {
		n, *list = uint32(len(*list)), append(*list, v)
		t.numbers[listed{list, v}] = n
	}
	return n
}

// pool is the coarse durations that a cell has left.
type pool struct {
	left   []group.Bin
	median int
}

func (d *pool) find(coarseDuration int) (at int) {
	for at < len(d.left)-1 && int(d.left[at].Bucket) < coarseDuration {
		at++
	}
	return at
}

// readCoarseDurations reads each span's as one of those that its cell has left. The guess is the cell's median, or as far from that as its parent is from its own.
// For a top, the top before it stands for the parent.
func (t *Reader) readCoarseDurations(g *group.Group, b *group.Block) {
	pools := map[int32]*pool{}
	for _, cell := range b.Cells {
		d, below := new(pool), uint32(0)
		for _, bin := range cell.Bins {
			coarseDuration := g.CoarseDuration(&cell, bin.Bucket)
			if n := len(d.left); n == 0 || d.left[n-1].Bucket != coarseDuration {
				d.left = append(d.left, group.Bin{Bucket: coarseDuration})
			}
			if d.left[len(d.left)-1].Count += bin.Count; 2*below < cell.Count {
				d.median = int(coarseDuration)
			}
			below += bin.Count
		}
		pools[cell.Path] = d
	}
	b.CoarseDurations = make([]uint16, len(t.sites))
	leads, top := make([]int, len(t.sites)), 0
	for i, site := range t.sites {
		d, above, at := pools[site.Path], i-int(site.Up), 0
		if site.Up == 0 {
			above, top = top, i
		}
		if n := len(d.left); n > 1 {
			miss, guesses := &t.paths[site.Path].miss, [2]int{d.find(d.median), d.find(d.median + leads[above])}
			better := bit(miss[1] < miss[0])
			context := min(halfLog2(n)-2, 7)*coarseDurationDoubts + min(halfLog2(int(miss[better])/2), coarseDurationDoubts-1)
			at = group.Around(t.r.Below(colCoarseDuration.In(context), n), guesses[better], n)
			for k, guess := range guesses {
				miss[k] += uint16(2*max(at-guess, guess-at)) - (miss[k]+7)/8
			}
		}
		b.CoarseDurations[i], leads[i] = d.left[at].Bucket, int(d.left[at].Bucket)-d.median
		if d.left[at].Count--; d.left[at].Count == 0 {
			d.left = slices.Delete(d.left, at, at+1)
		}
	}
}

// usualStand is what a cell's counts say of its spans' stands.
type usualStand struct {
	place  tree.Place
	sure   int // from 0 to 3, at which all have it
	spread int // the bits of the range of its Waits
}

func usualStandOf(c *group.Cell) (u usualStand) {
	counts := [tree.Places]uint32{tree.Inside: c.Count * uint32(bit(c.Octaves == nil))}
	for _, o := range c.Octaves {
		for place, n := range o.Places {
			if counts[place] += n; counts[place] > counts[u.place] {
				u.place = tree.Place(place)
			}
		}
	}
	others := uint64(c.Count - counts[u.place])
	u.sure = bit(4*others < uint64(c.Count)) + bit(32*others < uint64(c.Count)) + bit(others == 0)
	if n := len(c.Waits); n > 0 {
		u.spread = bits.Len16(c.Waits[n-1].Bucket - c.Waits[0].Bucket)
	}
	return u
}

// stand is as much of a span's stand, and of its last child's, as the contexts of later ones need.
type stand struct {
	place tree.Place
	child int32 // its path
	moved bool  // some child's rank among its siblings was not as guessed
}

func (t *Reader) skipStands(g *group.Group, b *group.Block) {
	usuals, stands := map[int32]usualStand{}, make([]stand, len(t.sites))
	for i := range b.Cells {
		usuals[b.Cells[i].Path] = usualStandOf(&b.Cells[i])
	}
	for i, site := range t.sites {
		parent, usual := &stands[i-int(site.Up)], usuals[site.Path]
		if site.Up > 0 && g.UsualStarts[t.sites[i-int(site.Up)].Path].Hangs {
			off := t.r.Int(colRank.In(4*bit(site.Up == 1) + 2*bit(parent.child == site.Path) + bit(parent.moved)))
			parent.child, parent.moved = site.Path, parent.moved || off != 0
		}
		place := usual.place
		if usual.sure < 3 {
			place = tree.Place(t.r.Below(colStand.In((usual.sure*tree.Places+int(usual.place))*tree.Places+int(parent.place)), tree.Places))
		}
		switch stands[i].place = place; {
		case place == tree.Beyond && g.UsualStarts[site.Path].Queued:
			if usual.spread > 0 {
				t.r.Uint(colDetail.In(tree.Places + usual.spread - 1))
			}
		case place >= tree.Before || place == tree.Ahead || place == tree.Async:
			t.r.Uint(colDetail.In(int(place)))
		}
	}
}

// halfLog2 is a logarithm with two steps to an octave.
func halfLog2(n int) int {
	length := max(bits.Len(uint(n)), 2)
	return 2*length - 4 + n>>(length-2)
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}
