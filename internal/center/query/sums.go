package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// By is the labels that tell the series of an answer apart. The rest are added up.
type By uint16

// The labels.
const (
	ByRegion By = 1 << iota
	ByService
	ByName
	ByKind
	ByStatus
	ByServed // the Kind is that of sums.Key.Brief
	ByNested
	ByRefused
	ByRoot
	ByWeight  // for a caller that weights sampled spans itself
	ByVersion // in Dimensions, as far as the table that the rest calls for has it: sums.Brief and sums.Rows do
	byOpen    // with ByKind: open calls to a service have the Kind sums.ToHost
)

// PerWindow is the Step that gives a point for each window.
const PerWindow time.Duration = 1

// Labels name a series. Those not in the query's By are zero.
type Labels struct {
	Region, Service       string
	Name                  string // the operation, or for edges the other service
	Kind                  span.Kind
	Status                span.Status
	Dimensions            sums.Dimensions // those of ByDimensions
	Nested, Refused, Root bool            // see sums.Marks
	Weight                float64         // how many spans each stands for
	// Unknown means that the rows are old or folded, or were not split by a key, so that a dimension which is not listed may have had any value.
	Unknown bool
	// Unjudged is such rows, which a filter can neither take nor refuse. It has no other label but the Region. Engine.Sums reports it as Incomplete.
	Unjudged bool
	// Lacks, if set, is why the answer may be short in the steps of this series, which is Unjudged and has no spans.
	Lacks mark.Reason
}

// SumsQuery asks for counts and duration histograms.
type SumsQuery struct {
	Filter
	// Table is what to add up: spans (the default), or sums.Calls or sums.Callers
	// for the calls that a service makes or gets, or sums.GaveUp.
	Table sums.Table
	By    By
	// ByDimensions is more labels. In calls, a key without the prefix sums.AtCaller or sums.AtCallee
	// is that of the Service's end, here and in filters. So are the Regions of Engine.Sums,
	// or without a Service, the callee's.
	ByDimensions []string
	// Step is the length of a point, counted from the Unix epoch. The range is
	// widened to whole steps. Zero gives one point for the range. Multiples of
	// 10 minutes are much the cheapest over long ranges. Where only longer steps are kept,
	// each of those counts at its start, and the answer has a note.
	Step time.Duration

	// These filter further, if set. They are called from several goroutines.
	// MatchName costs as much as ByName does.
	MatchService    func(service string) bool
	MatchName       func(name string) bool
	MatchSpan       func(span.Kind, span.Status) bool
	MatchNested     func(nested bool) bool
	MatchRoot       func(root bool) bool // where a release up to 1672ed94 summed the spans, the answer LacksExactCounts
	MatchDimensions map[string]func(value string) bool
	// MatchKey, if set, is equal only for queries whose functions are. Those share their work.
	MatchKey string

	// Peers adds the calls whose other end is a host, a database or a topic, and AsPeer
	// those whose own end is. Their Kind is sums.ToHost or the like.
	Peers, AsPeer bool
	// CalleeSide adds up only the callees' spans of calls between services, and their own failures.
	CalleeSide bool
	// CallerSide adds up the callers' spans in place of the calls. They are in the caller's region and window.
	CallerSide bool
	// Exact, if set, adds up the spans at the ends of calls in place of the calls. It has sums.Sent or the like, which ByStatus tells apart.
	// Each span is in its own region.
	Exact []span.Status
	// Withdrawals counts by how much joins have withdrawn more than there is. They can, if ModelsFrom leaves out the model that had the calls.
	Withdrawals bool
	// ModelsFrom and ModelsTo, if set, narrow the answer to what the models of those windows brought.
	ModelsFrom, ModelsTo time.Time
	// Brought, if set, says what that is, in place of ledger.Region.Brought.
	Brought Brought
	// Shifts moves those times and the range for some regions, by name. It is only for a Snapshot's totals of spans, with no Step.
	Shifts map[string]time.Duration

	// CountsOnly leaves the histograms out, which is quicker and smaller.
	CountsOnly bool
	// Quantiles, if set, thins each histogram to what gives these, which is far smaller. They must rise.
	Quantiles []float64
	// Estimated has Point.Estimate weight sampled spans.
	Estimated bool
	// Unmarked leaves out the marks that take reads of their own. It is for a caller that gets those with another answer.
	Unmarked bool
	// Unshared keeps the answer out of the cache, for a caller that has its own.
	Unshared bool
	// ReadsLeft, if set, is how many queries of about this size its request has yet to make, with this one. A query of all services is then refused
	// as soon as it is plain that those cannot end in time. Its work is lost, so this is not for a view that is asked again until its running sums are made.
	ReadsLeft int

	callerRegions []string
	name          string // see Named
	withReceivers bool   // see total.receivers
	onlyEstimates bool   // a point that has an estimate then has no durations of its own
	forOutlines   bool   // the rows are only gathered; see Outlines
	forEvidence   bool   // the rows go into the evidence of their edges, and into no series
}

