package group

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
)

var (
	colShares     = entropy.NewColumn("shared/keys", 1)
	colSharedKeys = entropy.NewColumn("shared/keys", 16)
	colNewValue   = entropy.NewColumn("shared/hashes", 1)
	colResource   = entropy.NewColumn("shared/resources", 9*32)
	colValue      = entropy.NewColumn("shared/values", 8*shared.MaxKeys)
)

// The symbols of one key at one span. Any later one is firstKnown plus a value's number.
const (
	unchanged = iota
	asGuessed
	newValue // which follows
	firstKnown
)

// sharedCoder codes the changes of shared values. Each operation has the keys that its spans have
// changed in the chunk, and each of its spans has a symbol for each of those.
type sharedCoder struct {
	*shared.Dictionary
	service  func(row uint32) uint64
	hints    []shared.Hint
	keys     [shared.MaxKeys]sharedKey
	lineages []lineage              // by precedent, three times: in its parent's service, in another, and as a top
	lastNew  [3]uint64              // likewise: the keys that a lineage last gained
	numbers  reuse.Numbers          // when writing: those of the values in long lists, plus one
	recent   [256]uint8             // likewise: the number of the last key with each low byte
	found    [1 << foundBits]uint32 // likewise: where some values last were in their lists, by hash
	dropped  bool
	known    uint64                // when writing: a bit for each key that has had a change which is no guess
	services reuse.Numbers         // in order of first use
	tree     uint32                // counts those of the chunk
	inner    uint64                // a bit for each key that has changed under a top
	visits   [1 << visitBits]visit // by a hash of their names

	// Of the group at hand.
	paths    []*lineage
	hasKeys  []uint8 // by path: 1 if its lineage has any, or it is the top
	sites    []Site
	places   []uint32 // see placesWithKeys
	ends     []int    // of each block's sites
	changed  []uint64 // by path: a bit for each key
	numbered shared.Numbered
}

const visitBits, foundBits = 10, 11

type sharedKey struct {
	treeValues
	given   int      // an earlier key, or 0
	guesses []uint32 // by the number of that one's value: the number of its own that last came with it, plus one
}

// lineage is what is known of an operation's spans.
type lineage struct {
	keys      uint64
	idle      [2]uint64 // the keys that its last span did not change, and those that the one before did not
	service   uint64
	number    uint32 // of its service
	resources *[]shared.Value
	known     uint32 // how many resources it has had since a new one
}

// SetServices says how to find a number that is equal for the rows of one service. EncodeShared and DecodeShared need that.
func (c *Coder) SetServices(service func(row uint32) uint64) { c.shares.service = service }

// SetHints gives an encoder what shared.Survey returned.
func (c *Coder) SetHints(hints []shared.Hint) { c.shares.hints = hints }

func (s *sharedCoder) reset() {
	s.Dictionary, s.lineages, s.lastNew = shared.NewDictionary(), s.lineages[:0], [3]uint64{}
	s.numbers.Reset(s.numbers.Len())
	s.services.Reset(s.services.Len())
	s.tree, s.inner, s.known, s.visits = 0, 0, 0, [len(s.visits)]visit{}
}

// EncodeShared writes the Changes of the group that was encoded last. It reports whether the chunk had room for all their keys.
func (c *Coder) EncodeShared() (whole bool) {
	c.shares.dropped = false
	c.shared()
	return !c.shares.dropped
}

// DecodeShared reads what EncodeShared wrote into the group's Shared and Dictionary. That grows until the chunk ends.
func (c *Coder) DecodeShared() error {
	c.shared()
	return c.R.Err()
}

func (c *Coder) shared() {
	g, s := c.g, &c.shares
	if !c.Bool(colShares, g.Changes != nil) {
		return
	}
	s.sites, s.ends, s.changed = s.sites[:0], s.ends[:0], reuse.Zeroed(s.changed, len(g.Paths))
	known := len(s.Keys)
	if !c.Reading() {
		c.numberKeys()
	}
	c.newKeys(known)
	c.newLineages()
	if s.numbered = s.numbered[:0]; c.Reading() {
		g.Shared, g.Dictionary = make([]shared.Numbered, len(g.Blocks)), s.Dictionary
	}
	for i, from := 0, 0; i < len(g.Blocks) && !c.Failed(); i++ {
		if c.Reading() {
			s.sites, from = g.Sites(s.sites, &g.Blocks[i]), len(s.numbered)
			c.changes(s.sites, nil)
			g.Shared[i] = s.numbered[from:]
		} else {
			c.changes(s.sites[from:s.ends[i]], g.Changes[i])
			from = s.ends[i]
		}
	}
}

