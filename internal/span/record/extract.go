package record

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/span"
)

// scopeOf is one ScopeSpans message that has spans, and the ResourceSpans around it.
type scopeOf struct{ resource, scope, spans extent }

// piece is what Extract passes on.
type piece struct {
	trace   span.TraceID
	request []byte
}

// Detach ends an encoded batch's use of its request, so that the next can have that memory while it is in the cache.
// Extract then has only the traces that keep accepts here. It does nothing and returns false if those are large.
func (b *Batch) Detach(keep func(span.TraceID) bool) bool {
	room, keep := min(len(b.buf), maxExtracted)/2, b.screened(keep)
	kept := make([]span.TraceID, 0, 8)
	for i, id := range b.traces {
		if b.kept = append(b.kept, keep(id)); b.kept[i] && len(kept) < cap(kept) {
			kept = append(kept, id)
		}
	}
	if len(kept) < cap(kept) { // as usual, and that is quicker than to ask again
		keep = func(id span.TraceID) bool { return slices.Contains(kept, id) }
	}
	if len(kept) > 0 {
		b.Extract(func(id span.TraceID) bool { return room >= 0 && keep(id) }, func(id span.TraceID, request []byte) {
			b.pieces, room = append(b.pieces, piece{id, request}), room-len(request)
		})
	}
	if room < 0 {
		b.pieces = nil
		return false
	}
	if !b.slim {
		b.Contents()
	}
	b.dropRequest()
	return true
}

// Lacks reports whether Detach or Slim has left behind spans of a trace that keep accepts now.
func (b *Batch) Lacks(keep func(span.TraceID) bool) bool {
	for i, kept := range b.kept {
		if !kept && (b.buf == nil || b.slim) && keep(b.traces[i]) {
			return true
		}
	}
	return false
}

// maxExtracted bounds what one Extract copies. Each piece has its own copy of a resource and a scope, so the request's size does not.
const maxExtracted = 256 << 20

// Extract calls fn with the spans of the traces that keep accepts: once for each
// trace and scope, as a request of its own. Spans, scopes and resources are copied
// byte for byte, so call Scrub first. Requests can be concatenated.
//
// keep is asked again before each call of fn, and may by then refuse. fn owns its bytes.
// They are nil for the pieces that follow maxExtracted, whose traces the caller must mark as cut.
func (b *Batch) Extract(keep func(span.TraceID) bool, fn func(id span.TraceID, request []byte)) {
	if b.buf == nil {
		for _, p := range b.pieces {
			if keep(p.trace) {
				fn(p.trace, p.request)
			}
		}
		return
	}
	keep = b.screened(keep)
	var kept []*parsedSpan
	var resource, scope []byte
	var resourceOf extent
	room := maxExtracted
	for _, sc := range b.scopes {
		kept = kept[:0]
		for i := sc.spans.from; i < sc.spans.to; i++ {
			s := &b.spans[i]
			if !s.follows {
				s.kept = keep(s.trace)
			}
			if b.spans[s.next].kept = s.kept; s.kept { // the first span, if there is no next, is done with
				kept = append(kept, s)
			}
		}
		if len(kept) == 0 {
			continue
		}
		if resourceOf != sc.resource {
			resource, resourceOf = b.appendOthers(resource[:0], msgResourceSpans, sc.resource), sc.resource
		}
		scope = b.appendScope(scope[:0], sc)
		slices.SortStableFunc(kept, func(x, y *parsedSpan) int { return bytes.Compare(x.trace[:], y.trace[:]) })
		for rest := kept; len(rest) > 0; {
			id, n := rest[0].trace, 1
			for n < len(rest) && rest[n].trace == id {
				n++
			}
			if keep(id) {
				var request []byte
				if room > 0 {
					request = b.request(resource, scope, rest[:n])
				}
				room -= len(request)
				fn(id, request)
			}
			rest = rest[n:]
		}
	}
}

// appendScope is appendOthers for a ScopeSpans. It does not touch the spans' own bytes.
func (b *Batch) appendScope(dst []byte, sc scopeOf) []byte {
	pos := sc.scope.from
	for i := sc.spans.from; i < sc.spans.to; i++ {
		raw := b.spans[i].raw
		if int(raw.from-pos) > 1+protowire.SizeVarint(uint64(raw.len())) {
			dst = b.appendOthers(dst, msgScopeSpans, extent{pos, raw.to})
		}
		pos = raw.to
	}
	return b.appendOthers(dst, msgScopeSpans, extent{pos, sc.scope.to})
}

// appendOthers appends the fields of a ResourceSpans or ScopeSpans, but for its children.
func (b *Batch) appendOthers(dst []byte, m *message, x extent) []byte {
	w := walk{Batch: b}
	for pos, end := int(x.from), int(x.to); pos < end; {
		num, _, to := w.next(m, pos, end)
		if num != 2 && num != fieldOldScopeSpans {
			dst = append(dst, b.buf[pos:to]...)
		}
		pos = to
	}
	return dst
}

func (b *Batch) request(resource, scope []byte, spans []*parsedSpan) []byte {
	fieldSize := func(n int) int { return 1 + protowire.SizeBytes(n) }
	begin := func(dst []byte, field protowire.Number, n int) []byte {
		return protowire.AppendVarint(protowire.AppendTag(dst, field, protowire.BytesType), uint64(n))
	}
	inner := len(scope)
	for _, s := range spans {
		inner += fieldSize(s.raw.len())
	}
	outer := len(resource) + fieldSize(inner)
	dst := append(begin(make([]byte, 0, fieldSize(outer)), 1, outer), resource...)
	dst = append(begin(dst, 2, inner), scope...)
	for _, s := range spans {
		dst = append(begin(dst, 2, s.raw.len()), b.bytes(s.raw)...)
	}
	return dst
}
