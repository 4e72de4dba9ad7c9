package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/tcp"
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

// session is the shipper's connections to one center node. When its context ends
// they are all closed, and what they have not sent is discarded.
type session struct {
	*term
	addr string
	tip  string // the hash of the center's last entry when the session began
	ctx  context.Context
	end  context.CancelCauseFunc

	named   bool        // its target named a node from the start
	probing atomic.Bool // it is one of a search's many tries; see probeDials
	// The first exchange tells which node answers. begun is set as it begins, and introduced is closed as it ends.
	begun      atomic.Bool
	introduced chan struct{}

	slots    chan struct{} // one for each further chunk that may be in flight
	refusals refusals
	isBusy   atomic.Bool // the center node said so when it was last asked
	advised  atomic.Bool // its last heartbeat's reply sent the region elsewhere
	// paused is since when no model has needed the link, or nil.
	paused atomic.Pointer[time.Time]
	// sentEarly is when a part of an uncommitted model last needed it, or nil.
	sentEarly atomic.Pointer[time.Time]

	mu        sync.Mutex
	node      string   // that it is bound to; empty until one has said its name
	relays    []string // the nodes that have relayed its connections
	idle      []*conn  // the most recently used last
	width     int      // the number of slots
	lastReply time.Time
}

type conn struct {
	tls     *tls.Conn
	raw     net.Conn
	close   func()
	used    time.Time
	resends int
}

func (t *term) newSession(ctx context.Context, to target) *session {
	s := &session{
		term: t, addr: to.addr, node: to.node, named: to.node != "", introduced: make(chan struct{}),
		slots: make(chan struct{}, t.maxWidth), width: min(4, t.maxWidth),
	}
	s.refusals.runs = map[string]refusalRun{}
	s.ctx, s.end = context.WithCancelCause(ctx)
	for range s.width {
		s.slots <- struct{}{}
	}
	return s
}

// target returns the session's address and node.
func (s *session) target() target {
	s.mu.Lock()
	defer s.mu.Unlock()
	return target{s.addr, s.node}
}

// mayBeRelayed reports whether a new connection may arrive at another node than the session's.
func (s *session) mayBeRelayed() bool { return s.named || s.centers.mayBeShared(s.addr) }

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
	if !s.begun.Swap(true) {
		defer close(s.introduced)
	} else if !s.named && s.centers.mayBeShared(s.addr) { // a second connection must name the node that the first has found
		<-s.introduced
	}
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
	if err == nil {
		err = s.heed(reply.name)
	}
	if err != nil {
		s.end(err)
		return nil, 0, context.Cause(s.ctx)
	}
	used = wireBytes(max(len(req), len(reply.name)+len(reply.body)+frameBytes))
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

// connection returns an idle connection, or else a new one.
func (s *session) connection() (*conn, error) {
	if c := s.takeIdle(); c != nil {
		return c, nil
	}
	return s.dial()
}

// takeIdle returns an idle connection, or nil. They take turns, so that heartbeats keep a dozen of them in use between two windows.
func (s *session) takeIdle() *conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.idle) > 0 && time.Since(s.idle[0].used) > idleLimit {
		s.idle[0].close()
		s.idle = s.idle[1:]
	}
	if len(s.idle) == 0 {
		return nil
	}
	c := s.idle[0]
	s.idle = s.idle[1:]
	return c
}

// silence is how long ago the center last answered anything.
func (s *session) silence() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.lastReply)
}
