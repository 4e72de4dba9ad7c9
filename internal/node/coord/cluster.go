package coord

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/version"
)

const (
	ownPrefix   = "coord/"
	knownPrefix = ownPrefix + "known/" // by name: the Member, without its session
	livePrefix  = ownPrefix + "live/"  // by name: a presence, under the node's lease
	rolePrefix  = ownPrefix + "role/"  // by role: the holder's presence, under its lease

	retryEvery = 200 * time.Millisecond
)

// ErrRejoin ends a Cluster whose view of the group no longer holds: the group was
// rebuilt, this node was forgotten, or its etcd failed. Stop everything that used
// the Cluster, and call Start again.
var ErrRejoin = errors.New("the node must join its group again")

// Member is one node of the group.
type Member struct {
	Name     string
	ID       string // the name and the disk's identity; new after an empty or old disk
	Session  string // new at each start, and kept when a lease is lost; empty while away
	Addr     string // of its peer port
	Zone     string
	Voter    bool
	Settings string `json:",omitempty"` // see Config
	DropKeys string `json:",omitempty"` // those of its Config, a line each
	Draining bool   // it should be given no new work or copies
	Leaving  bool   `json:",omitempty"` // see SetLeaving
	// Lists is set if it last joined with a release that keeps an inventory of its files, which those up to 1672ed94 do not.
	Lists bool `json:",omitempty"`
	// Build is the program that it last joined with, and Supports the group versions of that. See upgrade.go.
	Build    string        `json:",omitempty"`
	Supports version.Range `json:",omitzero"`
	// Dedicated says that it is a voter of a large group, and should get work only if no other node can. See large.go.
	Dedicated bool `json:"-"`
	// Spared says why it should have work and roles only if no other node can, if it is too slow for them. See SlowMark.
	Spared string `json:"-"`
}

// Cluster is one node's membership of its group. It is safe for concurrent use.
type Cluster struct {
	backend backend
	size    int // the least, on Mem
	life    context.Context
	end     context.CancelCauseFunc
	tasks   sync.WaitGroup
	node    *node // nil on Mem
	freed   sync.Once

	mu      sync.Mutex
	self    Member
	session *session
	view    view
	known   []Member
	lapses  lapses
	changed chan struct{}

	expected []string // see expect
	joined   time.Time
}

var _ KV = (*Cluster)(nil)

func newCluster(ctx context.Context, b backend, self Member, size int) *Cluster {
	self.Lists = true
	c := &Cluster{backend: b, size: size, self: self, view: view{}, changed: make(chan struct{})}
	c.life, c.end = context.WithCancelCause(ctx)
	return c
}

// Context ends when the node leaves the group. Run what uses the Cluster under it.
func (c *Cluster) Context() context.Context { return c.life }

// Wait returns once the node has left the group and freed its ports and files. The
// error wraps ErrRejoin, or is nil if the context given to Start or Join ended.
func (c *Cluster) Wait() error {
	<-c.life.Done()
	c.tasks.Wait()
	if c.node != nil {
		c.freed.Do(c.node.release)
	}
	if err := context.Cause(c.life); errors.Is(err, ErrRejoin) {
		return err
	}
	return nil
}

// Self returns this node. Only Voter, Dedicated, Spared and Draining ever change.
func (c *Cluster) Self() Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.self
}

// Live returns the members that hold a lease, sorted by name, from a cache. A dead
// node drops out in 4 to 5 s, or about 7 s if it led etcd. See lapse.go for a stall of etcd.
func (c *Cluster) Live() []Member {
	return slices.DeleteFunc(c.Known(), func(m Member) bool { return m.Session == "" })
}

// Known is Live plus the members that are away. An ID that was replaced or forgotten
// never returns. The cache may lag: it can lack a member that has only just joined,
// so confirm with Members before treating an ID as gone for good.
func (c *Cluster) Known() []Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.known)
}

// Members is Known, read linearizably.
func (c *Cluster) Members(ctx context.Context) ([]Member, error) {
	list, err := c.List(ctx, ownPrefix)
	v := view{}
	v.update(list)
	return v.members(), err
}

// Size is the number of nodes that the group is meant to have: those known or awaited, and at
// least its voters.
func (c *Cluster) Size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return max(c.size, len(c.view[votersKey].list.Voters), len(c.known)+c.awaited())
}

// Voters returns the group's voters, from a cache. Mem has none.
func (c *Cluster) Voters() []Voter {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.view[votersKey].list.Voters)
}

// Leaderless reports whether a voter has just said that its etcd has no leader. Its node may work on through the others, but it is no spare.
func (c *Cluster) Leaderless(voter string) bool {
	if c.node == nil {
		return false
	}
	s := c.node.surveyed.Load()
	return s != nil && s.any(func(r report) bool { return r.Name == voter && !r.Led })
}

// Changed returns a channel that closes at the next change of members, sessions or
// roles. Take it before reading them.
func (c *Cluster) Changed() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.changed
}

func (c *Cluster) notify() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// observe follows the keys under ownPrefix.
func (c *Cluster) observe(all bool, changed []Entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if all {
		clear(c.view)
	}
	c.view.update(changed)
	c.updateKnown()
	if i := slices.IndexFunc(c.known, func(m Member) bool { return m.ID == c.self.ID }); i >= 0 {
		c.self.Voter, c.self.Dedicated, c.self.Draining = c.known[i].Voter, c.known[i].Dedicated, c.known[i].Draining
		c.self.Spared = c.known[i].Spared
	}
	c.notify()
}

