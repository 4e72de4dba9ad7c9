package pyroscope

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	typesv1 "github.com/grafana/pyroscope/api/gen/proto/go/types/v1"

	"tracefold/internal/center/api"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// labelWarning names the series that says what a graph lacks. See grafana.Warning.
const labelWarning = "tracefold_warning"

// pointBytes is what a point takes, with its JSON.
const pointBytes = 250

// graph is the timelines of a range, and what they lack.
type graph struct {
	*timelines
	from, to time.Time
	step     time.Duration
	coverage query.Coverage
	outages  []ledger.Range
}

// draw returns the series with the most time first. A limit of zero is none.
func (g *graph) draw(ctx context.Context, limit int64) (all []*typesv1.Series, _ error) {
	g.dropUnfinished()
	totals, missing := map[*typesv1.Series]float64{}, map[string][]int64{}
	for _, k := range slices.SortedFunc(maps.Keys(g.series), compareKeys) {
		if _, known := missing[k.region()]; !known {
			missing[k.region()] = g.missing(k.region())
		}
		s := &typesv1.Series{Labels: k.pairs()}
		if s.Points, totals[s] = points(g.series[k], missing[k.region()]); len(s.Points) > 0 {
			all = append(all, s)
		}
		if err := query.Show(ctx, pointBytes*int64(len(s.Points))); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(all, func(a, b *typesv1.Series) int { return cmp.Compare(totals[b], totals[a]) })
	if limit > 0 && limit < int64(len(all)) {
		all = all[:limit]
	}
	lacks := api.Warnings(g.coverage)
	if len(all) == 0 && (len(g.outages) > 0 || grafana.Missing(g.coverage, "", g.from, g.to)) {
		return nil, grafana.ErrNoPoints(lacks)
	} else if len(lacks) > 0 {
		all = append(all, &typesv1.Series{Labels: []*typesv1.LabelPair{{Name: labelWarning, Value: grafana.Warning(lacks)}}})
	}
	return all, nil
}

// dropUnfinished takes out the last step while some of its windows are still to come, unless no other step has data.
// Grafana divides each point by the whole step, so it would look like a fall.
func (g *graph) dropUnfinished() {
	last := ledger.Ceil(g.to, g.step)
	for _, steps := range g.heard {
		if last.After(g.to) && (len(steps) > 1 || !steps[last.UnixMilli()]) {
			for _, nanos := range g.series {
				delete(nanos, last.UnixMilli())
			}
			return
		}
	}
}

// missing returns the ends of the steps that lack a window of a region, or if that is empty, of any. So does a step in which
// a region that has some of the graph's profiles had an outage, and has none.
func (g *graph) missing(region string) (ends []int64) {
	for start := g.from; start.Before(g.to); start = start.Add(g.step) {
		end := start.Add(g.step)
		silent := slices.DeleteFunc(slices.Clone(g.outages), func(o ledger.Range) bool { return g.heard[o.Region] == nil || g.heard[o.Region][end.UnixMilli()] })
		if grafana.Missing(g.coverage, region, start, end) || grafana.Missing(query.Coverage{Gaps: silent}, region, start, end) {
			ends = append(ends, end.UnixMilli())
		}
	}
	return ends
}

// points returns a series without its missing steps, and its total. Grafana joins any two points of a profile's series by a line,
// however far apart they are. So where missing steps lie between two points, the first of them gets NaN, which breaks the line.
func points(nanos map[int64]float64, missing []int64) (all []*typesv1.Point, total float64) {
	for _, end := range slices.Sorted(maps.Keys(nanos)) {
		before, isMissing := slices.BinarySearch(missing, end)
		if isMissing {
			continue
		}
		if before > 0 && len(all) > 0 {
			all = append(all, &typesv1.Point{Timestamp: missing[0], Value: math.NaN()})
		}
		all, total, missing = append(all, &typesv1.Point{Timestamp: end, Value: nanos[end]}), total+nanos[end], missing[before:]
	}
	return all, total
}
