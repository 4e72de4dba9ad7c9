//go:build !linux

package tcp

import (
	"net"
	"time"
)

// LimitStall does nothing, as only Linux bounds stalls.
func LimitStall(net.Conn, time.Duration) {}

// Retransmitted returns 0, as only Linux reports retransmissions.
func Retransmitted(net.Conn) int { return 0 }
