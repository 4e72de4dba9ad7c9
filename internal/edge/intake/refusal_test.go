package intake

import (
	"net/http"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

func TestOneNodesTroubleMakesNoGRPCSenderWait(t *testing.T) {
	sink := newMemorySink()
	sink.beforeAppend = func() error { return NodeOnly("this node's disk is full") }
	e, body := start(t, Config{}, sink), asProtobuf(traces(10, 10))

	var header, trailer metadata.MD
	st := status.Convert(e.export(t.Context(), body, grpc.Header(&header), grpc.Trailer(&trailer)))
	if st.Code() != codes.Unavailable || len(st.Details())+len(header)+len(trailer["google.rpc.retryinfo-bin"]) > 0 {
		t.Errorf("gRPC answered %v %v, with %v and %v", st, st.Details(), header, trailer)
	}
	if r := e.post("/v1/traces", typeProtobuf, body); r.code != http.StatusServiceUnavailable || r.header.Get("Retry-After") != "2" {
		t.Errorf("HTTP answered %+v", r)
	}
}
