package values

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// segment is one shard's spans of one form and status.
type segment struct {
	row     uint64
	status  span.Status
	spans   int
	form    []uint32 // twice each attribute's place in Owner.values, plus 1 for a variable
	pages   [][]byte // each has the rest of its chunk as capacity
	digests []digestAt
	codes   *dictionary
	order   uint64 // among those of its row, whichever shard was added first
}

type digestAt struct {
	digest         uint64
	span, variable uint32
}

// shardMemory is what segments are made of.
type shardMemory struct {
	forms   reuse.Slab[uint32]
	pages   reuse.Slab[[]byte]
	digests reuse.Slab[digestAt]

	// What the shard at hand has logged since its codes began.
	shard       uint64 // a hash of how it began
	definitions []definition
	formList    []loggedForm
	pageList    []ofForm[[]byte]
	digestList  []ofForm[digestAt]
}

// definition says what a code stands for.
type definition struct {
	code     uint32
	resource bool
	body     []byte
}

type loggedForm struct {
	segment
	body           []byte
	pages, digests int
}

type ofForm[T any] struct {
	form uint64
	item T
}

const formPrefix = 17 // service, row and status

var errChunk = fmt.Errorf("%w: a chunk of values", codec.ErrCorrupt)

// Add takes one shard's chunks of the slot, in order. It reads their pages where they lie, so they must not change until Release.
func (o *Owner) Add(chunks [][]byte) error {
	if o.services == nil {
		o.services, o.memory, o.byName = map[uint64]*logged{}, memories.Get().(*memory), [2]map[string]*key{{}, {}}
		o.values = reuse.Zeroed(o.values, none+1)
		o.shardMemory.forms.Reset()
		o.digests.Reset()
		o.byDigest.Reset(1 << 8)
	}
	defer o.dropLists()
	o.shard = 0
	for _, chunk := range chunks {
		o.shard = cmp.Or(o.shard, xxh3.Hash(chunk[:min(len(chunk), 1<<12)])*uint64(min(len(chunk), 1)))
		for at := 0; at < len(chunk); {
			tag, body, end := split(chunk, at)
			if at = end; end > len(chunk) || !o.record(tag, chunk[body:end:len(chunk)]) {
				return errChunk
			}
		}
	}
	if !o.addSegments() {
		return errChunk
	}
	return nil
}

// record takes a record, and reports whether it is sound.
func (o *Owner) record(tag uint64, body []byte) bool {
	switch form := tag - firstFormTag; {
	case form < uint64(len(o.formList)) && len(body) > 0 && body[0]-1 < pageSpans:
		f := &o.formList[form]
		f.spans, f.pages = f.spans+int(body[0]), f.pages+1
		o.pageList = append(o.pageList, ofForm[[]byte]{form, body})
	case tag <= tagResource && len(body) > 4:
		o.definitions = append(o.definitions, definition{binary.LittleEndian.Uint32(body), tag == tagResource, body[4:]})
	case tag == tagForm && len(body) >= formPrefix && body[formPrefix-1] <= byte(span.StatusError):
		o.formList = append(o.formList, loggedForm{body: body})
	case tag == tagDigest && len(body) == 12:
		form, word := uint64(binary.LittleEndian.Uint32(body))-firstFormTag, binary.LittleEndian.Uint64(body[4:])
		if form >= uint64(len(o.formList)) {
			return false
		}
		f := &o.formList[form]
		f.digests++
		o.digestList = append(o.digestList, ofForm[digestAt]{form, digestAt{word >> 16, uint32(f.spans) + uint32(word%pageSpans), uint32(uint16(word)) / pageSpans}})
	case tag == tagStop && len(body) == 8:
		o.service(body).stopped = true
	case tag == tagRenew:
		defer o.dropLists()
		return o.addSegments()
	default:
		return tag == tagPadding
	}
	return true
}

