package analysis

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
)

// maxSteps is the most points of a chart, or cells of a strip.
const maxSteps = 240

// regions returns the regions that a filter selects.
func (s *Server) regions(ctx context.Context, f query.Filter) ([]query.Region, error) {
	if err := api.CheckRange(f); err != nil {
		return nil, err
	}
	all, err := s.allRegions(ctx)
	return slices.DeleteFunc(all, func(r query.Region) bool { return len(f.Regions) > 0 && !slices.Contains(f.Regions, r.Name) }), err
}

// allRegions puts r2 before r10.
func (s *Server) allRegions(ctx context.Context) ([]query.Region, error) {
	all, err := s.engine.Regions(ctx)
	slices.SortStableFunc(all, func(a, b query.Region) int { return compareRegions(a.Name, b.Name) })
	return all, err
}

func compareRegions(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), len(a)-len(b), cmp.Compare(a, b))
}

// stepFor returns a step that holds whole windows of every region. Long ones
// are whole steps of blocks, which are much cheaper to read.
func stepFor(f query.Filter, regions []query.Region) time.Duration {
	unit := time.Duration(0)
	for _, r := range regions {
		for _, length := range r.Lengths(f.From, f.To) {
			unit = lcm(unit, length)
		}
	}
	if unit == 0 {
		unit = time.Minute
	}
	least := f.To.Sub(f.From) / maxSteps
	unit = lcm(unit, query.StoredStep(least))
	return max((least+unit-1)/unit, 1) * unit
}

// lcm is the least common multiple, of those that are not zero.
func lcm(a, b time.Duration) time.Duration {
	if a == 0 || b == 0 {
		return a + b
	}
	x, y := a, b
	for y != 0 {
		x, y = y, x%y
	}
	return a / x * b
}

// union returns the regions of both lists, in order.
func union(a, b []string) []string {
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(a, b)), compareRegions))
}

// except returns the regions of one list that another lacks.
func except(regions, others []string) []string {
	return list(slices.DeleteFunc(slices.Clone(regions), func(r string) bool { return slices.Contains(others, r) }))
}
