package coord

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tracefold/internal/base/version"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

func TestMain(m *testing.M) {
	history = 2 * time.Second          // every test runs under constant compaction
	_ = flag.Set("test.parallel", "8") // the tests mostly wait, however few cores there are
	os.Exit(m.Run())
}

// group is a set of nodes with real etcd. Their peer ports are on a Mem network.
type group struct {
	t         testing.TB
	dir       string
	authority *pki.Authority
	network   *peer.Mem
	voters    []Voter           // that nodes are configured with
	raft      map[string]string // by name
	refused   chan error        // if set, gets the errors of nodes that cannot start
	peers     map[string]string // that nodes are configured with
	settings  string            // that nodes are started with
	build     version.Range     // likewise
	writes    sync.Map          // the group version that each node writes, by name
	notes     string            // the folder for each node's Config.Note, or ""
	waiting   sync.Map          // each node's last reason for not joining, by name

	mu    sync.Mutex
	nodes map[string]*process
}

// process runs a node as the product does, joining again when told to.
type process struct {
	stop    func()
	mu      sync.Mutex
	cluster *Cluster
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var nextHost struct {
	sync.Mutex
	n int
}

// freeAddr returns a loopback address that no other socket is given while its node is down.
func freeAddr() string {
	nextHost.Lock()
	defer nextHost.Unlock()
	for {
		nextHost.n++
		addr := fmt.Sprintf("127.0.0.1:%d", 10000+(os.Getpid()*97+nextHost.n)%10000) // below the ephemeral ports
		if l, err := net.Listen("tcp", addr); err == nil {
			l.Close()
			return addr
		}
	}
}

func newGroup(t testing.TB, voters ...string) *group {
	g := &group{t: t, dir: t.TempDir(), authority: must(pki.NewAuthority()), network: peer.NewMem(), nodes: map[string]*process{}, raft: map[string]string{}}
	g.configure(voters...)
	t.Cleanup(func() {
		var names []string
		for name := range g.nodes {
			names = append(names, name)
		}
		g.stop(names...)
	})
	return g
}

func (g *group) raftAddr(name string) string {
	if g.raft[name] == "" {
		g.raft[name] = freeAddr()
	}
	return g.raft[name]
}

// configure replaces the voters in the configuration that nodes are started with.
func (g *group) configure(names ...string) {
	g.voters = nil
	for _, name := range names {
		g.voters = append(g.voters, Voter{Name: name, Addr: name + ":1", RaftAddr: g.raftAddr(name)})
	}
}

// firstRoute returns where a node's calls to etcd go first.
func firstRoute(c *Cluster) route {
	routes, _, err := c.backend.(*client).routes()
	return must(routes, err)[0]
}

func (g *group) credentials(id pki.Identity) *pki.Credentials {
	files := must(must(g.authority.Issue(id, nil)).Save(g.t.TempDir(), id.Name))
	return must(pki.Load(files.CA, files.Cert, files.Key))
}

func (g *group) dataDir(name string) string { return filepath.Join(g.dir, name) }

// launch starts nodes without waiting for them.
func (g *group) launch(names ...string) {
	for _, name := range names {
		peerCtx, stopPeer := context.WithCancel(context.Background())
		ctx, cancel := context.WithCancel(context.Background())
		node := peer.New(g.network.Host(name), g.credentials(pki.Identity{Role: pki.Edge, Region: "r1", Name: name}))
		var tasks, serving sync.WaitGroup
		serving.Go(func() { _ = node.Serve(peerCtx, name+":1") })
		p := &process{stop: func() { stopPeer(); serving.Wait(); cancel(); tasks.Wait() }} // no farewell, as in a crash
		cfg := Config{Name: name, Dir: g.dataDir(name), Addr: name + ":1", RaftAddr: g.raftAddr(name), Seed: slices.Clone(g.voters), Peer: node, Keep: []string{"segments"}, Settings: g.settings, Peers: g.peers}
		cfg.Supports, cfg.Write = g.build, func(at version.Number) { g.writes.Store(name, at) }
		cfg.Waiting = func(reason error) { g.waiting.Store(name, reason) }
		if g.notes != "" {
			cfg.Note = filepath.Join(g.notes, name)
		}
		tasks.Go(func() {
			for ctx.Err() == nil {
				c, err := Start(ctx, cfg)
				if err != nil {
					if errors.Is(err, errFatal) && g.refused != nil {
						g.refused <- err
					} else if ctx.Err() == nil {
						g.t.Errorf("starting %s: %v", name, err)
					}
					return
				}
				p.mu.Lock()
				p.cluster = c
				p.mu.Unlock()
				_ = c.Wait()
			}
		})
		g.mu.Lock()
		g.nodes[name] = p
		g.mu.Unlock()
	}
}

func (g *group) start(names ...string) {
	g.t.Helper()
	g.launch(names...)
	for _, name := range names {
		g.node(name)
	}
}

// joined returns the node's Cluster, or nil while it has none.
func (g *group) joined(name string) *Cluster {
	g.mu.Lock()
	p := g.nodes[name]
	g.mu.Unlock()
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cluster == nil || p.cluster.Context().Err() != nil {
		return nil
	}
	return p.cluster
}

func (g *group) node(name string) (c *Cluster) {
	g.t.Helper()
	eventually(g.t, name+" joins", func() bool { c = g.joined(name); return c != nil })
	return c
}

// says reports whether a node's last reason for not joining has some text.
func (g *group) says(name, text string) bool {
	reason, _ := g.waiting.Load(name)
	return strings.Contains(fmt.Sprint(reason), text)
}

func (g *group) server(name string) *server { return g.node(name).node.running() }

func (g *group) stop(names ...string) {
	var stops sync.WaitGroup
	g.mu.Lock()
	for _, name := range names {
		stops.Go(g.nodes[name].stop)
		delete(g.nodes, name)
	}
	g.mu.Unlock()
	stops.Wait()
}

func (g *group) wipe(names ...string) {
	for _, name := range names {
		check(g.t, os.RemoveAll(g.dataDir(name)))
	}
}

// backup copies the nodes' directories, and returns a function that puts them back.
func (g *group) backup(names ...string) (restore func()) {
	dir := g.t.TempDir()
	for _, name := range names {
		to := filepath.Join(dir, name)
		for os.CopyFS(to, os.DirFS(g.dataDir(name))) != nil { // a file of a running node went away
			check(g.t, os.RemoveAll(to))
		}
	}
	return func() {
		g.wipe(names...)
		for _, name := range names {
			check(g.t, os.CopyFS(g.dataDir(name), os.DirFS(filepath.Join(dir, name))))
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, cond func() bool) {
	t.Helper()
	for deadline := time.Now().Add(90 * time.Second); !cond(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still waiting until " + what)
		}
	}
}

// put writes through the named node, trying until the group has a quorum.
func (g *group) put(name, key, value string) {
	g.t.Helper()
	eventually(g.t, name+" can write", func() bool {
		ok, _ := g.node(name).Txn(g.t.Context(), nil, Put(key, []byte(value)))
		return ok
	})
}

func (g *group) expect(name, key, want string) {
	g.t.Helper()
	var e Entry
	eventually(g.t, name+" can read", func() bool {
		var err error
		e, err = g.node(name).Get(g.t.Context(), key)
		return err == nil
	})
	if string(e.Value) != want {
		g.t.Fatalf("%s reads %s = %q, want %q", name, key, e.Value, want)
	}
}
