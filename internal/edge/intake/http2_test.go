package intake

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tracefold/internal/base/beat"
	"tracefold/internal/node"
)

// A Collector drops what it has confirmed after any answer but a retryable one.
func TestGRPCToTheHTTPPortIsToldToTryAgain(t *testing.T) {
	e := start(t, Config{}, newMemorySink())
	web, l := HTTP(New(Config{}, newMemorySink()).Handler()), must(net.Listen("tcp", "127.0.0.1:0"))
	web.HTTP2 = node.ServeHTTP
	go func() { _ = web.Serve(t.Context(), beat.Listener{Listener: l}) }()
	before := failedHandshakes()
	e.conn = dial(t, l.Addr().String())
	err := e.export(t.Context(), asProtobuf(traces(1, 0)))
	if counted := failedHandshakes() - before; status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "otlp_grpc") || counted != 1 {
		t.Errorf("answered %v, and counted %v", err, counted)
	}
}

func TestOnlySoManyStreamsAreKeptOpen(t *testing.T) {
	var open, marks atomic.Int64
	handler := New(Config{OnBusy: func() { marks.Add(1) }}, newMemorySink()).Handler()
	synctest.Test(t, func(t *testing.T) {
		slow, sender := io.Pipe()
		for range 5000 {
			open.Add(1)
			go func() {
				defer open.Add(-1)
				r := httptest.NewRequest(http.MethodPost, tracesPath, slow) // it has no type, so it is refused once it has arrived
				r.ProtoMajor = 2
				handler.ServeHTTP(httptest.NewRecorder(), r)
			}()
		}
		if synctest.Wait(); open.Load() != 4096 || marks.Load() != 5000-4096 {
			t.Errorf("%d are open, and %d were pushed back", open.Load(), marks.Load())
		}
		sender.Close()
		synctest.Wait()
	})
}
