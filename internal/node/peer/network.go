package peer

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Network makes connections.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// TCP is the real network. An idle connection to a dead host fails in about 20 s.
var TCP Network = tcp{}

// TCPOn is TCP for a node that has been told where to listen. See ListenAddr.
func TCPOn(ip string) Network { return tcp{ip} }

type tcp struct{ listenIP string }

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 3 * time.Second, Count: 3}

func (t tcp) Listen(addr string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAliveConfig: keepAlive}).Listen(context.Background(), "tcp", ListenAddr(addr, t.listenIP))
}

// ListenAddr returns where to open the port that others reach as addr. That is addr itself, unless
// its host is a name and the operator gave an ip, because the name means something else on this machine.
// The name localhost always stays, since a port there may be open without TLS or a token.
func ListenAddr(addr, ip string) string {
	host, port, _ := net.SplitHostPort(addr)
	if ip == "" || !IsName(host) {
		return addr
	}
	return net.JoinHostPort(ip, port)
}

// IsName reports whether host is a name other than localhost, and not an IP address or empty.
func IsName(host string) bool {
	_, err := netip.ParseAddr(host)
	return err != nil && host != "" && host != "localhost"
}

func (tcp) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{KeepAliveConfig: keepAlive}).DialContext(ctx, "tcp", addr)
}

// Queue is a net.Listener whose connections are handed to it.
type Queue struct {
	addr  address
	conns chan net.Conn
	ctx   context.Context
	close context.CancelFunc
}

// NewQueue returns a queue that claims to listen on addr.
func NewQueue(addr string) *Queue {
	ctx, cancel := context.WithCancel(context.Background())
	return &Queue{address(addr), make(chan net.Conn), ctx, cancel}
}

// Offer waits until conn is accepted.
func (q *Queue) Offer(ctx context.Context, conn net.Conn) error {
	select {
	case q.conns <- conn:
		return nil
	case <-q.ctx.Done():
		return net.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Accept implements net.Listener.
func (q *Queue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (q *Queue) Close() error { q.close(); return nil }

// Addr implements net.Listener.
func (q *Queue) Addr() net.Addr { return q.addr }

type address string

func (address) Network() string  { return "memory" }
func (a address) String() string { return string(a) }
