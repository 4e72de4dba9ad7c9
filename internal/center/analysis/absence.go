package analysis

import (
	"context"
	"math"
	"slices"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// Call trees are read from a sample of a range's models, and a job that runs once a minute can fall between those.
// So a call or a shape that the sample lacks is not thereby new, or gone. That takes proof: either every
// model of the range was read, or the sums, which count every span, have none of one of its parts.

// absence says whether a range has some call or shape.
type absence string

const (
	present   absence = ""          // the sample has it, or it is so rare that the range may lack it by chance
	absent    absence = "absent"    // no model of the range has it
	unsampled absence = "unsampled" // the sample lacks it, but a model that was not read may have it
)

// side is one of the two ranges whose call trees are compared.
type side struct {
	*query.Shapes
	shares map[uint64]float64 // by shape
	// spans returns the exact counts of a service's operations or, for sums.Calls, of its callees.
	spans func(service string, table sums.Table) map[string]sums.Value
	err   error // the first that spans met
	// cut means that the two sides' trees differ by calls that came late or were only counted, so that what either lacks proves nothing.
	cut bool
}

func (s *Server) sideOf(ctx context.Context, f query.Filter, sample *query.Shapes) *side {
	one := &side{Shapes: sample, shares: map[uint64]float64{}}
	for _, shape := range sample.Shapes {
		one.shares[shape.ID] = shape.Share
	}
	type key struct {
		service string
		table   sums.Table
	}
	known := map[key]map[string]sums.Value{}
	one.spans = func(service string, table sums.Table) map[string]sums.Value {
		if counts, ok := known[key{service, table}]; ok || one.err != nil {
			return counts
		}
		q := query.SumsQuery{Filter: query.Filter{From: f.From, To: f.To, Regions: f.Regions, Service: service}, Table: table, By: query.ByName, CountsOnly: true}
		answer, err := s.engine.Sums(ctx, q)
		if one.err = err; err != nil {
			return nil
		}
		counts := map[string]sums.Value{}
		for _, series := range answer.Series {
			counts[series.Name] = series.Points[0].Value
		}
		known[key{service, table}] = counts
		return counts
	}
	return one
}

// whole reports whether every model was read.
func (s *side) whole() bool { return s.Read == s.Models }

// expected reports whether this side's sample would hardly lack, by chance, what the other's has n times.
func (s *side) expected(n uint64, other *side) bool {
	const odds = 1e-4
	return math.Pow(share(other.Trees, other.Trees+s.Trees), float64(n)) < odds
}

// ofShape judges a shape of the other side.
func (s *side) ofShape(shape query.Counted, other *side) absence {
	if s.shares[shape.ID] > 0 || !s.expected(shape.Trees, other) {
		return present
	}
	seen := map[*query.Shape]bool{}
	var lacksPart func(parent *span.Op, part *query.Shape) bool
	lacksPart = func(parent *span.Op, part *query.Shape) bool {
		if s.neverCalled(parent, part.Op) || part.Status == span.StatusError && s.spans(part.Op.Service, sums.Totals)[part.Op.Name].Errors == 0 {
			return true
		}
		if seen[part] { // subtrees are shared
			return false
		}
		seen[part] = true
		return slices.ContainsFunc(part.Children, func(c query.Child) bool { return lacksPart(part.Op, c.Shape) })
	}
	return provenIf(s.whole() && !s.cut || lacksPart(nil, shape.Shape))
}

// ofCall judges a path of the other side which this one's sample lacks, though it has the path's parent.
func (s *side) ofCall(parent, call *query.Path, other *side) absence {
	// A loop can make many calls in one request.
	const leastCalls = 20
	if call.Received < leastCalls || !s.expected(call.Received, other) {
		return present
	}
	return provenIf(s.whole() && !s.cut || s.neverCalled(parent.Op, call.Op))
}

func provenIf(proven bool) absence {
	if proven {
		return absent
	}
	return unsampled
}

// neverCalled reports whether the sums rule out a call. parent is nil at the top of a tree.
func (s *side) neverCalled(parent, op *span.Op) bool {
	return s.spans(op.Service, sums.Totals)[op.Name].Count == 0 ||
		parent != nil && parent.Service != op.Service && s.spans(parent.Service, sums.Calls)[op.Service].Count == 0 && len(lackingTraces(s.Incomplete)) == 0
}

// sides is the call trees of a range and of its baseline. Without a baseline, before has no trees.
type sides struct{ now, before *side }

// findCuts returns the callees that the trees of one side lack clearly more often than the other's, since their spans came in later models.
func (s *Server) findCuts(ctx context.Context, both sides, now, before query.Filter) (callees []string, _ error) {
	calls, callers := map[query.ServiceCall]bool{}, map[string]bool{}
	for todo := slices.Concat(both.now.Paths.Children, both.before.Paths.Children); len(todo) > 0; todo = append(todo[1:], todo[0].Children...) {
		for _, c := range todo[0].Children {
			if caller := todo[0].Op.Service; c.Op.Service != caller {
				calls[query.ServiceCall{Caller: caller, Callee: c.Op.Service}], callers[caller] = true, true
			}
		}
	}
	if len(calls) == 0 || both.now.Trees == 0 || both.before.Trees == 0 || !both.now.whole() && !both.before.whole() {
		return nil, nil
	}
	joined, err := inEach(ctx, []query.Filter{now, before}, func(ctx context.Context, f query.Filter) (map[query.ServiceCall]uint64, error) {
		return s.engine.JoinedCalls(ctx, f, func(caller string) bool { return callers[caller] })
	})
	if err != nil {
		return nil, err
	}
	perTree := func(n uint64, one *side) *tally {
		return pathTally(&query.Path{Count: n, Received: n}, one.Trees*uint64(one.Models)/uint64(max(one.Read, 1)))
	}
	for call := range calls {
		if is, was := perTree(joined[0][call], both.now), perTree(joined[1][call], both.before); tableSigmas.busier(was, is) || tableSigmas.busier(is, was) {
			callees, both.now.cut, both.before.cut = append(callees, call.Callee), true, true
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(callees))), nil
}

// mixDiffers reports whether the samples differ in which calls they have or how often, by more than chance.
func (s sides) mixDiffers() bool {
	lacksShape := func(one, other *side) bool {
		return slices.ContainsFunc(other.Shapes.Shapes, func(c query.Counted) bool { return one.shares[c.ID] == 0 && one.expected(c.Trees, other) })
	}
	var moreOften func(p, other *query.Path, parents, otherParents uint64) bool
	moreOften = func(p, other *query.Path, parents, otherParents uint64) bool {
		return slices.ContainsFunc(p.Children, func(call *query.Path) bool {
			same := other.Child(call.Op)
			if same == nil {
				return tableSigmas.busier(pathTally(&query.Path{}, otherParents), pathTally(call, parents))
			}
			return tableSigmas.busier(pathTally(same, otherParents), pathTally(call, parents)) || moreOften(call, same, call.Count, same.Count)
		})
	}
	now, before := s.now.Paths, s.before.Paths
	return s.now.Trees > 0 && s.before.Trees > 0 && (lacksShape(s.now, s.before) || lacksShape(s.before, s.now) ||
		moreOften(now, before, now.Trees(), before.Trees()) || moreOften(before, now, before.Trees(), now.Trees()))
}
