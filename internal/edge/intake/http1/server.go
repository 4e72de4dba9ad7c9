// Package http1 serves HTTP/1.1 as tasks of package beat, for handlers whose answers are small enough to hold.
//
// Package net/http parses the requests and formats the answers. Its server is not used, since it wakes
// threads several times for each request (journal/beat.md). Unlike that, this one does
// not end a request's context when its client hangs up. A handler can ask HungUp.
package http1

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"tracefold/internal/base/beat"
)

const (
	headersWithin = 10 * time.Second // and a handshake
	idleFor       = 2 * time.Minute
	stalledFor    = 30 * time.Second // a client that reads nothing
	lingerFor     = 500 * time.Millisecond
	drainFor      = 30 * time.Second // the rest of a body that was answered early
	maxUnread     = 256 << 10        // of a body, past which its connection is not used again
)

// Server is safe to Serve on several listeners.
type Server struct {
	Handler http.Handler
	// TLS may be nil.
	TLS *tls.Config
	// MaxAge, if set, says after how long a new connection's client is asked to make another.
	MaxAge func() time.Duration
	// Dismisses, if set, says at each request whether the client of a connection that was made at some time is asked sooner.
	Dismisses func(made time.Time) bool
	// StopWithin is how long requests may take to finish when serving ends.
	StopWithin time.Duration
	// HTTP2, if set, serves the connections that speak HTTP/2, until its context ends.
	HTTP2 func(context.Context, net.Listener, http.Handler) error
	// Rejected, if set, is told of a client that fails TLS with an error, or whose first bytes are not HTTP.
	Rejected func(from, first string, err error)
}

// Serve returns when ln fails or ctx ends, and all requests have finished. It closes ln.
func (s *Server) Serve(ctx context.Context, ln net.Listener) error {
	others := newHandOver(s, ln)
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if s.HTTP2 != nil {
		serving.Go(func() { _ = s.HTTP2(ctx, others, s.Handler) }) // its listener cannot fail
	}
	return beat.Serve(ctx, ln, func(ctx context.Context, t *beat.Task, socket net.Conn) { s.serve(ctx, t, socket, others) })
}

type socketKey struct{}

// HungUp returns when the client of a request's context closed its connection, or zero.
// A client that closes only its own direction, and waits for the answer, looks the same.
func HungUp(ctx context.Context) time.Time {
	socket, _ := ctx.Value(socketKey{}).(net.Conn)
	return beat.HungUp(socket)
}

// conn is one client's connection.
type conn struct {
	*Server
	socket net.Conn
	wire   net.Conn // the socket, or TLS over it
	from   string
	state  *tls.ConnectionState
	limit  io.LimitedReader // of wire
	in     *bufio.Reader    // of limit
	idle   atomic.Bool      // before a request
	used   atomic.Bool      // one has begun
	unread bool             // the client may still be sending the last request's body
}

func (s *Server) serve(serving context.Context, t *beat.Task, socket net.Conn, others *handOver) {
	c := &conn{Server: s, socket: socket, wire: socket, from: socket.RemoteAddr().String()}
	beat.Attach(socket, t, c.idle.Load)
	ctx, cancel := context.WithCancel(t.Context(context.WithValue(context.Background(), socketKey{}, socket)))
	end := func() { cancel(); socket.Close(); t.Wake() }
	handedOver := false
	defer func() {
		if cancel(); !handedOver {
			end()
		}
	}()
	defer context.AfterFunc(serving, func() {
		if time.AfterFunc(s.StopWithin, end); c.idle.Load() && c.used.Load() {
			_ = socket.SetReadDeadline(time.Now().Add(2 * beat.Period)) // a request may be waiting for its beat
		}
	})()
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a request's handler panicked", "from", c.from, "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	_ = socket.SetDeadline(time.Now().Add(headersWithin)) // if it is closed, reading fails too
	if c.shakeHands() != nil {
		return
	}
	// A client may keep a new connection for later. To close it sooner than any other idle one would lose the request that it sends just then.
	_ = socket.SetReadDeadline(time.Now().Add(idleFor))
	c.limit.R, c.in = c.wire, bufio.NewReader(&c.limit)
	if s.HTTP2 != nil && c.speaksHTTP2() {
		handedOver = others.take(c)
		return
	}
	if c.TLS == nil && strings.HasPrefix(c.firstBytes(), "\x16\x03") { // a record of TLS, which may have no line end to wait for
		c.rejected(c.firstBytes(), nil)
		c.refuse(http.StatusBadRequest, "This port does not use TLS.")
		c.linger()
		return
	}
	made, expiry := time.Now(), time.Time{}
	if s.MaxAge != nil {
		expiry = made.Add(s.MaxAge())
	}
	for c.awaitRequest(serving) {
		last := func() bool {
			return serving.Err() != nil || s.MaxAge != nil && time.Now().After(expiry) || s.Dismisses != nil && s.Dismisses(made)
		}
		if !c.serveRequest(ctx, last) {
			if c.linger(); c.unread {
				c.drain(serving)
			}
			return
		}
		_ = socket.SetReadDeadline(time.Now().Add(idleFor))
	}
}

