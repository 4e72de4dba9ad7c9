package intake

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"

	"github.com/google/pprof/profile"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const jsonSpan = `{"traceId":"0102030405060708090a0b0c0d0e0f10","spanId":"0102030405060708","name":"op","startTimeUnixNano":"1","endTimeUnixNano":"2"%s}`

func jsonRequest(more string) []byte {
	return fmt.Appendf(nil, `{"resourceSpans":[{"scopeSpans":[{"spans":[`+jsonSpan+`]}]}]}`, more)
}

func TestAProfileWithAMissingLocationAndDropFramesIsMalformed(t *testing.T) {
	p := must(profile.ParseData(cpuProfile(1e9)))
	p.DropFrames = "main"
	p.Sample = append(p.Sample, &profile.Sample{Location: []*profile.Location{{ID: 99}}, Value: []int64{0}})
	var pprof bytes.Buffer
	must(0, p.Write(&pprof))
	e := start(t, Config{}, newMemorySink())
	if err := e.conn.Invoke(t.Context(), pushPath, pushRequest("a", sample("1", pprof.Bytes())), nil); status.Code(err) != codes.InvalidArgument {
		t.Error(err)
	}
}

// faultySink panics once.
type faultySink struct {
	*memorySink
	failed bool
}

func (s *faultySink) Encode(b *record.Batch) error {
	if !s.failed {
		s.failed = true
		panic("a fault")
	}
	return s.memorySink.Encode(b)
}

func TestAPanicEndsOnlyItsRequest(t *testing.T) {
	sink := &faultySink{memorySink: newMemorySink()}
	e := start(t, Config{}, sink)
	if err := e.export(t.Context(), asProtobuf(traces(3, 1))); status.Code(err) != codes.Unavailable {
		t.Error(err)
	}
	must(0, e.export(t.Context(), asProtobuf(traces(3, 1))))
	if spans, _ := sink.drain(); len(spans) != 3 {
		t.Errorf("%d spans are stored", len(spans))
	}
}

func TestARelativeTimeIsRefused(t *testing.T) {
	e := start(t, Config{}, newMemorySink())
	for _, times := range []string{"until=now", "from=now-10s"} {
		if r := e.post("/ingest?name=app&"+times, "", []byte("main 1")); r.code != http.StatusBadRequest || !strings.Contains(r.body, "Unix time") {
			t.Errorf("%s: answered %+v", times, r)
		}
	}
}

func TestSpansInTheWrongPlaceAreRefused(t *testing.T) {
	e, one := start(t, Config{}, newMemorySink()), fmt.Sprintf(jsonSpan, "")
	for _, body := range []string{
		`{"resourceSpans":[{"resource":{"scopeSpans":[{"spans":[` + one + `]}]}}]}`,
		`{"resourceSpans":[{"scopeSpans":[{"scope":{"spans":[` + one + `]}}]}]}`,
		`{"resourceSpans":[{"resource":{"attributes":[{"key":"k","scopeSpans":[{"spans":[` + one + `]}]}]}}]}`,
		string(jsonRequest(`,"children":[` + one + `]`)),
	} {
		if r := e.post(tracesPath, typeJSON, []byte(body)); r.code != http.StatusBadRequest {
			t.Errorf("%s: answered %+v", body, r)
		}
	}
	if r := e.post(tracesPath, typeJSON, jsonRequest(`,"references":[{"spanId":"01"}]`)); r.code != http.StatusOK {
		t.Errorf("a span's unknown field: answered %+v", r)
	}
}

func TestPushedProfilesInTheWrongPlaceAreRefused(t *testing.T) {
	e, one := start(t, Config{}, newMemorySink()), fmt.Sprintf(`{"rawProfile":%q}`, base64.StdEncoding.EncodeToString(cpuProfile(1e9)))
	for _, body := range []string{`{"series":[{"sample":[` + one + `]}]}`, `{"series":[` + one + `]}`, `{"samples":[` + one + `]}`, one} {
		if r := e.post(pushPath, typeJSON, []byte(body)); r.code != http.StatusBadRequest {
			t.Errorf("%.40s: answered %+v", body, r)
		}
	}
}

func TestEveryStreamOfABodyCounts(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	for _, enc := range []Encoding{Gzip, Zstd, Zlib, Snappy} {
		body := append(compress(enc, asProtobuf(traces(2, 5000))), compress(enc, asProtobuf(traces(3, 1)))...)
		r := e.post(tracesPath, typeProtobuf, body, "Content-Encoding", enc.String())
		if spans, _ := sink.drain(); r.code != http.StatusOK || len(spans) != 5 {
			t.Errorf("%v: answered %+v, and stored %d spans", enc, r, len(spans))
		}
	}
}

