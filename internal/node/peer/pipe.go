package peer

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// pipeBuffer is how much a writer may be ahead of its reader.
const pipeBuffer = 256 << 10

// flow is one direction of a pipe.
type flow struct {
	mu                          sync.Mutex
	buf                         bytes.Buffer
	readClosed, writeClosed     bool
	readDeadline, writeDeadline time.Time
	changed                     chan struct{} // nil unless somebody waits
}

func (f *flow) notify() {
	if f.changed != nil {
		close(f.changed)
		f.changed = nil
	}
}

func (f *flow) update(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
	f.notify()
}

// wait releases the lock until the flow changes, also closes or the deadline passes.
func (f *flow) wait(deadline time.Time, also <-chan struct{}) {
	if f.changed == nil {
		f.changed = make(chan struct{})
	}
	changed := f.changed
	f.mu.Unlock()
	defer f.mu.Lock()
	var timeout <-chan time.Time
	if !deadline.IsZero() {
		timeout = time.After(max(time.Until(deadline), 1)) // see clock.Sleep
	}
	select {
	case <-changed:
	case <-also:
	case <-timeout:
	}
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// pipe is one end of a connection in memory. Unlike net.Pipe it buffers, as a socket does.
type pipe struct {
	in, out       *flow
	local, remote address
	blocked       func() <-chan struct{} // not nil while nothing can arrive
}

func newPipe(from, to string) (near, far *pipe) {
	a, b := &flow{}, &flow{}
	open := func() <-chan struct{} { return nil }
	return &pipe{in: a, out: b, local: address(from), remote: address(to), blocked: open},
		&pipe{in: b, out: a, local: address(to), remote: address(from), blocked: open}
}

func (p *pipe) Read(b []byte) (int, error) {
	f := p.in
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		blocked := p.blocked()
		switch {
		case f.readClosed:
			return 0, net.ErrClosed
		case passed(f.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case blocked == nil && f.buf.Len() > 0:
			f.notify()
			return f.buf.Read(b)
		case blocked == nil && f.writeClosed:
			return 0, io.EOF
		}
		f.wait(f.readDeadline, blocked)
	}
}

func (p *pipe) Write(b []byte) (n int, err error) {
	f := p.out
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		switch {
		case f.writeClosed:
			return n, net.ErrClosed
		case f.readClosed:
			return n, syscall.EPIPE
		case passed(f.writeDeadline):
			return n, os.ErrDeadlineExceeded
		}
		if room := min(len(b)-n, pipeBuffer-f.buf.Len()); room > 0 {
			f.buf.Write(b[n : n+room])
			n += room
			f.notify()
		}
		if n == len(b) {
			return n, nil
		}
		f.wait(f.writeDeadline, nil)
	}
}

func (p *pipe) Close() error {
	p.in.update(func() { p.in.readClosed = true })
	p.out.update(func() { p.out.writeClosed = true })
	return nil
}

func (p *pipe) SetDeadline(t time.Time) error {
	_ = p.SetReadDeadline(t)
	return p.SetWriteDeadline(t)
}

func (p *pipe) SetReadDeadline(t time.Time) error {
	p.in.update(func() { p.in.readDeadline = t })
	return nil
}

func (p *pipe) SetWriteDeadline(t time.Time) error {
	p.out.update(func() { p.out.writeDeadline = t })
	return nil
}

func (p *pipe) LocalAddr() net.Addr  { return p.local }
func (p *pipe) RemoteAddr() net.Addr { return p.remote }
