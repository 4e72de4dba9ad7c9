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
	origin

	Voters []Voter `json:",omitempty"` // only while the asker is starting
	Self   *report `json:",omitempty"` // of a voter, or of a former one that has yet to join

	at time.Time // when it arrived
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
	Stuck     bool             // it is held, and its disk is full, failing or hung or its last opening failed, so it counts as absent
	Unread    bool             // it is stuck because reads of its etcd data fail
	Forced    bool             // the operator has told it to stop waiting
	Gone      bool             `json:"-"`

	// About its configuration.
	Addr, Settings string
	Voters         []Voter
	Outgrew        []string // the list that Voters stands in for
	Lone           string   // see state
	Withdrawn      int      // the length of its list of withdrawn certificates
	WithdrawnSum   uint32   // and which they are

	// About its disk. See state.
	origin
	Former         []string // the voters that wrote its log, if those are not the present ones
	Intact         bool     // it would be sound among them
	Seated         int64
	Served         bool // the group has served under the voters that wrote its log
	Current        time.Time
	Epoch, Pledged int64
	Trust          trust
	Old, Copied    bool
	Log            position // the end of its log. While etcd runs, only the opening is known
	Members        int      // how many of etcd's members vote there, at the least

	// About its running etcd.
	Leading bool     // proven, if the asker is starting
	Led     bool     // it has a leader, or is one
	Serving bool     // it is led, and a majority of the voters are members
	Guests  []string // the runs that pledged themselves to its opening
	Applied position // zero until the group has committed something on two disks
	Digest  digest
}

// report is this voter's own. Its Seen is nil.
func (n *node) report() report {
	s := n.disk.get()
	n.mu.Lock()
	r, server, testified := n.self, n.server, n.testified != 0
	r.Stuck = r.Phase == held && (r.Unread || time.Since(n.wrote) > deadlockWait || time.Now().Before(n.givesWay))
	n.mu.Unlock()
	r.Seen, r.ID, r.Beat, r.Saw = nil, s.ID, s.Beat, later(r.Saw, s.Saw)
	r.Epoch, r.Pledged, r.Trust, r.Old, r.Copied = s.Epoch, s.Pledged, min(r.Trust, s.Trust), s.Old, s.Copied
	r.origin, r.Intact, r.Current = n.origin(), r.Intact && s.Trust == sound, s.Current
	r.Seated, r.Served, r.Lone = s.Seated, s.Seat != "" && s.Saw.Opening >= s.Seated, s.Lone
	_, r.Withdrawn = n.Peer.Credentials().WithdrawnList()
	r.WithdrawnSum = n.Peer.Credentials().WithdrawnSum()
	if s.Grown != nil {
		r.Outgrew = s.Grown.From
	}
	if server == nil || r.Phase < opening {
		return r
	}
	if server.describe(&r, n.majority()); r.Serving && r.Phase == opening {
		r.Phase = voting
		n.setPhase(voting)
	}
	if !testified {
		r.Applied = position{}
	}
	return r
}

func (n *node) serveReport(ctx context.Context, h hello) (report, error) {
	if h.Self != nil {
		n.hear(*h.Self)
	}
	n.mu.Lock()
	if !h.strange(n.disk.get().Group) {
		n.self.Seen[h.Name], n.self.Saw = max(n.self.Seen[h.Name], h.Beat), later(n.self.Saw, h.Saw)
	}
	h.at = time.Now()
	n.asked[h.Name] = h
	seen, server := maps.Clone(n.self.Seen), n.server
	n.mu.Unlock()
	r := n.report()
	if r.Gone {
		return r, errors.New("the node is stopping")
	}
	if h.Beat == 0 {
		r.Seen, r.Leading = seen, r.Leading && server != nil && server.hasQuorum(ctx)
	}
	return r, nil
}

// askers returns what the nodes that are starting have just said.
func (n *node) askers() []hello {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.asked, func(_ string, h hello) bool { return h.Voters == nil || time.Since(h.at) > 3*surveyTimeout })
	return slices.Collect(maps.Values(n.asked))
}

