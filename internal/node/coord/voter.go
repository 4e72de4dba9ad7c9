package coord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"tracefold/internal/node/peer"
)

// This file carries out what step decides.

const (
	promisePath = "/coord/pledge"

	giveWayFor = 3 * turnUpWait
)

// readyVoter prepares a starting voter to tell the others what it has.
func (n *node) readyVoter() error {
	if err := n.tryRaftPort(); err != nil {
		return fmt.Errorf("%w etcd: %w", errFatal, err)
	}
	return n.hold()
}

// hold stops etcd, and notes what its data has and how far that can be trusted.
func (n *node) hold() error {
	n.stopServer()
	if err := n.disk.tidy(); err != nil {
		return err
	}
	s, trust := n.disk.get(), trusted
	var unread error
	log, err := inspect(n.disk.etcdDir())
	switch {
	case errors.Is(err, errUnread) && !n.report().Forced:
		trust, unread = useless, err
	case err != nil:
		trust = useless
		if !errors.Is(err, errNoData) {
			slog.Warn("the etcd data is damaged, and will not be used", "node", n.Name, "err", err)
		}
	}
	log.end.Bootstrap, log.committed.Bootstrap = s.Bootstrap, s.Bootstrap
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && s.Saw.Bootstrap == s.Bootstrap { // what it committed while it led alone does not count
		n.committed = log.committed
	}
	if n.inspected = time.Now(); s.Starting && len(n.list().Voters) > 1 {
		slog.Warn("its last try to start the group failed, so this voter lets the others try first", "node", n.Name)
		n.givesWay = n.inspected.Add(giveWayFor)
	}
	n.self.Phase, n.self.Guests, n.self.Unread, n.unread = stopped, nil, unread != nil, unread
	n.self.Log, n.self.Members, n.self.Trust = log.end, log.members, trust
	return nil
}

// decide takes one step.
func (n *node) decide(s survey) (a action) {
	self, ok := s.find(n.Name)
	if !ok {
		return action{why: "this voter does not answer itself"}
	}
	if !slices.Equal(n.voter.group, self.Voters) {
		n.voter = voter{name: n.Name, group: self.Voters}
	}
	n.voter, a = step(n.voter, s, time.Now())
	n.mu.Lock()
	defer n.mu.Unlock()
	if a.verb == wait && n.refused { // so no disk is to blame
		a.why = "the voters cannot start without " + n.voter.absent(s)
	}
	return a
}

// enter takes one step of a stopped voter, and returns nil if its etcd then runs.
func (n *node) enter(ctx context.Context) error {
	if err := n.tryDisk(); err != nil {
		return err
	}
	s := n.survey(ctx)
	if !n.votes() {
		return n.startOver("it is no voter")
	}
	if err := n.checkDisk(ctx, s); err != nil {
		return err
	}
	a := n.decide(s)
	if err := n.checkGrowth(s); a.verb == open && err != nil {
		return err
	}
	if a.verb == wait && n.unread != nil {
		return n.readAgain(s)
	}
	if a.verb == wait {
		return errors.New(a.why)
	}
	n.entering.Lock()
	defer n.entering.Unlock()
	carryOut := map[verb]func(context.Context, action) error{join: n.follow, open: n.open}[a.verb]
	if err := carryOut(ctx, a); err != nil {
		if n.report().Phase != stopped {
			if err := n.hold(); err != nil {
				n.cluster.end(fmt.Errorf("%w: %w", ErrRejoin, err))
			}
		}
		return err
	}
	n.belongTo(n.report())
	return nil
}

// readAgain is the step of a voter that could not read its data, and has no leader to copy.
// Only the operator can say that the data is gone.
func (n *node) readAgain(s survey) error {
	why := fmt.Errorf("%w; if that is gone for good, run `tracefold stop-waiting`", n.unread)
	if time.Since(n.inspected) < beatEvery {
		return why
	}
	n.mu.Lock()
	n.self.Forced = n.self.Forced || s.any(func(r report) bool { return r.Forced })
	n.mu.Unlock()
	return cmp.Or(n.hold(), why)
}

// tryDisk proves now and then that this voter could keep a promise, and run etcd.
func (n *node) tryDisk() error {
	if err := n.disk.keepRoom(); err != nil || time.Since(n.wrote) < beatEvery {
		return err
	}
	if err := n.disk.update(func(s *state) { s.Saw = later(s.Saw, n.committed) }); err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.wrote = time.Now()
	return nil
}

func (n *node) setPhase(p phase) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self.Phase = p
}

// adopt makes the etcd data, which has caught up or is to lead, this voter's sound log.
func (n *node) adopt(group, epoch, number int64, unwritten map[string][]byte) error {
	err := n.disk.update(func(s *state) {
		s.Group, s.Epoch, s.Bootstrap, s.Unwritten = group, epoch, number, unwritten
		s.Trust, s.Old, s.Copied, s.Joining = trusted, false, false, false
		s.Starting = n.running() == nil // a log that is to lead is adopted before etcd starts on it
	})
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.self.Trust, n.self.Log, n.self.Unread = trusted, position{Bootstrap: number}, false
	}
	return err
}

func (n *node) addr(name string) string {
	v, _ := n.list().find(name)
	return n.addrOf(v)
}

// follow has the leader swap this voter's member for a learner, which votes only once
// it has caught up. Until then the old log is kept, and counts as the voter's own.
func (n *node) follow(ctx context.Context, a action) error {
	if err := n.copyLog(ctx, a.leader); err != nil {
		return err
	}
	if !n.votes() {
		return errors.New("it has just been removed from the voters")
	}
	return n.promote(ctx)
}

