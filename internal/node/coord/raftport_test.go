package coord

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
)

// withdraw puts a list with the certificate of creds beside one node's authority, and beside no other's.
func (g *group) withdraw(creds *pki.Credentials, at string) {
	dir := filepath.Dir(g.node(at).node.Peer.Credentials().Files().CA)
	check(g.t, g.authority.Withdraw(dir, []string{creds.Files().Cert}))
}

// raftConn returns a function that reports whether one connection to a voter's raft port is still served.
func (g *group) raftConn(voter int, creds *pki.Credentials) (served func() bool) {
	conn, err := tls.Dial("tcp", g.voters[voter].RaftAddr, creds.ClientTLS(creds.Identity()))
	if err != nil {
		return func() bool { return false }
	}
	g.t.Cleanup(func() { conn.Close() })
	answers := bufio.NewReader(conn)
	return func() bool {
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		_, _ = io.WriteString(conn, "GET /members HTTP/1.1\r\nHost: raft\r\n\r\n")
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			return false
		}
		defer answer.Body.Close()
		_, err = io.Copy(io.Discard, answer.Body)
		return err == nil
	}
}

func TestAWithdrawalAtOneNodeClosesEveryRaftPort(t *testing.T) {
	g := three(t)
	old := g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "b"})
	served, b := g.raftConn(0, old), g.node("b")
	if !served() {
		t.Fatal("the certificate never worked")
	}
	g.withdraw(old, "d")
	eventually(t, "the open connection ends", func() bool { return !served() })
	for voter := range g.voters {
		eventually(t, "new ones are refused", func() bool { return !g.raftConn(voter, old)() })
	}
	if g.put("b", "k", "second"); b.Context().Err() != nil {
		t.Fatal("b left the group, although it has another certificate")
	}
}

func TestAWithdrawalHoldsAfterAStartWithoutTheList(t *testing.T) {
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	old := g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "x"})
	g.withdraw(old, "a")
	eventually(t, "a keeps the list", func() bool { _, err := os.Stat(g.coordDir("a", pki.WithdrawnFile)); return err == nil })
	g.stop("a")
	if g.start("a"); g.raftConn(0, old)() { // each start has a new directory of credentials
		t.Fatal("the withdrawn certificate was served")
	}
}

func TestAVoterWhoseCertificateIsWithdrawnLeavesEtcd(t *testing.T) {
	g := three(t)
	names := g.leaderFirst()
	victim := g.node(names[0]).node
	etcd := victim.running().etcd.Server
	g.withdraw(victim.Peer.Credentials(), "d")
	eventually(t, "the others go on without it", func() bool {
		g.put("d", "tick", "")
		s := g.server(names[1])
		return s != nil && s.etcd.Server.Cluster().Member(etcd.MemberID()) == nil
	})
	g.stop(names[0])
	g.start(names[0]) // with a new certificate
	g.expect(names[0], "k", "first")
}

// A voter that is expelled still gets the entry that removes it, so its log can be the best one.
func TestAVoterWhoseLogEndsWithItsRemovalOpens(t *testing.T) {
	g := three(t)
	names := g.leaderFirst()
	expelled := g.server(names[0]).etcd.Server
	g.stop(names[2])
	g.put(names[0], "k", "second")
	_, _ = expelled.RemoveMember(t.Context(), uint64(expelled.MemberID())) // it may stop before it answers
	g.stop(names[1], names[0])
	g.start(names[0], names[2])
	g.expect(names[2], "k", "second")
	g.put(names[0], "k", "third")
	g.stop(names[0], names[2])
	g.start(names...)
	g.expect(names[1], "k", "third")
}

// The authority's directory was put back from a backup, so its next list lacks the first entry.
func TestListsOfOneLengthAreBothPassedOnAndKept(t *testing.T) {
	g := three(t)
	var old []*pki.Credentials
	for _, at := range []string{"a", "b"} {
		old = append(old, g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "x"}))
		g.withdraw(old[len(old)-1], at)
	}
	eventually(t, "c keeps both lists", func() bool {
		kept, _ := os.ReadFile(g.coordDir("c", pki.WithdrawnFile))
		creds := g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "y"})
		creds.Learn(kept)
		return !slices.ContainsFunc(old, func(o *pki.Credentials) bool {
			pair, err := tls.LoadX509KeyPair(o.Files().Cert, o.Files().Key)
			return err != nil || !creds.Withdrawn(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}})
		})
	})
	for voter := range g.voters {
		for _, o := range old {
			eventually(t, "every voter refuses both", func() bool { return !g.raftConn(voter, o)() })
		}
	}
}

// etcd's handlers do not end with their connections, and net/http reports a connection as closed only once its handler has.
func TestAClosedRaftPortWatchesNoCertificate(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	a, s, l := g.node("a").node, g.server("a"), must(net.Listen("tcp", "127.0.0.1:0"))
	var port *http.Server
	pprof.Do(t.Context(), pprof.Labels("test", t.Name()), func(context.Context) { port = a.serveRaft(s, l) })
	defer port.Close()
	runs := func(function string) bool { // in a goroutine of this port
		var all strings.Builder
		check(t, pprof.Lookup("goroutine").WriteTo(&all, 1))
		return slices.ContainsFunc(strings.Split(all.String(), "\n\n"), func(stack string) bool {
			return strings.Contains(stack, `"test":"`+t.Name()) && strings.Contains(stack, function)
		})
	}
	creds := a.Peer.Credentials()
	conn := must(tls.Dial("tcp", l.Addr().String(), creds.ClientTLS(creds.Identity())))
	defer conn.Close()

	members := s.etcd.Server.Cluster().(*membership.RaftCluster)
	members.Lock() // so that the handler waits
	defer members.Unlock()
	must(io.WriteString(conn, "GET /members HTTP/1.1\r\nHost: raft\r\n\r\n"))
	eventually(t, "the request is watched, and waits", func() bool { return runs("CloseIfWithdrawn") && runs("peerMembersHandler") })
	check(t, port.Close())
	eventually(t, "the watch ends", func() bool { return !runs("CloseIfWithdrawn") })
}

func TestARaftPortAsksNothingOfAStoppedEtcd(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	g := newGroup(t, "a")
	g.start("a")
	a, l := g.node("a").node, must(net.Listen("tcp", "127.0.0.1:0"))
	defer a.serveRaft(g.server("a"), l).Close()
	creds := a.Peer.Credentials()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: creds.ClientTLS(creds.Identity()), DisableKeepAlives: true}}
	for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable, http.StatusServiceUnavailable} {
		answer, err := client.Do(must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+l.Addr().String()+"/version", nil)))
		check(t, err)
		if answer.Body.Close(); answer.StatusCode != want {
			t.Fatalf("the status is %d, not %d", answer.StatusCode, want)
		} else if want == http.StatusOK {
			g.stop("a")
		}
	}
}
