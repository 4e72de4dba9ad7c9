package test

import (
	"fmt"
	"testing"
)

func TestPagesListEachRegionOfAnIncidentThatSpreads(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, shop(8))
	s.Play("r2", s.start, 0, played, shop(14))
	s.Play("r3", s.start, 0, 10, shop(played))
	s.visit("?region=r1,r2")
	s.sees("#changes tbody", s.clock(8)+" r1", s.clock(14)+" r2")

	s.visit(fmt.Sprintf("service?service=checkout&region=r3&since=%d", s.unix(12)))
	s.sees("#card-operation", "Unknown in r3")
	s.lacks("#diagnosis", "None by itself", "No one place")
	s.visit("service?service=gateway&region=r1&vs=1d")
	s.sees("#card-operation", "Unknown in r1")
	s.lacks("#diagnosis", "None by itself", "No one place")
}
