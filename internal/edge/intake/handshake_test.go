package intake

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/http2"

	"tracefold/internal/base/beat"
	"tracefold/internal/node/pki"
)

func TestASenderThatCannotConnectIsCounted(t *testing.T) {
	id := pki.Identity{Role: pki.Edge, Region: "r1", Name: "e1"}
	settings := must(must(pki.NewAuthority()).Credentials(id)).ServerTLS(nil, "http/1.1", "h2")
	stranger := must(must(pki.NewAuthority()).Credentials(pki.Identity{Role: pki.Sender, Name: "c"})).ClientTLS(id)
	s := New(Config{}, newMemorySink())
	ports := func(settings *tls.Config) []string {
		g, web, l := s.GRPC(), HTTP(s.Handler()), must(net.Listen("tcp", "127.0.0.1:0"))
		g.TLS, web.TLS = settings, settings
		go func() { _ = web.Serve(t.Context(), beat.Listener{Listener: l}) }()
		return []string{serveGRPC(t, g), l.Addr().String()}
	}
	secure, plain := ports(settings), ports(nil)
	writes := func(text string) func(net.Conn) { return func(c net.Conn) { must(io.WriteString(c, text)) } }
	shakes := func(c net.Conn) { _ = tls.Client(c, stranger).Handshake() }
	const post, probe = "POST /v1/traces HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n", "GET /readyz HTTP/1.1\r\nHost: a\r\n\r\n"
	for name, c := range map[string]struct {
		addrs []string
		send  func(net.Conn)
		want  float64
	}{
		"HTTP without TLS":    {secure, writes(post), 1},
		"gRPC without TLS":    {secure, writes(http2.ClientPreface), 1},
		"another authority":   {secure, shakes, 1},
		"TLS to a plain port": {plain, shakes, 1},
		"HTTP to gRPC's port": {plain[:1], writes(post), 1},
		"a probe by TCP":      {append(secure, plain...), writes(""), 0},
		"a probe by GET":      {append(secure, plain...), writes(probe), 0},
	} {
		for _, addr := range c.addrs {
			before := failedHandshakes()
			conn := must(net.Dial("tcp", addr)).(*net.TCPConn)
			c.send(conn)
			_ = conn.CloseWrite()
			_, _ = io.Copy(io.Discard, conn) // until the edge has done with it
			conn.Close()
			if got := failedHandshakes() - before; got != c.want {
				t.Errorf("%s: %v refusals were counted", name, got)
			}
		}
	}
}

func failedHandshakes() float64 {
	for _, family := range must(prometheus.DefaultGatherer.Gather()) {
		for _, m := range family.GetMetric() {
			if family.GetName() == "tracefold_intake_refused_total" && m.GetLabel()[0].GetValue() == "handshake" {
				return m.GetCounter().GetValue()
			}
		}
	}
	return 0
}
