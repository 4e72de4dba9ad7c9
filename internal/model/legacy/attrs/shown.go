package attrs

import "tracefold/internal/span"

// shown decides which of the values that are assigned to a class may be shown.
//
// A subset that several operations share does not say which of them had a value. An operation certainly had it only if
// it came more often than all the others have spans. Any other value is replaced by a placeholder, so that no span
// shows a value that its operation never had. The table's counts are not changed.
type shown struct {
	table  *Table
	subset subset
	others uint32 // the spans of other classes that the subset counts

	placeholders map[span.Type]*span.Pair
	resources    map[uint32]*span.Resource
	members      map[[2]uint32]uint32 // spans, by a resource's member and its value
}

func (t *Table) shown(k *key, class int) *shown {
	s := &shown{table: t, subset: t.subset(k, class)}
	if total := s.subset.total(); len(k.own(class)) == 0 {
		s.others = total - min(total, t.classes[class].count)
	}
	return s
}

// pair returns p, which has that value, or a placeholder for it.
func (s *shown) pair(value uint32, p *span.Pair) *span.Pair {
	if at := s.subset.find(value); at >= 0 && s.subset[at].n > s.others {
		return p
	}
	if s.placeholders == nil {
		s.placeholders = map[span.Type]*span.Pair{}
	}
	if s.placeholders[p.Type] == nil {
		s.placeholders[p.Type] = span.NewOpaquePair(p.Key, p.Type)
	}
	return s.placeholders[p.Type]
}

// resource returns the resource that has a value. Each of its attributes is judged by itself, as most are the same in all.
func (s *shown) resource(value uint32) *span.Resource {
	if s.resources == nil {
		s.resources, s.members = map[uint32]*span.Resource{}, map[[2]uint32]uint32{}
		for _, c := range s.subset {
			for m, v := range s.table.resources[c.value] {
				s.members[[2]uint32{uint32(m), v}] += c.n
			}
		}
	}
	if s.resources[value] == nil {
		var pairs []*span.Pair
		for m, v := range s.table.resources[value] {
			if v == absent {
				continue
			}
			p := s.table.members[m].pairs[v]
			if s.members[[2]uint32{uint32(m), v}] <= s.others {
				p = span.NewOpaquePair(p.Key, p.Type)
			}
			pairs = append(pairs, p)
		}
		s.resources[value] = span.NewResource(pairs)
	}
	return s.resources[value]
}
