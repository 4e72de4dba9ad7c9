package record

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

// inFieldOrder encodes a request again as SDKs do; pdata writes fields last to first.
func inFieldOrder(request []byte) []byte {
	var data tracepb.TracesData
	must(0, proto.Unmarshal(request, &data))
	return must(proto.Marshal(&data))
}

func spansOf(t testing.TB, x *Expander, request []byte) (out []span.Span) {
	t.Helper()
	if err := x.Spans(request, func(_ span.TraceID, s *span.Span) { out = append(out, *s) }); err != nil {
		t.Fatal(err)
	}
	return out
}

func attrOf(s span.Span, key string) span.Attr {
	for _, a := range s.Attrs {
		if a.Key == key {
			return a
		}
	}
	return span.Attr{}
}

func TestEveryFieldInEitherOrder(t *testing.T) {
	td := everything()
	for _, request := range [][]byte{marshal(td), inFieldOrder(marshal(td))} {
		x := NewExpander(nil)
		for range 3 { // inline, defined, and known
			compare(t, expand(t, x, request), oracle(td))
		}
		s := spansOf(t, x, request)[0]
		for _, a := range s.Attrs {
			if a.Opaque {
				t.Errorf("%s is opaque", a.Key)
			}
		}
		var array commonpb.AnyValue
		must(0, proto.Unmarshal([]byte(attrOf(s, "array").Value), &array))
		if v := array.GetArrayValue().GetValues(); len(v) != 3 || v[0].GetStringValue() != "a" || attrOf(s, span.KeyExceptionType).Value != "exception4" {
			t.Errorf("array %v, exception %v", &array, attrOf(s, span.KeyExceptionType).Pair)
		}
	}
}

func TestWorkloadsMatchPdata(t *testing.T) {
	t.Parallel()
	from := time.Unix(1_800_000_000, 0)
	for _, variant := range []workload.Variant{workload.Reference, workload.Fat, workload.Cardinality, workload.Messy} {
		x, spans := NewExpander(nil), 0
		var enc workload.Encoder
		for b := range workload.New(workload.Config{Seed: 7, Variant: variant, Services: workload.SmallServices, SpansPerSecond: 2000}).Batches(0, from, from.Add(4*time.Second)) {
			request := enc.Append(nil, b)
			compare(t, expand(t, x, request), oracle(must(unmarshal(request))))
			spans += b.Len()
		}
		if spans < 1000 {
			t.Errorf("%s: only %d spans", variant, spans)
		}
	}
}

func TestABadStringIsRepairedAndTheBatchKept(t *testing.T) {
	td := new(builder).traces("caf\xe9", 512, func(i int, s ptrace.Span) {
		if i == 7 {
			s.SetName("\xff\xfe")
			s.Attributes().PutStr("k\xff", "a\xc3")
			s.Attributes().PutEmptySlice("list").AppendEmpty().SetStr("\xff")
		}
	})
	compare(t, expand(t, NewExpander(nil), marshal(td)), oracle(td))
	for _, s := range spansOf(t, NewExpander(nil), marshal(td)) {
		if s.ID == 8 && (s.Op.Name != "\ufffd" || s.Op.Service != "caf\ufffd" || attrOf(s, "k\ufffd").Value != "a\ufffd" || !attrOf(s, "list").Opaque) {
			t.Errorf("got %+v %+v", s.Op, s.Attrs)
		}
	}
}

func TestLongNamesAreCutBetweenCharactersAndStayDistinct(t *testing.T) {
	td := new(builder).traces(strings.Repeat("語", 200), 12, func(i int, s ptrace.Span) {
		s.SetName(strings.Repeat("a", i%4) + strings.Repeat("😀", 2000) + fmt.Sprint(i))
	})
	names := map[string]bool{}
	for _, s := range spansOf(t, NewExpander(nil), marshal(td)) {
		names[s.Op.Name] = true
		if both := s.Op.Name + s.Op.Service; !utf8.ValidString(both) || strings.Contains(both, "\ufffd") || len(s.Op.Name) > MaxNameBytes || len(s.Op.Service) > MaxKeyBytes {
			t.Errorf("got %+v", s.Op)
		}
	}
	if len(names) != 12 {
		t.Errorf("%d names of 12 are left", len(names))
	}
}

