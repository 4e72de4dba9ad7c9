// Package record turns OTLP requests into compact frames, and frames into spans.
package record

import (
	"errors"
	"iter"

	"tracefold/internal/span"
)

// This file is the API alone, so that callers compile while the bodies are written.

type (
	Parser   struct{}
	Batch    struct{}
	Encoder  struct{}
	Range    struct{}
	Decoder  struct{}
	Dict     struct{}
	Have     []struct{}
	Expander struct{}
)

var ErrNeedDefinitions = errors.New("record: the slice uses definitions that this decoder lacks")
var errUnwritten = errors.New("record: not written yet")

func NewParser(dropKeys []string) *Parser                              { return nil }
func (*Parser) Traces(request []byte) (*Batch, error)                  { return nil, errUnwritten }
func ProfileBatch(identity uint64, end int64, body []byte) *Batch      { return nil }
func (*Batch) Release()                                                {}
func (*Batch) Spans() int                                              { return 0 }
func NewEncoder() *Encoder                                             { return nil }
func (*Encoder) Append(dst []byte, b *Batch, fresh bool) []byte        { return dst }
func Split(frames iter.Seq2[[]byte, error]) (*Range, error)            { return nil, errUnwritten }
func (*Range) Size() int                                               { return 0 }
func (*Range) Append(dst []byte, parts PartitionSet, have Have) []byte { return dst }
func AppendDefinitions(dst []byte, frames iter.Seq2[[]byte, error], have Have) ([]byte, error) {
	return dst, errUnwritten
}
func NewDecoder() *Decoder  { return nil }
func (*Decoder) Have() Have { return nil }
func (*Decoder) Decode(slice []byte, onSpan func(trace span.TraceID, end int64, dict *Dict, rec []byte), onProfile func(identity uint64, end int64, body []byte)) error {
	return errUnwritten
}
func (*Dict) Span(rec []byte, s *span.Span, attrs []span.Attr) []span.Attr      { return attrs }
func NewExpander(dropKeys []string) *Expander                                   { return nil }
func (*Expander) Spans(request []byte, fn func(span.TraceID, *span.Span)) error { return errUnwritten }
