package analysis

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// One service's trouble shows in its callers too, and often on a larger share of their requests.
// The overview lists such a caller after the service that it calls, so that the operator opens that one first.

const (
	// maxHops is through how many calls one service's trouble is taken to reach another.
	maxHops = 4
	// maxLead is by how many windows a victim may seem to begin before its culprit, and maxLag how many after.
	maxLead, maxLag = 6, leastDense
)

// callGraph has the services that each one calls. In a graph across regions, each is named as located does.
type callGraph struct {
	callees map[string][]string
	reached map[string]map[string]bool // as far as asked for
	// Every change is compared with every other, and each may be in all regions. So leads keeps each one's services, and all that they reach.
	places map[*change][]string
	led    map[*change]map[string]bool
	failed map[string]float64 // in a graph of failing calls, how many a second each service is sent
}

// reaches reports whether one service calls another, directly or through others.
func (g *callGraph) reaches(from, to string) bool {
	if g != nil && g.reached[from] == nil {
		g.reached[from] = g.within([]string{from})
	}
	return g != nil && g.reached[from][to]
}

// within returns some services, and all that they call through at most maxHops calls.
func (g *callGraph) within(level []string) map[string]bool {
	seen := map[string]bool{}
	for _, service := range level {
		seen[service] = true
	}
	for range maxHops {
		var next []string
		for _, caller := range level {
			for _, callee := range g.callees[caller] {
				if !seen[callee] {
					seen[callee], next = true, append(next, callee)
				}
			}
		}
		level = next
	}
	return seen
}

func lastMinuteOfCalls(i interval, regions []string) query.SumsQuery {
	f := interval{clock.Later(i.From, i.To.Add(-time.Minute)), i.To}.in(query.Filter{Regions: regions})
	return query.SumsQuery{Filter: f, Table: sums.Calls, By: query.ByService | query.ByName, CountsOnly: true, Unmarked: true}
}

// lastCalls returns those of the last minute of a range, in some regions, by caller and callee.
func (s *Server) lastCalls(ctx context.Context, i interval, regions []string) (_ map[[2]string]*sums.Value, seconds float64, _ error) {
	q := lastMinuteOfCalls(i, regions)
	answer, err := s.engine.Sums(ctx, q)
	if err != nil {
		return nil, 0, err
	}
	all := map[[2]string]*sums.Value{}
	for _, series := range answer.Series {
		all[[2]string{series.Service, series.Name}] = &series.Points[0].Value
	}
	return all, q.To.Sub(q.From).Seconds(), nil
}

func newCallGraph() *callGraph {
	return &callGraph{
		callees: map[string][]string{}, reached: map[string]map[string]bool{}, failed: map[string]float64{},
		places: map[*change][]string{}, led: map[*change]map[string]bool{},
	}
}

// usualCalls returns the calls at the end of a change's baseline, in one of its regions.
func (s *Server) usualCalls(ctx context.Context, c *change) (*callGraph, error) {
	return s.rememberedCalls(ctx, lastMinuteOfCalls(c.Base, first(c.Regions, 1)), func(call *query.Series) (string, string) { return call.Service, call.Name })
}

// callsAcross returns the calls at the end of a change's baseline in all regions, with the region of each end.
func (s *Server) callsAcross(ctx context.Context, c *change) (*callGraph, error) {
	q := lastMinuteOfCalls(c.Base, nil)
	q.By, q.ByDimensions = q.By|query.ByRegion, []string{sums.CallerRegion}
	return s.rememberedCalls(ctx, q, func(call *query.Series) (string, string) {
		return located(call.Service, call.Dimensions.Value(sums.CallerRegion)), located(call.Name, call.Region)
	})
}

// rememberedCalls returns the graph of a query's calls. The overview needs it again after every delivery, for as long as a change lasts.
func (s *Server) rememberedCalls(ctx context.Context, q query.SumsQuery, ends func(*query.Series) (caller, callee string)) (*callGraph, error) {
	const nameBytes, callBytes = 128, 24
	g := newCallGraph()
	version, err := s.engine.Version(ctx, q.Filter)
	if err != nil {
		return nil, err
	}
	q.Unshared = true
	g.callees, err = query.Remember(ctx, s.engine, fmt.Sprintf("callees %q %q", q.ByDimensions, version), func() (map[string][]string, int64, error) {
		answer, err := s.engine.Sums(ctx, q)
		if err != nil {
			return nil, 0, err
		}
		callees, names := map[string][]string{}, map[string]string{}
		shared := func(name string) string {
			if _, ok := names[name]; !ok {
				names[name] = strings.Clone(name)
			}
			return names[name]
		}
		for _, call := range answer.Series {
			caller, callee := ends(call)
			caller = shared(caller)
			callees[caller] = append(callees[caller], shared(callee))
		}
		return callees, int64(nameBytes*len(names) + callBytes*len(answer.Series)), nil
	})
	return g, err
}

