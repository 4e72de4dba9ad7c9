package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/test/bufconn"

	"tracefold/internal/base/memory"
	"tracefold/internal/edge/intake/http1"
	"tracefold/internal/edge/intake/unary"
)

func TestConnectionsWithoutARequestCrowdOutNoSender(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: node\r\n\r\n"
	nothing := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	askHTTP := func(conn net.Conn, _ uint32) error {
		_, err := io.WriteString(conn, request)
		return err
	}
	grpc := unary.Server{Open: func(*unary.Call) (unary.Handler, *unary.Failure) { return nil, &unary.Failure{} }}
	for name, p := range map[string]protocol{
		"an edge's HTTP": {(&http1.Server{Handler: nothing}).Serve, "\r\n", "", askHTTP},
		"a center's HTTP": {
			func(ctx context.Context, ln net.Listener) error { return ServeHTTP(ctx, ln, nothing) }, request[:3], "", askHTTP,
		},
		"gRPC": {grpc.Serve, http2Greeting, http2Greeting, func(conn net.Conn, n uint32) error {
			const postToRoot = "\x83\x86\x84" // in HPACK's static table
			return http2.NewFramer(conn, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 2*n + 1, BlockFragment: []byte(postToRoot), EndHeaders: true, EndStream: true})
		}},
	} {
		t.Run(name+", after a greeting", func(t *testing.T) { synctest.Test(t, p.crowd) })
		p.crowdSays = ""
		t.Run(name+", in silence", func(t *testing.T) { synctest.Test(t, p.crowd) })
	}
}

const http2Greeting = http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00" // and empty settings

type protocol struct {
	serve                 func(context.Context, net.Listener) error
	crowdSays, senderSays string // on connecting
	ask                   func(conn net.Conn, n uint32) error
}

// crowd has a sender ask every second, while far more connections come than there is room for.
func (p protocol) crowd(t *testing.T) {
	ln := bufconn.Listen(1 << 16)
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan struct{})
	go func() {
		defer close(served)
		_ = p.serve(ctx, limitedListener{ln, publicConnections(memory.NewBudget(100 * connectionBytes))})
	}()
	defer func() { stop(); <-served; time.Sleep(time.Minute) }()
	dial := func(greeting string) net.Conn {
		conn, err := ln.Dial()
		if err != nil {
			t.Fatal(err)
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		_, _ = io.WriteString(conn, greeting) // it may have been refused
		synctest.Wait()
		return conn
	}
	sender := dial(p.senderSays)
	var asked time.Time
	for i := range uint32(500) {
		if time.Since(asked) >= time.Second {
			if err := p.ask(sender, i); err != nil {
				t.Fatalf("the sender's connection was closed after %d others: %v", i, err)
			}
			asked = time.Now()
		}
		dial(p.crowdSays)
	}
}
