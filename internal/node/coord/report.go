package coord

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/version"
	"tracefold/internal/node/peer"
)

const (
	reportPath = "/coord/report"

	beatEvery     = 2 * time.Second
	surveyTimeout = time.Second
)

// hello asks a voter for its report, and tells it what the asker knows.
type hello struct {
	Name string
	Beat int64 // 0 while the asker is starting
	Saw  position
	standing
	Version version.Number // the group's, as far as it knows
}

// report is a voter's account of itself. It comes from outside etcd, so it is
// available without a quorum.
type report struct {
	Name      string
	ID        string
	Run       string // new at each start
	FirstBeat int64  // on its disk when this run began
	Phase     phase
	Beat      int64
	Seen      map[string]int64 // only if the asker is starting
	Saw       position         // the furthest that it, or any node that asked, has seen committed
	Stuck     bool             // it is stopped, and its disk is full, failing or hung or its last bootstrap failed, so it counts as absent
	Unread    bool             // it is stuck because reads of its etcd data fail
	Forced    bool             // the operator has told it to stop waiting
	Gone      bool             `json:"-"`

	// About its configuration.
	Settings     string
	Versions     versions
	Voters       []string // the names in its list, or else in its configuration
	Withdrawn    int      // the length of its list of withdrawn certificates
	WithdrawnSum uint32   // and which they are

	// About its disk. See state.
	standing
	Epoch       int64
	Promised    int64 `json:"Pledged"`
	Trust       trust
	Old, Copied bool
	Log         position // the end of its log. While etcd runs, only the bootstrap is known
	Members     int      // how many of etcd's members vote there, at the least

	// About its running etcd.
	Leading bool     // proven, if the asker is starting
	Led     bool     // it has a leader, or is one
	Guests  []string // the runs that promised themselves to its bootstrap
	Applied position // zero until the group has committed something on two disks
	Digest  digest
}

// report is this voter's own. Its Seen is nil.
func (n *node) report() report {
	s := n.disk.get()
	n.mu.Lock()
	r, server, testified := n.self, n.server, n.testified != 0
	r.Stuck = r.Phase == stopped && (r.Unread || time.Since(n.wrote) > deadlockWait || time.Now().Before(n.givesWay))
	n.mu.Unlock()
	r.Seen, r.ID, r.Beat, r.Saw = nil, s.ID, s.Beat, later(r.Saw, s.Saw)
	r.Epoch, r.Promised, r.Trust, r.Old, r.Copied = s.Epoch, s.Promised, min(r.Trust, s.Trust), s.Old, s.Copied
	l := s.List
	if l.Voters == nil {
		l.Voters = n.Seed
	}
	r.origin, r.List, r.Voters, r.Versions = n.origin(), s.List, l.names(), n.versions()
	_, r.Withdrawn = n.Peer.Credentials().WithdrawnList()
	r.WithdrawnSum = n.Peer.Credentials().WithdrawnSum()
	if server == nil || !r.runs() {
		return r
	}
	server.describe(&r, l.majority())
	if r.Serving = r.Serving && l.has(n.Name); r.Serving && r.Phase == bootstrap {
		r.Phase = voting
		n.setPhase(voting)
	}
	if !testified {
		r.Applied = position{}
	}
	return r
}

func (n *node) serveReport(_ context.Context, h hello) (report, error) {
	n.learn(h.standing)
	s := n.disk.get()
	n.mu.Lock()
	if !h.Alien {
		n.heard = max(n.heard, h.Version)
	}
	if !h.strange(s.Group) {
		n.self.Seen[h.Name] = max(n.self.Seen[h.Name], h.Beat)
		if h.List.Version == s.List.Version { // under an earlier list it may have seen a second history
			n.self.Saw = later(n.self.Saw, h.Saw)
		}
	}
	seen, server := maps.Clone(n.self.Seen), n.server
	n.mu.Unlock()
	r := n.report()
	if r.Gone {
		return r, errors.New("the node is stopping")
	}
	if r.Phase == stopped && !r.sound() && !h.Alien && n.votes() {
		n.cluster.expect(h.Name)
	}
	if h.Beat == 0 {
		r.Seen, r.Leading = seen, r.Leading && server != nil && server.quorum.recent(func() bool { return server.hasQuorum(n.cluster.life) })
	}
	return r, nil
}

var errOtherVoters = errors.New("the nodes disagree on the voters")

