package http1

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestAConnectionThatWasNotUsedAtOnceStillTakesARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ln := &slowListener{waiting: make(chan net.Conn, 1), closed: make(chan struct{})}
		near, far := net.Pipe()
		ln.waiting <- far
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			defer stop()
			defer near.Close()
			time.Sleep(90 * time.Second)
			_, _ = io.WriteString(near, get) // then there is no answer
			answer, err := http.ReadResponse(bufio.NewReader(near), nil)
			if err != nil {
				t.Error("no answer:", err)
				return
			}
			answer.Body.Close()
		}()
		must(0, (&Server{StopWithin: 2 * time.Second, Handler: echo}).Serve(ctx, ln))
	})
}
