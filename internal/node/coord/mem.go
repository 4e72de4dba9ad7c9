package coord

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"
)

// memTimeout is how long a call of a node that is cut off waits.
const memTimeout = 3 * time.Second

var errUnavailable = errors.New("no quorum is reachable")

// Mem stands in for a group's etcd in tests. It uses no sockets, and starts no
// goroutine that outlives the members' contexts.
type Mem struct {
	Epoch int64 // see Cluster.Epoch; set it before any Join
	// ReadDelay is how long the answer to a read is on its way, while the keys may change. Set it before any Join.
	ReadDelay time.Duration
	voters    int

	mu       sync.Mutex
	rev      int64
	entries  map[string]memEntry
	leases   map[leaseID]*time.Timer
	granted  leaseID
	watchers map[*memWatcher]bool
	cut      map[string]bool
	running  map[string]context.Context // each node's latest life
	quorum   []string                   // the voters, if a majority of them is needed
	changed  chan struct{}              // closed when a node joins or heals
	fault    func(name string, puts []string, applied bool) error
	observer func(Entry)
}

type memEntry struct {
	Entry
	lease leaseID
}

type memWatcher struct {
	prefix string
	queue  [][]Entry
	wake   chan struct{}
}

// NewMem returns an empty group that is meant to have at least size nodes.
func NewMem(size int) *Mem {
	return &Mem{voters: size, rev: 1, entries: map[string]memEntry{}, leases: map[leaseID]*time.Timer{},
		watchers: map[*memWatcher]bool{}, cut: map[string]bool{}, running: map[string]context.Context{}, changed: make(chan struct{})}
}

// Join adds a node, and returns once it is live. ID and Addr default to the name; a
// different ID stands for a new disk. Ending ctx is a crash: the lease runs out 4 s later.
func (m *Mem) Join(ctx context.Context, self Member) *Cluster {
	self.ID = cmp.Or(self.ID, self.Name)
	self.Addr = cmp.Or(self.Addr, self.Name)
	client := &memClient{Mem: m, name: self.Name}
	c := newCluster(ctx, client, self, m.voters)
	client.life = c.life
	m.change(func() { m.running[self.Name] = c.life })
	c.join(true)
	return c
}

// Restore writes the entries of another group, but for those under a lease, as a voter's old disk would.
func (m *Mem) Restore(entries []Entry) {
	m.change(func() {
		for _, e := range entries {
			if !strings.HasPrefix(e.Key, livePrefix) && !strings.HasPrefix(e.Key, rolePrefix) {
				m.apply([]Op{Put(e.Key, e.Value)})
			}
		}
	})
}

// Cut separates a node from the group until Heal: its calls fail, its watches
// stall and its lease runs out.
func (m *Mem) Cut(name string) { m.change(func() { m.cut[name] = true }) }

// Heal undoes Cut.
func (m *Mem) Heal(name string) { m.change(func() { delete(m.cut, name) }) }

// NeedQuorum makes the group work only while most of these voters run and are not Cut.
// Otherwise every call fails, Join waits, and no lease runs out.
func (m *Mem) NeedQuorum(voters ...string) { m.change(func() { m.quorum = voters }) }

// Preload writes records with no member, as a restore from a backup does.
func (m *Mem) Preload(ops ...Op) { m.change(func() { m.apply(ops) }) }

// change runs fn under the lock, and wakes the calls that wait for a connection.
func (m *Mem) change(fn func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	fn()
	close(m.changed)
	m.changed = make(chan struct{})
}

func (m *Mem) runs(name string) bool { return m.running[name] != nil && m.running[name].Err() == nil }

func (m *Mem) hasQuorum() bool {
	away := 0
	for _, name := range m.quorum {
		if !m.runs(name) || m.cut[name] {
			away++
		}
	}
	return away == 0 || 2*away < len(m.quorum)
}

// SetFault makes each transaction of the named node call fault twice, before and
// after it is applied, and fail with its error. Nil removes the fault.
func (m *Mem) SetFault(fault func(name string, applied bool) error) {
	if fault == nil {
		m.SetFaultByKeys(nil)
		return
	}
	m.SetFaultByKeys(func(name string, _ []string, applied bool) error { return fault(name, applied) })
}

