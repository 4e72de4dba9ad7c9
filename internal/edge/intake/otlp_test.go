package intake

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

// ways lists every transport, type and encoding.
func ways(t *testing.T, e *edge) map[string]func(ptrace.Traces) error {
	check := func(r reply, contentType string) error {
		if r.code != http.StatusOK || r.header.Get("Content-Type") != contentType {
			return fmt.Errorf("answer: %+v", r)
		}
		return nil
	}
	all := map[string]func(ptrace.Traces) error{}
	for _, enc := range []Encoding{Identity, Gzip, Zstd, Zlib, Snappy} {
		all["grpc "+enc.String()] = func(td ptrace.Traces) error {
			return e.export(t.Context(), asProtobuf(td), grpc.UseCompressor(enc.String()))
		}
		all["protobuf "+enc.String()] = func(td ptrace.Traces) error {
			return check(e.post("/v1/traces", typeProtobuf, compress(enc, asProtobuf(td)), "Content-Encoding", enc.String()), typeProtobuf)
		}
		all["json "+enc.String()] = func(td ptrace.Traces) error {
			return check(e.post("/v1/traces", typeJSON+"; charset=utf-8", compress(enc, asJSON(td)), "Content-Encoding", enc.String()), typeJSON)
		}
		all["chunked "+enc.String()] = func(td ptrace.Traces) error {
			body := io.MultiReader(bytes.NewReader(compress(enc, asProtobuf(td))))
			return check(post(e.http.Client(), e.http.URL+"/v1/traces", body, "Content-Type", typeProtobuf, "Content-Encoding", enc.String()), typeProtobuf)
		}
	}
	return all
}

// 8,192 spans of 700 bytes, a Collector's largest default batch, are past gRPC's default limit.
func TestEveryWayTakesEmptySmallAndLargeBatches(t *testing.T) {
	t.Parallel()
	sink := newMemorySink()
	var recalled atomic.Int64
	e := start(t, Config{OnStored: func(r Request, _ *record.Batch) {
		recalled.Add(int64(must(new(ptrace.ProtoUnmarshaler).UnmarshalTraces(inflate(r))).SpanCount()))
	}}, sink)
	for _, td := range []ptrace.Traces{ptrace.NewTraces(), traces(3, 1), traces(8192, 640)} {
		for name, send := range ways(t, e) {
			if err := send(td); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
			spans, _ := sink.drain()
			if n := td.SpanCount(); len(spans) != n || recalled.Swap(0) != int64(n) {
				t.Fatalf("%s: stored %d spans of %d, or the hook missed some", name, len(spans), n)
			}
			for _, s := range spans {
				if s.Op.Service != "checkout" || s.Op.Name != "pay" || s.Duration() != 5 {
					t.Fatalf("%s: stored %+v %+v", name, s, s.Op)
				}
			}
		}
	}
	if e.http.Close(); e.budget.used != 0 || e.budget.outside != nil {
		t.Errorf("%d bytes of the budget were not returned", e.budget.used)
	}
}

func TestTheProtocolsOwnExample(t *testing.T) {
	body := must(os.ReadFile(testenv.Captures(t, "otlp/trace.json")[0]))
	sink := newMemorySink()
	r := start(t, Config{}, sink).post("/v1/traces", typeJSON, body)
	if spans, _ := sink.drain(); r.body != "{}" || len(spans) != 1 || spans[0].ID != 0xEEE19B7EC3C1B174 || spans[0].Op.Service != "my.service" {
		t.Errorf("answer %+v, spans %+v", r, spans)
	}
}

// OTLP wants an answer in the request's own type, and a Status in every refusal.
func TestAnswersHaveTheFormThatOTLPAsksFor(t *testing.T) {
	e := start(t, Config{}, newMemorySink())
	if r := e.post("/v1/traces", "application/protobuf", nil); r.code != http.StatusOK || r.header.Get("Content-Type") != "application/protobuf" {
		t.Errorf("answered %+v", r)
	}
	if r := e.post("/v1/traces", typeJSON, []byte(`{"aNewField":1}`)); r.code != http.StatusOK || r.body != "{}" {
		t.Errorf("an unknown field: answered %+v", r)
	}
	answer, err := e.http.Client().Get(e.http.URL + "/v1/traces")
	must(0, err)
	defer answer.Body.Close()
	if err := protojson.Unmarshal(must(io.ReadAll(answer.Body)), new(statuspb.Status)); err != nil || answer.StatusCode != http.StatusMethodNotAllowed {
		t.Errorf("GET: answered %s, %v", answer.Status, err)
	}
}

