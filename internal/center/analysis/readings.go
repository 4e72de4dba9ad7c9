package analysis

import (
	"encoding/binary"
	"math"
	"unique"

	"tracefold/internal/base/codec"
)

// entry is one subject's spans in one window.
type entry struct {
	subject unique.Handle[subject]
	reading
	values []valueReading       // its versions, if it has several, and its suspects
	alone  unique.Handle[cause] // its version, if it has only one
}

// entries is those of one window. The overview keeps about a hundred windows of each region, with thousands of subjects
// in each. As structs they would not fit in the cache, and every overview would then read all of them again.
type entries struct {
	subjects []unique.Handle[subject]
	causes   []unique.Handle[cause] // the first is none
	alone    []uint32               // of each subject, in causes. A pass that needs no more can then leave the rest packed
	packed   []byte
}

func pack(all []entry) *entries {
	p, numbers := &entries{subjects: make([]unique.Handle[subject], len(all)), causes: make([]unique.Handle[cause], 1)}, map[unique.Handle[cause]]uint64{{}: 0}
	p.alone = make([]uint32, len(all))
	var b []byte
	numberOf := func(c unique.Handle[cause]) uint64 {
		if _, ok := numbers[c]; !ok {
			numbers[c], p.causes = uint64(len(p.causes)), append(p.causes, c)
		}
		return numbers[c]
	}
	for i := range all {
		e, last := &all[i], uint16(0)
		p.subjects[i], b = e.subject, appendCounts(b, e.count, e.errors, e.refused, e.received)
		for _, l := range e.latency {
			if !l.known {
				b = append(b, 0)
				continue
			}
			b, last = binary.AppendUvarint(b, 1+uint64(l.bucket-last)), l.bucket
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(l.below)), uint64(l.above))
		}
		p.alone[i] = uint32(numberOf(e.alone))
		b = binary.AppendUvarint(b, uint64(len(e.values)))
		for _, v := range e.values {
			b = appendCounts(binary.AppendUvarint(b, numberOf(v.cause)), v.count, v.errors, v.received)
		}
	}
	p.packed = append([]byte(nil), b...) // without its spare room
	return p
}

// appendCounts loses nothing. Most counts are small whole numbers, and only estimates have fractions.
func appendCounts(b []byte, counts ...float32) []byte {
	for _, n := range counts {
		if whole := uint32(min(max(n, 0), 1<<30)); float32(whole) == n {
			b = binary.AppendUvarint(b, uint64(whole)<<1)
		} else {
			b = binary.AppendUvarint(b, uint64(math.Float32bits(n))<<1|1)
		}
	}
	return b
}

func readCount(in *codec.Reader) float32 {
	v := in.Uvarint()
	if v&1 == 0 {
		return float32(v >> 1)
	}
	return math.Float32frombits(uint32(v >> 1))
}

// all yields each entry, in memory that the next one reuses.
func (p *entries) all(yield func(*entry) bool) {
	in, e := codec.NewReader(p.packed), new(entry)
	for n, who := range p.subjects {
		e.subject, e.reading = who, reading{count: readCount(in), errors: readCount(in), refused: readCount(in), received: readCount(in)}
		var last uint16
		for i := range e.latency {
			if step := in.Uvarint(); step > 0 {
				l := &e.latency[i]
				last += uint16(step - 1)
				l.bucket, l.below, l.above, l.known = last, uint16(in.Uvarint()), uint16(in.Uvarint()), true
			}
		}
		e.alone, e.values = p.causes[p.alone[n]], e.values[:0]
		for range in.Uvarint() {
			e.values = append(e.values, valueReading{p.causes[in.Uvarint()], readCount(in), readCount(in), readCount(in)})
		}
		if !yield(e) {
			return
		}
	}
}

// bytes is about their memory. It counts the names, as no other window may share them.
func (p *entries) bytes() int64 {
	bytes := sizeOf(p.subjects) + sizeOf(p.causes) + sizeOf(p.alone) + sizeOf(p.packed)
	for _, who := range p.subjects {
		bytes += int64(len(who.Value().service))
	}
	for _, c := range p.causes[1:] {
		bytes += int64(len(c.Value().Key) + len(c.Value().Value))
	}
	return bytes
}
