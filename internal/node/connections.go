package node

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tracefold/internal/base/beat"
	"tracefold/internal/base/memory"
)

var (
	openConnections = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "tracefold_connections", Help: "Open connections on the public listeners."})
	evictedConnections = promauto.NewCounter(prometheus.CounterOpts{
		Name: "tracefold_connections_evicted_total", Help: "Idle connections closed for lack of file descriptors or memory."})
)

// ListenOnBeat opens a public listener without TLS, for package beat to serve.
func (e Env) ListenOnBeat(addr string) (net.Listener, error) {
	ln, err := e.Network.Listen(addr)
	if err != nil {
		return nil, err
	}
	return e.limit(beat.Listener{Listener: ln}), nil
}

// limit makes ln a public listener. Together, those leave the node the memory
// and the file descriptors that it needs for its other work.
func (e Env) limit(ln net.Listener) net.Listener {
	if e.public == nil {
		return ln
	}
	return limitedListener{ln, e.public}
}

// publicConnections returns the set for all of a process's public listeners.
func publicConnections(budget *memory.Budget) *connections {
	const mostReserved = 4096
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // fails only for another resource
	all := int(min(files.Cur, 1<<30))
	return &connections{
		files: all - min(all/2, mostReserved), memory: budget.Open(memory.Connections),
		began: time.Now(), warn: rate.Sometimes{Interval: time.Minute}, open: map[*connection]bool{},
	}
}

// connectionBytes is what an idle connection holds, with TLS.
const connectionBytes = 32 << 10

// ConnectionAge returns how long a new connection may live. Its sender is then asked to dial again,
// so that a balancer can spread the load over nodes that have come since.
func ConnectionAge() time.Duration { return 3*time.Minute + rand.N(3*time.Minute) }

// connections is a bounded set. When it is full, an idle connection makes way for a new one:
// its client will dial again, whereas one that is left waiting gives up its data.
type connections struct {
	files  int // the most connections that there are descriptors for
	memory *memory.Account
	began  time.Time
	warn   rate.Sometimes

	mu   sync.Mutex
	open map[*connection]bool
}

// idleAfter is how long a connection must have been silent to be closed. An acknowledgement takes less.
const idleAfter = 250 * time.Millisecond

// add reports whether c got a place. If not, all are busy.
func (s *connections) add(c *connection) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if most := max(min(int64(s.files), s.memory.Allowed()/connectionBytes), 1); int64(len(s.open)) >= most {
		idle := s.idlest()
		if time.Since(s.began)-time.Duration(idle.active.Load()) < idleAfter {
			return false
		}
		delete(s.open, idle)
		idle.Conn.Close()
		evictedConnections.Inc()
		s.warn.Do(func() {
			slog.Warn("Closing idle connections; raise the limit on open files or memory_bytes, or add nodes", "most_connections", most, "by_open_files", s.files)
		})
	}
	c.touch()
	s.open[c] = true
	s.publish()
	return true
}

func (s *connections) publish() {
	openConnections.Set(float64(len(s.open)))
	s.memory.Set(int64(len(s.open)) * connectionBytes)
}

// idlest returns the connection that has been silent for longest, of some that are drawn at random. Once over a quarter
// have carried no request, they are a flood and not senders that have just arrived, so it is one of those.
func (s *connections) idlest() *connection {
	const draws = 64
	var drawn, unused []*connection
	for c := range s.open {
		if drawn = append(drawn, c); !c.used.Load() {
			unused = append(unused, c)
		}
		if len(drawn) == draws {
			break
		}
	}
	if 4*len(unused) > len(drawn) {
		drawn = unused
	}
	return slices.MinFunc(drawn, func(a, b *connection) int { return cmp.Compare(a.active.Load(), b.active.Load()) })
}

type limitedListener struct {
	net.Listener
	set *connections
}

func (l limitedListener) Accept() (net.Conn, error) {
	// Work in progress goes first. Otherwise the handshakes of a node's former senders, which all
	// come at once, would queue ahead of the copies that other nodes are waiting for.
	runtime.Gosched()
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: accepted, set: l.set}
	for deadline := time.Now().Add(4 * idleAfter); !l.set.add(c); time.Sleep(idleAfter / 25) {
		if time.Now().After(deadline) { // the listener may have been closed meanwhile
			accepted.Close()
			break
		}
	}
	return c, nil
}

type connection struct {
	net.Conn
	set    *connections
	active atomic.Int64 // when it last carried bytes, since set.began
	used   atomic.Bool  // a request has come on it
}

func (c *connection) touch() { c.active.Store(int64(time.Since(c.set.began))) }

func (c *connection) Read(p []byte) (int, error) {
	defer c.touch()
	return c.Conn.Read(p)
}

// NoteRequest is called by beat.NoteRequest.
func (c *connection) NoteRequest() { c.used.Store(true) }

func (c *connection) Write(p []byte) (int, error) {
	defer c.touch()
	return c.Conn.Write(p)
}

// NetConn returns the connection that was accepted.
func (c *connection) NetConn() net.Conn { return c.Conn }

// CloseWrite lets an HTTP server deliver an answer to a client that is still sending.
func (c *connection) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *connection) Close() error {
	c.set.mu.Lock()
	delete(c.set.open, c)
	c.set.publish()
	c.set.mu.Unlock()
	return c.Conn.Close()
}