// Brought has the form of ledger.Region.Brought.
type Brought func(r *ledger.Region, first, end, from, to time.Time) []ledger.Piece

func (q *SumsQuery) calls() bool { return q.Table == sums.Calls || q.Table == sums.Callers }

func (q *SumsQuery) tellsRoots() bool { return !q.calls() && (q.MatchRoot != nil || q.By&ByRoot != 0) }

func (q *SumsQuery) takesService(name string) bool {
	return (q.Service == "" || name == q.Service) && (q.MatchService == nil || q.MatchService(name))
}

func (q *SumsQuery) takesName(name string) bool { return q.MatchName == nil || q.MatchName(name) }

// Point is the spans that ended in the windows that start in one step.
type Point struct {
	Start time.Time // zero if the query has no Step
	sums.Value

	weighted *sums.Estimate // see Estimate
}

// Series has a point for each step with spans, in order. A step without one had
// none, unless it is in a gap.
type Series struct {
	Labels
	Points []Point
}

// Sums is the answer to a SumsQuery. Series are sorted by their labels.
type Sums struct {
	Series []*Series
	Coverage
}

// Sums adds up spans, or calls between services. It reads no model.
func (e *Engine) Sums(ctx context.Context, q SumsQuery) (*Sums, error) {
	if q.Step < 0 {
		return nil, fmt.Errorf("%w: the step is negative", ErrInvalid)
	}
	if q.Step > PerWindow {
		q.From = ledger.Floor(clamp(q.From), q.Step)
		if !q.To.IsZero() {
			q.To = ledger.Ceil(clamp(q.To), q.Step)
		}
	}
	return run(ctx, e, q.Filter, func(ctx context.Context, s *selection) (*Sums, error) {
		if err := s.checkDimensions(ctx, &q); err != nil {
			return nil, err
		}
		ofCallers := q.Table == sums.Calls && q.Service != "" && len(q.Regions) > 0
		q, answer := q, &Sums{Coverage: s.marks(about{calls: q.calls(), outgoing: ofCallers, step: q.Step})}
		if ofCallers {
			s.widenToCallees(&q)
		}
		var err error
		if answer.BadClocks, err = s.badClocksIn(ctx, q); err != nil {
			return nil, err
		}
		series, err := e.series(ctx, s, q)
		for _, found := range series {
			switch {
			case found.Lacks.Code != "":
				answer.Incomplete = append(answer.Incomplete, s.runsOf(found, q.Step, found.Lacks)...)
			case found.Unjudged:
				answer.Incomplete = append(answer.Incomplete, s.unjudged(found, q.Step)...)
			default:
				answer.Series = append(answer.Series, found)
			}
		}
		return answer, err
	})
}

// widenToCallees reads every region for the selected ones' calls, since a call is kept in its callee's.
func (s *selection) widenToCallees(q *SumsQuery) {
	q.callerRegions, s.scopes = q.Regions, nil
	for _, r := range s.view.Regions {
		sc := scope{Region: r}
		sc.from, sc.to = r.Align(clamp(q.From), clamp(cmp.Or(q.To, end)))
		s.scopes = append(s.scopes, sc)
	}
}

// table returns the smallest table that tells apart all that q does.
func (q *SumsQuery) table() sums.Table {
	names := q.By&ByName != 0 || q.MatchName != nil
	kinds := q.By&(ByKind|ByStatus|ByNested) != 0 || q.MatchSpan != nil || q.MatchNested != nil || q.tellsRoots() || q.Kind != "" && q.Kind != Served
	switch {
	case q.Table != sums.Totals:
		return q.Table
	case len(q.keys()) > 0 || q.By&ByRefused != 0 && (names || kinds):
		return sums.Rows
	case names:
		return sums.Operations
	case kinds:
		return sums.Totals
	}
	return sums.Brief
}

