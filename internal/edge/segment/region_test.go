package segment

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/vfs"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
)

func TestMain(m *testing.M) {
	if os.Getenv("TRACEFOLD_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
}

// region is a group of nodes on memory disks, network and etcd, in virtual time.
// Its leader polls a Repairer and hands the results to the oracle.
type region struct {
	*testing.T
	opts     Options
	net      *peer.Mem
	etcd     *coord.Mem
	machines []*machine
	oracle   *oracle
	senders  sync.WaitGroup
}

// machine outlives the processes that run on it.
type machine struct {
	r    *region
	name string
	zone string

	mu         sync.Mutex
	disk       *vfs.Mem
	generation int
	proc       *process // nil while it is down
	syncTime   time.Duration
	syncFails  bool
	frozen     chan struct{} // the disk hangs until it is closed
}

type process struct {
	*Node
	id     string
	kill   context.CancelFunc
	exited sync.WaitGroup
	last   uint64 // the frame encoded last; the writer's lock guards it
}

// simulate runs body with a started region of n nodes in three zones.
func simulate(t *testing.T, n int, opts Options, body func(*region)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		r := &region{T: t, opts: opts, net: peer.NewMem(), etcd: coord.NewMem(n)}
		r.oracle = newOracle(r)
		for i := range n {
			m := &machine{r: r, name: fmt.Sprint("n", i), zone: fmt.Sprint("z", i%3), syncTime: 2 * time.Millisecond}
			m.newDisk()
			r.machines = append(r.machines, m)
		}
		defer func() {
			for _, m := range r.machines {
				m.heal()
				m.kill()
			}
			r.senders.Wait()
			time.Sleep(time.Minute)
		}()
		for _, m := range r.machines {
			m.start()
		}
		time.Sleep(2 * time.Second)
		body(r)
	})
}

func (m *machine) set(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *machine) running() *process {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.proc
}

func (m *machine) newDisk() {
	disk := vfs.NewMem()
	disk.SetFault(func(op vfs.Op, _ string) error {
		m.mu.Lock()
		frozen, syncTime, fails := m.frozen, m.syncTime, m.syncFails
		m.mu.Unlock()
		if frozen != nil && op == vfs.OpSync {
			<-frozen
		}
		if op == vfs.OpSync {
			time.Sleep(syncTime/2 + rand.N(syncTime))
			if fails {
				return syscall.EIO
			}
		}
		return nil
	})
	m.set(func() { m.disk, m.generation = disk, m.generation+1 })
}

func (m *machine) start() {
	if m.running() != nil {
		return
	}
	r := m.r
	time.Sleep(time.Millisecond) // the last process frees the address
	ctx, kill := context.WithCancel(context.Background())
	p := &process{id: fmt.Sprint(m.name, "/", m.generation), kill: kill}
	peers := peer.New(r.net.Host(m.name), nil)
	if err := peers.Start(ctx, m.name); err != nil {
		r.Fatal(err)
	}
	r.etcd.Heal(m.name) // Join waits for it
	cluster := r.etcd.Join(ctx, coord.Member{Name: m.name, ID: p.id, Zone: m.zone})
	p.Node = New(m.disk, cluster, peers, r.opts)
	p.exited.Go(func() {
		if err := p.Run(ctx); err != nil {
			r.Error(err)
		}
	})
	p.exited.Go(func() {
		cluster.Lead(ctx, "cuts", func(ctx context.Context, fence coord.Cond) { r.oracle.lead(ctx, p.Repairer(fence)) })
	})
	m.set(func() { m.proc = p })
}

// kill is SIGKILL: unsynced writes stay in the page cache.
func (m *machine) kill() { m.stop(func() {}) }

func (m *machine) cutPower(seed uint64) { m.stop(func() { m.disk.Crash(seed) }) }

// destroy leaves the machine down with an empty disk.
func (m *machine) destroy() {
	m.kill()
	m.newDisk()
}

func (m *machine) stop(then func()) {
	p := m.running()
	if p != nil {
		m.set(func() { m.proc = nil })
		p.kill()
	}
	then()
	m.thaw()
	if p != nil {
		m.r.senders.Go(p.exited.Wait)
	}
}

