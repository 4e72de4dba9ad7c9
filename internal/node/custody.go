package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
	"tracefold/internal/node/store"
)

// A node may go only when every byte that it holds is counted, or readable elsewhere. etcd lists most of what it
// holds, and the node lists the rest in its inventory. dependents judges both, for readiness, drain, forget and leave.

const (
	// safeCopies is how many holders a file needs to outlast the loss of a disk.
	safeCopies = 2
	// vouchWithin is how long one command has copies read. It is well within the command's own limit.
	vouchWithin = 20 * time.Second
	// answerWithin is how long a member has to show that it runs.
	answerWithin = 2 * time.Second
	// reviewEvery is how often a node renews its inventory.
	reviewEvery = time.Second / 2
	// absentFor is how long another node must have been away before this one stops waiting for copies that may need it.
	absentFor = 10 * time.Second
)

// Role is what an edge has beside its stored files. The center has nothing of the kind.
type Role interface {
	// Partitions counts those that a member works on.
	Partitions(ctx context.Context, m coord.Member) (int, error)
	// Unlisted is like store.Store.Unlisted, for the role's own files.
	Unlisted(ctx context.Context) ([]coord.Holding, error)
	// Vouch has a member read its copy of one of the role's files.
	Vouch(ctx context.Context, m coord.Member, file string) error
	// FormerSize returns how many members the group has, or had before it lost etcd's data, without those that were draining.
	FormerSize() int
}

// custody keeps this node's inventory, and judges whether a member may go.
type custody struct {
	Env
	role    Role          // nil at the center
	hasRole chan struct{} // closed once role is set
	resumed chan struct{} // closed once saved is set
	// unready says why the node is not ready, or is nil.
	unready atomic.Pointer[unreadiness]

	mu    sync.Mutex // held while the inventory is renewed
	saved inventory
}

// unreadiness is why a node that is new to its group is not ready.
type unreadiness struct {
	reason error
	// size is how many members the group should have, if some have long been absent, and otherwise 0.
	size int
}

func newCustody(e Env) *custody {
	c := &custody{Env: e, hasRole: make(chan struct{}), resumed: make(chan struct{})}
	c.unready.Store(&unreadiness{reason: errors.New("this node has yet to list what it holds")})
	if e.Config.Role != pki.Edge {
		close(c.hasRole)
	}
	return c
}

// Ready says why no machine may be replaced yet, or returns nil.
//
// An operator waits until every node is ready. While one is absent that wait goes on anyway, and the copies may
// have to wait for that node, so this one serves meanwhile.
func (c *custody) Ready() error {
	if c.Cluster.MayBeForgotten() {
		return errors.New("this node is out of touch with its group's only voter, and may have the only copy of some data")
	}
	if u := c.unready.Load(); u != nil && len(c.Cluster.Live()) >= u.size {
		return u.reason
	}
	return nil
}

// run keeps the inventory up to date until ctx ends. A disk that is new to the group, or that the group has forgotten
// along with etcd's data, is not ready until the group could lose any one node. An ordinary restart waits for nothing.
func (c *custody) run(ctx context.Context) {
	if untilDone(ctx, func() error { return c.resume(ctx) }) != nil {
		return
	}
	complete := time.Now() // when every node was last live
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = reviewEvery {
		own, err := c.renew(ctx, false)
		if err != nil || own.Settled {
			continue
		}
		s, err := c.survey(ctx, "")
		if err != nil {
			complete = time.Now()
			continue
		}
		u := &unreadiness{}
		size := c.awaited(ctx, s)
		if len(c.Cluster.Live()) >= size {
			complete = time.Now()
		} else if time.Since(complete) > absentFor {
			u.size = size
		}
		if files := c.dependents(ctx, s, s.anyLoss()) + own.Unreadable; files > 0 {
			u.reason = fmt.Errorf("this node is catching up: %d files would be lost with one node", files)
			c.unready.Store(u)
		} else if _, err := c.renew(ctx, true); err == nil {
			c.unready.Store(nil)
		}
	}
}

// awaited returns how many members an operator waits for. Nobody waits for one that was drained and stopped.
func (c *custody) awaited(ctx context.Context, s survey) int {
	size := s.size
	for _, m := range s.members {
		if m.Draining && m.Session == "" && c.dependents(ctx, s, departure{leaver: m.ID, staying: s.staying(), copies: 1}) == 0 {
			size--
		}
	}
	return size
}

// departure is one way for a member to go.
type departure struct {
	leaver  string         // its Member.ID, or "" for whichever member is worst to lose
	staying []coord.Member // whose copies count
	copies  int            // that each file needs on those
	proof   bool           // a file's only other copy counts once its holder has read it
}

// staying returns the members that are not draining.
func (s survey) staying() []coord.Member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m coord.Member) bool { return m.Draining })
}

// anyLoss is the replacement of any one machine, after the draining ones have gone. If only one stays, it needs just its own copy.
func (s survey) anyLoss() departure {
	staying := s.staying()
	if len(staying) == 0 {
		staying = s.members
	}
	return departure{staying: staying, copies: min(safeCopies, len(staying))}
}

