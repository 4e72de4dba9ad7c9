package model

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// A receive span may say whether it brought any message. The center needs that to tell an idle consumer from one that has
// stopped making consumer spans, so a shard puts it in the span's row. See journal/bugs/F32-dropped-consumer-spans.md.

// keysOfOneMessage are attributes that a span can only have from a message.
var keysOfOneMessage = []string{
	"messaging.message.id", "messaging.message_id", "messaging.kafka.offset", "messaging.kafka.message.offset", "messaging.rabbitmq.message.delivery_tag",
}

// operationKeys are the attributes that may say "receive".
var operationKeys = []string{span.DimMessaging, "messaging.operation"}

// receives remembers which of a catalog's forms may be of receive spans, as it would be slow to read each span's.
type receives struct {
	epoch    uint64
	forms    []uint8 // by number: 0 if not yet read, else otherForm or receiveForm
	hasChild []bool  // by place in the trace at hand, once that is needed
}

const (
	otherForm = iota + 1
	receiveForm
)

// mark gives receive spans their values of span.DimNested, once the batch has its parents.
func (r *receives) mark(b *span.Batch) {
	if r.epoch != b.Epoch {
		r.epoch, r.forms = b.Epoch, nil
	}
	for k := range b.Traces {
		t := &b.Traces[k]
		r.hasChild = r.hasChild[:0]
		for i := t.From; i < t.To; i++ {
			s := &b.Spans[i]
			if more := int(s.Form) + 1 - len(r.forms); more > 0 {
				r.forms = append(r.forms, make([]uint8, more)...)
			}
			if r.forms[s.Form] == 0 {
				r.forms[s.Form] = otherForm + bit(mayReceive(b, s))
			}
			if r.forms[s.Form] != receiveForm {
				continue
			}
			if verdict := r.judge(b, t, i); verdict != nil {
				b.AddDimension(s, verdict)
			}
		}
	}
}

// mayReceive reports whether any span that has the form of s may be a receive span.
func mayReceive(b *span.Batch, s *span.Skeleton) bool {
	if s.Kind != span.KindConsumer {
		return b.Row(s.Row).Value(span.DimMessaging) == "receive"
	}
	return b.Row(s.Row).Value(span.DimTopic) != "" && slices.ContainsFunc(b.Form(s.Form), func(v span.Value) bool {
		p := b.Pair(v)
		return slices.Contains(operationKeys, p.Key) && (v.Opaque() || p.Value == "receive")
	})
}

// judge returns the dimension for the span at a place in the batch, or nil.
func (r *receives) judge(b *span.Batch, t *span.Trace, i int) *span.Pair {
	s := b.Expand(&b.Spans[i])
	switch verdict := judgePoll(s); {
	case s.Op.Kind != span.KindConsumer:
		return verdict
	case !slices.ContainsFunc(operationKeys, func(key string) bool { return valueOf(s, key) == "receive" }):
		return nil
	case verdict == span.EmptyPollPair || t.HasParents && r.standsAlone(b, t, i):
		return cmp.Or(verdict, span.PollPair)
	}
	return span.DeliveryPair
}

// standsAlone reports whether a span has no children, and no parent that may be its message's producer.
func (r *receives) standsAlone(b *span.Batch, t *span.Trace, i int) bool {
	if len(r.hasChild) == 0 {
		r.hasChild = reuse.Zeroed(r.hasChild, t.To-t.From)
		for _, p := range b.Parents[t.From:t.To] {
			if p >= 0 {
				r.hasChild[p] = true
			}
		}
	}
	s, parent := &b.Spans[i], int(b.Parents[i])
	return !r.hasChild[i-t.From] && (s.Parent == 0 || parent >= 0 && b.Spans[t.From+parent].Service == s.Service)
}

func judgePoll(s span.Span) *span.Pair {
	switch count := valueOf(s, "messaging.batch.message_count"); {
	case count == "0":
		return span.EmptyPollPair
	case count != "" || slices.ContainsFunc(s.Attrs, func(a span.Attr) bool { return slices.Contains(keysOfOneMessage, a.Key) && (a.Opaque || a.Value != "") }):
		return span.FullPollPair
	}
	return nil
}
