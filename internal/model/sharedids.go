package model

import (
	"slices"

	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// In Zipkin, a server span may have the same id and parent as its client span. If a piece has only one of the two, it can
// look like a whole tree, and the Fitter cannot tell which of them a child belongs to. So it leaves that to the center.
// It makes fragments of the children that may be the server's, and has the client's key looked up to find the server.

// sharers is the services whose server spans have been seen with their clients' ids.
type sharers map[uint64]bool

// mayShare reports whether a span may have come through Zipkin's format, which cannot say whether a parent is remote.
func mayShare(s *span.Skeleton) bool { return s.Flags&(span.LocalParent|span.RemoteParent) == 0 }

// hasTwin reports whether a span has a child that shares its id.
func (f *Fitter) hasTwin(spans []span.Skeleton, i int32) bool {
	return f.linker.Shadowed != nil && slices.ContainsFunc(f.linker.Children(i), func(c int32) bool { return spans[c].ID == spans[i].ID })
}

// detachStrays makes a fragment of each span that seems to be under another service's client, but
// may be under a server with that client's id: one that serves nothing, or that may share its own id.
func (f *Fitter) detachStrays(spans []span.Skeleton) {
	var strays []int32
	for i, p := range f.linker.Parent {
		if p < 0 || spans[p].Kind != span.KindClient || !f.cfg.CrossRegion {
			continue
		}
		switch s, client := &spans[i], &spans[p]; {
		case s.ID == client.ID && s.Kind == span.KindServer:
			if len(f.sharers) < f.cfg.MaxServices {
				f.sharers[s.Service] = true
			}
		case s.Service != client.Service && mayShare(client) && !f.queries(client) && (!called(s) || f.sharers[s.Service] || f.mayHaveTwinElsewhere(s, client)):
			strays = append(strays, int32(i))
		}
	}
	if len(strays) > 0 {
		f.linker.Detach(spans, strays)
	}
}

// mayHaveTwinElsewhere reports whether a server under a client may share the id of another, though its service is not known to.
// A shard never sees that if all the service's callers are in other regions.
func (f *Fitter) mayHaveTwinElsewhere(s, client *span.Skeleton) bool {
	if s.Kind != span.KindServer || !mayShare(s) || !f.fromZipkin(s) || f.fromJaeger(s) || f.layers.span(client).Names(f.layers.span(s)) {
		return false
	}
	// A cut delays what the center learns of an address, so a call to one needs some sign.
	_, other := f.layers.compareRequests(client, s)
	return other || len(f.sharers) > 0 || f.layers.span(client).To == "" || f.layers.attrOf(client, "peer.service") != nil
}

// fromJaeger reports whether a span is of Jaeger's SDKs. Those send no scope either, but share no ids by default.
func (f *Fitter) fromJaeger(s *span.Skeleton) bool {
	return slices.ContainsFunc(f.batch.Resource(f.batch.Variables[s.First].Value()).Attrs, func(p *span.Pair) bool {
		return p.Key == "jaeger.version" || p.Key == "opencensus.exporterversion"
	})
}

// seeksTwin reports whether the top of a piece ships its own key, for the center to ask with.
// A client's server may be a root, or under the client's parent. A root server's client may be anywhere.
func (f *Fitter) seeksTwin(spans []span.Skeleton, top int32) bool {
	switch s := &spans[top]; {
	case !f.cfg.CrossRegion || !mayShare(s):
	case s.Kind == span.KindClient:
		return !f.queries(s) && !f.hasTwin(spans, top)
	case s.Kind == span.KindServer:
		return s.Parent == 0 && (f.sharers[s.Service] || s.ID != f.trace.Low && f.fromZipkin(s))
	}
	return false
}

// isSharingRoot reports whether a span is a root server that may have the id of a client in another region. That takes a sign of Zipkin, or all roots of SDKs that set no span flags would be.
func (f *Fitter) isSharingRoot(s *span.Skeleton) bool {
	return s.Parent == 0 && s.Kind == span.KindServer && mayShare(s) && (s.ID == f.trace.Low || !f.hasScope(s))
}

// seeksClient reports whether the top of a piece is a server that seeksTwin, given the piece's own anchors.
func seeksClient(top span.Kind, anchors []stitch.End) bool {
	return top == span.KindServer && slices.ContainsFunc(anchors, stitch.End.Seeks)
}

// fromZipkin reports whether a span looks translated from Zipkin's format: it has tags, but no instrumentation scope, which
// every OpenTelemetry SDK sends. Asking for the client of every other root too would cost about 12 bytes of the link for each trace.
func (f *Fitter) fromZipkin(s *span.Skeleton) bool {
	return len(f.batch.Form(s.Form)) > 0 && !f.hasScope(s)
}

func (f *Fitter) hasScope(s *span.Skeleton) bool {
	return slices.ContainsFunc(f.batch.Form(s.Form), func(v span.Value) bool { return f.batch.Pair(v).Key == span.KeyScopeName })
}
