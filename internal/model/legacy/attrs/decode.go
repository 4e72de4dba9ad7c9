package attrs

import (
	"math"
	"sync"

	"tracefold/internal/model/entropy"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// maxOps is more than any number of an operation within its service.
const maxOps = 1 << 22

var readers = sync.Pool{New: func() any { return entropy.NewReader(nil) }}

type decoder struct {
	*entropy.Reader
	t     *Table
	words *values.Words
}

// Decode reads a block. usage may be nil.
func Decode(block []byte, words *values.Words, usage entropy.Usage) (*Table, error) {
	if len(block) == 0 {
		return &Table{}, nil
	}
	d := decoder{readers.Get().(*entropy.Reader), &Table{}, words}
	defer readers.Put(d.Reader)
	d.Reset(block)
	d.Measure(usage)
	d.classes()
	d.resources()
	var f forms
	for k := range d.Below(colKeys, 2*maxKeys) + 1 {
		if d.Err() != nil {
			break
		}
		key := key{size: len(d.t.resources)}
		if k != resourceKey {
			key.domain = d.domain()
			key.size = len(key.pairs)
		}
		d.subsets(&key, k, &f)
		d.dependencies(&key, k)
		d.t.keys = append(d.t.keys, key)
	}
	if d.Err() != nil {
		return nil, d.Err()
	}
	return d.t, nil
}

// number reads a number below limit.
func (d *decoder) number(c entropy.Column, limit uint32) uint32 {
	return uint32(d.Below(c, int(limit)))
}

// step reads a signed step from a value, to another below limit.
func (d *decoder) step(c entropy.Column, from uint32, limit int) uint32 {
	v := int64(from) + d.Int(c)
	if v < 0 || v >= int64(limit) {
		d.Fail("an attribute's value")
		return 0
	}
	return uint32(v)
}

func (d *decoder) classes() {
	previous, room := classID{op: -1, status: -1}, uint32(math.MaxInt32)
	for range d.Count(colClasses) {
		c := class{classID: classID{op: previous.op + int32(d.number(colClasses.In(1), maxOps))}}
		if d.Bool(colClasses.In(2)) {
			c.status = 1
		}
		c.count = d.number(colClasses.In(3+int(c.status)), room) + 1
		if c.compare(previous) <= 0 || c.op >= maxOps || d.Err() != nil {
			d.Fail("the order of operations")
			return
		}
		d.t.classes, previous, room = append(d.t.classes, c), c.classID, room-c.count
	}
}

func (d *decoder) resources() {
	t := d.t
	for range d.Below(colKeys, maxKeys) {
		t.members = append(t.members, d.domain())
	}
	t.resources = [][]uint32{make([]uint32, len(t.members))}
	for v := range d.Below(colResources, 1<<16) {
		if d.Err() != nil {
			return
		}
		members := make([]uint32, len(t.members))
		for m := range members {
			members[m] = d.step(colResources.In(1+m), t.resources[v][m], len(t.members[m].pairs))
		}
		t.resources = append(t.resources, members)
	}
}

func (d *decoder) domain() domain {
	out := domain{pairs: []*span.Pair{absent: nil}}
	next, context := 0, 1
	for range d.Count(colWords) {
		gap := d.Below(colWords.In(context), d.words.Len()-next)
		if d.Err() != nil {
			return out
		}
		p := d.words.Pair(next + gap)
		if p == nil || next > 0 && p.Key != out.name {
			d.Fail("an attribute's word")
			return out
		}
		out.name = p.Key
		out.pairs = append(out.pairs, p)
		next = next + gap + 1
		context = 2 + min(gap, 1)
	}
	if last := out.pairs[len(out.pairs)-1]; last == nil {
		d.Fail("a key without values")
	} else if last.Opaque {
		out.distinct = d.number(colKeys.In(1), math.MaxUint32)
	}
	return out
}

func (d *decoder) subsets(key *key, k int, f *forms) {
	var shared [2]uint32
	key.start = append(make([]int32, 0, len(d.t.classes)+1), 0)
	f.walk(d.t, func(c int, col entropy.Column) uint64 {
		class := &d.t.classes[c]
		form := d.Below(col, numForms)
		switch {
		case form != formFixed:
		case key.size <= smallDomain:
			f.fixed = uint32(d.Below(colFixed.In(k), key.size-1) + 1)
		default:
			f.fixed = d.step(colFixed.In(keyContexts), f.fixed, key.size)
		}
		switch form {
		case formShared:
			shared[class.status] += class.count
		case formAbsent:
			key.valueCounts = append(key.valueCounts, valueCount{absent, class.count})
		case formOwn:
			key.valueCounts = d.subset(key.valueCounts, class.count, key.size)
		default:
			key.valueCounts = append(key.valueCounts, valueCount{f.fixed, class.count})
		}
		key.start = append(key.start, int32(len(key.valueCounts)))
		return uint64(form)
	})
	for status, total := range shared {
		if total > 0 {
			key.shared[status] = d.subset(nil, total, key.size)
		}
	}
}

func (d *decoder) subset(dst []valueCount, total uint32, size int) []valueCount {
	var next, previous uint32
	for left := d.Below(colValues, size) + 1; left > 0 && d.Err() == nil; left-- {
		c := valueCount{next + uint32(d.Below(gapContext(size, next, left), size-int(next))), total}
		if left > 1 {
			c.n = uint32(d.Below(countContext(previous, total, left), int(total)-1)) + 1
		}
		dst = append(dst, c)
		next = c.value + 1
		previous = c.n
		total -= c.n
	}
	return dst
}

func (d *decoder) dependencies(key *key, k int) {
	for place := range key.follow {
		key.follow[place] = uint8(d.Below(colKeys.In(2), always+1))
	}
	if d.Bool(colKeys.In(3)) {
		key.given = d.Below(colRules, k)
		if d.Err() != nil {
			return
		}
		key.rules = make([]subset, d.t.keys[key.given].size)
		for v := range key.rules {
			var next uint32
			for range d.Count(colRules) {
				c := valueCount{next + uint32(d.Below(colRules.In(1), key.size-int(next))), d.number(colRules.In(2), maxRows) + 1}
				key.rules[v] = append(key.rules[v], c)
				next = c.value + 1
			}
		}
	}
	for range d.Below(colKeys.In(4), maxKeyCauses+1) {
		key.causes = append(key.causes, d.cause(key, k))
	}
}

func (d *decoder) cause(key *key, k int) (c cause) {
	size := key.size
	if k == resourceKey {
		c.member = d.Below(colCauses, len(d.t.members))
		if d.Err() != nil {
			return c
		}
		size = len(d.t.members[c.member].pairs)
	}
	var value uint32
	for range d.Count(colCauses) {
		value += uint32(d.Below(colCauses.In(34), size-int(value)-1)) + 1
		c.values = append(c.values, value)
	}
	c.slowdown, c.evidence = d.Int(colCauses), d.Uint(colCauses)
	if len(c.values) == 0 || c.slowdown < -maxSlowdown || c.slowdown > maxSlowdown {
		d.Fail("a cause")
	}
	var next uint16
	var last [4]quota
	for range d.Count(colCauses) {
		q := quota{cell: next + uint16(d.Below(colCauses.In(1), numCells-int(next)))}
		n, rest := quotaColumns(last[q.cell%4])
		q.n = d.number(n, math.MaxInt32) + 1
		q.of = q.n + d.number(rest, math.MaxInt32)
		q.odds = int8(min(max(d.Int(colOdds)+int64(last[q.cell%4].lean()+q.evenSteps()), -maxOdds), maxOdds))
		c.quotas, next, last[q.cell%4] = append(c.quotas, q), q.cell+1, q
	}
	c.tilts = make([]int8, len(d.t.classes))
	for i, class := range d.t.classes {
		if len(d.t.subset(key, i)) > 1 {
			c.tilts[i] = int8(min(max(d.Int(colOdds.In(1+int(class.status))), -maxTilt), maxTilt))
		}
	}
	return c
}
