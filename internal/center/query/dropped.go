package query

import "tracefold/internal/span"

// dropped returns the keys to leave out of a region's data. They are the latest that this node knows of,
// so nothing that is cached under one version of them was made with an earlier one.
func (e *Engine) dropped(region string) span.Dropped {
	return e.ledger.Cached().Region(region).Dropped()
}

func (e *Engine) droppedVersion() string { return e.ledger.Cached().DroppedVersion() }