func (c *conn) shakeHands() error {
	if c.TLS == nil {
		return nil
	}
	secure := tls.Server(c.socket, c.TLS)
	err := secure.Handshake()
	if err != nil {
		c.rejected("", err)
	}
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		c.refuse(http.StatusBadRequest, "Client sent an HTTP request to an HTTPS server.")
		c.linger()
	}
	c.wire, c.state = secure, new(secure.ConnectionState())
	return err
}

func (c *conn) rejected(first string, err error) {
	if c.Rejected != nil {
		c.Rejected(c.from, first, err)
	}
}

// firstBytes waits for the start of the first request, and leaves it unread.
func (c *conn) firstBytes() string {
	c.idle.Store(true)
	defer c.idle.Store(false)
	c.limit.N = http.DefaultMaxHeaderBytes
	first, _ := c.in.Peek(5) // the next read fails too
	return string(first)
}

// awaitRequest reports whether one has begun. A connection is made for its first, so that is awaited even when serving has ended.
func (c *conn) awaitRequest(serving context.Context) bool {
	c.idle.Store(true)
	defer c.idle.Store(false)
	for c.limit.N = http.DefaultMaxHeaderBytes; serving.Err() == nil || !c.used.Load(); _, _ = c.in.Discard(1) {
		if first, err := c.in.Peek(1); err != nil || first[0] != '\r' && first[0] != '\n' { // some clients send those after a body
			c.used.Store(true)
			return err == nil
		}
	}
	return false
}

// serveRequest reports whether the connection can take another, which it cannot if last says so in the end.
func (c *conn) serveRequest(ctx context.Context, last func() bool) bool {
	_ = c.socket.SetReadDeadline(time.Now().Add(headersWithin))
	r, err := http.ReadRequest(c.in)
	if _, broken := errors.AsType[*net.OpError](err); broken {
		return false
	} else if status := c.check(r, err); status != http.StatusOK {
		c.refuse(status, http.StatusText(status))
		return false
	}
	beat.NoteRequest(c.socket)
	_ = c.socket.SetReadDeadline(time.Time{})
	c.limit.N = math.MaxInt64
	in := &body{conn: c, from: r.Body, unasked: r.Header.Get("Expect") != "" && r.ProtoAtLeast(1, 1) && r.ContentLength != 0}
	r = r.WithContext(ctx)
	r.Body, r.RemoteAddr, r.TLS = io.NopCloser(in), c.from, c.state
	w := &answer{conn: c, header: http.Header{}}
	if r.Method != http.MethodOptions || r.RequestURI != "*" { // with which balancers check that a server is up
		c.Handler.ServeHTTP(w, r)
	}
	again := !r.Close && r.ProtoAtLeast(1, 1) && w.header.Get("Connection") != "close" && !last() && in.finish()
	c.unread = r.ContentLength != 0 && in.err != io.EOF //nolint:errorlint // as readers return it
	return w.send(r, again) == nil && again
}

// check returns the status that a request deserves before any handler sees it.
func (c *conn) check(r *http.Request, err error) int {
	switch {
	case err != nil && c.limit.N == 0:
		return http.StatusRequestHeaderFieldsTooLarge
	case err != nil, r.Host == "" && r.ProtoAtLeast(1, 1), !httpguts.ValidHostHeader(r.Host):
		return http.StatusBadRequest
	case r.ProtoMajor != 1:
		return http.StatusHTTPVersionNotSupported
	}
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) {
			return http.StatusBadRequest
		}
	}
	if expect := r.Header.Get("Expect"); expect != "" && !strings.EqualFold(expect, "100-continue") {
		return http.StatusExpectationFailed
	}
	return http.StatusOK
}

func (c *conn) refuse(status int, message string) {
	w := &answer{conn: c, header: http.Header{}}
	http.Error(w, message, status)
	_ = w.send(nil, false) // the connection ends either way
}

func (c *conn) write(b []byte) error {
	_ = c.socket.SetWriteDeadline(time.Now().Add(stalledFor))
	_, err := c.wire.Write(b)
	return err
}

// linger gives the client time to close first, as closing on unread bytes could discard its answer.
func (c *conn) linger() {
	for _, layer := range []net.Conn{c.wire, c.socket} {
		if half, ok := layer.(interface{ CloseWrite() error }); ok {
			_ = half.CloseWrite()
		}
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(lingerFor))
	_, _ = io.Copy(io.Discard, c.socket)
}

// drain discards what the client sends, until it closes or serving ends. Many clients read no answer before they have
// written their whole body. If the connection closed first, a slow one would get a broken pipe in place of its refusal.
func (c *conn) drain(serving context.Context) {
	_ = c.socket.SetReadDeadline(time.Now().Add(drainFor))
	defer context.AfterFunc(serving, func() { _ = c.socket.SetReadDeadline(time.Now()) })()
	_, _ = io.Copy(io.Discard, c.socket)
}
