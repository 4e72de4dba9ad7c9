package attrs

import (
	"slices"

	"tracefold/internal/span"
)

// tableState is what is left of a table.
type tableState struct {
	*Table
	keys  []*keyState
	plans []*plan // by operation, from -1, and status
}

// plan is how to assign to a class.
type plan struct {
	fixed []*span.Pair // that all its spans have, and nothing follows or has rules for
	steps []step       // the other keys that it may have
}

// step returns which step is for a key, or -1.
func (p *plan) step(key uint64) int {
	for i := range p.steps {
		if p.steps[i].hash == key {
			return i
		}
	}
	return -1
}

// step is how to assign one key to a class. It repeats what is needed of the key, to save cache misses.
type step struct {
	*valueSet
	shown *shown
	faces []face
	hash  uint64 // of the key's name
	// The plan of the last ancestor that was asked, and its step for the key.
	parent     *plan
	parentStep int16
	follow     [2]uint8
	ruled      bool
	given      int32 // the step whose value the rules lead from; or -1, and that value is from
	from       uint32
	tilts      [maxKeyCauses]float32
}

func newTableState(t *Table) *tableState {
	ops := 1
	if len(t.classes) > 0 {
		ops = int(t.classes[len(t.classes)-1].op) + 2
	}
	s := &tableState{Table: t, plans: make([]*plan, 2*ops)}
	for number := range t.keys {
		k := &keyState{key: &t.keys[number], faces: make([]face, t.keys[number].size)}
		for v := range k.faces {
			if number == resourceKey {
				k.faces[v].hash = t.resource(v).Hash
			} else if v != absent {
				k.hash, k.faces[v] = k.pairs[v].KeyHash, face{k.pairs[v].Hash, k.pairs[v]}
			}
		}
		if len(k.causes) > 0 {
			k.setCauses(t, number)
		}
		s.keys = append(s.keys, k)
	}
	return s
}

func (t *Table) resource(v int) *span.Resource {
	var pairs []*span.Pair
	for m, value := range t.resources[v] {
		if value != absent {
			pairs = append(pairs, t.members[m].pairs[value])
		}
	}
	return span.NewResource(pairs)
}

// plan returns the plan of a class. A class that the table lacks, as it may in
// a flagged service, gets a resource alone.
func (s *tableState) plan(id classID) *plan {
	at := 2*int(id.op+1) + int(id.status)
	if at < 0 || at >= len(s.plans) {
		at, id = 0, classID{op: -1}
	}
	if s.plans[at] == nil {
		s.plans[at] = s.newPlan(id)
	}
	return s.plans[at]
}

func (s *tableState) newPlan(id classID) *plan {
	p := &plan{}
	c, found := slices.BinarySearchFunc(s.classes, id, func(c class, id classID) int { return c.compare(id) })
	if !found {
		if len(s.keys) > 0 && len(s.classes) > 0 {
			k := s.keys[resourceKey]
			p.steps = []step{{valueSet: k.newValueSet(s.subset(k.key, 0)), shown: s.shown(k.key, 0), faces: k.faces}}
		}
		return p
	}
	stepOf := make([]int32, len(s.keys))
	var fixed [32]*span.Pair
	var steps [16]step
	fixedPairs, otherSteps := fixed[:0], steps[:0]
	for number, k := range s.keys {
		stepOf[number] = -1
		subset := s.subset(k.key, c)
		switch {
		case number != resourceKey && subset.lacksKey():
		case number != resourceKey && len(subset) == 1 && !k.follows():
			fixedPairs = append(fixedPairs, k.pairs[subset[0].value])
		default:
			st := step{valueSet: k.valueSet(c, id.status), shown: s.shown(k.key, c), hash: k.hash, given: -1, follow: k.follow, faces: k.faces, ruled: k.rules != nil}
			for i := range k.causes {
				st.tilts[i] = fromSteps(tiltSteps * int(k.causes[i].tilts[c]))
			}
			if k.rules != nil {
				st.given, st.from = stepOf[k.given], s.subset(s.keys[k.given].key, c)[0].value
			}
			stepOf[number], otherSteps = int32(len(otherSteps)), append(otherSteps, st)
		}
	}
	p.fixed, p.steps = slices.Clone(fixedPairs), slices.Clone(otherSteps)
	return p
}
