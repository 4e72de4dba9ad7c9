package regen

import (
	"context"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Callers sets callers[i] to the row, status and Serving of the span that claims[i] describes, if m holds it.
// If folding left several rows that it may have, only its service, kind and status are right, and its row is Unknown.
func Callers(ctx context.Context, m *model.Model, claims []stitch.Claim, callers []model.Cut) (err error) {
	defer catch(&err)
	e, wanted := newEngine(ctx, []Source{{Model: m}}, 0, false), map[entryKey][]int{}
	for i, c := range claims {
		key := e.entryKey("", c.Window, c.Entry)
		wanted[key] = append(wanted[key], i)
	}
	for key, numbers := range wanted {
		r := e.newResolver(key)
		for _, i := range numbers {
			if fitting, rough := r.fitting(claims[i]); len(fitting) > 0 {
				g := fitting[0].g
				if at, found, sure := r.locate(claims[i], fitting, rough); found {
					callers[i] = model.Cut{End: model.End{Row: g.ops[at.path].row, Status: g.Paths[at.path].Status}, Facts: model.Facts{Serving: g.serving(at.path)}}
					if !sure {
						callers[i].Row = &span.Row{Op: g.ops[at.path].Op, Unknown: true}
					}
				}
			}
		}
	}
	return nil
}

func (g *groupView) serving(path int32) call.Serving {
	var entered call.Serving
	own := call.Of(g.ops[path].row)
	if p := g.Paths[path].Parent; p >= 0 {
		entered = g.serving(p).Enter(new(call.Of(g.ops[p].row)), &own)
	}
	return entered.With(own.Kind)
}
