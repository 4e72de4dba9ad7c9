package coverage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"
)

// The tests' logs are two segments of this many bytes, so a set of bytes fits a number.
const length = 16

func randomRanges(rng *rand.Rand) Ranges {
	var all []Range
	for range rng.IntN(4) {
		from := rng.Int64N(length)
		all = append(all, Range{fmt.Sprint("writer-", 9+rng.IntN(2)), from, from + rng.Int64N(length+1-from)})
	}
	return Union(all)
}

func bits(s Ranges) (set uint32) {
	for _, r := range s {
		for at := r.From; at < r.To; at++ {
			set |= 1 << (at + length*int64(len(r.Segment)-len("writer-9")))
		}
	}
	return set
}

func TestRangesAreSetsOfBytes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		a, b := randomRanges(rng), randomRanges(rng)
		x, y := bits(a), bits(b)
		if bits(Union(a, b)) != x|y || bits(a.Without(b)) != x&^y || bits(a.Within(b)) != x&y || a.Overlaps(b) != (x&y != 0) || a.Contains(b) != (y&^x == 0) {
			t.Fatalf("%v and %v", a, b)
		}
		if bridged := bits(a.Bridged(b)); bridged&x != x || bridged&^(x|y) != 0 {
			t.Fatalf("%v over %v is %v", a, b, a.Bridged(b))
		}
		if a.Overlaps(b) && !a.Extents().MayOverlap(b.Outline()) {
			t.Fatalf("the outline of %v misses %v", b, a)
		}
	}
}

func TestOutlinesTellConsecutiveModelsApart(t *testing.T) {
	first, next := Ranges{{"w-9", 0, 50}, {"w-10", 0, 10}}, Ranges{{"w-10", 10, 20}, {"w-11", 0, 5}, {"x-9", 0, 50}}
	if Union(next).Extents().MayOverlap(Union(first).Outline()) {
		t.Error("they may overlap")
	}
}

func TestARecordIsReadAsItWasWritten(t *testing.T) {
	r := &Record{ID: NewID(), Took: Ranges{{"w-1", 1, 2}}, Whole: Ranges{{"w-1", 0, 2}}, Skipped: map[ID]Ranges{"a": {{"w-1", 0, 1}}, "b": nil}, Leaned: []ID{"c"}, Detail: []byte("[1]")}
	b := r.Encode()
	if got, err := Decode(b); err != nil || !reflect.DeepEqual(got, r) {
		t.Errorf("got %+v and %v", got, err)
	}
	if _, err := Decode(b[:len(b)-1]); err == nil {
		t.Error("a record that was cut short is read")
	}
}

// made returns a model of a segment's bytes from one offset to another, which left nothing before a third.
func made(id ID, from, whole, to int64, skipped ...*Record) *Record {
	r := &Record{ID: id, Took: Ranges{{"w-1", from, to}}, Whole: Union([]Range{{"w-1", from, whole}}), Skipped: map[ID]Ranges{}}
	for _, other := range skipped {
		r.Skipped[other.ID] = r.Whole.Within(other.Took)
	}
	return r
}

func TestWhichModelsCount(t *testing.T) {
	first, snapshot, inGrace := made("first", 0, 10, 13), made("snapshot", 0, 5, 5), made("in grace", 0, 10, 12)
	second, mixed, leaning := made("second", 10, 20, 23, first), made("mixed", 0, 5, 5), made("leaning", 0, 10, 10)
	mixed.Took, leaning.Leaned = Union(mixed.Took, Ranges{{"x-1", 0, 1}}), []ID{"snapshot"}
	for name, c := range map[string]struct {
		arrive []*Record
		want   map[ID]Standing
	}{
		"one history":                 {[]*Record{first, second}, map[ID]Standing{"first": Counted, "second": Counted}},
		"one history, out of order":   {[]*Record{second, first}, map[ID]Standing{"first": Counted, "second": Counted}},
		"a snapshot and the whole":    {[]*Record{snapshot, first}, map[ID]Standing{"snapshot": Settled, "first": Counted}},
		"the whole and a snapshot":    {[]*Record{first, snapshot}, map[ID]Standing{"snapshot": Settled, "first": Counted}},
		"each has more":               {[]*Record{mixed, first}, map[ID]Standing{"mixed": Counted, "first": Refused}},
		"a grace that is divided":     {[]*Record{inGrace, first}, map[ID]Standing{"in grace": Counted, "first": Refused}},
		"and the rest of that grace":  {[]*Record{inGrace, first, second}, map[ID]Standing{"in grace": Settled, "first": Counted, "second": Counted}},
		"the rest without the first":  {[]*Record{inGrace, second}, map[ID]Standing{"in grace": Counted, "second": Refused}},
		"it dropped its rival's span": {[]*Record{snapshot, leaning}, map[ID]Standing{"snapshot": Counted, "leaning": Refused}},
		"the next lifts no mark":      {[]*Record{mixed, first, second}, map[ID]Standing{"mixed": Counted, "first": Refused, "second": Counted}},
		"read again": {
			[]*Record{mixed, first, second, made("again", 0, 23, 23, mixed, second)},
			map[ID]Standing{"mixed": Counted, "first": Settled, "second": Counted, "again": Counted},
		},
	} {
		j := NewJudge(nil, func(ID) bool { return false })
		for _, r := range c.arrive {
			j.Admit(r)
		}
		if got := j.Standings(); !maps.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// Each byte is a frame with two spans. A model passes over any earlier ones, and takes all that is left of some frames and any part of the next.
func TestNoSpanCountsTwiceOrCeasesToCount(t *testing.T) {
	rng, replaced := rand.New(rand.NewPCG(3, 4)), 0
	frames := func(from, to int64) uint32 { return uint32(1<<(2*to) - 1<<(2*from)) }
	for range 20_000 {
		var records []*Record
		spans := map[ID]uint32{}
		for i := range 6 {
			var skipped []*Record
			from := rng.Int64N(4)
			whole := from + rng.Int64N(4)
			to := whole + 1 + rng.Int64N(2)
			own := frames(from, whole) | frames(whole, to)&rng.Uint32()
			for _, other := range records {
				if rng.IntN(3) == 0 {
					skipped, own = append(skipped, other), own&^spans[other.ID]
				}
			}
			records = append(records, made(ID(fmt.Sprint(i)), from, whole, to, skipped...))
			spans[records[i].ID] = own
		}
		j, before, counted := NewJudge(nil, func(ID) bool { return false }), uint32(0), map[ID]bool{}
		for _, i := range rng.Perm(len(records)) {
			j.Admit(records[i])
			var now, claimed uint32
			for id, standing := range j.Standings() {
				if standing == Counted && now&spans[id] != 0 {
					t.Fatalf("a span of %s counts twice", id)
				}
				if standing == Counted {
					now |= spans[id]
				} else if counted[id] {
					replaced++
				}
				if counted[id] = standing == Counted; standing == Settled {
					claimed |= spans[id]
				}
			}
			if (before|claimed)&^now != 0 {
				t.Fatalf("%b counted before, %b is said to be settled, and %b counts", before, claimed, now)
			}
			before = now
		}
	}
	if replaced == 0 {
		t.Error("no model was ever replaced")
	}
}
