package values

import (
	"slices"
	"sync"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// assigning is the scratch space of Assign. Most value sets have a few recipients, so allocating it would cost more than assigning.
type dealing struct {
	firsts []uint32 // by band: the spans of those before

	own, theirs   []shown // the columns that a factor shares with the value set above
	open          []int32 // the recipients whose tuples may still go elsewhere
	wishes, faces []uint64
	held          []int32
	stacks
}

var dealings = sync.Pool{New: func() any { return new(dealing) }}

// shown is where a value set has its values of a column.
type shown struct {
	hashes []uint64     // by value
	only   []*span.Pair // likewise
	tuples []int32      // by recipient; nil if all have the first of hashes
	values []uint32     // by tuple, a stride apart
	stride int
}

// at returns a recipient's value as a hash.
func (c *shown) at(recipient int32) uint64 {
	if c.tuples == nil {
		return c.hashes[0]
	}
	return c.hashes[c.values[int(c.tuples[recipient])*c.stride]]
}

func (h *ValueSet) show(f *factor, j int, tuples []int32) shown {
	col := &h.table.columns[f.columns[j]]
	return shown{col.hashes, col.only, tuples, f.values[j:], len(f.columns)}
}

// column returns the value set's column that has a hash, if there is one.
func (h *ValueSet) column(hash uint64) (_ shown, ok bool) {
	if h.columnBits == 0 {
		h.columnBits = 1
		for _, f := range h.class.fixed {
			h.columnBits |= 1 << (h.table.columns[f.column].hash % 64)
		}
		for i := range h.class.factors {
			for _, column := range h.class.factors[i].columns {
				h.columnBits |= 1 << (h.table.columns[column].hash % 64)
			}
		}
	}
	if h.columnBits>>(hash%64)&1 == 0 {
		return shown{}, false
	}
	for _, f := range h.class.fixed {
		if col := &h.table.columns[f.column]; col.hash == hash {
			return shown{hashes: col.hashes[f.value:], only: col.only[f.value:]}, true
		}
	}
	for i := range h.class.factors {
		f := &h.class.factors[i]
		if j := slices.IndexFunc(f.columns, func(column int) bool { return h.table.columns[column].hash == hash }); j >= 0 {
			return h.show(f, j, h.tuples[i]), true
		}
	}
	return shown{}, false
}

// follow exchanges a factor's tuples among the recipients, so that as many as it can have their parents'
// values: first in all the columns that both have, then in the first of those.
func (s *dealing) follow(h *ValueSet, f *factor, tuples []int32, recipients []Recipient, above *ValueSet) {
	s.own, s.theirs = s.own[:0], s.theirs[:0]
	for j, column := range f.columns {
		if theirs, ok := above.column(h.table.columns[column].hash); ok {
			s.own, s.theirs = append(s.own, h.show(f, j, tuples)), append(s.theirs, theirs)
		}
	}
	if len(s.own) == 0 {
		return
	}
	s.open = reuse.Resize(s.open, len(recipients))
	for i := range s.open {
		s.open[i] = int32(i)
	}
	apart := bit(f.quotas != nil) // a tuple stays in its band if that has quotas
	for _, width := range []int{len(s.own), 1}[:min(len(s.own), 2)] {
		s.wishes, s.faces = reuse.Resize(s.wishes, len(s.open)), reuse.Resize(s.faces, len(s.open))
		for i, recipient := range s.open {
			wish := uint64(recipients[recipient].Band * apart)
			face := wish
			for j := range width {
				wish, face = stitch.Mix(wish+s.theirs[j].at(recipients[recipient].Parent)), stitch.Mix(face+s.own[j].at(recipient))
			}
			s.wishes[i], s.faces[i] = wish, face
		}
		s.exchange(tuples, recipients, apart)
	}
	clear(s.own) // so that the pool keeps no table
	clear(s.theirs)
}

// exchange gives each open recipient a tuple whose face is its wish, while there is one, and
// the other tuples to the other recipients of their bands. Only those stay open.
func (s *dealing) exchange(tuples []int32, recipients []Recipient, apart int) {
	s.held = reuse.Resize(s.held, len(s.open))
	s.reset(len(s.open))
	for i, recipient := range s.open {
		s.held[i] = tuples[recipient]
		s.push(s.faces[i], i)
	}
	const taken = -1
	rest := 0
	for i, recipient := range s.open {
		s.faces[i] = uint64(recipients[recipient].Band * apart) // of the tuple that it held
		if from := s.pop(s.wishes[i]); from >= 0 {
			tuples[recipient], s.held[from] = s.held[from], taken
		} else {
			s.open[rest], rest = recipient, rest+1
		}
	}
	s.open = s.open[:rest]
	s.reset(rest)
	for i, tuple := range s.held {
		if tuple != taken {
			s.push(s.faces[i], i)
		}
	}
	for _, recipient := range s.open {
		tuples[recipient] = s.held[s.pop(uint64(recipients[recipient].Band*apart))]
	}
}

// stacks sorts rising numbers onto a stack for each key.
type stacks struct {
	keys        reuse.Numbers
	tops, under []int32
}

// reset makes room for so many keys.
func (s *stacks) reset(keys int) {
	s.keys.Reset(keys)
	s.tops = s.tops[:0]
}

func (s *stacks) push(key uint64, number int) {
	code := s.keys.Add(key, uint32(len(s.tops)+1))
	if int(code) > len(s.tops) {
		s.tops = append(s.tops, -1)
	}
	s.under = reuse.Resize(s.under, number+1)
	s.under[number], s.tops[code-1] = s.tops[code-1], int32(number)
}

// pop returns the last number of a key that is left, or -1.
func (s *stacks) pop(key uint64) int32 {
	code := s.keys.Find(key)
	if code == 0 || s.tops[code-1] < 0 {
		return -1
	}
	top := s.tops[code-1]
	s.tops[code-1] = s.under[top]
	return top
}
