package link

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitStall has the kernel drop what a connection could not send for a period,
// even if this process is paused and another node has become the shipper.
func limitStall(c net.Conn) {
	control(c, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(3*period.Milliseconds()/2))
	})
}

// retransmitted returns how many packets a connection has sent again.
func retransmitted(c net.Conn) (packets int) {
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
