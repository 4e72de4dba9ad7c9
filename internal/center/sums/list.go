package sums

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

// A list of ends is a head, and then columns in order of key. A step of the joins looks for its keys in hundreds of lists, and
// finds few in most. So it reads the first column, which is about a seventh of the list, and of the rest only the pages that it needs.

var endsFormat = codec.Format{Name: "list of cut calls", Magic: "TFCE", Version: 5, Oldest: 1}

// The sections of a list. The first three have something of each end, and the ends with keys come before those with claims.
const (
	prefixSection = iota // the prefix of its key
	groupSection         // its groupHash
	restSection          // its entry; see layout
	sideSection
	claimSection
	usedSection   // see usedPools
	sampleSection // a few open calls of each pool whose durations vary: the hash of its likeCalls, its answer, and its prefix
	sections
)

const (
	groupBytes  = 4
	sampleBytes = 8 + 4 + stitch.PrefixBytes
	// The head has the length of each section, how many ends have keys, how many of their sides are Loose, and the layout.
	headBytes = 4*(sections+2) + entryFields + codec.Overhead
	pageBytes = 16 << 10
	// manyEnds is the share of a list's ends from which it is read whole.
	manyEnds = 1.0 / 256
)

// listWriter makes a list.
type listWriter struct {
	places              map[string]uint32 // of each side
	sides, claims, used []byte
	samples             []byte
	sampled             map[uint64]int // how many of those each pool has
	keyed, claimed      []entry
	loose               uint32
	scratch             []byte
}

// side returns the place of a side, for entry.side.
func (w *listWriter) side(s *side) uint32 {
	w.scratch = s.append(w.scratch[:0])
	place, ok := w.places[string(w.scratch)]
	if !ok {
		if w.places == nil {
			w.places = map[string]uint32{}
		}
		place = uint32(len(w.sides))
		w.places[string(w.scratch)], w.sides, w.loose = place, codec.AppendBytes(w.sides, w.scratch), w.loose+uint32(flagsOf(s.Loose))
	}
	return place
}

// add adds an end, which has a key unless claim is set.
func (w *listWriter) add(e entry, claim *stitch.Claim) {
	if claim != nil {
		w.claimed, w.claims = append(w.claimed, e), claim.Append(w.claims)
	} else {
		w.keyed = append(w.keyed, e)
	}
}

// sample adds an open call to its pool's samples, unless that has enough. Few are, if they were asked for.
func (w *listWriter) sample(pool uint64, number uint32, prefix uint64) {
	if w.sampled == nil {
		w.sampled = map[uint64]int{}
	}
	if n := w.sampled[pool]; n < poolSample/4 || n < poolSample && number == 0 {
		w.sampled[pool]++
		w.samples = stitch.AppendPrefix(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(w.samples, pool), number), prefix)
	}
}

// copy adds the ends of a list that has no claims.
func (w *listWriter) copy(l *Ends) error {
	if err := cmp.Or(l.expect(l.keyed), l.eachSample(w.sample)); err != nil {
		return err
	}
	first := uint32(len(w.sides))
	w.sides, w.loose = append(w.sides, l.loaded[sideSection]...), w.loose+uint32(l.loose)
	for i := range l.keyed {
		e, err := l.entry(i)
		if err != nil {
			return err
		}
		e.side += first
		w.keyed = append(w.keyed, e)
	}
	return nil
}

// finish returns the list, or nil if it is empty.
func (w *listWriter) finish() []byte {
	slices.SortFunc(w.keyed, func(a, b entry) int {
		if a.key != b.key {
			return cmp.Compare(a.key, b.key)
		}
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.side, b.side), cmp.Compare(a.bucket, b.bucket))
	})
	all := w.keyed
	all = append(all, w.claimed...)
	if len(all) == 0 {
		return nil
	}
	lay, n := layoutFor(all), int64(len(all))
	var head []byte
	size := int64(headBytes)
	for _, bytes := range [sections]int64{n * stitch.PrefixBytes, n * groupBytes, n * lay.bytes(), int64(len(w.sides)), int64(len(w.claims)), int64(len(w.used)), int64(len(w.samples))} {
		head, size = binary.LittleEndian.AppendUint32(head, uint32(bytes)), size+bytes
	}
	head = append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(head, uint32(len(w.keyed))), w.loose), lay[:]...)
	b := endsFormat.Wrap(make([]byte, 0, size+8), head)
	for i := range all {
		b = stitch.AppendPrefix(b, all[i].key.Prefix())
	}
	for i := range all {
		b = binary.LittleEndian.AppendUint32(b, groupHash(all[i].group))
	}
	for i := range all {
		b = lay.append(b, &all[i])
	}
	return append(append(append(append(b, w.sides...), w.claims...), w.used...), w.samples...)
}