var errOtherVoters = errors.New("voters must be the same on every node")

// ask gets one voter's report. Once this node has joined, a report that contradicts
// what it has relied on ends its membership.
func (n *node) ask(ctx context.Context, v Voter) (report, error) {
	s := n.disk.get()
	h := hello{Name: n.Name, Saw: s.Saw, origin: n.origin()}
	n.mu.Lock()
	epoch, opening, last := n.epoch, n.opening, n.watched[v.Name]
	n.mu.Unlock()
	if epoch != 0 {
		h.Beat = s.Beat
	} else {
		h.Voters = n.Voters
	}
	if n.index >= 0 || s.Seat != "" {
		h.Self = new(n.report())
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	r, err := peer.CallJSON[hello, report](ctx, n.Peer, n.addrOf(v), reportPath, h)
	if n.shareWithdrawn(ctx, v, r, err); err == nil && r.Name != v.Name {
		err = fmt.Errorf("%s is node %q, not %q", v.Addr, r.Name, v.Name)
	}
	if err == nil {
		n.hear(r)
	}
	if own := names(n.Voters); err == nil && !slices.Equal(names(r.Voters), own) {
		n.followGrowth(r)
		err = fmt.Errorf("%w, but %s has %v and this node %v", errOtherVoters, v.Name, names(r.Voters), own)
	}
	if err != nil || epoch == 0 || !r.Serving {
		return r, err
	}
	switch {
	case r.Log.Opening < opening:
		return r, fmt.Errorf("voter %s has missed a start of the group", v.Name)
	case r.Epoch != epoch || r.Log.Opening > opening && n.index >= 0:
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
	n.watched[v.Name], n.opening = r, max(n.opening, r.Log.Opening)
	return r, nil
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
	all, failures := make(survey, len(n.Voters)), make([]error, len(n.Voters))
	var asks sync.WaitGroup
	for i, v := range n.Voters {
		asks.Go(func() {
			var r report
			if r, failures[i] = n.ask(ctx, v); failures[i] == nil {
				all[i] = r
			}
		})
	}
	asks.Wait()
	var s survey
	group, ignored, refused := all.group(n.majority()), "", false
	for i, r := range all {
		switch why := refusal(n.Voters[i], failures[i]); {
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
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ignored, n.refused = ignored, refused
	return s
}

// checkDisk takes a new identity if a voter has seen this node further on than its
// disk is. It also learns what they have seen of the others.
func (n *node) checkDisk(s survey) error {
	if err := n.checkOrigin(s); err != nil {
		return err
	}
	if n.index >= 0 {
		n.mu.Lock()
		for _, r := range s {
			for name, beat := range r.Seen {
				n.self.Seen[name] = max(n.self.Seen[name], beat)
			}
		}
		n.mu.Unlock()
	}
	seen, own := s.seen(n.Name), n.disk.get().Beat
	if seen <= own {
		return nil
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
		seen, server, opening, testified := maps.Clone(n.self.Seen), n.server, n.opening, n.testified
		n.mu.Unlock()
		if testified != 0 && testified != opening { // a node that is no voter has lived through an opening
			if lossy, _ := n.testify(ctx); lossy { // a failure is tried again
				n.cluster.end(fmt.Errorf("%w: the group has lost what this node saw", ErrRejoin))
			}
		}
		if server != nil {
			n.disk.reserve(server)
		}
		_, _ = n.keepWithdrawn() // a failing disk is reported below
		// Starting from the time keeps the beats rising even if everybody forgets them.
		err := n.disk.update(func(s *state) {
			s.Seen, s.Authority = seen, n.Peer.Credentials().Issuer()
			if s.Beat == 0 {
				s.Beat = time.Now().Unix()
			}
			s.Beat++
			for _, r := range last {
				if testified != 0 && r.Applied.Opening == testified {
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
		if n.keepSettings(last); n.index >= 0 {
			n.supervise(last)
		}
	}
}
