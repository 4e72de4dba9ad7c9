package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// An edge's number of calls rests on rules that try to tell which spans trace one call. The exact counts rest on none, so where
// they do not bear the number out, the edge is in doubt. A client and its server may end in different windows, so each count is
// held against the part of the number that comes from the same end. Where the two ends are compared, exceeds allows for that.

// Edge names an edge of the service graph, whatever its regions. Its Kind is never sums.ToHost, as a host may be a service that sent no spans.
type Edge struct {
	ServiceCall
	Kind span.Kind
}

// EdgeOf returns the edge of a series of a table of calls, which is by service, name and kind.
func EdgeOf(table sums.Table, l Labels) Edge {
	e := Edge{ServiceCall{l.Service, l.Name}, l.Kind}
	if table == sums.Callers {
		e.Caller, e.Callee = e.Callee, e.Caller
	}
	if e.Kind == sums.ToHost {
		e.Kind = sums.ToService
	}
	return e
}

// Doubts has the reasons for which each edge's number of calls may be wrong.
type Doubts map[Edge][]mark.Code

// Edges returns those that are in doubt for a reason, in order.
func (d Doubts) Edges(code mark.Code) []Edge {
	edges := slices.DeleteFunc(slices.Collect(maps.Keys(d)), func(e Edge) bool { return !slices.Contains(d[e], code) })
	slices.SortFunc(edges, func(a, b Edge) int {
		return cmp.Or(cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.Callee, b.Callee), cmp.Compare(a.Kind, b.Kind))
	})
	return edges
}

// Doubts judges the edges that a query of calls takes, by all their calls in its range that are joined, in every region.
func (e *Engine) Doubts(ctx context.Context, q SumsQuery) (Doubts, error) {
	return run(ctx, e, q.Filter, func(ctx context.Context, s *selection) (Doubts, error) { return e.doubts(ctx, s, q) })
}

// Doubts is Engine.Doubts.
func (n *Snapshot) Doubts(ctx context.Context, q SumsQuery) (Doubts, error) {
	s := n.selection(nil, q.Filter)
	defer s.release()
	return s.engine.doubts(ctx, s, q)
}

func (e *Engine) doubts(ctx context.Context, s *selection, q SumsQuery) (Doubts, error) {
	if q.Service == "" {
		if err := s.admit(ctx); err != nil {
			return nil, err
		}
	}
	e.ledger.Learn(ctx, s.view)
	all, err := e.evidence(ctx, q, joinedScopes(s.view, q.Filter, 0), &s.usage)
	if err == nil && slices.ContainsFunc(slices.Collect(maps.Values(all)), (*evidence).servedMore) {
		err = all.addNearbyClients(ctx, e, q, joinedScopes(s.view, q.Filter, 1), &s.usage)
	}
	doubts := all.judge()
	caller, callee := q.ends()
	maps.DeleteFunc(doubts, func(edge Edge, _ []mark.Code) bool { return !caller(edge.Caller) || !callee(edge.Callee) })
	return doubts, err
}

// joinedScopes returns every region's part of a filter's range and of so many windows on each side, as far as its calls are joined.
// The later windows are marked anyway.
func joinedScopes(v *ledger.View, f Filter, around time.Duration) (scopes []scope) {
	for _, r := range v.Regions {
		sc := scope{Region: r}
		sc.from, sc.to = r.Align(clamp(f.From.Add(-around*r.Length)), clamp(cmp.Or(f.To, end).Add(around*r.Length)))
		if sc.to = clock.Earlier(sc.to, v.Joined(r)); sc.from.Before(sc.to) {
			scopes = append(scopes, sc)
		}
	}
	return scopes
}

// outcomes is some spans or calls.
type outcomes struct {
	n, failed uint64
	weight    float64 // the greatest, by sampling
}

func (o *outcomes) add(s *Series) {
	o.n, o.failed, o.weight = o.n+s.Points[0].Count, o.failed+s.Points[0].Errors, max(o.weight, s.Weight)
}

