package coord

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tracefold/internal/base/clock"
)

// Who votes is a key in the group's own log, which change.go writes. The voters need that list just
// when they have no quorum to read it, so each node keeps a copy in its state, and passes it on with
// every question and answer. A node's configuration counts only until the node has such a copy.

const votersKey = ownPrefix + "voters"

// listenFor is long enough for every running node to ask a voter once, and for the lease of any that cannot to run out.
const listenFor = max(beatEvery+2*surveyTimeout, leaseLife)

// voterList is one version of a group's voters.
type voterList struct {
	Voters  []Voter
	Group   int64 // see state. Only the versions of one group compare
	Version int64 // 0 for the list that the group began with, and then from the clock
	// Bootstrap is the one in which this version was committed. Every later bootstrap knows of it.
	Bootstrap int64         `json:"Opening"`
	Former    []formerVoter `json:",omitempty"`
	Growing   bool          `json:",omitempty"` // the group is half way from one voter to three
}

// formerVoter is a voter that was removed. The voters keep telling it so, in case it missed that.
type formerVoter struct {
	Voter
	ID string // its Member.ID then; empty if the others had no quorum, and went on without it
}

func (l voterList) majority() int { return len(l.Voters)/2 + 1 }

func (l voterList) find(name string) (Voter, bool) {
	if i := slices.IndexFunc(l.Voters, func(v Voter) bool { return v.Name == name }); i >= 0 {
		return l.Voters[i], true
	}
	return Voter{}, false
}

func (l voterList) has(name string) bool { _, ok := l.find(name); return ok }

// names returns the voters' names, sorted.
func (l voterList) names() (names []string) {
	for _, v := range l.Voters {
		names = append(names, v.Name)
	}
	slices.Sort(names)
	return names
}

// next returns a later version with the same voters, to be committed in the given bootstrap.
func (l voterList) next(bootstrap int64) voterList {
	return voterList{Voters: slices.Clone(l.Voters), Former: slices.Clone(l.Former), Group: l.Group, Bootstrap: bootstrap,
		Version: max(l.Version+1, bootstrap, time.Now().UnixMilli())}
}

func (l *voterList) add(v Voter) {
	l.Voters = append(l.Voters, v)
	l.Former = slices.DeleteFunc(l.Former, func(f formerVoter) bool { return f.Name == v.Name })
}

func (l *voterList) remove(name, id string) {
	v, _ := l.find(name)
	l.Voters = slices.DeleteFunc(l.Voters, func(v Voter) bool { return v.Name == name })
	l.Former = append(l.Former, formerVoter{v, id})
}

// list returns the latest voters that this node knows of. An address in its configuration
// overrides the one in the list, so that voters can move while the group is stopped.
func (n *node) list() voterList {
	l, configured := n.disk.get().List, voterList{Voters: n.Seed}
	if l.Voters == nil {
		return configured
	}
	l.Voters = slices.Clone(l.Voters)
	for i, v := range l.Voters {
		if moved, ok := configured.find(v.Name); ok {
			l.Voters[i] = moved
		} else if v.Name == n.Name {
			l.Voters[i] = n.own()
		}
	}
	return l
}

// own returns this node's addresses as a voter, whether or not it is one.
func (n *node) own() Voter {
	if v, ok := (voterList{Voters: n.Seed}).find(n.Name); ok {
		return v
	}
	return Voter{n.Name, n.Addr, n.RaftAddr}
}

func (n *node) votes() bool { return n.list().has(n.Name) }

// keepList saves a list from the log that this node follows, unless it knows a later one.
func (n *node) keepList(l voterList) error {
	isNews := func(s state) bool {
		return l.Voters != nil && (s.List.Voters == nil || l.Group != s.List.Group || l.Version > s.List.Version)
	}
	if !isNews(n.disk.get()) {
		return nil
	}
	err := n.disk.update(func(s *state) {
		if isNews(*s) {
			s.List = l
		}
	})
	if err == nil {
		n.keepNote()
	}
	return err
}

// standing is what a node tells others about its directory and its voters.
type standing struct {
	origin
	List    voterList // without Voters, if it has only those of its configuration
	Serving bool      // it is a voter with a leader, and a majority of the voters are etcd's members
}

// related reports whether two nodes' directories and lists may all come from one group.
func (own standing) related(other standing) bool {
	a, b := own.List.Group, other.List.Group
	return !own.outside(other.Group) && !other.outside(own.Group) && (a == b || a == 0 || b == 0)
}

// takesListOf reports whether a node must replace its list with another's. A node is anchored
// if it has joined a group or has usable etcd data, and so has a group of its own to lose.
func (own standing) takesListOf(other standing, anchored bool) bool {
	oneGroup, related := own.Group != 0 && own.Group == other.Group, own.related(other)
	later, tied := other.List.Version > own.List.Version, other.List.Version == own.List.Version
	switch {
	case other.List.Voters == nil || !oneGroup && (other.Alien || own.Alien && !related):
		return false
	case related && (later || own.List.Voters == nil):
		return true
	case !other.Serving:
		return false
	case slices.Equal(own.List.names(), other.List.names()): // checkOrigin decides between the groups
		return oneGroup && !related
	case related: // the first two releases changed lists without a version
		return tied && !own.Serving
	}
	// Voters have lost their disks, and begun a second group under another list.
	return !anchored || later || tied && other.List.Group > own.List.Group
}

