package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"tracefold/internal/base/beat"
)

// StopWithin is how long a stopping node lets open requests finish.
const StopWithin = 2 * time.Second

// HTTPProtocols are what an HTTP port offers in a TLS handshake. A client gets HTTP/2 only if it speaks nothing else.
var HTTPProtocols = []string{"http/1.1", "h2"}

// ServeHTTP serves h until ctx ends and open requests have finished.
func ServeHTTP(ctx context.Context, ln net.Listener, h http.Handler) error {
	type key struct{}
	type client struct {
		conn   net.Conn
		expiry time.Time
	}
	server := &http.Server{
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, Protocols: new(http.Protocols),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, key{}, client{conn, time.Now().Add(ConnectionAge())})
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			c := r.Context().Value(key{}).(client)
			if beat.NoteRequest(c.conn); time.Now().After(c.expiry) { // only with an answer, so that no request is lost
				w.Header().Set("Connection", "close")
			}
			if r.ProtoMajor == 2 && strings.HasPrefix(r.Header.Get("Content-Type"), "application/grpc") {
				refuseGRPC(w, r, ln)
				return
			}
			h.ServeHTTP(w, r)
		}),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	stopped := make(chan struct{})
	defer context.AfterFunc(ctx, func() {
		defer close(stopped)
		ctx, cancel := context.WithTimeout(context.Background(), StopWithin)
		defer cancel()
		_ = server.Shutdown(ctx) // Close ends what is left
		server.Close()
	})()
	if err := server.Serve(ln); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	<-stopped
	return nil
}

// refuseGRPC has a sender with the wrong port try again. After a 404, a Collector would drop what it has confirmed.
func refuseGRPC(w http.ResponseWriter, r *http.Request, ln net.Listener) {
	const unavailable, why = "14", "this port is for HTTP: send gRPC to the otlp_grpc port of an edge"
	if ln, ok := ln.(interface{ Rejected(from string, err error) }); ok {
		ln.Rejected(r.RemoteAddr, errors.New(why))
	}
	w.Header().Set("Content-Type", "application/grpc")
	w.Header().Set("Grpc-Status", unavailable)
	w.Header().Set("Grpc-Message", why)
}

// HasItsData says why the node is not ready for another to go, or returns nil.
func (e Env) HasItsData() error { return cmp.Or(e.Store.Filled(), e.custody.Ready()) }

// Routes returns what every node serves about itself: /healthz and /readyz to
// anyone, and /metrics and /debug/pprof/ to those whom MonitorGuard admits. ready
// says why the node cannot serve, or returns nil.
func (e Env) Routes(ready func(context.Context) error) *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		err := ready(r.Context())
		if err == nil {
			err = e.HasItsData()
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, "ok\n")
	})
	guard := e.MonitorGuard()
	mux.Handle("GET /metrics", guard.Handler(promhttp.Handler()))
	mux.Handle("GET /debug/pprof/", guard.Handler(http.HandlerFunc(pprof.Index)))
	mux.Handle("GET /debug/pprof/profile", guard.Handler(http.HandlerFunc(pprof.Profile)))
	return mux
}
