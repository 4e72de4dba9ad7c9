package record

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
)

func TestAParserOfSomeTracesExtractsTheSame(t *testing.T) {
	spanOf := func(traces ...byte) (fields []byte) {
		for _, trace := range traces { // the last counts
			fields = append(fields, field(1, append(make([]byte, 15), trace))...)
		}
		return field(2, fields)
	}
	requests := map[string][]byte{"two ids": field(1, field(2, spanOf(3, 1), textField(3, "url"), spanOf(1, 3), spanOf(), spanOf(2)))}
	for name, plant := range plants() {
		td := everything()
		plant(td, "s3cr3t")
		requests[name] = marshal(td)
	}
	for name, request := range requests {
		for _, trace := range []byte{1, 3} {
			keep := func(id span.TraceID) bool { return id[15] == trace }
			b := must(NewParser([]string{"private"}).Only(keep).Traces(slices.Clone(request)))
			b.Scrub()
			var got []byte
			b.Extract(keep, func(_ span.TraceID, piece []byte) { got = append(got, piece...) })
			if want := extract(t, slices.Clone(request), []string{"private"}, keep); !bytes.Equal(got, want) || b.Spans() != 1 || b.Skipped() < 2 {
				t.Errorf("%s, trace %d: it read %d spans and skipped %d, and gave %d bytes for %d", name, trace, b.Spans(), b.Skipped(), len(got), len(want))
			}
		}
	}
}

func TestANumeralIsBlankedUnderASecretsName(t *testing.T) {
	inBothWays(t, func(t *testing.T, parse func([]byte) (*Batch, error)) {
		for i := range 3 { // the encoder knows the key from the second on
			secret := fmt.Sprint("0123abcd", i)
			td := new(builder).traces("s", 1, func(_ int, s ptrace.Span) { s.Attributes().PutStr("password", secret) })
			if got, _ := must(parse(marshal(td))).Request(); bytes.Contains(got, []byte(secret)) {
				t.Errorf("%s is kept", secret)
			}
		}
	})
}

func TestSizesKeepTheirValuesOnceTheKeyIsKnown(t *testing.T) {
	x, sizes := NewExpander(nil), []int64{inlineCode - literalCode - 1, inlineCode - literalCode}
	for bit := range 64 {
		sizes = append(sizes, 1<<bit, 1<<bit-1)
	}
	for _, sizes := range [][]int64{{5}, sizes} {
		td := new(builder).traces("s", len(sizes), func(i int, s ptrace.Span) {
			s.Attributes().PutInt("message.size", sizes[i])
			s.Attributes().PutInt("shard", sizes[i])
		})
		compare(t, expand(t, x, marshal(td)), oracle(td))
	}
}

// A leading unknown field keeps usualStart from running.
func TestTheQuickReaderPassesATraceState(t *testing.T) {
	read := func(parts ...[]byte) string {
		b := must(NewParser(nil).Traces(append(spanRequest(parts...), field(99, make([]byte, 600))...)))
		defer b.Release()
		text := fmt.Sprint(b.spans[0].skeleton, string(b.bytes(b.names[0].extent())))
		for _, t := range b.texts {
			text += " " + string(b.bytes(t.extent()))
		}
		return text
	}
	times := []byte{6 << 3, 2, 7<<3 | 1, 1, 2, 3, 4, 5, 6, 7, 8, 8<<3 | 1, 2, 3, 4, 5, 6, 7, 8, 9}
	for size := range 140 {
		for _, parent := range [][]byte{nil, textField(4, "76543210")} {
			for _, name := range []string{"", strings.Repeat("n", 127), strings.Repeat("n", 128)} {
				state := ("ot=th:c," + strings.Repeat("x", size))[:size]
				sent := slices.Concat(textField(1, "0123456789abcdef"), textField(2, "01234567"), textField(3, state), parent, textField(5, name), times)
				if got, want := read(sent), read(field(99), sent); got != want || size >= 7 && !strings.HasSuffix(got, " c") {
					t.Fatalf("%q is read as %s, want %s", sent, got, want)
				}
			}
		}
	}
}

func TestAServicesResourcesShareTheirSpansTexts(t *testing.T) {
	all, build := ptrace.NewTraces(), new(builder)
	for instance, service := range []string{"a", "a", "", "a", "b", "a"} {
		td := build.traces(cmp.Or(service, "a"), 3*len(service), func(i int, s ptrace.Span) {
			s.Attributes().PutStr("zone", "west")
			s.Attributes().PutStr("http.route", fmt.Sprint("/route/", i%3))
		})
		resourceOf(td).PutStr("zone", "west")
		resourceOf(td).PutInt("instance", int64(instance))
		td.ResourceSpans().MoveAndAppendTo(all.ResourceSpans())
	}
	var own []int
	for _, g := range must(NewParser(nil).Traces(append(marshal(all), field(99, make([]byte, 1<<17))...))).groups { // a small request gets a small table
		own = append(own, g.texts.len())
	}
	if len(own) != 5 || own[1]+own[2] > 2 || min(own[0], own[3], own[4]) < 4 { // a text may push another out of the table
		t.Errorf("the groups have %v texts of their own", own)
	}
	x := NewExpander(nil)
	for range 3 { // at first they have no codes
		compare(t, expand(t, x, marshal(all)), oracle(all))
	}
}

func TestAValueGetsACodeFromTracesOfTwoResources(t *testing.T) {
	x, build := NewExpander(nil), new(builder)
	request := func() []byte {
		return marshal(build.traces("s", 1, func(i int, s ptrace.Span) {
			s.SetTraceID([16]byte{1, byte(i)})
			s.Attributes().PutStr("k", "shared")
		}))
	}
	if expand(t, x, append(request(), request()...)); !bytes.Contains(x.encoder.entries.contents, []byte("shared")) {
		t.Error("it has none")
	}
}
