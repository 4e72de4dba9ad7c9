package attrs

import (
	"encoding/binary"
	"slices"
	"strings"

	"tracefold/internal/codec"
	"tracefold/internal/span"
)

const (
	// maxAttrs is how many attributes of one span or resource are looked at.
	maxAttrs = 1024
	// resourceKey is the key whose values are whole resources.
	resourceKey = 0
	// memberSalt keeps a resource's keys and values apart from a span's.
	memberSalt = 0x5bd1e9955bd1e995
)

// counts is one service's counts on one shard. Ids below maxKeys stand for the
// remainder of the key with that number, and the rest for values.
type counts struct {
	keyHashes []uint64
	keys      []fitKey
	values    []fitValue
	text      []byte
	classes   []fitClass // one for each bundle
	steady    []uint32   // ids

	byClass    grid // class, id; without steady values
	byCell     grid // value, cell; without steady values
	classCells grid // class, cell

	sample      []byte // of each span, as varints: its class, its number of ids that are not steady, and those
	sampledFrom int    // the rows of the log that the sample is of
	lostKeys    bool
	size        int64 // as last measured
}

type fitKey struct {
	remainder *sketch // nil while empty
	name      string
	typ       span.Type
	member    bool // of resources
	values    int  // that are not steady
	// Of some spans with an ancestor that has the key, how many had its value.
	followed, asked [2]uint32
}

const fitKeyBytes = 56

func (k *fitKey) addDigest(digest uint32) {
	if k.remainder == nil {
		k.remainder = new(sketch)
	}
	k.remainder.add(digest)
}

type fitValue struct {
	hash uint64
	end  uint32 // of its text, which starts at the end of the one before
	key  uint8
	typ  span.Type
}

type fitClass struct {
	op    uint64
	hash  uint64 // of its bundle; the lowest bit is its status
	count uint32
	end   uint32 // of its steady ids
}

func newCounts() *counts {
	return &counts{keyHashes: []uint64{resourceKey: 0}, keys: []fitKey{resourceKey: {}}}
}

// tight returns s without much room to spare.
func tight[T any](s []T) []T {
	if cap(s) > len(s)+len(s)/8+8 {
		return slices.Clone(s)
	}
	return s
}

func (c *counts) tighten() {
	c.keyHashes, c.keys, c.values, c.text = tight(c.keyHashes), tight(c.keys), tight(c.values), tight(c.text)
	c.classes, c.steady, c.sample = tight(c.classes), tight(c.steady), tight(c.sample)
}

// measure updates size, and returns by how much it grew.
func (c *counts) measure() int64 {
	n := (8+fitKeyBytes)*cap(c.keys) + 16*cap(c.values) + cap(c.text) + 24*cap(c.classes) + 4*cap(c.steady) +
		c.byClass.bytes() + c.byCell.bytes() + c.classCells.bytes() + cap(c.sample)
	for i := range c.keys {
		if n += len(c.keys[i].name); c.keys[i].remainder != nil {
			n += len(sketch{})
		}
	}
	grown := int64(n) - c.size
	c.size = int64(n)
	return grown
}

// key returns the number of a pair's key, or -1 if there is no room for it.
func (c *counts) key(p *span.Pair, salt uint64) int {
	if at := slices.Index(c.keyHashes, p.KeyHash^salt); at >= 0 {
		return at
	}
	if len(c.keys) == maxKeys {
		c.lostKeys = true
		return -1
	}
	c.keyHashes = append(c.keyHashes, p.KeyHash^salt)
	c.keys = append(c.keys, fitKey{name: strings.Clone(p.Key), typ: p.Type, member: salt != 0})
	return len(c.keys) - 1
}

// askAncestors notes, for each key of a span, whether the nearest ancestor that
// has the key has the same value. It returns by how much size grew.
func (c *counts) askAncestors(nodes []Node, at int) int64 {
	n, before := &nodes[at], len(c.keys)
	if n.Parent < 0 {
		return 0
	}
	if p := &nodes[n.Parent]; p.Service == n.Service && p.Span.Resource != nil && n.Span.Resource != nil {
		c.keys[resourceKey].note(sameService, p.Span.Resource.Hash == n.Span.Resource.Hash)
	}
	for _, a := range n.Span.Attrs[:min(len(n.Span.Attrs), 64)] {
		for up, step := n.Parent, 0; up >= 0 && step < maxAncestors && !a.Opaque; up, step = nodes[up].Parent, step+1 {
			theirs := nodes[up].Span.Attrs
			j := slices.IndexFunc(theirs[:min(len(theirs), 64)], func(b span.Attr) bool { return b.KeyHash == a.KeyHash })
			if j < 0 {
				continue
			}
			place := otherService
			if nodes[up].Service == n.Service {
				place = sameService
			}
			if key := c.key(a.Pair, 0); key >= 0 && !theirs[j].Opaque {
				c.keys[key].note(place, theirs[j].Hash == a.Hash)
			}
			break
		}
	}
	if len(c.keys) == before {
		return 0
	}
	return c.measure()
}

func (k *fitKey) note(place int, same bool) {
	k.asked[place]++
	if same {
		k.followed[place]++
	}
}

// The flags of a key in a partial.
const (
	memberFlag = 1 << iota
	sketchFlag
)

// appendPartial appends the counts in the form that sum.add reads.
func (c *counts) appendPartial(dst []byte) []byte {
	if dst = append(dst, 0); c.lostKeys {
		dst[len(dst)-1] = 1
	}
	dst = binary.AppendUvarint(dst, uint64(len(c.keys)-1))
	for i := range c.keys {
		dst = c.keys[i].append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(c.values)))
	var start uint32
	for i, v := range c.values {
		dst = codec.AppendBytes(codec.AppendBytes(append(dst, v.key, byte(v.typ)), c.text[start:v.end]), c.byCell.row(i))
		start = v.end
	}
	dst = binary.AppendUvarint(dst, uint64(len(c.classes)))
	start = 0
	for i, class := range c.classes {
		dst = append(binary.LittleEndian.AppendUint64(dst, class.op), byte(class.hash&1))
		dst = codec.AppendBytes(binary.AppendUvarint(dst, uint64(class.count)), c.classCells.row(i))
		dst = codec.AppendBytes(appendIDs(dst, c.steady[start:class.end]), c.byClass.row(i))
		start = class.end
	}
	return append(dst, c.sample...)
}

func appendIDs(dst []byte, ids []uint32) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ids)))
	for _, id := range ids {
		dst = binary.AppendUvarint(dst, uint64(id))
	}
	return dst
}

func (k *fitKey) append(dst []byte) []byte {
	var flags byte
	if k.member {
		flags |= memberFlag
	}
	if k.remainder != nil {
		flags |= sketchFlag
	}
	dst = append(codec.AppendBytes(dst, k.name), flags, byte(k.typ))
	if flags&sketchFlag != 0 {
		dst = append(dst, k.remainder[:]...)
	}
	for place := range k.asked {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(k.asked[place])), uint64(k.followed[place]))
	}
	return dst
}
