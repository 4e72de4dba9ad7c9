package test

import (
	"syscall"
	"testing"

	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

func TestOneFailureAtATimeMarksAndRefusesNothing(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	s.audited(audit.Config{Terms: audit.Terms{Gentle: true}}, func(*audit.Audit) {
		dead := s.leader()
		s.killFor(2*window, dead)
		s.link("r1", "cut")
		for _, edge := range s.edges() {
			s.must(s.Signal(edge, syscall.SIGTERM))
			s.await("the process ends", func() bool { return s.Signal(edge, 0) != nil })
			s.restart(edge)
		}
		s.link("r1", "heal")
	})
}
