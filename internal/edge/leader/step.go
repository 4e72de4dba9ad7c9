package leader

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
)

const (
	// Silence is how long a node goes on accepting data without seeing a log position.
	Silence = 15 * time.Second
	// closeWait is how long a seal waits for a dead writer's segment to be
	// closed, before the window goes out with that segment unread.
	closeWait = 10 * time.Second
	// gatherFor is how long a region that has no owners waits for all its nodes.
	gatherFor = 5 * time.Second
	// resignAfter this long of failing, in case another node is better connected.
	resignAfter = 10 * time.Second
	// If the clocks jump ahead, the region waits for 1/doubtShare of the jump before it believes them. It waits at most
	// mostDoubt, so that data stays under three minutes old.
	doubtShare, mostDoubt = 40, 90 * time.Second
	// A region of more than manyNodes writes log positions half as often, since each costs a request from every node to
	// every other.
	manyNodes = 24
)

// phase is what a leader is doing. docs/internals/region.md has the diagram.
type phase string

const (
	gathering  phase = "gathering nodes for the first cut"
	publishing phase = "cutting"
	holding    phase = "holding a seal until a segment is closed"
	doubting   phase = "waiting to see whether a jump of the clocks lasts"
	failing    phase = "failing to cut"
	resigned   phase = "giving up the lead"
)

// state is all that a leader remembers between two steps. A successor needs none of it.
type state struct {
	phase   phase
	since   time.Time // in that phase
	agreed  time.Time // since when the center's clock has made the voters' jump, if it has
	refused int64     // how many of the observed refusals are in log positions
	taken   intake    // and how much of what the nodes have taken
}

// observation is what the leader has learned of the region.
type observation struct {
	at  time.Time // on the leader's clock, which only measures how long things take
	err error     // why nothing else could be observed, or why the last action failed

	schedule      position.Schedule
	snap          *position.Snapshot
	leading       time.Duration // for how long
	sincePosition time.Duration // since the last log position was heard of, or else leading
	ownTime       int64         // the region's, as this node has carried it on; news of a log position can come late
	slept         time.Duration // since then, which neither of those counts

	size, voters, live int // how many nodes
	allLive            bool
	census
	segments  []segment.State
	unlisted  bool // some node has yet to say which segments it has
	pushback  string
	confirmed time.Time // by the center
	// finishing means that the next window's model is made, and needs its assignments no more. New owners would undo that.
	finishing bool
}

// action is what the leader does next. It writes owners and log position in one transaction.
type action struct {
	owners   *position.State
	position *position.Position
	drop     []segment.ID
	next     time.Duration // from the observation to the next
	why      error         // of failing or resigning
}

// step makes every decision on cuts and owners. It does no I/O, and reads no clock.
// If the action fails, the caller steps again from the same state, with the error.
func step(s state, obs observation) (state, action) {
	enter := func(p phase) state {
		if p != s.phase {
			s.phase, s.since = p, obs.at
		}
		return s
	}
	act := action{next: position.Every / 4}
	voters, steady, err := obs.clocks()
	if err != nil {
		act.why = err
		if s.phase == failing && obs.at.Sub(s.since) > resignAfter {
			return enter(resigned), act
		}
		return enter(failing), act
	}
	s.agreed = cmp.Or(s.agreed, obs.at)
	reading := obs.readTime(voters, steady, obs.at.Sub(s.agreed))
	if !reading.agrees {
		s.agreed = time.Time{}
	}
	now := reading.now
	if steady == 0 || steady < doubtFor(obs, now) || obs.awaitsCenter(now) {
		return enter(doubting), act
	}

	c := nextPosition(obs, now, steady, obs.refused-s.refused)
	reading.record(c)
	c.Taken, c.Surcharge = obs.taken.items-s.taken.items, obs.taken.surcharge-s.taken.surcharge
	c.DiskLimit = nextDiskLimit(obs, cmp.Or(obs.snap.Last(), new(position.Position)), c, c.Taken)
	if act.why = cutOff(obs, c); act.why != nil {
		return enter(resigned), act
	}
	act.owners = owners(obs, c)
	switch {
	case obs.snap.State == nil && act.owners == nil:
		return enter(gathering), act
	case holdsSeal(obs, c) && (s.phase != holding || obs.at.Sub(s.since) < closeWait):
		return enter(holding), act
	}
	// Windows end on whole seconds, so a cut just past one seals soonest.
	act.next = position.Every - time.Duration(now)%position.Every + position.Every/100
	if act.owners != nil || !obs.allLive || obs.size <= manyNodes || !canWait(obs.snap.Last(), obs.schedule, c) {
		if !obs.goesOn() { // what is retained is about to be contested
			obs.confirmed = time.Time{}
		}
		act.position, act.drop = c, spent(obs.snap, obs.segments, obs.confirmed)
		s.refused, s.taken = obs.refused, obs.taken
	}
	return enter(publishing), act
}

