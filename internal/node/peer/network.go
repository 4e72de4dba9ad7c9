package peer

import (
	"context"
	"net"
	"strings"
	"time"
)

// Network makes connections.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// TCP is the real network. An idle connection to a dead host fails in about 20 s.
var TCP Network = tcp{}

type tcp struct{}

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 3 * time.Second, Count: 3}

func (tcp) Listen(addr string) (net.Listener, error) {
	return (&net.ListenConfig{KeepAliveConfig: keepAlive}).Listen(context.Background(), "tcp", reachable(addr, net.ResolveTCPAddr))
}

// reachable returns where to listen for addr. Many systems map their own name to loopback
// in /etc/hosts, where no other host would reach it.
func reachable(addr string, resolve func(network, addr string) (*net.TCPAddr, error)) string {
	host, port, _ := net.SplitHostPort(addr)
	if net.ParseIP(host) == nil && !strings.Contains(strings.ToLower(host), "localhost") {
		if resolved, err := resolve("tcp", addr); err == nil && resolved.IP.IsLoopback() {
			return ":" + port
		}
	}
	return addr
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
