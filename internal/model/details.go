package model

import (
	"net/url"
	"path"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model/call"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Where a cut parts two spans of one process, the center makes the findings of layers.go from the details of their stamps.
// Those take up to 6 bytes, so a span has them only where such a cut is known, or likely.

// detailAnchor adds them for an open request, a receive span, and a query or server that is at a cut. A server that no client called has them too,
// since a context that leaks goes on from there. A span under a query has the query's sign.
func (f *Fitter) detailAnchor(stamp stitch.Stamp, spans []span.Skeleton, i int32, waited bool) stitch.Stamp {
	s, anchored := &spans[i], f.records[i].Anchored
	signed, wanted := s, false
	switch {
	case s.Kind == span.KindServer:
		wanted = waited || f.linker.Parent[i] < 0 && s.Flags&span.RemoteParent == 0 || f.layers.span(s).Apart
	case s.Kind == span.KindConsumer:
		wanted = f.batch.Row(s.Row).Value(span.DimMessaging) == "receive"
	case anchored:
		if client := f.clientAt(spans, i); client >= 0 {
			signed = &spans[client]
			wanted = f.queries(signed) || client == i && f.layers.span(s).Target == call.Request && f.unanswered(spans, i)
		}
	}
	if !wanted || s.Duration() == 0 && s.Kind != span.KindConsumer { // it may not have been finished
		return stamp
	}
	return stamp.Detailed(s.End, f.layers.sign(signed))
}

// detailFragment adds them, and the duration, for a top span whose parent may be in its process. parent is nil unless the shard remembers that.
func (f *Fitter) detailFragment(stamp stitch.Stamp, s *span.Skeleton, parent *recalled) stitch.Stamp {
	local := s.Flags&span.LocalParent != 0 || parent != nil && parent.service == s.Service&stitch.ServiceBits
	if s.Flags&span.RemoteParent == 0 && (s.Kind == span.KindClient || s.Kind == span.KindConsumer || s.Kind == span.KindServer && local) {
		return stamp.Lasting(hist.Fine(s.Duration())).Detailed(s.End, f.layers.sign(s))
	}
	return stamp
}

// sign returns a hash of what a span's row lacks to tell it from a second layer, or 0: a server's process, a consumer's messaging system,
// a query's library, or the last part of a request's path.
func (l *layers) sign(s *span.Skeleton) uint64 {
	var text string
	switch {
	case s.Kind == span.KindServer:
		return l.batch.Resource(l.batch.Variables[s.First].Value()).Hash | 1<<63
	case s.Kind == span.KindConsumer:
		text = spelling.Replace(strings.ToLower(l.text(s, "messaging.system.name", "messaging.system")))
	case l.span(s).Target == call.Database:
		text = l.text(s, span.KeyScopeName)
	default:
		text = lastPart(l.path(s))
	}
	if text == "" {
		return 0
	}
	return xxh3.HashString(text)
}

// spelling takes out what libraries write differently in the name of one messaging system, as in "AmazonSQS" and "aws_sqs".
var spelling = strings.NewReplacer(".", "", "_", "", "-", "", " ", "", "amazon", "", "aws", "", "azure", "", "google", "", "gcp", "", "apache", "")

// lastPart returns that of a path, decoded and in lower case.
func lastPart(p string) string {
	_, last := path.Split(strings.TrimRight(p, "/"))
	if decoded, err := url.PathUnescape(last); err == nil {
		last = decoded
	}
	return strings.ToLower(last)
}
