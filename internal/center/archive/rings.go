package archive

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

// The default and the largest Budget of a RingQuery.
const (
	DefaultBudget = 10 * time.Second
	MaxBudget     = 2 * time.Minute
)

// RingQuery is a search of every span that the regions' rings hold. docs/reference/search.md describes it.
type RingQuery struct {
	Query    *search.Query
	From, To time.Time // only spans that are counted in this time match; zero is no bound
	Regions  []string  // only their spans match; none means all
	Limit    int       // query.DefaultTraces; at most MaxTraces
	// Budget is how long the regions search. Fetching what they found may take some seconds more.
	Budget time.Duration
	Match  func(*Trace) bool // a last filter, on the whole trace
	Bare   bool              // the traces are returned without their Parts
	// Progress, if set, is given the results so far whenever they change. The search waits for it.
	Progress func(*RingResults)
}

func (q *RingQuery) limit() int { return cmp.Or(q.Limit, query.DefaultTraces) }

func (q *RingQuery) sought() search.Sought {
	return search.Sought{Query: q.Query, From: nanoseconds(q.From), To: nanoseconds(q.To)}
}

// RingResults is the answer to a RingQuery, or the answer so far.
type RingResults struct {
	Traces  []*Match        `json:"traces"` // newest first
	Regions []RegionCovered `json:"regions"`
	Done    bool            `json:"done"`
	// Complete means that every span of the range which was acknowledged before the search has been looked at.
	Complete bool `json:"complete"`
	// Notes say in words why it is not, unless that is only the limit.
	Notes []string `json:"notes"`
}

// Match is a trace that a search found.
type Match struct {
	Listed
	Trace *Trace `json:"-"`
	// Fetching is set while only the span that led to the trace is known.
	Fetching bool          `json:"fetching,omitempty"`
	Matches  int           `json:"matches"` // how many of its spans the query selects
	Matched  []MatchedSpan `json:"matched"` // the first few of them
}

func newestFirst(a, b *Match) int { return b.Start.Compare(a.Start) }

// MatchedSpan is a span that a query selects.
type MatchedSpan struct {
	ID        string        `json:"span_id"`
	Service   string        `json:"service"`
	Operation string        `json:"operation"`
	Start     time.Time     `json:"start"`
	Duration  time.Duration `json:"duration_ns"`
}

// shownMatches is how many spans a Match lists.
const shownMatches = 3

// RegionCovered says what a search covered in one region. Its times are those at which spans arrived.
type RegionCovered struct {
	Region string      `json:"region"`
	State  SearchState `json:"state"`
	// HeldFrom is how far back the shortest of its rings reaches.
	HeldFrom time.Time `json:"held_from,omitzero"`
	// All that arrived between these has been searched, but for the Gaps.
	SearchedFrom time.Time `json:"searched_from,omitzero"`
	SearchedTo   time.Time `json:"searched_to,omitzero"`
	Gaps         []Gap     `json:"gaps"`
	DroppedKeys  []string  `json:"dropped_keys,omitempty"` // those that the query names
}

// SearchState says whether a region is still searching, or why it is not.
type SearchState string

// The states.
const (
	Searching   SearchState = "searching"
	Finished    SearchState = "finished" // it has searched all that its rings hold
	AtLimit     SearchState = "limit"    // enough traces were found
	OutOfBudget SearchState = "budget"
	Unreachable SearchState = "unreachable"
)

// Gap is a time of arrival of which some spans could not be searched. A zero time is no bound.
type Gap struct {
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
	Why  string    `json:"why"`
}

// SearchRings asks the regions for the traces that match a query. Its errors are those of package query: a region that
// does not answer is no error, and the results say so. It calls query.Show for the traces that it holds.
func (a *Archive) SearchRings(ctx context.Context, q RingQuery) (*RingResults, error) {
	if err := a.allow(ctx, "search the regions"); err != nil {
		return nil, err
	}
	sought := q.sought()
	program, err := search.Compile(sought, nil)
	q.Limit, q.Budget = q.limit(), cmp.Or(q.Budget, DefaultBudget)
	regions := a.regions()
	switch unknown := slices.IndexFunc(q.Regions, func(name string) bool { return !slices.Contains(regions, name) }); {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", query.ErrInvalid, err)
	case q.Limit < 0 || q.Limit > MaxTraces:
		return nil, fmt.Errorf("%w: the limit is %d; a search returns 1 to %d real traces", query.ErrInvalid, q.Limit, MaxTraces)
	case q.Budget < 0 || q.Budget > MaxBudget:
		return nil, fmt.Errorf("%w: the budget of a search is at most %s", query.ErrInvalid, MaxBudget)
	case !q.To.IsZero() && q.To.Before(q.From):
		return nil, fmt.Errorf("%w: the range ends before its start", query.ErrInvalid)
	case unknown >= 0:
		return nil, fmt.Errorf("%w: there is no region %.80q", query.ErrInvalid, q.Regions[unknown])
	}
	return newRingSearch(a, q, sought, program, regions).run(ctx)
}

