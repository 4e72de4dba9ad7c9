package record

import (
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// A region that only counts all its traces, and still cannot keep up, stores slim spans. They lack the attributes that bear neither on their
// rows nor on whether they are nested. Their resource says so, wherever they are stored, so that no shard takes them for whole.

// slimmer is the memory for Slim.
type slimmer struct {
	keys [1024]struct {
		id uint64
		role
	}
	uses   []textUse // by text
	places []uint32  // likewise: whether it stays, and then where
}

// textUse is what an attribute is needed for, and above that what it gives; see span.Use.
type textUse uint16

const (
	givesAt = 8
	// ofServers is the use of the constants, such as a library or a procedure, that tell whether a server is nested.
	ofServers textUse = 1 << (givesAt - 1)
)

var slimmers reuse.Pool[slimmer]

// Slim must come before Encode. It leaves their attributes to the traces that whole accepts, and Extract gives only those, since only
// what is encoded is searched for credentials. It does nothing to an unusual batch, which needs all that it has to be identified.
func (b *Batch) Slim(whole func(span.TraceID) bool) {
	if b.describe(); !b.unscreened || len(b.infos) < len(b.texts) ||
		slices.ContainsFunc(b.spans, func(s parsedSpan) bool { return s.id == 0 || s.trace == span.TraceID{} }) {
		return
	}
	b.slim = true
	for _, id := range b.traces {
		if whole(id) {
			if b.unslimmed == nil {
				b.unslimmed = map[span.TraceID]bool{}
			}
			b.unslimmed[id] = true
		}
	}
	s := slimmers.Get()
	defer slimmers.Put(s)
	s.findUses(b)
	s.places = reuse.Zeroed(s.places, len(b.texts)+1)
	attrs, uses, places, n := b.attrs, s.uses, s.places, 0
	keep := func(x *extent, needs textUse, all bool) {
		from, anyway := n, uint32(one(all))
		for _, t := range attrs[x.from:x.to] {
			kept := uint32(one(uses[t]&needs != 0)) | anyway
			attrs[n], places[t] = t, places[t]|kept
			n += int(kept)
		}
		*x = between(from, n)
	}
	for i := range b.groups {
		g := &b.groups[i]
		g.lacks |= lacksAttributes
		keep(&g.attrs, 0, true)
		for at := g.spans.from; at < g.spans.to; at++ {
			p, have := &b.spans[at], textUse(0)
			for _, t := range attrs[p.attrs.from:p.attrs.to] {
				have |= uses[t]
			}
			needs := textUse(span.Use(have >> givesAt).Needed(p.kind))
			if p.kind == span.KindServer {
				needs |= ofServers | textUse(span.UsePath)
			}
			keep(&p.attrs, needs, p.kind == span.KindConsumer || b.unslimmed != nil && b.unslimmed[p.trace])
		}
	}
	b.attrs = attrs[:n]
	s.dropTexts(b)
}

func (s *slimmer) findUses(b *Batch) {
	s.uses = reuse.Resize(s.uses, len(b.texts))
	clear(s.keys[:]) // another Parser may have other dimensions
	var spare attr
	for i := range b.texts {
		spare = attr{}
		a, id := b.readAt(uint32(i), &spare)
		k := &s.keys[id%uint64(len(s.keys))]
		if k.id != id {
			k.id, k.role = id, b.role(a)
		}
		if s.uses[i] = textUse(k.use()) | ofServers*textUse(one(k.constant)); a.keepable() {
			s.uses[i] |= textUse(k.source.Gives(a.typ, a.value.len())) << givesAt
		}
	}
}

// dropTexts removes the texts that no attribute has any more.
func (s *slimmer) dropTexts(b *Batch) {
	places, n := s.places, uint32(0)
	for i := range b.texts {
		kept := places[i]
		places[i], b.texts[n], b.infos[n] = n, b.texts[i], b.infos[i]
		n += kept
	}
	places[len(b.texts)] = n
	for i := range b.groups {
		g := &b.groups[i]
		g.texts = extent{places[g.texts.from], places[g.texts.to]}
	}
	for i, t := range b.attrs {
		b.attrs[i] = places[t]
	}
	b.texts, b.infos = b.texts[:n], b.infos[:n]
}

// IsSlim reports whether Slim has changed the batch. Its request may then hold credentials, and must not be kept.
func (b *Batch) IsSlim() bool { return b.slim }

// screened narrows a choice of traces to those whose bytes in the request have been searched for credentials.
func (b *Batch) screened(keep func(span.TraceID) bool) func(span.TraceID) bool {
	if !b.slim {
		return keep
	}
	return func(id span.TraceID) bool { return b.unslimmed[id] && keep(id) }
}
