package test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

// nameServer answers that every host is 127.0.0.1, unless it is silent. It returns its own address, which is on loopback.
func nameServer(t *testing.T, silent *atomic.Bool) string {
	ip := fmt.Sprintf("127.53.%d.%d", rand.IntN(256), 1+rand.IntN(254))
	conn, err := net.ListenPacket("udp", ip+":53")
	if err != nil {
		testenv.Lacks(t, "cannot run a name server: %v", err)
	}
	t.Cleanup(func() { conn.Close() })
	go func() {
		for packet := make([]byte, 1500); ; {
			n, from, err := conn.ReadFrom(packet)
			if err != nil {
				return
			}
			var m dnsmessage.Message
			if silent.Load() || m.Unpack(packet[:n]) != nil || len(m.Questions) != 1 {
				continue
			}
			m.Response, m.Authoritative = true, true
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
			}
			if answer, err := m.Pack(); err == nil {
				_, _ = conn.WriteTo(answer, from) // the resolver asks again
			}
		}
	}()
	return ip
}

// Every address of the group is a name, as init writes them. The voter finds its own in /etc/hosts.
func TestAVoterRejoinsThoughTheFirstNameServerIsSilent(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	var silent atomic.Bool
	edges, etc := s.edges(), t.TempDir()
	s.must(os.WriteFile(filepath.Join(etc, "hosts"), fmt.Appendf(nil, "127.0.0.1 %s.test\n", edges[0].Name), 0o644))
	s.must(os.WriteFile(filepath.Join(etc, "resolv.conf"), fmt.Appendf(nil, "nameserver %s\nnameserver %s\n", nameServer(t, &silent), nameServer(t, new(atomic.Bool))), 0o644))
	withConf := []string{testenv.Program(t, "unshare"), "-rm", "sh", "-c", `mount --bind "$0/hosts" /etc/hosts && mount --bind "$0/resolv.conf" /etc/resolv.conf && exec "$@"`, etc}
	if out, err := exec.CommandContext(t.Context(), withConf[0], append(withConf[1:], "true")...).CombinedOutput(); err != nil {
		testenv.Lacks(t, "cannot give a process its own name servers: %v: %s", err, out)
	}

	s.kill(edges...)
	for i, n := range edges {
		path := n.Command[len(n.Command)-1]
		text, err := os.ReadFile(path)
		s.must(err)
		node, err := config.Load(path, n.Role)
		s.must(err)
		for _, voter := range node.Voters {
			for _, addr := range []string{voter.Peer, voter.Raft} {
				text = bytes.ReplaceAll(text, []byte(addr), []byte(strings.Replace(addr, "127.0.0.1", voter.Name+".test", 1)))
			}
		}
		s.must(os.WriteFile(path, text, 0o600))
		edges[i].Command = slices.Concat(withConf, n.Command)
	}
	s.restart(edges...)

	silent.Store(true)
	s.kill(edges[0])
	s.restart(edges[0])
}
