package beat

import (
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// poller knows which connections can be read or written. Go's own would wake a thread for every packet.
type poller struct {
	all    int // an epoll set of every connection, which is looked at on the beat
	urgent int // one of those that cannot wait for it, which Go's poller watches
	file   *os.File

	mu     sync.Mutex
	conns  map[int32]*conn
	events [1024]unix.EpollEvent
}

// thePoller runs for the rest of the process's life. It has no beat while nothing comes.
var thePoller = sync.OnceValues(func() (*poller, error) {
	all, allErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	urgent, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err = errors.Join(allErr, err); err != nil {
		return nil, err
	}
	if err := errors.Join(unix.SetNonblock(urgent, true), watch(urgent, unix.EPOLL_CTL_ADD, all, unix.EPOLLIN|unix.EPOLLONESHOT)); err != nil {
		return nil, err
	}
	p := &poller{all: all, urgent: urgent, file: os.NewFile(uintptr(urgent), "epoll"), conns: map[int32]*conn{}}
	go p.run()
	return p, nil
})

func watch(set, op, fd int, events uint32) error {
	return unix.EpollCtl(set, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

func (p *poller) run() {
	file, _ := p.file.SyscallConn() // it is open
	for {
		var due bool
		run := new(Run)
		timeout := file.Read(func(uintptr) bool {
			var n int
			n, due = p.wake(p.urgent, run)
			return n > 0
		})
		if due || timeout != nil {
			var next time.Time
			if n, _ := p.wake(p.all, run); n > 0 {
				next = time.Now().Add(Period)
			} else { // the next bytes begin a beat
				_ = watch(p.urgent, unix.EPOLL_CTL_MOD, p.all, unix.EPOLLIN|unix.EPOLLONESHOT) // both are open
			}
			_ = p.file.SetReadDeadline(next)
		}
		run.Start()
	}
}

// wake adds to run those who wait for a set's ready connections. It returns the
// number of events, and whether one was for the set of all.
func (p *poller) wake(set int, run *Run) (total int, due bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n := len(p.events); n == len(p.events) && total <= len(p.conns); total += n {
		n, _ = unix.EpollWait(set, p.events[:], 0) // which no signal interrupts
		for _, e := range p.events[:max(n, 0)] {
			if c := p.conns[e.Fd]; c != nil {
				c.ready(run)
			}
			due = due || int(e.Fd) == p.all
		}
	}
	return total, due
}

func (p *poller) add(c *conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns[int32(c.fd)] = c
	return errors.Join(watch(p.all, unix.EPOLL_CTL_ADD, c.fd, unix.EPOLLIN), watch(p.urgent, unix.EPOLL_CTL_ADD, c.fd, unix.EPOLLONESHOT))
}

// remove closes a descriptor.
func (p *poller) remove(fd int) error {
	p.mu.Lock()
	delete(p.conns, int32(fd))
	p.mu.Unlock()
	return unix.Close(fd)
}
