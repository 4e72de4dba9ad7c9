package shaper

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/node/peer"
)

// In virtual time, so the durations are exact on any machine.
func TestRateDelayAndCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		host := peer.NewMem().Host("h")
		near, _ := host.Listen("near")
		far, _ := host.Listen("far")
		link := New(host, Conditions{BitsPerSecond: 8e6, Delay: 75 * time.Millisecond})
		go func() { _ = link.Forward(ctx, near, "far") }()
		var in, out [2]net.Conn
		for i := range in {
			in[i], _ = host.Dial(ctx, "near")
			out[i], _ = far.Accept()
		}
		carry := func(n int64, from, to []net.Conn) time.Duration {
			start, done := time.Now(), make(chan error)
			for i := range from {
				go func() { _, _ = from[i].Write(make([]byte, n)) }()
				go func() { _, err := io.CopyN(io.Discard, to[i], n); done <- err }()
			}
			for range from {
				if err := <-done; err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(start)
		}
		post := func(path string) {
			link.Handler().ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, path, nil))
		}

		if d := carry(1, out[:1], in[:1]); d != 75*time.Millisecond {
			t.Errorf("one byte took %s", d)
		}
		// 2 MB on two connections at 1 MB/s, with 3.6% of headers.
		if d := carry(1e6, in[:], out[:]); d < 2100*time.Millisecond || d > 2200*time.Millisecond {
			t.Errorf("2 MB took %s", d)
		}
		post("/cut")
		time.AfterFunc(time.Minute, func() { post("/heal") })
		if d := carry(1, in[:1], out[:1]); d != time.Minute {
			t.Errorf("a byte crossed a link that was cut for a minute in %s", d)
		}
	})
}
