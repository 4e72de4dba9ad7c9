package legacy

import (
	"math/bits"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/group"
	"tracefold/internal/model/shared"
)

// Versions 4 to 6 of the model have "traits" after each group. Like shared values they say where a value changes in a tree,
// but they are hashes without their keys, so it takes the model's tables of values to convert them.
// The hashes come in "families", each of one key or of one service's resources.

var (
	colFamilies = entropy.NewColumn("traits/families", 6)
	colValue    = entropy.NewColumn("traits/values", 3*24)
	colNewValue = entropy.NewColumn("traits/hashes", 1)
)

// Keys has the pairs and the resources of a model's tables, by the low 32 bits of their hashes.
type Keys struct {
	ofPairs   map[shared.Value]shared.Key
	resources map[serviceResource]bool
}

type serviceResource struct {
	service uint64
	hash    shared.Value
}

// NewKeys returns empty Keys.
func NewKeys() Keys { return Keys{map[shared.Value]shared.Key{}, map[serviceResource]bool{}} }

// Add adds a pair or a resource of a service. Of two keys with one hash it keeps the greater, so that the order of calls does not matter.
func (k Keys) Add(service uint64, key shared.Key, hash uint64) {
	if v := shared.ValueOf(hash); key == shared.Resources {
		k.resources[serviceResource{service, v}] = true
	} else {
		k.ofPairs[v] = max(key, k.ofPairs[v])
	}
}

// TraitReader reads the traits of one chunk, and converts them to shared values.
type TraitReader struct {
	r          *entropy.Reader
	keys       Keys
	service    func(row uint32) uint64
	dictionary *shared.Dictionary
	numbers    map[listed]uint32
	lineages   map[[3]uint32]*lineage // by operation, status and whether it is a top
	families   []family
	paths      []*lineage   // of the group at hand
	sites      []group.Site // of the block at hand
	coarseDurationReader
	standReader
}

// listed is a value in one of the dictionary's lists.
type listed struct {
	list  *[]shared.Value
	value shared.Value
}

// lineage is what is known of an operation's spans.
type lineage struct {
	slots []slot
	miss  [2]uint16 // how far off the two guesses at a coarse duration have lately been, in 16ths
}

// slot is a family whose value an operation's spans have changed, and for how many spans it has not, up to 2.
type slot struct{ family, idle int }

type family struct {
	traits []trait
	key    int // the number of its last known key in the dictionary, or -1
	kind   familyKind
}

// familyKind is what a family's values have shown it to be. A resource of one pair has that pair's hash, so a value may be either.
type familyKind uint8

const (
	undecided familyKind = iota
	ofEither
	ofKey
	ofResources
)

type trait struct {
	hash   shared.Value
	key    int    // its number in the dictionary, or -1 if it has none
	number uint32 // among the values of that key
	// Its number among the resources of a service, which counts from 1.
	resource uint32
	service  uint64
}

// NewTraitReader returns a reader for the chunk that r has just begun. service tells the services of rows apart.
func NewTraitReader(r *entropy.Reader, keys Keys, service func(row uint32) uint64) *TraitReader {
	return &TraitReader{r: r, keys: keys, service: service, dictionary: shared.NewDictionary(), numbers: map[listed]uint32{}, lineages: map[[3]uint32]*lineage{}}
}

// Read reads what follows a group, and gives the group its Shared and Dictionary, and its blocks their CoarseDurations.
func (t *TraitReader) Read(g *group.Group) error {
	if !t.r.Bool(colFamilies) {
		return t.r.Err()
	}
	graded := t.r.Bool(colFamilies.In(1))
	t.readFamilies(g)
	g.Dictionary = t.dictionary
	for i := 0; i < len(g.Blocks) && t.r.Err() == nil; i++ {
		b := &g.Blocks[i]
		t.sites = g.Sites(t.sites, b)
		if g.Shared = append(g.Shared, t.readChanges(g)); graded && b.Times == nil {
			t.readCoarseDurations(g, b)
			t.skipStands(g, b)
		}
	}
	return t.r.Err()
}

