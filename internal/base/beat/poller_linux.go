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
	next   *Run
	tuner  Tuner

	mu     sync.Mutex
	conns  map[int32]*conn
	events [1024]unix.EpollEvent
}

// thePoller runs for the rest of the process's life.
var thePoller = sync.OnceValues(func() (*poller, error) {
	all, allErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	urgent, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err = errors.Join(allErr, err); err != nil {
		return nil, err
	}
	if err := errors.Join(unix.SetNonblock(urgent, true), watch(urgent, unix.EPOLL_CTL_ADD, all, unix.EPOLLONESHOT)); err != nil {
		return nil, err
	}
	p := &poller{all: all, urgent: urgent, file: os.NewFile(uintptr(urgent), "epoll"), conns: map[int32]*conn{}}
	go p.run()
	return p, nil
})

func watch(set, op, fd int, events uint32) error {
	return unix.EpollCtl(set, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// run has no beat while nothing comes. The next bytes then begin one at once.
func (p *poller) run() {
	for {
		_ = watch(p.urgent, unix.EPOLL_CTL_MOD, p.all, unix.EPOLLIN|unix.EPOLLONESHOT) // both are open
		_ = p.file.SetReadDeadline(time.Time{})
		p.next = new(Run)
		p.awaitUrgent()
		p.wake(p.all)
		p.next.Start()
		for busy := true; busy; {
			busy = p.beat()
		}
	}
}

// beat makes one run of all that comes in a period, and reports whether anything did.
func (p *poller) beat() bool {
	p.next = p.tuner.Begin()
	c, events, last := p.next.cycle, 0, 0
	for _, before := range [...]time.Duration{c.scale(early), 0} {
		_ = p.file.SetReadDeadline(c.began.Add(c.period - before))
		for ; p.awaitUrgent(); events++ {
			p.next.start(true)
		}
		last = p.wake(p.all)
		events += last
		p.next.start(before > 0)
	}
	p.tuner.End(last > 0)
	return events > 0
}

// awaitUrgent returns false at the file's deadline.
func (p *poller) awaitUrgent() bool {
	file, _ := p.file.SyscallConn() // it is open
	return file.Read(func(uintptr) bool { return p.wake(p.urgent) > 0 }) == nil
}

// wake adds to the next run those who wait for a set's ready connections, and returns the number of events.
func (p *poller) wake(set int) (total int) {
	p.next = p.next.orNew()
	p.mu.Lock()
	defer p.mu.Unlock()
	for n := len(p.events); n == len(p.events) && total <= len(p.conns); total += n {
		n, _ = unix.EpollWait(set, p.events[:], 0) // which no signal interrupts
		for _, e := range p.events[:max(n, 0)] {
			if c := p.conns[e.Fd]; c != nil {
				if e.Events&unix.EPOLLRDHUP != 0 {
					c.noteHangUp()
				}
				c.ready(p.next)
			}
		}
	}
	return total
}

func (p *poller) add(c *conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns[int32(c.fd)] = c
	return errors.Join(watch(p.all, unix.EPOLL_CTL_ADD, c.fd, unix.EPOLLIN|unix.EPOLLRDHUP), watch(p.urgent, unix.EPOLL_CTL_ADD, c.fd, unix.EPOLLONESHOT))
}

// remove closes a descriptor.
func (p *poller) remove(fd int) error {
	p.mu.Lock()
	delete(p.conns, int32(fd))
	p.mu.Unlock()
	return unix.Close(fd)
}
