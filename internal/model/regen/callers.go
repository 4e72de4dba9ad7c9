package regen

import (
	"context"
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
)

// Callers sets callers[i] to the span that claims[i] describes, if m holds it.
// If rows have changed since the claim was made, that is the first of its Fits.
// If it is not found, and may have been counted flat, it has no Row and is Coarsened.
func Callers(ctx context.Context, m *model.Model, claims []stitch.Claim, callers []model.Boundary) (err error) {
	defer catch(&err)
	e, wanted := newEngine(ctx, []Source{{Model: m}}, 0, false), map[entryKey][]int{}
	for i, c := range claims {
		key := e.entryKey("", c.Window, c.Entry)
		wanted[key] = append(wanted[key], i)
	}
	for key, numbers := range wanted {
		r, verdicts, known := e.newResolver(key), map[*groupView]model.Verdicts{}, map[stitch.Claim]*[]model.Boundary{}
		for _, i := range numbers {
			c := claims[i]
			fitting, rough := r.fitting(c)
			if !rough {
				if fits := r.fits(fitting[:1], c.Node, false, verdicts); len(fits) > 0 {
					callers[i] = fits[0]
				}
				continue
			}
			like := stitch.Claim{Entry: c.Entry, Sketch: c.Sketch, Bucket: c.Bucket, Node: c.Node, Name: uint32(bit(c.Allows(false))<<1 | bit(c.Allows(true)))}
			if known[like] == nil {
				known[like] = new(r.fits(fitting, c.Node, true, verdicts))
			}
			if fits := known[like]; len(*fits) > 0 {
				callers[i] = (*fits)[0]
				callers[i].Fits = fits
			}
		}
	}
	if !slices.ContainsFunc(callers, func(c model.Boundary) bool { return c.Row == nil }) {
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

// fits returns the different spans that a claim's place may mean in some candidates.
func (r *resolver) fits(fitting []*candidate, place uint32, rough bool, verdicts map[*groupView]model.Verdicts) (fits []model.Boundary) {
	type likeness struct {
		own, lead model.End
		facts     model.Facts
		leadOpen  bool
	}
	seen := map[likeness]bool{}
	for _, c := range fitting {
		if _, ok := verdicts[c.g]; !ok {
			verdicts[c.g] = c.g.judge()
		}
		for _, at := range locate(nil, c.g.Group, r.views[c.g], c.shape, 0, place, rough) {
			fit := verdicts[c.g].Anchor(c.shape, at.node, c.g.cut)
			like := likeness{own: fit.End, facts: fit.Facts}
			if fit.Led {
				like.lead, like.leadOpen = fit.Lead.End, fit.Lead.Open
			}
			if !seen[like] {
				seen[like], fits = true, append(fits, fit)
			}
		}
	}
	return fits
}

func (g *groupView) cut(path int32) model.Boundary {
	return model.Boundary{End: model.End{Row: g.ops[path].row, Status: g.Paths[path].Status, Window: g.source.Model.Start(g.windows[path])}}
}

func (g *groupView) judge() model.Verdicts {
	spans := make([]call.Span, len(g.ops))
	for i, op := range g.ops {
		spans[i] = call.Of(op.row)
	}
	return model.Judge(g.Group, func(path int32) *call.Span { return &spans[path] })
}
