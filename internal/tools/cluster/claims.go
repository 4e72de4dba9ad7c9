package cluster

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
)

// These ports lie below those of outgoing connections, which could otherwise
// take a node's port while it is down.
const (
	lowestPort = 10000
	blockPorts = 32
	blocks     = 680
)

// Claims keeps other local clusters off one cluster's ports, also while its nodes
// are not listening. It claims a block of ports by listening on the first.
type Claims struct {
	held      []net.Listener
	next, end int // the rest of the latest block
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
}

// Free returns an address that nothing listens on, in a claimed block.
func (c *Claims) Free() (string, error) {
	for range blocks * blockPorts {
		if c.next == c.end {
			first := lowestPort + rand.IntN(blocks)*blockPorts
			if ln, err := listen(first); err == nil {
				c.held = append(c.held, ln)
				c.next = first + 1
				c.end = first + blockPorts
			}
			continue
		}
		ln, err := listen(c.next)
		c.next++
		if err == nil {
			return ln.Addr().String(), ln.Close()
		}
	}
	return "", errors.New("there are not enough free loopback ports")
}

// ifFree returns addr if nothing listens on it, and otherwise "".
func ifFree(addr string) string {
	if addr == "" {
		return ""
	}
	if ln, err := net.Listen("tcp", addr); err != nil || ln.Close() != nil {
		return ""
	}
	return addr
}

// Release gives the blocks up.
func (c *Claims) Release() {
	for _, ln := range c.held {
		ln.Close()
	}
}
