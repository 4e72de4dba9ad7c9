package model

import (
	"math"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Where a cut parts two spans of one process, the center makes the findings of layers.go from the details of their stamps.
// Those take up to 6 bytes, so only the kinds of span that the findings are about have them.

// anchorStamp returns the stamp of a span that has its role. open says that the span calls, or may be part of a call, and has no callee here.
// It then has the duration of its nearest client. A server, a receive span, a query and an open request have details. A span under a query has the query's sign.
func (f *Fitter) anchorStamp(spans []span.Skeleton, i int32, open bool) stitch.Stamp {
	s, inQuery, client := &spans[i], f.roles[i]&inQuery != 0, int32(-1)
	if open || inQuery {
		client = f.clientAt(spans, i)
	}
	kind, unfinished := s.Kind, s.Duration() == 0
	if kind == span.KindClient && (inQuery || unfinished) { // a query's children share its clock
		kind = span.KindInternal
	}
	stamp := stitch.AnchorStamp(kind, s.End)
	if open && client >= 0 && s.Kind != span.KindProducer {
		stamp = stamp.Lasting(f.records[client].Bucket)
	}
	switch {
	case s.Kind == span.KindConsumer:
		if f.batch.Row(s.Row).Value(span.DimMessaging) == "receive" {
			return stamp.Detailed(s.End, f.sign(s))
		}
	case unfinished:
	case s.Kind == span.KindServer:
		return stamp.Detailed(s.End, f.sign(s))
	case client >= 0 && (inQuery || client == i && f.layers.gist(s).target == call.Request):
		return stamp.Detailed(s.End, f.sign(&spans[client]))
	}
	return stamp
}

// clientAt returns the nearest client at or above a span in its request, or -1.
func (f *Fitter) clientAt(spans []span.Skeleton, i int32) int32 {
	for n := 0; n < layerReach && i >= 0 && !called(&spans[i]); n, i = n+1, f.linker.Parent[i] {
		if spans[i].Kind == span.KindClient {
			return i
		}
	}
	return -1
}

// fragmentStamp returns the stamp of a fragment's top span. It has details, and the span's duration, if the parent may be in its process.
func (f *Fitter) fragmentStamp(s *span.Skeleton) stitch.Stamp {
	stamp := stitch.FragmentStamp(s.Kind, s.Start, s.End)
	switch {
	case s.Flags&span.RemoteParent != 0:
	case s.Kind == span.KindClient || s.Kind == span.KindServer:
		return stamp.Lasting(hist.Fine(s.Duration())).Detailed(s.End, f.sign(s))
	case s.Kind == span.KindConsumer:
		return stamp.Detailed(s.End, f.sign(s))
	}
	return stamp
}

// signs remembers those of spans, as a large share of all spans need one. Each is one more than its stitch.ShortSign, or 0 until it is known.
type signs struct {
	epoch   uint64   // of the catalog
	servers []uint16 // by resource
	forms   []formSign
}

// formSign is what is known of the signs of a form's spans, unless those are servers.
type formSign struct {
	sign uint16 // of those whose variables below are all opaque
	// variables has the places of those that bear on the sign, and then zeros. If there are more, the first is manyVariables.
	variables [2]uint8
}

const manyVariables = math.MaxUint8

// begin must come before the spans of a batch.
func (c *signs) begin(b *span.Batch) {
	if c.epoch != b.Epoch {
		*c = signs{b.Epoch, c.servers[:0], c.forms[:0]}
	}
	c.servers, c.forms = reuse.Extend(c.servers, b.Values()), reuse.Extend(c.forms, b.Forms())
}

// sign is layers.sign, as far as a stamp keeps it.
func (f *Fitter) sign(s *span.Skeleton) uint64 {
	variables := f.batch.Variables[s.First:]
	known := &f.signs.servers[variables[0].Value().Number()]
	if s.Kind != span.KindServer {
		form := &f.signs.forms[s.Form]
		if *form == (formSign{}) {
			form.variables = f.signedVariables(s)
		}
		for _, at := range form.variables {
			if at == manyVariables || at > 0 && !variables[at].Opaque() {
				return f.layers.sign(s)
			}
		}
		known = &form.sign
	}
	if *known == 0 {
		*known = stitch.ShortSign(f.layers.sign(s)) + 1
	}
	return uint64(*known - 1)
}

// signedVariables returns the formSign.variables of a span's form.
func (f *Fitter) signedVariables(s *span.Skeleton) (places [2]uint8) {
	keys, at, n := f.layers.signedKeys(s), 0, 0
	for _, v := range f.batch.Form(s.Form) {
		if !v.Opaque() {
			continue
		}
		if at++; slices.Contains(keys, f.batch.Pair(v).Key) {
			if n == len(places) || at >= manyVariables {
				return [2]uint8{manyVariables}
			}
			places[n], n = uint8(at), n+1
		}
	}
	return places
}

// The attributes that the sign of a consumer, a query and a request are made of.
var (
	brokerKeys  = []string{"messaging.system.name", "messaging.system"}
	libraryKeys = []string{span.KeyScopeName}
	pathKeys    = append(slices.Clip(urlKeys), "rpc.method")
)

// signedKeys returns the one of those lists that is for a span. The span is no server.
func (l *layers) signedKeys(s *span.Skeleton) []string {
	switch {
	case s.Kind == span.KindConsumer:
		return brokerKeys
	case l.gist(s).target == call.Database:
		return libraryKeys
	}
	return pathKeys
}

// sign returns a hash of what a span's row lacks to tell it from a second layer, or 0: a server's process, a consumer's messaging system,
// a query's library, or the last part of a request's path.
func (l *layers) sign(s *span.Skeleton) uint64 {
	var text string
	switch {
	case s.Kind == span.KindServer:
		return l.batch.Resource(l.batch.Variables[s.First].Value()).Hash | 1<<63
	case s.Kind == span.KindConsumer:
		text = spelling.Replace(strings.ToLower(l.text(s, brokerKeys...)))
	case l.gist(s).target == call.Database:
		text = l.text(s, libraryKeys...)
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