// loss is the end of a member that is away. Others that are away may return, but a draining one may have been told to go.
func loss(_ context.Context, s survey, leaver coord.Member) departure {
	return departure{leaver: leaver.ID, staying: s.staying(), copies: 1, proof: true}
}

// drain is a planned departure, after which the rest can still lose a disk. A member that is down
// counts towards the number that stay, but its copies do not count.
func (c *custody) drain(ctx context.Context, s survey, leaver coord.Member) departure {
	staying := s.staying()
	copies := min(safeCopies, len(staying))
	live := slices.DeleteFunc(staying, func(m coord.Member) bool { return m.Session == "" })
	return departure{leaver: leaver.ID, staying: c.running(ctx, live), copies: copies, proof: true}
}

// dependents counts the files that forbid a departure. One whose proof is cut short by ctx counts too.
func (c *custody) dependents(ctx context.Context, s survey, d departure) (files int) {
	for _, h := range s.holdings {
		holds := func(m coord.Member) bool { return slices.Contains(h.Holders, m.ID) }
		others := slices.DeleteFunc(slices.Clone(d.staying), func(m coord.Member) bool { return m.ID == d.leaver || !holds(m) })
		atStake, need := slices.Contains(h.Holders, d.leaver), max(h.Needs, d.copies)
		if d.leaver == "" { // a lone node has nobody to wait for, and nobody can copy a file that no member holds
			atStake, need = len(s.members) > 1 && slices.ContainsFunc(s.members, holds), h.Needs+d.copies-1
		}
		if h.Needs <= 0 || !atStake {
			continue
		}
		if len(others) < need || d.proof && len(others) == 1 && !c.readable(ctx, others[0], h.Holding) {
			files += h.files
		}
	}
	return files
}

// readable has m read its copy of a file. A member that is away cannot be asked, and
// the copies in an inventory were read when they were handed over.
func (c *custody) readable(ctx context.Context, m coord.Member, h coord.Holding) bool {
	switch {
	case m.Session == "" || h.File == "":
		return true
	case h.Name == "":
		return awaitClosed(ctx, c.hasRole) == nil && (c.role == nil || c.role.Vouch(ctx, m, h.File) == nil)
	}
	err := c.Store.Vouch(ctx, m, h.Name)
	return err == nil || errors.Is(err, store.ErrNotFound)
}

func awaitClosed(ctx context.Context, c <-chan struct{}) error {
	select {
	case <-c:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// running returns those of some members that answer under their IDs. A machine that has just been taken away keeps its lease for some seconds.
func (c *custody) running(ctx context.Context, members []coord.Member) []coord.Member {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	ids := make([]string, len(members))
	var asks sync.WaitGroup
	for i, m := range members {
		asks.Go(func() { ids[i], _ = peer.CallJSON[struct{}, string](ctx, c.Peer, m.Addr, idPath, struct{}{}) }) // a failure gives none
	}
	asks.Wait()
	return slices.DeleteFunc(slices.Clone(members), func(m coord.Member) bool { return !slices.Contains(ids, m.ID) })
}

// Duties is what a group still needs a member for. The member is drained when there are none.
type Duties struct {
	Partitions int
	Files      int // stored files and segments
	// Unlisted is set if the member has yet to list what it holds. One that has been away since an earlier release is judged by etcd's lists alone.
	Unlisted bool
	// Unproven is set if some of the Files count only as there was no time to read their other copies.
	Unproven bool
	// Closing is set if it wrote an open segment that running nodes are about to close. Until then the last frames may be on only one of those.
	Closing bool
}

func (d Duties) String() string {
	if d.Unlisted {
		return "the files that it has yet to list"
	}
	return fmt.Sprintf("%d partitions and %d files", d.Partitions, d.Files)
}

// duties judges the departure of the member called name.
func (c *custody) duties(ctx context.Context, name string, how func(context.Context, survey, coord.Member) departure) (m coord.Member, d Duties, _ error) {
	s, err := c.survey(ctx, name)
	i := slices.IndexFunc(s.members, func(m coord.Member) bool { return m.Name == name })
	if err != nil || i < 0 {
		return m, d, err
	}
	m = s.members[i]
	own, listed := s.inventories[m.ID]
	going := how(ctx, s, m)
	reading, cancel := context.WithTimeout(ctx, vouchWithin)
	defer cancel()
	d = Duties{Files: c.dependents(reading, s, going) + own.Unreadable, Unlisted: !listed && m.Lists}
	d.Unproven = d.Files > 0 && reading.Err() != nil
	d.Closing = m.Session == "" && slices.ContainsFunc(s.holdings, func(h holding) bool {
		others := slices.DeleteFunc(slices.Clone(s.members), func(o coord.Member) bool { return o.Session == "" || !slices.Contains(h.Holders, o.ID) })
		return h.Needs > 1 && len(others) == h.Needs && h.Holders[0] == m.ID // its writer comes first
	})
	return m, d, nil
}
