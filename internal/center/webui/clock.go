package webui

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// maxSteps is the most points of a chart, or cells of a strip.
const maxSteps = 240

// regions returns the regions that a filter selects.
func (s *server) regions(ctx context.Context, f query.Filter) ([]query.Region, error) {
	if err := bounded(f); err != nil {
		return nil, err
	}
	all, err := s.allRegions(ctx)
	return slices.DeleteFunc(all, func(r query.Region) bool { return len(f.Regions) > 0 && !slices.Contains(f.Regions, r.Name) }), err
}

// allRegions puts r2 before r10.
func (s *server) allRegions(ctx context.Context) ([]query.Region, error) {
	all, err := s.engine.Regions(ctx)
	stem := func(r query.Region) string { return strings.TrimRight(r.Name, "0123456789") }
	slices.SortStableFunc(all, func(a, b query.Region) int { return cmp.Or(cmp.Compare(stem(a), stem(b)), len(a.Name)-len(b.Name)) })
	return all, err
}

// stepFor returns a step that holds whole windows of every region. Long ones
// are whole roll-ups, which are much cheaper to read.
func stepFor(f query.Filter, regions []query.Region) time.Duration {
	unit := time.Duration(0)
	for _, r := range regions {
		unit = lcm(unit, r.Window)
	}
	if unit == 0 {
		unit = time.Minute
	}
	least := f.To.Sub(f.From) / maxSteps
	switch {
	case least > 10*time.Minute:
		unit = lcm(unit, time.Hour)
	case least > time.Minute:
		unit = lcm(unit, 10*time.Minute)
	}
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

// overlap is how much of [from, to) lies in [start, end).
func overlap(from, to, start, end time.Time) time.Duration {
	return max(0, min(to.Sub(from), to.Sub(start), end.Sub(from), end.Sub(start)))
}

// reported is for how much of a range a region has data. Rates are divided by
// this, so that a gap does not read as less traffic.
func reported(r query.Region, gaps []ledger.Range, from, to time.Time) time.Duration {
	if r.Epoch == 0 {
		return 0
	}
	from, to = ledger.Floor(from, r.Window), ledger.Ceil(to, r.Window)
	if from.Before(r.First) {
		from = r.First
	}
	d := max(to.Sub(from), 0)
	for _, g := range gaps {
		if g.Region == r.Name {
			d -= overlap(from, to, g.Start, g.End)
		}
	}
	return max(d, 0)
}

// perSecond is a count over the time reported. Late spans can predate a region's
// first window, so with no such time it is over the whole range.
func perSecond(count uint64, reported, whole time.Duration) float64 {
	if reported == 0 {
		reported = whole
	}
	return float64(count) / reported.Seconds()
}

// meanReported is the seconds reported, averaged over the regions that have any.
func meanReported(regions []query.Region, gaps []ledger.Range, f query.Filter) float64 {
	var sum, n float64
	for _, r := range regions {
		if d := reported(r, gaps, f.From, f.To); d > 0 {
			sum += d.Seconds()
			n++
		}
	}
	return sum / max(n, 1)
}

// delivered is the end of a region's last delivered window in a range that ends at to.
func delivered(r query.Region, to time.Time) time.Time {
	if to.Before(r.Next) {
		return ledger.Ceil(to, r.Window)
	}
	return r.Next
}