// clocks returns what the voters' clocks say, and for how long they have been steady.
func (obs observation) clocks() (now int64, steady time.Duration, err error) {
	if obs.err != nil {
		return 0, 0, obs.err
	}
	now, steady, ok := clockTime(obs.voted, obs.voters, obs.expected())
	if !ok {
		err = fmt.Errorf("%w: %d of %d", errFewClocks, len(obs.voted), obs.voters)
	}
	return now, steady, err
}

// doubtFor returns for how long the clocks must have been steady before the region's time moves to now. That move cannot
// be undone, so the further ahead now is, the longer the region waits, even though it accepts no data meanwhile.
func doubtFor(obs observation, now int64) time.Duration {
	last := obs.snap.Last()
	if last == nil {
		return 0
	}
	return doubtOf(time.Duration(now-last.Time) - obs.sincePosition - obs.slept)
}

func doubtOf(jump time.Duration) time.Duration { return min(jump/doubtShare, mostDoubt) }

var errFewClocks = errors.New("too few voters told the time")

// owners returns the region's State with an owner for every partition, or nil if
// there is nothing to change yet. If it has no State, c is its first cut.
func owners(obs observation, c *position.Position) *position.State {
	st := *cmp.Or(obs.snap.State, &position.State{Window: obs.schedule.Window, Next: obs.schedule.Of(c.Since + 1), Replay: c.Seq})
	workers, handsOver := staying(&st, obs.workers), time.Duration(obs.schedule.SealAt(st.Next)-c.Time) >= HandOverBefore
	keeps := func(session string) bool {
		if handsOver && hasSession(obs.workers, session) && !hasSession(workers, session) {
			return false
		}
		lag, spared := obs.spared[session]
		return session == position.FromCheckpoint || slices.Contains(obs.usable, session) ||
			spared && finishesWindow(lag, time.Duration(c.Time-obs.schedule.SealAt(st.Next)))
	}
	kept := obs.goesOn()
	unheard := len(obs.workers) < obs.size || obs.snap.State == nil && obs.unlisted
	if obs.finishing || len(obs.workers) == 0 || !kept && unheard && obs.leading < gatherFor {
		return nil
	}
	replaced, stood := replaceFailed(&st, obs.failed), standIn(&st, obs.snap, keeps)
	adopted := adopt(&st, keeps, workers)
	if !replaced && !stood && !adopted {
		return nil
	}
	if !kept {
		contest(&st, c.Time)
	}
	if adopted && obs.schedule.Seals(c.Time, st.Next) {
		st.Interrupted, st.OnlyOnce = true, !st.Interrupted
	}
	return &st
}

// goesOn reports whether the region has run since its partitions were last given out. If not, the group may have opened from a snapshot.
// After a power loss the old leases live on for a while, so only an owner that answers shows it.
func (obs observation) goesOn() bool {
	return obs.snap.State != nil && slices.ContainsFunc(obs.workers, func(w worker) bool {
		return slices.ContainsFunc(obs.snap.State.Assignments, func(t position.Assignment) bool { return t.Session == w.session })
	})
}

// holdsSeal reports whether c should wait. It should if it would seal a window without a dead writer's segment that may
// be closed in a moment.
func holdsSeal(obs observation, c *position.Position) bool {
	schedule, st := obs.schedule, obs.snap.State
	window := schedule.Of(c.Time-int64(schedule.Grace)) - int64(schedule.Window) // the latest that c can seal
	if st == nil || window < st.Next || schedule.Seals(c.Since, window) {
		return false
	}
	// Holding on until Silence would stop intake, unless that has stopped already.
	stopped := !c.Proves()
	if !stopped && time.Duration(c.Time-c.Since) >= Silence-3*position.Every {
		return false
	}
	return slices.ContainsFunc(c.UnknownLength, func(u position.UnknownLength) bool {
		return !u.Lost && u.Since < schedule.Deadline(window) && (stopped || time.Duration(c.Time-u.Since) < Silence)
	})
}

// canWait reports whether c may be left out, so that its data goes into the next log position.
// Log positions at a window's end, deadline and seal are always made.
func canWait(last *position.Position, schedule position.Schedule, c *position.Position) bool {
	passes := func(after time.Duration) bool {
		return schedule.Of(c.Since-int64(after)) != schedule.Of(c.Time-int64(after))
	}
	return time.Duration(c.Time-c.Since) < position.Every*3/2 && !passes(0) && !passes(schedule.Grace/2) && !passes(schedule.Grace) &&
		c.Pushback == last.Pushback && (c.Limit == 0) == (last.Limit == 0)
}
