package analysis

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// split is a way to divide a service's spans or calls into rows.
type split struct {
	query.SumsQuery
	read source
	key  func(query.Labels) rowKey // nil gives a row for each region
}

func (s *Server) parseSplit(r *http.Request, f query.Filter) (split, error) {
	q, err := serviceQuery(r, f)
	switch r.Form.Get("by") {
	case "operation":
		q.By = query.ByName | byRole | query.ByRefused
		return split{q, s.points, func(l query.Labels) rowKey { return rowKey{Name: l.Name, Role: roleOf(l)} }}, err
	case "region":
		q.By = query.ByRefused
		return split{q, s.points, nil}, err
	case "caller":
		return s.splitCalls(f, sums.Callers), err
	case "callee":
		return s.splitCalls(f, sums.Calls), err
	}
	return split{}, cmp.Or(err, fmt.Errorf("%w: by must be operation, region, caller or callee", query.ErrInvalid))
}

var peerNames = map[span.Kind]string{sums.ToHost: "host", sums.ToDatabase: "database", sums.ToTopic: "topic", sums.FromTopic: "topic", sums.FromUnseen: "unseen"}

// splitCalls splits by the other end. Of the filter's dimensions, it keeps those that calls have.
func (s *Server) splitCalls(f query.Filter, table sums.Table) split {
	f.Kind, f.Dimensions = "", maps.Clone(f.Dimensions)
	maps.DeleteFunc(f.Dimensions, func(key, _ string) bool { return !slices.Contains(sums.EndDimensions, key) })
	q := query.SumsQuery{Filter: f, Table: table, By: query.ByRegion | query.ByName | query.ByKind, ByDimensions: []string{sums.CallerRegion}, Peers: true}
	return split{q, s.calls, func(l query.Labels) rowKey {
		key := rowKey{Name: l.Name, Role: peerNames[l.Kind]}
		if from := l.Dimensions.Value(sums.CallerRegion); from != l.Region {
			key.From, key.To = from, l.Region
		}
		return key
	}}
}

// calls is the source of calls. Their durations are the callee's, or if no span of that answered any of them, the caller's.
func (s *Server) calls(ctx context.Context, q query.SumsQuery) ([]point, error) {
	all, err := s.points(ctx, q)
	untimed := map[query.Labels]*point{}
	for i, p := range all {
		if len(p.Durations) == 0 && !q.CountsOnly {
			untimed[p.Labels] = &all[i]
		}
	}
	if len(untimed) == 0 {
		return all, err
	}
	q.CallerSide = true
	sent, err := s.points(ctx, q)
	for _, own := range sent {
		if p := untimed[own.Labels]; p != nil && p.Count == own.Count && p.Errors == own.Errors { // or other regions answered some
			own.Coarsened, own.MayBeLow = own.Coarsened || p.Coarsened, own.MayBeLow || p.MayBeLow
			p.tally = own.tally
		}
	}
	return all, err
}

// part is one region's rows in one range.
type part struct {
	delivery
	rows map[rowKey]*tally
}

// at returns a row, which has no spans if it is absent.
func (p part) at(key rowKey) *tally { return cmp.Or(p.rows[key], &tally{seconds: p.whole.seconds()}) }

func (s *Server) parts(ctx context.Context, by split, f query.Filter) ([]part, error) {
	all, err := s.deliveries(ctx, f)
	if err != nil {
		return nil, err
	}
	by.Filter = rangeOf(f).in(by.Filter)
	return inEach(ctx, all, func(ctx context.Context, d delivery) (part, error) {
		tallies, err := d.tallies(ctx, by.read, by.SumsQuery)
		p := part{d, map[rowKey]*tally{}}
		for labels, t := range tallies {
			key := rowKey{Name: d.Name}
			if by.key != nil {
				key = by.key(labels)
			}
			p.rows[key] = cmp.Or(p.rows[key], &tally{})
			p.rows[key].add(t)
		}
		return p, err
	})
}

// breakdown splits a service's spans by operation or region, or its calls by caller or callee, each beside its baseline.
func (s *Server) breakdown(r *http.Request, f query.Filter) (any, error) {
	base, err := baseline(r, f)
	if err != nil {
		return nil, err
	}
	by, err := s.parseSplit(r, f)
	if err != nil {
		return nil, err
	}
	return s.table(r.Context(), by, f, base)
}

