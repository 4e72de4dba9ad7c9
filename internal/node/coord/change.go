package coord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/peer"
)

// A running group adds or removes one voter at a time. Every majority of the old list then overlaps every
// majority of the new one. test/models/change.pml is the model. A change has four steps:
//
//  1. A new voter copies the log as a learner, which has no vote.
//  2. etcd's leader commits the new list.
//  3. A majority of the new voters save it. From then on no bootstrap can happen under the old list.
//  4. etcd promotes the learner, or removes the former voter's member.

const (
	changePath = "/coord/change"
	votePath   = "/coord/vote"

	maxVoters      = 7               // five, and room to replace two
	learnerTimeout = 5 * time.Minute // for a new voter to catch up
)

// AddVoter makes a live member a voter. It returns once that votes.
func (c *Cluster) AddVoter(ctx context.Context, name string) error {
	return c.addVoter(ctx, name, false)
}

func (c *Cluster) addVoter(ctx context.Context, name string, growing bool) error {
	members, err := c.Members(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(members, func(m Member) bool { return m.Name == name })
	switch {
	case i < 0:
		return fmt.Errorf("the group has no node %q; start it first", name)
	case members[i].Session == "":
		return fmt.Errorf("node %q is away; start it first", name)
	case members[i].Draining:
		return fmt.Errorf("node %q is draining; run `tracefold drain --undo %[1]s` first", name)
	}
	return insist(ctx, func() error {
		_, err := peer.CallJSON[bool, struct{}](ctx, c.node.Peer, members[i].Addr, votePath, growing)
		return err
	})
}

// RemoveVoter makes a voter an ordinary member. It may be away, if the rest have a quorum.
func (c *Cluster) RemoveVoter(ctx context.Context, name string) error {
	switch names, err := c.LatestVoters(ctx); {
	case err != nil:
		return err
	case !slices.Contains(names, name):
		return fmt.Errorf("%q is no voter; the voters are %v", name, names)
	case len(names) == 1:
		return fmt.Errorf("%q is the only voter; add another first", name)
	}
	record, err := c.Get(ctx, knownPrefix+name)
	if err != nil {
		return err
	}
	return insist(ctx, func() error {
		_, err := c.node.propose(ctx, change{Remove: name, ID: cmp.Or(decode[Member](record).ID, name)})
		return err
	})
}

// LatestVoters returns the voters' names, sorted. It is linearizable.
func (c *Cluster) LatestVoters(ctx context.Context) ([]string, error) {
	e, err := c.Get(ctx, votersKey)
	return decode[voterList](e).names(), err
}

// insist repeats a step of a change for as long as an election or a voter's restart may take.
func insist(ctx context.Context, step func() error) error {
	for end := time.Now().Add(deadlockWait); ; {
		if err := step(); err == nil || time.Now().After(end) || !clock.Sleep(ctx, retryEvery) {
			return err
		}
	}
}

// change is a request to etcd's leader for a new list.
type change struct {
	Add        Voter
	Growing    bool // see voterList
	Remove, ID string
	DryRun     bool // only check that it could be made
}

// leader returns the voter whose etcd leads.
func (n *node) leader(ctx context.Context) (string, error) {
	leaders := n.survey(ctx).where(func(r report) bool { return r.Leading })
	if len(leaders) == 0 {
		return "", errors.New("the voters have no leader")
	}
	return leaders[0].Name, nil
}

func (n *node) propose(ctx context.Context, c change) (voterList, error) {
	leader, err := n.leader(ctx)
	if err != nil {
		return voterList{}, err
	}
	return peer.CallJSON[change, voterList](ctx, n.Peer, n.addr(leader), changePath, c)
}

// serveVote makes this node a voter, while it goes on with its other work.
func (n *node) serveVote(_ context.Context, growing bool) (_ struct{}, err error) {
	if !n.entering.TryLock() {
		return struct{}{}, errors.New("it is busy joining the voters")
	}
	defer n.entering.Unlock()
	ctx := n.cluster.life // half a change is worse than one that outlasts its caller
	switch {
	case ctx.Err() != nil || n.cluster.Self().Session == "":
		return struct{}{}, errors.New("it has not joined the group")
	case n.votes() && n.report().Phase == voting:
		return struct{}{}, nil
	case n.votes() || n.running() != nil:
		return struct{}{}, errors.New("its etcd is starting or stopping")
	}
	c := change{Add: n.own(), Growing: growing, DryRun: true}
	if _, err := n.propose(ctx, c); err != nil {
		return struct{}{}, err
	}
	if err := n.tryRaftPort(); err != nil {
		return struct{}{}, fmt.Errorf("%w; the key `raft` gives it another address", err)
	}
	leader, err := n.leader(ctx)
	if err := cmp.Or(err, n.disk.keepRoom(), n.disk.tidy()); err != nil {
		return struct{}{}, err
	}
	c.DryRun = false
	if err = n.copyLog(ctx, leader); err == nil {
		err = insist(ctx, func() error { return n.getListed(ctx, c) })
	}
	if err == nil {
		err = n.promote(ctx)
	}
	if err != nil { // if the list has it all the same, tend has it join as any voter does
		n.stopServer()
		n.setPhase(stopped)
	}
	return struct{}{}, err
}

// getListed is steps 2 and 3 for a new voter.
func (n *node) getListed(ctx context.Context, c change) error {
	l, err := n.propose(ctx, c)
	if err != nil { // it may have been committed, and then the voters' answers have another list than this node's
		l, _, _ = n.running().readList(ctx)
	}
	if err := cmp.Or(n.keepList(l), err); err != nil {
		return err
	}
	return n.awaitSaved(ctx)
}

// awaitSaved returns nil if a majority of the voters have saved the list that this node has.
func (n *node) awaitSaved(ctx context.Context) error {
	l := n.list()
	if n.saved.Load() < l.Version {
		n.survey(ctx)
	}
	if n.saved.Load() < l.Version {
		return fmt.Errorf("most of the voters %v have yet to save their new list", l.names())
	}
	return nil
}

// serveChange is step 2, and for a removal the rest too.
func (n *node) serveChange(ctx context.Context, c change) (voterList, error) {
	s, self := n.running(), n.report()
	if s == nil || !self.Leading || self.Phase != voting {
		return voterList{}, errors.New("it no longer leads the voters")
	}
	s.admitting.Lock()
	defer s.admitting.Unlock()
	rev, err := n.conform(ctx, s)
	if err != nil {
		return voterList{}, err
	}
	old := n.list()
	l := old.next(self.Log.Bootstrap)
	switch {
	case c.Remove != "" && old.has(c.Remove):
		l.remove(c.Remove, c.ID)
	case c.Remove == "" && !old.has(c.Add.Name):
		l.add(c.Add)
		l.Growing = c.Growing && len(l.Voters) < 3
	default:
		return old, nil
	}
	if err := checkChange(old, l, s.members(), n.survey(ctx)); err != nil || c.DryRun {
		return old, err
	}
	switch {
	case c.Remove == n.Name:
		s.handOver(ctx)
		return old, errors.New("it leads the voters, and has yet to hand that over")
	case c.Remove == "" && !slices.ContainsFunc(s.members(), c.Add.is):
		return old, fmt.Errorf("%s has not copied the log", c.Add.Name)
	}
	if err := cmp.Or(s.writeList(ctx, l, rev), ctx.Err()); err != nil {
		return old, err
	}
	slog.Info("the group's voters have changed", "voters", l.names())
	if err := n.keepList(l); err != nil || c.Remove == "" {
		return l, err
	}
	former, _ := old.find(c.Remove)
	_, _ = n.ask(ctx, former) // so that it expects its etcd to stop
	_, err = n.conform(ctx, s)
	return l, err
}

// checkChange says why a group must not go from one list to the next now. s is a survey of the old voters.
func checkChange(old, next voterList, members []*membership.Member, s survey) error {
	if len(next.Voters) > maxVoters {
		return fmt.Errorf("a group can have at most %d voters", maxVoters)
	}
	// A voter that missed a bootstrap is no member of etcd, whose quorum is then smaller than a majority of the
	// list. So it could miss a majority of the next list, unless the change only removes such a voter.
	absent := slices.DeleteFunc(slices.Clone(old.Voters), func(v Voter) bool {
		return slices.ContainsFunc(members, func(m *membership.Member) bool { return v.is(m) && !m.IsLearner })
	})
	if len(absent) > 0 && !slices.ContainsFunc(absent, func(v Voter) bool { return !next.has(v.Name) }) {
		return fmt.Errorf("voter %s has not joined since the group last started; start it, or remove it first", absent[0].Name)
	}
	down := slices.DeleteFunc(next.names(), func(name string) bool { r, _ := s.find(name); return r.Phase == voting || !old.has(name) })
	if len(next.Voters)-len(down) < next.majority() {
		return fmt.Errorf("the voters %v would have no majority, as %v are down; start or remove those first", next.names(), down)
	}
	return nil
}

// is reports whether m is this voter's member of etcd. A member has no name until it has announced itself.
func (v Voter) is(m *membership.Member) bool {
	u := raftURL(v.RaftAddr)
	return m.Name == v.Name || m.PeerURLs[0] == u.String()
}

func (s *server) members() []*membership.Member { return s.etcd.Server.Cluster().Members() }

// readList returns the list in the log, and its revision.
func (s *server) readList(ctx context.Context) (voterList, int64, error) {
	entries, err := s.list(ctx, votersKey)
	if len(entries) == 0 {
		return voterList{}, 0, err
	}
	return decode[voterList](entries[0]), entries[0].Rev, nil
}

// writeList replaces the list that has the given revision.
func (s *server) writeList(ctx context.Context, l voterList, rev int64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp, err := s.etcd.Server.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(votersKey), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: rev}}},
		Success: []*pb.RequestOp{request(Put(votersKey, encode(l)))},
	})
	if err == nil && !resp.Succeeded {
		err = errors.New("another change of the voters came first")
	}
	return err
}