// ReadFunc reads part of a file, which has checksums of its own.
type ReadFunc = func(offset, n int64) ([]byte, error)

// InMemory reads a file that is in memory.
func InMemory(b []byte) ReadFunc {
	return func(offset, n int64) ([]byte, error) { return b[offset : offset+n : offset+n], nil }
}

// Ends is an open list: some of the callers or the callees of one model's split calls. The zero value is empty. It is for one goroutine.
type Ends struct {
	Claims []stitch.Claim

	read, readKeys ReadFunc
	// convert, if it is set, makes the whole list again from the file of an earlier release. It then takes the place of read.
	convert      func() ([]byte, error)
	keyed, loose int
	layout       layout
	starts       [sections + 1]int64
	loaded       [sections][]byte // those that were read whole
	pages        map[int64][]byte // of the others
	sides        map[uint32]*side // those that have been decoded
	taken        []uint64         // a bit for each place that takeOnce has returned
}

// openList reads the head of a list. It returns nil if the list is of an earlier version.
func openList(size int64, read ReadFunc) (*Ends, error) {
	l := &Ends{read: read, readKeys: read}
	if size == 0 {
		return l, nil
	}
	wrapped, err := read(0, min(size, headBytes))
	if err != nil || size >= codec.Overhead && codec.VersionOf(wrapped) < endsFormat.Version {
		return nil, err
	}
	head, err := endsFormat.Unwrap(wrapped)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(head)
	l.starts[0] = headBytes
	for s := range sections {
		l.starts[s+1] = l.starts[s] + int64(in.Uint32())
	}
	l.keyed, l.loose = int(in.Uint32()), int(in.Uint32())
	if l.layout = readLayout(in); l.starts[sections] != size || in.Err() != nil {
		return nil, codec.ErrCorrupt
	}
	claims, err := l.section(claimSection)
	for in = codec.NewReader(claims); in.Len() > 0 && in.Err() == nil; {
		l.Claims = append(l.Claims, stitch.ReadClaim(in))
	}
	if n := int64(l.keyed + len(l.Claims)); l.size(prefixSection) != n*stitch.PrefixBytes || l.size(groupSection) != n*groupBytes || l.size(restSection) != n*l.layout.bytes() {
		in.Fail("columns of different lengths")
	}
	return l, cmp.Or(err, in.Err())
}

func (l *Ends) size(section int) int64 { return l.starts[section+1] - l.starts[section] }

// ReadEntriesWith has the list read all but its head and its keys with another function. Every step of the joins needs those, and few need more.
func (l *Ends) ReadEntriesWith(read ReadFunc) { l.read = read }

// section reads all of one.
func (l *Ends) section(s int) (_ []byte, err error) {
	switch {
	case l.loaded[s] != nil || l.size(s) == 0:
	case l.convert != nil:
		err = l.loadConverted()
	case s == prefixSection:
		l.loaded[s], err = l.readKeys(l.starts[s], l.size(s))
	default:
		l.loaded[s], err = l.read(l.starts[s], l.size(s))
	}
	if err != nil {
		l.loaded[s] = nil
	}
	return l.loaded[s], err
}

// release frees what has been read.
func (l *Ends) release() { l.loaded, l.pages, l.sides = [sections][]byte{}, nil, nil }

// expect readies the list for so many calls of end.
func (l *Ends) expect(ends int) error {
	for _, s := range [...]int{prefixSection, restSection, sideSection} {
		if ends > 0 && (s == prefixSection || float64(ends) >= manyEnds*float64(l.keyed)) {
			if _, err := l.section(s); err != nil {
				return err
			}
		}
	}
	return nil
}

// at returns n bytes of a section, or as many as are left of it.
func (l *Ends) at(s int, offset, n int64) (b []byte, err error) {
	if offset >= l.size(s) {
		return nil, codec.ErrCorrupt
	}
	if l.convert != nil {
		if _, err := l.section(s); err != nil {
			return nil, err
		}
	}
	if n = min(n, l.size(s)-offset); l.loaded[s] != nil {
		return l.loaded[s][offset : offset+n], nil
	}
	if l.pages == nil {
		l.pages = map[int64][]byte{}
	}
	for offset += l.starts[s]; int64(len(b)) < n; offset += pageBytes - offset%pageBytes {
		start := offset - offset%pageBytes
		if l.pages[start] == nil {
			if l.pages[start], err = l.read(start, min(pageBytes, l.starts[sections]-start)); err != nil {
				return nil, err
			}
		}
		page := l.pages[start][offset-start:]
		b = append(b, page[:min(n-int64(len(b)), int64(len(page)))]...)
	}
	return b, nil
}

