package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/tcp"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// Uploads, waiting recalls and the answers to questions are in one center node's memory, but a load balancer gives each connection
// to any node. So a region names its session's node when it begins a handshake, and any other node relays the connection there.
//
// The relay copies bytes and ends no TLS, so the region and the named node check each other's certificates as if nothing were between them.
// A relayed connection arrives at the peer port, and only those at the link port are relayed. So none can go round in a loop.

const (
	relayPath = "/link/relay"
	// mostRelayed is how many connections a node relays at once. Each takes its two buffers, and those of a stream between peers.
	mostRelayed, relayBuffer = 2048, 16 << 10
	// relayIdleLimit is longer than a region waits for a reply and then keeps the idle connection.
	relayIdleLimit = centerIdleLimit + 3*maxPatience + callLimit
	// pieceHeader has the length of a piece of what the region sent, and how many packets the relaying node has sent to the region again.
	pieceHeader = 8
)

var errOtherNode = errors.New("the connection is for another center node")

// relays is what a server needs to exchange connections with the center's other nodes.
type relays struct {
	cluster *coord.Cluster
	peers   *peer.Node
	room    chan struct{} // holds a value for each connection that this node relays
}

// Join lets regions reach this node through the center's other nodes, and those through this one. Call it before Serve.
func (s *Server) Join(cluster *coord.Cluster, peers *peer.Node) {
	s.relays = &relays{cluster, peers, make(chan struct{}, mostRelayed)}
}

// isOther reports whether a region that asks for a node means another than this one. r may be nil.
func (r *relays) isOther(node string) bool {
	return r != nil && node != "" && node != r.cluster.Self().Name
}

// roster returns what this node says of itself on a connection that came through via, if it was relayed. r may be nil.
func (r *relays) roster(via string) string {
	if r == nil {
		return ""
	}
	self := r.cluster.Self().Name
	nodes := []string{self} // it answers, whatever its lease says
	for _, m := range r.cluster.Live() {
		nodes = append(nodes, m.Name)
	}
	slices.Sort(nodes)
	return roster{self, via, slices.Compact(nodes)}.encode()
}

func (r *relays) live(name string) (coord.Member, bool) {
	live := r.cluster.Live()
	if i := slices.IndexFunc(live, func(m coord.Member) bool { return m.Name == name }); i >= 0 {
		return live[i], true
	}
	return coord.Member{}, false
}

// helloConn keeps what a region sends until it is known which node the connection is for.
type helloConn struct {
	net.Conn
	ours  bool
	hello []byte // crypto/tls bounds its size
}

func (c *helloConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if !c.ours {
		c.hello = append(c.hello, b[:n]...)
	}
	return n, err
}

