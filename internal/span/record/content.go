package record

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
	"tracefold/internal/span/redact"
)

// A span that lacks its id, or its trace's, is a duplicate only if all else about it matches. A shard cannot
// tell, since each writer leaves out different values. So intake hashes the span as it was sent, and the hash
// travels with it. Fingerprints are made from that hash and are stored, so it must never change.

func (s *parsedSpan) lacksIDs() bool { return s.id == 0 || s.trace == span.TraceID{} }

// identify hashes the request, and its spans that lack ids. With apart, what was sent with Blank in it gets
// another hash than c298602d gave it, so that it cannot pass for the former self of what has a credential there.
func (w *walk) identify(apart bool) {
	if w.digestSpans(); w.lacksIDs && w.hashContents(apart) {
		w.digest.Hash++
	}
}

// hashContents gives each span that lacks ids a hash of itself, its scope and its resource. It reports whether it set any apart.
func (b *Batch) hashContents(apart bool) (some bool) {
	w := walk{Batch: &Batch{buf: b.buf}} // the Encoder reports a malformed attribute
	hash := func(m *message, x extent) uint64 {
		w.err, w.sawBlank = nil, false
		h := w.hashMessage(m, int(x.from), int(x.to), 0)
		some = some || apart && w.sawBlank
		return h + one(apart && w.sawBlank)
	}
	var resource extent
	var ofResource uint64
	for _, sc := range b.scopes {
		if sc.resource != resource {
			resource, ofResource = sc.resource, hash(msgResourceSpans, sc.resource)
		}
		around := chain(ofResource, hash(msgScopeSpans, sc.scope))
		for i := sc.spans.from; i < sc.spans.to; i++ {
			if s := &b.spans[i]; s.lacksIDs() {
				s.content = max(chain(around, hash(msgSpan, s.raw)), 1)
			}
		}
	}
	return some
}

// hashMessage hashes what a message means, since a resend may have been encoded by another program. The order of
// fields does not count, except within an array, nor do unknown fields or those that have their default value.
// It leaves out the scopes of a ResourceSpans and the spans of a ScopeSpans. An empty message gives 0.
func (w *walk) hashMessage(m *message, pos, end, depth int) (sum uint64) {
	const deepest = 32 // messages; what lies deeper is hashed as bytes
	for place := uint64(0); pos < end; {
		var num, from int
		num, from, pos = w.next(m, pos, end)
		typ, inner := m.field(num)
		payload := w.buf[from:pos]
		var h uint64
		switch {
		case typ == 0 || inner == msgScopeSpans || inner == msgSpan:
			continue
		case inner != nil && depth < deepest:
			h = w.hashMessage(inner, from, pos, depth+1)
		case typ == varint:
			h = w.uvarint(from)
		case slices.ContainsFunc(payload, func(c byte) bool { return c != 0 }) || m == msgAnyValue: // an id of zeros is no id
			h, w.sawBlank = xxh3.Hash(payload), w.sawBlank || bytes.Contains(payload, []byte(redact.Blank))
		}
		if m == msgList {
			place++
		}
		if h != 0 || m == msgAnyValue || m == msgList || inner == msgEvent || inner == msgLink { // there, being present means something
			sum += chain(place<<8|uint64(num), h)
		}
	}
	return sum
}

// chain hashes two numbers, in order.
func chain(a, b uint64) uint64 {
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], a)
	binary.LittleEndian.PutUint64(both[8:], b)
	return xxh3.Hash(both[:])
}
