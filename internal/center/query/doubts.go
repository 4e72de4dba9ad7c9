package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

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

// serviceIn returns the end by which a table of calls has the edge.
func (e Edge) serviceIn(table sums.Table) string {
	if table == sums.Callers {
		return e.Callee
	}
	return e.Caller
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
	e.ledger.Learn(ctx, s.view)
	scopes, inRange, nearby := joinedPieces(s.view, q.Filter)
	judge := func() (Doubts, int64, error) {
		all, err := e.evidence(ctx, &q, scopes, inRange, nearby, &s.usage)
		doubts := all.judge()
		return doubts, seriesBytes * int64(len(doubts)), err
	}
	var doubts Doubts
	var err error
	if q.Unshared || q.MatchService != nil && q.MatchKey == "" {
		doubts, _, err = judge()
	} else {
		question := fmt.Sprintf("doubts %q %d %d %d", q.Service, q.Table, len(inRange), e.ledger.Known().Names().Version())
		if q.MatchService != nil {
			question += q.MatchKey
		}
		doubts, err = cached(ctx, e.answers, heldKey(question, inRange, nearby), judge)
	}
	caller, callee := q.ends()
	doubts = maps.Clone(doubts)
	maps.DeleteFunc(doubts, func(edge Edge, _ []mark.Code) bool { return !caller(edge.Caller) || !callee(edge.Callee) })
	return doubts, err
}

// joinedPieces returns every region's sums of a filter's range, as far as all regions have joined their calls.
// Each end's region joins a call by itself, and until both have, the ends disagree. The later windows are marked anyway.
// nearby has a window more on each side. If the later one is not delivered, it has those of its spans that came with the rest of their traces.
func joinedPieces(v *ledger.View, f Filter) (scopes []scope, inRange, nearby []heldBy) {
	joined := end
	for _, r := range v.Regions {
		if until := v.Joined(r); until.Before(r.Next) {
			joined = clock.Earlier(joined, until)
		}
	}
	for _, r := range v.Regions {
		from, to := r.Align(clamp(f.From), clamp(cmp.Or(f.To, end)))
		if to = clock.Earlier(to, ledger.Floor(joined, r.Length)); from.Before(to) {
			scopes, inRange = append(scopes, scope{r, from, to}), appendHeld(inRange, r.Name, r.JoinedPieces(from, to, 0))
		}
		from, to = r.Align(from.Add(-r.Length), to.Add(r.Length))
		nearby = appendHeld(nearby, r.Name, slices.Concat(r.JoinedPieces(from, to, 0), r.EarlyPieces(from, to)))
	}
	return scopes, inRange, nearby
}

func (v *evidence) calls() int64    { return v.answered.n + v.open.n }
func (v *evidence) received() int64 { return v.served.n + v.receivedIndirect.n }

// exceeds reports whether one end has more spans than the other, beyond those whose other end may fall outside the range.
func exceeds(n, other int64) bool { return n > other+2+other/10 }

// judge returns the doubts about each edge that has any.
func (all evidenceByEdge) judge() Doubts {
	// Where the two ends of an edge are sampled differently, the spans that lack their other end are on another edge.
	thinCallers, thinCallees := map[string]bool{}, map[string]bool{}
	for e, v := range all {
		if v.fromThinner.n > 0 {
			thinCallers[e.Callee] = true
		}
		if v.fromThicker.n > 0 {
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
			{mark.ReceivedMore, v.servedMore() && v.wider != nil && v.wider.servedMore()},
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
	return v.clients.n > 0 && exceeds(min(v.served.n, v.calls()), v.clients.n)
}

// matchesClients reports whether the callers have a span for each call.
func (v *evidence) matchesClients() bool {
	return v.clients.n > 0 && !exceeds(v.calls(), v.clients.n) && !exceeds(v.clients.n, v.calls())
}

// sampledApart reports whether the two spans of some call state different sampling rates. Calls that differ only from each other do not count.
func (v *evidence) sampledApart() bool { return v.fromThinner.n > 0 || v.fromThicker.n > 0 }
