package beat

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
)

// Listener accepts connections that a task can read on the beat. That takes TCP on Linux: others are as they were.
// Their reads are buffered, and they hold no buffer while they are idle.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return adopt(tcp)
	}
	return conn, err
}

// Attach says that only t reads conn from now on, and parks when it must wait. If between says that it is between two
// messages, it waits for a beat. Otherwise it is woken by the next bytes, which the sender may have been holding back.
// conn is a Listener's, or has that as its NetConn.
func Attach(conn net.Conn, t *Task, between func() bool) {
	switch c := conn.(type) {
	case interface{ attach(*Task, func() bool) }:
		c.attach(t, between)
	case interface{ NetConn() net.Conn }:
		Attach(c.NetConn(), t, between)
	}
}

// HungUp returns when the other end of conn was seen to stop sending, or zero. conn is as for Attach.
func HungUp(conn net.Conn) time.Time {
	switch c := conn.(type) {
	case interface{ hungUp() time.Time }:
		return c.hungUp()
	case interface{ NetConn() net.Conn }:
		return HungUp(c.NetConn())
	}
	return time.Time{}
}

// NoteRequest tells the listener that accepted conn, if it cares, that a request has come on it.
func NoteRequest(conn net.Conn) {
	switch c := conn.(type) {
	case interface{ NoteRequest() }:
		c.NoteRequest()
	case interface{ NetConn() net.Conn }:
		NoteRequest(c.NetConn())
	}
}

// To close a listener resets the connections that wait in it. So it stays open until none has come for noneWaits, or for lastAccepts.
const noneWaits, lastAccepts = 100 * time.Millisecond, time.Second

// Serve runs serve as a task for each connection of ln. It returns when ln fails or ctx ends, which
// ends the context of serve too, and all tasks have returned. It closes ln.
func Serve(ctx context.Context, ln net.Listener, serve func(context.Context, *Task, net.Conn)) error {
	tasks := &crew{idle: make(chan *Task, mostIdle)}
	defer tasks.disband()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer ln.Close()
	var accepted atomic.Bool
	context.AfterFunc(ctx, func() {
		defer ln.Close()
		for range lastAccepts / noneWaits {
			accepted.Store(false)
			if time.Sleep(noneWaits); !accepted.Load() {
				return
			}
		}
	})
	for {
		conn, err := ln.Accept()
		switch {
		case err == nil:
			accepted.Store(true)
			(&Run{over: true}).add(tasks.newTask(func(t *Task) { serve(ctx, t, conn) }))
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // such as a lack of file descriptors
			clock.Sleep(ctx, 50*time.Millisecond)
		}
	}
}
