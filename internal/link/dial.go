package link

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"tracefold/internal/base/tcp"
	"tracefold/internal/node/pki"
)

const (
	// mostDials is how many connections are tried to get one through a shared address.
	// If a third of them fail, all do once in half a million times.
	mostDials = 12
	// A search's probes come one after another anyway, so each tries only probeDials, at once.
	// With one, a balancer that picks nodes in turn could give every probe to the same dead node.
	probeDials = 2
)

// dial makes a connection to the session's node.
//
// A balancer may go on giving connections to a node that is dead or paused, and that says nothing of the session's own node.
// So through an address that may be shared, another try begins when one has failed or takes unusually long,
// unless a connection has become idle meanwhile. The first to succeed is used.
func (s *session) dial() (*conn, error) {
	if !s.mayBeRelayed() {
		return s.dialOnce(s.ctx, func() {})
	}
	type outcome struct {
		conn *conn
		err  error
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	outcomes, overdue := make(chan outcome), make(chan struct{}, mostDials)
	try := func() {
		var late *time.Timer
		c, err := s.dialOnce(ctx, func() {
			late = time.AfterFunc(max(s.probeEvery(), 2*time.Duration(s.dialTook.Load())), func() { overdue <- struct{}{} })
		})
		if late != nil {
			late.Stop()
		}
		select {
		case outcomes <- outcome{c, err}:
		case <-ctx.Done():
			if err == nil {
				c.close()
			}
		}
	}
	most, due := mostDials, 1
	if s.probing.Load() {
		most, due = probeDials, probeDials
	}
	for begun, failed := 0, 0; ; due++ {
		for ; begun < min(due, most); begun++ {
			go try()
		}
		select {
		case o := <-outcomes:
			if failed++; o.err == nil || failed == most {
				return o.conn, o.err
			}
		case <-overdue:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if c := s.takeIdle(); c != nil {
			return c, nil
		}
	}
}

// dialOnce makes one connection, which lasts as long as the session. ctx bounds only the making.
// It calls dialing once it no longer waits for the pacer.
func (s *session) dialOnce(ctx context.Context, dialing func()) (*conn, error) {
	if err := s.pacer.take(ctx, handshakeBytes); err != nil {
		return nil, err
	}
	counted := new(countingConn)
	defer func() {
		used := wireBytes(max(counted.read, counted.written)) + 4*packetHeaders // SYN, RST and their replies
		s.pacer.settle(handshakeBytes, used)
	}()
	if err := s.awaitLease(ctx); err != nil {
		return nil, err
	}
	began := time.Now()
	dialing()
	ctx, cancel := context.WithTimeout(ctx, s.chunkLimit())
	defer cancel()
	raw, err := s.network.Dial(ctx, s.addr)
	if err != nil {
		return nil, err
	}
	if tcp, ok := raw.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // or the kernel would go on sending after a close, unpaced
		_ = tcp.SetKeepAlive(false)
	}
	tcp.LimitStall(raw, 3*period/2) // by then another node may be the shipper
	counted.Conn = raw
	config := s.creds.ClientTLS(pki.Identity{Role: pki.Center})
	config.NextProtos = []string{nodeProtocol + s.target().node}
	c := &conn{tls: tls.Client(counted, config), raw: raw}
	stop := context.AfterFunc(s.ctx, func() { raw.Close() })
	c.close = func() { stop(); raw.Close() }
	if err := c.tls.HandshakeContext(ctx); err != nil {
		c.close()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	s.dialTook.Store(int64(time.Since(began)))
	return c, nil
}

// countingConn is used by one goroutine at a time.
type countingConn struct {
	net.Conn
	read, written int
}

func (c *countingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.read += n
	return n, err
}

func (c *countingConn) Write(b []byte) (int, error) {
	c.written += len(b)
	return c.Conn.Write(b)
}
