package ledger_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/store"
)

// nodes is a center of three, whose nodes a test can cut off from their power.
type nodes struct {
	t       *testing.T
	cfg     ledger.Config
	network *peer.Mem
	etcd    *coord.Mem
	all     [3]*member
}

type member struct {
	*query.Engine
	ledger  *ledger.Ledger
	cluster *coord.Cluster
	store   *store.Store
	disk    *vfs.Mem
	stop    context.CancelFunc
	running sync.WaitGroup
}

func startNodes(t *testing.T, cfg ledger.Config) *nodes {
	c := &nodes{t: t, cfg: cfg, network: peer.NewMem(), etcd: coord.NewMem(3)}
	for i := range c.all {
		c.start(i, vfs.NewMem())
	}
	t.Cleanup(c.stopAll)
	return c
}

func (c *nodes) start(i int, disk *vfs.Mem) {
	ctx, stop := context.WithCancel(context.Background())
	name, n := fmt.Sprint("c", i), &member{disk: disk, stop: stop}
	host := peer.New(c.network.Host(name), nil)
	if err := host.Start(ctx, name); err != nil {
		c.t.Fatal(err)
	}
	n.cluster = c.etcd.Join(ctx, coord.Member{Name: name, ID: name, Addr: name})
	n.store = store.New(disk, n.cluster, host)
	n.ledger = ledger.New(n.cluster, n.store, c.cfg)
	n.Engine = query.New(n.ledger, n.store, query.Limits{CacheBytes: 4 << 20})
	n.running.Go(func() { _ = n.store.Run(ctx) })
	n.running.Go(func() { n.ledger.Run(ctx) })
	c.all[i] = n
}

func (c *nodes) stopAll() {
	for _, n := range c.all {
		n.stop()
		n.running.Wait()
	}
	synctest.Wait()
}

// restartAll starts every node on another etcd, and on what a function makes of its disk.
func (c *nodes) restartAll(etcd *coord.Mem, disk func(*vfs.Mem) *vfs.Mem) {
	c.stopAll()
	c.etcd = etcd
	for i, n := range c.all {
		c.start(i, disk(n.disk))
	}
}

// kill cuts the power of some node at one of the center's next writes to a disk or to etcd, and starts it again.
// It reports whether any came within a few seconds.
func (c *nodes) kill(random *rand.Rand) bool {
	var writes atomic.Int64
	writes.Store(1 + random.Int64N(40))
	victim := make(chan int, 1)
	write := func(i int) error {
		if writes.Add(-1) != 0 {
			return nil
		}
		c.all[i].stop()
		victim <- i
		return syscall.EIO
	}
	c.etcd.SetFault(func(name string, _ bool) error { return write(int(name[1] - '0')) })
	for i, n := range c.all {
		n.disk.SetFault(func(op vfs.Op, _ string) error {
			if op != vfs.OpSync {
				return nil
			}
			return write(i)
		})
	}
	time.Sleep(2 * time.Second)
	c.etcd.SetFault(nil)
	for _, n := range c.all {
		n.disk.SetFault(nil)
	}
	synctest.Wait()
	if len(victim) == 0 {
		return false
	}
	i := <-victim
	c.all[i].running.Wait()
	disk := c.all[i].disk
	disk.Crash(random.Uint64())
	time.Sleep(time.Duration(random.IntN(20)) * time.Second)
	c.start(i, disk)
	time.Sleep(10 * time.Second)
	return true
}

func (c *nodes) view() *ledger.View {
	v, err := c.all[0].ledger.View(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	return v
}

// settle waits until the owners have nothing left to do.
func (c *nodes) settle() {
	for last, waited := (*ledger.View)(nil), 0; last != c.view() || !last.Settled(); waited++ {
		if last = c.view(); waited == 1000 {
			c.t.Fatal("the owners never finish")
		}
		time.Sleep(11 * time.Second)
	}
}

// etcdBytes returns the size of the keys and values of the ledger and the store.
func (c *nodes) etcdBytes() (n int) {
	for _, prefix := range []string{"ledger/", "store/"} {
		entries, err := c.all[0].cluster.List(c.t.Context(), prefix)
		if err != nil {
			c.t.Fatal(err)
		}
		for _, e := range entries {
			n += len(e.Key) + len(e.Value)
		}
	}
	return n
}
