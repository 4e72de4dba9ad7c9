package attrs

import (
	"math"
	"slices"

	"tracefold/internal/span"
)

// Target is one regenerated span that needs attributes.
type Target struct {
	Span   *span.Span // with its operation, status and times; Assign sets Attrs and Resource
	Table  *Table     // of the span's service, in the model that it comes from
	Parent int32      // the parent's place among the targets, before this one; or -1
	Op     int32      // the number that Merger.Add's index gave its operation
}

// Assigner assigns values to regenerated spans. It holds on to every Table that it
// sees. It is not safe for concurrent use.
type Assigner struct {
	exact  bool
	tables map[*Table]*tableState
	rng    rng
	groups uint64 // assigned so far

	spans  []assignedSpan
	slots  []slot
	attrs  []span.Attr
	scarce []*slot // of the group at hand: those that may lack a value, each value set without stakes once
}

// NewAssigner returns an Assigner. An exact one uses values up, so that once it has
// assigned to each span of a model, each value came as often as it was counted. Any
// other draws in proportion, so a trace's values depend on nothing but the trace
// and its seed.
func NewAssigner(exact bool) *Assigner {
	return &Assigner{exact: exact, tables: map[*Table]*tableState{}}
}

type assignedSpan struct {
	plan  *plan
	slots int32 // the slot of its first step
	cell  uint16
}

// slot is one step of one span. Slots that are to have one value form a group,
// which is listed from its top slot through next.
type slot struct {
	step          *step
	up, top, next int32 // the slot that it follows, or -1; its group's top; the next of the group, or 0
	value         uint32
	wish          uint64 // at a top: the hash of the group's value
	cell          uint16
	wishes        bool
}

var noResource = span.NewResource(nil)

// Assign assigns to one trace. Attrs is valid until the next call; what it points
// to, and Resource, may be kept. A placeholder is an Opaque pair.
func (d *Assigner) Assign(trace []Target, seed uint64) {
	d.rng, d.spans, d.slots = rng(mix(seed)), d.spans[:0], d.slots[:0]
	size := 0
	var table *tableState
	for i, t := range trace {
		if i == 0 || t.Table != trace[i-1].Table {
			table = d.state(t.Table)
		}
		cell := cellOf(t.Span)
		s := assignedSpan{table.plan(classID{t.Op, int32(cell & failedBit)}), int32(len(d.slots)), cell}
		d.spans, d.slots = append(d.spans, s), slices.Grow(d.slots, len(s.plan.steps))
		for j := range s.plan.steps {
			d.addSlot(trace, i, &s.plan.steps[j])
		}
		size += len(s.plan.fixed) + len(s.plan.steps)
	}
	attrs := slices.Grow(d.attrs[:0], size)
	for i, s := range d.spans {
		first := len(attrs)
		for _, p := range s.plan.fixed {
			attrs = append(attrs, span.Attr{Pair: p})
		}
		trace[i].Span.Resource = noResource
		for j := range s.plan.steps {
			st := &s.plan.steps[j]
			switch value := d.fill(s.slots+int32(j), s.slots); {
			case j == resourceKey:
				trace[i].Span.Resource = st.shown.resource(value)
			case value != absent:
				attrs = append(attrs, span.Attr{Pair: st.shown.pair(value, st.faces[value].pair)})
			}
		}
		trace[i].Span.Attrs = attrs[first:len(attrs):len(attrs)]
	}
	d.attrs = attrs
}

var noTable = &Table{}

func (d *Assigner) state(t *Table) *tableState {
	if t == nil {
		t = noTable
	}
	s := d.tables[t]
	if s == nil {
		s = newTableState(t)
		d.tables[t] = s
	}
	return s
}

// addSlot adds a slot for a step of span i, and joins it to the group of the ancestor that it follows.
func (d *Assigner) addSlot(trace []Target, i int, st *step) {
	at := int32(len(d.slots))
	d.slots = d.slots[:at+1]
	s := &d.slots[at] // set in place: to copy a slot just built stalls the CPU
	s.step, s.up, s.top, s.next, s.cell, s.wishes = st, -1, at, 0, d.spans[i].cell, false
	if st.follow == [2]uint8{} {
		return
	}
	for up, n := trace[i].Parent, 0; up >= 0 && n < maxAncestors; up, n = trace[up].Parent, n+1 {
		theirs := &d.spans[up]
		if theirs.plan != st.parent {
			st.parent, st.parentStep = theirs.plan, int16(theirs.plan.step(st.hash))
		}
		j := st.parentStep
		fixed := -1
		if j < 0 {
			if fixed = slices.IndexFunc(theirs.plan.fixed, func(p *span.Pair) bool { return p.KeyHash == st.hash }); fixed < 0 {
				continue
			}
		}
		level := st.follow[otherService]
		if sameOwner(&trace[up], &trace[i]) {
			level = st.follow[sameService]
		}
		switch {
		case level < always && d.rng.below(always) >= uint32(level):
		case j < 0:
			s.wish, s.wishes = theirs.plan.fixed[fixed].Hash, true
		default:
			s.up = theirs.slots + int32(j)
			s.top = d.slots[s.up].top
			s.next, d.slots[s.top].next = d.slots[s.top].next, at
		}
		return
	}
}

