// Package peer carries calls and streams between the nodes of one group (a region,
// or the center), as HTTP/1.1 over mutual TLS. Certificates of other groups are
// refused in the handshake.
//
// A call has no timeout but its context's, and is never retried. After an error it
// may or may not have run.
package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tracefold/internal/base/batched"
	"tracefold/internal/node/pki"
)

const handshakeTimeout = 10 * time.Second

// connKey finds a request's connection in its context.
type connKey struct{}

// Node is one node's end of the group's network. Handlers may be added, or
// replaced, while it serves. Paths start with a slash.
type Node struct {
	network Network
	creds   *pki.Credentials
	client  *http.Client
	life    context.Context // ends when serving does
	stop    context.CancelFunc
	turns   chan struct{} // to send large answers

	complaints rate.Sometimes // about callers of another release

	mu      sync.RWMutex
	addr    string
	term    func() int64 // see SetTerm
	calls   map[string]callHandler
	streams map[string]func(context.Context, net.Conn)
}

// New returns a node that does not listen yet. creds may be nil on a Mem network
// only, which then runs without TLS.
func New(network Network, creds *pki.Credentials) *Node {
	if _, simulated := network.(memHost); creds == nil && !simulated {
		panic("peer: a real network needs credentials")
	}
	n := &Node{network: network, creds: creds, turns: make(chan struct{}, bulkAnswers), complaints: rate.Sometimes{Interval: 30 * time.Second},
		calls: map[string]callHandler{}, streams: map[string]func(context.Context, net.Conn){}}
	n.life, n.stop = context.WithCancel(context.Background())
	n.client = &http.Client{Transport: &http.Transport{
		DialContext:         n.dialURL,
		MaxIdleConnsPerHost: 16,
		IdleConnTimeout:     150 * time.Second,
		DisableCompression:  true,
	}}
	return n
}

// Start listens on addr, and serves in the background until ctx ends. Then it closes
// every connection, in and out, for good.
func (n *Node) Start(ctx context.Context, addr string) error {
	_, err := n.start(ctx, addr)
	return err
}

// Serve is Start, but returns only once ctx has ended and the address is free.
func (n *Node) Serve(ctx context.Context, addr string) error {
	done, err := n.start(ctx, addr)
	if err != nil {
		return err
	}
	return <-done
}

func (n *Node) start(ctx context.Context, addr string) (<-chan error, error) {
	listener, err := n.network.Listen(addr)
	if err != nil {
		return nil, err
	}
	n.mu.Lock()
	n.addr = listener.Addr().String()
	if host, _, _ := net.SplitHostPort(addr); host != "" { // members list it by that name, and the port may have been 0
		_, port, _ := net.SplitHostPort(n.addr)
		n.addr = net.JoinHostPort(host, port)
	}
	n.mu.Unlock()
	if n.creds != nil {
		listener = tls.NewListener(batched.Listener{Listener: listener}, n.creds.ServerTLS(n.creds.Identity().SameGroup))
	}
	server := &http.Server{
		Handler:     http.HandlerFunc(n.route),
		BaseContext: func(net.Listener) context.Context { return n.life },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			if socket := socketOf(conn); socket != nil {
				n.narrow(socket.Conn)
			}
			return context.WithValue(ctx, connKey{}, conn)
		},
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       5 * time.Minute,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	context.AfterFunc(ctx, func() {
		n.stop()
		_ = server.Close()
		n.client.CloseIdleConnections()
	})
	done := make(chan error, 1)
	go func() {
		err := server.Serve(listener)
		if errors.Is(err, http.ErrServerClosed) {
			err = nil
		}
		done <- err
	}()
	return done, nil
}

// Addr returns the address by which others reach the node, or "". Calls to it skip the network.
func (n *Node) Addr() string {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.addr
}

// Credentials returns what New was given.
func (n *Node) Credentials() *pki.Credentials { return n.creds }

func (n *Node) handlers(path string) (callHandler, func(context.Context, net.Conn)) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.calls[path], n.streams[path]
}

// ErrNoHandler refuses a call to a path that the node does not serve, as while it starts.
var ErrNoHandler = Sentinel("peer/no-handler", "the node does not serve that path")

func (n *Node) route(w http.ResponseWriter, r *http.Request) {
	if n.creds.Withdrawn(r.TLS) {
		w.Header().Set("Connection", "close")
		http.Error(w, "the caller's certificate has been withdrawn", http.StatusForbidden)
		return
	}
	if r.Header.Get(versionHeader) != protocolVersion { // before the path, which another release may not share
		n.refuseVersion(w, r)
		return
	}
	call, stream := n.handlers(r.URL.Path)
	if call == nil && stream == nil && r.ContentLength == 0 { // a call has a body
		stream = n.awaitStream(r.Context(), r.URL.Path)
	}
	switch {
	case call == nil && stream == nil:
		w.Header().Set(causeHeader, codeOf(ErrNoHandler))
		http.NotFound(w, r)
	case !n.sameTerm(r.URL.Path, r.Header.Get(termHeader)):
		w.Header().Set(causeHeader, codeOf(ErrOtherTerm))
		http.Error(w, ErrOtherTerm.Error(), http.StatusConflict)
	case call != nil:
		n.serveCall(w, r, call)
	default:
		n.serveStream(w, stream)
	}
}

// dial returns an authenticated connection, which is closed when the node stops.
func (n *Node) dial(ctx context.Context, addr string, forCalls bool) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	raw, err := n.network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	if forCalls {
		n.narrow(raw)
	}
	conn := n.own(raw)
	if n.creds == nil {
		return conn, nil
	}
	secure := tls.Client(&batched.Conn{Conn: conn}, n.creds.ClientTLS(n.creds.Identity()))
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return watchedConn{abruptTLS{secure}, n.creds.CloseIfWithdrawn(n.life, new(secure.ConnectionState()), conn)}, nil
}

// own makes conn close when the node stops.
func (n *Node) own(conn net.Conn) net.Conn {
	return ownedConn{conn, context.AfterFunc(n.life, func() { _ = conn.Close() })}
}

type ownedConn struct {
	net.Conn
	release func() bool
}

func (c ownedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// watchedConn ends if the other end's certificate is withdrawn.
type watchedConn struct {
	net.Conn
	stopWatching func()
}

func (c watchedConn) Close() error {
	c.stopWatching()
	return c.Conn.Close()
}

var uploadBuffers = sync.Pool{New: func() any { return new([bulkWindow]byte) }}

// ReadFrom sends an upload. net/http alone would make a system call, and wake the other end, for each 32 KiB.
func (c watchedConn) ReadFrom(r io.Reader) (int64, error) {
	buffer := uploadBuffers.Get().(*[bulkWindow]byte)
	defer uploadBuffers.Put(buffer)
	return io.CopyBuffer(c.Conn, r, buffer[:])
}

// abruptTLS closes without TLS's farewell, whose write can wait 5 s on a paused peer.
type abruptTLS struct{ *tls.Conn }

func (c abruptTLS) Close() error { return c.NetConn().Close() }

func (c abruptTLS) Write(b []byte) (n int, err error) {
	err = together(c, func() (err error) { n, err = c.Conn.Write(b); return err })
	return n, err
}

// dialURL removes the default port that net/http adds to a Mem address without one.
func (n *Node) dialURL(ctx context.Context, _, addr string) (net.Conn, error) {
	if host, simulated := n.network.(memHost); simulated && !host.knows(addr) {
		addr = strings.TrimSuffix(addr, ":80")
	}
	return n.dial(ctx, addr, true)
}
