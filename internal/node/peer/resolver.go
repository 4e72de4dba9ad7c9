package peer

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// retrySilent is how long a name server that did not answer is passed over.
const retrySilent = 30 * time.Second

var errSilent = errors.New("this name server was silent just now")

// nameServers remembers which name servers answer. The system's resolver asks the first
// one every time, and waits 5 s if that is silent, which is longer than etcd waits to connect.
type nameServers struct {
	mu       sync.Mutex
	answered string               // the last to answer, unless it has been silent since
	silent   map[string]time.Time // when each was last tried
}

// NewResolver returns a resolver that passes over a silent name server while another answers.
func NewResolver() *net.Resolver {
	return &net.Resolver{Dial: (&nameServers{silent: map[string]time.Time{}}).dial}
}

func (s *nameServers) dial(ctx context.Context, network, server string) (net.Conn, error) {
	if !s.worthAsking(server) {
		return nil, errSilent
	}
	if network == "udp" { // a look-up that its caller has given up still finds out which server answers
		ctx = context.WithoutCancel(ctx)
	}
	conn, err := new(net.Dialer).DialContext(ctx, network, server)
	if udp, ok := conn.(*net.UDPConn); ok {
		return query{udp, s, server}, nil
	}
	return conn, err
}

func (s *nameServers) worthAsking(server string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	tried, silent := s.silent[server]
	if !silent || s.answered == "" {
		return true
	}
	if time.Since(tried) < retrySilent {
		return false
	}
	s.silent[server] = time.Now() // so that only one query waits for it
	return true
}

// query is the connection of one question to a name server.
type query struct {
	*net.UDPConn
	servers *nameServers
	server  string
}

func (q query) Read(b []byte) (int, error) {
	n, err := q.UDPConn.Read(b)
	s := q.servers
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.answered = q.server
		delete(s.silent, q.server)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		if s.silent[q.server] = time.Now(); s.answered == q.server {
			s.answered = ""
		}
	}
	return n, err
}