// learn takes on the list of a node that has asked or answered, if that is a later one.
func (n *node) learn(other standing) {
	isNews := func() bool {
		self := n.report()
		n.mu.Lock()
		defer n.mu.Unlock()
		return !self.Gone && self.takesListOf(other, self.usable() || n.epoch != 0)
	}
	if !isNews() || !n.entering.TryLock() { // it will be told again
		return
	}
	defer n.entering.Unlock()
	if !isNews() {
		return
	}
	s, l, self := n.disk.get(), other.List, n.report()
	related := self.related(other)
	// A voter that has only begun a bootstrap has not yet read the list in its own log.
	missedIt := s.Saw.Bootstrap > l.Bootstrap || s.Bootstrap > l.Bootstrap && !s.Starting
	if related && s.List.Voters != nil && l.Version > s.List.Version && missedIt {
		n.abandonHistory(l)
		return
	}
	if n.disk.update(func(s *state) { s.List = l }) == nil && !related && !slices.Equal(self.Voters, l.names()) {
		n.cluster.end(fmt.Errorf("%w: another group has taken its group's place, with the voters %v", ErrRejoin, l.names()))
	}
}

// abandonHistory is for a node that took part in a bootstrap under voters which the group had already
// replaced with l. That takes `stop-waiting` or an old disk. What it did since is a second history, which
// must not outrank the group's log. Its files are kept, so that the spans in them are counted.
func (n *node) abandonHistory(l voterList) {
	n.mu.Lock()
	n.self.Gone = true // what it remembers belongs to that history too
	n.mu.Unlock()
	bootstrap := n.origin().Latest
	to := filepath.Join(n.Dir, KeptDir, fmt.Sprint(bootstrap))
	slog.Error("this node has run under voters that its group had replaced; its files are kept", "node", n.Name, "voters", l.names(), "in", to)
	var err error
	if !exists(to) {
		err = linkAll(n.Dir, append([]string{"coord/etcd"}, n.Keep...), to)
	}
	if err == nil {
		err = n.disk.update(func(s *state) {
			s.distrust()
			s.List, s.Abandoned = l, bootstrap
			s.Bootstrap, s.Epoch, s.Saw = min(s.Bootstrap, l.Bootstrap-1), min(s.Epoch, l.Bootstrap-1), position{}
		})
	}
	n.cluster.end(errors.Join(fmt.Errorf("%w: the group's voters are %v", ErrRejoin, l.names()), err))
}

// spreadList exchanges lists with the nodes that may take themselves for voters, and that no survey asks.
func (n *node) spreadList(ctx context.Context) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, beatEvery) {
		l, others := n.list(), voterList{Voters: slices.Clone(n.Seed)}
		for _, f := range l.Former {
			if l.has(n.Name) && !others.has(f.Name) {
				others.add(f.Voter)
			}
		}
		starting := n.mayKnowMore()
		maps.Copy(starting, n.Peers)
		for name, addr := range starting {
			if n.cluster.Self().Session == "" && !others.has(name) {
				others.add(Voter{Name: name, Addr: addr})
			}
		}
		var asks sync.WaitGroup
		for _, v := range others.Voters {
			if !l.has(v.Name) && v.Name != n.Name {
				asks.Go(func() {
					if r, _ := n.ask(ctx, v); r.Name == v.Name { // most are gone for good
						n.heardFrom(r)
					}
				})
			}
		}
		asks.Wait()
	}
}

// listening reports whether a lone voter must still wait before it opens. It has nobody to ask,
// and unless its disk is sound, it cannot know that its group has not grown.
func (n *node) listening() bool {
	return len(n.list().Voters) == 1 && !n.report().sound() && time.Since(n.began) < listenFor
}

// earlierVoters is the part of a state in which earlier releases described their voters.
type earlierVoters struct {
	Seat   string                `json:",omitempty"` // a voter's raft address, and then the voters' names in brackets
	Seated int64                 `json:",omitempty"` // the first bootstrap under those voters
	Grown  *struct{ To []Voter } `json:",omitempty"`
}

// upgradeList gives a voter of an earlier release the list that wrote its log.
func (n *node) upgradeList() error {
	s := n.disk.get()
	known := voterList{Voters: slices.Clone(n.Seed)}
	if s.Grown != nil {
		known.Voters = append(known.Voters, s.Grown.To...)
	}
	if s.List.Voters != nil || s.Seat == "" || !known.has(n.Name) {
		return nil
	}
	l := voterList{Group: s.Group}
	if s.Seated > s.Group {
		l.Version, l.Bootstrap = s.Seated, s.Seated
	}
	for name := range strings.FieldsSeq(strings.Trim(s.Seat[strings.LastIndex(s.Seat, "[")+1:], "]")) {
		v, ok := known.find(name)
		if !ok {
			return fmt.Errorf("%w: %s was a voter when this node last ran, and `voters` no longer lists it; put it back, and use `tracefold voters` once the group runs. "+
				"If the group already runs without it, remove %s", errFatal, name, n.disk.dir)
		}
		l.add(v)
	}
	return n.disk.update(func(s *state) { s.List, s.earlierVoters = l, earlierVoters{} })
}
