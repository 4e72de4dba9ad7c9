package topprof

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// A Collector rewrites the dictionary whenever it merges or splits requests: it orders the entries anew, makes one of equal ones,
// and moves texts into it. So these hashes cover only what an index leads to. They are stored, and must never change.

// Column identifies one sample type of a profile.
type Column struct {
	// Samples covers the type, the profile's id, and each sample with its stack, attributes, link, values and timestamps.
	// It stays the same if samples change their order, or if equal ones are added up.
	Samples uint64
	// Stacks covers only which stacks, attributes and links have any value, which the sample types of one measurement share.
	Stacks uint64
	// Listed also covers those whose value is 0, as the time of Node's idle samples is. In a later sample type, it includes the earlier ones'.
	Listed uint64
}

// Hash returns one for some numbers, in their order.
func Hash(words ...uint64) uint64 {
	hash := uint64(len(words))
	for _, word := range words {
		hash = mix(hash, word)
	}
	return hash
}

// mix adds a number to a hash. It runs for each frame of each stack, where XXH3 would take several times as long.
func mix(hash, word uint64) uint64 {
	hash = (bits.RotateLeft64(hash*0x9e3779b97f4a7c15, 32) + word + 1) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>32) * 0x94d049bb133111eb
	return hash ^ hash>>29
}

// content hashes a mapping, location, function, link or stack. It reads each once for a request.
func (o *otlp) content(table int, index uint64) uint64 {
	if index >= uint64(len(o.tables[table])) {
		return o.hashEntry(table, o.entry(table, index))
	}
	if o.contents[table] == nil {
		o.contents[table] = make([]uint64, len(o.tables[table]))
	}
	known := &o.contents[table][index]
	if *known == 0 {
		*known = o.hashEntry(table, o.entry(table, index))
	}
	return *known
}

func (o *otlp) hashEntry(table int, entry []byte) (hash uint64) {
	switch table {
	case otlpStrings:
		return xxh3.Hash(entry)
	case otlpStacks:
		for f := range o.fields(entry) {
			if f.id == 1 {
				for index := range o.varints(f) {
					hash = mix(hash, o.content(otlpLocations, index))
				}
			}
		}
		return hash
	}
	f := o.firstFields(entry)
	text := func(f field) uint64 { return o.content(otlpStrings, f.number) }
	switch table {
	case otlpMappings:
		return Hash(f[1].number, f[2].number, f[3].number, text(f[4]))
	case otlpFunctions:
		return Hash(text(f[1]), text(f[2]), text(f[3]), f[4].number)
	case otlpLinks: // an id of zeros may be left out
		return Hash(xxh3.Hash(bytes.TrimLeft(f[1].bytes, "\x00")), xxh3.Hash(bytes.TrimLeft(f[2].bytes, "\x00")))
	}
	hash = Hash(o.content(otlpMappings, f[1].number), f[2].number)
	for line := range o.messages(entry, 3) {
		l := o.firstFields(line)
		hash = Hash(hash, o.content(otlpFunctions, l[1].number), l[2].number, l[3].number)
	}
	return hash
}

// maxValueDepth is how deep arrays and maps are followed in an attribute. What lies deeper is hashed as its bytes.
const maxValueDepth = 32

// hashValue hashes an AnyValue. A text is the same in place or in the dictionary, and a map is the same in any order.
func (o *otlp) hashValue(value []byte, depth int) (hash uint64) {
	for f := range o.fields(value) {
		switch {
		case f.id == 1:
			hash = xxh3.Hash(f.bytes)
		case f.id == 8:
			hash = o.content(otlpStrings, f.number)
		case f.id == 5 && depth < maxValueDepth:
			hash = uint64(f.id)
			for element := range o.messages(f.bytes, 1) {
				hash = Hash(hash, o.hashValue(element, depth+1))
			}
		case f.id == 6 && depth < maxValueDepth:
			hash = uint64(f.id)
			for pair := range o.messages(f.bytes, 1) {
				key, value := o.pair(pair)
				hash += Hash(xxh3.Hash(key), o.hashValue(value, depth+1))
			}
		case f.id < 8:
			hash = Hash(uint64(f.id), f.number, xxh3.Hash(f.bytes))
		}
	}
	return hash
}

// hashSet returns a hash of the distinct ones of some hashes, which it sorts.
func hashSet(hashes []uint64) (sum uint64) {
	slices.Sort(hashes)
	for _, hash := range slices.Compact(hashes) {
		sum += hash
	}
	return sum
}
