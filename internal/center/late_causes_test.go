package center_test

import (
	"math"
	"testing"
	"time"

	"tracefold/internal/center/query"
)

func TestAFailingValueIsBlamedInTheWindowOfItsSpans(t *testing.T) {
	withSite(t, func(s *site) {
		began := s.window
		s.send(300, "shop GET server 2ms tenant=a")
		s.deliver("r1")
		s.send(400, "shop GET server 2ms tenant=a")
		s.sendAt(-time.Minute, 200, "shop GET server 2ms tenant=a")
		s.sendAt(-time.Minute, 100, "shop GET server 2ms tenant=b failed")
		s.deliver("r1")
		for minute, want := range map[time.Duration]int{0: 1, 1: 0} {
			f := query.Filter{From: began.Add(minute * time.Minute), To: began.Add((minute + 1) * time.Minute), Service: "shop"}
			if causes, err := s.Causes(s.t.Context(), query.CauseQuery{Filter: f}); err != nil || len(causes.Failing) != want {
				t.Errorf("minute %d has %+v, %v", minute, causes, err)
			}
		}
	})
}

func TestASlowValueIsBlamedInTheWindowOfItsSpans(t *testing.T) {
	for _, othersAreLate := range []bool{true, false} {
		withSite(t, func(s *site) {
			began := s.window
			s.send(300, "shop GET server 2ms tenant=a")
			s.deliver("r1")
			s.send(700, "shop GET server 2ms tenant=a")
			s.send(80, "shop GET server 2ms tenant=b")
			if s.sendAt(-time.Minute, 50, "shop GET server 20ms tenant=b"); othersAreLate {
				s.sendAt(-time.Minute, 200, "shop GET server 2ms tenant=a")
			}
			s.deliver("r1")
			for minute, want := range map[time.Duration]int{0: 1, 1: 0} {
				f := query.Filter{From: began.Add(minute * time.Minute), To: began.Add((minute + 1) * time.Minute), Service: "shop"}
				causes, err := s.Causes(s.t.Context(), query.CauseQuery{Filter: f})
				if err != nil || len(causes.Slow) != want || want > 0 && (causes.Slow[0].Value != "b" || math.Abs(causes.Slow[0].Slowdown-10) > 1) {
					t.Errorf("others are late: %v; minute %d has %+v, %v", othersAreLate, minute, causes, err)
				}
			}
		})
	}
}