// sameOwner reports whether two spans are of one service, though maybe of two models.
func sameOwner(a, b *Target) bool {
	return a.Table == b.Table || a.Span.Op.ServiceHash == b.Span.Op.ServiceHash
}

// fill assigns to a slot, whose span's slots start at first.
func (d *Assigner) fill(at, first int32) uint32 {
	s := &d.slots[at]
	h := s.step.valueSet
	if s.top == at && s.next != 0 && !s.wishes && !s.step.ruled {
		d.chooseWish(s)
	}
	if len(h.subset) == 1 {
		s.value = h.subset[0].value
		return s.value
	}
	var p pick
	var room uint32
	if top := &d.slots[s.top]; top.wishes {
		p, room = h.seek(top.wish, s.cell)
	}
	if room == 0 && s.up >= 0 {
		p, room = h.seek(d.slots[s.up].hash(), s.cell)
	}
	if room == 0 && s.step.ruled {
		p, room = d.byRule(s, first)
	}
	// Without quotas to meet, a group's value is left as its leader drew it.
	if room == 0 {
		p = h.peek(s.recipient(), &d.rng)
	} else if len(h.stakes) > 0 && (d.exact || s.up < 0 && s.next == 0) {
		p = h.review(p, s.recipient(), &d.rng)
	}
	s.value = p.value
	if d.exact {
		h.take(p, s.recipient())
	}
	return s.value
}

func (s *slot) recipient() recipient { return recipient{s.cell, &s.step.tilts} }

func (s *slot) hash() uint64 { return s.step.faces[s.value].hash }

func (d *Assigner) byRule(s *slot, first int32) (p pick, room uint32) {
	from := s.step.from
	if s.step.given >= 0 {
		from = d.slots[first+s.step.given].value
	}
	rule := s.step.key.rules[from]
	for try := 0; try < min(len(rule), 4) && room == 0; try++ {
		p, room = s.step.seek(s.step.faces[rule.draw(&d.rng)].hash, s.cell)
	}
	return p, room
}

const (
	// plenty is a number of spans among which any value of a trace is likely to be left.
	plenty = 1024
	// wishTries is how many values a group tries, when its spans have few left.
	wishTries = 16
)

// chooseWish chooses the value of a group. The span with the fewest value counts left
// draws it, because the others are the likelier to have the same value.
func (d *Assigner) chooseWish(top *slot) {
	d.groups++
	d.scarce = d.scarce[:0]
	leader, least := top, ^uint32(0)
	for s := top; ; s = &d.slots[s.next] {
		h := s.step.valueSet
		if h.group != d.groups || len(h.stakes) > 0 {
			if n := h.scarcity(s.recipient()); n < least {
				leader, least = s, n
			}
			if h.left < plenty || len(h.stakes) > 0 {
				d.scarce = append(d.scarce, s)
			}
		}
		if h.group != d.groups {
			h.group, h.needed = d.groups, 0
		}
		h.needed++
		if s.next == 0 {
			break
		}
	}
	fewest := float32(math.MaxFloat32)
	for try := 0; try < wishTries && fewest > 0; try++ {
		wish := leader.step.faces[leader.step.peek(leader.recipient(), &d.rng).value].hash
		var n float32
		if least < plenty {
			n = d.unserved(wish, fewest)
		}
		if n < fewest {
			top.wish, top.wishes, fewest = wish, true, n
		}
	}
}

// unserved is about how many spans of the group at hand cannot have a value. It stops counting at limit.
func (d *Assigner) unserved(wish uint64, limit float32) (n float32) {
	for i := 0; i < len(d.scarce) && n < limit; i++ {
		h := d.scarce[i].step.valueSet
		_, room := h.seek(wish, d.scarce[i].cell)
		if room >= h.needed {
			continue
		}
		if short := float32(h.needed - room); len(h.stakes) == 0 {
			n += short
		} else {
			n += short / float32(h.needed)
		}
	}
	return n
}