// readFamilies reads those that are new to the operations of the group's paths.
func (t *TraitReader) readFamilies(g *group.Group) {
	const mostFamilies = 128
	t.paths = reuse.Resize(t.paths, len(g.Paths))
	for i, p := range g.Paths {
		key := [3]uint32{p.Operation, uint32(p.Status), uint32(min(i, 1))}
		if t.paths[i] = t.lineages[key]; t.paths[i] == nil {
			t.paths[i] = new(lineage)
			t.lineages[key] = t.paths[i]
		}
	}
	for n, path := t.r.Count(colFamilies.In(2)), 0; n > 0 && t.r.Err() == nil; n-- {
		step := t.r.Below(colFamilies.In(3), len(g.Paths)-path)
		number := -1
		if len(t.families) > 0 {
			number += t.r.Below(colFamilies.In(4+bit(step == 0)), len(t.families)+1)
		}
		if number < 0 {
			number, t.families = len(t.families), append(t.families, family{key: -1})
		}
		path += step
		if t.paths[path].slots = append(t.paths[path].slots, slot{family: number}); len(t.paths[path].slots) > mostFamilies {
			t.r.Fail("a bad family of traits")
		}
	}
}

// readChanges reads a symbol for each slot of each site: 0 for no change, 1 for a value that is new to its family, or 2 plus the value's place there.
func (t *TraitReader) readChanges(g *group.Group) (all shared.Numbered) {
	var numbers [shared.MaxKeys]uint32
	last := 0
	for place := 0; place < len(t.sites) && t.r.Err() == nil; place++ {
		var changed uint64
		path := t.sites[place].Path
		for i := range t.paths[path].slots {
			s := &t.paths[path].slots[i]
			f := &t.families[s.family]
			symbol := t.r.Below(colValue.In(3*min(halfLog2(len(f.traits)), 23)+s.idle), len(f.traits)+2)
			if symbol == 0 {
				s.idle = min(s.idle+1, 2)
				continue
			}
			if s.idle = 0; symbol == 1 {
				t.add(f, shared.ValueOf(t.r.Bits(colNewValue, 32)))
				symbol = len(f.traits) + 1
			}
			v := &f.traits[symbol-2]
			if f.kind != ofKey && t.isResource(f, v, t.service(g.Paths[path].Row)) {
				numbers[0], changed = v.resource, changed|1
			}
			if f.kind != ofResources && v.key > 0 {
				numbers[v.key], changed = v.number, changed|1<<v.key
			}
		}
		if changed != 0 {
			all, last = all.Append(place-last, changed, &numbers), place
		}
	}
	return all
}

// add adds a value to a family. No table has one that was trimmed, so that takes the key of the family's others.
// It must not be left out, or its spans would seem to share the value of a span above them.
func (t *TraitReader) add(f *family, hash shared.Value) {
	if key, ok := t.keys.ofPairs[hash]; ok && f.kind != ofResources {
		f.key = t.dictionary.Number(key)
	}
	v := trait{hash: hash, key: f.key}
	if v.key > 0 {
		v.number = t.number(&t.dictionary.Values[v.key], hash)
	}
	f.traits = append(f.traits, v)
}

// isResource reports whether a value may be the resource of a span of some service. If so, it gives the value its number there.
func (t *TraitReader) isResource(f *family, v *trait, service uint64) bool {
	if v.service == service+1 {
		return true
	}
	if f.kind != ofResources {
		_, pair := t.keys.ofPairs[v.hash]
		switch resource := t.keys.resources[serviceResource{service, v.hash}]; {
		case pair && resource:
			f.kind = ofEither
		case pair:
			f.kind = ofKey
		case resource:
			f.kind = ofResources
		}
	}
	if f.kind == undecided || f.kind == ofKey {
		return false
	}
	v.resource, v.service = t.number(t.dictionary.Of(service), shared.ResourceOf(uint64(v.hash))), service+1
	return true
}

func (t *TraitReader) number(list *[]shared.Value, v shared.Value) uint32 {
	n, ok := t.numbers[listed{list, v}]
	if !ok {
		n, *list = uint32(len(*list)), append(*list, v)
		t.numbers[listed{list, v}] = n
	}
	return n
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
