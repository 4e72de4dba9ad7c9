package regen

import (
	"cmp"
	"slices"

	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// showRow mends a span whose row depends on a value that was not kept, so that whoever derives the row again gets the same one.
func (v *opView) showRow(s *span.Span) {
	key := s.RowKey()
	known := &v.sound[key%uint64(len(v.sound))]
	if *known == key {
		return
	}
	again := *s
	if again.Derive(); again.Row.Hash == s.Row.Hash {
		*known = key
		return
	}
	shown := append(make([]string, 0, 32), span.DimSampling, span.DimAdded) // one is in the trace state, and the other is no attribute
	// missing returns the row's value for a placeholder, or nil if the row has no need of it.
	missing := func(p *span.Pair) *span.Pair {
		if !p.Opaque {
			return nil
		}
		dimension := span.Feeds(p.Key)
		if value := s.Row.Value(dimension); value != "" && again.Row.Value(dimension) != value {
			shown = append(shown, dimension)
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
			shown = append(shown, a.Key)
			continue
		}
		// The placeholder of a path or a URL gets the part that the row knows. Any other source is its dimension.
		show := func(dimension, text string) {
			p := *a.Pair
			p.Value, s.Attrs[i].Pair, shown = text, &p, append(shown, dimension)
		}
		switch use, server := span.UseOf(a.Key), s.Op.Kind == span.KindServer && route != ""; {
		case server && use == span.UsePath:
			show(span.DimRoute, route+"?"+values.Text(a.Pair))
		case server && use == span.UseURL:
			show(span.DimRoute, values.Text(a.Pair)+"://"+route)
		case peer != "" && use == span.UseURL:
			show(span.DimPeer, values.Text(a.Pair)+"://"+peer)
		default:
			s.Attrs[i].Pair = cmp.Or(missing(a.Pair), a.Pair)
		}
	}
	for _, d := range s.Row.Dimensions {
		if !span.IsInternal(d.Key) && again.Row.Value(d.Key) != d.Value && !slices.Contains(shown, d.Key) && !slices.ContainsFunc(s.Resource.Attrs, func(p *span.Pair) bool { return p.Key == d.Key }) {
			s.Attrs = append(s.Attrs, span.Attr{Pair: d})
		}
	}
}
