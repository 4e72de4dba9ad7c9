package shard

import (
	"slices"
	"time"

	"tracefold/internal/edge/position"
)

// gentlePositions is how far a worker may be behind, as after a merge, and still spread its pulls.
const gentlePositions = 12

// phase is what a worker does next, once it may. docs/internals/region.md has the diagram.
type phase string

const (
	reading  phase = "reading"  // the next log position
	resuming phase = "resuming" // one file of deferred records, between two log positions
	sealing  phase = "sealing"  // the open window, as the last log position that was read says
	opening  phase = "opening"  // the window after a seal
)

// state is all that a worker's decisions depend on, beside what it observes.
type state struct {
	phase  phase
	next   uint64 // the first log position that is not read
	time   int64  // of the log position before
	window int64  // the open one

	loaded int64    // the State.Next whose fingerprint files the index has
	away   bool     // the last observation's holdersAway
	tried  []string // the Deferred files that were resumed since that load, with success or not
}

// observation is what a worker sees of its region and of itself.
type observation struct {
	schedule      position.Schedule
	assignment    position.Assignment
	snap          *position.Snapshot
	sincePosition time.Duration // since the last was heard of

	missing     []string // the fingerprint files that could not be read
	holdersAway bool     // one of them has no holder with a lease
	passOver    []string // the Deferred files that it has read already, or that have no holder with a lease
	full        bool     // the open window has no memory left
	crowded     bool     // it has none until the window before is committed
}

type verb string

const (
	stop   verb = "stop"   // the assignment has ended
	wait   verb = "wait"   // for the next log position
	block  verb = "block"  // as two sealed windows wait for their commit, or one needs the memory
	load   verb = "load"   // the fingerprint files, and let go of committed windows
	read   verb = "read"   // a log position
	resume verb = "resume" // a file
	seal   verb = "seal"
	open   verb = "open"
)

// action is what a worker does next.
type action struct {
	verb verb
	// To read: the log position, and the one after it if that exists, which comes while this one is fitted.
	position, ahead pacedPosition
	deferred        *position.Deferred // to resume
}

// pacedPosition is a log position, and the time over which to pull its slices.
type pacedPosition struct {
	*position.Position
	spread time.Duration
}

func firstState(st *position.State) state {
	return state{phase: reading, next: st.Replay, window: st.Next}
}

// step makes every decision on when to read and seal. It does no I/O, and reads no clock.
func step(s state, obs observation) (state, action) {
	st, schedule := obs.snap.State, obs.schedule
	returned := s.away && !obs.holdersAway
	s.away = obs.holdersAway
	switch {
	case !slices.Contains(st.Assignments, obs.assignment):
		return s, action{verb: stop}
	case s.loaded != st.Next || returned:
		s.loaded, s.tried = st.Next, nil
		return s, action{verb: load}
	case s.window > schedule.End(st.Next), s.window > st.Next && obs.crowded:
		return s, action{verb: block}
	}

	after := func(usual phase) phase {
		if schedule.Seals(s.time, s.window) {
			return sealing
		}
		return usual
	}
	switch s.phase {
	case sealing:
		s.phase, s.window = opening, schedule.End(s.window)
		return s, action{verb: seal}
	case opening:
		s.phase = after(resuming) // with short windows every log position seals one
		return s, action{verb: open}
	case resuming:
		s.phase = reading
		if file := s.resumable(obs); file != nil {
			s.tried = append(slices.Clip(s.tried), file.Name)
			return s, action{verb: resume, deferred: file}
		}
	case reading:
	}
	c := obs.snap.Position(s.next)
	if c == nil {
		return s, action{verb: wait}
	}
	act := action{verb: read, position: s.pace(obs, c), ahead: s.pace(obs, obs.snap.Position(s.next+1))}
	s.next, s.time = s.next+1, c.Time
	s.phase = after(resuming)
	return s, act
}

// resumable returns a file with records of the assignment's that can be checked for duplicates by now, or nil.
func (s state) resumable(obs observation) *position.Deferred {
	for _, file := range obs.snap.State.Deferred {
		waits := slices.ContainsFunc(file.Awaits, func(name string) bool { return slices.Contains(obs.missing, name) })
		if !waits && !obs.full && file.Partitions.Overlaps(obs.assignment.Partitions) && !slices.Contains(s.tried, file.Name) && !slices.Contains(obs.passOver, file.Name) {
			return &file
		}
	}
	return nil
}

// pace spreads a log position's pulls, since all at once they hold up acknowledgements. A worker that
// is a little behind catches up at three log positions in the time of one. One that is further behind, or
// that a seal is waiting for, goes as fast as it can.
func (s state) pace(obs observation, c *position.Position) pacedPosition {
	last := obs.snap.Last()
	if c == nil || last.Seq-c.Seq > gentlePositions || obs.schedule.Seals(last.Time, s.window) {
		return pacedPosition{Position: c}
	}
	length := min(time.Duration(c.Time-c.Since), 2*position.Every)
	if c == last {
		return pacedPosition{c, length*7/10 - obs.sincePosition}
	}
	return pacedPosition{c, length / 3}
}
