package leader

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

var (
	writing = segment.State{Current: true}
	closed  = segment.State{Closed: true, Current: true}
	closing = segment.State{Closing: true}
)

// Each script is the counterexample of test/models/marks.pml without the clause of its name.
func TestCounterexamplesOfTheMarksModel(t *testing.T) {
	play(t, "PROBE, TWO_COPIES and FINAL: nodes answer but no append completes", func(s *script) {
		s.pass(11)
		s.each(func(n *actor) { n.failing = true })
		s.pass(4)
		s.each(func(n *actor) { n.failing = false })
		s.pass(21)
		s.expect(". d .")
		if n := s.marks[1].Notes[0]; n.Reason != "the region was down for 5 s" || n.From.UnixNano() != second(10) || n.To.UnixNano() != second(20) {
			s.Error(n)
		}
	})
	play(t, "NO_BRIDGE: resumed nodes do not vouch for their pause", func(s *script) {
		s.pass(17)
		time.Sleep(4 * time.Second)
		s.pass(25)
		s.expect(". d d .")
	})
	play(t, "ANY_NODE: one node is dead, and another's appends fail", func(s *script) {
		s.nodes[0].away, s.nodes[1].failing = true, true
		s.pass(26)
		s.expect(". .")
	})
	play(t, "DURABLE: a new leader gets the evidence for the time without one", func(s *script) {
		s.pass(7)
		s.nodes[0].away, s.noQuorum = true, true
		s.pass(9)
		s.state, s.noQuorum = state{}, false
		s.restart(0)
		s.pass(20)
		s.expect(". . .")
	})
	play(t, "WRITTEN, SEGMENTS, TWO_HOLDERS and LATE: no cut has a tail that too few holders can close", func(s *script) {
		s.segment("a", writing)
		s.pass(21)
		s.segment("a", closing)
		s.pass(35)
		s.expect(". u21 u21 u21 u21")
		s.segment("a", segment.State{Closed: true, Current: true, Length: 150})
		s.pass(1)
		if r := s.ranges("a"); len(r) != 1 || r[0].From != 100 || r[0].Since/1e9 != second(21)/1e9 {
			s.Errorf("the tail must keep its age: %+v", r)
		}
		s.pass(9)
		s.expect(". u21 u21 u21 u21 .")
	})
	play(t, "FENCE: a silent writer's segment is not final until it is closed", func(s *script) {
		s.segment("a", writing)
		s.pass(4)
		s.segment("a", closing)
		s.pass(1)
		s.segment("a", segment.State{Closing: true, Current: true, Length: 150})
		s.pass(25)
		s.expect("u4 u4")
	})
	play(t, "HOLD: the seal waits for a dead writer's segment", func(s *script) {
		s.segment("a", writing)
		s.pass(11)
		s.segment("a", closing)
		s.pass(7)
		s.expect("")
		s.segment("a", closed)
		s.pass(8)
		s.expect(". .")
		s.expectPhases(publishing, holding)
	})
	play(t, "SKIPS and AT_SEAL: a skipped range is unread until a committed model holds it", func(s *script) {
		s.segment("a", segment.State{Closed: true, Current: true, Away: true})
		s.result.Skipped = []shard.Skip{{Segment: "a", From: 40, Since: second(3)}}
		s.pass(25)
		s.noCommit = true
		s.pass(1)
		s.segment("a", closed) // just after the second seal
		s.pass(2)
		if r := s.ranges("a"); len(r) != 1 || !r[0].Again || r[0].From != 40 || r[0].Since != second(3) {
			s.Errorf("want it cut again once, with its age: %+v", r)
		}
		s.noCommit = false
		s.pass(20)
		s.expect("u3 u3 . .")
		if len(s.segments) > 0 {
			s.Error("the segment was not dropped")
		}
	})
}

