package peer

import (
	"crypto/tls"
	"io"
	"net"

	"tracefold/internal/base/batched"
)

// socketOf returns what lies under a connection of this package, or nil if that has no TLS.
func socketOf(conn any) *batched.Conn {
	switch c := conn.(type) {
	case ownedConn:
		return socketOf(c.Conn)
	case bufferedConn:
		return socketOf(c.Conn)
	case watchedConn:
		return socketOf(c.Conn)
	case abruptTLS:
		return socketOf(c.Conn)
	case *tls.Conn:
		return c.NetConn().(*batched.Conn)
	}
	return nil
}

// together sends all that write writes to conn in as few system calls as it can.
func together(conn any, write func() error) error {
	if socket := socketOf(conn); socket != nil {
		return socket.Together(write)
	}
	return write()
}

// Write sends the parts of one message on a stream.
func Write(stream io.Writer, parts ...[]byte) error {
	return together(stream, func() error {
		_, err := (*net.Buffers)(&parts).WriteTo(stream)
		return err
	})
}
