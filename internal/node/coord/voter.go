package coord

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"tracefold/internal/node/peer"
	"tracefold/internal/node/pki"
)

// This file carries out what step decides.

const (
	pledgePath      = "/coord/pledge"
	stopWaitingPath = "/coord/stop-waiting"

	giveWayFor = 3 * turnUpWait
)

// startVoter returns once this node's etcd runs as a voting member.
func (n *node) startVoter(ctx context.Context) error {
	if creds := n.Peer.Credentials(); creds == nil || creds.Files() == (pki.Files{}) {
		return errors.New("a voter needs its certificates in files")
	}
	if err := n.tryRaftPort(); err != nil {
		return err
	}
	n.self.Seen = map[string]int64{}
	maps.Copy(n.self.Seen, n.disk.get().Seen)
	if err := n.hold(); err != nil {
		return err
	}
	peer.HandleJSON(n.Peer, reportPath, n.serveReport)
	peer.HandleJSON(n.Peer, withdrawnPath, n.serveWithdrawn)
	peer.HandleJSON(n.Peer, admitPath, n.serveAdmit)
	peer.HandleJSON(n.Peer, pledgePath, n.servePledge)
	peer.HandleJSON(n.Peer, stopWaitingPath, n.serveStopWaiting)
	return n.patiently(ctx, func() error { return n.enter(ctx) })
}

func (cfg Config) newVoter() voter {
	v := voter{name: cfg.Name}
	for _, other := range cfg.Voters {
		v.group = append(v.group, other.Name)
	}
	return v
}

// hold stops etcd, and notes what its data has and how far that can be trusted.
func (n *node) hold() error {
	n.stopServer()
	if err := n.disk.tidy(); err != nil {
		return err
	}
	s, trust := n.disk.get(), sound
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
	case n.index < 0 || s.Seat != n.seat():
		trust = suspect
	}
	log.end.Opening, log.committed.Opening = s.Opening, s.Opening
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && s.Saw.Opening == s.Opening { // what it committed while it led alone does not count
		n.committed = log.committed
	}
	if n.inspected = time.Now(); s.Starting && len(n.Voters) > 1 {
		slog.Warn("its last try to start the group failed, so this voter lets the others try first", "node", n.Name)
		n.givesWay = n.inspected.Add(giveWayFor)
	}
	n.self.Phase, n.self.Guests, n.self.Unread, n.unread = held, nil, unread != nil, unread
	n.self.Intact, n.self.Former = err == nil, nil
	if former := seatedWith(s.Seat); len(former) > 0 && !slices.Equal(former, names(n.Voters)) {
		n.self.Former = former
	}
	n.self.Log, n.self.Members, n.self.Trust = log.end, log.members, trust
	return nil
}