func located(service, region string) string { return region + "\x00" + service }

// leads reports whether calls lead from one change's service, in one of its regions, to another's in one of that one's.
func (g *callGraph) leads(from, to *change) bool {
	if g == nil {
		return false
	}
	if g.led[from] == nil {
		g.led[from] = g.within(g.placesOf(from))
	}
	led := g.led[from]
	return slices.ContainsFunc(g.placesOf(to), func(there string) bool { return led[there] })
}

// placesOf returns a change's service in each of its regions.
func (g *callGraph) placesOf(c *change) []string {
	if g.places[c] == nil {
		for _, region := range c.Regions {
			g.places[c] = append(g.places[c], located(c.Service, region))
		}
	}
	return g.places[c]
}

// failingCalls returns the calls that fail more than usual just after a change began. A call to a dead service counts in its caller's region.
func (s *Server) failingCalls(ctx context.Context, c *change) (*callGraph, error) {
	usual, _, err := s.lastCalls(ctx, c.Base, nil)
	if err != nil {
		return nil, err
	}
	now, seconds, err := s.lastCalls(ctx, interval{c.Start, clock.Earlier(c.Start.Add(2*c.window), c.seen)}, nil)
	g := newCallGraph()
	for call, v := range now {
		before := cmp.Or(usual[call], new(sums.Value))
		if moreErrors.passed(share(before.Errors, before.Count), share(v.Errors, v.Count)) {
			g.callees[call[0]] = append(g.callees[call[0]], call[1])
			g.failed[call[1]] += float64(v.Errors) / max(seconds, c.window.Seconds())
		}
	}
	return g, err
}

// servesOthers reports whether a good part of the calls that a service answers, once its change has begun, come from callers whose calls do not fail.
// A fall in its traffic is then the doing of the others, as when their calls fail before they leave.
func (s *Server) servesOthers(ctx context.Context, c *change, failing *callGraph) (bool, error) {
	after := interval{c.Start.Add(c.window), clock.Earlier(c.Start.Add(3*c.window), c.seen)} // it may have served well in the first window
	if !after.From.Before(after.To) {
		return false, nil
	}
	f := after.in(query.Filter{Regions: c.Regions, Service: c.Service})
	answer, err := s.engine.Sums(ctx, query.SumsQuery{Filter: f, Table: sums.Callers, By: query.ByName, CalleeSide: true, CountsOnly: true})
	if err != nil {
		return false, err
	}
	var all, spared uint64
	for _, series := range answer.Series {
		v := &series.Points[0]
		good := v.Count - min(v.Errors, v.Count)
		if all += good; series.Name != sums.CallerNotSeen && !slices.Contains(failing.callees[series.Name], c.Service) {
			spared += good
		}
	}
	return spared >= leastEvidence && 4*spared >= all, nil
}

// coincides reports whether another service's change is at the time to explain this one.
func (c *change) coincides(o *change) bool {
	lag := c.Start.Sub(o.Start)
	return c.Service != o.Service && -maxLead*c.window <= lag && lag <= maxLag*c.window && c.End.IsZero() == o.End.IsZero()
}

// sharesShift reports whether another change could have passed one of its shifts on to this one.
func (c *change) sharesShift(o *change, s shift) bool {
	return slices.ContainsFunc(o.Shifts, s.isLike) && (s.Measure != errorShare || !c.hasOwnCause() || c.Cause == o.Cause) && c.isExplainedBy(o.harmed())
}

// hasOwnCause reports whether a value marks out a change's failures. Services are often deployed
// together, so a version that merely came at the same time does not rule out a callee.
func (c *change) hasOwnCause() bool { return c.Cause != cause{} && !c.byTiming }

// isExplainedBy takes a number of requests a second. A few failures do not explain many.
func (c *change) isExplainedBy(harmed float64) bool { return harmed >= c.harmed()/4 }

// mayNotAnswer reports whether a service has gone silent or slow. Calls to it can then fail though it shows no errors.
func (c *change) mayNotAnswer() bool {
	return slices.ContainsFunc(c.Shifts, func(s shift) bool { return s.isLatency() || s.Measure == traffic && s.After < s.Before })
}

// harmed is about how many requests a second a change hurts.
func (c *change) harmed() float64 { return c.harm * c.rate }

