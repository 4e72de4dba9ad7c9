package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/memory"
	"tracefold/internal/base/vfs"
	"tracefold/internal/center"
	"tracefold/internal/center/bucket"
	"tracefold/internal/edge"
	"tracefold/internal/node"
	"tracefold/internal/node/config"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
)

var (
	seeds     = flag.Int("seeds", 50, "how many seeds each random test runs")
	firstSeed = flag.Uint64("first-seed", 0, "the seed that they begin with")
	logs      = flag.Bool("logs", false, "print the faults and the nodes' logs")
)

func TestMain(m *testing.M) {
	if flag.Parse(); !*logs {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
}

// someSeeds returns the first n seeds of this run.
func someSeeds(n int) (list []uint64) {
	for i := range uint64(n) {
		list = append(list, *firstSeed+i)
	}
	return list
}

// world is one region and its center.
type world struct {
	bucket    bucket.Bucket // the center's, or nil
	t         *testing.T
	rng       *rand.Rand // for the test's own goroutine, whose draws must not depend on what the system does
	cfg       config.Node
	network   *peer.Mem
	ca        *pki.Authority
	edges     []*machine
	center    *machine
	oracle    *oracle
	custodian *custodian
	script    []string     // the faults, with their times
	mayStop   atomic.Bool  // nodes may stop by themselves
	slotTime  atomic.Int64 // how long an edge takes to merge one slot
}

// machine is one node's hardware, and the process on it.
type machine struct {
	w     *world
	cfg   config.Node
	etcd  *coord.Mem
	disk  *vfs.Mem
	disks int // how many it has had
	skew  atomic.Int64
	slept atomic.Int64 // the part of that which its boot clock has counted

	processor processor

	edge   atomic.Pointer[edge.Edge]
	member atomic.Pointer[coord.Cluster] // nil until it has joined
	peer   *peer.Node
	leave  context.CancelFunc // ends its membership, but not its network
	kill   context.CancelFunc // nil while it is down
	exited chan struct{}
}

// simulate runs scenario on a new world, whose senders run until it calls settle.
func simulate(t *testing.T, seed uint64, edges int, tune func(*config.Node), scenario func(*world)) {
	t.Parallel()
	simulateNow(t, seed, edges, tune, scenario)
}

func simulateNow(t *testing.T, seed uint64, edges int, tune func(*config.Node), scenario func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 0)), network: peer.NewMem()}
		w.cfg = config.Node{Window: 10 * time.Second, Grace: 6 * time.Second, LinkRate: 20e6, DiskBytes: 8 << 30, MemoryBytes: 2 << 30}
		if tune != nil {
			tune(&w.cfg)
		}
		time.Sleep(time.Duration(w.rng.Int64N(int64(time.Minute))))
		w.build(edges)
		w.guard()
		defer w.stop()
		for _, m := range append(w.edges, w.center) {
			m.start()
		}
		w.oracle = startOracle(w, seed)
		scenario(w)
	})
}

func (w *world) build(edges int) {
	host := func(name string) cluster.Host {
		return cluster.Host{Peer: name + ":1", HTTP: name + ":2", Link: name + ":3"}
	}
	layout := cluster.Layout{Centers: []cluster.Host{host("c")}, Regions: []cluster.Region{{Name: "r1"}}, Settings: w.cfg}
	for i := range edges {
		layout.Regions[0].Edges = append(layout.Regions[0].Edges, host(fmt.Sprint("e", i)))
	}
	var err error
	w.ca, err = pki.NewAuthority()
	w.must(err)
	etcd := map[string]*coord.Mem{pki.Center: coord.NewMem(1), pki.Edge: coord.NewMem(edges)}
	for _, cfg := range layout.Nodes() {
		m := &machine{w: w, cfg: cfg, etcd: etcd[cfg.Role], disk: vfs.NewMem()}
		if cfg.Role == pki.Center {
			w.center = m
		} else {
			w.edges = append(w.edges, m)
		}
	}
	w.needVoters()
}

