package unary

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

type countedConn struct {
	net.Conn
	written *atomic.Int64
}

func (c countedConn) Write(b []byte) (int, error) {
	c.written.Add(int64(len(b)))
	return c.Conn.Write(b)
}

func TestRefusedBodiesStayWithTheirSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ln := bufconn.Listen(1 << 20)
		server := Server{Open: func(call *Call) (Handler, *Failure) {
			return func() *Failure {
				if time.Sleep(rand.N(time.Second)); call.Method == "/refused/M" {
					return &Failure{Code: unavailable}
				}
				for buf := make([]byte, 1+rand.IntN(2*Window)); ; time.Sleep(rand.N(time.Millisecond)) {
					if _, err := call.Read(buf); err != nil {
						return nil
					}
				}
			}, nil
		}}
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Minute) // for the connection's timers
		defer stop()
		go func() { must(0, server.Serve(ctx, ln)) }()
		var written atomic.Int64
		conn := must(grpc.NewClient("passthrough:///", grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				return countedConn{must(ln.DialContext(ctx)), &written}, nil
			})))
		defer conn.Close()
		send := func(method string, want codes.Code) (bytes int64) {
			before := written.Load()
			if err := conn.Invoke(ctx, method, wrapperspb.Bytes(pattern(60_000)), new(emptypb.Empty)); status.Code(err) != want {
				t.Errorf("%s: %v", method, err)
			}
			return written.Load() - before
		}

		for range 3 { // the window narrows and widens, with calls open
			var others sync.WaitGroup
			for range 20 {
				others.Go(func() {
					for began := time.Now(); time.Since(began) < 2*narrowFor; {
						send("/a/M", codes.OK)
					}
				})
			}
			send("/refused/M", codes.Unavailable)
			others.Wait()
			if first, next := send("/refused/M", codes.Unavailable), send("/refused/M", codes.Unavailable); first < 60_000 || next > 2*narrowWindow {
				t.Errorf("a first refusal cost %d bytes, and the next %d", first, next)
			}
		}
	})
}

func TestLargeCallsComeWholeAfterTheFirst(t *testing.T) {
	f := start(t, nil, nil)
	holds := make(chan int, 1)
	f.Open = func(call *Call) (Handler, *Failure) {
		return func() *Failure {
			defer func() { holds <- call.Holds }()
			for call.Method == "/whole/M" && call.Context.Err() == nil { // it asks for nothing
				if rest, whole := call.Rest(); whole && bytes.HasSuffix(rest, pattern(300_000)) {
					return nil
				}
				time.Sleep(time.Millisecond)
			}
			_, _ = io.Copy(io.Discard, call)
			return nil
		}, nil
	}
	send := f.client(t)
	for _, c := range []struct {
		method      string
		size, holds int
	}{{"/a/M", 2 * wideWindow, Window}, {"/a/M", 300_000, Window}, {"/whole/M", 300_000, 1<<19 - 1}} {
		if err := send(c.method, pattern(c.size)); err != nil || <-holds != c.holds {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