// numberKeys replaces the key of each change by its number, and finds those that each path changes. A change without room loses its value.
// Guesses leave half of the numbers to the keys that are known to be shared.
func (c *Coder) numberKeys() {
	g, s := c.g, &c.shares
	for i := 0; len(s.Keys) <= len(s.hints); i++ {
		s.Number(s.hints[i].Key)
	}
	spans := 0
	for i := range g.Blocks {
		spans += int(g.Blocks[i].Spans)
	}
	s.sites = slices.Grow(s.sites, spans)
	for i, changes := range g.Changes {
		from := len(s.sites)
		s.sites = g.appendSites(s.sites, g.Blocks[i].Roots)
		s.ends = append(s.ends, len(s.sites))
		for j := range changes {
			change := &changes[j]
			at := &s.recent[uint8(change.Key)]
			if int(*at) >= len(s.Keys) || s.Keys[*at] != change.Key {
				number := slices.Index(s.Keys, change.Key)
				if !change.Guessed || len(s.Keys) < shared.MaxKeys/2 {
					number = s.Number(change.Key)
				}
				if number < 0 {
					change.Value, s.dropped = 0, s.dropped || !change.Guessed
					continue
				}
				*at = uint8(number)
			}
			change.Key, s.known = shared.Key(*at), s.known|uint64(boolInt(!change.Guessed))<<*at
			s.changed[s.sites[from+int(change.Place)].Path] |= 1 << *at
		}
	}
}

// newKeys codes the keys that the chunk has gained since it had so many.
func (c *Coder) newKeys(known int) {
	s := &c.shares
	for at, end := known, known+c.Below(colSharedKeys, len(s.Keys)-known, shared.MaxKeys-known+1); at < end; at++ {
		if c.Reading() {
			s.Keys, s.Values = append(s.Keys, 0), append(s.Values, nil)
		}
		given := 0
		if at <= len(s.hints) {
			given = slices.Index(s.Keys, s.hints[at-1].Given)
		}
		s.Keys[at] = shared.Key(c.Bits(colSharedKeys, uint64(s.Keys[at]), 32))
		s.keys[at] = sharedKey{treeValues{holding: s.keys[at].holding}, c.Below(colSharedKeys.In(1), given, at), s.keys[at].guesses[:0]}
	}
}

// newLineages gives each path its lineage, and codes the keys that this gains.
func (c *Coder) newLineages() {
	g, s := c.g, &c.shares
	s.lineages, s.paths = reuse.Extend(s.lineages, 3*len(c.precedents)), s.paths[:0]
	for i := 0; i < len(g.Paths); i++ {
		service, kind := s.service(g.Paths[i].Row), 2
		if i > 0 {
			kind = boolInt(s.paths[g.Paths[i].Parent].service != service)
		}
		l := &s.lineages[3*int(c.states[i].precedent)+kind]
		gained := s.changed[i] &^ l.keys
		if kind > 0 && l.keys == 0 && gained != 0 && gained&^s.lastNew[kind] == 0 && gained&1 == s.lastNew[kind]&1 && g.Pieces < 4 {
			gained = s.lastNew[kind] // so few spans lack a change by chance
		}
		if l.service = service; c.Bool(colSharedKeys.In(2+2*kind+boolInt(l.keys == 0)), gained != 0) {
			if c.Bool(colSharedKeys.In(8+kind), gained != s.lastNew[kind]) {
				gained = c.Bits(colSharedKeys, gained, len(s.Keys))
			} else {
				gained = s.lastNew[kind]
			}
			if l.keys == 0 {
				s.lastNew[kind] = gained
			}
			if l.keys |= gained; gained&1 == 1 {
				l.resources, l.number = s.Of(service), s.services.Add(service, uint32(s.services.Len()+1))
			}
			s.inner |= gained * uint64(min(i, 1))
		}
		s.paths = append(s.paths, l)
	}
	s.hasKeys = reuse.Resize(s.hasKeys, len(s.paths))
	for i, l := range s.paths {
		s.hasKeys[i] = uint8(boolInt(i == 0 || l.keys != 0))
	}
}

// placesWithKeys returns those of the tops and of the sites whose lineages have keys. No CPU could guess which come next.
func (s *sharedCoder) placesWithKeys(sites []Site) []uint32 {
	s.places = reuse.Resize(s.places, len(sites)+1)
	places, hasKeys, n := s.places, s.hasKeys, 0
	for place := range sites {
		places[n] = uint32(place)
		n += int(hasKeys[sites[place].Path])
	}
	return places[:n]
}