func (l *Ends) entry(i int) (entry, error) {
	size := l.layout.bytes()
	b, err := l.at(restSection, int64(i)*size, size)
	if err != nil {
		return entry{}, err
	}
	return l.layout.read(b, stitch.PrefixAt(l.loaded[prefixSection], i))
}

func (l *Ends) side(place uint32) (*side, error) {
	if s := l.sides[place]; s != nil {
		return s, nil
	}
	b, err := l.at(sideSection, int64(place), binary.MaxVarintLen32)
	if size, n := binary.Uvarint(b); err == nil {
		b, err = l.at(sideSection, int64(place)+int64(max(n, 0)), int64(size))
	}
	if err != nil {
		return nil, err
	}
	if l.sides == nil {
		l.sides = map[uint32]*side{}
	}
	in := codec.NewReader(b)
	l.sides[place] = readSide(in)
	return l.sides[place], in.Err()
}

// ends decodes those at some places.
func (l *Ends) ends(places []int) (ends []end, err error) {
	ends, err = make([]end, len(places)), l.expect(len(places))
	for n := 0; n < len(places) && err == nil; n++ {
		var e entry
		if e, err = l.entry(places[n]); err == nil {
			ends[n] = end{key: e.key, check: e.check, stamp: e.stamp, group: e.group, bucket: e.bucket, number: e.number, at: uint32(places[n])}
			ends[n].side, err = l.side(e.side)
		}
	}
	return ends, err
}

// with returns the places of the ends whose keys have some prefixes.
func (l *Ends) with(keys *keySet) (places []int, _ error) {
	column, err := l.section(prefixSection)
	if err != nil {
		return nil, err
	}
	return keys.in(column[:l.keyed*stitch.PrefixBytes]), nil
}

// takeOnce returns those of some places that no earlier call has.
func (l *Ends) takeOnce(places []int) []int {
	if l.taken == nil && len(places) > 0 {
		l.taken = make([]uint64, l.keyed/64+1)
	}
	return slices.DeleteFunc(places, func(i int) bool {
		word, bit := &l.taken[i/64], uint64(1)<<(i%64)
		taken := *word&bit != 0
		*word |= bit
		return taken
	})
}

// inGroups returns the places of the ends of some groups, by their groupHash. A few others may be among them.
func (l *Ends) inGroups(groups *groupSet) (places []int, _ error) {
	column, err := l.section(groupSection)
	for i := 0; i < len(column); i += groupBytes {
		if groups.has(binary.LittleEndian.Uint32(column[i:])) {
			places = append(places, i/groupBytes)
		}
	}
	return places, err
}

// prefixesFrom appends the prefixes of the keys that came with an answer, or a later one.
func (l *Ends) prefixesFrom(prefixes []uint64, answer uint32) ([]uint64, error) {
	column, err := l.section(prefixSection)
	var rest []byte
	if err == nil && answer > 0 {
		rest, err = l.section(restSection)
	}
	for i := 0; i < l.keyed && err == nil; i++ {
		if answer == 0 || l.layout.number(rest[int64(i)*l.layout.bytes():]) >= answer {
			prefixes = append(prefixes, stitch.PrefixAt(column, i))
		}
	}
	return prefixes, err
}

// groupHash returns that of an end, once inGroups has been called.
func (l *Ends) groupHash(i int) uint32 {
	return binary.LittleEndian.Uint32(l.loaded[groupSection][i*groupBytes:])
}

// groupsWith returns the groups of the ends whose keys have some prefixes.
func (l *Ends) groupsWith(keys *keySet) (*groupSet, error) {
	places, err := l.with(keys)
	groups := &groupSet{expected: len(places)}
	if len(places) > 0 {
		_, err = l.section(groupSection)
	}
	for i := 0; i < len(places) && err == nil; i++ {
		groups.add(l.groupHash(places[i]))
	}
	return groups, err
}

func (l *Ends) eachSample(fn func(pool uint64, number uint32, prefix uint64)) error {
	b, err := l.section(sampleSection)
	for ; len(b) >= sampleBytes; b = b[sampleBytes:] {
		fn(binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint32(b[8:]), stitch.PrefixAt(b[12:], 0))
	}
	return err
}