func TestLosses(t *testing.T) {
	play(t, "a lost tail is marked before its segment is dropped", func(s *script) {
		s.segment("a", segment.State{Closed: true, Lost: true, Away: true})
		s.pass(15)
		if len(s.segments) == 0 {
			s.Error("it was dropped first")
		}
		s.pass(11)
		s.expect("l .")
		if from := s.marks[0].Notes[0].From; from.UnixNano() > second(1)-int64(span.MaxLate) {
			s.Errorf("late spans can be from before %s", from)
		}
	})
	play(t, "a skipped segment is gone", func(s *script) {
		s.result.Skipped = []shard.Skip{{Segment: "a", Since: second(3)}}
		s.pass(26)
		s.expect("l .")
	})
	play(t, "a range that is skipped a second time is cut a third", func(s *script) {
		skip := []shard.Skip{{Segment: "a", Since: second(3)}}
		s.segment("a", closed)
		s.result.Skipped = skip
		s.pass(16)
		s.result.Skipped = skip
		s.pass(20)
		s.expect("u3 u3 .")
	})
	play(t, "a voter that was not heard is unread, and then a loss", func(s *script) {
		s.unproven = []coord.Stretch{{Since: time.Unix(0, second(2))}}
		s.pass(16)
		s.unproven[0].Until, s.unproven[0].Reason = time.Now(), "commits were lost"
		s.pass(10)
		s.expect("u2 l")
	})
}

func TestClocks(t *testing.T) {
	skewMost := func(s *script, by time.Duration) { s.nodes[0].skew, s.nodes[1].skew = by, by }
	play(t, "one wrong clock changes nothing", func(s *script) {
		s.nodes[0].skew = time.Hour
		s.pass(26)
		s.expect(". .")
		s.expectPhases(publishing)
	})
	play(t, "a brief jump is waited out", func(s *script) {
		skewMost(s, 40*time.Minute)
		s.pass(8)
		skewMost(s, 0)
		s.pass(18)
		s.expect(". .")
		s.expectPhases(publishing, doubting)
	})
	play(t, "a lasting jump is not followed, but is marked, as the machines may have slept", func(s *script) {
		s.pass(11)
		skewMost(s, 20*time.Second)
		s.pass(45)
		s.expect(". d d d .")
		if last := s.snap.Last(); time.Since(time.Unix(0, last.Time)).Abs() > 2*time.Second {
			s.Errorf("%+v", last)
		}
	})
	play(t, "a sleep is an outage", func(s *script) {
		s.pass(11)
		skewMost(s, 20*time.Second)
		s.slept = 20 * time.Second
		s.pass(25)
		s.expect(". d d d .")
	})
	play(t, "clocks that go back slow the region's time until they catch up", func(s *script) {
		s.pass(16)
		skewMost(s, -12*time.Second)
		s.pass(62)
		s.expect(". e e . . .")
		if last := s.snap.Last(); last.Ahead != 0 {
			s.Errorf("%+v", last)
		}
	})
}

func TestALeaderThatCannotCutResigns(t *testing.T) {
	play(t, "without a quorum", func(s *script) {
		s.noQuorum = true
		s.pass(11)
		s.expectPhases(publishing, failing)
		s.pass(1)
		s.expectPhases(publishing, failing, resigned)
	})
}

func TestTheHorizonRunsOnlyOnEvidence(t *testing.T) {
	play(t, "appends fail", func(s *script) {
		s.pass(20)
		s.each(func(n *actor) { n.failing = true })
		s.pass(100)
		s.each(func(n *actor) { n.failing = false })
		s.pass(11)
		if ran := s.snap.Last().Accepting; ran < 30*time.Second || ran > 30*time.Second+position.LongestPause {
			s.Errorf("the horizon ran for %s", ran)
		}
	})
}

func TestSkippedSegmentsAreCutAgainAsFastAsShardsRead(t *testing.T) {
	play(t, "66 segments", func(s *script) {
		for i := range 66 {
			id := segment.ID(fmt.Sprint(i))
			s.segment(id, segment.State{Closed: true, Current: true, Length: 20 << 20})
			s.result.Skipped = append(s.result.Skipped, shard.Skip{Segment: id, Since: second(3)})
		}
		s.lag = time.Minute
		s.pass(26)
		if n := len(s.snap.State.Skipped); n != 64 || len(s.ranges("2")) > 0 {
			s.Errorf("%d are left; a shard that is behind must have two to read, and no more", n)
		}
		s.lag = 0
		s.pass(50)
		s.expect("u3 u3 u3 u3 u3 . .")
	})
	// D561: a region of any size took 32 MiB in the time of its longest lag.
	play(t, "a large region that is behind", func(s *script) {
		s.others, s.lag = 82, time.Minute
		skip := func(writer string, seq int, bytes int64) {
			id := segment.ID(fmt.Sprint(writer, "-", seq))
			s.segment(id, segment.State{Writer: writer, Closed: true, Current: true, Length: bytes})
			s.result.Skipped = append(s.result.Skipped, shard.Skip{Segment: id, Since: second(3)})
		}
		for i := range 40 {
			skip(fmt.Sprint("w", i), 1, 14<<20)
		}
		for seq := range 5 {
			skip("busy", seq, 20<<20)
		}
		s.pass(26)
		if left := slices.Collect(maps.Keys(s.snap.State.Skipped)); len(left) != 3 || slices.ContainsFunc(left, func(id segment.ID) bool { return id.Writer() != "busy" }) {
			s.Errorf("%v are left; only three of the busy writer's may be", left)
		}
	})
}

