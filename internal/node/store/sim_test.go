package store

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

// sim is a simulated group of nodes, named n0, n1 and so on.
type sim struct {
	t       *testing.T
	etcd    *coord.Mem
	network *peer.Mem
	nodes   []*testNode
	files   map[string][]byte // what was committed
	disks   sync.Map          // each node's present one
}

type testNode struct {
	*Store
	member coord.Member
	disk   *vfs.Mem
	owner  string
	stop   func() // nil while it is down
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// simulate runs test on one node for each of zones.
func simulate(t *testing.T, zones string, test func(g *sim)) {
	synctest.Test(t, func(t *testing.T) {
		g := &sim{t: t, etcd: coord.NewMem(min(len(zones), 3)), network: peer.NewMem(), files: map[string][]byte{}}
		for i, zone := range zones {
			name := fmt.Sprint("n", i)
			g.nodes = append(g.nodes, &testNode{member: coord.Member{Name: name, ID: name, Addr: name, Zone: string(zone)}, disk: vfs.NewMem()})
			g.start(i)
		}
		synctest.Wait()
		test(g)
	})
}

func (g *sim) start(i int) {
	n := g.nodes[i]
	ctx, cancel := context.WithCancel(g.t.Context())
	node := peer.New(g.network.Host(n.member.Name), nil)
	g.disks.Store(i, n.disk)
	var s *Store
	s = New(watchedDisk{n.disk, g, func() *Store { return s }}, g.etcd.Join(ctx, n.member), node)
	own := n.owner
	s.SetOwner(own, func(owner string) bool { return owner == own })
	var tasks sync.WaitGroup
	tasks.Go(func() { _ = node.Serve(ctx, n.member.Addr) })
	tasks.Go(func() { _ = s.Run(ctx) })
	n.Store, n.stop = s, func() { cancel(); tasks.Wait() }
	synctest.Wait()
}

// crash cuts a node's power.
func (g *sim) crash(i int, seed uint64) {
	n := g.nodes[i]
	n.stop()
	synctest.Wait()
	n.disk.Crash(seed)
	n.stop = nil
}

// replace restarts a node on another disk, under a new identity.
func (g *sim) replace(i int, disk *vfs.Mem) {
	if g.nodes[i].stop != nil {
		g.crash(i, 0)
	}
	g.nodes[i].disk = disk
	g.nodes[i].member.ID += "'"
	g.start(i)
}

func content(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(b)
	return b
}

// put stores a file through node i.
func (g *sim) put(i int, name string, size int) Ref {
	g.t.Helper()
	ref := must(g.nodes[i].Stage(g.t.Context(), name, content(size)))
	if !g.commit(i, ref.Op()) {
		g.t.Fatalf("%s could not be named", name)
	}
	g.files[name] = content(size)
	return ref
}

func (g *sim) commit(i int, ops ...coord.Op) bool {
	return must(g.nodes[i].cluster.Txn(g.t.Context(), nil, ops...))
}

func (g *sim) fill(files int) {
	for i := range files {
		g.put(i%len(g.nodes), fmt.Sprint("f", i), 1000*i)
	}
	time.Sleep(5 * time.Second)
}

// holders returns the running nodes that have a sound copy of the object on disk.
func (g *sim) holders(o Object) (nodes []int) {
	for i, n := range g.nodes {
		if _, err := readCopy(n.disk, o, 0, o.Size); err == nil && n.stop != nil {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// verify checks that every file reads right everywhere, and has exactly copies
// copies, which are the listed ones.
func (g *sim) verify(copies int) {
	g.t.Helper()
	up := slices.DeleteFunc(slices.Clone(g.nodes), func(n *testNode) bool { return n.stop == nil })
	for name, want := range g.files {
		r := must(up[0].lookup(g.t.Context(), name))
		holders := g.holders(r.Object)
		if len(holders) != copies || slices.ContainsFunc(holders, func(i int) bool { return !slices.Contains(r.holders, g.nodes[i].member.ID) }) {
			g.t.Fatalf("%s is on %v and listed on %v; want %d copies", name, holders, r.holders, copies)
		}
		for _, n := range up {
			if got, err := n.Get(g.t.Context(), name); err != nil || !bytes.Equal(got, want) {
				g.t.Fatalf("%s reads %d of %d bytes of %s: %v", n.member.Name, len(got), len(want), name, err)
			}
		}
	}
}

// copiesOnDisk counts the files on all disks.
func (g *sim) copiesOnDisk() (count int) {
	for _, n := range g.nodes {
		count += len(n.disk.Files())
	}
	return count
}
