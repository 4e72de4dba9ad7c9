package webui

import (
	"fmt"
	"net/http"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// breakdown splits a service's spans by operation or region, or its calls by caller or callee.
func (s *server) breakdown(r *http.Request, f query.Filter) (any, error) {
	regions, err := s.regions(r.Context(), f)
	if err != nil {
		return nil, err
	}
	q, err := serviceQuery(r, f)
	if err != nil {
		return nil, err
	}
	q.By = query.ByRegion | query.ByName
	by := r.Form.Get("by")
	switch by {
	case "operation":
	case "region":
		q.By = query.ByRegion
	case "caller":
		q = query.SumsQuery{Filter: f, By: q.By, Table: sums.Callers}
	case "callee":
		q = query.SumsQuery{Filter: f, By: q.By | query.ByKind, Table: sums.Calls, Peers: true}
	default:
		return nil, fmt.Errorf("%w: by must be operation, region, caller or callee", query.ErrInvalid)
	}
	answer, err := s.engine.Sums(r.Context(), q)
	if err != nil {
		return nil, err
	}
	times := map[string]time.Duration{}
	for _, region := range regions {
		times[region.Name] = reported(region, answer.Gaps, f.From, f.To)
	}
	t, peers, total := table{}, table{}, &tally{}
	for _, series := range answer.Series {
		v, name := &series.Points[0].Value, series.Name
		if by == "region" {
			name = series.Region
		}
		rate := perSecond(v.Count, times[series.Region], f.To.Sub(f.From))
		into := t
		if series.Kind != 0 {
			into = peers
		}
		into.at(name).add(v, rate)
		total.add(v, rate)
	}
	rows := t.rows()
	for _, r := range peers.rows() {
		r.Peer = true
		rows = append(rows, r)
	}
	return map[string]any{"rows": rows, "total": total.stats()}, nil
}