// culprits returns the culprit of each of the first n changes that has one. changes are in order.
func (s *Server) culprits(ctx context.Context, changes []*change, n int) (map[*change]*change, error) {
	const maxGraphs = 8
	var err error
	usual, across, failing := map[time.Time]*callGraph{}, map[time.Time]*callGraph{}, map[time.Time]*callGraph{}
	graph := func(kept map[time.Time]*callGraph, at time.Time, o *change, read func(context.Context, *change) (*callGraph, error)) *callGraph {
		if kept[at] == nil && len(kept) < maxGraphs && err == nil {
			kept[at], err = read(ctx, o)
		}
		return kept[at]
	}
	serving := map[*change]bool{}
	servesOthers := func(o *change, g *callGraph) bool {
		if _, ok := serving[o]; !ok && err == nil && !slices.ContainsFunc(o.Shifts, func(s shift) bool { return s.Measure != traffic }) {
			serving[o], err = s.servesOthers(ctx, o, g)
		}
		return serving[o]
	}
	explains := func(o, c *change, which shift) bool {
		if !c.coincides(o) {
			return false
		}
		from, to := c, o
		if which.Measure == traffic { // which flows from callers to callees
			from, to = to, from
		}
		// Most calls stay in their region, and one region's are much quicker to read than those of all.
		calledAcross := func() bool { return graph(across, o.Base.To, o, s.callsAcross).leads(from, to) }
		near := c.sharesRegion(o)
		if c.sharesShift(o, which) && (near && graph(usual, o.Base.To, o, s.usualCalls).reaches(from.Service, to.Service) || calledAcross()) {
			return true
		}
		if which.Measure == traffic || c.hasOwnCause() || !o.mayNotAnswer() || !slices.ContainsFunc(c.Shifts, func(s shift) bool { return s.Measure == errorShare }) {
			return false
		}
		g := graph(failing, o.Start, o, s.failingCalls)
		return g.reaches(c.Service, o.Service) && c.isExplainedBy(g.failed[o.Service]) && (near || calledAcross()) && !servesOthers(o, g)
	}
	isSource := func(o, c *change, which shift) bool {
		// Calls can go round in a circle. The change that hurts more requests is then the culprit.
		return explains(o, c, which) && (o.harmed() > c.harmed() || !explains(c, o, which))
	}
	firstSource := func(c *change, which shift) int {
		return slices.IndexFunc(changes, func(o *change) bool { return isSource(o, c, which) })
	}
	found := map[*change]*change{}
	for _, c := range first(changes, n) {
		if slices.ContainsFunc(c.Shifts, func(own shift) bool { return firstSource(c, own) < 0 }) {
			continue // some of its trouble is its own
		}
		which := c.Shifts[0]
		i := slices.IndexFunc(changes, func(o *change) bool { return isSource(o, c, which) && firstSource(o, which) < 0 })
		if i < 0 { // it is further from a culprit than maxHops, so it follows another victim
			i = firstSource(c, which)
		}
		found[c] = changes[i]
	}
	return found, err
}

// keepCulprits moves the culprits of those that will be listed to the front, if not every service can be. changes are as repeatsLast has them.
func (s *Server) keepCulprits(ctx context.Context, changes []*change) ([]*change, error) {
	services := map[string]bool{}
	for _, c := range changes {
		services[c.Service] = true
	}
	if len(services) <= maxChanges {
		return changes, nil
	}
	culprits, err := s.culprits(ctx, changes[:len(services)], maxChanges)
	ahead := map[*change]int{}
	for _, o := range culprits {
		ahead[o] = 1
	}
	slices.SortStableFunc(changes, func(a, b *change) int { return ahead[b] - ahead[a] })
	return changes, err
}

// rankCulpritsFirst names the culprit of each change that has one, and moves it behind those that have none. changes are in order.
func (s *Server) rankCulpritsFirst(ctx context.Context, changes []*change) error {
	culprits, err := s.culprits(ctx, changes, len(changes))
	rank := map[*change]int{}
	for c, o := range culprits {
		c.Follows, rank[c] = o.Service, 1+slices.Index(changes, o)
	}
	// A victim's few failures date it less well than its culprit's, and it cannot have begun first. By then it had.
	for c, culprit := range rank {
		if start := changes[culprit-1].Start; c.Start.Before(start) && rank[changes[culprit-1]] == 0 {
			c.Start, c.Roughly = start, true
		}
	}
	slices.SortStableFunc(changes, func(a, b *change) int {
		if a.End.IsZero() != b.End.IsZero() || rank[a] == 0 && rank[b] == 0 {
			return compareChanges(a, b)
		}
		// Victims' shares are small and noisy, so they keep their places by name.
		return cmp.Or(rank[a]-rank[b], cmp.Compare(a.Service, b.Service))
	})
	return err
}