// changes codes those of one block.
func (c *Coder) changes(sites []Site, rest []shared.Change) {
	s, last := &c.shares, 0
	var values [shared.MaxKeys]shared.Value // all zero between sites
	var numbers [shared.MaxKeys]uint32
	guessed, next := ^s.known*uint64(boolInt(!c.Reading())), 0
	for _, place := range s.placesWithKeys(sites) {
		site, extras := sites[place], guessed // the keys whose bytes are spent on guesses
		for ; next < len(rest) && rest[next].Place <= place; next++ {
			if change := &rest[next]; change.Value != 0 {
				k := change.Key % shared.MaxKeys
				values[k], extras = change.Value, extras|uint64(boolInt(change.Guessed))<<k
			}
		}
		l, changed := s.paths[site.Path], uint64(0)
		if s.tree += uint32(boolInt(site.Up == 0)); l.keys == 0 {
			continue
		}
		for keys := l.keys; keys != 0; keys &= keys - 1 {
			k := bits.TrailingZeros64(keys) % shared.MaxKeys
			idle := int(l.idle[0]>>k&1 + l.idle[1]>>k&1)
			var has bool
			if k == 0 {
				n := len(*l.resources)
				settled := min(int(l.known)/(n+1), 2)
				var symbol int
				symbol, numbers[0] = c.value(colResource.In(9*min(n, 8+halfLog2(uint32(n)))+3*settled+idle), l.resources, l.service<<6, values[0], nil, 0)
				l.known, has = (l.known+1)*uint32(boolInt(symbol != newValue)), symbol != unchanged
			} else {
				var guess *uint32
				if key := &s.keys[k]; changed&^1>>key.given&1 == 1 {
					key.guesses = reuse.Extend(key.guesses, int(numbers[key.given])+1)
					guess = &key.guesses[numbers[key.given]]
				}
				if extras>>k&1 == 1 {
					c.ExtraBytes -= c.W.Len()
				}
				has, numbers[k] = c.keyAt(k, site, int32(place), idle, uint32(changed&1)*(l.number<<12+numbers[0]), values[k], guess)
				if extras>>k&1 == 1 {
					c.ExtraBytes += c.W.Len()
				}
			}
			changed, values[k] = changed|uint64(boolInt(has))<<k, 0
		}
		if l.idle = [2]uint64{l.keys &^ changed, l.idle[0]}; c.Reading() && changed != 0 {
			s.numbered, last = s.numbered.Append(int(place)-last, changed, &numbers), int(place)
		}
	}
}

// value codes one of a list of values, which it extends, or 0 for no change. name is that of the list, with its key's number in the low bits.
// guess may be nil. excluded has a bit for each of the first 64 in the list that it cannot be.
func (c *Coder) value(col entropy.Column, list *[]shared.Value, name uint64, v shared.Value, guess *uint32, excluded uint64) (symbol int, number uint32) {
	n := len(*list)
	if v != 0 {
		at := c.shares.find(*list, name, v)
		if symbol = firstKnown + at - bits.OnesCount64(excluded&(1<<at-1)); at == n {
			symbol = newValue
		} else if guess != nil && *guess == uint32(at+1) {
			symbol = asGuessed
		}
	}
	switch symbol = c.Below(col, symbol, firstKnown+n-bits.OnesCount64(excluded)); symbol {
	case unchanged:
		return unchanged, 0
	case asGuessed:
		if !c.Check(guess != nil && *guess > 0, "a shared value without a guess") {
			return unchanged, 0
		}
		number = *guess - 1
	case newValue:
		size := 32
		if name%shared.MaxKeys == 0 {
			size = shared.ResourceBits
		}
		number, *list = uint32(n), append(*list, shared.Value(c.Bits(colNewValue, uint64(v), size)))
	default:
		for number = uint32(symbol - firstKnown); excluded != 0 && uint32(bits.TrailingZeros64(excluded)) <= number; excluded &= excluded - 1 {
			number++
		}
	}
	if guess != nil {
		*guess = number + 1
	}
	return symbol, number
}

// find returns the place that a value has in a list, or that it is about to get there.
func (s *sharedCoder) find(list []shared.Value, name uint64, v shared.Value) int {
	found := &s.found[(uint64(v)+name)*0x9e3779b97f4a7c15>>(64-foundBits)]
	if int(*found) >= len(list) || list[*found] != v {
		*found = uint32(s.search(list, name, v))
	}
	return int(*found)
}

func (s *sharedCoder) search(list []shared.Value, name uint64, v shared.Value) int {
	const scanned = 12
	at := len(list)
	for i, known := range list[:min(len(list), scanned)] {
		if known == v {
			at = i
		}
	}
	if at < scanned {
		return at
	}
	return int(s.numbers.Add(stitch.Mix(name)+uint64(v), uint32(len(list))+1)) - 1
}
