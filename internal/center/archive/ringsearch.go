package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

const (
	// stepTime is how long a region searches before it reports, and so how long it goes on once nobody waits.
	stepTime = 600 * time.Millisecond
	// stragglerTime is how long the first region to answer waits for the others, so that the nearest does not fill the results alone.
	stragglerTime = 300 * time.Millisecond
)

var errNoReport = errors.New("it did not answer in time: its link is down or busy")

// ringSearch is one search of the regions' rings.
//
// The center asks each region for one step after another. A region reports hits: traces that match, and traces that are undecided,
// as they may match with spans of other regions. For those, the center asks the other regions whether they have any.
// It then gathers as many traces as it still wants from all regions, and applies the query to each whole trace.
//
// Only run's goroutine uses the fields. Calls to regions run beside it, and each ends by sending it a function.
type ringSearch struct {
	RingQuery
	archive  *Archive
	program  *search.Program
	step     search.Step
	deadline time.Time
	regions  []*searchedRegion // all, chosen or not

	calls   sync.WaitGroup
	running int
	ended   chan func()

	seen      map[span.TraceID]bool // have been put in waiting
	waiting   []hit
	gathering []hit
	previews  []*Match // of those that are being gathered
	found     []*Match
	lastRound bool // a gathering began after the deadline
	noRoom    bool
	err       error
}

// searchedRegion is one region's part in a search.
type searchedRegion struct {
	name   string
	chosen bool
	// ctx ends with the first call that fails, so that no other waits for the region again.
	ctx  context.Context
	fail context.CancelCauseFunc
	err  error

	stepping           bool
	last               search.Report // of a step
	undecided, probing []hit
	gaps               []exact.Gap // for hits that the center could not decide
}

// hit is a trace that a region reported.
type hit struct {
	exact.Piece
	region *searchedRegion
	sure   bool
}

func piecesOf(hits []hit) (pieces []exact.Piece) {
	for _, h := range hits {
		pieces = append(pieces, h.Piece)
	}
	return pieces
}

func newRingSearch(a *Archive, q RingQuery, sought search.Sought, program *search.Program, regions []string) *ringSearch {
	s := &ringSearch{
		RingQuery: q, archive: a, program: program, step: search.Step{Sought: sought, Search: rand.Uint64()},
		ended: make(chan func()), seen: map[span.TraceID]bool{},
	}
	for _, name := range regions {
		s.regions = append(s.regions, &searchedRegion{name: name, chosen: len(q.Regions) == 0 || slices.Contains(q.Regions, name)})
	}
	return s
}