func TestPushBackIsRetryableWithAShortHint(t *testing.T) {
	for _, stage := range []string{"admit", "append"} {
		sink := newMemorySink()
		full := func() error { return errors.New("the spool is full") }
		if stage == "admit" {
			sink.admit = full
		} else {
			sink.beforeAppend = full
		}
		e := start(t, Config{OnStored: func(Request, *record.Batch) { t.Error("the hook saw a refused request") }}, sink)
		body := asProtobuf(traces(4000, 600)) // more than a server reads by itself before it hangs up

		var header, trailer metadata.MD
		st := status.Convert(e.export(t.Context(), body, grpc.Header(&header), grpc.Trailer(&trailer)))
		if st.Code() != codes.Unavailable || !strings.Contains(st.Message(), "the spool is full") || st.Details()[0].(*errdetails.RetryInfo).GetRetryDelay().AsDuration() != 2*time.Second {
			t.Errorf("%s: gRPC answered %v %v", stage, st, st.Details())
		}
		if len(header) != 0 || len(trailer["google.rpc.retryinfo-bin"]) != 1 {
			t.Errorf("%s: Java needs no headers and Python needs the trailer: got %v and %v", stage, header, trailer)
		}

		r := e.post("/v1/traces", typeProtobuf, body)
		var got statuspb.Status
		if r.code != http.StatusServiceUnavailable || r.header.Get("Retry-After") != "2" || proto.Unmarshal([]byte(r.body), &got) != nil || got.GetCode() != int32(codes.Unavailable) {
			t.Errorf("%s: HTTP answered %+v", stage, r)
		}
	}
}

func TestTheGoSDKResendsAfterPushBack(t *testing.T) {
	for _, transport := range []string{"grpc", "http"} {
		t.Run(transport, func(t *testing.T) {
			t.Parallel()
			sink := newMemorySink()
			var tries atomic.Int32
			sink.beforeAppend = func() error {
				if tries.Add(1) == 1 {
					return errors.New("no space left on device")
				}
				return nil
			}
			e := start(t, Config{}, sink)
			retry := otlptracegrpc.RetryConfig{Enabled: true, InitialInterval: time.Millisecond, MaxInterval: time.Second, MaxElapsedTime: time.Minute}
			client := otlptracegrpc.NewClient(otlptracegrpc.WithEndpoint(e.addr), otlptracegrpc.WithInsecure(), otlptracegrpc.WithCompressor("gzip"), otlptracegrpc.WithRetry(retry))
			if transport == "http" {
				client = otlptracehttp.NewClient(otlptracehttp.WithEndpointURL(e.http.URL+"/v1/traces"), otlptracehttp.WithCompression(otlptracehttp.GzipCompression), otlptracehttp.WithRetry(otlptracehttp.RetryConfig(retry)))
			}
			provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(must(otlptrace.New(t.Context(), client))))
			for range 100 {
				_, s := provider.Tracer("shop").Start(t.Context(), "pay")
				s.RecordError(io.EOF)
				s.End()
			}
			must(0, provider.Shutdown(t.Context()))
			spans, _ := sink.drain()
			if len(spans) != 100 || tries.Load() < 2 {
				t.Fatalf("stored %d spans in %d tries", len(spans), tries.Load())
			}
			var values []string
			for _, a := range spans[0].Attrs {
				values = append(values, a.Value)
			}
			if got := strings.Join(values, " "); got != "shop exception *errors.errorString" {
				t.Errorf("attributes: %s", got)
			}
		})
	}
}

