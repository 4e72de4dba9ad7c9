package attrs

import (
	"cmp"
	"math"
	"slices"
)

// mostValues is how many values of a key are kept at all, beside steady ones.
const mostValues = 1024

// prune leaves out all but the busiest keys. A key with over gatedValues values keeps
// those that are steady, such as routes, and the most frequent others. Up to room
// values are all kept unless none came twice: they may be frequent on other shards.
func (s *sum) prune(room int) {
	if len(s.keys) <= maxKeys && !slices.ContainsFunc(s.keys[resourceKey+1:], func(k sumKey) bool { return k.values > gatedValues }) {
		return
	}
	n := s.totals(s.hits)
	steady, to := make([]bool, len(s.values)), make([]uint32, len(s.values))
	for _, b := range s.bundles {
		for _, v := range s.list(b.steady) {
			steady[v] = true
		}
	}
	byKey, uses := make([][]uint32, len(s.keys)), make([]uint64, len(s.keys))
	for id, v := range s.values {
		to[id] = uint32(id)
		uses[v.key] += n[id]
		if !v.other && !steady[id] && s.keys[v.key].values > gatedValues {
			byKey[v.key] = append(byKey[v.key], uint32(id))
		}
	}
	kept := s.busiestKeys(uses)
	for key := resourceKey + 1; key < len(byKey); key++ {
		if values := byKey[key]; len(values) > gatedValues && kept[key] {
			s.keys[key].many = true
			for _, v := range s.rareValues(values, n, room) {
				s.keys[key].remainder.add(uint32(s.values[v].hash))
				to[v] = s.other(uint32(key), s.values[v].typ)
			}
		}
	}
	for id := range to {
		if !kept[s.values[id].key] {
			to[id] = nothing
		}
	}
	s.replace(to)
}

// busiestKeys returns which keys are kept.
func (s *sum) busiestKeys(uses []uint64) []bool {
	uses[resourceKey] = math.MaxUint64
	kept, order := make([]bool, len(uses)), make([]int, len(uses))
	for key := range order {
		order[key] = key
	}
	slices.SortStableFunc(order, func(x, y int) int { return cmp.Compare(uses[y], uses[x]) })
	for i, key := range order {
		kept[key] = i < maxKeys
		s.lost.keys = s.lost.keys || !kept[key] && uses[key] > 0
	}
	return kept
}

// recur reports whether some values of a key come in several traces each. Those of an identifier do not.
func (s *sum) recur(values, uses uint64) bool { return 2*min(uses, s.traces) >= 5*values+6 }

// rareValues returns which of a key's many values join its remainder, given each one's spans.
func (s *sum) rareValues(values []uint32, n []uint64, room int) []uint32 {
	var uses, least uint64
	for _, v := range values {
		uses += n[v]
	}
	if len(values) <= room && uint64(len(values)) < min(uses, s.traces) {
		return nil
	}
	if !s.recur(uint64(len(values)), uses) { // so keep only those that stand out from the mean
		least = 3 * uses / uint64(len(values))
	}
	var rare, often []uint32
	for _, v := range values {
		if n[v] > least {
			often = append(often, v)
		} else {
			rare = append(rare, v)
		}
	}
	if len(often) > mostValues {
		slices.SortStableFunc(often, func(x, y uint32) int { return cmp.Compare(n[y], n[x]) })
		rare = append(rare, often[mostValues:]...)
	}
	return rare
}

// replace puts to[v] wherever value v is. Resources that become equal become one.
func (s *sum) replace(to []uint32) {
	replaceAll := func(values []uint32) {
		for i, v := range values {
			values[i] = to[v]
		}
	}
	for id := range to {
		if v := s.values[id]; v.key == resourceKey && id != nothing {
			s.listed = append(s.listed[:0], s.list(v.members)...)
			replaceAll(s.listed)
			to[id] = s.resource(s.listed)
		}
		s.values[id].pruned = s.values[id].pruned || to[id] != uint32(id)
	}
	for _, b := range s.bundles {
		replaceAll(s.list(b.steady))
	}
	replaceAll(s.hits)
	for _, g := range []grid{s.byBundle, s.byCell} {
		for i := range g {
			g[i].column = to[g[i].column]
		}
	}
	s.count(nil)
}
