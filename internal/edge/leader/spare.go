package leader

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tracefold/internal/node/coord"
)

// Every shard has a part of all the data, so one slow machine would set its region's rate. The leader therefore spares it.
//
// Being behind only makes a node a suspect, since a replay or a busy sender does that to a sound machine too. The leader
// then has it measure its speed, at the same moment as two others. Sparing does not change that speed, so the same
// measurement tells when the node is well. journal/sparing-a-slow-node.md has the reasons for the figures.
const (
	// spareOneIn bounds the spared nodes, so that the others get at most a fifth more work.
	spareOneIn = 6
	// roomUntil is the part of their cores that the others may then need.
	roomUntil = 0.85
	// A node is slow if it is suspectLag further behind than the median node, and has under slowPart of the others' speed.
	// If it is farLag further behind, slowerPart is enough. It is well with wellPart.
	suspectLag, farLag             = 3 * time.Second, 20 * time.Second
	slowPart, slowerPart, wellPart = 0.5, 2.0 / 3, 0.8
	// witnesses is how many others are measured with the suspects. What they showed is good for usualFor, to judge a spared node by.
	witnesses, usualFor = 2, time.Minute
	// measureEvery is the least time between two measurements of a node, but for the one that confirms that it is slow.
	measureEvery = 10 * time.Second
	// replayLag is about as long as a replay takes, and longestLag as long as a commit should.
	replayLag, longestLag = 12 * time.Second, 30 * time.Second
	// A spared node must be well for leastWait. That doubles up to mostWait, each time that it is spared again within relapseWithin.
	leastWait, mostWait, relapseWithin = time.Minute, 32 * time.Minute, time.Hour
)

// candidate is a live node that answers the leader, and is not draining.
type candidate struct {
	coord.Member
	lag time.Duration
	cpu float64 // see Report
}

// survey is what the leader knows when it decides on sparing.
type survey struct {
	at    time.Time
	size  int
	nodes []candidate
	marks map[string]coord.SlowMark
}

// sparing decides who is spared. It does no I/O, and reads no clock. A successor needs none of it, and only waits longer.
type sparing struct {
	nodes   map[string]*history // by name
	turn    int                 // of the witnesses
	usual   float64             // the speed of the faster witness
	usualAt time.Time
}

// history is what a leader has seen of one node.
type history struct {
	measured time.Time
	accused  bool      // its last measurement was the first to show it slow
	well     time.Time // since when, while it is spared
	marked   time.Time // when it was last seen spared, or its mark was first seen
}

// trial is the nodes that are to measure their speed, all at once.
type trial struct{ suspects, witnesses, spared []candidate }

func (t trial) all() []candidate { return slices.Concat(t.suspects, t.witnesses, t.spared) }

func (s *sparing) of(name string) *history {
	if s.nodes[name] == nil {
		s.nodes[name] = new(history)
	}
	return s.nodes[name]
}

// split returns the nodes that work, the furthest behind first, and those that are spared.
func (v survey) split() (working, spared []candidate) {
	for _, n := range v.nodes {
		if v.marks[n.Name].Why == "" {
			working = append(working, n)
		} else {
			spared = append(spared, n)
		}
	}
	slices.SortStableFunc(working, func(a, b candidate) int { return cmp.Compare(b.lag, a.lag) })
	return working, spared
}

// places returns how many more nodes may be spared.
func (v survey) places() int {
	working, spared := v.split()
	slices.SortFunc(working, func(a, b candidate) int { return cmp.Compare(a.cpu, b.cpu) })
	places := len(v.nodes)/spareOneIn - len(spared)
	for places > 0 && working[len(working)/2].cpu*float64(len(working)) > roomUntil*float64(len(working)-places) {
		places--
	}
	return max(places, 0)
}

// behind returns how much further behind n is than the median of working.
func behind(n candidate, working []candidate) time.Duration {
	return n.lag - working[len(working)/2].lag
}

// next returns the nodes to measure now. In a region that keeps up there are none.
func (s *sparing) next(v survey) (t trial) {
	working, spared := v.split()
	due := func(n candidate) bool { return s.of(n.Name).accused || v.at.Sub(s.of(n.Name).measured) >= measureEvery }
	var others []candidate
	for _, n := range working {
		if behind(n, working) < suspectLag {
			others, s.of(n.Name).accused = append(others, n), false
		} else {
			t.suspects = append(t.suspects, n)
		}
	}
	// They are measured together, since it is no use to spare one of two that are as slow.
	if v.places() == 0 || !slices.ContainsFunc(t.suspects, due) {
		t.suspects = nil
	}
	t.spared = slices.DeleteFunc(spared, func(n candidate) bool { return !due(n) })
	if len(t.suspects) > 0 || len(t.spared) > 0 && v.at.Sub(s.usualAt) >= usualFor {
		slices.SortFunc(others, func(a, b candidate) int { return cmp.Compare(a.Name, b.Name) })
		for range min(witnesses, len(others)) {
			t.witnesses, s.turn = append(t.witnesses, others[s.turn%len(others)]), s.turn+1
		}
	}
	return t
}