// nanoseconds returns a bound of a range as search.Sought has it.
func nanoseconds(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return max(int64(t.Sub(time.Unix(0, 0))), 1) // Sub does not overflow
}

func timeOf(nanoseconds int64) time.Time {
	if nanoseconds <= 1 || nanoseconds == math.MaxInt64 {
		return time.Time{}
	}
	return time.Unix(0, nanoseconds).UTC()
}

// results describes the search as it is now.
func (s *ringSearch) results(done bool) *RingResults {
	out := &RingResults{Traces: append(append([]*Match{}, s.found...), s.previews...), Regions: []RegionCovered{}, Done: done, Complete: done, Notes: []string{}}
	slices.SortStableFunc(out.Traces, newestFirst)
	for _, r := range s.regions {
		if r.chosen {
			covered := s.covered(r, done)
			notes := covered.notes(s.From)
			out.Regions, out.Notes = append(out.Regions, covered), append(out.Notes, notes...)
			out.Complete = out.Complete && covered.State == Finished && len(notes) == 0
		}
	}
	if s.noRoom {
		out.Complete, out.Notes = false, append(out.Notes, "the traces are large, so the search ended early")
	}
	return out
}

func (s *ringSearch) covered(r *searchedRegion, done bool) RegionCovered {
	c := RegionCovered{Region: r.name, State: Searching, Gaps: []Gap{}, DroppedKeys: r.last.Dropped}
	searched, open := r.last.Searched, 0
	for _, h := range slices.Concat(s.waiting, s.gathering, r.undecided, r.probing) {
		if h.region == r {
			searched.Lacks(h.Arrived)
			open++
		}
	}
	switch {
	case r.last.Done && open == 0:
		c.State = Finished
	case r.err != nil:
		c.State, c.Gaps = Unreachable, []Gap{{Why: r.err.Error()}}
	case done && s.wanted() <= 0:
		c.State = AtLimit
	case done:
		c.State = OutOfBudget
	}
	if len(r.last.Gaps) == 0 { // it has not reported
		return c
	}
	held := r.last.Gaps[0].To
	if c.HeldFrom = timeOf(held); max(searched.Since, held) < searched.Until {
		c.SearchedFrom, c.SearchedTo = timeOf(max(searched.Since, held)), timeOf(searched.Until)
	}
	for _, l := range slices.Concat(r.last.Gaps[1:], r.gaps) {
		said := slices.ContainsFunc(c.Gaps, func(g Gap) bool { return g.Why == l.Why })
		if l.To >= s.program.From && !said { // a span may arrive at any time after its end
			c.Gaps = append(c.Gaps, Gap{timeOf(l.From), timeOf(l.To), l.Why})
		}
	}
	return c
}

// notes says what the region did not search of a range with this start, but for what the limit left out.
func (c *RegionCovered) notes(from time.Time) (notes []string) {
	add := func(format string, args ...any) { notes = append(notes, c.Region+": "+fmt.Sprintf(format, args...)) }
	for _, key := range c.DroppedKeys {
		add("it drops the key %q, so no span has it", key)
	}
	for _, gap := range c.Gaps {
		add("%s", gap.Why)
	}
	switch {
	case c.State == OutOfBudget && c.SearchedFrom.IsZero():
		add("the search's budget was spent before it had covered any time in full")
	case c.State == OutOfBudget:
		add("the search's budget was spent, and it covered only the spans that arrived from %s to %s", exact.Clock(c.SearchedFrom.UnixNano()), exact.Clock(c.SearchedTo.UnixNano()))
	case c.State != AtLimit && from.Before(c.HeldFrom):
		add("its rings hold every span only since %s", exact.Clock(c.HeldFrom.UnixNano()))
	}
	return notes
}
