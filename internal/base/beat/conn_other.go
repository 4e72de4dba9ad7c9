//go:build !linux

package beat

import (
	"net"

	"tracefold/internal/base/batched"
)

func adopt(tcp *net.TCPConn) (net.Conn, error) { return &batched.Conn{Conn: tcp}, nil }