// needVoters makes the region's etcd work only while most voters do.
func (w *world) needVoters() {
	var voters []string
	for _, m := range w.voters() {
		voters = append(voters, m.cfg.Name)
	}
	w.edges[0].etcd.NeedQuorum(voters...)
}

func (w *world) voters() []*machine { return w.edges[:len(w.edges[0].cfg.Voters)] }

// majority returns just most of the voters, with m if it is one.
func (w *world) majority(m *machine) []*machine {
	voters := w.voters()
	first := max(slices.Index(voters, m), 0)
	return slices.Concat(voters, voters)[first : first+len(voters)/2+1]
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) stop() {
	w.oracle.abort()
	for _, m := range append(w.edges, w.center) {
		m.crash()
	}
	w.network.Heal()
	time.Sleep(10 * time.Minute) // lets the last timers fire
}

// pause waits for a random time of up to most.
func (w *world) pause(most time.Duration) { time.Sleep(time.Duration(w.rng.Int64N(int64(most)))) }

func (m *machine) start() {
	if m.kill != nil {
		return
	}
	slog.Info("SIM start", "node", m.cfg.Name)
	m.w.custodian.watch(m)
	var ctx context.Context
	ctx, m.kill = context.WithCancel(context.Background())
	m.exited = make(chan struct{})
	env := node.Env{
		Config: m.cfg, FS: m.disk, Network: m.w.network.Host(m.cfg.Name), Memory: memory.NewBudget(int64(m.cfg.MemoryBytes)),
		Now:    func() time.Time { return time.Now().Add(time.Duration(m.skew.Load())) },
		Asleep: func() time.Duration { return time.Duration(m.slept.Load()) },

		Processor: &m.processor,
		Merged:    m.w.mergeCore(ctx),
	}
	// Each start has a new certificate, as a machine that was off for years needs one.
	creds, err := m.w.ca.Credentials(pki.Identity{Role: m.cfg.Role, Region: m.cfg.Region, Name: m.cfg.Name})
	m.w.must(err)
	env.Peer = peer.New(env.Network, creds)
	m.w.must(env.Peer.Start(ctx, m.cfg.Peer))
	self := coord.Member{Name: m.cfg.Name, ID: fmt.Sprint(m.cfg.Name, "#", m.disks), Addr: m.cfg.Peer, DropKeys: strings.Join(m.cfg.DropKeys, "\n")}
	for _, v := range m.cfg.Voters {
		self.Voter = self.Voter || v.Name == self.Name
	}
	ctx, m.leave = context.WithCancel(ctx)
	m.member.Store(nil)
	m.peer = env.Peer
	defer synctest.Wait() // it has joined by then, unless there is no quorum
	go func() {
		defer close(m.exited)
		if env.Cluster = m.etcd.Join(ctx, self); ctx.Err() != nil {
			return
		}
		m.member.Store(env.Cluster)
		if err := env.Serve(m.serve); err != nil && m.w.mayStop.Load() {
			slog.Error("SIM stop", "node", m.cfg.Name, "error", err)
		} else if err != nil {
			m.w.t.Errorf("%s stopped by itself: %v", m.cfg.Name, err)
		}
	}()
}

func (m *machine) serve(ctx context.Context, env node.Env) error {
	if m.cfg.Role == pki.Center {
		return center.ServeWith(ctx, env, m.w.bucket)
	}
	e := edge.New(env)
	m.edge.Store(e)
	defer m.edge.Store(nil)
	return e.Run(ctx)
}

var errPowerOff = errors.New("the power is off")

// powerOff makes everything that the process does from now on come to nothing.
func (m *machine) powerOff() {
	m.disk.SetFault(func(vfs.Op, string) error { return errPowerOff })
	m.isolate()
}

// crash cuts the power.
func (m *machine) crash() {
	torn := m.w.rng.Uint64N(4)
	if m.kill == nil {
		return
	}
	slog.Info("SIM crash", "node", m.cfg.Name)
	m.kill()
	m.powerOff()
	<-m.exited
	synctest.Wait()
	m.kill = nil
	m.disk.SetFault(nil)
	m.disk.Crash(torn)
	m.heal()
}