// copyLog starts etcd as a learner, and returns once that has caught up.
func (n *node) copyLog(ctx context.Context, leader string) error {
	// The leader must commit two changes, however slow the voters' disks are. So each try that runs out makes the next longer.
	callCtx, cancel := context.WithTimeout(ctx, time.Duration(1+n.slowAdmissions)*callTimeout)
	defer cancel()
	ad, err := peer.CallJSON[application, admission](callCtx, n.Peer, n.addr(leader), admitPath, application{n.own(), n.report()})
	if err != nil {
		if callCtx.Err() != nil {
			n.slowAdmissions++
		}
		return err
	}
	n.slowAdmissions = 0
	if err := n.enrol(ad.Group); err != nil {
		return err
	}
	if _, err := n.keepIfPassedOver(ad.Bootstraps); err != nil {
		return err
	}
	if err := cmp.Or(n.keepList(ad.List), n.disk.update(func(s *state) { s.Promised = ad.Bootstrap })); err != nil {
		return err
	}
	n.setPhase(joining)
	if err := n.disk.setLogAside(ad.Bytes); err != nil {
		return err
	}
	cfg := n.etcdConfig()
	cfg.ClusterState, cfg.InitialCluster = "existing", ad.Members
	if err := n.startServer(cfg); err != nil {
		return err
	}
	if err := n.catchUp(ctx, false); err != nil {
		return err
	}
	if err := n.verify(n.running()); err != nil {
		return err
	}
	if err := n.adopt(ad.Group, ad.Epoch, ad.Bootstrap, nil); err != nil {
		return err
	}
	return os.RemoveAll(n.disk.asideDir())
}

// promote gives a learner that has caught up its vote.
func (n *node) promote(ctx context.Context) error {
	if err := n.catchUp(ctx, true); err != nil {
		return err
	}
	n.setPhase(voting)
	return nil
}

// promise asks a voter to give up every bootstrap before Number, if it is still as it reported.
type promise struct {
	Number int64
	Run    string
	Log    position
	Trust  trust
	List   int64 // its version
	Group  int64 // for a log of an earlier release, which names none
}

func (n *node) servePromise(_ context.Context, p promise) (struct{}, error) {
	if !n.entering.TryLock() {
		return struct{}{}, errors.New("it is busy starting")
	}
	defer n.entering.Unlock()
	return struct{}{}, n.promise(p)
}

func (n *node) promise(p promise) error {
	if r := n.report(); !r.grants(p) {
		return fmt.Errorf("voter %s has moved on", n.Name)
	}
	return n.disk.update(func(s *state) {
		if s.Promised = p.Number; s.Group == 0 && s.Bootstrap != 0 && !n.origin().outside(p.Group) {
			s.Group = p.Group
		}
	})
}

func (r report) promise(number int64) promise {
	return promise{number, r.Run, r.Log, r.Trust, r.List.Version, 0}
}

func (r report) grants(p promise) bool {
	p.Group = 0
	return r.Phase == stopped && !r.Gone && p.Number > r.Promised && p == r.promise(p.Number)
}

// open starts the group from this voter's log, with it as the only member. The others then join.
func (n *node) open(ctx context.Context, a action) error {
	self, _ := a.with.find(n.Name)
	if err := n.promise(self.promise(a.number)); err != nil {
		return err
	}
	group := a.number
	if self.usable() {
		group = a.with.nameGroup(self, a.number)
	}
	var guests []string
	for _, r := range a.with.where(func(r report) bool { return r.Name != n.Name }) {
		p := r.promise(a.number)
		p.Group = group
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := peer.CallJSON[promise, struct{}](ctx, n.Peer, n.addr(r.Name), promisePath, p)
		if cancel(); err != nil {
			return err
		}
		guests = append(guests, r.Run)
	}
	n.setPhase(joining)
	epoch, unwritten := n.account(a)
	cfg := n.etcdConfig()
	cfg.InitialClusterToken, cfg.ForceNewCluster = fmt.Sprint(a.number), self.Trust != useless
	var err error
	if cfg.ForceNewCluster {
		// The state goes first, so that no log ranks as this bootstrap's without its account.
		if err = n.adopt(group, epoch, a.number, unwritten); err == nil {
			err = n.disk.commitAll(uint64(a.number))
		}
	} else if err = n.disk.setDamagedAside(); err == nil {
		err = n.adopt(group, epoch, a.number, unwritten)
	}
	if err != nil {
		return err
	}
	if err := n.startServer(cfg); err != nil {
		return err
	}
	if err := n.catchUp(ctx, true); err != nil {
		return err
	}
	s := n.running()
	if err := cmp.Or(s.readdress(ctx), s.writeAccount(ctx, unwritten), n.openList(ctx, s)); err != nil {
		return err
	}
	if err := n.disk.update(func(s *state) { s.Unwritten, s.Starting = nil, false }); err != nil {
		return err
	}
	n.disk.shrink(s)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self.Phase, n.self.Guests = bootstrap, guests
	return nil
}

// supervise ends the membership of a running voter whose etcd is of no more use.
func (n *node) supervise(s survey) {
	self, _ := s.find(n.Name)
	switch a := n.decide(s); {
	case a.verb == leave:
		n.cluster.end(fmt.Errorf("%w: %s", ErrRejoin, a.why))
	case self.List.Bootstrap > self.Log.Bootstrap:
		n.cluster.end(fmt.Errorf("%w: its voters come from a later start of the group", ErrRejoin))
	case s.outvoted(n.Name, n.voter.majority()):
		err := n.disk.update(func(s *state) { s.Trust = useless })
		n.cluster.end(errors.Join(fmt.Errorf("%w: its etcd data differs from the other voters'", ErrRejoin), err))
	}
}
