package leader

import (
	"strings"
	"testing"

	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
)

func (s *script) expectDoubts(want ...string) {
	s.Helper()
	got := Doubts(s.snap, schedule)
	if len(got) != len(want) {
		s.Fatalf("the doubts are %q, want %q", got, want)
	}
	for i := range got {
		if !strings.Contains(got[i], want[i]) {
			s.Errorf("%q lacks %q", got[i], want[i])
		}
	}
}

func TestDoubtsSayWhatEachSegmentWaitsFor(t *testing.T) {
	play(t, "one is skipped and one is open", func(s *script) {
		s.segment("a", segment.State{Closed: true, Current: true, Away: true})
		s.segment("b", segment.State{Closing: true, Stuck: true})
		s.result.Skipped = []shard.Skip{{Segment: "a", From: 40, Since: second(3)}}
		s.pass(30)
		s.expectDoubts("segment a was skipped", "segment b has no final length")
		s.segment("a", segment.State{Closed: true, Current: true})
		s.segment("b", segment.State{Closed: true, Current: true})
		s.pass(1)
		s.expectDoubts("segment a is being read again, and waits for the commit of the window of 2000-01-01T00:00:20Z")
		s.pass(5)
		s.expectDoubts()
	})
}
