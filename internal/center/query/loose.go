package query

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// A span that was only counted has no key. If a seal has parted it from a whole span that is nested in it, no join finds it, and both
// count as requests or as calls. The exact tables count the spans that lack their ancestors. Those are in doubt where their service had some traces only counted.

// flagLoose flags the requests served, or the calls sent, in the steps that have such spans.
func (s *selection) flagLoose(ctx context.Context, q SumsQuery, all []*Series) error {
	if q.calls() && (!slices.Contains(q.Exact, sums.Sent) || q.MatchNested == nil && q.By&ByNested == 0) {
		return nil
	}
	steps := flagSet{}
	for _, sc := range s.scopes {
		if err := s.addLoose(ctx, sc, q, steps); err != nil {
			return err
		}
	}
	if q.calls() {
		steps.flag(all, func(s *Series) bool { return s.Status == sums.Sent || q.By&ByStatus == 0 })
	} else {
		steps.flagServed(q, all)
	}
	return nil
}

// addLoose adds those steps of one region.
func (s *selection) addLoose(ctx context.Context, sc scope, q SumsQuery, steps flagSet) error {
	around := scope{Region: sc.Region}
	around.from, around.to = sc.Align(sc.from.Add(-stitch.Reach), sc.to.Add(stitch.Reach))
	if !sc.IsCoarsened(around.from, around.to) {
		return nil
	}
	gaveUp := SumsQuery{Table: sums.GaveUp, By: ByService, Step: q.Step, CountsOnly: true, MatchKey: "gave up " + model.GaveUpWholeTraces}
	gaveUp.Named(model.GaveUpWholeTraces)
	byCallee := q.Table == sums.Callers // the service that sent is then the Name of a series
	if !byCallee {
		gaveUp.Service = q.Service
	}
	found, err := s.engine.addUp(ctx, gaveUp, []scope{around}, &s.usage)
	if len(found) == 0 || err != nil {
		return err
	}
	counted := map[string][]Point{}
	for _, one := range found {
		if !one.Unjudged {
			counted[one.Service] = one.Points
		}
	}

	loose := SumsQuery{Filter: Filter{Service: q.Service}, By: ByService, Step: q.Step, CountsOnly: true}
	if q.calls() {
		loose.Table, loose.Exact, loose.Peers, loose.AsPeer = q.Table, []span.Status{sums.LooseSent}, q.Peers, q.AsPeer
	} else {
		loose.Table, loose.Exact = sums.Callers, []span.Status{sums.Received, sums.LooseServed}
		loose.MatchKey, loose.MatchSpan = "from no caller", func(kind span.Kind, _ span.Status) bool { return kind == sums.FromUnseen }
	}
	if byCallee {
		loose.By |= ByName
	}
	found, err = s.engine.addUp(ctx, loose, []scope{sc}, &s.usage)
	a := &adder{SumsQuery: q}
	for _, one := range found {
		near := counted[one.Service]
		if byCallee {
			near = counted[one.Name]
		}
		for _, p := range one.Points {
			if p.Count > 0 && hasPointNear(near, p.Start, stitch.Reach+q.Step) {
				steps.add(a, stepOf{sc.Name, one.Service, a.startOf(p.Start)})
			}
		}
	}
	return err
}

// hasPointNear reports whether any of some points, which are in order, starts less than so far from a time.
func hasPointNear(points []Point, t time.Time, far time.Duration) bool {
	i, _ := slices.BinarySearchFunc(points, t.Add(1-far), func(p Point, t time.Time) int { return p.Start.Compare(t) })
	return i < len(points) && points[i].Start.Before(t.Add(far))
}
