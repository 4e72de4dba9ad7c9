package attrs

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/span"
)

// Table is one service's attributes in one model. It is immutable.
type Table struct {
	classes []class  // in order
	members []domain // the keys of resources
	// resources[v][m] is the value of member m in the resource with value v.
	resources [][]uint32
	keys      []key // in the order of assigning; keys[resourceKey] is there unless keys is empty
}

type classID struct{ op, status int32 }

func (a classID) compare(b classID) int {
	return cmp.Or(cmp.Compare(a.op, b.op), cmp.Compare(a.status, b.status))
}

// class is the spans of one operation that failed, or that did not.
type class struct {
	classID
	count uint32
}

// absent is the value of a span that lacks the key.
const absent = 0

// domain is a key and its values, which are numbered from 1 in the order of
// their words. The remainder, if there is one, is last.
type domain struct {
	name     string
	pairs    []*span.Pair
	distinct uint32 // the values in the remainder
}

// valueCount is a value and the number of spans that have it.
type valueCount struct{ value, n uint32 }

// subset is value counts in the order of their values. None has a count of 0.
type subset []valueCount

func (p subset) total() (n uint32) {
	for _, c := range p {
		n += c.n
	}
	return n
}

// find returns the place of a value, or -1.
func (p subset) find(value uint32) int {
	if len(p) == 0 || value < p[0].value {
		return -1
	}
	// It is no further on than it would be if the subset lacked no value, as most do not.
	low, high := 0, min(len(p)-1, int(value-p[0].value))
	if p[high].value == value {
		return high
	}
	for low < high {
		if mid := (low + high) / 2; p[mid].value < value {
			low = mid + 1
		} else {
			high = mid
		}
	}
	if p[low].value == value {
		return low
	}
	return -1
}

// settle sorts value counts, and adds up those of one value, in place.
func settle(valueCounts []valueCount) subset {
	if len(valueCounts) > 1 {
		slices.SortFunc(valueCounts, func(a, b valueCount) int { return cmp.Compare(a.value, b.value) })
	}
	out := valueCounts[:0]
	for _, c := range valueCounts {
		if len(out) > 0 && out[len(out)-1].value == c.value {
			out[len(out)-1].n += c.n
		} else if c.n > 0 {
			out = append(out, c)
		}
	}
	return out
}

// key is all that is known about one key.
type key struct {
	domain
	size int // its number of values, absent included
	// valueCounts[start[c]:start[c+1]] is the own subset of class c. If that is empty,
	// the class uses the shared subset of its status.
	valueCounts []valueCount
	start       []int32
	shared      [2]subset

	follow [2]uint8 // by the ancestor's place: in how many cases of `always` it takes that one's value
	given  int      // the earlier key that rules lead from
	rules  []subset // by the value of given: how often each value came with it in the sample
	causes []cause  // the strongest first
}

const always = 16

func (k *key) own(class int) subset { return k.valueCounts[k.start[class]:k.start[class+1]] }

func (t *Table) subset(k *key, class int) subset {
	if p := k.own(class); len(p) > 0 {
		return p
	}
	return k.shared[t.classes[class].status]
}

// counts returns the number of spans that have each value.
func (k *key) counts() []uint32 {
	n := make([]uint32, k.size)
	for _, p := range []subset{k.valueCounts, k.shared[0], k.shared[1]} {
		for _, c := range p {
			n[c.value] += c.n
		}
	}
	return n
}

// cause is a value whose spans are slower, or fail more, than others of their operations.
type cause struct {
	member int      // for the resource key: whose value it is
	values []uint32 // rising; several if all those are slow alike
	// slowdown is how much longer its spans take, in sixteenths of an octave, and
	// evidence how sure it is that they are slow, in nats.
	slowdown int64
	evidence uint64
	quotas   []quota // by rising cell
	tilts    []int8  // by class
}

// quota says that n of the `of` spans in a cell have a cause. It counts the
// spans of the subsets that hold both the cause and something else.
type quota struct {
	cell  uint16
	odds  int8
	n, of uint32
}

// has reports whether a value of key k is the cause, or a resource that holds it.
func (t *Table) has(k int, value uint32, c *cause) bool {
	if k == resourceKey {
		value = t.resources[value][c.member]
	}
	_, found := slices.BinarySearch(c.values, value)
	return found
}

// causeOf returns, for each value of key k, the first cause that it has, or -1.
func (t *Table) causeOf(k int) []int8 {
	key := &t.keys[k]
	of := make([]int8, key.size)
	for v := range of {
		of[v] = int8(slices.IndexFunc(key.causes, func(c cause) bool { return t.has(k, uint32(v), &c) }))
	}
	return of
}

// share returns how many spans of a subset have a cause, and how many do not.
func (p subset) share(causeOf []int8, cause int) (with, without uint32) {
	for _, c := range p {
		if int(causeOf[c.value]) == cause {
			with += c.n
		} else {
			without += c.n
		}
	}
	return with, without
}

// A span with a stake in a cause has it with odds 2^((cell's odds + class's tilt)/oddsSteps).
// Without the tilt, a slow cause would go to ordinary spans of slow operations.
const (
	oddsSteps = 4
	tiltSteps = 2 // a tilt is a multiple of this many steps
	maxOdds   = 24 * oddsSteps
	maxTilt   = 12 * oddsSteps / tiltSteps
)

func fromSteps(steps int) float32 { return float32(math.Exp2(float64(steps) / oddsSteps)) }

// strong reports whether a cause is slow, so that its spans' durations matter more than their traces' values.
func (c *cause) strong() bool { return c.evidence >= 3 }

func (p subset) lacksKey() bool { return len(p) == 1 && p[0].value == absent }

func (k *key) follows() bool { return k.follow != [2]uint8{} }
