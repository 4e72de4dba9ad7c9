// Package tcp limits how long connections may stall, and reads what the kernel knows of them.
package tcp

import (
	"net"
	"time"
)

// Impatient returns l, but with connections that fail once a read, a write or data in flight has waited for the limit.
func Impatient(l net.Listener, limit time.Duration) net.Listener { return listener{l, limit} }

type listener struct {
	net.Listener
	limit time.Duration
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	LimitStall(c, l.limit)
	return conn{c, l.limit}, nil
}

type conn struct {
	net.Conn
	limit time.Duration
}

func (c conn) Read(b []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.limit)) // if it is closed, the read says so
	return c.Conn.Read(b)
}

func (c conn) Write(b []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(c.limit)) // likewise
	return c.Conn.Write(b)
}
