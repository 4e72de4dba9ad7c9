package node

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"tracefold/internal/base/beat"
	"tracefold/internal/edge/intake/http1"
)

func TestAProxyMaySpeakHTTP2WithoutTLS(t *testing.T) {
	count := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, r.Proto, " ", n)
	})
	for name, serve := range map[string]func(context.Context, net.Listener) error{
		"the center": func(ctx context.Context, ln net.Listener) error { return ServeHTTP(ctx, ln, count) },
		"an edge": func(ctx context.Context, ln net.Listener) error {
			return (&http1.Server{Handler: count, HTTP2: ServeHTTP}).Serve(ctx, beat.Listener{Listener: ln})
		},
	} {
		ln, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		stopped := make(chan error)
		go func() { stopped <- serve(ctx, ln) }()
		proxy := &http.Transport{Protocols: new(http.Protocols)}
		proxy.Protocols.SetUnencryptedHTTP2(true)
		var requests sync.WaitGroup
		for i := range 8 {
			requests.Go(func() {
				r, err := (&http.Client{Transport: proxy}).Post("http://"+ln.Addr().String(), "", strings.NewReader(strings.Repeat("x", i<<19)))
				if err != nil {
					t.Errorf("%s: %v", name, err)
					return
				}
				defer r.Body.Close()
				if got, _ := io.ReadAll(r.Body); string(got) != fmt.Sprint("HTTP/2.0 ", i<<19) {
					t.Errorf("%s answered %q", name, got)
				}
			})
		}
		requests.Wait()
		stop() // with the connection still open
		if err := <-stopped; err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
