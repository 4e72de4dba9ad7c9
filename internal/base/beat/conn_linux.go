package beat

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// readSize is the most that one system call reads.
const readSize = 256 << 10

var buffers = sync.Pool{New: func() any { return new([readSize]byte) }}

// conn is a TCP connection that the poller watches in place of Go's.
type conn struct {
	poller        *poller
	local, remote net.Addr

	// For the one who reads.
	task    *Task
	between func() bool
	buffer  *[readSize]byte
	in      []byte // read, and not yet returned

	writing sync.Mutex // keeps each Write whole

	mu             sync.Mutex
	fd             int  // negative once it is closed
	drained        bool // the last read emptied the socket, and the poller has seen nothing since
	reader, writer waiter
	hungUpAt       time.Time
}

// waiter is one direction of a connection.
type waiter struct {
	task     *Task  // while it waits
	events   uint32 // that cannot wait for the beat
	deadline time.Time
	timer    *time.Timer
}

func adopt(tcp *net.TCPConn) (net.Conn, error) {
	defer tcp.Close()
	p, err := thePoller()
	if err != nil {
		return nil, err
	}
	c := &conn{poller: p, local: tcp.LocalAddr(), remote: tcp.RemoteAddr()}
	raw, _ := tcp.SyscallConn() // it is open
	if _ = raw.Control(func(fd uintptr) { c.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err == nil {
		if err = p.add(c); err != nil {
			c.Close()
		}
	}
	if err != nil {
		return nil, c.fail("accept", err)
	}
	return c, nil
}

func (c *conn) attach(t *Task, between func() bool) { c.task, c.between = t, between }

func (c *conn) fail(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

// transfer reads or writes once, unless the connection is closed or w's deadline has passed. It never waits.
func (c *conn) transfer(w *waiter, call func(int, []byte) (int, error), b []byte) (int, error) {
	if err := c.ended(w); err != nil {
		return 0, err
	}
	n, err := call(c.fd, b)
	return max(n, 0), err
}

func (c *conn) ended(w *waiter) error {
	switch {
	case c.fd < 0:
		return net.ErrClosed
	case !w.deadline.IsZero() && time.Until(w.deadline) <= 0:
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *conn) Read(b []byte) (int, error) {
	if len(c.in) == 0 {
		if err := c.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(b, c.in)
	if c.in = c.in[n:]; len(c.in) == 0 {
		buffers.Put(c.buffer)
		c.in, c.buffer = nil, nil
	}
	return n, nil
}

func (c *conn) fill() error {
	events := uint32(unix.EPOLLIN)
	if c.between != nil && c.between() {
		events = 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		for c.drained && c.ended(&c.reader) == nil {
			c.wait(&c.reader, c.task, events)
		}
		buffer := buffers.Get().(*[readSize]byte)
		n, err := c.transfer(&c.reader, syscall.Read, buffer[:])
		if c.drained = n < readSize; n > 0 {
			c.buffer, c.in = buffer, buffer[:n]
			return nil
		}
		if buffers.Put(buffer); err == nil {
			return io.EOF
		} else if !errors.Is(err, unix.EAGAIN) {
			return c.fail("read", err)
		}
	}
}

func (c *conn) Write(b []byte) (sent int, _ error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for sent < len(b) {
		n, err := c.transfer(&c.writer, syscall.Write, b[sent:])
		if sent += n; errors.Is(err, unix.EAGAIN) {
			c.wait(&c.writer, nil, unix.EPOLLOUT)
		} else if err != nil {
			return sent, c.fail("write", err)
		}
	}
	return sent, nil
}

// wait lets go of the lock until w may have something to do. t is nil for a goroutine.
func (c *conn) wait(w *waiter, t *Task, events uint32) {
	if t == nil {
		t = standIn()
	}
	if w.task, w.events = t, events; events != 0 {
		_ = watch(c.poller.urgent, unix.EPOLL_CTL_MOD, c.fd, c.reader.events|c.writer.events|unix.EPOLLONESHOT) // it is in the set
	}
	c.arm(w)
	c.mu.Unlock()
	t.Park()
	c.mu.Lock()
	if w.task, w.events = nil, 0; w.timer != nil {
		w.timer.Stop()
	}
}

// arm has w woken at its deadline, if it waits.
func (c *conn) arm(w *waiter) {
	switch {
	case w.task == nil || w.deadline.IsZero():
	case w.timer != nil:
		w.timer.Reset(time.Until(w.deadline))
	default:
		w.timer = time.AfterFunc(time.Until(w.deadline), c.alert)
	}
}

// ready adds those who wait to run, so that they look again.
func (c *conn) ready(run *Run) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drained = false
	for _, t := range [...]*Task{c.reader.task, c.writer.task} {
		if t != nil {
			run.Wake(t)
		}
	}
}

func (c *conn) noteHangUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hungUpAt.IsZero() {
		c.hungUpAt = time.Now()
	}
}

func (c *conn) hungUp() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.hungUpAt
}

func (c *conn) alert() {
	run := new(Run)
	c.ready(run)
	run.Start()
}

func (c *conn) Close() error {
	c.mu.Lock()
	fd := c.fd
	c.fd = -1
	c.mu.Unlock()
	if fd < 0 {
		return c.fail("close", net.ErrClosed)
	}
	c.alert()
	return c.poller.remove(fd)
}

// CloseWrite is that of a *net.TCPConn.
func (c *conn) CloseWrite() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return unix.Shutdown(c.fd, unix.SHUT_WR)
}

func (c *conn) setDeadline(w *waiter, t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	w.deadline = t
	c.arm(w)
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error  { return c.setDeadline(&c.reader, t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.setDeadline(&c.writer, t) }
func (c *conn) SetDeadline(t time.Time) error {
	return cmp.Or(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}
func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }
