package model

import (
	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/tree"
)

// What the owner of a slot does with the keys of its pieces.

// keep takes the keys of the slot's next piece, or of some spans that are counted flat.
func (c *counter) keep(piece uint32, k *stitch.Keys) {
	c.packed = k.AppendWhole(c.packed[:0])
	c.keepPacked(piece, c.packed)
}

func (c *counter) keepPacked(piece uint32, packed stitch.Packed) {
	if c.cfg.Withhold {
		c.spanIndex.add(piece, packed)
		return
	}
	k := packed.Unpack(&c.unpacked)
	for place := range k.Spans {
		if a, named := k.Anchor(piece, place); named {
			c.links.Anchors = append(c.links.Anchors, a)
		}
	}
}

// keepFlatKeys takes those of the spans that shards counted flat.
func (c *counter) keepFlatKeys() {
	for _, u := range c.forest.Unplaced {
		c.keepUnplaced(u)
	}
	for _, b := range c.forest.FlatKeys {
		for r := codec.NewReader(b); r.Len() > 0 && r.Err() == nil; {
			if c.keys.ReadWhole(r); c.keys.Flat {
				c.keep(stitch.Flat, &c.keys)
			}
		}
	}
}

// flattenKeys keeps those of a piece that is counted flat, but for its callers', which loseKeys flags.
func (c *counter) flattenKeys(p *tree.Piece) {
	if p.HasKeys() {
		p.Keys(&c.keys)
		c.keys.Flatten(func(i int) (uint64, bool) { return c.ref(&p.Nodes[i]).Service, !c.keys.Spans[i].Caller() },
			func(k *stitch.Keys) { c.keep(stitch.Flat, k) })
	}
}

// withoutCallers drops the keys of the callers in a trace whose tag is past the highest, since answers take room on the link too.
func withoutCallers(k *stitch.Keys, highest stitch.Tag) *stitch.Keys {
	for i := 0; i < len(k.Spans) && k.Trace.Tag() > highest; i++ {
		if k.Spans[i].Caller() {
			k.Spans[i] = stitch.SpanKey{}
		}
	}
	return k
}

// loseKeys flags the services of a fragment's top and of a piece's callers, and reports whether it has any.
func (c *counter) loseKeys(p *tree.Piece) (lost bool) {
	if p.IsSplit() {
		top := c.ref(&p.Nodes[0])
		if p.Boundaries(&c.boundaries); p.Fragment || seeksClient(top.Kind, c.boundaries.Anchors) {
			c.costOf(top.Service).gaveUp |= lostCalleeKeys
		}
		if p.Fragment && !c.boundaries.Local {
			c.keepUnplaced(stitch.Unplaced{Service: top.Service, Window: p.Window, Key: c.boundaries.Key, Check: c.boundaries.Check})
		}
	}
	if !p.HasKeys() {
		return p.IsSplit()
	}
	p.Keys(&c.keys)
	for i, s := range c.keys.Spans {
		if s.Caller() {
			c.costOf(c.ref(&p.Nodes[i]).Service).gaveUp |= lostCallerKeys
			lost = true
		}
	}
	return lost || p.IsSplit()
}
