package record

import (
	"time"

	"tracefold/internal/span"
)

// Expander takes requests through the whole path of this package in memory, so
// that a model fitted to files sees what a shard would. It is not safe for
// concurrent use.
type Expander struct {
	parser       *Parser
	encoder      *Encoder
	decoder      *Decoder
	spans        Spans
	frame, slice []byte
	now          int64 // by the spans, so that the result does not depend on the speed of reading
}

// NewExpander returns an expander that drops the attributes with these keys, and makes dimensions of those that follow.
func NewExpander(dropKeys []string, dimensions ...string) *Expander {
	x := &Expander{parser: NewParser(dropKeys, dimensions...), encoder: NewEncoder(), decoder: NewDecoder()}
	x.encoder.policy.scatter = odd // it has a say in which rare values are kept, and the same files must give the same model
	return x
}

// SetWindow sets Encoder.Window.
func (x *Expander) SetWindow(length time.Duration) { x.encoder.Window = length }

// Spans passes on each span of a protobuf request: those of one trace in their
// order, the traces in any. fn may keep a copy of the span, with its Attrs.
func (x *Expander) Spans(request []byte, fn func(span.TraceID, *span.Span)) error {
	return x.Runs(request, x.spans.Each(fn))
}

// Spans unpacks runs into whole spans. That is for tools and tests. Its zero value is ready.
type Spans struct {
	unpacker Unpacker
	batch    *span.Batch
}

// Each returns a function that passes on each span of its runs. fn may keep a copy of the span, with its Attrs.
func (s *Spans) Each(fn func(span.TraceID, *span.Span)) RunsFunc {
	if s.batch == nil {
		s.batch = span.NewBatch(dictionaryBytes)
	}
	return func(dict *Dict, runs []Run) {
		b := s.batch
		b.Reset()
		for _, run := range runs {
			from := len(b.Spans)
			s.unpacker.Add(b, dict, run.Data)
			b.Traces = append(b.Traces, span.Trace{ID: run.Trace, From: from, To: len(b.Spans)})
		}
		s.unpacker.Finish(b)
		for _, t := range b.Traces {
			for i := t.From; i < t.To; i++ {
				whole := b.Expand(&b.Spans[i])
				whole.Content = b.Content(i)
				fn(t.ID, &whole)
			}
		}
	}
}

// Runs is Spans with the spans left packed, as Decoder.Runs passes them on.
func (x *Expander) Runs(request []byte, fn RunsFunc) error {
	b, err := x.parser.Traces(request)
	if err != nil {
		return err
	}
	if b.Spans() > 0 {
		x.now = max(x.now, int64(b.spans[0].end/1e9))
	}
	defer b.Release()
	if err := x.encoder.encodeAt(b, x.now); err != nil {
		return err
	}
	x.frame = x.encoder.Append(x.frame[:0], b, false)
	r, err := Split(func(yield func([]byte, error) bool) { yield(x.frame, nil) })
	if err != nil {
		return err
	}
	x.slice = r.Append(x.slice[:0], AllPartitions(), nil)
	return x.decoder.Runs(x.slice, fn, nil)
}
