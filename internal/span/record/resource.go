package record

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// findResource sets the reference to the group's resource, and what that gives to rows.
func (e *Encoder) findResource() {
	w := e.resourceWord()
	if w == 0 {
		e.resource = appendInline(e.resource[:0], e.content)
		return
	}
	if int(w.code()) > len(e.resourceRows) {
		e.resourceRows = append(e.resourceRows, e.resourceRow)
	}
	e.batch.use(kindResource, w.code())
	e.resource, e.resourceRow = binary.AppendUvarint(e.resource[:0], uint64(w.code())), e.resourceRows[w.code()-1]
}

// resourceWord returns the resource's word, or 0 and leaves it in e.content. A service's
// resources are kept whole until they fill its quota for them. After that, the keys that
// have too many values become opaque, which makes most of them equal again.
func (e *Encoder) resourceWord() word {
	b := e.batch
	id, attrs := ident{uint64(kindResource), uint64(e.group.lacks)}, b.attrs[e.group.attrs.from:e.group.attrs.to]
	for _, t := range attrs {
		id = ident{combine(id.hash, b.texts[t].hash), combine(id.check, b.texts[t].check)}
	}
	if w := e.find(id); w != 0 {
		return w
	}
	whole := e.service.resourceQuota > 0
	e.distinct = b.appendDistinct(e.distinct[:0], attrs)
	for _, t := range e.distinct {
		e.policy.judge(e.keyState(b.read(&b.texts[t])), b.texts[t].hash, 0, 0)
	}
	if e.setResource(whole, MaxResourceBytes, 2*MaxResourceBytes); !whole {
		id = identOf(e.content)
	} else if e.group.lacks&lacksAttributes == 0 { // or a flood would use up the quota
		e.service.resourceQuota -= len(e.content) + entryOverhead
	}
	w := e.define(kindResource, id, 0)
	if w == 0 {
		const omittedBytes = len(span.KeyOmitted) + 3
		most := inlineResourceBytes/len(b.spans) - omittedBytes
		e.setResource(whole, min(maxInlineResourceSize, most), min(2*maxInlineResourceSize, most))
	}
	return w
}

func (e *Encoder) keyState(a *attr) *keyState { return e.policy.state(xxh3.Hash(e.batch.key(a))) }

// setResource puts in e.content those of e.distinct that fit in limit bytes, and then an empty entry if
// one was left out or lost its value to its size. Slim spans have two. Those that bear on rows have the first claim to room.
// The rest keep their keys, up to withKeys bytes, so that a search knows that it may miss their values.
func (e *Encoder) setResource(whole bool, limit, withKeys int) {
	b := e.batch
	e.content = e.content[:0]
	short, unknownRow := false, e.group.lacks&lacksDimensions != 0
	put := func(entry func([]byte) []byte) (fits bool) {
		start := len(e.content)
		if e.content = codec.EndSized(entry(codec.BeginSized(e.content)), start+1); len(e.content) > limit {
			e.content, short = e.content[:start], true
			return false
		}
		return true
	}
	for _, t := range e.distinct {
		a := b.read(&b.texts[t])
		switch r := b.role(a); {
		case r.needsWhole(a):
			unknownRow = !put(func(dst []byte) []byte { return b.appendPair(dst, a, false) }) || unknownRow
		case r.onRows():
			unknownRow = !put(func(dst []byte) []byte { return b.appendRowText(dst, a) }) || unknownRow
		}
	}
	if b.added != nil {
		unknownRow = !put(func(dst []byte) []byte { return append(dst, b.added...) }) || unknownRow
	}
	e.resourceRow = xxh3.Hash(e.content) + one(unknownRow)
	var left []uint32
	for _, t := range e.distinct {
		a := b.read(&b.texts[t])
		if b.role(a).needsWhole(a) {
			continue
		}
		// Long values must leave room for the other attributes, and for other resources.
		opaque := !a.keepable() || a.value.len() > limit*3/4 || !whole && a.value.len() > limit/4
		short = short || opaque
		opaque = opaque || !whole && e.keyState(a).frequent != nil
		if a.note == madeOmitted || !put(func(dst []byte) []byte { return b.appendPair(dst, a, opaque) }) && !b.role(a).onRows() {
			left = append(left, t)
		}
	}
	limit = withKeys
	omitted := e.group.lacks&^lacksAttributes != 0
	for _, t := range left {
		omitted = b.texts[t].note() == madeOmitted || !put(func(dst []byte) []byte { return b.appendPair(dst, b.read(&b.texts[t]), true) }) || omitted
	}
	if limit = math.MaxInt; omitted {
		put(func(dst []byte) []byte { return b.appendPair(dst, &attr{note: madeOmitted}, true) })
	}
	if unknownRow {
		e.content = append(e.content, 2, opaqueBit|addedBit|hiddenBit, 0)
	}
	if short || e.group.lacks != 0 {
		e.content = append(e.content, 0)
	}
	if e.group.lacks&lacksAttributes != 0 {
		e.content = append(e.content, 0)
	}
}
