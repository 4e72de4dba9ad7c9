package test

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

func configPath(n cluster.Process) string { return n.Command[len(n.Command)-1] }

func (s *system) config(n cluster.Process) config.Node {
	cfg, err := config.Load(configPath(n), n.Role)
	if err != nil {
		s.t.Fatal(err)
	}
	return cfg
}

// certificate returns the certificate in a node's directory.
func (s *system) certificate(dir string) []tls.Certificate {
	cert, err := tls.LoadX509KeyPair(filepath.Join(dir, "node.crt"), filepath.Join(dir, "node.key"))
	if err != nil {
		s.t.Fatal(err)
	}
	return []tls.Certificate{cert}
}

// admits reports whether a port lets a client through its handshake. In TLS 1.3 the refusal comes with the first read.
func admits(address string, certs []tls.Certificate) bool {
	conn, err := tls.DialWithDialer(&net.Dialer{Timeout: time.Minute}, "tcp", address,
		&tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &append(certs, tls.Certificate{})[0], nil
		}})
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	_, _ = io.WriteString(conn, "GET /version HTTP/1.0\r\n\r\n") // the read tells
	_, err = conn.Read(make([]byte, 1))
	return err == nil || !strings.Contains(err.Error(), "remote error: tls")
}

func TestStrangersGetNothing(t *testing.T) {
	s := up(t, cluster.Local{Regions: 2, Edges: 1, Centers: 1})
	dirOf := func(n cluster.Process) string { return filepath.Dir(configPath(n)) }
	elsewhere := t.TempDir()
	s.run("init", "--dir", elsewhere, "--center", "127.0.0.1", "--region", "r1=127.0.0.2")
	clients := map[string][]tls.Certificate{
		"nobody":                     nil,
		"another authority's r1":     s.certificate(filepath.Join(elsewhere, "r1-edge-1")),
		"another authority's center": s.certificate(filepath.Join(elsewhere, "center-1")),
		"r1":                         s.certificate(dirOf(s.edges()[0])),
		"r2":                         s.certificate(dirOf(s.Select(pki.Edge, "r2")[0])),
		"center":                     s.certificate(dirOf(s.centers()[0])),
	}
	edge, center := s.config(s.edges()[0]), s.config(s.centers()[0])
	for _, port := range []struct{ name, address, welcome string }{
		{"an edge's peer port", edge.Peer, "r1"},
		{"an edge's raft port", edge.Voters[0].Raft, "r1"},
		{"a center's peer port", center.Peer, "center"},
		{"a center's raft port", center.Voters[0].Raft, "center"},
		{"a center's link port", center.Link, "r1 r2"},
	} {
		for name, certs := range clients {
			if got := admits(port.address, certs); got != strings.Contains(port.welcome, name) {
				t.Errorf("%s admits %s: %v", port.name, name, got)
			}
		}
	}
}

// r2's edge is given r1's name but keeps its own certificate. Whether or not it runs, r1's windows must stay right.
func TestOneRegionCannotWriteAnothersWindows(t *testing.T) {
	s := up(t, cluster.Local{Regions: 2, Edges: 1, Centers: 1})
	impostor := s.Select(pki.Edge, "r2")[0]
	s.kill(impostor)
	s.wipe(impostor)
	text, err := os.ReadFile(configPath(impostor))
	s.must(err)
	s.must(os.WriteFile(configPath(impostor), []byte(strings.Replace(string(text), "region: r2", "region: r1", 1)), 0o600))
	s.Nodes, s.regions = append(s.edges(), s.centers()...), s.regions[:1]
	record := s.audited(audit.Config{}, func(*audit.Audit) {
		_, err := s.Start(impostor)
		s.must(err)
		faultLasts(2 * window)
	})
	for _, w := range finalWindows(record) {
		if len(w.Incomplete) > 0 {
			t.Error(w)
		}
	}
	if log, _ := os.ReadFile(impostor.Log); !strings.Contains(string(log), "certificate") {
		t.Errorf("the node does not say what is wrong:\n%s", log)
	}
}
