package query

import (
	"context"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// innerValues works out, from a model's shapes, which values a filter's requests get from the spans nested in them. A
// filter selects a request by its outer span, so the nested span need not pass the filter itself.
type innerValues struct {
	*keyReader
	has      func(window time.Time) bool // the windows that the keyReader counts
	takes    func(*span.Row) bool
	counted  map[opKey]bool // the operations whose taken spans already stand for their requests; see addRequests
	requests ValueCount     // all that are taken, if their values come from nested spans
	left     map[int]bool   // the rows with the key that are not taken, and may have nested spans
}

// innerSpans is what some groups have of those.
type innerSpans struct {
	seen  map[int]uint64        // the spans of the rows that were left
	under map[valueClass]uint64 // those of them that are nested in a span which is taken
	// misfit means that they cannot stand for requests: one has two, or fails unlike its outer span, or is counted though that is not taken.
	misfit bool
	// standing is the spans that stand for a request which is taken, and requests is the requests that have any.
	standing, requests uint64
	most               uint64 // of those spans in one request
}

// add completes what addRequests found. nested is the operations with nested spans in the model.
func (v *innerValues) add(ctx context.Context, m Model, service string, found *ModelValues, nested map[opKey]bool) error {
	v.left = map[int]bool{}
	for i, row := range v.rows {
		if found.Absent.Spans > 0 && nested[opKey{row.Op.Name, row.Op.Kind}] && !v.takes(row) {
			if counts, _ := v.ofRow(i); len(counts) > 0 {
				v.left[i] = true
			}
		}
	}
	if len(v.left) == 0 && v.counted == nil {
		return nil
	}
	spans, err := v.read(ctx, m, service)
	if err != nil {
		return err
	}
	for i := range v.left { // the others are flat
		found.Exact = found.Exact && spans.seen[i] == v.totals[i][0]+v.totals[i][1]
	}
	more, sure := v.surely(spans.under)
	switch {
	case v.counted == nil && len(more.Values) == 0:
		found.Exact = found.Exact && sure
		return nil
	case v.counted == nil && len(found.Values) > 0: // a request whose outer span has no value may have one further in
		found.Exact = false
		return nil
	}
	found.Exact = found.Exact && sure && !spans.misfit
	for value, n := range more.Values {
		found.Values[value], found.Absent = found.Values[value].plus(n, 1), found.Absent.plus(n, -1)
	}
	v.countOnce(found, spans)
	return nil
}

// countOnce turns counts of nested spans into counts of requests. It can do so only if every request has the same number
// of such spans. Otherwise the model does not say which values belong to the requests with more, and each count stays an
// upper bound.
func (v *innerValues) countOnce(found *ModelValues, spans innerSpans) {
	valued := sumOf(found.Values).Spans
	requests := spans.requests + valued - min(valued, spans.standing) // the shapes do not show flat spans
	if valued <= requests || spans.standing != spans.most*spans.requests {
		return
	}
	for value, n := range found.Values {
		found.Values[value] = ValueCount{}.plus(n, float64(requests)/float64(valued))
	}
	found.Exact, found.Absent = false, v.requests.plus(sumOf(found.Values), -1)
}

// surely returns the values that so many spans of some classes have, whichever spans they are, and whether they have no more.
func (v *innerValues) surely(some map[valueClass]uint64) (least ModelValues, sure bool) {
	least, sure = ModelValues{Values: map[string]ValueCount{}}, true
	for class, n := range some {
		counts, all, exact := v.ofClass(class)
		sure = sure && exact
		others := all - min(n, all)
		for i, c := range counts {
			if sure = sure && (others == 0 || c.Spans == all); c.Spans > others {
				counts[i].Spans -= others
				least.add(counts[i:i+1], [2]uint64{}, v.rows[class.row].Weight())
			}
		}
	}
	return least, sure
}

func (v *innerValues) read(ctx context.Context, m Model, name string) (all innerSpans, _ error) {
	service, err := m.Service(name)
	if service == nil {
		return all, err
	}
	catalog, err := m.Catalog()
	if err != nil {
		return all, err
	}
	numbers := catalog.With(service)
	all.seen, all.under = map[int]uint64{}, map[valueClass]uint64{}
	err = inOrder(ctx, len(numbers), func(i int) (innerSpans, error) {
		g, err := m.Group(numbers[i])
		if err != nil {
			return innerSpans{}, err
		}
		rows, windows := make([]int, len(g.Paths)), g.Windows(nil)
		for path, p := range g.Paths {
			if rows[path] = -1; service.FirstRow <= p.Row && p.Row < service.EndRow {
				rows[path] = int(p.Row - service.FirstRow)
			}
		}
		return v.inGroup(g, rows, windows, func(path int32) bool { return v.has(m.Model.Start(windows[path])) }), nil
	}, func(more innerSpans) error {
		for row, n := range more.seen {
			all.seen[row] += n
		}
		for class, n := range more.under {
			all.under[class] += n
		}
		all.misfit, all.standing, all.requests = all.misfit || more.misfit, all.standing+more.standing, all.requests+more.requests
		all.most = max(all.most, more.most)
		return nil
	})
	return all, err
}

// outerOf returns the path of the request that a path's spans serve, which is itself unless they are nested.
func (v *innerValues) outerOf(g *model.Group, rows []int, path int32) int32 {
	for {
		above := path
		if !call.Nested(new(call.Of(v.rows[rows[path]])), func(yield func(*call.Span) bool) {
			for above = g.Paths[path].Parent; above >= 0 && rows[above] >= 0 && yield(new(call.Of(v.rows[rows[above]]))); {
				above = g.Paths[above].Parent
			}
		}) || above == path {
			return path
		}
		path = above
	}
}

// inGroup reads one group. rows has the service's own by path, and otherwise -1. It counts only the paths that are wanted.
func (v *innerValues) inGroup(g *model.Group, rows []int, windows []int64, wanted func(path int32) bool) innerSpans {
	found, uses := innerSpans{seen: map[int]uint64{}, under: map[valueClass]uint64{}}, g.Uses()
	inner := make([][2]uint64, len(g.Shapes)) // the spans at or under a shape that stand for a request above it, by whether they failed
	for i, s := range g.Shapes {
		number, path := rows[s.Path], g.Paths[s.Path]
		if number < 0 || !wanted(s.Path) {
			continue
		}
		for _, run := range s.Children {
			for status, n := range inner[run.Shape] {
				inner[i][status] += n * uint64(run.Count)
			}
		}
		if v.left[number] {
			found.seen[number] += uses[i]
		}
		row, outer, status := v.rows[number], v.outerOf(g, rows, s.Path), failed(path.Status)
		switch nested := outer != s.Path; {
		case nested && v.left[number] && v.takes(v.rows[rows[outer]]):
			found.under[v.classOf(number, path.Status, windows[s.Path], v.rows[rows[path.Parent]])] += uses[i]
			inner[i][status]++
		case nested && v.counted[opKey{row.Op.Name, row.Op.Kind}] && v.takes(row):
			inner[i][status]++
		case !nested && row.Op.Kind.Serves():
			found.misfit = found.misfit || inner[i][1-status] > 0 || inner[i][status] > 1 || inner[i][status] == 1 && !v.takes(row)
			if n := inner[i][0] + inner[i][1]; n > 0 && v.takes(row) {
				found.standing, found.requests, found.most = found.standing+n*uses[i], found.requests+uses[i], max(found.most, n)
			}
			inner[i] = [2]uint64{}
		}
	}
	return found
}
