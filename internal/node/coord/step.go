package coord

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// The decisions of a voter, free of clocks, disks and networks. test/models/voter.pml
// is their model, and docs/internals/coordination.md explains them.

const (
	turnUpWait   = 5 * time.Second  // for the other voters, before a majority opens without them
	electionWait = 2 * time.Second  // for a leader, if too few voters run to elect one
	deadlockWait = 10 * time.Second // for a leader, if enough may run; a busy one can miss surveys
)

// phase is what a voter's etcd is doing.
type phase int

const (
	stopped   phase = iota // stopped: the voter tells what its disk has, and nothing else
	joining                // copying a leader's log, with its own kept aside
	bootstrap              // leading alone and serving nobody, until those who promised have joined
	voting
)

// position is a place in the group's history. A bootstrap is one start of the group
// from a single log, and its number is higher than any before.
type position struct {
	Bootstrap   int64 `json:"Opening"`
	Term, Index uint64
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Bootstrap, q.Bootstrap), cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

func later(p, q position) position { return slices.MaxFunc([]position{p, q}, position.compare) }

// verb is a kind of action.
type verb int

const (
	wait  verb = iota
	join       // copy the log of action.leader
	open       // take the promises of action.with, and start the group from this voter's log
	leave      // stop etcd and be stopped
)

type action struct {
	verb
	why    string // of wait and leave
	leader string
	with   survey // this voter included
	number int64  // of the bootstrap
}

// voter is what step remembers between surveys.
type voter struct {
	name  string
	group []string // every voter's name

	since          time.Time            // of the last sign that waiting helps
	heard, stopped int                  // the most so far
	promised       int64                // the highest so far
	stranded       int                  // surveys in a row in which a majority ran, and none had a leader
	ran            map[string]time.Time // when each was last heard to run its etcd, unless it was stopped since
}

// step decides what a voter does about a survey, which must include its own report.
func step(v voter, s survey, now time.Time) (voter, action) {
	self, _ := s.find(v.name)
	ready := s.where(func(r report) bool { return r.Phase == stopped && !r.Stuck })
	hopeful := len(s) > v.heard || s.promised() > v.promised
	if self.Phase == stopped {
		hopeful = hopeful || len(ready) > v.stopped && len(ready) < len(s)
	} else {
		hopeful = hopeful || self.Phase == voting && self.Led ||
			self.Phase == bootstrap && s.any(func(r report) bool { return r.Phase == joining })
	}
	if hopeful {
		v.since = now
	}
	v.heard, v.stopped, v.promised = max(v.heard, len(s)), max(v.stopped, len(ready)), max(v.promised, s.promised())
	v.ran = maps.Collect(maps.All(v.ran))
	for _, r := range s {
		if v.ran[r.Name] = now; r.Phase == stopped {
			delete(v.ran, r.Name)
		}
	}
	maps.DeleteFunc(v.ran, func(_ string, at time.Time) bool { return now.Sub(at) > deadlockWait })
	running := s.where(func(r report) bool { return r.Phase == voting })
	if v.stranded++; len(running) < v.majority() || s.any(func(r report) bool { return r.Led }) {
		v.stranded = 0
	}
	if self.Phase == stopped {
		return v, v.enter(self, s, ready, now)
	}
	return v, v.stay(self, s, ready, now.Sub(v.since))
}

// enter is the step of a stopped voter.
func (v voter) enter(self report, s, ready survey, now time.Time) action {
	for _, r := range s {
		if r.admits(self) {
			return action{verb: join, leader: r.Name}
		}
	}
	if why := v.objection(ready, s.saw()); why != "" {
		return action{why: why}
	}
	if len(ready) < len(v.group) && now.Sub(v.since) < turnUpWait {
		return action{why: v.absent(ready) + " may yet turn up"}
	}
	for _, r := range ready {
		if s.seen(r.Name) > r.Beat {
			return action{why: r.Name + " has yet to notice that its disk is old"}
		}
	}
	if best := ready.best(); best.Name != v.name {
		return action{why: best.Name + " has the best log, and is to start the group"}
	}
	// The clock keeps the number rising even if every disk has gone back.
	return action{verb: open, with: ready, number: max(s.promised()+1, s.saw().Bootstrap+1, self.List.Bootstrap, now.UnixMilli())}
}

// admits reports whether r is a leader that v may join. One that is alone has no quorum
// to show that it is current, so it takes only those who have just promised to it.
func (r report) admits(v report) bool {
	return r.Leading && r.Log.Bootstrap >= v.Promised && (r.Phase == voting || slices.Contains(r.Guests, v.Run))
}

