package main

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"go.opentelemetry.io/collector/pdata/pmetric"
	"go.opentelemetry.io/collector/pdata/pmetric/pmetricotlp"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
)

// sink stands for the far end of the peer's link, and counts what arrives there.
type sink struct {
	*grpc.Server
	address string
	zstd    *zstd.Decoder
	calls   atomic.Int64 // spans, as the span metrics count them
	spans   atomic.Int64 // that were sampled
	bytes   atomic.Int64 // compressed
}

func newSink() (*sink, error) {
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return nil, err
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	s := &sink{address: l.Addr().String(), zstd: decoder}
	s.Server = grpc.NewServer(grpc.MaxRecvMsgSize(1<<30), grpc.RPCDecompressor(s)) //nolint:staticcheck // its replacement does not see a message whole
	ptraceotlp.RegisterGRPCServer(s.Server, &traceSink{sink: s})
	pmetricotlp.RegisterGRPCServer(s.Server, &metricSink{sink: s})
	go func() { _ = s.Serve(l) }() // until Stop
	return s, nil
}

// Type and Do decompress gRPC messages.
func (s *sink) Type() string { return "zstd" }

func (s *sink) Do(r io.Reader) ([]byte, error) {
	message, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	s.bytes.Add(int64(len(message)))
	return s.zstd.DecodeAll(message, nil)
}

type traceSink struct {
	ptraceotlp.UnimplementedGRPCServer
	sink *sink
}

func (t *traceSink) Export(_ context.Context, req ptraceotlp.ExportRequest) (ptraceotlp.ExportResponse, error) {
	t.sink.spans.Add(int64(req.Traces().SpanCount()))
	return ptraceotlp.NewExportResponse(), nil
}

type metricSink struct {
	pmetricotlp.UnimplementedGRPCServer
	sink *sink
}

func (m *metricSink) Export(_ context.Context, req pmetricotlp.ExportRequest) (pmetricotlp.ExportResponse, error) {
	for _, resource := range req.Metrics().ResourceMetrics().All() {
		for _, scope := range resource.ScopeMetrics().All() {
			for _, metric := range scope.Metrics().All() {
				if metric.Type() == pmetric.MetricTypeSum && strings.HasSuffix(metric.Name(), ".calls") {
					for _, point := range metric.Sum().DataPoints().All() {
						m.sink.calls.Add(point.IntValue())
					}
				}
			}
		}
	}
	return pmetricotlp.NewExportResponse(), nil
}