// A region of the first release could pile up more log positions than a transaction has operations.
func TestACommitFitsOneTransaction(t *testing.T) {
	snap := &position.Snapshot{State: &position.State{}}
	for i := range 3 * coord.MaxOps {
		snap.Positions = append(snap.Positions, &position.Position{Seq: uint64(i), Time: int64(i)})
		snap.Fingerprints = append(snap.Fingerprints, &position.Fingerprints{Window: int64(i), Files: make([]position.FingerprintFile, 256)})
	}
	snap.Positions = append(snap.Positions, &position.Position{Seq: 3 * coord.MaxOps, Time: int64(time.Hour), Accepting: time.Hour})
	if n := len(newCommit(schedule, snap, nil, nil, nil).ops()); n < coord.BatchOps || n > coord.MaxOps*3/4 {
		t.Errorf("%d operations", n)
	}
}

// Two segments of one time may hold the same span, and come back an hour apart.
func TestFingerprintsAreKeptForDataThatWaits(t *testing.T) {
	minute := func(n time.Duration) int64 { return int64(n * time.Minute) }
	snap := &position.Snapshot{State: &position.State{Next: minute(200)}, Positions: []*position.Position{{Time: minute(201), Accepting: 201 * time.Minute}}}
	for at := time.Duration(0); at < 200; at += 10 {
		snap.Fingerprints = append(snap.Fingerprints, &position.Fingerprints{Window: minute(at), Accepting: at * time.Minute})
	}
	snap.Fingerprints[12].Reach = 65 * time.Minute // it counted the first of the two
	kept := func() (minutes []int64) {
		expired := newCommit(schedule, snap, nil, nil, nil).expired()
		for _, f := range snap.Fingerprints {
			if !slices.Contains(expired, f) {
				minutes = append(minutes, f.Window/minute(1))
			}
		}
		return minutes
	}
	if got := kept(); !slices.Equal(got, []int64{190}) {
		t.Errorf("with nothing waiting: %v", got)
	}
	want := []int64{40, 50, 60, 70, 120, 190}
	if snap.Positions[0].UnknownLength = []position.UnknownLength{{Since: minute(55)}}; !slices.Equal(kept(), want) {
		t.Errorf("while it is away: %v", kept())
	}
	if snap.Positions[0].UnknownLength, snap.Positions[0].Ranges = nil, []position.Range{{Since: minute(55)}}; !slices.Equal(kept(), want) {
		t.Errorf("while it may be replayed: %v", kept())
	}
}

func TestLeavingOutCutsDelaysNoSeal(t *testing.T) {
	schedule := position.Schedule{Window: 15 * time.Second, Grace: 6 * time.Second}
	at := func(second int) int64 { return int64(time.Duration(second)*time.Second + 10*time.Millisecond) }
	last, made := &position.Position{Time: at(150)}, []int{}
	for second := 151; second <= 165; second++ {
		if c := (&position.Position{Since: last.Time, Time: at(second)}); !canWait(last, schedule, c) {
			last, made = c, append(made, second-150)
		}
	}
	if want := []int{2, 3, 5, 6, 8, 10, 12, 14, 15}; !slices.Equal(made, want) {
		t.Errorf("cuts at seconds %v of the window, want %v", made, want)
	}
	if canWait(last, schedule, &position.Position{Since: last.Time, Time: at(166), Pushback: "the spool is full"}) {
		t.Error("push-back was put off")
	}
}
