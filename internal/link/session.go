package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/tcp"
	"tracefold/internal/node/pki"
)

const (
	// idleLimit is how long the shipper keeps a connection that it does not use.
	// A NAT may forget one after 30 s, and keep-alives could not be counted in the rate.
	idleLimit = 25 * time.Second
	// centerIdleLimit is how long the center keeps it. The next frame must have arrived by then too.
	centerIdleLimit = idleLimit + 2*maxPatience
	// callLimit is how long the center may work on one message.
	callLimit = time.Minute
)

var errWithdrawn = errors.New("the center node's certificate has been withdrawn")

// session is the shipper's connections to one center. When its context ends
// they are all closed, and what they have not sent is discarded.
type session struct {
	*term
	addr string
	tip  string // the hash of the center's last entry when the session began
	ctx  context.Context
	end  context.CancelCauseFunc

	slots    chan struct{} // one for each further chunk that may be in flight
	refusals refusals
	isBusy   atomic.Bool // the center node said so when it was last asked
	advised  atomic.Bool // its last heartbeat's reply sent the region elsewhere
	// paused is since when no model has needed the link, or nil.
	paused atomic.Pointer[time.Time]
	// sentEarly is when a part of an uncommitted model last needed it, or nil.
	sentEarly atomic.Pointer[time.Time]

	mu        sync.Mutex
	idle      []*conn // the most recently used last
	width     int     // the number of slots
	lastReply time.Time
}

type conn struct {
	tls     *tls.Conn
	raw     net.Conn
	close   func()
	used    time.Time
	resends int
}

func (t *term) newSession(ctx context.Context, addr string) *session {
	s := &session{term: t, addr: addr, slots: make(chan struct{}, t.maxWidth), width: min(4, t.maxWidth)}
	s.refusals.runs = map[string]refusalRun{}
	s.ctx, s.end = context.WithCancelCause(ctx)
	for range s.width {
		s.slots <- struct{}{}
	}
	return s
}

// exchange sends a request when the pacer allows, and returns the result.
// reserve is the largest reply expected.
func (s *session) exchange(req frame, reserve int, limit time.Duration) ([]byte, error) {
	b := req.encode()
	cost := wireBytes(max(len(b), reserve))
	if err := s.pacer.take(s.ctx, cost); err != nil {
		return nil, err
	}
	body, _, err := s.send(b, cost, limit)
	return body, err
}

// send is exchange for an encoded request whose cost has been taken. It also
// returns how long the reply took. A broken connection ends the session.
func (s *session) send(req []byte, cost int, limit time.Duration) ([]byte, time.Duration, error) {
	used := cost
	defer func() { s.pacer.settle(cost, used) }()
	c, err := s.connection()
	if err == nil {
		err = s.awaitLease(s.ctx)
	}
	if err == nil && s.creds.Withdrawn(new(c.tls.ConnectionState())) {
		err = errWithdrawn
	}
	began := time.Now()
	var reply frame
	if err == nil {
		reply, err = c.roundTrip(req, began.Add(limit))
		s.chargeResends(c, reply)
	}
	if err != nil {
		s.end(err)
		return nil, 0, context.Cause(s.ctx)
	}
	used = wireBytes(max(len(req), len(reply.body)+frameBytes))
	s.mu.Lock()
	c.used, s.lastReply = time.Now(), time.Now()
	s.idle = append(s.idle, c)
	s.mu.Unlock()
	body, err := reply.result()
	if err == nil {
		s.lastAnswer.Store(new(time.Now()))
	}
	return body, time.Since(began), err
}

func (c *conn) roundTrip(req []byte, deadline time.Time) (frame, error) {
	if err := c.tls.SetDeadline(deadline); err != nil {
		return frame{}, err
	}
	if _, err := c.tls.Write(req); err != nil {
		return frame{}, err
	}
	return readFrame(c.tls)
}

// chargeResends counts the packets that either end has sent again.
func (s *session) chargeResends(c *conn, reply frame) {
	packets := max(tcp.Retransmitted(c.raw)-c.resends, 0)
	if c.resends += packets; reply.kind == kindOK {
		packets += int(min(reply.n, mostResends))
	}
	if packets > 0 {
		s.pacer.settle(0, packets*(packetPayload+packetHeaders))
	}
}

// connection returns an idle connection, or else a new one. They take turns, so that
// heartbeats keep a dozen of them in use between two windows.
func (s *session) connection() (*conn, error) {
	s.mu.Lock()
	for len(s.idle) > 0 && time.Since(s.idle[0].used) > idleLimit {
		s.idle[0].close()
		s.idle = s.idle[1:]
	}
	if len(s.idle) > 0 {
		c := s.idle[0]
		s.idle = s.idle[1:]
		s.mu.Unlock()
		return c, nil
	}
	s.mu.Unlock()
	return s.dial()
}

func (s *session) dial() (*conn, error) {
	if err := s.pacer.take(s.ctx, handshakeBytes); err != nil {
		return nil, err
	}
	counted := new(countingConn)
	defer func() {
		used := wireBytes(max(counted.read, counted.written)) + 4*packetHeaders // SYN, RST and their replies
		s.pacer.settle(handshakeBytes, used)
	}()
	if err := s.awaitLease(s.ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.chunkLimit())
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
	c := &conn{tls: tls.Client(counted, s.creds.ClientTLS(pki.Identity{Role: pki.Center})), raw: raw}
	stop := context.AfterFunc(s.ctx, func() { raw.Close() })
	c.close = func() { stop(); raw.Close() }
	if err := c.tls.HandshakeContext(ctx); err != nil {
		c.close()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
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

// silence is how long ago the center last answered anything.
func (s *session) silence() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.lastReply)
}