// ask gets one voter's report. Once this node has joined, a report that contradicts
// what it has relied on ends its membership.
func (n *node) ask(ctx context.Context, v Voter) (report, error) {
	s := n.disk.get()
	h := hello{Name: n.Name, Saw: s.Saw, standing: standing{n.origin(), s.List, n.report().Serving}, Version: n.versions().At}
	n.mu.Lock()
	epoch, bootstrap, last := n.epoch, n.bootstrap, n.watched[v.Name]
	n.mu.Unlock()
	if epoch != 0 {
		h.Beat = s.Beat
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	r, err := peer.CallJSON[hello, report](ctx, n.Peer, n.addrOf(v), reportPath, h)
	if n.shareWithdrawn(ctx, v, r, err); err == nil && r.Name != v.Name {
		err = fmt.Errorf("%s is node %q, not %q", v.Addr, r.Name, v.Name)
	}
	if err == nil {
		n.learn(r.standing)
		err = n.report().agrees(r)
	}
	if err != nil || epoch == 0 || !r.Serving {
		return r, err
	}
	switch {
	case r.Log.Bootstrap < bootstrap:
		return r, fmt.Errorf("voter %s has missed a start of the group", v.Name)
	case r.Epoch != epoch || r.Log.Bootstrap > bootstrap && n.running() != nil:
		err = fmt.Errorf("%w: the group has started again", ErrRejoin)
	case r.Run != last.Run && r.ID == last.ID && r.FirstBeat < last.Beat:
		err = fmt.Errorf("%w: voter %s went back to an old disk, unnoticed by the others", ErrRejoin, v.Name)
	}
	if err != nil {
		n.cluster.end(err)
		return r, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.watched[v.Name], n.bootstrap = r, max(n.bootstrap, r.Log.Bootstrap)
	return r, nil
}

// agrees returns nil if another node has the same voters. Only lists of one group have versions that compare.
func (r report) agrees(other report) error {
	if slices.Equal(r.Voters, other.Voters) && (r.List.Version == other.List.Version || !r.related(other.standing)) {
		return nil
	}
	return fmt.Errorf("%w: %s has %v, and this node %v", errOtherVoters, other.Name, other.Voters, r.Voters)
}

// addrOf makes a voter's calls to itself skip the network, whatever address it binds.
func (n *node) addrOf(v Voter) string {
	if own := n.Peer.Addr(); v.Name == n.Name && own != "" {
		return own
	}
	return v.Addr
}

// survey asks every voter. It leaves out those with another list of voters, and others' directories from elsewhere.
func (n *node) survey(ctx context.Context) survey {
	l := n.list()
	all, failures := make(survey, len(l.Voters)), make([]error, len(l.Voters))
	var asks sync.WaitGroup
	for i, v := range l.Voters {
		asks.Go(func() {
			var r report
			if r, failures[i] = n.ask(ctx, v); failures[i] == nil {
				all[i] = r
			}
		})
	}
	asks.Wait()
	if now := n.list(); now.Version != l.Version || !slices.Equal(now.Voters, l.Voters) {
		return n.survey(ctx)
	}
	var s survey
	group, ignored, refused := all.group(l.majority()), "", false
	for i, r := range all {
		switch why := refusal(l.Voters[i], failures[i]); {
		case why != "":
			ignored, refused = ignored+"; "+why, true
		case errors.Is(failures[i], errOtherVoters):
			ignored += "; " + failures[i].Error()
		case failures[i] != nil:
		case r.Name != n.Name && r.strange(group):
			ignored += "; " + r.Name + " has the directory of another group"
		default:
			s = append(s, r)
		}
	}
	if len(s.where(func(r report) bool { return r.List.Version == l.Version })) >= l.majority() {
		n.saved.Store(l.Version)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.otherRelease = slices.ContainsFunc(failures, func(err error) bool { return errors.Is(err, peer.ErrOtherRelease) }); n.otherRelease {
		ignored += "; " + peer.OneRelease
	}
	n.ignored, n.refused = ignored, refused
	return s
}

// checkDisk takes a new identity if a voter has seen this node further on than its
// disk is. It also learns what they have seen of the others.
func (n *node) checkDisk(ctx context.Context, s survey) error {
	if err := n.versions().fits(s.versions()...); err != nil {
		return err
	}
	if err := n.checkOrigin(s); err != nil {
		return err
	}
	n.mu.Lock()
	for _, r := range s {
		for name, beat := range r.Seen {
			n.self.Seen[name] = max(n.self.Seen[name], beat)
		}
	}
	n.mu.Unlock()
	seen, own := s.seen(n.Name), n.disk.get().Beat
	if seen <= own {
		return nil
	}
	if err := n.checkNamesakes(ctx, s); err != nil {
		return err
	}
	slog.Warn("the disk is empty or an old copy, so the node takes a new identity", "node", n.Name, "disk_beat", own, "group_beat", seen)
	return n.disk.update(func(s *state) {
		s.renew()
		s.distrust()
		s.Beat = seen + 1
	})
}

// beat proves to the voters that the disk moves on, and keeps an eye on them.
func (n *node) beat(ctx context.Context) {
	var last survey
	for failing := false; ctx.Err() == nil; clock.Sleep(ctx, beatEvery) {
		n.mu.Lock()
		seen, server, bootstrap, testified := maps.Clone(n.self.Seen), n.server, n.bootstrap, n.testified
		n.mu.Unlock()
		if testified != 0 && testified != bootstrap { // a node that is no voter has lived through a bootstrap
			if lossy, _ := n.testify(ctx); lossy { // a failure is tried again
				n.cluster.end(fmt.Errorf("%w: the group has lost what this node saw", ErrRejoin))
			}
		}
		if server != nil {
			n.disk.reserve(server)
		}
		_, _ = n.keepWithdrawn() // a failing disk is reported below
		n.keepNote()
		// Starting from the time keeps the beats rising even if everybody forgets them.
		err := n.disk.update(func(s *state) {
			s.Seen, s.Authority = seen, n.Peer.Credentials().Issuer()
			if s.Beat == 0 {
				s.Beat = time.Now().Unix()
			}
			s.Beat++
			for _, r := range last {
				if testified != 0 && r.Applied.Bootstrap == testified {
					s.Saw = later(s.Saw, r.Applied)
				}
			}
			if self, _ := last.find(n.Name); self.Serving {
				s.Current = time.Now().Add(-beatEvery)
			}
		})
		if err != nil && !failing {
			slog.Error("the disk is failing or full", "err", err)
		}
		failing = err != nil
		last = n.survey(ctx)
		n.surveyed.Store(new(slices.Clone(last)))
		n.keepSettings(last)
		if self, _ := last.find(n.Name); self.runs() {
			n.supervise(last)
		}
	}
}
