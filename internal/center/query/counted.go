package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
)

// An overloaded region only counts some of its traces. Their spans are in every count and percentile, and in what was sent. They are
// in no tree, call or attribute value, so the answers about those say what share was kept. The table GaveUp has their number.

// CountedOnly is why a search may lack traces that would match.
const CountedOnly = "a region was overloaded and only counted some traces, which no search can find"

// needsTraces reports whether a query of sums lacks the spans that were only counted.
func (q *SumsQuery) needsTraces() bool {
	return q.calls() && (!q.exact() || slices.Contains(q.Exact, sums.Received))
}

// lackingTraces returns a series that Lacks traces for each of some regions in which some spans, of a service or of any, were only counted.
func (s *selection) lackingTraces(ctx context.Context, scopes []scope, service string, step time.Duration) (lacking []*Series, _ error) {
	for _, sc := range scopes {
		counted, err := s.gaveUp(ctx, sc, service, model.GaveUpWholeTraces, step)
		if err != nil {
			return nil, err
		} else if len(counted) == 0 {
			continue
		}
		all, err := s.spansOf(ctx, sc, service, step)
		if err != nil {
			return nil, err
		}
		var lost, total uint64
		found, marked := &Series{}, map[int64]bool{}
		for _, p := range counted {
			lost, marked[p.Start.UnixNano()], found.Points = lost+p.Count, true, append(found.Points, Point{Start: p.Start})
		}
		for _, p := range all {
			if marked[p.Start.UnixNano()] {
				total += p.Count
			}
		}
		found.Labels = Labels{Region: sc.Name, Unjudged: true, Lacks: mark.CountedOnly.With(keptShare(lost, total))}
		lacking = append(lacking, found)
	}
	return lacking, nil
}

// gaveUp returns the steps in which a service, or any, gave up something.
func (s *selection) gaveUp(ctx context.Context, sc scope, service, what string, step time.Duration) ([]Point, error) {
	if !sc.IsCoarsened(sc.from, sc.to) {
		return nil, nil
	}
	q := SumsQuery{Filter: Filter{Service: service}, Table: sums.GaveUp, Step: step, CountsOnly: true, MatchKey: "gave up " + what}
	q.Named(what)
	return s.pointsOf(ctx, q, sc)
}

// spansOf returns the steps in which a service, or any, has spans.
func (s *selection) spansOf(ctx context.Context, sc scope, service string, step time.Duration) ([]Point, error) {
	return s.pointsOf(ctx, SumsQuery{Filter: Filter{Service: service}, Table: sums.Brief, Step: step, CountsOnly: true}, sc)
}

// pointsOf answers a query that is by nothing.
func (s *selection) pointsOf(ctx context.Context, q SumsQuery, sc scope) ([]Point, error) {
	all, err := s.engine.addUp(ctx, q, []scope{sc}, &s.usage)
	if i := slices.IndexFunc(all, func(s *Series) bool { return !s.Unjudged }); i >= 0 {
		return all[i].Points, err
	}
	return nil, err
}

// lackingOtherEnds returns a series for each selected region whose traces of a service may go on in a region that only counted some.
// Each region chooses its own share, so a trace may be whole in one and counted in the other. Nothing says which traces crossed.
func (s *selection) lackingOtherEnds(ctx context.Context, service string, step time.Duration) (lacking []*Series, _ error) {
	for _, r := range s.view.Regions {
		other := scope{Region: r}
		other.from, other.to = r.Align(clamp(s.From), clamp(cmp.Or(s.To, end)))
		if !slices.ContainsFunc(s.scopes, func(sc scope) bool { return sc.Name != r.Name }) {
			continue
		}
		counted, err := s.lackingTraces(ctx, []scope{other}, "", step)
		if err != nil {
			return nil, err
		} else if len(counted) == 0 {
			continue
		}
		reason := mark.Reason{Code: mark.OtherCounted, Other: r.Name, Detail: counted[0].Lacks.Detail}
		runs := s.runsOf(counted[0], step, reason)
		for _, sc := range s.scopes {
			if sc.Name == r.Name {
				continue
			}
			cut := sc.WithCutCalls(runs, sc.from, sc.to)
			if len(cut) == 0 {
				continue
			}
			own, err := s.spansOf(ctx, sc, service, step)
			if err != nil {
				return nil, err
			}
			found := &Series{Labels: Labels{Region: sc.Name, Unjudged: true, Lacks: reason}}
			for _, p := range own {
				overlaps := func(run ledger.Range) bool {
					return p.Start.Before(run.End) && pointEnd(sc.Region, p.Start, step).After(run.Start)
				}
				if step == 0 || slices.ContainsFunc(cut, overlaps) {
					found.Points = append(found.Points, Point{Start: p.Start})
				}
			}
			if len(found.Points) > 0 {
				lacking = append(lacking, found)
			}
		}
	}
	return lacking, nil
}

