package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"tracefold/internal/base/clock"
)

// HandleStream serves DialStream at path. The connection is closed when fn returns
// or the node stops; the latter also ends fn's context.
func (n *Node) HandleStream(path string, fn func(context.Context, net.Conn)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.streams[path] = fn
}

// mountWithin is how long a stream waits for its handler. Others learn that a node has joined just before it adds those.
const mountWithin = 2 * time.Second

// awaitStream returns the handler for a path, or nil if none is added in time.
func (n *Node) awaitStream(ctx context.Context, path string) (handler func(context.Context, net.Conn)) {
	ctx, cancel := context.WithTimeout(ctx, mountWithin)
	defer cancel()
	for handler == nil && clock.Sleep(ctx, mountWithin/100) {
		_, handler = n.handlers(path)
	}
	return handler
}

// DialStream opens a connection of its own to a handler. ctx bounds only the opening.
// Close never waits for the other node.
func (n *Node) DialStream(ctx context.Context, addr, path string) (net.Conn, error) {
	if _, handler := n.handlers(path); handler != nil && n.isSelf(addr, path) {
		near, far := newPipe(addr, addr)
		go n.runStream(far, handler)
		return near, nil
	}
	conn, err := n.dial(ctx, addr, false)
	if err != nil {
		return nil, fmt.Errorf("%s%s: %w", addr, path, err)
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	stream, err := n.upgrade(ctx, conn, addr, path)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("%s%s: %w", addr, path, err)
	}
	return stream, nil
}

func (n *Node) upgrade(ctx context.Context, conn net.Conn, addr, path string) (net.Conn, error) {
	req, err := n.newRequest(ctx, addr, path, nil)
	if err != nil {
		return nil, err
	}
	if err := req.Write(conn); err != nil {
		return nil, err
	}
	r := bufio.NewReader(conn)
	resp, err := http.ReadResponse(r, req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusSwitchingProtocols {
		return nil, readError(resp)
	}
	return bufferedConn{conn, r}, nil
}

// bufferedConn keeps the bytes that were read together with the HTTP answer.
type bufferedConn struct {
	net.Conn
	r *bufio.Reader
}

func (c bufferedConn) Read(b []byte) (int, error) { return c.r.Read(b) }

func (n *Node) serveStream(w http.ResponseWriter, handler func(context.Context, net.Conn)) {
	// The caller sends nothing before our answer, so nothing is buffered.
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	if secure, ok := conn.(*tls.Conn); ok {
		conn = abruptTLS{secure}
		defer n.creds.CloseIfWithdrawn(n.life, new(secure.ConnectionState()), conn)()
	}
	_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
	if errors.Join(err, conn.SetDeadline(time.Time{})) != nil {
		_ = conn.Close()
		return
	}
	n.runStream(conn, handler)
}

func (n *Node) runStream(conn net.Conn, handler func(context.Context, net.Conn)) {
	conn = n.own(conn)
	defer conn.Close()
	handler(n.life, conn)
}
