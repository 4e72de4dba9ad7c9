package regen

import (
	"context"
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Callers sets callers[i] to the span that claims[i] describes, if m holds it.
// If folding left several rows that it may have, only its service, kind and status are right, and its row is Unknown.
// If it is not found, and may have been counted flat, it has no Row and is Coarsened.
func Callers(ctx context.Context, m *model.Model, claims []stitch.Claim, callers []model.Cut) (err error) {
	defer catch(&err)
	e, wanted := newEngine(ctx, []Source{{Model: m}}, 0, false), map[entryKey][]int{}
	for i, c := range claims {
		key := e.entryKey("", c.Window, c.Entry)
		wanted[key] = append(wanted[key], i)
	}
	for key, numbers := range wanted {
		r, verdicts := e.newResolver(key), map[*groupView]model.Verdicts{}
		for _, i := range numbers {
			if fitting, rough := r.fitting(claims[i]); len(fitting) > 0 {
				g := fitting[0].g
				if at, found, sure := r.locate(claims[i], fitting, rough); found {
					if _, ok := verdicts[g]; !ok {
						verdicts[g] = g.judge()
					}
					callers[i] = verdicts[g].Anchor(fitting[0].shape, at.node, g.cut)
					if !sure {
						c := &callers[i]
						c.Row, c.Open, c.Led, c.Lead = &span.Row{Op: g.ops[at.path].Op, Unknown: true}, false, false, nil
					}
				}
			}
		}
	}
	if !slices.ContainsFunc(callers, func(c model.Cut) bool { return c.Row == nil }) {
		return nil
	}
	flat := map[int64]bool{}
	for _, c := range must(m.Flat()).Cells {
		flat[c.Window] = true
	}
	for i, c := range claims {
		callers[i].Coarsened = callers[i].Row == nil && flat[c.Window]
	}
	return nil
}

func (g *groupView) cut(path int32) model.Cut {
	return model.Cut{End: model.End{Row: g.ops[path].row, Status: g.Paths[path].Status, Window: g.source.Model.Start(g.windows[path])}}
}

func (g *groupView) judge() model.Verdicts {
	spans := make([]call.Span, len(g.ops))
	for i, op := range g.ops {
		spans[i] = call.Of(op.row)
	}
	return model.Judge(g.Group, func(path int32) *call.Span { return &spans[path] })
}
