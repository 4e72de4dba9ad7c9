// Package grafana has what the APIs for Grafana's Tempo and Pyroscope data sources share: which part of a graph's range may be drawn.
// Those APIs have little room for warnings, so a step without data must have no point, and never a zero.
package grafana

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
)

// The most steps of one series, and the most points of one answer.
const (
	MaxSteps  = 11_000
	MaxPoints = 1_000_000
)

// ErrTooManyPoints is the error of an answer past MaxSteps or MaxPoints.
var ErrTooManyPoints = fmt.Errorf("%w: an answer may have %d steps, and %d points in all; ask for a longer step or fewer series", query.ErrLimit, MaxSteps, MaxPoints)

// Source is a center node's data.
type Source struct {
	*query.Engine
	Metrics *prom.Server
}

// Range is the part of a request's range for which its regions should have delivered their windows by now. It may be empty.
type Range struct {
	From, To time.Time
	// First is where the history of the oldest region starts, and Last is the end of the newest window that every
	// punctual region has delivered. Neither depends on the request's range.
	First, Last time.Time
	Regions     []query.Region
}

// Delivered returns the Range of the regions that a test accepts. A region whose windows are overdue does not shorten it, and has a gap in it.
func (s Source) Delivered(ctx context.Context, from, to time.Time, accepts func(region string) bool) (Range, error) {
	regions, err := s.Regions(ctx)
	if err != nil {
		return Range{}, err
	} else if to.Before(from) {
		return Range{}, fmt.Errorf("%w: the range ends before its start", query.ErrInvalid)
	}
	r := Range{First: s.Now(), Last: s.Now(), Regions: slices.DeleteFunc(regions, func(r query.Region) bool { return !accepts(r.Name) })}
	for _, region := range r.Regions {
		overdue, err := s.Metrics.UnusualGaps(ctx, []ledger.Range{{Region: region.Name, State: ledger.Pending}})
		if err != nil {
			return r, err
		}
		if r.First = clock.Earlier(r.First, cmp.Or(region.First, r.First)); len(overdue) == 0 {
			r.Last = clock.Earlier(r.Last, region.Next)
		}
	}
	r.From, r.To = clock.Later(from, r.First), clock.Earlier(to, r.Last)
	return r, nil
}

// Empty reports whether the range has no time, or no region.
func (r Range) Empty() bool { return !r.From.Before(r.To) || len(r.Regions) == 0 }

// Undelivered is the warning for a request whose range reaches past Last.
func (r Range) Undelivered() string {
	return "the windows after " + r.Last.UTC().Format(time.RFC3339) + " are not delivered yet"
}

// Filter selects a range that is not empty.
func (r Range) Filter() query.Filter {
	f := query.Filter{From: r.From, To: r.To}
	for _, region := range r.Regions {
		f.Regions = append(f.Regions, region.Name)
	}
	return f
}

// AddCoverage adds to an answer's coverage that of one more read.
func AddCoverage(c *query.Coverage, more query.Coverage) {
	c.Gaps, c.Incomplete, c.Notes = union(c.Gaps, more.Gaps), union(c.Incomplete, more.Incomplete), union(c.Notes, more.Notes)
	c.BadClocks = union(c.BadClocks, more.BadClocks)
}

func union[T comparable](all, more []T) []T {
	return append(all, slices.DeleteFunc(slices.Clone(more), func(one T) bool { return slices.Contains(all, one) })...)
}

// Missing reports whether a step lacks a whole window of a region, or if that is empty, of any. Such a step gets no point.
// A region that has never delivered does not count, or one that is only planned would blank every graph.
func Missing(c query.Coverage, region string, start, end time.Time) bool {
	return slices.ContainsFunc(c.Gaps, func(m ledger.Range) bool {
		return m.Reason.Code != mark.NeverDelivered && touches(m, region, start, end)
	})
}

// Whole reports whether a step surely lacks nothing, so that it may be drawn as zero if it has no data.
func Whole(c query.Coverage, region string, start, end time.Time) bool {
	within := func(m ledger.Range) bool { return touches(m, region, start, end) }
	return !slices.ContainsFunc(c.Gaps, within) && !slices.ContainsFunc(c.Incomplete, within)
}

func touches(m ledger.Range, region string, start, end time.Time) bool {
	return (region == "" || m.Region == region) && m.Start.Before(end) && m.End.After(start)
}
