package link

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

// pair is two center nodes, a and b, whose certificates are files, so that they can be withdrawn.
type pair struct {
	*testing.T
	net       *peer.Mem
	etcd      *coord.Mem
	authority *pki.Authority
	nodes     map[string]*Server
	dirs      map[*pki.Credentials]string
}

func (p *pair) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func (p *pair) credentials(id pki.Identity) *pki.Credentials {
	bundle, err := p.authority.Issue(id, nil)
	p.must(err)
	dir := p.TempDir()
	files, err := bundle.Save(dir, "node")
	p.must(err)
	creds, err := pki.Load(files.CA, files.Cert, files.Key)
	p.must(err)
	p.dirs[creds] = dir
	return creds
}

// withdraw tells only one holder that another's certificate is withdrawn.
func (p *pair) withdraw(whose, told *pki.Credentials) {
	p.must(p.authority.Withdraw(p.dirs[told], []string{whose.Files().Cert}))
	time.Sleep(15 * time.Second)
}

func withPair(t *testing.T, test func(p *pair, edge *pki.Credentials)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		authority, err := pki.NewAuthority()
		p := &pair{t, peer.NewMem(), coord.NewMem(2), authority, map[string]*Server{}, map[*pki.Credentials]string{}}
		p.must(err)
		for _, name := range []string{"a", "b"} {
			creds := p.credentials(pki.Identity{Role: pki.Center, Name: name})
			peers, cluster, s := peer.New(p.net.Host(name), creds), p.etcd.Join(ctx, coord.Member{Name: name}), NewServer(creds, nil)
			s.Join(cluster, peers)
			s.HandleLane("who", func(_ context.Context, region string, _ []byte) ([]byte, error) {
				return []byte(region + " at " + name), nil
			})
			l, err := p.net.Host(name).Listen(name + ":link")
			p.must(err)
			p.nodes[name] = s
			tasks.Go(func() { _ = peers.Serve(ctx, name) })
			tasks.Go(func() { _ = s.Serve(ctx, l) })
			tasks.Go(func() { _ = cluster.Wait() })
		}
		time.Sleep(time.Second)
		test(p, p.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: "edge"}))
	})
}

// dial connects to node a, and offers some protocols.
func (p *pair) dial(creds *pki.Credentials, protocols ...string) *conn {
	raw, err := p.net.Host("edge").Dial(p.Context(), "a:link")
	p.must(err)
	return p.over(raw, creds, protocols...)
}

func (p *pair) over(raw net.Conn, creds *pki.Credentials, protocols ...string) *conn {
	config := creds.ClientTLS(pki.Identity{Role: pki.Center})
	config.NextProtos = protocols
	return &conn{tls: tls.Client(raw, config), raw: raw}
}

// requireAnswer asks who the two ends of a connection are. It wants the answer and the reply's roster, or nothing for a failure.
func (p *pair) requireAnswer(c *conn, want string) {
	p.Helper()
	var got string
	reply, err := c.roundTrip(frame{kind: kindCall, name: lanePrefix + "who"}.encode(), time.Now().Add(time.Minute))
	if err == nil {
		got = fmt.Sprintf("%s (%s)", reply.body, reply.name)
	}
	if got != want {
		p.Errorf("the answer is %q, and not %q: %v", got, want, err)
	}
}

const forB, throughA = nodeProtocol + "b", "r1 at b (b a a b)"

func TestOnlyAConnectionThatNamesAnotherNodeIsRelayed(t *testing.T) {
	withPair(t, func(p *pair, edge *pki.Credentials) {
		p.requireAnswer(p.dial(edge), "r1 at a ()") // as a region of 0ab53f81 connects
		p.requireAnswer(p.dial(edge, nodeProtocol), "r1 at a (a  a b)")
		p.requireAnswer(p.dial(edge, nodeProtocol+"a"), "r1 at a (a  a b)")
		p.requireAnswer(p.dial(edge, nodeProtocol+"c"), "")
		c := p.dial(edge, forB)
		p.requireAnswer(c, throughA)
		p.requireAnswer(c, "r1 at b ()")
	})
}

func TestTheTwoEndsOfARelayedConnectionCheckEachOther(t *testing.T) {
	withPair(t, func(p *pair, edge *pki.Credentials) {
		p.requireAnswer(p.dial(p.nodes["a"].creds, forB), "")
		p.requireAnswer(p.dial(p.credentials(pki.Identity{Role: pki.Operator, Region: "r1", Name: "operator"}), forB), "")

		other := p.credentials(pki.Identity{Role: pki.Edge, Region: "r2", Name: "other"})
		open := p.dial(other, forB)
		p.requireAnswer(open, "r2 at b (b a a b)")
		p.withdraw(other, p.nodes["b"].creds)
		p.requireAnswer(open, "")
		p.requireAnswer(p.dial(other, forB), "")

		p.requireAnswer(p.dial(edge, forB), throughA)
		p.withdraw(p.nodes["b"].creds, edge)
		p.requireAnswer(p.dial(edge, forB), "")
	})
}

// The members may list one node at another's address for a moment.
func TestARelayedConnectionIsNotRelayedAgain(t *testing.T) {
	withPair(t, func(p *pair, edge *pki.Credentials) {
		p.etcd.Join(p.Context(), coord.Member{Name: "c", Addr: "b"})
		time.Sleep(time.Second)
		began := time.Now()
		p.requireAnswer(p.dial(edge, nodeProtocol+"c"), "")
		if time.Since(began) > 0 {
			p.Errorf("the refusal took %s", time.Since(began))
		}
	})
}

func TestANodeRelaysOnlySoManyConnectionsAndOnlyForSoLong(t *testing.T) {
	withPair(t, func(p *pair, edge *pki.Credentials) {
		for range mostRelayed - 1 {
			p.nodes["a"].relays.room <- struct{}{}
		}
		p.requireAnswer(p.dial(edge, forB), throughA)
		p.requireAnswer(p.dial(edge, forB), "")
		p.requireAnswer(p.dial(edge, nodeProtocol+"a"), "r1 at a (a  a b)")

		p.net.Isolate("b") // so neither end closes the first connection
		time.Sleep(relayIdleLimit + time.Second)
		p.net.Heal()
		p.requireAnswer(p.dial(edge, forB), throughA)
	})
}

func TestTheRetransmissionsOfARelayReachTheRegion(t *testing.T) {
	withPair(t, func(p *pair, edge *pki.Credentials) {
		stream, err := p.nodes["a"].relays.peers.DialStream(p.Context(), "b", relayPath)
		p.must(err)
		_, err = stream.Write([]byte("\x01a"))
		p.must(err)
		reply, err := p.over(lossyRelay{stream}, edge, forB).roundTrip(frame{kind: kindCall, name: routeRace}.encode(), time.Time{})
		if err != nil || reply.n != 7 {
			p.Errorf("the reply counts %d packets: %v", reply.n, err)
		}
	})
}

// lossyRelay writes pieces as a relay does that has sent 7 packets again.
type lossyRelay struct{ net.Conn }

func (r lossyRelay) Write(b []byte) (int, error) {
	_, err := r.Conn.Write(append([]byte{byte(len(b)), byte(len(b) >> 8), 0, 0, 7, 0, 0, 0}, b...))
	return len(b), err
}
