package analysis

import (
	"cmp"
	"maps"
	"slices"

	"tracefold/internal/center/query"
)

const maxSpots = 100

// spot is an operation's own time on the critical path, wherever it is called, per tree.
type spot struct {
	place
	Now    float64 `json:"now_ns"`
	Before float64 `json:"before_ns"`
	// Grew means that some of its spans got slower or more frequent, and enough of them to rule out chance.
	Grew bool `json:"grew,omitempty"`
}

type place struct {
	Service   string `json:"service"`
	Operation string `json:"operation"`
	// Waiting means that it is a call. Whatever of that no callee's span covers is not the service's own work:
	// the callee is in another region, never answered or sends no spans, or the time went on the way.
	Waiting bool `json:"waiting,omitempty"`
}

// spots returns all operations, those with the most critical time first. Each service's totals are spots without an operation.
func spots(both sides) []*spot {
	now, before := both.now, both.before
	all, trees, treesBefore := map[place]*spot{}, now.Paths.Trees(), before.Paths.Trees()
	// Below a new call, all is new.
	var walk func(p, was *query.Path, isNew bool, add func(*spot, *query.Path, bool))
	walk = func(parent, parentBefore *query.Path, isNew bool, add func(*spot, *query.Path, bool)) {
		for _, p := range parent.Children {
			was, rose := parentBefore.Child(p.Op), isNew
			if parentBefore != nil {
				rose = grew(pathTally(cmp.Or(was, &query.Path{}), cmp.Or(parentBefore.Count, treesBefore)), pathTally(p, cmp.Or(parent.Count, trees))) &&
					(was != nil || before.ofCall(parent, p, now) != unsampled)
			}
			waiting := roleOf(query.Labels{Kind: p.Op.Kind}) == madeSpans
			for _, key := range []place{{p.Op.Service, "", waiting}, {p.Op.Service, p.Op.Name, waiting}} {
				all[key] = cmp.Or(all[key], &spot{place: key})
				add(all[key], p, rose)
			}
			walk(p, was, rose && was == nil, add)
		}
	}
	walk(now.Paths, before.Paths, false, func(s *spot, p *query.Path, rose bool) {
		s.Now, s.Grew = s.Now+p.Critical/float64(trees), s.Grew || rose
	})
	walk(before.Paths, nil, false, func(s *spot, p *query.Path, _ bool) { s.Before += p.Critical / float64(treesBefore) })
	return slices.SortedFunc(maps.Values(all), func(a, b *spot) int {
		return cmp.Or(cmp.Compare(max(b.Now, b.Before), max(a.Now, a.Before)), cmp.Compare(a.Service, b.Service), cmp.Compare(a.Operation, b.Operation))
	})
}

// listSpots lists the first of the services' totals, and then the first of the operations.
func (t *trees) listSpots(sorted []*spot) {
	services := slices.DeleteFunc(slices.Clone(sorted), func(s *spot) bool { return s.Operation != "" })
	operations := slices.DeleteFunc(sorted, func(s *spot) bool { return s.Operation == "" })
	t.Spots = append(first(services, maxSpots), first(operations, maxSpots)...)
	t.OmittedServices, t.OmittedOperations = max(len(services)-maxSpots, 0), max(len(operations)-maxSpots, 0)
}

func grew(before, after *tally) bool {
	return slices.ContainsFunc(tableSigmas.shifts(before, after), func(s shift) bool { return s.Measure != errorShare && s.After > s.Before })
}
