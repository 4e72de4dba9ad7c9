package edge

import (
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/tally"
)

// newTally returns the node's part in the live counts.
func (e *Edge) newTally() *tally.Region {
	now := func() int64 {
		if snap := e.view.Current(); !snap.Heard.IsZero() {
			return snap.Now()
		}
		return 0
	}
	var refused int64
	turnsAway := func() bool {
		before := refused
		refused, _ = e.countRefusals(0)
		return refused > before || !e.inTouch() || e.admission.probeFailed.Load()
	}
	cfg := e.env.Config
	return tally.NewRegion(tally.NewWriter(now, cfg.Window), tally.Config{
		Region: cfg.Region, Cluster: e.env.Cluster, Peer: e.env.Peer, Outlives: leader.Silence, BitsPerSecond: int64(cfg.LinkRate),
		TurnsAway: turnsAway,
	})
}