// evidence is what is known of an edge.
type evidence struct {
	// The number of calls is those that count from the callee's span, and those that no span answered. clients is the callers' spans of both.
	answered, open, clients outcomes
	// The spans that name the callee are nested, or indirect, or plainly sent. The number has those that are counted, on this edge or another.
	sent, sentIndirect, sentNested, counted outcomes
	// The spans that are received, and not nested, are indirect or else served under a client.
	served, receivedIndirect outcomes
	fullPolls                outcomes
	nearbyClients            outcomes // clients, with those of the windows beside the range. It is read only if some edge has servedMore
}

type evidenceByEdge map[Edge]*evidence

// allCalls returns a query of every edge of q's services.
func (q *SumsQuery) allCalls() SumsQuery {
	all := SumsQuery{Filter: Filter{Service: q.Service}, Table: q.Table, By: ByService | ByName | ByKind | ByWeight, CountsOnly: true, Peers: true, AsPeer: true, Unshared: q.Unshared}
	if q.MatchService != nil {
		all.MatchService, all.MatchKey = q.MatchService, q.MatchKey
	}
	return all
}

// allClients is allCalls for the callers' spans of calls between services.
func (q *SumsQuery) allClients() SumsQuery {
	all := q.allCalls()
	all.CallerSide, all.Peers, all.AsPeer = true, false, false
	return all
}

// addNearbyClients reads those of some wider scopes. A burst of calls whose clients end just outside the range is then not taken for too many servers.
func (all evidenceByEdge) addNearbyClients(ctx context.Context, e *Engine, q SumsQuery, scopes []scope, u *usage) error {
	found, err := e.addUp(ctx, q.allClients(), scopes, u)
	for _, s := range found {
		if v := all[EdgeOf(q.Table, s.Labels)]; v != nil && !s.Unjudged {
			v.nearbyClients.add(s)
		}
	}
	return err
}

// evidence reads that of the edges of q's services. It has none if the range lacks exact counts.
func (e *Engine) evidence(ctx context.Context, q SumsQuery, scopes []scope, u *usage) (evidenceByEdge, error) {
	calls, clients := q.allCalls(), q.allClients()
	exact := calls
	calls.By |= byOpen
	exact.By, exact.Exact = exact.By|ByStatus|ByNested|ByRefused, []span.Status{sums.Sent, sums.Received, sums.Polled, sums.Counted}
	var found [3][]*Series
	var err error
	if found[0], err = e.addUp(ctx, exact, scopes, u); err != nil || slices.ContainsFunc(found[0], func(s *Series) bool { return s.Lacks.Code == mark.NoExactCounts }) {
		return nil, err
	}
	g, reading := errgroup.WithContext(ctx)
	g.Go(func() (err error) { found[1], err = e.addUp(reading, calls, scopes, u); return err })
	g.Go(func() (err error) { found[2], err = e.addUp(reading, clients, scopes, u); return err })
	if err := g.Wait(); err != nil {
		return nil, err
	}
	all := evidenceByEdge{}
	for i, part := range [...]func(*evidence, Labels) *outcomes{(*evidence).ofExact, (*evidence).ofCalls, func(v *evidence, _ Labels) *outcomes { return &v.clients }} {
		for _, s := range found[i] {
			if s.Unjudged {
				continue
			}
			edge := EdgeOf(q.Table, s.Labels)
			if all[edge] == nil {
				all[edge] = new(evidence)
			}
			part(all[edge], s.Labels).add(s)
		}
	}
	return all, nil
}

func (v *evidence) ofCalls(l Labels) *outcomes {
	if l.Kind == sums.ToHost || l.Kind == sums.ToDatabase || l.Kind == sums.ToTopic {
		return &v.open
	}
	return &v.answered
}

