package peer

import (
	"context"
	"net"
	"sync"
	"syscall"
)

// Mem is a network in memory, for tests and testing/synctest. Like TCP, it holds
// bytes back while a path is cut, and delivers them when it heals.
type Mem struct {
	mu        sync.Mutex
	listeners map[string]*Queue
	hosts     map[string]string // by listening address
	cuts      map[route]bool
	isolated  map[string]bool
	changed   chan struct{} // closed and replaced at each cut or heal
}

type route struct{ from, to string }

// NewMem returns a network without faults.
func NewMem() *Mem {
	return &Mem{listeners: map[string]*Queue{}, hosts: map[string]string{}, cuts: map[route]bool{},
		isolated: map[string]bool{}, changed: make(chan struct{})}
}

// Host returns the network as one machine sees it. Addresses are any strings;
// faults name hosts.
func (m *Mem) Host(name string) Network { return memHost{m, name} }

// Cut stops what the host from sends to the host to.
func (m *Mem) Cut(from, to string) { m.change(func() { m.cuts[route{from, to}] = true }) }

// Isolate cuts a host off from all others, both ways. To them it looks paused.
func (m *Mem) Isolate(host string) { m.change(func() { m.isolated[host] = true }) }

// Heal ends the faults that concern the given hosts, or all faults if none is given.
func (m *Mem) Heal(hosts ...string) {
	m.change(func() {
		if len(hosts) == 0 {
			clear(m.cuts)
			clear(m.isolated)
		}
		for _, host := range hosts {
			delete(m.isolated, host)
			for r := range m.cuts {
				if r.from == host || r.to == host {
					delete(m.cuts, r)
				}
			}
		}
	})
}

func (m *Mem) change(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
	close(m.changed)
	m.changed = make(chan struct{})
}

// blocked returns nil if r is open, or else a channel that closes when that may
// have changed.
func (m *Mem) blocked(r route) <-chan struct{} {
	m.mu.Lock()
	defer m.mu.Unlock()
	if r.from != r.to && (m.cuts[r] || m.isolated[r.from] || m.isolated[r.to]) {
		return m.changed
	}
	return nil
}

type memHost struct {
	*Mem
	name string
}

func (h memHost) Listen(addr string) (net.Listener, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if old := h.listeners[addr]; old != nil && old.ctx.Err() == nil {
		return nil, &net.OpError{Op: "listen", Net: "memory", Addr: address(addr), Err: syscall.EADDRINUSE}
	}
	h.listeners[addr], h.hosts[addr] = NewQueue(addr), h.name
	return h.listeners[addr], nil
}

func (h memHost) Dial(ctx context.Context, addr string) (net.Conn, error) {
	h.mu.Lock()
	out, back := route{h.name, h.hosts[addr]}, route{h.hosts[addr], h.name}
	h.mu.Unlock()
	for _, r := range []route{out, back} {
		for wait := h.blocked(r); wait != nil; wait = h.blocked(r) {
			select {
			case <-wait:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	h.mu.Lock()
	listener := h.listeners[addr]
	h.mu.Unlock()
	near, far := newPipe(h.name, addr)
	near.blocked = func() <-chan struct{} { return h.blocked(back) }
	far.blocked = func() <-chan struct{} { return h.blocked(out) }
	if listener == nil || listener.Offer(ctx, far) != nil {
		return nil, &net.OpError{Op: "dial", Net: "memory", Addr: address(addr), Err: syscall.ECONNREFUSED}
	}
	return near, nil
}

func (m *Mem) knows(addr string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.listeners[addr] != nil
}