func TestMissingNamesGetPlaceholders(t *testing.T) {
	unnamed := func(change func(pcommon.Map)) []byte {
		td := new(builder).traces("", 1, func(_ int, s ptrace.Span) { s.SetName("") })
		change(resourceOf(td))
		return marshal(td)
	}
	for name, request := range map[string][]byte{
		"no resource":     spanRequest(),
		"no name":         unnamed(pcommon.Map.Clear),
		"an empty name":   unnamed(func(pcommon.Map) {}),
		"an integer name": unnamed(func(m pcommon.Map) { m.PutInt("service.name", 7) }),
	} {
		if got := spansOf(t, NewExpander(nil), request); len(got) != 1 || got[0].Op.Service != "unknown_service" || got[0].Op.Name != "unnamed" {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAnyTimesComeThroughUnchanged(t *testing.T) {
	times := []pcommon.Timestamp{0, 1, 1e18 - 1, 1e18, math.MaxInt64, math.MaxUint64}
	td := new(builder).traces("s", len(times)*len(times), func(i int, s ptrace.Span) {
		s.SetStartTimestamp(times[i%len(times)])
		s.SetEndTimestamp(times[i/len(times)])
	})
	compare(t, expand(t, NewExpander(nil), marshal(td)), oracle(td))
}

func TestASpanWithTenThousandEventsAndAttributes(t *testing.T) {
	td := new(builder).traces("s", 1, func(_ int, s ptrace.Span) {
		for i := range 10_000 {
			s.Events().AppendEmpty().SetName(fmt.Sprint("event", i))
		}
	})
	if got := spansOf(t, NewExpander(nil), marshal(td)); len(got) != 1 || len(got[0].Attrs) != MaxEventNames {
		t.Errorf("got %+v", got)
	}
	var attrs [][]byte
	for i := range 10_000 {
		attrs = append(attrs, field(9, textField(1, fmt.Sprint("key", i/2)), field(2, textField(1, "v"))))
	}
	if got := spansOf(t, NewExpander(nil), spanRequest(attrs...)); len(got[0].Attrs) != MaxSpanAttributes || got[0].Attrs[1].Key != "key1" {
		t.Errorf("got %d attributes", len(got[0].Attrs))
	}
}

func TestOldSendersScopeSpansCountOnce(t *testing.T) {
	scope := field(2, textField(5, "op"))
	for _, request := range [][]byte{field(1, field(1000, scope)), field(1, field(1000, scope), field(2, scope))} {
		if got := spansOf(t, NewExpander(nil), request); len(got) != 1 || got[0].Op.Name != "op" {
			t.Errorf("got %+v", got)
		}
	}
}

func TestLimitsAndMalformedRequests(t *testing.T) {
	t.Parallel()
	nested := func(depth int) []byte {
		value := textField(1, "x")
		for range depth {
			value = field(5, field(1, value))
		}
		return spanRequest(field(9, textField(1, "k"), field(2, value)))
	}
	var wide []byte
	for i := range 1000 {
		wide = append(wide, field(9, textField(1, fmt.Sprint(i)))...)
	}
	repeated := func(n int, fields []byte) []byte { return field(1, field(2, bytes.Repeat(field(2, fields), n))) }
	for _, c := range []struct {
		request []byte
		message string // empty if it is accepted
		limit   bool
	}{
		{nested(MaxNesting), "", false},
		{nested(MaxNesting + 1), "", false},
		{repeated(MaxSpans, nil), "", false},
		{repeated(MaxSpans+1, nil), "over 250000 spans", true},
		{repeated(MaxAttributes/1000, wide), "", false},
		{field(1, field(2, field(1, textField(1, "scope")), bytes.Repeat(field(2, wide), MaxAttributes/1000))), "", false},
		{repeated(MaxAttributes/1000+1, wide), "over 2000000 attributes", true},
		{spanRequest(textField(1, "12345678")), "a trace id has 8 bytes", false},
		{spanRequest(textField(4, "123")), "a span id has 3 bytes", false},
		{spanRequest(textField(7, "12345678")), "the Span has field 7 with the wrong wire type", false},
		{spanRequest(field(11, []byte{0x12, 5})), "the Event has field 2 cut short", false},
		{spanRequest(field(9, textField(1, "a.key.of.some.size"), field(2, []byte{stringTag, 5}))), "the AnyValue has field 1 cut short", false},
		{[]byte{0}, "at byte 0, the request has a bad field tag", false},
	} {
		err := NewExpander(nil).Runs(c.request, func(*Dict, []Run) {})
		if (err == nil) != (c.message == "") || err != nil && (!strings.Contains(err.Error(), c.message) || errors.Is(err, ErrLimit) != c.limit) {
			t.Errorf("got %v, want %q", err, c.message)
		}
	}
}

func TestDroppedKeysAreGoneFromEveryPlace(t *testing.T) {
	for _, request := range [][]byte{marshal(everything()), inFieldOrder(marshal(everything()))} {
		keys := []string{"private", "long", "service.name", span.KeyStatusMessage}
		for _, s := range spansOf(t, NewExpander(keys), request) {
			if text := fmt.Sprint(plainOf(span.TraceID{}, &s)); strings.Contains(text, "private") || strings.Contains(text, "it broke") ||
				!attrOf(s, "map").Opaque || attrOf(s, "text").Value != "héllo" || s.Op.Service != "checkout" {
				t.Errorf("got %s", text)
			}
		}
		b := must(NewParser(keys).Traces(request))
		if frame := NewEncoder().Append(nil, b, true); bytes.Contains(frame, []byte("hunter2")) {
			t.Error("the frame has a dropped value")
		}
		if !b.Scrub() || bytes.Contains(request, []byte("hunter2")) || bytes.Contains(request, []byte("it broke")) {
			t.Errorf("the request still has a dropped value: %q", request)
		}
		if got := must(unmarshal(request)).ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(2); got.Attributes().Len() != 9 || got.Status().Code() != 4 {
			t.Errorf("the scrubbed request has %v", got.Attributes().AsRaw())
		}
	}
}

func TestPartitionsAreEvenForAnyKindOfID(t *testing.T) {
	for name, put := range map[string]func(id *span.TraceID, i int){
		"counting":         func(id *span.TraceID, i int) { id[14], id[15] = byte(i>>8), byte(i) },
		"time prefix only": func(id *span.TraceID, i int) { id[2], id[3], id[15] = byte(i>>8), byte(i), 1 },
	} {
		var counts [Partitions]int
		for i := range 1 << 16 {
			var id span.TraceID
			put(&id, i)
			counts[partitionOf(id[:])]++
		}
		for p, n := range counts {
			if n < 180 || n > 340 {
				t.Errorf("%s: partition %d has %d ids and the mean is 256", name, p, n)
			}
		}
	}
}

func TestAKnownBatchAllocatesNothing(t *testing.T) {
	request := marshal(new(builder).traces("s", 500, func(i int, s ptrace.Span) { s.Attributes().PutInt("n", int64(i%9)) }))
	p, e := NewParser(nil), NewEncoder()
	var frame []byte
	// The race detector makes pools forget, so this allows a little for each batch.
	if n := testing.AllocsPerRun(100, func() {
		b := must(p.Traces(request))
		frame = e.Append(frame[:0], b, false)
		b.Release()
	}); n > 20 {
		t.Errorf("%v allocations for 500 spans", n)
	}
}

// FuzzTraces holds the walk against pdata, which is lax about tags and overlong
// varints: the walk may refuse more only for a tag, or where the reference library does too.
func FuzzTraces(f *testing.F) {
	f.Add(marshal(everything()))
	f.Add(inFieldOrder(marshal(everything())))
	for _, request := range oddForms() {
		f.Add(request)
	}
	f.Add(spanRequest(field(9, textField(1, "private"), field(2, textField(1, "v"))), field(15, textField(2, "m"))))
	f.Add(spanRequest(textField(5, "a://b:c@d"), field(9, textField(1, "jwt"), field(2, field(5, field(1, textField(1, "v")))))))
	f.Fuzz(func(t *testing.T, request []byte) {
		req := ptraceotlp.NewExportRequest()
		pdataErr := req.UnmarshalProto(request)
		scrubbed := bytes.Clone(request)
		b, err := NewParser([]string{"private", span.KeyStatusMessage, span.KeyScopeName}).Traces(scrubbed)
		plain, plainErr := NewParser(nil).Traces(request) // without keys to drop, it takes another path
		if plainErr == nil {
			plainErr = NewEncoder().Encode(plain)
		}
		switch {
		case (err == nil) != (plainErr == nil) && !errors.Is(err, ErrLimit):
			t.Fatalf("%v with keys to drop, and %v without", err, plainErr)
		case err == nil && pdataErr != nil:
			t.Fatalf("accepted what pdata refuses: %v", pdataErr)
		case err != nil && pdataErr == nil && !errors.Is(err, ErrLimit) && !strings.Contains(err.Error(), "bad field tag") && proto.Unmarshal(request, new(tracepb.TracesData)) == nil:
			t.Fatalf("refused what pdata accepts: %v", err)
		case err != nil:
			return
		}
		if clean, rewritten := plain.Request(); rewritten { // the oracle knows nothing of credentials
			if req = ptraceotlp.NewExportRequest(); req.UnmarshalProto(clean) != nil {
				t.Fatal("blanking credentials broke the request")
			}
		}
		x := NewExpander(nil)
		for range 4 { // inline, and then with more and more codes
			if got := expand(t, x, request); !strings.Contains(fmt.Sprint(got), "…") {
				compare(t, got, oracle(req.Traces()))
			}
		}
		b.Scrub()
		scrubbed, _ = b.Request()
		if after := ptraceotlp.NewExportRequest(); after.UnmarshalProto(scrubbed) != nil || after.Traces().SpanCount() != b.Spans() {
			t.Fatal("scrubbing broke the request")
		}
	})
}

func TestAnOperationAndAnAttributeWithTheSameWordsStayApart(t *testing.T) {
	td := new(builder).traces("db", 6, func(_ int, s ptrace.Span) {
		s.Attributes().PutStr("other", "x")
		s.Attributes().PutStr("db", s.Name())
	})
	compare(t, expand(t, NewExpander(nil), marshal(td)), oracle(td))
}