// crashAll cuts the power of several machines at one instant.
func crashAll(machines ...*machine) {
	for _, m := range machines {
		if m.kill != nil {
			m.kill()
			m.powerOff()
		}
	}
	for _, m := range machines {
		m.crash()
	}
}

// crashAtStep cuts the power at the machine's nth step from now that changes its
// disk or etcd, other than for segments, or else after within.
func (m *machine) crashAtStep(n int, within time.Duration) {
	var left atomic.Int64
	left.Store(int64(n))
	hit := make(chan struct{})
	strike := sync.OnceFunc(func() { close(hit) })
	step := func(counts bool) error {
		if counts && left.Add(-1) < 0 || left.Load() < 0 {
			strike()
			return errPowerOff
		}
		return nil
	}
	m.disk.SetFault(func(op vfs.Op, name string) error {
		return step(op != vfs.OpRead && op != vfs.OpOpen && op != vfs.OpList && (len(name) < 8 || name[:8] != "segments"))
	})
	m.etcd.SetFault(func(name string, _ bool) error {
		if name != m.cfg.Name {
			return nil
		}
		return step(true)
	})
	select {
	case <-hit:
	case <-time.After(within):
	}
	m.crash()
	m.etcd.SetFault(nil)
}

// restartAtStep is crashAtStep within 3 s, and a start up to 10 s after the crash. When it
// returns does not depend on when the step came, so a seed fixes the later faults.
func (m *machine) restartAtStep(n int) {
	latest := time.Now().Add(3 * time.Second)
	m.crashAtStep(n, time.Until(latest))
	spare := time.Until(latest)
	m.w.pause(10 * time.Second)
	m.start()
	time.Sleep(spare)
}

// replaceDisk gives a machine that is down another disk, and so a new identity.
func (m *machine) replaceDisk(disk *vfs.Mem) {
	m.disk, m.disks = disk, m.disks+1
	m.w.custodian.watch(m)
}

// isolate cuts the machine off. To the others it looks paused.
func (m *machine) isolate() {
	m.w.network.Isolate(m.cfg.Name)
	m.etcd.Cut(m.cfg.Name)
}

func (m *machine) heal() {
	m.w.network.Heal(m.cfg.Name)
	m.etcd.Heal(m.cfg.Name)
}

// freeze pauses the machine at its next transaction, or after a second. That transaction,
// and all that the machine was sending, arrives only after d, as it does from a stopped process.
// Its timers go on, though.
func (m *machine) freeze(d time.Duration) {
	thawed, stop := make(chan struct{}), sync.OnceFunc(m.isolate)
	m.etcd.SetFault(func(name string, applied bool) error {
		if name == m.cfg.Name && !applied {
			stop()
			<-thawed
		}
		return nil
	})
	time.Sleep(time.Second)
	stop()
	time.Sleep(d)
	m.etcd.SetFault(nil)
	m.heal()
	close(thawed)
}

// rejoin ends the machine's membership as coord.ErrRejoin does: its work must stop
// while its peers stay as they are, reachable or not.
func (m *machine) rejoin() {
	m.leave()
	if time.Sleep(5 * time.Second); !isClosed(m.exited) {
		_ = pprof.Lookup("goroutine").WriteTo(m.w.t.Output(), 1)
		m.w.t.Errorf("%s does not stop", m.cfg.Name)
	}
	m.crash()
	m.start()
}

func isClosed(c chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// cutLink cuts the region off from the center, until the center is healed.
func (w *world) cutLink() {
	for _, m := range w.edges {
		w.network.Cut(m.cfg.Name, w.center.cfg.Name)
		w.network.Cut(w.center.cfg.Name, m.cfg.Name)
	}
}

// holder returns the edge that has a role, or any if none has.
func (w *world) holder(role string) *machine {
	other := w.edges[w.rng.IntN(len(w.edges))]
	for _, m := range w.edges {
		member := m.member.Load()
		if m.kill == nil || member == nil {
			continue
		}
		if holder, ok := member.Holder(role); ok && holder.Name == m.cfg.Name {
			return m
		}
	}
	return other
}
