package shard

import (
	"context"

	"tracefold/internal/edge/position"
)

// A replay asks every writer's holder for one log position at a time. In a large region it would wait each time for the slowest of
// them to read its disk. So a holder that is asked for a replay prepares what it will be asked next, and all holders work at once.
const (
	aheadPositions = 4
	// mostAheadPartitions bounds the partitions that are being replayed, so that what is prepared takes little memory.
	mostAheadPartitions = 16
)

// readAhead begins to split the ranges that follow the one of req.
func (n *Node) readAhead(ctx context.Context, req sliceRequest) {
	s := n.slicer
	for _, next := range following(req, n.view.Current(), n.cluster.Self().ID) {
		if sp := s.split(ctx, s.behind, next, s.segments.Frames(next.Range.Segment, next.Range.From, next.Range.To)); sp != nil {
			go func() {
				if _, err := sp.get(); err != nil {
					s.replays.forget(next.Range) // the replay's own request then tries again
				}
			}()
		}
	}
}

// following returns what a holder can expect to be asked after req, as requests for no partitions. It returns none unless req is of a small replay.
func following(req sliceRequest, snap *position.Snapshot, holder string) (next []sliceRequest) {
	if !req.Behind || req.Pick || req.unread().Len() > mostAheadPartitions {
		return nil
	}
	for seq := req.Position + 1; seq <= req.Position+aheadPositions && seq+freshPositions < snap.Seq(); seq++ {
		c := snap.Position(seq)
		if c == nil {
			break
		}
		for _, r := range c.Ranges {
			if asked := r.Segment == req.Range.Segment || r.Writer == req.Range.Segment.Writer() && len(r.Holders) > 0 && r.Holders[0] == holder; asked && !r.Holed {
				next = append(next, sliceRequest{Range: rangeKey{r.Segment, r.From, r.To}, Position: seq, Behind: true, Ahead: req.Ahead.Without(req.Partitions)})
			}
		}
	}
	return next
}
