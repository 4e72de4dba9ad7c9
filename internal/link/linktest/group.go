// Package linktest runs the two ends of a link inside testing/synctest: groups of
// nodes in memory that can crash, and the wide-area network between them.
package linktest

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"tracefold/internal/base/vfs"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/node/store"
)

// World is what groups share.
type World struct {
	T         testing.TB
	Net       *peer.Mem
	Authority *pki.Authority
}

// NewWorld returns a world without nodes.
func NewWorld(t testing.TB) *World {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return &World{t, peer.NewMem(), authority}
}

// Credentials issues a certificate.
func (w *World) Credentials(id pki.Identity) *pki.Credentials {
	creds, err := w.Authority.Credentials(id)
	if err != nil {
		w.T.Fatal(err)
	}
	return creds
}

// Group is a region or a center. Its methods are for the test's own goroutine,
// but for Up and Kill.
type Group struct {
	*World
	Coord *coord.Mem
	Names []string
	Disks map[string]*vfs.Mem

	id    pki.Identity
	serve func(*Node)
	wiped map[string]int

	mu    sync.Mutex
	nodes map[string]*Node
}

// Node is one run of one node.
type Node struct {
	Name    string
	Ctx     context.Context // ends when the node dies
	Disk    *vfs.Mem
	Creds   *pki.Credentials
	Cluster *coord.Cluster
	Store   *store.Store
	Peer    *peer.Node
	Tasks   sync.WaitGroup
	Value   any // for the group's owner
	// HandEarly hands a part to the shipper, on an edge of a Region.
	HandEarly func(context.Context, spool.Target, []byte)

	kill context.CancelFunc
}

// NewGroup starts size nodes, which stop when the test ends. serve starts each
// run's work in Node.Tasks.
func (w *World) NewGroup(id pki.Identity, size int, serve func(*Node)) *Group {
	g := &Group{
		World: w, Coord: coord.NewMem(size), Disks: map[string]*vfs.Mem{},
		id: id, serve: serve, wiped: map[string]int{}, nodes: map[string]*Node{},
	}
	for i := range size {
		name := fmt.Sprintf("%s-%d", id.Name, i)
		g.Names, g.Disks[name] = append(g.Names, name), vfs.NewMem()
		g.Start(name)
	}
	w.T.Cleanup(g.Stop)
	return g
}

// Start starts a node, unless it is up.
func (g *Group) Start(name string) {
	if g.Up(name) != nil {
		return
	}
	g.Crash(name, 0)
	id := g.id
	id.Name = name
	n := &Node{Name: name, Disk: g.Disks[name], Creds: g.Credentials(id)}
	n.Ctx, n.kill = context.WithCancel(context.Background())
	n.Peer = peer.New(g.Net.Host(name), nil)
	n.Tasks.Go(func() { _ = n.Peer.Serve(n.Ctx, name) })
	n.Cluster = g.Coord.Join(n.Ctx, coord.Member{Name: name, ID: fmt.Sprintf("%s/%d", name, g.wiped[name])})
	n.Store = store.New(n.Disk, n.Cluster, n.Peer)
	n.Tasks.Go(func() { _ = n.Store.Run(n.Ctx) })
	g.serve(n)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.nodes[name] = n
}

// Up returns a node if it is running.
func (g *Group) Up(name string) *Node {
	g.mu.Lock()
	defer g.mu.Unlock()
	if n := g.nodes[name]; n != nil && n.Ctx.Err() == nil {
		return n
	}
	return nil
}

// ErrKilled is what Kill returns, for the call that a node dies in.
var ErrKilled = errors.New("the node was killed")

// Kill ends a node's context. Its next Start drops its unsynced writes.
func (g *Group) Kill(name string) error {
	if n := g.Up(name); n != nil {
		n.kill()
	}
	return ErrKilled
}

// Crash cuts a node's power. The seed chooses the unsynced writes that survive.
func (g *Group) Crash(name string, seed uint64) {
	_ = g.Kill(name)
	if n := g.nodes[name]; n != nil {
		n.Tasks.Wait()
		_ = n.Cluster.Wait()
		n.Disk.Crash(seed)
	}
}

// Wipe destroys a node with its disk. It starts again as a new member.
func (g *Group) Wipe(name string) {
	g.Crash(name, 0)
	g.Disks[name] = vfs.NewMem()
	g.wiped[name]++
}

// Stop crashes every node.
func (g *Group) Stop() {
	for _, name := range g.Names {
		g.Crash(name, 0)
	}
}