// view is the keys under ownPrefix, decoded.
type view map[string]viewEntry

type viewEntry struct {
	rev     int64
	member  Member         // under knownPrefix
	list    voterList      // at votersKey
	slow    SlowMark       // under slowPrefix
	version version.Number // at versionKey
	holder  presence       // elsewhere
	retakes int            // how often that holder has been seen to write the key again
}

func (v view) update(changed []Entry) {
	for _, e := range changed {
		switch {
		case e.Value == nil:
			delete(v, e.Key)
		case strings.HasPrefix(e.Key, knownPrefix):
			v[e.Key] = viewEntry{rev: e.Rev, member: decode[Member](e)}
		case strings.HasPrefix(e.Key, slowPrefix):
			v[e.Key] = viewEntry{rev: e.Rev, slow: decode[SlowMark](e)}
		case e.Key == votersKey:
			v[e.Key] = viewEntry{rev: e.Rev, list: decode[voterList](e)}
		case e.Key == versionKey:
			v[e.Key] = viewEntry{rev: e.Rev, version: decode[version.Number](e)}
		default:
			next := viewEntry{rev: e.Rev, holder: decode[presence](e)}
			if old := v[e.Key]; old.holder == next.holder {
				next.retakes = old.retakes + 1
			}
			v[e.Key] = next
		}
	}
}

func (v view) members() (known []Member) {
	for _, e := range v {
		if m := e.member; m.Name != "" {
			m.Session, m.Spared = v[livePrefix+m.Name].holder.Session, v[slowPrefix+m.Name].slow.Why
			if l := v[votersKey].list; l.Voters != nil { // Mem has none
				m.Voter = l.has(m.Name)
			}
			known = append(known, m)
		}
	}
	slices.SortFunc(known, func(a, b Member) int { return strings.Compare(a.Name, b.Name) })
	dedicateVoters(known)
	return known
}

// Forget declares that the member called name is gone with its disk. It must be away.
// Its directory is refused from then on, but an empty one may join under its name.
func (c *Cluster) Forget(ctx context.Context, name string, conds ...Cond) error {
	e, err := c.record(ctx, name)
	id := decode[Member](e).ID
	if errors.Is(err, errNoNode) && c.gaveUp(name) {
		e.Key, id, err = knownPrefix+name, unknownID, nil
	}
	if err != nil {
		return err
	}
	ok, err := c.Txn(ctx, append(conds, Unchanged(e.Key, e.Rev), Unchanged(livePrefix+name, 0)),
		Delete(e.Key), Delete(unheardPrefix+name), Put(forgottenKey(name, id), []byte("{}")))
	if err == nil && !ok {
		err = fmt.Errorf("node %q is running; drain it and stop it first", name)
	}
	return err
}

const forgottenPrefix = ownPrefix + "forgotten/"

func forgottenKey(name, id string) string { return forgottenPrefix + name + "/" + id }

var errNoNode = errors.New("the group has no node")

// unknownID stands for that of a voter whose record went with etcd's data.
const unknownID = "unknown"

// gaveUp reports whether the voters went on without one, which has yet to be forgotten.
func (c *Cluster) gaveUp(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key := range c.view {
		if strings.HasPrefix(key, forgottenKey(name, "")) {
			return false
		}
	}
	return slices.ContainsFunc(c.view[votersKey].list.Former, func(f formerVoter) bool { return f.Name == name && (f.ID == "" || f.ID == name) }) // see RemoveVoter
}

// WrittenOff returns how many nodes from before a loss of etcd's data were forgotten, and have not been members since.
func (c *Cluster) WrittenOff() (count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range c.view[votersKey].list.Former {
		if c.view[forgottenKey(f.Name, unknownID)].rev != 0 && c.view[knownPrefix+f.Name].rev == 0 {
			count++
		}
	}
	return count
}

// Readmit lets the directory of a forgotten member join again, with a new ID.
func (c *Cluster) Readmit(ctx context.Context, name string) error {
	entries, err := c.List(ctx, forgottenKey(name, ""))
	if err == nil && len(entries) == 0 {
		err = fmt.Errorf("the group has forgotten no node %q", name)
	}
	for _, e := range entries {
		if err == nil {
			_, err = c.Txn(ctx, nil, Delete(e.Key))
		}
	}
	return err
}

func (c *Cluster) record(ctx context.Context, name string) (Entry, error) {
	e, err := c.Get(ctx, knownPrefix+name)
	if err == nil && e.Rev == 0 {
		err = fmt.Errorf("%w %q", errNoNode, name)
	}
	return e, err
}

func encode(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err) // only this package's plain structs come here
	}
	return b
}

// decode returns the zero value for an absent entry.
func decode[T any](e Entry) (v T) {
	if e.Value != nil {
		if err := json.Unmarshal(e.Value, &v); err != nil {
			slog.Error("unreadable membership record", "key", e.Key, "err", err)
		}
	}
	return v
}

// within returns a child of ctx that also ends with outer.
func within(ctx, outer context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(outer, cancel)
	if outer.Err() != nil {
		cancel()
	}
	return ctx, func() { stop(); cancel() }
}
