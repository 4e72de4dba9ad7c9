package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/span"
)

func stringAttr(number protowire.Number, key, value string) []byte {
	return field(number, textField(1, key), field(2, textField(1, value)))
}

// Requests are made of few distinct attributes, so that most are recognised: after
// a use that was left out, under a key that came twice, in a resource and in a span.
func TestRecognisedAttributesMatchPdata(t *testing.T) {
	r, x := rand.New(rand.NewPCG(1, 2)), NewExpander(nil)
	attrs := func(number protowire.Number) (b []byte) {
		for range r.IntN(8) {
			key := []string{"a", "b", "c", "service.name", span.KeyScopeName, span.KeyEventName, "http.route"}[r.IntN(7)]
			b = append(b, stringAttr(number, key, fmt.Sprint("a value ", r.IntN(3)))...)
		}
		return b
	}
	events := func() (b []byte) {
		for range r.IntN(3) {
			b = append(b, field(11, textField(2, fmt.Sprint("event", r.IntN(3))))...)
		}
		return b
	}
	scope := func() []byte {
		b := field(1, textField(1, fmt.Sprint("scope", r.IntN(2))))
		for range r.IntN(4) * r.IntN(12) {
			b = append(b, field(2, textField(1, fmt.Sprintf("%016d", r.IntN(5))), textField(2, fmt.Sprintf("%08d", r.IntN(1e8))), attrs(9), events())...)
		}
		return b
	}
	for range 300 {
		var request []byte
		for range 1 + r.IntN(5) {
			parts := [][]byte{field(1, attrs(1)), field(2, scope()), field(2, scope()), field(1000, scope())}
			r.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
			request = append(request, field(1, parts...)...)
		}
		compare(t, expand(t, x, request), oracle(must(unmarshal(request))))
	}
}

func TestInterleavedTracesAreGroupedAndKeepTheirOrder(t *testing.T) {
	const traces = 5000 // more than the walk remembers
	var spans [][]byte
	for i := range 3 * traces {
		spans = append(spans, field(2, textField(1, fmt.Sprintf("%016d", i%traces/(1+i/traces))), textField(2, fmt.Sprintf("%08d", i))))
	}
	request := field(1, field(2, spans...))
	compare(t, expand(t, NewExpander(nil), request), oracle(must(unmarshal(request))))
	ids := slices.Collect(must(NewParser(nil).Traces(request)).Traces())
	distinct := map[span.TraceID]bool{}
	for _, id := range ids {
		distinct[id] = true
	}
	if len(distinct) != traces || len(ids) > 2*traces {
		t.Errorf("%d items for %d traces, want %d traces", len(ids), len(distinct), traces)
	}
}

// oddForms are requests that other projects' fast decoders have got wrong.
func oddForms() map[string][]byte {
	attr, name := stringAttr(9, "http.route", "/a/long/enough/route"), textField(5, "op")
	padded := func(number byte, content []byte) []byte {
		return append([]byte{number<<3 | 0x82, 0, byte(len(content)) | 0x80, 0x80, 0}, content...)
	}
	unknown := []byte{20<<3 | 0x80, 1, 7, 21<<3 | 0x81, 1, 1, 2, 3, 4, 5, 6, 7, 8, 22<<3 | 0x82, 1, 1, 0, 23<<3 | 0x85, 1, 1, 2, 3, 4}
	key, value := textField(1, "a.key.of.some.size"), field(2, textField(1, "value"))
	return map[string][]byte{
		"padded sizes and tags": spanRequest(padded(5, []byte("op")), padded(9, attr[2:]), field(9, padded(1, []byte("key")), value), []byte{6 << 3, 0x82, 0}),
		"a padded integer":      spanRequest(field(9, key, field(2, []byte{intTag, 0x81, 0x80, 0}))),
		"scalars twice":         spanRequest(name, []byte{6 << 3, 2}, attr, textField(5, "last"), []byte{6 << 3, 3}),
		"a status in two parts": spanRequest(field(15, []byte{3 << 3, 2}), field(15, textField(2, "why")), field(15)),
		"a key or value twice":  spanRequest(field(9, textField(1, "first"), value, key), field(9, textField(1, "other"), value, field(2, []byte{intTag, 1}))),
		"unknown fields":        field(1, unknown, field(2, unknown, field(2, unknown, attr, field(9, key, unknown, value), unknown))),
		"empty parts":           spanRequest(field(9), field(9, key), field(9, textField(1, "another.long.key"), field(2)), field(9, textField(1, "a.third.long.key"), field(2, textField(1, "")))),
		"a resource in two parts, after its spans": field(1, field(2, field(2, name, attr)),
			field(1, stringAttr(1, "service.name", "checkout")), field(1, stringAttr(1, "service.version", "1.0"))),
	}
}

func TestOddFormsMatchPdata(t *testing.T) {
	for name, request := range oddForms() {
		t.Run(name, func(t *testing.T) {
			x := NewExpander(nil)
			for range 4 {
				compare(t, expand(t, x, request), oracle(must(unmarshal(request))))
			}
		})
	}
}

