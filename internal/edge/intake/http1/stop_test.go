package http1

import (
	"context"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// slowListener is a busy node's. Like a socket, it resets the connections that still wait when it is closed.
type slowListener struct {
	net.Listener
	waiting chan net.Conn
	closed  chan struct{}
	once    sync.Once
}

func (l *slowListener) Accept() (net.Conn, error) {
	time.Sleep(10 * time.Millisecond)
	select {
	case conn := <-l.waiting:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *slowListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	for len(l.waiting) > 0 {
		(<-l.waiting).Close()
	}
	return nil
}

func TestSendersThatHaveConnectedByTheStopGetTheirAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const senders = 20
		ln := &slowListener{waiting: make(chan net.Conn, senders), closed: make(chan struct{})}
		var sending sync.WaitGroup
		for i := range senders {
			near, far := net.Pipe()
			ln.waiting <- far
			sending.Go(func() {
				_, _ = io.WriteString(near, get) // then there is no answer
				if answer, _ := io.ReadAll(near); !strings.HasPrefix(string(answer), "HTTP/1.1 200") {
					t.Errorf("sender %d got %q", i, answer)
				}
			})
		}
		ctx, stop := context.WithCancel(t.Context())
		stop()
		must(0, (&Server{StopWithin: 2 * time.Second, Handler: echo}).Serve(ctx, ln))
		sending.Wait()
	})
}
