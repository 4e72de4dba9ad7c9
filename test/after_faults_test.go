package test

import (
	"strings"
	"testing"
	"time"

	"tracefold/internal/edge"
	"tracefold/internal/node/config"
	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

// Every node dies, a cut fills the spool, and the leader and a center die while the region pushes back.
// The senders then go on past the promised three minutes, so that the audit can apply its rule Recovers.
func TestThreeMinutesAfterTheLastFaultAllIsCountedAndNothingIsRefused(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3, Settings: config.Node{SpoolBytes: smallSpool}})
	a, stopLoad := s.startAudit(audit.Config{Terms: audit.Terms{MayCoarsen: true}}), s.loadBeside()
	s.trafficArrives(settle)
	s.link("r1", "cut")
	s.killFor(window, append(s.edges(), s.centers()...)...)
	s.awaitRegion("the full spool makes the region push back", func(status edge.Status) bool { return strings.Contains(status.Pushback, "spool") })
	s.killFor(2*window, s.leader(), s.centers()[1])
	s.link("r1", "heal")
	a.FaultsEnded()
	trafficFlows(3*time.Minute + 2*window)
	stopLoad()
	s.finishAudit(a)
}