// Both loops must give one hash.
func TestEveryChangeToAShortAttribute(t *testing.T) {
	for _, size := range []int{9, 16, 17, 40, 64, 65, mostShort} {
		key, value := textField(1, "key"), field(2, textField(1, strings.Repeat("v", size-9)))
		for _, whole := range [][]byte{field(9, key, value), field(9, value, key)} {
			s := new(attrTable)
			if s.reset(0, false); s.takeShort(whole, 0, spanAttributeTag, 0) != len(whole) {
				t.Fatalf("%q is not taken as usual", whole)
			}
			hashes := map[uint64]bool{}
			for i := 2; i < len(whole); i++ {
				for c := range 256 {
					b := &Batch{buf: bytes.Clone(whole)}
					b.buf[i] = byte(c)
					texts := s.waiting
					hashShort(b.buf, texts)
					hashes[texts[0].hash] = true
					if texts[0] != b.text(texts[0].extent(), plain) {
						t.Fatalf("%q", b.buf)
					}
				}
			}
			if len(hashes) != 255*size+1 {
				t.Errorf("%d hashes for %d texts", len(hashes), 255*size+1)
			}
		}
	}
}

// exactly is compare for spans in which no value may be opaque.
func exactly(t *testing.T, x *Expander, td ptrace.Traces) {
	t.Helper()
	got := expand(t, x, marshal(td))
	if compare(t, got, oracle(td)); slices.ContainsFunc(got, func(s plainSpan) bool {
		return slices.ContainsFunc(s.attrs, func(a plainAttr) bool { return a.opaque })
	}) {
		t.Fatal("a value is opaque")
	}
}

// Runs here are past their most spans and the usual size, and have every kind of parent, time and variable.
func TestLongRunsOfWideSpans(t *testing.T) {
	r, x, b := rand.New(rand.NewPCG(1, 2)), NewExpander(nil), new(builder)
	for round := range 6 {
		if round == 3 { // new codes now take 3 bytes
			x.encoder.entries.starts[kindPair] = append(x.encoder.entries.starts[kindPair], make([]uint32, 1<<16)...)
		}
		exactly(t, x, b.traces("s", 600, func(i int, s ptrace.Span) {
			var parent pcommon.SpanID
			binary.BigEndian.PutUint64(parent[:], []uint64{0, 7, uint64(i + r.IntN(20) - 9), r.Uint64()}[r.IntN(4)])
			s.SetParentSpanID(parent)
			s.SetTraceID([16]byte{byte(round), byte(r.IntN(20) / 19)})
			s.SetEndTimestamp(pcommon.Timestamp(1e18 + r.Uint64()>>r.IntN(65)))
			s.SetStartTimestamp(s.EndTimestamp() - pcommon.Timestamp(r.Uint64()>>r.IntN(65)))
			for k := range []int{0, 3, 32, 33, 70}[r.IntN(5)] {
				s.Attributes().PutStr(fmt.Sprint("key", k), fmt.Sprint("value", r.IntN(1+k*(1+round))))
			}
		}))
	}
}

func TestSpansAreTheSameWhenShapesHaveNoRoom(t *testing.T) {
	r, x, b := rand.New(rand.NewPCG(1, 2)), NewExpander(nil), new(builder)
	for _, quota := range []int{serviceShapeQuota, serviceShapeQuota / 2, 1000, 0} {
		for range 4 {
			exactly(t, x, b.traces("s", 200, func(_ int, s ptrace.Span) {
				s.SetKind(ptrace.SpanKind(r.IntN(6)))
				for _, key := range []string{"db.statement", "http.route", "url.full", "server.address", "n"} {
					if r.IntN(3) > 0 {
						s.Attributes().PutStr(key, []string{"", "http://10.0.0.1:80/a/1", "b"}[r.IntN(3)])
					}
				}
			}))
			x.encoder.policy.current.shapeQuota = quota
		}
	}
}

func TestOneShapeUnderTwoVersionsGivesTwoRows(t *testing.T) {
	x, b := NewExpander(nil), new(builder)
	for i := range 8 {
		td := b.traces("s", 5, func(int, ptrace.Span) {})
		resourceOf(td).PutInt("service.version", int64(i%2))
		resourceOf(td).PutInt("pod", int64(i))
		exactly(t, x, td)
	}
	if shapes := len(x.encoder.entries.starts[kindShape]); shapes != 2 {
		t.Errorf("%d shapes", shapes)
	}
}

// A rolling restart that adds a dimension has both kinds of writer at once.
func TestWritersWithOtherDimensionsKeepTheirOwnRows(t *testing.T) {
	td := new(builder).traces("s", 5, func(int, ptrace.Span) {})
	resourceOf(td).PutStr("zone", "a")
	var shard Spans
	for want, x := range map[string]*Expander{"": NewExpander(nil), addedText("zone") + " zone=a": NewExpander(nil, "zone")} {
		must(0, x.Runs(marshal(td), shard.Each(func(_ span.TraceID, s *span.Span) {
			if got := rowText(s.Row); got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		})))
	}
}
