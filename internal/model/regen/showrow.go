package regen

import (
	"cmp"
	"slices"

	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// showRow mends a span whose row depends on a value that was not kept, so that whoever derives the row again gets the same one.
func showRow(s *span.Span) {
	again := *s
	if again.Derive(); again.Row.Hash == s.Row.Hash {
		return
	}
	shown := map[string]bool{span.DimSampling: true, span.DimAdded: true} // one is in the trace state, and the other is no attribute
	// missing returns the row's value for a placeholder, or nil if the row has no need of it.
	missing := func(p *span.Pair) *span.Pair {
		if !p.Opaque {
			return nil
		}
		dimension := span.Feeds(p.Key)
		if value := s.Row.Value(dimension); value != "" && again.Row.Value(dimension) != value {
			shown[dimension] = true
			return span.NewPair(p.Key, span.TypeString, value)
		}
		return nil
	}
	for i, p := range s.Resource.Attrs {
		if p = missing(p); p != nil {
			attrs := slices.Clone(s.Resource.Attrs) // other spans share it
			attrs[i] = p
			s.Resource = span.NewResource(attrs)
		}
	}
	route, peer := s.Row.Value(span.DimRoute), s.Row.Value(span.DimPeer)
	for i, a := range s.Attrs {
		if !a.Opaque {
			shown[a.Key] = true
			continue
		}
		// The placeholder of a path or a URL gets the part that the row knows. Any other source is its dimension.
		p, other := *a.Pair, values.Text(a.Pair)
		switch use, server := span.UseOf(a.Key), s.Op.Kind == span.KindServer && route != ""; {
		case server && use == span.UsePath:
			p.Value, shown[span.DimRoute] = route+"?"+other, true
		case server && use == span.UseURL:
			p.Value, shown[span.DimRoute] = other+"://"+route, true
		case peer != "" && use == span.UseURL:
			p.Value, shown[span.DimPeer] = other+"://"+peer, true
		default:
			p = *cmp.Or(missing(a.Pair), a.Pair)
		}
		s.Attrs[i].Pair = &p
	}
	for _, d := range s.Row.Dimensions {
		if !shown[d.Key] && !span.IsInternal(d.Key) && again.Row.Value(d.Key) != d.Value && !slices.ContainsFunc(s.Resource.Attrs, func(p *span.Pair) bool { return p.Key == d.Key }) {
			s.Attrs = append(s.Attrs, span.Attr{Pair: d})
		}
	}
}
