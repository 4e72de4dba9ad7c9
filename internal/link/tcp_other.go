//go:build !linux

package link

import "net"

// Only Linux bounds stalls and reports retransmissions. Elsewhere the pacer's
// margin has to cover them.

func limitStall(net.Conn) {}

func retransmitted(net.Conn) int { return 0 }