// decide returns the marks to change, given the speeds of those in t that have answered.
func (s *sparing) decide(v survey, t trial, speeds map[string]float64) map[string]coord.SlowMark {
	changes := map[string]coord.SlowMark{}
	var usual []float64
	for _, n := range t.witnesses {
		if speed, ok := speeds[n.Name]; ok {
			usual = append(usual, speed)
		}
	}
	if len(usual) > 0 { // the faster, as the other may be slow too
		s.usual, s.usualAt = slices.Max(usual), v.at
	}

	var slow []candidate
	if len(usual) == witnesses {
		slow = slowOnes(v, t.suspects, speeds, slices.Min(usual))
	}
	for _, n := range t.suspects {
		r, isSlow := s.of(n.Name), slices.Contains(slow, n)
		if isSlow && r.accused {
			changes[n.Name] = coord.SlowMark{
				Why:     fmt.Sprintf("it was %.0f s behind, with %.0f%% of the other nodes' speed", n.lag.Seconds(), 100*speeds[n.Name]/slices.Min(usual)),
				Session: n.Session, Wait: min(max(2*v.marks[n.Name].Wait, leastWait), mostWait),
			}
		}
		r.measured, r.accused, r.well = v.at, isSlow && !r.accused, time.Time{}
	}

	for _, n := range t.spared {
		r, mark := s.of(n.Name), v.marks[n.Name]
		if r.measured, r.well = v.at, cmp.Or(r.well, v.at); s.usual == 0 || speeds[n.Name] < wellPart*s.usual {
			r.well = time.Time{}
		} else if well := v.at.Sub(r.well); well >= mark.Wait || well >= leastWait && n.Session != mark.Session { // it may have been mended, or moved
			changes[n.Name] = coord.SlowMark{Wait: mark.Wait}
		}
	}
	s.tidy(v, changes)
	return changes
}

// slowOnes returns the slowest suspects, as many as there are places for, if they are slow beside every node that would go on working.
func slowOnes(v survey, suspects []candidate, speeds map[string]float64, usual float64) []candidate {
	suspects = slices.DeleteFunc(slices.Clone(suspects), func(n candidate) bool { return speeds[n.Name] == 0 })
	slices.SortFunc(suspects, func(a, b candidate) int { return cmp.Compare(speeds[a.Name], speeds[b.Name]) })
	working, _ := v.split()
	for count := min(v.places(), len(suspects)); count > 0; count-- {
		stays, last, part := usual, suspects[count-1], slowPart
		if count < len(suspects) {
			stays = min(usual, speeds[suspects[count].Name])
		}
		if behind(last, working) >= farLag {
			part = slowerPart
		}
		if speeds[last.Name] < part*stays {
			return suspects[:count]
		}
	}
	return nil
}

// finishesWindow reports whether a spared node keeps its partitions until the next commit moves them, given its lag and
// the time since that window's seal, which may be negative. A replay by others would hold the commit up, and have all
// slots merged again. The node needs none if it has read up to the seal, and without slots and senders it often catches up.
func finishesWindow(lag, sinceSeal time.Duration) bool {
	return lag < max(replayLag, min(sinceSeal, longestLag))
}

// tidy takes back the nodes that a region has become too small to spare, and forgets old marks.
// Nodes that are only away still count, or each step of a rolling restart would give a slow node its partitions again.
func (s *sparing) tidy(v survey, changes map[string]coord.SlowMark) {
	_, spared := v.split()
	for _, n := range spared[min(v.size/spareOneIn, len(spared)):] {
		changes[n.Name] = coord.SlowMark{Wait: v.marks[n.Name].Wait}
	}
	for name := range v.marks {
		r := s.of(name)
		if _, changed := changes[name]; changed || r.marked.IsZero() || slices.ContainsFunc(spared, func(n candidate) bool { return n.Name == name }) {
			r.marked = v.at
		} else if r.well = (time.Time{}); v.at.Sub(r.marked) > relapseWithin {
			changes[name], r.marked = coord.SlowMark{}, time.Time{}
		}
	}
	maps.DeleteFunc(s.nodes, func(_ string, r *history) bool { return r.marked.IsZero() && v.at.Sub(r.measured) > relapseWithin })
}
