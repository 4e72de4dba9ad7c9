package peer

import "testing"

func TestANodeListensWhereItWasToldTo(t *testing.T) {
	for _, c := range []struct{ addr, listen, want string }{
		{"debian:7", "", "debian:7"},
		{"debian:7", "0.0.0.0", "0.0.0.0:7"},
		{"debian:7", "2001:db8::7", "[2001:db8::7]:7"},
		{"localhost.example:7", "192.0.2.7", "192.0.2.7:7"},
		// These may be open without TLS or a token, or are already an exact place.
		{"localhost:7", "0.0.0.0", "localhost:7"},
		{"127.0.0.1:7", "0.0.0.0", "127.0.0.1:7"},
		{"[::1]:7", "0.0.0.0", "[::1]:7"},
		{"192.0.2.7:7", "0.0.0.0", "192.0.2.7:7"},
		{"[fe80::1%eth0]:7", "0.0.0.0", "[fe80::1%eth0]:7"},
	} {
		if got := ListenAddr(c.addr, c.listen); got != c.want {
			t.Errorf("for %s with listen %q it listens on %s, not %s", c.addr, c.listen, got, c.want)
		}
	}
}
