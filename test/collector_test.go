package test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"

	"tracefold/internal/edge/intake"
	"tracefold/internal/testenv"
)

func TestTheCollectorPassesOnTheLargestSpanThatItConfirms(t *testing.T) {
	testenv.Program(t, "otelcol")
	l, server, edge := listen(t), grpc.NewServer(grpc.MaxRecvMsgSize(intake.MaxRequestBytes)), new(spanCounter)
	ptraceotlp.RegisterGRPCServer(server, edge)
	go func() { _ = server.Serve(l) }()
	defer server.Stop()

	request := ptraceotlp.NewExportRequest()
	spans := request.Traces().ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
	spans.AppendEmpty().Attributes().PutStr("body", strings.Repeat("p", 20_900_000))
	for range 3000 {
		spans.AppendEmpty()
	}
	body, err := request.MarshalProto()
	if err != nil {
		t.Fatal(err)
	}
	answer, err := http.Post("http://"+agent(t, l.Addr().String()).HTTP+"/v1/traces", "application/x-protobuf", bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	if answer.Body.Close(); answer.StatusCode != http.StatusOK {
		t.Fatal(answer.Status)
	}
	await(t, "every span", func() bool { return edge.Load() == int64(spans.Len()) })
}