func TestBadRequestsGetAFinalAnswerAndHarmNothing(t *testing.T) {
	t.Parallel()
	sink := newMemorySink()
	e := start(t, Config{}, sink)
	good, huge := asProtobuf(traces(50, 20)), make([]byte, MaxRequestBytes+1)
	zipped := compress(Gzip, good)
	for _, c := range []struct {
		name, contentType, encoding string
		body                        []byte
		code                        int
		message                     string
	}{
		{"cut short", typeProtobuf, "", good[:len(good)-1], 400, "cut short"},
		{"JSON sent as protobuf", typeProtobuf, "", asJSON(traces(1, 1)), 400, "not OTLP protobuf"},
		{"protobuf sent as JSON", typeJSON, "", good, 400, "expected an OTLP/JSON object"},
		{"metrics", typeJSON, "", []byte(`{"resourceMetrics":[]}`), 400, "resourceMetrics"},
		{"a short id", typeJSON, "", []byte(`{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"abcd"}]}]}]}`), 400, "not an OTLP/JSON"},
		{"deep JSON", typeJSON, "", bytes.Repeat([]byte(`{"a":`), 100_000), 400, "nested"},
		{"many JSON objects", typeJSON, "", []byte(`{"resourceSpans":[{"scopeSpans":[{"spans":[` + strings.Repeat(`{},`, 2_000_000) + `{}]}]}]}`), 413, "250000 spans"},
		{"not gzip", typeProtobuf, "gzip", good, 400, "not valid gzip"},
		{"gzip cut short", typeProtobuf, "gzip", zipped[:len(zipped)-9], 400, "not valid gzip"},
		{"not zstd", typeProtobuf, "zstd", good, 400, "not valid zstd"},
		{"brotli", typeProtobuf, "br", good, 415, "use gzip, zstd, snappy, deflate or none"},
		{"a form", "application/x-www-form-urlencoded", "", good, 415, typeProtobuf},
		{"too large", typeProtobuf, "", huge, 413, "over 64 MiB"},
		{"too large under gzip", typeProtobuf, "gzip", compress(Gzip, huge), 413, "after decompression"},
		{"too large as a snappy block", typeProtobuf, "snappy", snappy.Encode(nil, huge), 413, "after decompression"},
		{"too large as a snappy stream", typeProtobuf, "x-snappy-framed", compress(Snappy, huge), 413, "after decompression"},
		{"too large under zlib", typeProtobuf, "zlib", compress(Zlib, huge), 413, "after decompression"},
		{"a snappy block cut short", typeProtobuf, "snappy", snappy.Encode(nil, good)[:20], 400, "not valid snappy"},
		{"a snappy stream cut short", typeProtobuf, "snappy", compress(Snappy, good)[:30], 400, "not valid snappy"},
		{"deflate cut short", typeProtobuf, "deflate", compress(Zlib, good)[:30], 400, "not valid deflate"},
		{"too large under zstd", typeProtobuf, "zstd", compress(Zstd, huge), 413, "after decompression"},
		{"too many spans", typeProtobuf, "", emptySpans(record.MaxSpans + 1), 413, "250000 spans"},
	} {
		r := e.post("/v1/traces", c.contentType, c.body, "Content-Encoding", c.encoding)
		unmarshal, got := protojson.Unmarshal, new(statuspb.Status)
		if c.contentType == typeProtobuf {
			unmarshal = proto.Unmarshal
		}
		if err := unmarshal([]byte(r.body), got); err != nil || r.code != c.code || !strings.Contains(got.GetMessage(), c.message) {
			t.Errorf("%s: answered %d %q, want %d %q", c.name, r.code, r.body, c.code, c.message)
		}
	}
	for _, c := range []struct {
		method string
		body   []byte
		code   codes.Code
		text   string
	}{
		{exportMethod, good[:len(good)-1], codes.InvalidArgument, "cut short"},
		{exportMethod, huge, codes.ResourceExhausted, "over 64 MiB"},
		{"/opentelemetry.proto.collector.profiles.v1development.ProfilesService/Export", good, codes.InvalidArgument, "not valid OTLP profiles"},
		{"/opentelemetry.proto.collector.logs.v1.LogsService/Export", good, codes.Unimplemented, "traces and CPU profiles only"},
	} {
		for _, encoding := range []string{"identity", "zstd"} {
			st := status.Convert(e.conn.Invoke(t.Context(), c.method, c.body, nil, grpc.UseCompressor(encoding)))
			if st.Code() != c.code || !strings.Contains(st.Message(), c.text) || len(st.Details()) > 0 {
				t.Errorf("%s, %s: answered %v, want %v %q and no hint to retry", c.method, encoding, st, c.code, c.text)
			}
		}
	}
	if r := e.post("/v1development/profiles", typeProtobuf, good); r.code != http.StatusBadRequest || !strings.Contains(r.body, "not valid OTLP profiles") {
		t.Errorf("OTLP profiles: answered %+v", r)
	}
	must(0, e.export(t.Context(), good))
	if spans, _ := sink.drain(); len(spans) != 50 {
		t.Errorf("stored %d spans, want only the 50 good ones", len(spans))
	}
}

// emptySpans is the request that has the most spans for its size.
func emptySpans(n int) []byte {
	return field(1, field(2, bytes.Repeat(field(2, nil), n)))
}

func TestDroppedKeysReachNeitherTheSinkNorTheHook(t *testing.T) {
	td := traces(5, 1)
	rs := td.ResourceSpans().At(0)
	rs.Resource().Attributes().PutStr("password", "hunter2")
	rs.ScopeSpans().At(0).Spans().At(0).Attributes().PutStr("password", "hunter2")
	rs.ScopeSpans().At(0).Spans().At(1).Events().AppendEmpty().Attributes().PutStr("password", "hunter2")
	sink := newMemorySink()
	var seen atomic.Int32
	e := start(t, Config{DropKeys: []string{"password"}, OnStored: func(r Request, _ *record.Batch) {
		body := inflate(r)
		if bytes.Contains(body, []byte("hunter2")) || must(new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)).SpanCount() != 5 {
			t.Errorf("the hook saw %q", body)
		}
		seen.Add(1)
	}}, sink)
	all := ways(t, e)
	for _, send := range all {
		must(0, send(td))
	}
	if bytes.Contains(sink.frames, []byte("hunter2")) || int(seen.Load()) != len(all) {
		t.Errorf("the value was stored, or the hook saw only %d requests", seen.Load())
	}
}

func inflate(r Request) (plain []byte) {
	err := r.Protobuf(func(lent []byte) error { plain = bytes.Clone(lent); return nil })
	return must(plain, err)
}
