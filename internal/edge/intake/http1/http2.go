package http1

import (
	"context"
	"io"
	"math"
	"net"
	"time"

	"tracefold/internal/base/beat"
)

// handOver is a listener for the connections that turn out to speak HTTP/2, as some proxies' do.
type handOver struct {
	net.Listener // for its address
	server       *Server
	conns        chan net.Conn
	open         context.Context
	close        context.CancelFunc
}

func newHandOver(s *Server, ln net.Listener) *handOver {
	h := &handOver{Listener: ln, server: s, conns: make(chan net.Conn)}
	h.open, h.close = context.WithCancel(context.Background())
	return h
}

func (h *handOver) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.open.Done():
		return nil, net.ErrClosed
	}
}

func (h *handOver) Close() error {
	h.close()
	return nil
}

// Rejected is for a client that turns out to speak another protocol over HTTP/2.
func (h *handOver) Rejected(from string, err error) {
	if h.server.Rejected != nil {
		h.server.Rejected(from, "", err)
	}
}

// take reports whether c has another owner now.
func (h *handOver) take(c *conn) bool {
	beat.Attach(c.socket, nil, nil)
	_ = c.socket.SetDeadline(time.Time{}) // if it is closed, reading fails too
	conn := c.wire
	if c.TLS == nil {
		c.limit.N = math.MaxInt64
		conn = peeked{c.socket, c.in}
	}
	select {
	case h.conns <- conn:
		return true
	case <-h.open.Done():
		return false
	}
}

// speaksHTTP2 goes by the handshake, or without TLS by the first bytes.
func (c *conn) speaksHTTP2() bool {
	if c.TLS != nil {
		return c.state.NegotiatedProtocol == "h2"
	}
	return c.firstBytes() == "PRI *"
}

// peeked is a connection whose first bytes are in a buffer.
type peeked struct {
	net.Conn
	in io.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.in.Read(b) }

func (p peeked) NetConn() net.Conn { return p.Conn }