// Write drops the alert with which crypto/tls ends a handshake that is left to another node.
func (c *helloConn) Write(b []byte) (int, error) {
	if !c.ours {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

// opening is what a region asked for as it began a handshake.
type opening struct {
	node        string // or empty for any
	wantsRoster bool   // releases up to 0ab53f81 do not
	hello       []byte // all that it has sent, if the node is another
}

// handshake opens a region's connection. If that is for another node, it has sent nothing and returns errOtherNode.
func (s *Server) handshake(ctx context.Context, raw net.Conn) (c *tls.Conn, o opening, err error) {
	held := &helloConn{Conn: raw}
	c = tls.Server(held, &tls.Config{MinVersion: s.tls.MinVersion, GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if o.node, o.wantsRoster = nodeAskedFor(hello.SupportedProtos); s.relays.isOther(o.node) {
			return nil, errOtherNode
		}
		held.ours, held.hello = true, nil
		return s.tls.GetConfigForClient(hello)
	}})
	_ = c.SetDeadline(time.Now().Add(maxPatience))
	err = c.HandshakeContext(ctx)
	o.hello = held.hello
	return c, o, err
}

// relay copies a region's connection to the node that it asked for, and back, until either end closes it.
func (r *relays) relay(ctx context.Context, region net.Conn, o opening) error {
	to, ok := r.live(o.node)
	if !ok {
		return fmt.Errorf("the node %.63q is not up", o.node)
	}
	select {
	case r.room <- struct{}{}:
		defer func() { <-r.room }()
	default:
		return fmt.Errorf("this node relays %d connections already", mostRelayed)
	}
	dialing, cancel := context.WithTimeout(ctx, minPatience)
	defer cancel()
	node, err := r.peers.DialStream(dialing, to.Addr, relayPath)
	if err != nil {
		return err
	}
	end := func() { region.Close(); node.Close() }
	defer context.AfterFunc(ctx, end)()
	var back sync.WaitGroup
	defer back.Wait()
	defer end()
	extend := func() {
		deadline := time.Now().Add(relayIdleLimit)
		_, _ = region.SetDeadline(deadline), node.SetDeadline(deadline)
	}
	extend()
	back.Go(func() {
		defer end()
		_, _ = io.CopyBuffer(struct{ io.Writer }{region}, node, make([]byte, relayBuffer)) // the region learns of a failure from the close
	})
	self := r.cluster.Self().Name
	_, err = node.Write(append([]byte{byte(len(self))}, self...))
	from := io.MultiReader(bytes.NewReader(o.hello), region)
	for piece := make([]byte, relayBuffer); err == nil; extend() {
		var n int
		if n, err = from.Read(piece[pieceHeader:]); err == nil {
			binary.LittleEndian.PutUint32(piece, uint32(n))
			binary.LittleEndian.PutUint32(piece[4:], uint32(tcp.Retransmitted(region)))
			_, err = node.Write(piece[:pieceHeader+n])
		}
	}
	return nil
}

// relayedConn is a region's connection at the node that it was relayed to.
type relayedConn struct {
	net.Conn
	via     string // the node that relays it
	left    int    // of the piece that is being read
	resends int    // the packets that via has sent to the region again
}

func (c *relayedConn) Read(b []byte) (int, error) {
	for c.left == 0 {
		var header [pieceHeader]byte
		if _, err := io.ReadFull(c.Conn, header[:]); err != nil {
			return 0, err
		}
		c.left, c.resends = int(binary.LittleEndian.Uint32(header[:])), int(binary.LittleEndian.Uint32(header[4:]))
	}
	n, err := c.Conn.Read(b[:min(len(b), c.left)])
	c.left -= n
	return n, err
}

// accept reads which node relays a stream. It refuses one that is not up, since the region would give up a session that uses it.
func (r *relays) accept(stream net.Conn) (*relayedConn, error) {
	_ = stream.SetDeadline(time.Now().Add(minPatience))
	var name [256]byte
	if _, err := io.ReadFull(stream, name[:1]); err != nil {
		return nil, err
	}
	via := name[1 : 1+int(name[0])]
	if _, err := io.ReadFull(stream, via); err != nil {
		return nil, err
	}
	if _, ok := r.live(string(via)); !ok {
		return nil, fmt.Errorf("the node %q that relays it is not up", via)
	}
	return &relayedConn{Conn: stream, via: string(via)}, nil
}

// serveRelayed serves the connections that other nodes relay, until ctx ends and they have ended too.
func (s *Server) serveRelayed(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	arrivals := make(chan func())
	s.relays.peers.HandleStream(relayPath, func(_ context.Context, stream net.Conn) {
		c, err := s.relays.accept(stream)
		if err != nil {
			s.complain.Do(func() { slog.Warn("cannot take a relayed link connection", "err", err) })
			return
		}
		done := make(chan struct{})
		select {
		case arrivals <- func() { defer close(done); s.serveConn(ctx, c, c.via, func() int { return c.resends }) }:
			<-done
		case <-ctx.Done():
		}
	})
	for {
		select {
		case serve := <-arrivals:
			tasks.Go(serve)
		case <-ctx.Done():
			return
		}
	}
}
