package record

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

func TestTheSieveKeepsEachTextOfAGroupOnce(t *testing.T) {
	r, build := rand.New(rand.NewPCG(1, 2)), new(builder)
	var request []byte
	var sent []string
	for _, service := range []string{"a", "b", "a"} {
		request = append(request, marshal(build.traces(service, 200, func(i int, s ptrace.Span) {
			for k := range r.IntN(8) + 600*(i%200/199) {
				sent = append(sent, strings.Repeat("v", 1+40*r.IntN(5)))
				s.Attributes().PutStr(fmt.Sprint("key", k), sent[len(sent)-1])
			}
		}))...)
	}
	b := must(NewParser(nil).Traces(request))
	var got []string
	for _, g := range b.groups {
		users := map[uint32][]uint32{}
		for i := g.spans.from; i < g.spans.to; i++ {
			for _, place := range b.attrs[b.spans[i].attrs.from:b.spans[i].attrs.to] {
				if users[place] = append(users[place], i); b.texts[place].note() == plain {
					got = append(got, string(b.bytes(b.read(&b.texts[place]).value)))
				}
			}
		}
		if len(users) != g.texts.len() || len(users) > 750 {
			t.Errorf("a group has %d texts, and uses %d", g.texts.len(), len(users))
		}
		for place, spans := range users {
			if x := b.texts[place]; x.firstSpan != spans[0] || x.lastSpan != spans[len(spans)-1] || place < g.texts.from || place >= g.texts.to {
				t.Errorf("text %d is %+v, and is used by the spans %v", place, x, spans)
			}
		}
	}
	if !slices.Equal(got, sent) {
		t.Error("some attribute has another's text")
	}
}

func TestSizesKeepTheirValuesWithoutCodes(t *testing.T) {
	x, sizes := NewExpander(nil), []int64{0, 1, 1 << 16, inlineCode - literalCode - 1, inlineCode - literalCode, -1}
	td := new(builder).traces("s", 4*MaxValuesPerKey, func(i int, s ptrace.Span) {
		sizes = append(sizes, int64(1000+i))
		s.Attributes().PutInt("message.size", sizes[i])
	})
	if compare(t, expand(t, x, marshal(td)), oracle(td)); len(x.encoder.entries.starts[kindPair]) > 2 {
		t.Errorf("%d codes", len(x.encoder.entries.starts[kindPair]))
	}
}

func TestAValueGetsACodeThoughOneTraceHasItsFirstAndLastUse(t *testing.T) {
	x := NewExpander(nil)
	send(t, x, new(builder), "s", 200, func(i int, s ptrace.Span) {
		s.SetTraceID([16]byte{1, byte(i % 199)})
		s.Attributes().PutStr("k", "shared")
	})
	if !bytes.Contains(x.encoder.entries.contents, []byte("shared")) {
		t.Error("it has none")
	}
}

// The quick readers of a span's first or last fields must agree with the general one. A leading unknown field keeps the
// first from running, and a trailing one the second.
func TestEveryChangeToTheUsualFieldsOfASpan(t *testing.T) {
	fixed := func(tag byte) []byte { return []byte{tag, 1, 2, 3, 4, 5, 6, 7, 8} }
	fields := [][]byte{textField(1, "0123456789abcdef"), textField(2, "01234567"), textField(4, "76543210"), textField(5, "name"),
		{6 << 3, 2}, fixed(7<<3 | 1), fixed(8<<3 | 1)}
	parser := NewParser(nil)
	read := func(parts ...[]byte) (string, bool) {
		b, err := parser.Traces(append(field(1, field(2, field(2, parts...))), field(99, make([]byte, 600))...))
		if err != nil {
			return "", false
		}
		defer b.Release()
		return fmt.Sprint(b.spans[0].skeleton, b.spans[0].trace, b.spans[0].kind, string(b.bytes(b.names[0].extent()))), true
	}
	for order := range 4 {
		if slices.Reverse(fields); order == 2 {
			fields = slices.Delete(fields, 4, 5) // the parent
		}
		for i := range len(slices.Concat(fields...)) {
			for c := range 256 {
				sent := slices.Concat(fields...)
				sent[i] = byte(c)
				got, ok := read(sent)
				if want, _ := read(field(99), sent, field(99)); ok && got != want || !ok && byte(c) == slices.Concat(fields...)[i] {
					t.Fatalf("%q is read as %s, want %s", sent, got, want)
				}
			}
		}
	}
}

func TestARequestWithMoreTextsThanGistsLosesOnlyTerms(t *testing.T) {
	testenv.Long(t)
	const each = 500
	var spans [][]byte
	for i := range maxTerms/each + 2 {
		fields := [][]byte{field(15, []byte{3 << 3, byte(span.StatusError)})}
		for k := range each {
			fields = append(fields, field(9, textField(1, strconv.Itoa(k)), field(2, textField(1, strconv.Itoa(i)))))
		}
		spans = append(spans, field(2, fields...))
	}
	request, whole := field(1, field(2, spans...)), 0
	must(0, NewExpander(nil).Spans(request, func(_ span.TraceID, s *span.Span) { whole += int(one(len(s.Attrs) == each)) }))
	if b := must(NewParser(nil).Traces(request)); whole != len(spans) || !b.Contents().Partial || len(b.infos) != maxTerms {
		t.Errorf("%d of %d spans are whole, with %d gists; partial: %v", whole, len(spans), len(b.infos), b.Contents().Partial)
	}
}