func (v *evidence) ofExact(l Labels) *outcomes {
	switch indirect := l.Refused; {
	case l.Status == sums.Counted:
		return &v.counted
	case l.Status == sums.Sent && l.Nested:
		return &v.sentNested
	case l.Status == sums.Sent && indirect:
		return &v.sentIndirect
	case l.Status == sums.Sent:
		return &v.sent
	case l.Status == sums.Polled && indirect:
		return &v.fullPolls
	case l.Status == sums.Polled, l.Nested:
		return new(outcomes)
	case indirect:
		return &v.receivedIndirect
	}
	return &v.served
}

func (v *evidence) calls() uint64    { return v.answered.n + v.open.n }
func (v *evidence) received() uint64 { return v.served.n + v.receivedIndirect.n }

// exceeds reports whether one end has more spans than the other, beyond those whose other end may fall outside the range.
func exceeds(n, other uint64) bool { return n > other+2+other/10 }

// judge returns the doubts about each edge that has any.
func (all evidenceByEdge) judge() Doubts {
	// Where the two ends of an edge are sampled differently, the spans that lack their other end are on another edge.
	thinCallers, thinCallees := map[string]bool{}, map[string]bool{}
	for e, v := range all {
		if v.sampledApart() && v.clients.weight > v.answered.weight {
			thinCallers[e.Callee] = true
		} else if v.sampledApart() {
			thinCallees[e.Caller] = true
		}
	}
	doubts := Doubts{}
	for e, v := range all {
		// A name at which some service has answered is an address or an alias.
		address := e.Kind == sums.ToService && v.clients.n == 0 && v.counted.n > v.open.n && v.open.n > 0
		// Spans that name nobody may be layers of any call, and a service does not call itself.
		bySent := e.Callee != sums.CalleeNotSeen && e.Callee != sums.OtherPeers && (e.Callee != e.Caller || v.calls() > 0)
		for _, d := range [...]struct {
			code  mark.Code
			holds bool
		}{
			{mark.SentDiffers, bySent && v.sentDiffers()},
			{mark.SentFailedMore, bySent && v.sent.failed > max(v.counted.failed, v.answered.failed+v.open.failed)},
			{mark.ReceivedDiffers, v.calls() > 0 && v.answered.n != v.received() && !v.matchesClients()},
			{mark.ReceivedMore, v.servedMore()},
			{mark.PolledMore, v.calls() > 0 && exceeds(v.fullPolls.n, v.calls())},
			{mark.FailedAtAddress, address && v.open.failed > 0 && e.Callee != sums.CalleeNotSeen},
			{mark.SampledApart, v.sampledApart() || address && thinCallees[e.Caller] || e.Kind == sums.FromUnseen && v.calls() > 0 && thinCallers[e.Callee]},
		} {
			if d.holds {
				doubts[e] = append(doubts[e], d.code)
			}
		}
	}
	return doubts
}

// sentDiffers reports whether the number has more or fewer of the callers' spans than they sent, unless the callee's spans bear it out.
func (v *evidence) sentDiffers() bool {
	slack := 1 + v.sentNested.n/100 // a nested span may count in the place of another, and only one of them end in the range
	fewer, more := v.counted.n+slack < v.sent.n, v.counted.n > v.sent.n+v.sentIndirect.n+slack
	confirmed := v.open.n == 0 && v.answered.n > 0 && v.answered.n == v.received()
	return !confirmed && (fewer || more && v.calls() > 0)
}

// servedMore reports whether the number has more servers that are directly under a client than there are such clients.
func (v *evidence) servedMore() bool {
	return v.clients.n > 0 && exceeds(min(v.served.n, v.calls()), max(v.clients.n, v.nearbyClients.n))
}

// matchesClients reports whether the callers have a span for each call.
func (v *evidence) matchesClients() bool {
	return v.clients.n > 0 && !exceeds(v.calls(), v.clients.n) && !exceeds(v.clients.n, v.calls())
}

func (v *evidence) sampledApart() bool {
	return v.answered.n > 0 && v.clients.n > 0 && v.answered.weight != v.clients.weight
}
