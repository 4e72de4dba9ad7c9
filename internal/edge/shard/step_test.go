package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/coord"
	"tracefold/internal/span/record"
)

// script drives step through a region with windows of 20 s and a grace of 4 s. Log position n is at n seconds.
type script struct {
	t     *testing.T
	state state
	obs   observation
}

func newScript(t *testing.T) *script {
	tenure := position.Assignment{ID: 1, Partitions: record.PartitionSet{1}}
	st := &position.State{Next: epoch, Replay: 1, Assignments: []position.Assignment{tenure}}
	return &script{t, firstState(st), observation{
		schedule: position.Schedule{Window: 20 * time.Second, Grace: 4 * time.Second}, assignment: tenure, snap: &position.Snapshot{State: st},
	}}
}

// positions makes the log positions up to a number.
func (s *script) positions(last uint64) *script {
	for seq := uint64(len(s.obs.snap.Positions)) + 1; seq <= last; seq++ {
		s.obs.snap.Positions = append(s.obs.snap.Positions, &position.Position{Seq: seq, Since: epoch + int64(seq-1)*second, Time: epoch + int64(seq)*second})
	}
	return s
}

func (s *script) commit() *script {
	s.obs.snap.State.Next += 20 * second
	return s
}

// want steps until the worker has nothing to do. Consecutive reads are given as the last one.
func (s *script) want(actions string) {
	s.t.Helper()
	var got []string
	for act := (action{}); act.verb != wait && act.verb != block && act.verb != stop && len(got) < 100; {
		previous, next := act.verb, s.state.next
		s.state, act = step(s.state, s.obs)
		text := string(act.verb)
		if act.verb == resume {
			text += " " + act.deferred.Name
		}
		if act.verb == read {
			if text = fmt.Sprint("read ", act.position.Seq); previous == read {
				got = got[:len(got)-1]
			}
			if act.position.Seq != next {
				s.t.Fatalf("it reads cut %d, where %d is next", act.position.Seq, next)
			}
		}
		got = append(got, text)
	}
	if strings.Join(got, ", ") != actions {
		s.t.Fatalf("got %q, want %q", strings.Join(got, ", "), actions)
	}
}

func TestAWorkerReadsOnWhileItsWindowIsMerged(t *testing.T) {
	s := newScript(t)
	s.positions(23).want("load, read 23, wait")
	s.positions(24).want("read 24, seal, open, wait")
	s.positions(26).want("read 26, wait")
	s.commit().want("load, wait")
}

func TestAWorkerWaitsForTheCommitWhoseMemoryItNeeds(t *testing.T) {
	s := newScript(t)
	s.obs.crowded = true
	s.positions(40).want("load, read 24, seal, block")
	s.commit().want("load, open, read 40, wait")
}

// KEEP in test/models/commit.pml: only a load lets go of chunks, and only a commit that is seen causes one.
func TestAWorkerKeepsTwoWindowsUntilItSeesTheirCommits(t *testing.T) {
	s := newScript(t)
	s.positions(100).want("load, read 24, seal, open, read 44, seal, block")
	s.positions(200).want("block")
	s.commit().want("load, open, read 64, seal, block")
}

func TestOneCutAfterAnOutageSealsSeveralWindows(t *testing.T) {
	s := newScript(t).positions(2)
	s.obs.snap.Last().Time = epoch + 65*second
	s.want("load, read 2, seal, open, seal, block")
	s.commit().want("load, open, seal, block")
	s.commit().commit().want("load, open, wait")
}

// NEW_ID: a worker never carries on under another assignment, even with the same partitions on the same node.
func TestAWorkerStopsWithItsTenure(t *testing.T) {
	s := newScript(t)
	s.positions(24).want("load, read 24, seal, open, wait")
	s.obs.snap.State.Assignments = []position.Assignment{{ID: 2, Partitions: s.obs.assignment.Partitions}}
	s.commit().want("stop")
}

func TestRecordsAreResumedOnceTheirFingerprintsReturn(t *testing.T) {
	s := newScript(t)
	s.obs.snap.State.Deferred = []position.Deferred{
		{Name: "others", Partitions: record.PartitionSet{2}},
		{Name: "x", Partitions: record.PartitionSet{3}, Awaits: []string{"f"}},
		{Name: "y", Partitions: record.PartitionSet{1}, Awaits: []string{"g"}},
	}
	s.obs.missing, s.obs.holdersAway, s.obs.full = []string{"f"}, true, true
	s.positions(2).want("load, read 2, wait")
	s.obs.full = false
	s.positions(5).want("read 3, resume y, read 5, wait")
	s.obs.holdersAway = false
	s.want("load, wait") // at once, and not at the next commit
	s.obs.missing = nil
	s.positions(9).want("read 6, resume x, read 7, resume y, read 9, wait")
}

func TestWhomToAskForARangeAndWhenToSkipIt(t *testing.T) {
	live := []coord.Member{{ID: "a", Session: "a1"}, {ID: "b", Session: "b1"}}
	s, now := silences{}, time.Unix(0, epoch)
	round := func(holders ...string) (ids string) {
		for _, r := range s.round(holders, live, now) {
			ids += r.ID
		}
		return ids
	}
	if got := round("x", "y", "z"); got != "" {
		t.Errorf("no holder has a lease, and it asks %q", got)
	}
	began := now
	for asked := s.round([]string{"a"}, live, now); len(asked) > 0; asked = s.round([]string{"a"}, live, now) {
		now = now.Add(asked[0].timeout)
		if s.note("a1", false, now.Add(-asked[0].timeout), now); now.Sub(began) < patience && round("x", "a", "b") != "ba" {
			t.Fatalf("a holder that is silent must come last, but it asks %q", round("x", "a", "b"))
		}
	}
	if waited := now.Sub(began); waited < patience || waited > patience+firstTimeout {
		t.Errorf("it waited %v for a holder that has its lease", waited)
	}
	if now = now.Add(probeEvery); round("a") != "a" {
		t.Error("it never asks again")
	}
	if s.note("a1", true, now, now); round("a", "b") != "ab" {
		t.Error("an answer does not end the silence")
	}
}
