package record

import (
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// rowPart is what an attribute may add to a row.
type rowPart struct {
	hash       uint64
	use, gives span.Use
}

// HashRows lets EndingBetween tell apart the rows of the spans that end before a time. It reads the request, so it must come before Detach.
func (b *Batch) HashRows(before time.Time) {
	limit := uint64(before.UnixNano())
	if b.earliest >= limit || len(b.spans) == 0 {
		return
	}
	const mostKnown = 1 << 12
	known, parts := map[ident]rowPart{}, []rowPart(nil)
	add := func(attrs extent) (have span.Use) {
		for i := attrs.from; i < attrs.to; i++ {
			t := &b.texts[b.attrs[i]]
			p, ok := known[t.ident]
			if !ok {
				if p = b.rowPart(b.read(t)); len(known) < mostKnown {
					known[t.ident] = p
				}
			}
			if have |= p.gives; p.use != 0 {
				parts = append(parts, p)
			}
		}
		return have
	}
	sum := func(parts []rowPart, needed span.Use) (hash uint64) {
		for _, p := range parts {
			hash += p.hash * one(p.use&needed != 0)
		}
		return hash
	}
	b.rows = make([]uint64, len(b.spans))
	for _, g := range b.groups {
		parts = parts[:0]
		add(g.attrs)
		shared, ofResource := len(parts), map[span.Use]uint64{}
		for i := g.spans.from; i < g.spans.to; i++ {
			if s := &b.spans[i]; s.end < limit {
				parts = parts[:shared]
				needed := add(s.attrs).Needed(s.kind)
				if _, ok := ofResource[needed]; !ok {
					ofResource[needed] = sum(parts[:shared], needed)
				}
				b.rows[i] = ofResource[needed] + sum(parts[shared:], needed)
			}
		}
	}
}

func (b *Batch) rowPart(a *attr) rowPart {
	r := b.role(a)
	if !r.onRows() || !a.keepable() {
		return rowPart{}
	}
	return rowPart{xxh3.Hash(b.appendRowText(nil, a)), r.use(), r.source.Gives(a.typ, a.value.len())}
}
