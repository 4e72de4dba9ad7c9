package query

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// No key ties the two ends of a call through a proxy that sends no spans. Unless one shard had both, it counts as an open call, and again from sums.CallerNotSeen.

// proxied returns a series that Lacks certainty for each region in which q's answer may have such calls twice. The reason names the edge with the most.
func (e *Engine) proxied(ctx context.Context, s *selection, q SumsQuery) ([]*Series, error) {
	caller, callee := q.ends()
	if q.CallerSide || q.CalleeSide || q.exact() || q.Withdrawals || !caller(sums.CallerNotSeen) {
		return nil, nil
	}
	var joined []scope // the later windows are marked anyway
	for _, sc := range s.scopes {
		if sc.to = clock.Earlier(sc.to, s.view.Joined(sc.Region)); sc.from.Before(sc.to) {
			joined = append(joined, sc)
		}
	}
	base := SumsQuery{Filter: Filter{From: q.From, To: q.To, Service: q.Service}, CountsOnly: true, Peers: true, AsPeer: q.Peers || q.AsPeer,
		ModelsFrom: q.ModelsFrom, ModelsTo: q.ModelsTo, Brought: q.Brought}
	unseen := base
	unseen.Table, unseen.Service, unseen.By = sums.Calls, sums.CallerNotSeen, ByName
	found, err := e.addUp(ctx, unseen, joined, &s.usage)
	orphans := map[string]uint64{}
	for _, to := range found {
		if calls := to.Points[0].Count; !to.Unjudged && calls > model.PairsByChance && callee(to.Name) {
			orphans[to.Name] = calls
		}
	}
	if err != nil || len(orphans) == 0 {
		return nil, err
	}
	callees, worst, err := e.behindProxies(ctx, base, joined, &s.usage, orphans, func(c ServiceCall) bool { return caller(c.Caller) && callee(c.Callee) })
	if err != nil || len(callees) == 0 {
		return nil, err
	}
	unseen.By, unseen.Step = 0, q.Step
	unseen.MatchName, unseen.MatchKey = func(name string) bool { return callees[name] }, fmt.Sprintf("proxied %q", slices.Sorted(maps.Keys(callees)))
	steps, a := map[stepOf]bool{}, &adder{SumsQuery: q}
	for _, sc := range joined {
		if found, err = e.addUp(ctx, unseen, []scope{sc}, &s.usage); err != nil {
			return nil, err
		}
		for _, calls := range found {
			for i := 0; i < len(calls.Points) && !calls.Unjudged; i++ {
				steps[stepOf{sc.Name, "", a.startOf(calls.Points[i].Start)}] = true
			}
		}
	}
	return a.lacking(steps, mark.MayBeProxied.With("most are from "+worst.Caller+" to "+worst.Callee)), nil
}

// ends returns which callers and callees a query of calls takes.
func (q *SumsQuery) ends() (caller, callee func(string) bool) {
	if q.Table == sums.Callers {
		return q.takesName, q.takesService
	}
	return q.takesService, q.takesName
}

// behindProxies returns the services to which more good calls of some edge stayed open, beside as many of their orphans, than lost spans would explain.
// As in a shard, a peer may add a namespace to the service's name.
func (e *Engine) behindProxies(ctx context.Context, q SumsQuery, scopes []scope, u *usage, orphans map[string]uint64, takes func(ServiceCall) bool) (callees map[string]bool, worst ServiceCall, _ error) {
	serviceAt := func(peer string) string {
		if dot := strings.LastIndexByte(peer, '.'); dot >= 0 && orphans[peer] == 0 && !slices.Contains([]string{".com", ".net", ".org", ".io"}, peer[dot:]) {
			return peer[:dot]
		}
		return peer
	}
	edges, err := e.edgesTo(ctx, q, scopes, u)
	edges = slices.DeleteFunc(edges, func(calls *Series) bool { return calls.Unjudged || orphans[serviceAt(calls.Service)] == 0 })
	direct, others := map[ServiceCall]uint64{}, maps.Clone(orphans) // those that no open call explains, as from browsers
	for _, calls := range edges {
		if calls.Kind == sums.ToService {
			direct[ServiceCall{calls.Name, calls.Service}] = calls.Points[0].Count
		} else {
			to := serviceAt(calls.Service)
			others[to] -= min(calls.Points[0].Count, others[to])
		}
	}
	var most uint64
	callees = map[string]bool{}
	for _, calls := range edges {
		edge, v := ServiceCall{calls.Name, serviceAt(calls.Service)}, &calls.Points[0]
		pairs := min(v.Count-min(v.Errors, v.Count), orphans[edge.Callee])
		ownDomain := edge.Caller == edge.Callee && calls.Service != edge.Callee
		if calls.Kind == sums.ToHost && !ownDomain && !sums.ByChance(pairs, direct[edge]+others[edge.Callee]) && takes(ServiceCall{calls.Name, calls.Service}) {
			if callees[edge.Callee] = true; pairs > most {
				most, worst = pairs, edge
			}
		}
	}
	return callees, worst, err
}

// edgesTo returns the answered and the open calls to q's service, or to every service and host, by callee and caller.
func (e *Engine) edgesTo(ctx context.Context, q SumsQuery, scopes []scope, u *usage) ([]*Series, error) {
	toHosts := q.AsPeer
	q.Table, q.By, q.MatchKey = sums.Callers, ByService|ByName|ByKind|byOpen, fmt.Sprint("edges to ", toHosts)
	q.MatchSpan = func(kind span.Kind, _ span.Status) bool {
		return kind == sums.ToService || kind == sums.ToHost && toHosts
	}
	if q.Service != "" {
		return e.addUp(ctx, q, scopes, u)
	}
	q.Table = sums.Calls // which has the same rows, and a small copy
	edges, err := e.addUp(ctx, q, scopes, u)
	for _, calls := range edges {
		calls.Service, calls.Name = calls.Name, calls.Service
	}
	slices.SortStableFunc(edges, func(a, b *Series) int { return a.compare(&b.Labels) })
	return edges, err
}
