package leader

import (
	"testing"
	"time"

	"tracefold/internal/edge/position"
)

func TestASecondOutageIsMarkedWhileTheFirstIsInDoubt(t *testing.T) {
	play(t, "the center does not answer", func(s *script) {
		const first = 30 * time.Second // it passes for skew, so the region's time is behind by as much
		s.pass(5)
		time.Sleep(first)
		last := s.snap.Last()
		last.Skew, s.snap.Heard = first, s.snap.Heard.Add(first)
		s.pass(45)

		second := position.Period{From: time.Now().UnixNano()}
		s.each(func(n *actor) { n.failing = true })
		s.pass(8)
		second.To = time.Now().UnixNano()
		s.each(func(n *actor) { n.failing = false })
		for range 45 {
			s.pass(1)
			for _, up := range s.snap.Last().Up {
				if up.Overlap(second) > 0 {
					s.Fatalf("up in %v, though down in %v", up, second)
				}
			}
		}
		if len(s.snap.Last().Up) == 0 {
			s.Error("it is still taken to be down")
		}
	})
}
