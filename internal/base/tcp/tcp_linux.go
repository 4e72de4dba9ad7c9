package tcp

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// LimitStall has the kernel end a connection whose data has not been acknowledged for so long, even if this process is paused.
func LimitStall(c net.Conn, limit time.Duration) {
	control(c, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

// Retransmitted returns how many packets a connection has sent again.
func Retransmitted(c net.Conn) (packets int) {
	control(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			packets = int(info.Total_retrans)
		}
	})
	return packets
}

func control(c net.Conn, fn func(fd int)) {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { fn(int(fd)) })
		}
	}
}
