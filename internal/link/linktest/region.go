package linktest

import (
	"context"
	"sync"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/pki"
)

// Region is edges that run a spool and its shipper, and nothing else.
type Region struct {
	*Group
	shippers *sync.Map // by name
}

// NewRegion starts a region behind wan.
func (w *World) NewRegion(name string, size int, window time.Duration, wan *WAN, cfg link.Config) Region {
	shippers := new(sync.Map)
	return Region{w.NewGroup(pki.Identity{Role: pki.Edge, Region: name, Name: name}, size, func(n *Node) {
		sp := spool.New(n.Cluster, n.Store, name, window)
		shipper := link.NewShipper(sp, n.Cluster, wan.Over(w.Net, n.Name), n.Creds, cfg)
		n.Value, n.HandEarly = sp, shipper.TakeEarlyParts(n.Peer)
		shippers.Store(n.Name, shipper)
		n.Tasks.Go(func() { _ = sp.Run(n.Ctx) })
		n.Tasks.Go(func() { shipper.Run(n.Ctx) })
	}), shippers}
}

// CenterClock returns the time that the center has told the shipper.
func (r Region) CenterClock() time.Time {
	shipper, _ := r.shippers.Load(r.Shipper())
	return time.Unix(0, shipper.(*link.Shipper).CenterClock())
}

// Seal spools windows as a region's leader does, and reports whether some node could.
// It may be called again with the same windows.
func (r Region) Seal(windows ...spool.Window) bool {
	for _, name := range r.Names {
		if n := r.Up(name); n != nil && seal(n, windows) {
			return true
		}
	}
	return false
}

func seal(n *Node, windows []spool.Window) bool {
	ctx, cancel := context.WithTimeout(n.Ctx, 20*time.Second)
	defer cancel()
	const key = "sealed"
	mark := windows[0].Start.String()
	last, err := n.Cluster.Get(ctx, key)
	if err != nil || string(last.Value) == mark {
		return err == nil
	}
	ops, err := n.Value.(*spool.Spool).Stage(ctx, windows...)
	if err != nil {
		return false
	}
	done, _ := n.Cluster.Txn(ctx, []coord.Cond{coord.Unchanged(key, last.Rev)}, append(ops, coord.Put(key, []byte(mark)))...)
	return done
}

// Spooled returns the most windows that any running node sees in the spool.
func (r Region) Spooled() (most int) {
	for _, name := range r.Names {
		if n := r.Up(name); n != nil {
			_, windows := n.Value.(*spool.Spool).Usage()
			most = max(most, windows)
		}
	}
	return most
}

// Drain waits until the spool is empty and returns how long that took. The test
// fails if that is over limit.
func (r Region) Drain(limit time.Duration) time.Duration {
	r.T.Helper()
	began := time.Now()
	for time.Sleep(50 * time.Millisecond); r.Spooled() > 0; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > limit {
			r.T.Fatalf("%d windows are still in the spool after %s", r.Spooled(), limit)
		}
	}
	return time.Since(began)
}

// Shipper returns the name of the node that holds the role, as far as any node knows.
func (r Region) Shipper() string {
	for _, name := range r.Names {
		if n := r.Up(name); n != nil {
			if m, ok := n.Cluster.Holder("shipper"); ok {
				return m.Name
			}
		}
	}
	return ""
}
