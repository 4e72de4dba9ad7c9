package leader

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
)

var schedule = position.Schedule{Window: 10 * time.Second, Grace: 6 * time.Second}

// script is a region of three voters, whose leader is the real step and newCommit.
// A test sets what is true of the region, and lets seconds pass. It begins just inside window 0.
type script struct {
	*testing.T
	nodes    [3]actor
	segments map[segment.ID]*segment.State
	noQuorum bool
	noCommit bool
	lag      time.Duration
	others   int           // nodes with shards, beyond the first
	slept    time.Duration // by the leader's boot clock, since the last log position
	result   shard.Result  // of the next commit
	unproven []coord.Stretch

	state  state
	snap   *position.Snapshot
	phases []phase       // each that was entered
	marks  []spool.Marks // of each window
}

type actor struct {
	*AvailabilityLog
	away, failing bool
	skew          time.Duration
}

func play(t *testing.T, name string, scene func(*script)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := &script{T: t, segments: map[segment.ID]*segment.State{}, snap: new(position.Snapshot)}
			for i := range s.nodes {
				s.restart(i)
			}
			time.Sleep(10 * time.Millisecond)
			s.pass(1)
			scene(s)
		})
	})
}

func (s *script) restart(i int) {
	s.nodes[i] = actor{}
	s.nodes[i].AvailabilityLog = NewAvailabilityLog(func() time.Time { return time.Now().Add(s.nodes[i].skew) })
}

func (s *script) each(change func(*actor)) {
	for i := range s.nodes {
		change(&s.nodes[i])
	}
}

// segment sets what the Repairer says of a segment that has 100 bytes, unless st says otherwise.
func (s *script) segment(id segment.ID, st segment.State) {
	st.ID, st.Length = id, max(st.Length, 100)
	if !st.Away {
		st.Readable = st.Length
	}
	s.segments[id] = &st
}

// pass lets seconds pass, in each of which the nodes probe, the leader steps, and sealed windows are committed.
func (s *script) pass(seconds int) {
	for range seconds {
		obs := s.observe()
		var act action
		if s.state, act = step(s.state, obs); !slices.Contains(s.phases, s.state.phase) {
			s.phases = append(s.phases, s.state.phase)
		}
		if act.owners != nil {
			s.snap.State = act.owners
		}
		if act.position != nil {
			s.snap.Positions, s.snap.Heard, s.slept = append(s.snap.Positions, act.position), time.Now(), 0
		}
		for _, id := range act.drop {
			delete(s.segments, id)
		}
		for !s.noQuorum && !s.noCommit && schedule.Seals(s.snap.Last().Time, s.snap.State.Next) {
			c := newCommit(schedule, s.snap, []shard.Result{s.result}, nil, s.unproven)
			s.snap.State, s.snap.Positions, s.result, s.marks = &c.state, c.replay, shard.Result{}, append(s.marks, c.marks)
		}
		time.Sleep(time.Second)
	}
}

func (s *script) observe() observation {
	obs := observation{at: time.Now(), schedule: schedule, snap: s.snap, leading: time.Hour, sincePosition: time.Since(s.snap.Heard), slept: s.slept, size: 3, voters: 3}
	obs.lag, obs.usable, obs.workers = s.lag, []string{"n"}, slices.Repeat([]worker{{session: "n", threads: 1}}, 1+s.others)
	for _, n := range s.nodes {
		if !n.away && !n.failing {
			n.Stored()
		}
		if !n.away {
			told := n.Testify()
			obs.voted, obs.stored = append(obs.voted, told), append(obs.stored, told.Stored...)
		}
	}
	for _, st := range s.segments {
		obs.segments = append(obs.segments, *st)
	}
	if s.noQuorum {
		obs.err = errors.New("no quorum")
	}
	return obs
}

// expect checks each model so far: . has no mark, and otherwise each letter is one.
// They are down, lost, early, and unread with the second of that arrival.
func (s *script) expect(want string) {
	s.Helper()
	var got []string
	for _, m := range s.marks {
		text := ""
		for _, word := range []string{"down", "lost", "early"} {
			if slices.ContainsFunc(m.Notes, func(n spool.Note) bool { return strings.Contains(n.Reason, word) }) {
				text += word[:1]
			}
		}
		if !m.Unread.IsZero() {
			text += fmt.Sprint("u", m.Unread.Unix()%3600)
		}
		got = append(got, text+strings.Repeat(".", 1-min(len(text), 1)))
	}
	if strings.Join(got, " ") != want {
		s.Errorf("the models are marked %q, want %q", strings.Join(got, " "), want)
	}
}

func (s *script) expectPhases(want ...phase) {
	if s.Helper(); !slices.Equal(s.phases, want) {
		s.Errorf("the leader was %q, want %q", s.phases, want)
	}
}

// ranges returns those of a segment in the log positions that are kept.
func (s *script) ranges(id segment.ID) (list []position.Range) {
	for _, c := range s.snap.Positions {
		list = append(list, slices.DeleteFunc(slices.Clone(c.Ranges), func(r position.Range) bool { return r.Segment != id })...)
	}
	return list
}

// second returns a time since the start of window 0.
func second(n int) int64 { return time.Date(2000, 1, 1, 0, 0, n, 0, time.UTC).UnixNano() }
