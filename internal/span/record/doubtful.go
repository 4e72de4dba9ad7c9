package record

import (
	"bytes"
	"slices"
	"strings"

	"tracefold/internal/span"
)

// judgeDoubtful shows a judge the doubtful traces, in the order in which they begin in the batch.
func (f *requestFinder) judgeDoubtful(judge Judge) {
	if len(f.doubtful) == 0 {
		return
	}
	var order []span.TraceID
	places := make(map[span.TraceID][]uint32, len(f.doubtful))
	for i := range f.spans {
		if trace := f.spans[i].trace; f.doubtful[trace] {
			if places[trace] == nil {
				order = append(order, trace)
			}
			places[trace] = append(places[trace], uint32(i))
		}
	}
	w := wholeSpans{Batch: f.Batch, resources: map[*group]*span.Resource{}, pairs: map[uint32]*span.Pair{}}
	for _, trace := range order {
		if all := places[trace]; len(all) <= mostJudged && judge.Affords(len(all)) {
			for n, is := range judge.Nested(w.of(all)) {
				f.nested[all[n]] = is
			}
		}
	}
}

// wholeSpans makes spans with their rows, and with the attributes that can tell whether they are nested.
type wholeSpans struct {
	*Batch
	resources map[*group]*span.Resource
	pairs     map[uint32]*span.Pair // by their places in texts; nil for one that tells nothing
	spans     []span.Span
}

// of returns the spans at some places. They are valid until the next call.
func (w *wholeSpans) of(places []uint32) []span.Span {
	if w.spans = w.spans[:0]; len(w.pairs) > 16*mostJudged || len(w.resources) > mostJudged {
		clear(w.pairs)
		clear(w.resources)
	}
	for _, i := range places {
		p, g := &w.Batch.spans[i], w.groupOf(i)
		s := span.Span{ID: p.id, Parent: p.parent, Start: int64(p.start), End: int64(p.end), Status: w.countedStatus(p), Flags: p.flags, Resource: w.resource(g)}
		s.Op = span.NewOp(strings.Clone(w.serviceOf(g)), strings.Clone(w.nameOf(&w.names[i])), p.kind)
		if p.kind.Serves() || p.kind.Calls() {
			pairs := w.telling(p.attrs)
			s.Row, _ = span.DeriveRow(s.Op, s.Resource, pairs)
			for _, pair := range pairs {
				s.Attrs = append(s.Attrs, span.Attr{Pair: pair})
			}
		}
		w.spans = append(w.spans, s)
	}
	return w.spans
}

// resource returns what a group gives to rows, and a pair that tells its process from others.
func (w *wholeSpans) resource(g *group) *span.Resource {
	if w.resources[g] == nil {
		var process uint64
		for _, t := range w.attrs[g.attrs.from:g.attrs.to] {
			process += w.texts[t].hash
		}
		pairs := append(w.telling(g.attrs), span.NewPair("", span.TypeInt, string(appendLow(nil, process, 8))))
		slices.SortStableFunc(pairs, func(a, b *span.Pair) int { return strings.Compare(a.Key, b.Key) })
		w.resources[g] = span.NewResource(pairs)
	}
	return w.resources[g]
}

func (w *wholeSpans) telling(attrs extent) (pairs []*span.Pair) {
	var spare attr
	for _, t := range w.attrs[attrs.from:attrs.to] {
		pair, known := w.pairs[t]
		if !known {
			a, _ := w.readAt(t, &spare)
			key := w.key(a)
			tells := a.note == madeScope || span.IsSource(borrow(key)) || string(key) == "http.path" || bytes.HasPrefix(key, []byte("rpc.")) || bytes.HasPrefix(key, []byte("messaging."))
			if tells && a.keepable() {
				pair = readPair(w.appendPair(nil, a, false))
			}
			w.pairs[t] = pair
		}
		if pair != nil {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}