func TestABodyOfUnstatedLengthIsRefused(t *testing.T) {
	e, body := start(t, Config{}, newMemorySink()), asProtobuf(traces(1, 1))
	for _, rest := range []string{
		fmt.Sprintf("0\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body),
		fmt.Sprintf("1\r\n\r\n%s", body),
	} {
		conn := must(net.Dial("tcp", e.http.Listener.Addr().String()))
		version, rest, _ := strings.Cut(rest, "\r\n")
		must(fmt.Fprintf(conn, "POST /v1/traces HTTP/1.%s\r\nHost: edge\r\nContent-Type: %s\r\n%s", version, typeProtobuf, rest))
		if line := must(bufio.NewReader(conn).ReadString('\n')); !strings.Contains(line, " 400 ") {
			t.Errorf("HTTP/1.%s: answered %s", version, line)
		}
		conn.Close()
	}
}

func TestOneOddValueInJSONCostsNoSpan(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	for more, want := range map[string]string{
		`,"kind":"SPAN_KIND_NEW","status":{"code":"STATUS_CODE_NEW"}`:                                       fmt.Sprint(span.Kind(0), span.Status(0)),
		`,"status":{"code":"STATUS_CODE_UNKNOWN_ERROR"}`:                                                    fmt.Sprint(span.Kind(0), span.StatusError),
		`,"status":{"code":"STATUS_CODE_DEADLINE_EXCEEDED"}`:                                                fmt.Sprint(span.Kind(0), span.StatusError),
		`,"kind":"SpanKind.CLIENT","status":{"code":"StatusCode.ERROR"}`:                                    fmt.Sprint(span.KindClient, span.StatusError),
		`,"kind":"server","status":{"code":"ERROR"}`:                                                        fmt.Sprint(span.KindServer, span.StatusError),
		`,"events":[null],"attributes":[null,{"key":"k","value":{"arrayValue":{"values":[null,{},null]}}}]`: fmt.Sprint(span.Kind(0), span.Status(0)),
	} {
		r := e.post(tracesPath, typeJSON, jsonRequest(more))
		if spans, _ := sink.drain(); r.code != http.StatusOK || len(spans) != 1 || fmt.Sprint(spans[0].Op.Kind, spans[0].Status) != want {
			t.Errorf("%s: answered %+v, and stored %+v", more, r, spans)
		}
	}
}

func TestAPushTakesAnyBase64(t *testing.T) {
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	for nanos := range int64(20) { // some of these need padding, or differ between the alphabets
		r := e.post(pushPath, typeJSON, fmt.Appendf(nil, pushJSON, "process_cpu", base64.RawURLEncoding.EncodeToString(cpuProfile(1e9+nanos))))
		if _, profiles := sink.drain(); r.code != http.StatusOK || len(profiles) != 1 {
			t.Fatalf("answered %+v", r)
		}
	}
}

func TestADeepValueCostsNoSpanAndHidesNoDroppedKey(t *testing.T) {
	for _, depth := range []int{record.MaxNesting + 1, 5000} {
		for _, dropped := range [][]string{nil, {"secret"}} {
			td := traces(2, 1)
			m := td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Attributes()
			for range depth {
				m = m.PutEmptyMap("k")
			}
			m.PutStr("secret", "hunter2")
			sink, kept := newMemorySink(), make(chan []byte, 2)
			e := start(t, Config{DropKeys: dropped, OnStored: func(r Request, _ *record.Batch) { kept <- bytes.Clone(r.Body) }}, sink)
			for range 2 { // the second finds its attributes in the dictionary
				if err := e.export(t.Context(), asProtobuf(td)); err != nil {
					t.Fatal(err)
				}
				request := <-kept
				spans, _ := sink.drain()
				if len(spans) != 2 || bytes.Contains(request, []byte("hunter2")) || bytes.Contains(sink.frames, []byte("hunter2")) ||
					must(new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)).SpanCount() != 2 {
					t.Errorf("%d deep, dropping %v: %d spans, and a request of %.300q", depth, dropped, len(spans), request)
				}
			}
		}
	}
}

func TestAnArrayInADimensionCostsAboutItsSize(t *testing.T) {
	td := traces(1, 1)
	array := td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Attributes().PutEmptySlice("http.route")
	for range 200_000 {
		array.AppendEmpty().SetDouble(1e308)
	}
	request, encoder := asProtobuf(td), record.NewEncoder()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	must(0, encoder.Encode(must(record.NewParser(nil).Traces(request))))
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 20*uint64(len(request)) {
		t.Errorf("a request of %d bytes took %d", len(request), used)
	}
}

func TestADroppedKeyIsNoProfilesVersion(t *testing.T) {
	for dropped, want := range map[string][3]bool{"service.version": {}, "version": {false, true, true}, "other": {true, true, true}} {
		sink := newMemorySink()
		e := start(t, Config{DropKeys: []string{dropped}}, sink)
		for i, label := range []string{"version", "service_version", "service.version"} {
			e.post("/ingest?name=app{"+label+"=acme}&until=1800000010", "", []byte("main 1"))
			if _, profiles := sink.drain(); len(profiles) != 1 || bytes.Contains(profiles[0].Body, []byte("acme")) != want[i] {
				t.Errorf("dropping %s, with the label %s: %+v", dropped, label, profiles)
			}
		}
	}
}