func (e *Engine) series(ctx context.Context, s *selection, q SumsQuery) ([]*Series, error) {
	q.Table = q.table()
	if q.calls() {
		e.ledger.Learn(ctx, s.view)
	}
	// Regions that are added up share one adder, so memory follows the answer's size.
	groups := [][]scope{s.scopes}
	if q.By&ByRegion != 0 {
		groups = slices.Collect(slices.Chunk(s.scopes, 1))
	}
	found := make([][]*Series, len(groups))
	g, adding := errgroup.WithContext(ctx)
	for i, scopes := range groups {
		g.Go(func() (err error) {
			own := q
			own.withReceivers = q.calls() && !q.Withdrawals && !q.exact() && !q.Unmarked
			found[i], err = e.addUp(adding, own, scopes, &s.usage)
			return err
		})
	}
	var lost, proxied, counted []*Series
	if q.needsTraces() && !q.Unmarked {
		g.Go(func() (err error) { counted, err = s.lackingTraces(adding, s.scopes, q.Service, q.Step); return err })
	}
	if q.calls() && q.needsJoins() && !q.Unmarked {
		g.Go(func() (err error) { lost, err = e.lostKeys(adding, s, q); return err })
		g.Go(func() (err error) { proxied, err = e.proxied(adding, s, q); return err })
	}
	if err := g.Wait(); err != nil {
		return nil, err
	}
	if q.needsTraces() && len(lost) > 0 { // then some calls lack an end
		elsewhere, err := s.lackingOtherEnds(ctx, q.Service, q.Step)
		if counted = append(counted, elsewhere...); err != nil {
			return nil, err
		}
	}
	all := slices.Concat(found...)
	if q.Unmarked {
		return all, nil
	}
	if q.calls() {
		all, err := e.confirmReceives(ctx, s.view, q, all)
		if err != nil {
			return nil, err
		}
		return slices.Concat(all, counted, lost, proxied), cmp.Or(e.flagEarlierCalls(ctx, s.scopes, q, all), s.flagLoose(ctx, q, all))
	}
	if q.Kind != Served && q.MatchNested == nil && q.By&(ByServed|ByNested) == 0 {
		return all, nil
	}
	return append(all, misnested(s.scopes, q)...), cmp.Or(e.flagNesting(ctx, s.scopes, q, all), s.flagLoose(ctx, q, all))
}

// question is equal for queries that differ only in their ranges and regions. It is empty if nothing tells whether they do.
func (q *SumsQuery) question() (question string) {
	key, matches := "", q.MatchService != nil || q.MatchName != nil || q.MatchSpan != nil || q.MatchNested != nil || q.MatchRoot != nil || len(q.MatchDimensions) > 0
	if matches {
		key = q.MatchKey
	}
	if key != "" || !matches {
		question = fmt.Sprintf("sums %q %q %q %q %q %q %v", q.Service, q.Kind, q.Dimensions, q.ByDimensions, q.callerRegions, key, []any{
			q.Table, q.By, q.Step, q.CountsOnly, q.Quantiles, q.Estimated, q.Peers, q.AsPeer, q.CalleeSide, q.CallerSide, q.Exact, q.Withdrawals, q.withReceivers, q.forEvidence, q.onlyEstimates,
		})
	}
	return question
}

// pieces returns those that have q's rows in some scopes.
func (q *SumsQuery) pieces(scopes []scope) (all []heldBy) {
	brought := q.Brought
	if brought == nil {
		brought = (*ledger.Region).Brought
	}
	for _, sc := range scopes {
		if shift := q.Shifts[sc.Name]; q.ModelsTo.IsZero() {
			all = appendHeld(all, sc.Name, sc.JoinedPieces(sc.from, sc.to, q.Step))
		} else {
			all = appendHeld(all, sc.Name, brought(sc.Region, q.ModelsFrom.Add(shift), q.ModelsTo.Add(shift), sc.from, sc.to))
		}
	}
	return all
}

// addUp answers q for some regions together. During an incident many operators
// ask the same, so it shares the work: the answer depends only on q and on
// which windows of which immutable files it reads.
func (e *Engine) addUp(ctx context.Context, q SumsQuery, scopes []scope, u *usage) ([]*Series, error) {
	pieces := q.pieces(scopes)
	if len(pieces) == 0 {
		return nil, nil
	}
	add := func() (series []*Series, _ error) {
		err := e.withTotal(ctx, q, scopes, pieces, u, func(t *total) (err error) {
			series, err = t.series(ctx, u)
			return err
		})
		folds := newAdder(e, q, scopes)
		if err == nil {
			err = folds.noteFolds(ctx, pieces)
		}
		if err != nil {
			return nil, err
		}
		lacking, err := folds.withoutExactCounts(ctx, pieces)
		return append(folds.flagFolds(series), lacking...), err
	}
	question := q.question()
	if q.Unshared || question == "" {
		return add()
	}
	var own []*Series
	key := heldKey(question+e.shownAs(&q), pieces)
	packed, err := cached(ctx, e.answers, key, func() (p *packedSeries, bytes int64, err error) {
		if own, err = add(); err != nil {
			return nil, 0, err
		}
		p = pack(own)
		return p, p.bytes(), nil
	})
	if own != nil || err != nil {
		return own, err
	}
	if err := u.take(packed.bytes() + bucketBytes*int64(packed.buckets)); err != nil {
		return nil, err
	}
	return packed.unpack(), nil
}
