package load

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
)

// fading accepts connections that read nothing more once it is silent, like those of a machine that is gone.
type fading struct {
	net.Listener
	silent atomic.Bool
	over   <-chan struct{}
}

func (l *fading) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return fadingConn{conn, l}, err
}

type fadingConn struct {
	net.Conn
	*fading
}

func (c fadingConn) Close() error { return c.Conn.Close() }

func (c fadingConn) Read(b []byte) (int, error) {
	if c.silent.Load() {
		<-c.over
	}
	return c.Conn.Read(b)
}

func TestRequestsToASilentNodeAreNotKept(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	// With a wide window the socket is full at once. Otherwise that takes minutes of headers.
	l, server := &fading{Listener: socket, over: t.Context().Done()}, grpc.NewServer(grpc.InitialWindowSize(1<<30), grpc.InitialConnWindowSize(1<<30))
	ptraceotlp.RegisterGRPCServer(server, &receiver{status: 400})
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	n, err := dial(&Config{Protocol: GRPC, Compression: uncompressed}, Node{GRPC: l.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer n.close()
	for range connections {
		_ = n.send(t.Context(), new(request)) // refused, but answered
	}
	l.silent.Store(true)

	defer func(usual time.Duration) { attemptTimeout = usual }(attemptTimeout)
	attemptTimeout = 10 * time.Millisecond
	var kept atomic.Int64
	for range 20 * connections {
		req := &request{body: make([]byte, 1<<20)}
		kept.Add(1)
		runtime.AddCleanup(&req.body[0], func(int) { kept.Add(-1) }, 0)
		if n.send(context.Background(), req) == nil {
			t.Fatal("a silent node answered")
		}
	}
	for deadline := time.Now().Add(30 * time.Second); kept.Load() > connections; time.Sleep(100 * time.Millisecond) {
		if runtime.GC(); time.Now().After(deadline) {
			t.Fatalf("%d requests are kept after they timed out", kept.Load())
		}
	}
}