// openList gives a voter that has just opened, and its log, the later of their two lists.
func (n *node) openList(ctx context.Context, s *server) error {
	logged, rev, err := s.readList(ctx)
	if err != nil {
		return err
	}
	if own := n.list(); logged.Version <= own.Version {
		own.Group = n.disk.get().Group
		return cmp.Or(n.keepList(own), s.writeList(ctx, own, rev))
	}
	return n.keepList(logged)
}

// conform is how etcd's leader finishes any change that has been committed. It returns the list's
// revision, and must come before any other change of etcd's members, under s.admitting.
func (n *node) conform(ctx context.Context, s *server) (rev int64, _ error) {
	logged, rev, err := s.readList(ctx)
	if err := cmp.Or(err, n.keepList(logged)); err != nil {
		return 0, err
	}
	l := n.list()
	if l.Version != logged.Version {
		return 0, errors.New("the voters' log lacks their latest list, so the group must start again")
	}
	if n.report().Phase == bootstrap { // it is the only member, and a majority of the list has promised
		return rev, nil
	}
	if err := n.awaitSaved(ctx); err != nil {
		return 0, err
	}
	for _, m := range s.members() {
		if slices.ContainsFunc(l.Voters, func(v Voter) bool { return v.is(m) }) {
			continue
		}
		former := slices.ContainsFunc(l.Former, func(f formerVoter) bool { return f.is(m) })
		if m.IsLearner && time.Since(s.admitted) > learnerTimeout || !m.IsLearner && former {
			call, cancel := context.WithTimeout(ctx, callTimeout)
			_, err := s.etcd.Server.RemoveMember(call, uint64(m.ID))
			if cancel(); err != nil {
				return 0, err
			}
		}
	}
	return rev, nil
}