// table is the rows of a split.
type table struct {
	Rows  []row `json:"rows"`
	Total stats `json:"total"`
	lacks
	Compared bool `json:"compared"`
	countedOnly
}

func (s *Server) table(ctx context.Context, by split, f query.Filter, base *query.Filter) (_ table, err error) {
	p, byRegion := pairing{now: f, base: base, without: []string{}}, by.key == nil
	if !byRegion { // whose rows mix none
		if p, err = s.pair(ctx, f, base); err != nil {
			return table{}, err
		}
	}
	now, err := s.parts(ctx, by, p.now)
	var before []part
	if err == nil && p.base != nil {
		before, err = s.parts(ctx, by, *p.base)
	}
	if err != nil {
		return table{}, err
	}
	keys, total, lacking := map[rowKey]bool{}, &tally{}, lacks{p.without, []string{}}
	for _, region := range slices.Concat(now, before) {
		for key := range region.rows {
			keys[key] = true
		}
	}
	for _, region := range now {
		for _, t := range region.rows {
			total.add(t)
		}
		if lacking.add(region.delivery, rangeOf(p.now), len(region.rows) > 0) && byRegion {
			keys[rowKey{Name: region.Name}] = true
		}
	}
	lagging, err := s.lagging(ctx, p)
	rows := []row{}
	for _, key := range slices.SortedFunc(maps.Keys(keys), compareKeys) {
		r := compareRow(key, now, before, func(p part) bool { return !byRegion || p.Name == key.Name })
		if lagging[key.From] || lagging[key.To] { // a call counts only once both its regions have delivered
			r.Before, r.Shifts, r.Harmed = nil, nil, 0
			if r.Short = r.Count > 0; !r.Short {
				r.Rate = nil
			}
		}
		rows = append(rows, r)
	}
	t := table{Rows: rows, Total: total.stats(), lacks: lacking, Compared: p.base != nil}
	err = cmp.Or(err, s.markCounted(ctx, &t, by, p))
	return t, err
}

func compareKeys(a, b rowKey) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Role, b.Role), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
}

// compareRow adds up a row over the regions that keep accepts. before is nil, or has the same regions as now.
func compareRow(key rowKey, now, before []part, keep func(part) bool) row {
	var is, was tally
	var regional []shift
	for i, region := range now {
		if !keep(region) {
			continue
		}
		if is.add(region.at(key)); before != nil {
			was.add(before[i].at(key))
		}
	}
	r := row{rowKey: key, stats: is.stats()}
	if is.seconds == 0 || was.seconds == 0 {
		return r
	}
	r.Before, r.Shifts = new(was.stats()), tableSigmas.shifts(&was, &is)
	if len(r.Shifts) == 0 {
		return r
	}
	// Where regions differ, more traffic in one moves the total's figures though none has changed.
	for i, region := range now {
		regional = append(regional, sigmas(1).shifts(before[i].at(key), region.at(key))...)
	}
	r.Shifts = slices.DeleteFunc(r.Shifts, func(s shift) bool { return !s.agrees(regional) })
	r.Harmed = harmed(r.Shifts, &was, &is)
	return r
}

// harmed counts the spans that failed, were refused or were slow, beyond the baseline's share. Counting them, not
// adding up their time, keeps one very long span from outweighing thousands.
func harmed(shifts []shift, was, is *tally) (n float64) {
	var slow float64
	for _, s := range shifts {
		switch {
		case s.After < s.Before:
		case s.Measure == errorShare || s.Measure == refusedShare:
			n += s.After - s.Before
		case s.isLatency():
			limit := hist.Index(int64(s.Before * slower.ratio))
			slow = max(slow, is.shareFrom(limit)-was.shareFrom(limit))
		}
	}
	return (n + slow) * is.Spans
}

// shareFrom is the share of spans in a bucket or a higher one.
func (t *tally) shareFrom(bucket uint16) float64 {
	i, _ := slices.BinarySearchFunc(t.Durations, bucket, func(b hist.Bucket, bucket uint16) int { return cmp.Compare(b.Index, bucket) })
	return share(t.SpansIn(t.Durations[i:]), t.Spans)
}
