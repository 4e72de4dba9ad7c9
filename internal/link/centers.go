package link

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A region may move to another center node movesPerTarget times for each, and then once in each moveEvery. No node may be better.
const movesPerTarget, moveEvery = 3, 5 * time.Minute

// target is where a session goes: to a node through an address, or to whichever node answers there if node is empty.
type target struct{ addr, node string }

func (t target) String() string {
	if t.node == "" {
		return t.addr
	}
	return t.node + " at " + t.addr
}

// covers reports whether a session with another target is one with t too.
func (t target) covers(other target) bool {
	return t.addr == other.addr && (t.node == "" || t.node == other.node)
}

// centers is what an edge knows of the ways to the center's nodes. An address is one target, until
// it has been seen to lead to several nodes. It is then shared, and gives a target for each node that is up.
type centers struct {
	addrs []string

	mu     sync.Mutex
	shared map[string]bool // by address
	up     []string        // as a center node last said
	alone  bool            // the center has never had a second node up
	moves  *rate.Limiter
}

func newCenters(addrs []string) *centers {
	return &centers{addrs: addrs, shared: map[string]bool{}, moves: rate.NewLimiter(0, 0)}
}

// learn takes the nodes that are up, and whether addr has just proved to be shared.
func (c *centers) learn(addr string, up []string, shared bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.alone = len(up) == 1 && (c.alone || c.up == nil)
	c.up, c.shared[addr] = up, c.shared[addr] || shared
}

// widen is called before the region leaves a node for a fault. A balancer may give all of a client's
// connections to one node. So if the region has no other address, it asks for the other nodes through this one.
func (c *centers) widen() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.addrs) == 1 && len(c.up) > 1 {
		c.shared[c.addrs[0]] = true
	}
}

// mayBeShared reports whether addr is shared, or is the only address of a center that may have several nodes.
func (c *centers) mayBeShared(addr string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.shared[addr] || len(c.addrs) == 1 && !c.alone
}

// targets returns them all, in the order of the addresses and then of the nodes' names.
func (c *centers) targets() (all []target) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range c.addrs {
		if !c.shared[addr] {
			all = append(all, target{addr: addr})
			continue
		}
		for _, node := range c.up {
			all = append(all, target{addr, node})
		}
	}
	return all
}

func (c *centers) count() int { return len(c.targets()) }

// nth goes round the targets.
func (c *centers) nth(n int) target {
	all := c.targets()
	return all[n%len(all)]
}

// anyAt goes round the addresses.
func (c *centers) anyAt(n int) target { return target{addr: c.addrs[n%len(c.addrs)]} }

// index returns the place of a target's address in Config.Centers.
func (c *centers) index(t target) int { return slices.Index(c.addrs, t.addr) }

// after returns the target that is so many steps on from t, whose node may be down by now.
func (c *centers) after(t target, steps int) target {
	all := c.targets()
	next := slices.IndexFunc(all, func(o target) bool {
		return cmp.Or(cmp.Compare(c.index(o), c.index(t)), cmp.Compare(o.node, t.node)) > 0
	})
	return all[(max(next, 0)+steps-1)%len(all)]
}

// again returns the target that leads back to the node of a session. It names the node only if that is needed.
func (c *centers) again(t target) target {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.shared[t.addr] {
		t.node = ""
	}
	return t
}

// allowMove reports whether the region has another target, and may move to it now.
func (c *centers) allowMove() bool {
	count := c.count()
	c.mu.Lock()
	defer c.mu.Unlock()
	if movesPerTarget*count > c.moves.Burst() {
		c.moves = rate.NewLimiter(rate.Every(moveEvery), movesPerTarget*count)
	}
	return count > 1 && c.moves.Allow()
}
