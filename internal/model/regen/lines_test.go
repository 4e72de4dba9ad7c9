package regen_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/otlpfile"
)

// FuzzLines holds the Batcher's JSON to the library's. other is a protobuf AnyValue.
func FuzzLines(f *testing.F) {
	for i, text := range []string{
		`{}`, `{"arrayValue":{}}`, `{"kvlistValue":{}}`, `{"bytesValue":""}`, `{"bytesValue":"AP8="}`,
		`{"arrayValue":{"values":[{"stringValue":"["},{},{"intValue":"-3"},{"doubleValue":1e-9},{"boolValue":false},{"arrayValue":{}}]}}`,
		`{"kvlistValue":{"values":[{"key":"a\n","value":{"doubleValue":"NaN"}},{"key":"","value":{"doubleValue":"-Infinity"}}]}}`,
	} {
		var v commonpb.AnyValue
		err := protojson.Unmarshal([]byte(text), &v)
		other, marshalErr := proto.Marshal(&v)
		if err != nil || marshalErr != nil {
			f.Fatal(err, marshalErr)
		}
		texts := []string{"", "a,", "\x00", "a \"long\" one\\ with <é>", "eight..\n", "\xff\xfe", regen.KeyFragment}
		f.Add(texts[i], texts[len(texts)-1-i], []uint64{0, 1, 1 << 63, math.Float64bits(math.Inf(1)), math.Float64bits(0.25), 7, 1e18}[i], other)
	}
	f.Fuzz(func(t *testing.T, key, text string, number uint64, other []byte) {
		word := string(binary.LittleEndian.AppendUint64(nil, number))
		pairs := []*span.Pair{
			span.NewPair(key, span.TypeInt, word), span.NewPair("int", span.TypeInt, word), span.NewPair(key, span.TypeString, text),
			span.NewPair("double", span.TypeDouble, word), span.NewPair("bool", span.TypeBool, word[:1]),
			span.NewPair("other", span.TypeOther, string(other)), span.NewOpaquePair("opaque", span.TypeInt),
		}
		trace := &regen.Trace{ID: span.TraceID{9}}
		for i, special := range []string{span.KeyScopeName, span.KeyStatusMessage, span.KeyEventName, span.KeyExceptionType, "plain"} {
			s := span.Span{ID: number + uint64(i), Parent: number, Start: int64(number), End: int64(number) + 1, Status: span.Status(i % 3), Flags: span.Flags(i % 3)}
			if s.Op = span.NewOp(key, text, span.Kind(i)); i%2 == 1 {
				s.Resource = span.NewResource(pairs)
				s.Attrs = append(s.Attrs, span.Attr{Pair: span.NewPair(span.KeyEventName, span.TypeString, "exception")})
			}
			for _, p := range append(pairs[i:], span.NewPair(special, span.TypeString, text)) {
				s.Attrs = append(s.Attrs, span.Attr{Pair: p})
			}
			trace.Spans = append(trace.Spans, regen.Span{Span: s, Region: key, Coarsened: i == 1, Fragment: i == 0})
		}
		var got, want bytes.Buffer
		b := regen.NewBatcher(100, func(line []byte) error { _, err := got.Write(line); return err })
		for range 2 { // the second line reuses the first one's memory
			td := ptrace.NewTraces()
			regen.OTLP(trace, td)
			if otlpfile.Write(&want, td) != nil || b.Add(trace) != nil || b.Flush() != nil {
				t.Fatal("a buffer refused a line")
			}
			trace.Spans = trace.Spans[1:]
		}
		if !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Errorf("got\n%s\nwant\n%s", &got, &want)
		}
	})
}
