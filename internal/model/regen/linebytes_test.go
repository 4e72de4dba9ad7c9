package regen

import (
	"bytes"
	"strings"
	"testing"

	"tracefold/internal/span"
)

func TestLinesAreBoundedInBytes(t *testing.T) {
	const value = 100_000
	long := []*span.Pair{span.NewPair("body", span.TypeString, strings.Repeat("x", value))}
	traceOf := func(spans int, set func(i int, s *Span)) *Trace {
		trace := &Trace{Spans: make([]Span, spans)}
		for i := range trace.Spans {
			trace.Spans[i].Op = span.NewOp("shop", "pay", span.KindServer)
			set(i, &trace.Spans[i])
		}
		return trace
	}
	onSpan := func(_ int, s *Span) { s.Attrs = []span.Attr{{Pair: long[0]}} }
	for name, set := range map[string]func(int, *Span){
		"spans":     onSpan,
		"resources": func(i int, s *Span) { s.Region, s.Resource = strings.Repeat("r", 1+i), span.NewResource(long) },
		"scopes": func(i int, s *Span) {
			s.Attrs = []span.Attr{{Pair: span.NewPair(span.KeyScopeName, span.TypeString, strings.Repeat("x", value+i))}}
		},
	} {
		for _, size := range []int{1, 19, 190} {
			sent := 0
			b := NewBatcher(512, func(line []byte) error {
				spans := bytes.Count(line, []byte(`"traceId"`))
				if sent += spans; len(line) > 4<<20 || size < 20 && spans%size != 0 {
					t.Errorf("long %s, traces of %d: a line of %d spans and %d bytes", name, size, spans, len(line))
				}
				return nil
			})
			for range 190 / size {
				_ = b.Add(traceOf(size, set))
			}
			if err := b.Flush(); err != nil || sent != 190 {
				t.Errorf("long %s, traces of %d: %d spans were sent (%v)", name, size, sent, err)
			}
		}
	}

	// The long spans are in another scope in each line.
	b := NewBatcher(512, func([]byte) error { return nil })
	for before := range 40 {
		_, _ = b.Add(traceOf(before+10, func(i int, s *Span) {
			if s.Region = strings.Repeat("r", 1+min(i, before)); i >= before {
				onSpan(i, s)
			}
		})), b.Flush()
	}
	if kept := cap(b.text) + cap(b.line); kept > 8<<20 {
		t.Errorf("lines of 1 MB left buffers of %d bytes", kept)
	}
}
