package ledger

import (
	"context"
	"fmt"
	"slices"

	"tracefold/internal/span"
)

// A region's heartbeat names the keys that it drops, and its shipper sends no model that has them. But what the center
// stored before may have them. So the last heartbeat also says since when each has been dropped, and queries hide them.

// Dropped returns the keys that answers must leave out of the region's data. r may be nil.
func (r *Region) Dropped() span.Dropped {
	if r == nil || r.Pulse == nil {
		return nil
	}
	return r.Pulse.Dropped
}

// nowDropped returns Pulse.Dropped for a heartbeat that names some keys. Those are nil if its release names none.
func (l *Ledger) nowDropped(ctx context.Context, region string, keys []string) (span.Dropped, error) {
	cached := l.Cached().Region(region).Dropped()
	if keys == nil || cached != nil && slices.Equal(cached.Keys(), slices.Sorted(slices.Values(keys))) {
		return cached, nil
	}
	r, err := l.region(ctx, region)
	if err != nil {
		return nil, err
	}
	before, now := r.Dropped(), span.Dropped{}
	for _, key := range keys {
		from, known := before[key]
		// Without an earlier list, as in a new region or after an upgrade, nothing shows that the key was ever kept.
		if !known && before != nil {
			from = r.Next
		}
		now[key] = from
	}
	return now, nil
}

// DroppedVersion is equal for two views only if each region's Dropped is.
func (v *View) DroppedVersion() string {
	var version []byte
	for _, r := range v.Regions {
		if dropped := r.Dropped(); len(dropped) > 0 {
			version = fmt.Append(version, r.Name, dropped)
		}
	}
	return string(version)
}
