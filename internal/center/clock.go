package center

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/node"
	"tracefold/internal/node/peer"
)

const (
	clockPath = "/center/clock"
	// readClocksEvery is the pause between two readings of the other nodes' clocks.
	readClocksEvery = 2 * time.Second
	// clockSlack is how long a reading may take, and so more than it can be wrong by.
	clockSlack = time.Second
	// leastStep is more than the median can seem to move between two readings.
	leastStep = 2 * clockSlack
	// believeStep is for how long the time before a step remains a candidate, even if the center's time has followed the step.
	believeStep = time.Hour
	// trustRegion is for how long a silent region's time is carried on. It falls behind if this machine sleeps.
	trustRegion = 10 * time.Minute
)

// sharedClock is the center's time. That says which region is overdue, when a window was applied and what a rule has seen,
// so one node's wrong clock would make its answers contradict the others'. It is the median of the nodes' clocks,
// unless the regions contradict that. See journal/center-time.md.
type sharedClock struct {
	env    node.Env
	own    func() time.Time
	others atomic.Pointer[map[string]reading] // by name; that of a node which is away stands
	// steady is the median as it was before any step.
	steady atomic.Pointer[reading]
	// regions has the times that the regions have lately told.
	regions atomic.Pointer[[]reading]
}

// reading is a node's clock at a moment of this node's monotonic one.
type reading struct{ clock, at time.Time }

// now returns what the clock says by now, unless it has stepped.
func (r reading) now() time.Time { return r.clock.Add(time.Since(r.at)) }

func newSharedClock(env node.Env) *sharedClock {
	c := &sharedClock{env: env, own: env.Now}
	if c.own == nil {
		c.own = time.Now
	}
	c.others.Store(new(map[string]reading))
	c.regions.Store(new([]reading))
	c.steady.Store(&reading{c.own().UTC(), time.Now()})
	peer.HandleJSON(env.Peer, clockPath, func(context.Context, struct{}) (time.Time, error) { return c.own().UTC(), nil })
	return c
}

// now returns the center's time.
func (c *sharedClock) now() time.Time {
	now := c.median()
	var told []time.Time
	for _, r := range *c.regions.Load() {
		told = append(told, r.now())
	}
	if len(told) == 0 {
		return now
	}
	// After a step, either the time before it or the time after it is wrong. The regions say which.
	if before := c.steady.Load().now(); now.Sub(before).Abs() > leastStep {
		if theirs := middle(before, told); theirs.Sub(before).Abs() < theirs.Sub(now).Abs() {
			now = before
		}
	}
	// Clocks that were wrong from the start show no step. Two regions outvote those.
	if all := middle(now, append(told, now)); all.Sub(now).Abs() > clock.Far {
		return all
	}
	return now
}

// middle returns the median of some times, which it sorts. Of an even number, it is as near to t as it can be.
func middle(t time.Time, all []time.Time) time.Time {
	slices.SortFunc(all, time.Time.Compare)
	return clock.Earlier(clock.Later(t, all[(len(all)-1)/2]), all[len(all)/2])
}

// median keeps to the node's own clock unless most others are clearly to one side of it.
func (c *sharedClock) median() time.Time {
	own, others := c.own().UTC(), *c.others.Load()
	clocks := []time.Time{own}
	for _, r := range others {
		clocks = append(clocks, r.now())
	}
	if median := middle(own, clocks); median.Sub(own).Abs() > clockSlack {
		return median
	}
	return own
}

// run follows the other nodes' clocks, and those in the regions' heartbeats, until ctx ends.
func (c *sharedClock) run(ctx context.Context, l *ledger.Ledger) {
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { c.followRegions(ctx, l) })
	var own, shared clock.Watch
	for running := true; running; running = clock.Sleep(ctx, readClocksEvery) {
		alone := len(*c.others.Load()) == 0
		c.read(ctx)
		median, now, steady := c.median(), c.now(), c.steady.Load()
		met := alone && len(*c.others.Load()) > 0 // its own clock may have been the wrong one
		if met || median.Sub(steady.now()).Abs() <= leastStep || time.Since(steady.at) > believeStep && median.Sub(now).Abs() <= leastStep {
			c.steady.Store(&reading{median, time.Now()})
		}
		own.Compare("This node's clock", "the center's time", c.own().Sub(now))
		var furthest time.Duration
		for _, r := range *c.regions.Load() {
			if ahead := now.Sub(r.now()); ahead.Abs() > furthest.Abs() {
				furthest = ahead
			}
		}
		shared.Compare("The center's time", "a region's", furthest)
	}
}

// followRegions reads each new heartbeat, whichever node it came to.
func (c *sharedClock) followRegions(ctx context.Context, l *ledger.Ledger) {
	last := map[string]reading{}
	for clock.Sleep(ctx, clockSlack/4) {
		var recent []reading
		for _, r := range l.Cached().Regions {
			if r.Heartbeat == nil {
				continue
			}
			told := r.Heartbeat.Status.Clock
			switch before, known := last[r.Name]; {
			case !known: // it may be of any age
				last[r.Name] = reading{clock: told}
			case !told.IsZero() && !told.Equal(before.clock):
				last[r.Name] = reading{told, time.Now()}
			}
			if time.Since(last[r.Name].at) < trustRegion {
				recent = append(recent, last[r.Name])
			}
		}
		c.regions.Store(&recent)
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
