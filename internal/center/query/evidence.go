package query

import (
	"context"
	"strings"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/background"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// Doubts about the whole graph need a dozen counts for each of its edges. As series, those took four times as long
// as the graph itself. So this adds up the rows of each table in one pass, straight into their edges.

// outcomes is some spans or calls.
type outcomes struct{ n, failed int64 }

func (o *outcomes) add(r *sums.Row) {
	v, sign := r.Value(false), int64(1)
	if r.Marks&sums.Withdrawn != 0 {
		sign = -1
	}
	o.n, o.failed = o.n+sign*int64(v.Count), o.failed+sign*int64(v.Errors)
}

// evidence is what is known of an edge.
type evidence struct {
	callCounts
	endCounts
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
func (e *Engine) evidence(ctx context.Context, q *SumsQuery, inRange, nearby []heldBy, u *usage) (evidenceByEdge, error) {
	ends := &adder{SumsQuery: SumsQuery{Exact: []span.Status{sums.Sent}}, engine: e}
	if lacking, err := ends.withoutExactCounts(ctx, inRange); len(lacking) > 0 || err != nil {
		return nil, err
	}
	all, err := e.scanBoth(ctx, q, inRange, u)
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
	few.MatchService = func(service string) bool { return services[service] }
	wider, err := e.scanBoth(ctx, &few, nearby, u)
	for edge, v := range all {
		v.wider = wider[edge]
	}
	return all, err
}

// scanBoth returns the callCounts and the endCounts of the edges of q's services in some pieces.
func (e *Engine) scanBoth(ctx context.Context, q *SumsQuery, pieces []heldBy, u *usage) (evidenceByEdge, error) {
	var all, exact evidenceByEdge
	g, reading := errgroup.WithContext(ctx)
	g.Go(func() (err error) { all, err = e.scanEdges(reading, q, pieces, false, u); return err })
	g.Go(func() (err error) { exact, err = e.scanEdges(reading, q, pieces, true, u); return err })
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
func (e *Engine) scanEdges(ctx context.Context, q *SumsQuery, pieces []heldBy, exact bool, u *usage) (_ evidenceByEdge, err error) {
	const edgeBytes = 450
	all, byName := evidenceByEdge{}, map[string]map[string]*[sums.FromUnseen + 1]*evidence{}
	withPeers := &adder{SumsQuery: SumsQuery{Table: q.Table, Peers: true, AsPeer: true}}
	open := func(service string) func(*sums.Row) {
		if byName[service] == nil {
			byName[strings.Clone(service)] = map[string]*[sums.FromUnseen + 1]*evidence{} // or it would keep a whole index
		}
		others := byName[service]
		return func(r *sums.Row) {
			if r.Kind > sums.FromUnseen || !withPeers.takesKind(sums.Key{Kind: r.Kind, Marks: r.Marks}) ||
				!exact && r.Kind == sums.FromTopic && r.Key().Receiver(q.Table, service).Receipt() == sums.LeftOut {
				return
			}
			kinds := others[string(r.Name)]
			if kinds == nil {
				kinds = new([sums.FromUnseen + 1]*evidence)
				others[string(r.Name)] = kinds
			}
			if kinds[r.Kind] == nil {
				edge := EdgeOf(q.Table, Labels{Service: strings.Clone(service), Name: string(r.Name), Kind: r.Kind})
				if all[edge] == nil {
					all[edge] = new(evidence)
				}
				kinds[r.Kind] = all[edge]
			}
			if o := kinds[r.Kind].countOf(r, exact); o != nil {
				o.add(r)
			}
		}
	}
	scan := func() {
		for _, h := range pieces {
			s, before := &scanner{Engine: e, region: h.region, table: q.Table, exact: exact, service: q.Service, match: q.MatchService}, len(all)
			if err = s.scan(ctx, h.piece, open); err == nil {
				err = u.take(edgeBytes * int64(len(all)-before))
			}
			if err != nil {
				return
			}
		}
	}
	if q.Service == "" {
		background.Do(scan) // as in addUp
	} else {
		scan()
	}
	return all, err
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