func (m *shardMemory) dropLists() {
	clear(m.definitions)
	clear(m.formList)
	clear(m.pageList)
	m.definitions, m.formList, m.pageList, m.digestList = m.definitions[:0], m.formList[:0], m.pageList[:0], m.digestList[:0]
}

// addSegments gives each service its segments of the lists, and reports whether those are sound.
func (o *Owner) addSegments() bool {
	codes := o.define(o.definitions)
	if codes == nil {
		return false
	}
	for i := range o.formList {
		f := &o.formList[i]
		f.segment.pages, f.segment.digests = o.pages.Take(f.pages)[:0], o.digests.Take(f.digests)[:0]
	}
	for _, p := range o.pageList {
		s := &o.formList[p.form].segment
		s.pages = append(s.pages, p.item)
	}
	for _, d := range o.digestList {
		s := &o.formList[d.form].segment
		s.digests = append(s.digests, d.item)
	}
	var attrs [maxAttrs]uint32
	for i := range o.formList {
		f, n, hash := &o.formList[i], 0, uint64(0)
		for in := f.body[formPrefix:]; len(in) > 0; n++ {
			v, size := binary.Uvarint(in)
			if size <= 0 || n == maxAttrs || v >= 2*maxCode {
				return false
			}
			in, attrs[n] = in[size:], *codes.of(uint32(v / 2))
			if attrs[n] == 0 {
				return false
			}
			attrs[n], hash = 2*attrs[n]+uint32(v%2), bits.RotateLeft64(hash, 7)+o.values[attrs[n]].hash
		}
		f.row, f.status, f.form, f.codes = binary.LittleEndian.Uint64(f.body[8:]), span.Status(f.body[formPrefix-1]), o.forms.Clone(attrs[:n]), codes
		f.order = stitch.Mix(hash+f.row)<<32 | o.shard>>32
		if s := o.service(f.body); f.spans > 0 {
			s.segments = append(s.segments, f.segment)
		}
	}
	return true
}

// split returns the tag of the record at a place, and the places of its body and its end. That may be past the chunk's.
func split(chunk []byte, at int) (tag uint64, body, end int) {
	tag, n := binary.Uvarint(chunk[at:])
	at += max(n, 0)
	size, m := binary.Uvarint(chunk[at:])
	if n <= 0 || m <= 0 || m > 5 {
		return 0, 0, len(chunk) + 1
	}
	return tag, at + m, at + m + int(size)
}

// dictionary has the place in Owner.values of each of a shard's codes, or 0. A slot knows
// few of those, so it has only the blocks of codes in which it knows any.
type dictionary struct {
	blocks []uint32 // where each begins in ids, and then one that is empty
	ids    []uint32
}

const blockCodes = 32

// maxCode is more than a shard has memory for.
const maxCode = 1 << 28

// define returns the dictionary of some definitions, or nil if any is damaged.
func (o *Owner) define(definitions []definition) *dictionary {
	var most uint32
	for i := range definitions {
		most = max(most, definitions[i].code)
	}
	if most >= maxCode {
		return nil
	}
	d, size := &dictionary{blocks: o.forms.Zeroed(int(most/blockCodes) + 2)}, uint32(2*blockCodes)
	d.blocks[0] = blockCodes
	for i := range definitions {
		if block := &d.blocks[definitions[i].code/blockCodes]; *block == 0 {
			*block, size = size, size+blockCodes
		}
	}
	d.ids, o.maybe = o.forms.Zeroed(int(size)), nil
	for _, def := range definitions {
		id := d.of(def.code)
		if def.resource {
			*id = o.internResource(def.body)
		} else {
			*id = o.intern(def.body, false)
		}
		if *id == 0 {
			return nil
		}
	}
	return d
}

func (d *dictionary) of(code uint32) *uint32 {
	return &d.ids[d.blocks[min(int(code/blockCodes), len(d.blocks)-1)]+code%blockCodes]
}