// keptShare words how many of some spans are in whole traces. It rounds down, so it never says all.
func keptShare(countedOnly, all uint64) string {
	switch kept := all - min(countedOnly, all); {
	case kept == 0:
		return "none of these spans is in a whole trace"
	case 100*kept < all:
		return "under 1% of these spans are in whole traces"
	default:
		return fmt.Sprintf("%d%% of these spans are in whole traces", 100*kept/all)
	}
}

// markCountedOnly adds the windows in which some spans of the selection's service were only counted. It is for answers from models.
func (s *selection) markCountedOnly(ctx context.Context, c *Coverage) error {
	lacking, err := s.lackingTraces(ctx, s.scopes, s.Service, PerWindow)
	s.markLacking(c, lacking)
	return err
}

// markCountedTrees is markCountedOnly for an answer that also shows what lies above and under those spans.
func (s *selection) markCountedTrees(ctx context.Context, c *Coverage) error {
	if err := s.markCountedOnly(ctx, c); err != nil {
		return err
	}
	lacking, err := s.lackingOtherEnds(ctx, s.Service, PerWindow)
	s.markLacking(c, lacking)
	return err
}

func (s *selection) markLacking(c *Coverage, lacking []*Series) {
	for _, found := range lacking {
		c.Incomplete = append(c.Incomplete, s.runsOf(found, PerWindow, found.Lacks)...)
	}
}

// CountedOnly returns the runs of a filter's windows in which some spans of its service were only counted.
// Where the models have expired, it widens the range as counts by value do.
func (e *Engine) CountedOnly(ctx context.Context, f Filter) ([]ledger.Range, error) {
	return run(ctx, e, f, func(ctx context.Context, s *selection) ([]ledger.Range, error) {
		var c Coverage
		s.alignToDetails()
		err := s.markCountedOnly(ctx, &c)
		return c.Incomplete, err
	})
}

// doubtCountedOnly is markCountedTrees for a search.
func (s *selection) doubtCountedOnly(ctx context.Context, answer *Traces) error {
	err := s.markCountedTrees(ctx, &answer.Coverage)
	if slices.ContainsFunc(answer.Incomplete, func(r ledger.Range) bool { return r.Reason.Code == mark.CountedOnly }) {
		answer.Unknown = append(answer.Unknown, CountedOnly)
	}
	return err
}

// countedServices returns those of which some pieces have spans that were only counted.
func (e *Engine) countedServices(ctx context.Context, pieces []heldBy) (_ map[string]bool, err error) {
	found := map[string]bool{}
	for i := 0; i < len(pieces) && err == nil; i++ {
		s := &scanner{Engine: e, region: pieces[i].region, table: sums.GaveUp}
		err = s.scan(ctx, pieces[i].piece, func(service string) func(*sums.Row) {
			return func(r *sums.Row) {
				if !found[service] && string(r.Name) == model.GaveUpWholeTraces {
					found[strings.Clone(service)] = true
				}
			}
		})
	}
	return found, err
}

// stacklessShare returns the part of a profile's time that has no stack, if that is much and its service gave up stacks.
// An overloaded region keeps only the totals of some profiles.
func (s *selection) stacklessShare(ctx context.Context, stackless, all uint64) (float64, error) {
	const least = 0.01
	share := float64(stackless) / float64(max(all, 1))
	for i := 0; i < len(s.scopes) && share > least; i++ {
		if steps, err := s.gaveUp(ctx, s.scopes[i], s.Service, model.GaveUpStacks, 0); len(steps) > 0 || err != nil {
			return share, err
		}
	}
	return 0, nil
}

// StacklessCaveat words a Profile's Stackless. It rounds down what is kept, so it never says all.
func StacklessCaveat(share float64) string {
	return fmt.Sprintf("only %d%% of the time has stacks, so each function's time and share may be too low", int(100*(1-share)))
}

// lostKeysOf returns what a flag means to joins. A trace that was only counted has no keys at either end.
func (q *SumsQuery) lostKeysOf(gaveUp string) []string {
	if gaveUp == model.GaveUpWholeTraces && q.needsTraces() {
		return []string{model.GaveUpCallerKeys, model.GaveUpCalleeKeys}
	}
	return []string{gaveUp}
}