// decide takes one step.
func (n *node) decide(s survey) (a action) {
	if _, ok := s.find(n.Name); !ok {
		return action{why: "this voter does not answer itself"}
	}
	if n.voter, a = step(n.voter, s, time.Now()); a.verb == open {
		a = n.voter.consultFormer(a, n.offers(), time.Now())
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.awaited = a.awaited; a.verb == wait && n.refused { // so no disk is to blame
		a.why = "the voters cannot start without " + n.voter.absent(s)
	}
	return a
}

// enter takes one step of a held voter, and returns nil if its etcd then runs.
func (n *node) enter(ctx context.Context) error {
	if err := n.tryDisk(); err != nil {
		return err
	}
	s := n.survey(ctx)
	if err := n.checkDisk(s); err != nil {
		return err
	}
	if err := cmp.Or(n.noteLone(s), n.checkGrowth(action{}), n.shrinkIfAsked(s)); err != nil {
		return err
	}
	a := n.decide(s)
	if why := n.yield(); why != nil && a.verb != join && a.verb != fetch {
		return why
	} else if a.verb == open && n.listening() {
		return errors.New("the group may have other voters than this one knows of")
	}
	if a.verb == wait && n.unread != nil {
		return n.readAgain(s)
	}
	if a.verb == wait {
		return errors.New(a.why)
	}
	n.entering.Lock()
	defer n.entering.Unlock()
	carryOut := map[verb]func(context.Context, action) error{join: n.follow, open: n.open, fetch: n.fetch}[a.verb]
	if err := carryOut(ctx, a); err != nil {
		if n.report().Phase != held {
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

// tryDisk proves now and then that this voter could keep a pledge, and run etcd.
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

// seat is what etcd's membership, inside the data, assumes of the configuration.
func (n *node) seat() string {
	return fmt.Sprint(n.Voters[n.index].RaftAddr, names(n.Voters))
}

func (n *node) setPhase(p phase) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self.Phase = p
}

// adopt makes the etcd data, which has caught up or is to lead, this voter's sound log.
func (n *node) adopt(group, epoch, number, seated int64, unwritten map[string][]byte) error {
	err := n.disk.update(func(s *state) {
		s.Group, s.Epoch, s.Opening, s.Seat, s.Seated, s.Unwritten = group, epoch, number, n.seat(), seated, unwritten
		s.Trust, s.Old, s.Copied, s.Joining = sound, false, false, false
		s.Starting = n.running() == nil // a log that is to lead is adopted before etcd starts on it
	})
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.self.Trust, n.self.Log, n.self.Unread, n.self.Former = sound, position{Opening: number}, false, nil
	}
	return err
}

func (n *node) addr(name string) string {
	return n.addrOf(n.Voters[slices.Index(n.voter.group, name)])
}

// follow has the leader swap this voter's member for a learner, which votes only once
// it has caught up. Until then the old log is kept, and counts as the voter's own.
func (n *node) follow(ctx context.Context, a action) error {
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	ad, err := peer.CallJSON[application, admission](callCtx, n.Peer, n.addr(a.leader), admitPath, application{n.Voters[n.index], n.report()})
	if err != nil {
		return err
	}
	if err := n.enrol(ad.Group); err != nil {
		return err
	}
	if _, err := n.keepIfPassedOver(ad.Openings); err != nil {
		return err
	}
	if err := n.disk.update(func(s *state) { s.Pledged = ad.Opening }); err != nil {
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
	if err := n.adopt(ad.Group, ad.Epoch, ad.Opening, ad.Seated, nil); err != nil {
		return err
	}
	if err := cmp.Or(os.RemoveAll(n.disk.asideDir()), n.catchUp(ctx, true)); err != nil {
		return err
	}
	n.setPhase(voting)
	return nil
}

// pledge asks a voter to give up every opening before Number, if it is still as it reported.
type pledge struct {
	Number int64
	Run    string
	Log    position
	Trust  trust
	Group  int64 // for a log of an earlier release, which names none
}

func (n *node) servePledge(_ context.Context, p pledge) (struct{}, error) {
	if !n.entering.TryLock() {
		return struct{}{}, errors.New("it is busy starting")
	}
	defer n.entering.Unlock()
	return struct{}{}, n.pledge(p)
}

func (n *node) pledge(p pledge) error {
	if r := n.report(); !r.grants(p) {
		return fmt.Errorf("voter %s has moved on", n.Name)
	}
	return n.disk.update(func(s *state) {
		if s.Pledged = p.Number; s.Group == 0 && s.Seat != "" && !n.origin().outside(p.Group) {
			s.Group = p.Group
		}
	})
}

func (r report) pledge(number int64) pledge { return pledge{number, r.Run, r.Log, r.Trust, 0} }

func (r report) grants(p pledge) bool {
	p.Group = 0
	return r.Phase == held && !r.Gone && p.Number > r.Pledged && p == r.pledge(p.Number)
}

// open starts the group from this voter's log, with it as the only member. The others then join.
func (n *node) open(ctx context.Context, a action) error {
	self, _ := a.with.find(n.Name)
	if err := n.pledge(self.pledge(a.number)); err != nil {
		return err
	}
	group, seated := a.number, a.number
	if self.usable() {
		group = a.with.nameGroup(self, a.number)
		if self.Former == nil && !a.with.any(func(r report) bool { return r.Forced }) {
			seated = self.Seated
		}
	}
	var guests []string
	for _, r := range a.with.where(func(r report) bool { return r.Name != n.Name }) {
		p := r.pledge(a.number)
		p.Group = group
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := peer.CallJSON[pledge, struct{}](ctx, n.Peer, n.addr(r.Name), pledgePath, p)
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
		// The state goes first, so that no log ranks as this opening's without its account.
		if err = n.adopt(group, epoch, a.number, seated, unwritten); err == nil {
			err = n.disk.commitAll(uint64(a.number))
		}
	} else if err = n.disk.setDamagedAside(); err == nil {
		err = n.adopt(group, epoch, a.number, seated, unwritten)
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
	if err := cmp.Or(s.readdress(ctx), s.writeAccount(ctx, unwritten)); err != nil {
		return err
	}
	if err := n.disk.update(func(s *state) { s.Unwritten, s.Starting = nil, false }); err != nil {
		return err
	}
	n.disk.shrink(s)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self.Phase, n.self.Guests = opening, guests
	return nil
}

// supervise ends the membership of a running voter whose etcd is of no more use.
func (n *node) supervise(s survey) {
	a := n.decide(s)
	_ = n.noteLone(s) // beat reports a failing disk
	switch why := cmp.Or(n.yield(), n.checkGrowth(a)); {
	case why != nil:
		n.cluster.end(fmt.Errorf("%w: %w", ErrRejoin, why))
	case a.verb == leave:
		n.cluster.end(fmt.Errorf("%w: %s", ErrRejoin, a.why))
	case s.outvoted(n.Name, n.majority()):
		err := n.disk.update(func(s *state) { s.Trust = useless })
		n.cluster.end(errors.Join(fmt.Errorf("%w: its etcd data differs from the other voters'", ErrRejoin), err))
	default:
		n.growIfAsked()
	}
}

func (n *node) serveStopWaiting(ctx context.Context, _ struct{}) (unheard []string, err error) {
	s, v := n.survey(ctx).where(func(r report) bool { return !r.Stuck || r.Unread }), n.newVoter()
	switch {
	case n.report().Phase != held || s.any(func(r report) bool { return r.Leading }):
		return nil, errors.New("it is not waiting for other voters")
	case len(s) < n.majority():
		return nil, errors.New(v.objection(s, position{}))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.self.Forced = true
	return append(v.unheard(s), n.awaited...), nil
}

// StopWaiting lets a majority of voters start the group from the best of their logs, although
// the absent ones may have more. It returns the names of those.
func StopWaiting(ctx context.Context, from *peer.Node, voters []Voter) ([]string, error) {
	var refusals error
	for _, v := range voters {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		unheard, err := peer.CallJSON[struct{}, []string](ctx, from, v.Addr, stopWaitingPath, struct{}{})
		if cancel(); err == nil {
			return unheard, nil
		}
		refusals = errors.Join(refusals, fmt.Errorf("%s: %w", v.Name, err))
	}
	return nil, refusals
}