// SetFaultByKeys is SetFault for a fault that depends on the keys that a transaction sets.
func (m *Mem) SetFaultByKeys(fault func(name string, puts []string, applied bool) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// Observe has fn see each change before any member does. It must not call m.
func (m *Mem) Observe(fn func(Entry)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.observer = fn
}

// find returns the entry at key, or those under it.
func (m *Mem) find(key string, prefix bool) (found []Entry) {
	if !prefix {
		if e, ok := m.entries[key]; ok {
			return []Entry{e.Entry}
		}
		return nil
	}
	for _, e := range m.entries {
		if strings.HasPrefix(e.Key, key) {
			found = append(found, e.Entry)
		}
	}
	slices.SortFunc(found, func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	return found
}

func (m *Mem) apply(ops []Op) {
	var changed []Entry
	for _, op := range ops {
		if op.value != nil {
			e := Entry{op.key, op.value, m.rev + 1}
			m.entries[op.key], changed = memEntry{e, op.lease}, append(changed, e)
			continue
		}
		candidates := m.find(op.key, false)
		if op.end != "" {
			candidates = m.find("", true)
		}
		for _, e := range candidates {
			if op.covers(e.Key) {
				delete(m.entries, e.Key)
				changed = append(changed, Entry{Key: e.Key, Rev: m.rev + 1})
			}
		}
	}
	if len(changed) > 0 {
		m.rev++
	}
	if m.observer != nil {
		for _, e := range changed {
			m.observer(e)
		}
	}
	for w := range m.watchers {
		batch := slices.DeleteFunc(slices.Clone(changed), func(e Entry) bool { return !strings.HasPrefix(e.Key, w.prefix) })
		if len(batch) > 0 {
			w.queue = append(w.queue, batch)
			select {
			case w.wake <- struct{}{}:
			default:
			}
		}
	}
}

func (m *Mem) expire(lease leaseID) {
	if m.leases[lease] == nil {
		return
	}
	m.leases[lease].Stop()
	delete(m.leases, lease)
	var ops []Op
	for _, e := range m.find(ownPrefix, true) {
		if m.entries[e.Key].lease == lease {
			ops = append(ops, Delete(e.Key))
		}
	}
	m.apply(ops)
}

// memClient is one node's backend.
type memClient struct {
	*Mem
	name string
	life context.Context
}

// do runs call under the lock, once the node is connected.
func (c *memClient) do(ctx context.Context, call func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for giveUp := time.Now().Add(memTimeout); ; {
		switch err := cmp.Or(ctx.Err(), c.life.Err()); {
		case err != nil:
			return err
		case !c.cut[c.name] && c.hasQuorum():
			return call()
		case !time.Now().Before(giveUp):
			return errUnavailable
		}
		changed := c.changed
		c.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-c.life.Done():
		case <-time.After(time.Until(giveUp)):
		}
		c.mu.Lock()
	}
}

func (c *memClient) read(ctx context.Context, key string, prefix bool) (entries []Entry, err error) {
	err = c.do(ctx, func() error {
		entries = c.find(key, prefix)
		return nil
	})
	time.Sleep(c.ReadDelay)
	return entries, err
}

func (c *memClient) injected(ops []Op, applied bool) error {
	c.mu.Lock()
	fault := c.fault
	c.mu.Unlock()
	if fault == nil {
		return nil
	}
	var puts []string
	for _, op := range ops {
		if op.value != nil {
			puts = append(puts, op.key)
		}
	}
	return fault(c.name, puts, applied)
}

func (c *memClient) txn(ctx context.Context, conds []Cond, ops []Op) (rev int64, err error) {
	sent := ctx.Err() == nil
	if err := c.injected(ops, false); err != nil {
		return 0, err
	}
	if sent && ctx.Err() != nil { // the fault held it up on its way, where nothing can call it back
		ctx = context.WithoutCancel(ctx)
	}
	err = c.do(ctx, func() error {
		if slices.ContainsFunc(ops, func(op Op) bool { return op.lease != 0 && c.leases[op.lease] == nil }) {
			return errLeaseLost
		}
		if !slices.ContainsFunc(conds, func(cond Cond) bool { return c.entries[cond.key].Rev != cond.rev }) {
			c.apply(ops)
			rev = c.rev
		}
		return nil
	})
	if rev != 0 {
		if err := c.injected(ops, true); err != nil {
			return 0, err
		}
	}
	return rev, err
}

func (c *memClient) watch(ctx context.Context, prefix string, fn func(bool, []Entry)) {
	w := &memWatcher{prefix: prefix, wake: make(chan struct{}, 1)}
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.watchers, w)
	}()
	for all := true; ctx.Err() == nil && c.life.Err() == nil; {
		var batches [][]Entry
		err := c.do(ctx, func() error {
			if all {
				c.watchers[w], w.queue = true, [][]Entry{c.find(prefix, true)}
			}
			batches, w.queue = w.queue, nil
			return nil
		})
		if err != nil {
			continue
		}
		for _, batch := range batches {
			fn(all, batch)
			all = false
		}
		select {
		case <-w.wake:
		case <-ctx.Done():
		}
	}
}

func (c *memClient) grant(ctx context.Context) (lease leaseID, err error) {
	err = c.do(ctx, func() error {
		c.granted++
		id := c.granted
		c.leases[id] = time.AfterFunc(leaseLife, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if t := c.leases[id]; t != nil && !c.hasQuorum() && slices.ContainsFunc(c.quorum, c.runs) {
				t.Reset(leaseLife) // as etcd's next leader would
			} else {
				c.expire(id)
			}
		})
		lease = id
		return nil
	})
	return lease, err
}

func (c *memClient) renew(ctx context.Context, lease leaseID) error {
	return c.do(ctx, func() error {
		if t := c.leases[lease]; t == nil || !t.Stop() {
			return errLeaseLost
		}
		c.leases[lease].Reset(leaseLife)
		return nil
	})
}

func (c *memClient) revoke(ctx context.Context, lease leaseID) error {
	return c.do(ctx, func() error {
		c.expire(lease)
		return nil
	})
}