// pause stops all that others can see of the node, with its connections open.
func (m *machine) pause() {
	m.r.net.Isolate(m.name)
	m.r.etcd.Cut(m.name)
	m.freeze()
}

func (m *machine) freeze() {
	m.set(func() {
		if m.frozen == nil {
			m.frozen = make(chan struct{})
		}
	})
}

func (m *machine) thaw() {
	m.set(func() {
		if m.frozen != nil {
			close(m.frozen)
			m.frozen = nil
		}
	})
}

// heal ends the machine's faults, but does not start it.
func (m *machine) heal() {
	m.r.net.Heal(m.name)
	m.r.etcd.Heal(m.name)
	m.disk.SetCapacity(8 << 30)
	m.set(func() { m.syncTime, m.syncFails = 2*time.Millisecond, false })
	m.thaw()
}

func (m *machine) file(id ID) string { return directory + "/" + string(id) + suffix }

func (r *region) machineOf(holder string) *machine {
	name, _, _ := strings.Cut(holder, "/")
	for _, m := range r.machines {
		if m.name == name {
			return m
		}
	}
	r.Fatalf("no machine for %s", holder)
	return nil
}

// leader returns the machine that runs the Repairer, and the others.
func (r *region) leader() (leader *machine, others []*machine) {
	leader = r.machineOf(r.oracle.repairer().cluster.Self().ID)
	for _, m := range r.machines {
		if m != leader {
			others = append(others, m)
		}
	}
	return leader, others
}

// traffic is what load measured.
type traffic struct {
	mu      sync.Mutex
	acked   int
	failed  int
	slowest time.Duration
	stop    func() // returns when every append has
}

// load appends through each of machines, at random times gap apart on average.
func (r *region) load(gap time.Duration, machines ...*machine) *traffic {
	ctx, cancel := context.WithCancel(r.Context())
	var appends sync.WaitGroup
	tr := &traffic{stop: func() { cancel(); appends.Wait() }}
	for _, m := range machines {
		appends.Go(func() {
			for clock.Sleep(ctx, rand.N(2*gap)) {
				if p := m.running(); p != nil {
					appends.Go(func() { tr.note(time.Now(), r.oracle.send(p, rand.IntN(600))) })
				}
			}
		})
	}
	r.Cleanup(tr.stop)
	return tr
}

func (tr *traffic) note(began time.Time, err error) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if tr.slowest = max(tr.slowest, time.Since(began)); err == nil {
		tr.acked++
	} else {
		tr.failed++
	}
}

// expect stops the load and checks that every append succeeded within a limit
// of virtual time.
func (r *region) expect(tr *traffic, limit time.Duration) {
	r.Helper()
	tr.stop()
	if tr.acked == 0 || tr.failed > 0 || tr.slowest > limit {
		r.Errorf("%d appends acknowledged and %d failed; the slowest took %v, and may take %v", tr.acked, tr.failed, tr.slowest, limit)
	}
}

// await fails the test unless ok comes true within limit.
func (r *region) await(limit time.Duration, what string, ok func() bool) {
	r.Helper()
	for deadline := time.Now().Add(limit); !ok(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("not within %v: %s; the last poll gave %+v", limit, what, r.oracle.latest())
		}
	}
}

// drain restores every machine, waits until all segments are dropped and their
// files deleted, and has the oracle account for every acknowledged frame.
func (r *region) drain() {
	r.Helper()
	for _, m := range r.machines {
		m.heal()
		m.start()
	}
	r.oracle.setKeep(0)
	began := time.Now()
	r.await(2*time.Minute, "all segments are dropped", func() bool { return r.oracle.emptySince(began) })
	r.await(20*time.Second, "only the spares' files are left", func() bool {
		files, bytes := 0, int64(0)
		for _, m := range r.machines {
			files, bytes = files+len(m.disk.Files())-1, bytes+m.running().Bytes() // all but its sizeFile
		}
		return files == spareCount*len(r.machines)*min(copies, len(r.machines)) && bytes == int64(files*markSize)
	})
	r.oracle.account()
}
