package peer

import (
	"net"
	"testing"
)

func TestAHostThatMapsItsNameToLoopbackListensEverywhere(t *testing.T) {
	hosts := map[string]string{"debian": "127.0.1.1", "six": "::1", "named": "192.0.2.7", "localhost": "127.0.0.1"}
	resolve := func(_, addr string) (*net.TCPAddr, error) {
		host, _, _ := net.SplitHostPort(addr)
		if ip := net.ParseIP(hosts[host]); ip != nil {
			return &net.TCPAddr{IP: ip}, nil
		}
		return nil, &net.DNSError{Name: host, IsNotFound: true}
	}
	for addr, want := range map[string]string{
		"debian:7": ":7", "six:7": ":7",
		"named:7": "named:7", "unknown:7": "unknown:7", "localhost:7": "localhost:7", "127.0.0.1:7": "127.0.0.1:7", "[::1]:7": "[::1]:7",
	} {
		if got := reachable(addr, resolve); got != want {
			t.Errorf("for %s it listens on %s, not %s", addr, got, want)
		}
	}
}
