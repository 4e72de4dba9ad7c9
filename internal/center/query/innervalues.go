package query

import (
	"context"

	"tracefold/internal/model"
	"tracefold/internal/span"
)

// standForRequests reports whether each nested span of some operations can stand for its request, as the model's shapes show:
// no request has two of them, it fails exactly when its outer span does, and takes accepts that one too.
func standForRequests(ctx context.Context, m Model, name string, ops map[opKey]bool, takes func(*span.Row) bool) (bool, error) {
	service, err := m.Service(name)
	if service == nil {
		return false, err
	}
	catalog, err := m.Catalog()
	if err != nil {
		return false, err
	}
	numbers, all := catalog.With(service), true
	err = inOrder(ctx, len(numbers), func(i int) (bool, error) {
		g, err := m.Group(numbers[i])
		if err != nil {
			return false, err
		}
		rows := make([]*span.Row, len(g.Paths))
		for path, p := range g.Paths {
			if service.FirstRow <= p.Row && p.Row < service.EndRow {
				if rows[path], _, err = m.Row(p.Row); err != nil {
					return false, err
				}
			}
		}
		return standInGroup(g, rows, ops, takes), nil
	}, func(stand bool) error { all = all && stand; return nil })
	return all, err
}

// standInGroup is standForRequests for one group. rows has the service's own, by path.
func standInGroup(g *model.Group, rows []*span.Row, ops map[opKey]bool, takes func(*span.Row) bool) bool {
	inner := make([][2]uint64, len(g.Shapes)) // those spans at or under a shape whose request begins above it, by whether they failed
	for i, s := range g.Shapes {
		row := rows[s.Path]
		if row == nil {
			continue
		}
		for _, run := range s.Children {
			for status, n := range inner[run.Shape] {
				inner[i][status] += n * uint64(run.Count)
			}
		}
		nested := row.Op.Kind.Nested(func(yield func(span.Kind) bool) {
			for p := g.Paths[s.Path].Parent; p >= 0 && rows[p] != nil && yield(rows[p].Op.Kind); {
				p = g.Paths[p].Parent
			}
		})
		switch status := failed(g.Paths[s.Path].Status); {
		case nested && ops[opKey{row.Op.Name, row.Op.Kind}] && takes(row):
			inner[i][status]++
		case !nested && row.Op.Kind.Serves():
			if inner[i][1-status] > 0 || inner[i][status] > 1 || inner[i][status] == 1 && !takes(row) {
				return false
			}
			inner[i] = [2]uint64{}
		}
	}
	return true
}
