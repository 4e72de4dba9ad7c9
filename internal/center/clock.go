package center

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node"
	"tracefold/internal/node/peer"
)

const (
	clockPath = "/center/clock"
	// readClocksEvery is the pause between two readings of the other nodes' clocks.
	readClocksEvery = 2 * time.Second
	// clockSlack is how long a reading may take, and so more than it can be wrong by.
	clockSlack = time.Second
)

// sharedClock is the center's time: the median of its nodes' clocks. That says which region is overdue and what a rule
// has seen, so one node's wrong clock would make its answers contradict the others'.
type sharedClock struct {
	env    node.Env
	own    func() time.Time
	others atomic.Pointer[map[string]reading] // by name; that of a node which is away stands
}

// reading is a node's clock at a moment of this node's monotonic one.
type reading struct{ clock, at time.Time }

func newSharedClock(env node.Env) *sharedClock {
	c := &sharedClock{env: env, own: env.Now}
	if c.own == nil {
		c.own = time.Now
	}
	c.others.Store(new(map[string]reading))
	peer.HandleJSON(env.Peer, clockPath, func(context.Context, struct{}) (time.Time, error) { return c.own().UTC(), nil })
	return c
}

// now returns the center's time.
func (c *sharedClock) now() time.Time {
	if len(*c.others.Load()) == 0 {
		return time.Now().UTC() // as own, but in a simulation, whose oracle takes a lone center's applied_at for the true time
	}
	return c.median()
}

// median keeps to the node's own clock unless most others are clearly to one side of it.
func (c *sharedClock) median() time.Time {
	own, others := c.own().UTC(), *c.others.Load()
	clocks := []time.Time{own}
	for _, r := range others {
		clocks = append(clocks, r.clock.Add(time.Since(r.at)))
	}
	slices.SortFunc(clocks, time.Time.Compare)
	median := clock.Earlier(clock.Later(own, clocks[(len(clocks)-1)/2]), clocks[len(clocks)/2])
	if median.Sub(own).Abs() > clockSlack {
		return median
	}
	return own
}

func (c *sharedClock) run(ctx context.Context) {
	for c.read(ctx); clock.Sleep(ctx, readClocksEvery); {
		c.read(ctx)
	}
}

func (c *sharedClock) read(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, clockSlack)
	defer cancel()
	members := c.env.Cluster.Known()
	readings := make([]reading, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		if readings[i] = (*c.others.Load())[m.Name]; m.Session == "" || m.Name == c.env.Cluster.Self().Name {
			continue
		}
		calls.Go(func() {
			asked := time.Now()
			told, err := peer.CallJSON[struct{}, time.Time](ctx, c.env.Peer, m.Addr, clockPath, struct{}{})
			if took := time.Since(asked); err == nil && took <= clockSlack { // it was not paused meanwhile
				readings[i] = reading{told, asked.Add(took / 2)}
			}
		})
	}
	calls.Wait()
	others := map[string]reading{}
	for i, r := range readings {
		if !r.at.IsZero() {
			others[members[i].Name] = r
		}
	}
	c.others.Store(&others)
}