// objection says why the group must not start from the best of these logs, or returns "".
// saw is the furthest that any node has seen committed.
func (v voter) objection(s survey, saw position) string {
	const remedy = "; if that is gone for good, start it on an empty disk"
	absent, sound := v.absent(s), s.where(report.sound)
	switch {
	case len(s) == len(v.group):
		return ""
	case len(s) < v.majority():
		return "the voters have no majority without " + absent + remedy
	case s.any(func(r report) bool { return r.Forced }):
		return ""
	}
	var why string
	switch best := s.best(); {
	case s.mixed():
		why = "the disks come from different groups"
	case len(sound) < v.majority():
		why = "the disk of " + s.where(func(r report) bool { return !r.sound() }).names() + " is empty, damaged, copied or old"
	case best.Log.compare(saw) < 0:
		why = "a node has seen more committed than these disks hold"
	case len(v.group)-len(sound) > max(best.Members/2, 1): // the rest could be a quorum of etcd's members
		why = "the group had shrunk"
	default:
		return ""
	}
	return fmt.Sprintf("%s, so only %s may have all that was committed%s, or run `tracefold stop-waiting`", why, absent, remedy)
}

// stay is the step of a voter whose etcd runs. waited is its time without a leader.
func (v voter) stay(self report, s, ready survey, waited time.Duration) action {
	patience := electionWait
	if self.Phase == bootstrap || len(v.ran) >= v.majority() {
		patience = deadlockWait
	}
	able := s.where(func(r report) bool { return !r.Stuck })
	mayOpen := len(able) == len(v.group) || len(able.where(report.sound)) >= v.majority() ||
		ready.any(func(r report) bool { return r.Forced })
	switch {
	case able.promised() > self.Log.Bootstrap:
		return action{verb: leave, why: "a voter has pledged itself to a later start of the group"}
	case len(ready) > 0 && mayOpen && waited >= patience:
		return action{verb: leave, why: "the group has no quorum without " + ready.names() + ", so it must start again"}
	case mayOpen && v.stranded > int(deadlockWait/beatEvery): // etcd takes minutes to give up a dead connection
		return action{verb: leave, why: "the voters hear each other but elect no leader, so the group must start again"}
	}
	return action{}
}

func (v voter) majority() int { return len(v.group)/2 + 1 }

func (v voter) unheard(s survey) []string {
	return slices.DeleteFunc(slices.Clone(v.group), func(name string) bool { _, ok := s.find(name); return ok })
}

func (v voter) absent(s survey) string { return strings.Join(v.unheard(s), " or ") }

// survey is the reports of the voters that answered.
type survey []report

func (s survey) any(is func(report) bool) bool { return slices.ContainsFunc(s, is) }

func (s survey) where(is func(report) bool) survey {
	return slices.DeleteFunc(slices.Clone(s), func(r report) bool { return !is(r) })
}

func (s survey) find(name string) (report, bool) {
	if i := slices.IndexFunc(s, func(r report) bool { return r.Name == name }); i >= 0 {
		return s[i], true
	}
	return report{}, false
}

func (s survey) names() string {
	var names []string
	for _, r := range s {
		names = append(names, r.Name)
	}
	return strings.Join(names, " and ")
}

func (s survey) promised() (most int64) {
	for _, r := range s {
		most = max(most, r.Promised)
	}
	return most
}

func (s survey) saw() (most position) {
	for _, r := range s {
		most = later(most, r.Saw)
	}
	return most
}

func (s survey) seen(name string) (beat int64) {
	for _, r := range s {
		beat = max(beat, r.Seen[name])
	}
	return beat
}

// best returns the voter with the longest log that can be read, suspect or not.
func (s survey) best() report {
	return slices.MaxFunc(s, func(a, b report) int {
		if a.Trust == useless || b.Trust == useless {
			return cmp.Or(cmp.Compare(a.Trust, b.Trust), cmp.Compare(b.Name, a.Name))
		}
		return cmp.Or(a.Log.compare(b.Log), cmp.Compare(a.Trust, b.Trust), cmp.Compare(b.Name, a.Name))
	})
}

// runs reports whether its etcd runs on a log that it has adopted.
func (r report) runs() bool { return r.Phase == bootstrap || r.Phase == voting }

func (r report) usable() bool { return r.Trust != useless }

func (r report) sound() bool { return r.Trust == trusted }

// outvoted reports whether a majority computed another digest than name did, at the same revision.
func (s survey) outvoted(name string, majority int) bool {
	own, _ := s.find(name)
	return s.any(func(r report) bool {
		d := r.Digest
		return d != own.Digest && d.Rev == own.Digest.Rev && r.Log.Bootstrap == own.Log.Bootstrap &&
			len(s.where(func(other report) bool { return other.Digest == d })) >= majority
	})
}
