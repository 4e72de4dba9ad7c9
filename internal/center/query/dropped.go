package query

import (
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// dropped returns the keys to leave out of a region's data. They are the latest that this node knows of,
// so nothing that is cached under one version of them was made with an earlier one.
func (e *Engine) dropped(region string) span.Dropped {
	return e.ledger.Cached().Region(region).Dropped()
}

// drops is dropped for a region's sums, whose calls have ends in other regions.
func (e *Engine) drops(region string) (d sums.Drops) {
	for _, r := range e.ledger.Cached().Regions {
		if r.Name == region {
			d.Own = r.Dropped()
		} else {
			d.AddOther(r.Name, r.Dropped())
		}
	}
	return d
}

func (e *Engine) droppedVersion() string { return e.ledger.Cached().DroppedVersion() }

// heartbeatOf returns a region's last heartbeat as the API shows it, or nil.
func heartbeatOf(r *ledger.Region) *ledger.Heartbeat {
	if r.Heartbeat == nil {
		return nil
	}
	shown := *r.Heartbeat
	shown.Dropped, shown.Sightings = r.Dropped(), nil
	return &shown
}
