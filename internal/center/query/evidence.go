package query

import (
	"context"
	"maps"
	"strings"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// Doubts about the whole graph need a dozen counts for each of its edges. As series, those took four times as long
// as the graph itself. So this adds up the rows of each table in one pass, straight into their edges.

// outcomes is some spans or calls.
type outcomes struct{ n, failed int64 }

func (o *outcomes) add(r *sums.Row, sign int64) {
	v := r.Value(false)
	if r.Marks&sums.Withdrawn != 0 {
		sign = -sign
	}
	o.n, o.failed = o.n+sign*int64(v.Count), o.failed+sign*int64(v.Errors)
}

// evidence is what is known of an edge.
type evidence struct {
	callCounts
	endCounts
	rows  int64     // how many it adds up
	wider *evidence // with the windows beside the range. It is read only if the edge has servedMore
}

// callCounts is an edge's number of calls: those that count from the callee's span, and those that no span answered. clients is the callers' spans of both.
type callCounts struct{ answered, open, clients outcomes }

// endCounts is its exact counts.
type endCounts struct {
	// The spans that name the callee are nested, or indirect, or plainly sent. The number has those that are counted, on this edge or another.
	sent, sentIndirect, sentNested, counted outcomes
	// The spans that are received, and not nested, are indirect or else served under a client.
	served, receivedIndirect outcomes
	fullPolls                outcomes
	// These servers state another sampling rate than their parents.
	fromThinner, fromThicker outcomes
}

type evidenceByEdge map[Edge]*evidence

// evidence reads that of the edges of q's services. It has none if the range lacks exact counts.
func (e *Engine) evidence(ctx context.Context, q *SumsQuery, scopes []scope, inRange, nearby []heldBy, u *usage) (evidenceByEdge, error) {
	ends := &adder{SumsQuery: SumsQuery{Exact: []span.Status{sums.Sent}}, engine: e}
	if lacking, err := ends.withoutExactCounts(ctx, inRange); len(lacking) > 0 || err != nil {
		return nil, err
	}
	counted, err := e.countedServices(ctx, inRange)
	if err != nil {
		return nil, err
	}
	all, err := e.scanBoth(ctx, q, scopes, inRange, u)
	// If either end was only counted, the number lacks what was sent, and says so.
	maps.DeleteFunc(all, func(edge Edge, _ *evidence) bool { return counted[edge.Caller] || counted[edge.Callee] })
	services := map[string]bool{}
	for edge, v := range all {
		if v.servedMore() {
			services[edge.serviceIn(q.Table)] = true
		}
	}
	if len(services) == 0 || err != nil {
		return all, err
	}
	// A burst of calls whose clients end just outside the range must not be taken for too many servers.
	few := *q
	few.MatchService, few.MatchKey = func(service string) bool { return services[service] }, ""
	wider, err := e.scanBoth(ctx, &few, scopes, nearby, u)
	for edge, v := range all {
		v.wider = wider[edge]
	}
	return all, err
}

// scanBoth returns the callCounts and the endCounts of the edges of q's services in some pieces.
func (e *Engine) scanBoth(ctx context.Context, q *SumsQuery, scopes []scope, pieces []heldBy, u *usage) (evidenceByEdge, error) {
	var all, exact evidenceByEdge
	g, reading := errgroup.WithContext(ctx)
	g.Go(func() (err error) { all, err = e.scanEdges(reading, q, scopes, pieces, false, u); return err })
	g.Go(func() (err error) { exact, err = e.scanEdges(reading, q, scopes, pieces, true, u); return err })
	if err := g.Wait(); err != nil {
		return nil, err
	}
	for edge, v := range exact {
		if calls := all[edge]; calls != nil {
			v.callCounts = calls.callCounts
		}
		all[edge] = v
	}
	return all, nil
}

// scanEdges returns the callCounts of the edges of q's services in some pieces, or their endCounts.
func (e *Engine) scanEdges(ctx context.Context, of *SumsQuery, scopes []scope, pieces []heldBy, exact bool, u *usage) (all evidenceByEdge, _ error) {
	q := SumsQuery{Filter: Filter{From: of.From, To: of.To, Service: of.Service}, Table: of.Table, Peers: true, AsPeer: true, CountsOnly: true, forEvidence: true}
	if of.MatchService != nil {
		q.MatchService, q.MatchKey = of.MatchService, of.MatchKey
	}
	if exact {
		q.Exact = []span.Status{sums.Sent} // any will do, as all rows of the table count
	}
	err := e.withTotal(ctx, q, scopes, pieces, u, func(t *total) error {
		all = t.evidence()
		return u.take(edgeBytes * int64(len(all)))
	})
	return all, err
}

// edgeBytes is about the memory of one edge's evidence.
const edgeBytes = 450

// edgeCounts is an adder's evidence, by service, by the name of the other end, and by kind.
type edgeCounts map[string]map[string]*[sums.FromUnseen + 1]*evidence

// openEdges is open for a query that is forEvidence.
func (a *adder) openEdges(exact bool, service string) func(*sums.Row) {
	if a.edges[service] == nil {
		a.edges[strings.Clone(service)] = map[string]*[sums.FromUnseen + 1]*evidence{} // or it would keep a whole index
	}
	others := a.edges[service]
	return func(r *sums.Row) {
		if r.Kind > sums.FromUnseen || !a.takesKind(sums.Key{Kind: r.Kind, Marks: r.Marks}) ||
			!exact && r.Kind == sums.FromTopic && r.Key().Receiver(a.Table, service).Receipt() == sums.LeftOut {
			return
		}
		kinds := others[string(r.Name)]
		if kinds == nil {
			kinds = new([sums.FromUnseen + 1]*evidence)
			others[string(r.Name)] = kinds
		}
		if kinds[r.Kind] == nil {
			kinds[r.Kind], a.grown = new(evidence), a.grown+edgeBytes
		}
		v := kinds[r.Kind]
		if o := v.countOf(r, exact); o != nil {
			o.add(r, int64(a.sign))
		}
		if v.rows += int64(a.sign); v.rows == 0 && v.callCounts == (callCounts{}) && v.endCounts == (endCounts{}) {
			if kinds[r.Kind], a.grown = nil, a.grown-edgeBytes; *kinds == [len(kinds)]*evidence{} {
				delete(others, string(r.Name))
			}
		}
	}
}

// evidence returns a copy of that which the adders have.
func (t *total) evidence() evidenceByEdge {
	all := evidenceByEdge{}
	for _, a := range t.adders {
		for service, others := range a.edges {
			for name, kinds := range others {
				for kind, v := range kinds {
					if v == nil {
						continue
					}
					edge := EdgeOf(t.Table, Labels{Service: service, Name: name, Kind: span.Kind(kind)})
					if all[edge] == nil {
						all[edge] = new(evidence)
					}
					all[edge].add(v)
				}
			}
		}
	}
	return all
}

func (v *evidence) add(other *evidence) {
	own, more := v.counts(), other.counts()
	for i, o := range own {
		o.n, o.failed = o.n+more[i].n, o.failed+more[i].failed
	}
}

func (v *evidence) counts() [12]*outcomes {
	return [...]*outcomes{
		&v.answered, &v.open, &v.clients, &v.sent, &v.sentIndirect, &v.sentNested, &v.counted, &v.served, &v.receivedIndirect, &v.fullPolls, &v.fromThinner, &v.fromThicker,
	}
}

// countOf returns the count that a row adds to, if any.
func (v *evidence) countOf(r *sums.Row, exact bool) *outcomes {
	switch nested, indirect := r.Marks&sums.Nested != 0, r.Marks&sums.Indirect != 0; {
	case !exact && r.Kind == sums.ToService && r.Marks&sums.CallerSide != 0:
		return &v.clients
	case !exact && (r.Marks&sums.Open != 0 || r.Kind == sums.ToHost || r.Kind == sums.ToDatabase || r.Kind == sums.ToTopic):
		return &v.open
	case !exact:
		return &v.answered
	case r.Status == sums.Counted:
		return &v.counted
	case r.Status == sums.FromThinner:
		return &v.fromThinner
	case r.Status == sums.FromThicker:
		return &v.fromThicker
	case r.Status == sums.Sent && nested:
		return &v.sentNested
	case r.Status == sums.Sent && indirect:
		return &v.sentIndirect
	case r.Status == sums.Sent:
		return &v.sent
	case r.Status == sums.Polled && indirect:
		return &v.fullPolls
	case r.Status != sums.Received || nested:
		return nil
	case indirect:
		return &v.receivedIndirect
	}
	return &v.served
}
