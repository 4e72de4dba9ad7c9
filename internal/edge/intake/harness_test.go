package intake

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"tracefold/internal/base/beat"
	"tracefold/internal/edge/intake/http1"
	"tracefold/internal/edge/intake/unary"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const exportMethod = "/opentelemetry.proto.collector.trace.v1.TraceService/Export"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// memorySink keeps what a shard would get from the batches it is given.
type memorySink struct {
	admit, beforeAppend func() error

	mu       sync.Mutex
	encoder  *record.Encoder
	decoder  *record.Decoder
	frames   []byte
	spans    []span.Span
	profiles []record.Profile
}

func newMemorySink() *memorySink {
	ok := func() error { return nil }
	return &memorySink{admit: ok, beforeAppend: ok, encoder: record.NewEncoder(), decoder: record.NewDecoder()}
}

func (m *memorySink) Admit(*Ticket) error { return m.admit() }

func (m *memorySink) Encode(b *record.Batch) error { return m.encoder.Encode(b) }

func (m *memorySink) Append(_ context.Context, _ *Ticket, b *record.Batch) error {
	if err := m.beforeAppend(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	frame := m.encoder.Append(nil, b, false)
	m.frames = append(m.frames, frame...)
	m.profiles = append(m.profiles, b.Profiles()...)
	r := must(record.Split(func(yield func([]byte, error) bool) { yield(frame, nil) }))
	keep := new(record.Spans).Each(func(_ span.TraceID, s *span.Span) { m.spans = append(m.spans, *s) })
	return m.decoder.Runs(r.Append(nil, record.AllPartitions(), nil), keep, func(uint64, int64, []byte) {})
}

// drain returns what has been stored since it was last called.
func (m *memorySink) drain() (spans []span.Span, profiles []record.Profile) {
	m.mu.Lock()
	defer m.mu.Unlock()
	spans, profiles, m.spans, m.profiles = m.spans, m.profiles, nil, nil
	return spans, profiles
}

// edge is a Server on loopback ports, with a gRPC client.
type edge struct {
	*Server
	http *web
	addr string // of gRPC
	conn *grpc.ClientConn
}

func start(t testing.TB, cfg Config, sink Sink) *edge {
	e := &edge{Server: New(cfg, sink)}
	e.http = serveHTTP(t, e.Handler())
	e.addr = serveGRPC(t, e.GRPC())
	e.conn = dial(t, e.addr)
	t.Cleanup(e.http.Close)
	return e
}

// web is like an httptest.Server.
type web struct {
	Listener net.Listener
	URL      string
	Close    func()
	client   http.Client
}

func (w *web) Client() *http.Client { return &w.client }

func serveHTTP(t testing.TB, h http.Handler) *web {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		_ = (&http1.Server{Handler: h, StopWithin: time.Second}).Serve(ctx, beat.Listener{Listener: l})
	})
	return &web{l, "http://" + l.Addr().String(), func() { stop(); serving.Wait() }, http.Client{Transport: new(http.Transport)}}
}

func serveGRPC(t testing.TB, g *unary.Server) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = g.Serve(t.Context(), beat.Listener{Listener: l}) }()
	return l.Addr().String()
}

func dial(t testing.TB, addr string, opts ...grpc.DialOption) *grpc.ClientConn {
	conn := must(grpc.NewClient(addr, append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})),
	}, opts...)...))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// rawCodec sends a []byte as it is.
type rawCodec struct{}

func (rawCodec) Name() string                         { return "proto" }
func (rawCodec) Unmarshal(mem.BufferSlice, any) error { return nil }
func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func (e *edge) export(ctx context.Context, body []byte, opts ...grpc.CallOption) error {
	return e.conn.Invoke(ctx, exportMethod, body, nil, opts...)
}

type reply struct {
	code   int
	header http.Header
	body   string
}

// post takes headers as names and values in turn.
func post(client *http.Client, url string, body io.Reader, headers ...string) reply {
	r := must(http.NewRequest(http.MethodPost, url, body))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	resp, err := client.Do(r)
	if err != nil {
		return reply{body: err.Error()}
	}
	defer resp.Body.Close()
	return reply{resp.StatusCode, resp.Header, string(must(io.ReadAll(resp.Body)))}
}

func (e *edge) post(path, contentType string, body []byte, headers ...string) reply {
	return post(e.http.Client(), e.http.URL+path, bytes.NewReader(body), append(headers, "Content-Type", contentType)...)
}

func compress(e Encoding, b []byte) []byte {
	var out bytes.Buffer
	var w io.WriteCloser
	switch e {
	case Identity:
		return b
	case Gzip:
		w = gzip.NewWriter(&out)
	default:
		w = must(compressor(e).Compress(&out)) // a stream, so a long one does not declare its size
	}
	must(w.Write(b))
	must(0, w.Close())
	return out.Bytes()
}

// traces makes n spans of one service, each with an attribute of padding bytes.
func traces(n, padding int) ptrace.Traces {
	td := ptrace.NewTraces()
	rs := td.ResourceSpans().AppendEmpty()
	rs.Resource().Attributes().PutStr("service.name", "checkout")
	spans := rs.ScopeSpans().AppendEmpty().Spans()
	for i := range n {
		s := spans.AppendEmpty()
		var id pcommon.TraceID
		binary.BigEndian.PutUint64(id[8:], uint64(i+1))
		s.SetTraceID(id)
		s.SetSpanID(pcommon.SpanID(id[8:]))
		s.SetName("pay")
		s.SetStartTimestamp(1e18)
		s.SetEndTimestamp(1e18 + 5)
		s.Attributes().PutStr("note", fmt.Sprintf("%0*d", padding, i))
	}
	return td
}

func asProtobuf(td ptrace.Traces) []byte { return must(new(ptrace.ProtoMarshaler).MarshalTraces(td)) }
func asJSON(td ptrace.Traces) []byte     { return must(new(ptrace.JSONMarshaler).MarshalTraces(td)) }

// field encodes a protobuf field that holds the parts end to end.
func field(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), bytes.Join(parts, nil))
}
