package test

import (
	"bytes"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/testenv"
)

// silencer is a listener whose open connections can be made to drop all bytes, as a paused machine's seem to.
type silencer struct {
	net.Listener
	era atomic.Int64
}

func (l *silencer) silence() { l.era.Add(1) }

func (l *silencer) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	era := l.era.Load()
	return silenceable{conn, func() bool { return l.era.Load() != era }}, err
}

type silenceable struct {
	net.Conn
	silent func() bool
}

func (c silenceable) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.silent() {
			return n, err
		}
	}
}

func (c silenceable) Write(b []byte) (int, error) {
	if c.silent() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// A connection that stays in the Collector's rotation gets its share of all tries, and each waits for its timeout.
func TestTheCollectorGivesUpAConnectionThatFallsSilent(t *testing.T) {
	testenv.Program(t, "otelcol")
	testenv.Long(t)
	t.Parallel()
	l, edge := &silencer{Listener: listen(t)}, new(spanCounter)
	server := grpc.NewServer(grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}))
	ptraceotlp.RegisterGRPCServer(server, edge)
	go func() { _ = server.Serve(l) }()
	defer server.Stop()

	collector := agent(t, l.Addr().String())
	for sent := range int64(2) {
		request := exacttest.Request("shop", exacttest.Span{Trace: span.TraceID{1}, ID: 1, Name: "op", End: time.Now()})
		(&system{t: t}).accepted(http.Post("http://"+collector.HTTP+"/v1/traces", "application/x-protobuf", bytes.NewReader(request)))
		await(t, "the span to be passed on", func() bool { return edge.Load() > sent })
		l.silence()
	}
}
