package supply

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"tracefold/internal/link"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

const (
	// maxTasks is how many tasks of searches a region works on at once. It refuses more.
	maxTasks = 64
	// fetches is how many of them may hold whole traces, and reports how many may have one of the lane's calls.
	fetches, reports = 3, 2
	// A fetch sends at most fetchBytes before compression, or fetchBytesEach for each of its traces if that is more.
	fetchBytes, fetchBytesEach = 4 << 20, 128 << 10
	// forgetAfter is how long a search may go without a step before a new one takes its memory.
	forgetAfter = 30 * time.Second
	// estimateTime is how long an estimate waits for a slow node, which it does not need.
	estimateTime = 250 * time.Millisecond
)

// tasks does a region's part of the center's searches, on the node that ships, for as long as one connection lasts.
type tasks struct {
	*Node
	lane                         Caller
	working, fetching, reporting chan struct{}
	large, small                 chan struct{} // the places of counts
	searches                     *lru.Cache[uint64, *regionSearch]
	// silent has the nodes that have failed to answer a search, which does not wait for them again.
	silent *lru.Cache[silence, struct{}]
}

type silence struct {
	search uint64
	member string // its ID
}

func newTasks(n *Node, lane Caller) *tasks {
	searches, _ := lru.New[uint64, *regionSearch](2 * maxTasks) // the size is positive
	silent, _ := lru.New[silence, struct{}](64 * maxTasks)
	return &tasks{
		n, lane, make(chan struct{}, maxTasks), make(chan struct{}, fetches), make(chan struct{}, reports),
		make(chan struct{}, largeCounts), make(chan struct{}, smallCounts), searches, silent,
	}
}

// enter takes one of some places, unless ctx ends first.
func enter(ctx context.Context, places chan struct{}) (leave func(), _ error) {
	select {
	case places <- struct{}{}:
		return func() { <-places }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// do does a task and reports on it, unless the center has stopped waiting by then.
func (t *tasks) do(ctx context.Context, job exact.Job) {
	ctx, cancel := context.WithTimeout(ctx, job.Within)
	defer cancel()
	send := func(report search.Report, pieces []exact.Piece) {
		if leave, err := enter(ctx, t.reporting); err == nil {
			defer leave()
			report.Number = job.Number
			_, _ = t.lane.Call(search.RouteReport, exact.Pack(report, pieces)) // the center says so when a report does not come
		}
	}
	err := errors.New("too many searches are running in it")
	select {
	case t.working <- struct{}{}:
		defer func() { <-t.working }()
		err = t.answer(ctx, job.Task, send)
	default:
	}
	if err != nil {
		send(search.Report{Failure: err.Error()}, nil)
	}
}

func (t *tasks) answer(ctx context.Context, text []byte, send func(search.Report, []exact.Piece)) error {
	var task search.Task
	switch err := json.Unmarshal(text, &task); {
	case err != nil:
		return err
	case task.Estimate != nil:
		send(search.Report{Common: t.estimate(ctx, task.Estimate)}, nil)
	case task.Step != nil:
		s, err := t.resume(task.Step)
		if err != nil {
			return err
		}
		report, hits := s.step(ctx, *task.Step)
		if !report.Done {
			t.searches.Add(task.Step.Search, s)
		}
		send(report, hits)
	case task.Fetch != nil:
		leave, err := enter(ctx, t.fetching)
		if err != nil {
			return err
		}
		defer leave()
		found := t.fetch(ctx, *task.Fetch)
		send(search.Report{Gaps: found.gaps}, fitting(found.pieces, max(fetchBytes, len(task.Fetch.IDs)/16*fetchBytesEach)))
	case task.Count != nil:
		report, pieces, err := t.count(ctx, *task.Count)
		if err != nil {
			return err
		}
		send(report, pieces)
	case task.Weigh != nil:
		return t.weigh(ctx, *task.Weigh, send)
	default:
		return errors.New("it runs an older version")
	}
	return nil
}

// resume takes a search out of those that are remembered. One that is not, as after a new connection, begins again.
func (t *tasks) resume(step *search.Step) (*regionSearch, error) {
	if s, ok := t.searches.Peek(step.Search); ok && t.searches.Remove(step.Search) {
		return s, nil
	}
	for _, s := range t.searches.Keys() { // nobody says when a search has ended, and each may hold megabytes
		if idle, ok := t.searches.Peek(s); ok && time.Since(time.Unix(0, idle.stepped.Load())) > forgetAfter {
			t.searches.Remove(s)
		}
	}
	program, err := search.Compile(step.Sought, link.RegionDrops(t.cluster, t.cfg.Ring.DropKeys))
	return newRegionSearch(t, program), err
}

func (t *tasks) estimate(ctx context.Context, s *search.Sought) []int64 {
	ctx, cancel := context.WithTimeout(ctx, estimateTime)
	defer cancel()
	sums := make([]int64, search.MaxSets)
	for _, r := range gather[[search.MaxSets]int64](ctx, t.Node, estimatePath, func(coord.Member, int) any { return s }) {
		for i, n := range r.header {
			sums[i] += n
		}
	}
	return sums
}

// fetch returns what the region has of some traces.
func (t *tasks) fetch(ctx context.Context, f search.Fetch) haul {
	var wanted []exact.Piece
	for _, id := range splitIDs(f.IDs) {
		wanted = append(wanted, exact.Piece{Trace: id, Kinds: exact.Recalled})
	}
	skip := func(m coord.Member) bool { return t.silent.Contains(silence{f.Search, m.ID}) }
	found := t.find(ctx, wanted, lookup{TraceBytes: traceBytes, From: f.From, To: f.To, Paced: true, skip: skip})
	for _, m := range found.silent {
		t.silent.Add(silence{f.Search, m.ID}, struct{}{})
	}
	return found
}

// fitting cuts the largest traces until all take at most so many bytes, and puts the pieces of each together.
func fitting(pieces []exact.Piece, bytes int) (kept []exact.Piece) {
	room := map[span.TraceID]int{}
	for _, p := range pieces {
		room[p.Trace] += len(p.OTLP)
	}
	smallestFirst := slices.SortedFunc(maps.Keys(room), func(a, b span.TraceID) int { return cmp.Compare(room[a], room[b]) })
	for i, id := range smallestFirst {
		room[id] = min(room[id], bytes/(len(smallestFirst)-i))
		bytes -= room[id]
	}
	for _, p := range pieces {
		if room[p.Trace] < 0 {
			continue
		}
		if room[p.Trace] -= len(p.OTLP); room[p.Trace] < 0 {
			p.OTLP, p.Marks = nil, exact.Truncated
		}
		kept = append(kept, p)
	}
	exact.SortPieces(kept)
	return kept
}