func (s *ringSearch) run(ctx context.Context) (*RingResults, error) {
	defer s.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, r := range s.regions {
		r.ctx, r.fail = context.WithCancelCause(ctx)
	}
	s.step.Leads, s.deadline = s.program.Leads(s.estimate(ctx)), time.Now().Add(s.Budget)
	var stragglers <-chan time.Time
	for patient := true; ; {
		patient = patient && slices.ContainsFunc(s.regions, func(r *searchedRegion) bool { return r.chosen && r.err == nil && r.last.Gaps == nil })
		if patient && len(s.waiting) > 0 && stragglers == nil {
			stragglers = time.After(stragglerTime)
		}
		if s.proceed(ctx, !patient); s.err != nil {
			return nil, s.err
		}
		if s.running == 0 || s.wanted() <= 0 {
			return s.results(true), nil
		}
		if s.Progress != nil {
			s.Progress(s.results(false))
		}
		select {
		case apply := <-s.ended:
			s.running--
			apply()
		case <-stragglers:
			patient = false
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

// wanted returns how many more traces the results have room for.
func (s *ringSearch) wanted() int {
	if s.noRoom {
		return 0
	}
	return s.Limit - len(s.found)
}

// proceed starts every call that is of use now.
func (s *ringSearch) proceed(ctx context.Context, mayGather bool) {
	left, lacking := time.Until(s.deadline), s.wanted()
	if mayGather && lacking > 0 && len(s.waiting) > 0 && s.gathering == nil && !s.lastRound {
		s.lastRound = left <= 0 && s.running == 0
		s.startGathering(ctx)
	}
	for _, h := range slices.Concat(s.waiting, s.gathering) {
		if h.sure {
			lacking--
		}
	}
	for _, r := range s.regions {
		first := r.last.Gaps == nil
		if lacking <= 0 || left <= 0 && !first || len(s.waiting) >= search.MaxFetch {
			continue
		}
		if len(r.undecided) > 0 && r.probing == nil {
			s.startProbe(ctx, r)
		}
		if r.chosen && r.err == nil && !r.stepping && !r.last.Done && len(r.undecided) < search.MaxFetch {
			s.startStep(ctx, r, min(lacking, search.MaxFetch), min(max(left, time.Millisecond), stepTime))
		}
	}
}

// start runs a call beside the search, which then runs the function that it returns.
func (s *ringSearch) start(ctx context.Context, call func() (apply func())) {
	s.running++
	s.calls.Go(func() {
		apply := call()
		select {
		case s.ended <- apply:
		case <-ctx.Done():
		}
	})
}

// ask gives a region a task, and waits for its report. Any goroutine may call it.
func (s *ringSearch) ask(ctx context.Context, region string, task search.Task, held *query.Reservation) reply {
	text, _ := json.Marshal(task) // plain fields
	r := reply{regionPieces: regionPieces{region: region}}
	if ctx.Err() == nil {
		r = s.archive.askRegion(ctx, askRequest{Region: region, Task: text}, held)
	}
	switch {
	case ctx.Err() != nil:
		r.err = context.Cause(ctx)
	case errors.Is(r.err, errSilent):
		r.err = errNoReport
	case r.Failure != "":
		r.err = errors.New(r.Failure)
	}
	return r
}

// estimate returns how common each of the query's sets is, if that can decide which of them the regions look for.
func (s *ringSearch) estimate(ctx context.Context) []int64 {
	common := make([]int64, search.MaxSets)
	if s.program.Leads(common) == s.program.Decisive() {
		return common
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make([]reply, len(s.regions))
	var calls sync.WaitGroup
	for i, r := range s.regions {
		if r.chosen {
			calls.Go(func() {
				if replies[i] = s.ask(ctx, r.name, search.Task{Estimate: &s.step.Sought}, nil); replies[i].err == nil {
					time.AfterFunc(stragglerTime, cancel)
				}
			})
		}
	}
	calls.Wait()
	for _, r := range replies {
		for i, n := range r.Common[:min(len(r.Common), len(common))] {
			common[i] += n
		}
	}
	return common
}

func (s *ringSearch) startStep(ctx context.Context, r *searchedRegion, want int, within time.Duration) {
	step := s.step
	r.stepping, step.Want, step.Within = true, want, within
	s.start(ctx, func() func() {
		got := s.ask(r.ctx, r.name, search.Task{Step: &step}, nil)
		return func() {
			if r.stepping, r.err = false, got.err; got.err != nil {
				r.fail(got.err)
				return
			}
			r.last = got.Report
			for i, p := range got.pieces {
				if h := (hit{p, r, i < got.Sure}); h.sure {
					s.enqueue(h)
				} else {
					r.undecided = append(r.undecided, h)
				}
			}
		}
	})
}

// enqueue puts a hit among those that wait to be gathered: the sure ones first, and then the newest.
func (s *ringSearch) enqueue(h hit) {
	if !s.seen[h.Trace] {
		at, _ := slices.BinarySearchFunc(s.waiting, h, func(a, b hit) int {
			return cmp.Or(cmp.Compare(bit(b.sure), bit(a.sure)), cmp.Compare(b.Arrived, a.Arrived))
		})
		s.seen[h.Trace], s.waiting = true, slices.Insert(s.waiting, at, h)
	}
}
