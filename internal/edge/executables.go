package edge

import (
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// An OTLP profile without a service is named after its executable, unless the keys of that are dropped. Its partition goes by the
// executable either way. In release 0ab53f81 it went by the name that was stored, so around that upgrade it has two possible partitions.

func isOfExecutable(p record.Profile) bool {
	return p.Route != 0 && p.Unblanked == 0 && strings.HasPrefix(p.Service, stacks.UnknownService)
}

// routeExecutables sends such a profile to the partition that has counted it. It fails while that cannot be known.
func routeExecutables(profiles []record.Profile, snap *position.Snapshot, has lookUp) error {
	follows := snap.FollowsUnversioned()
	until, dropped := uncommittedOfRelease(snap)
	for i, p := range profiles {
		stored := xxh3.HashString(p.Service)
		if !isOfExecutable(p) || stored == p.Route && !follows {
			continue
		}
		if mayBeCommitted(snap, p.End) {
			routes := slices.Compact([]uint64{p.Route, stored, xxh3.HashString(stacks.UnknownService)})
			route, found, err := committedRoute(p, routes, snap, has, time.Time{})
			if found {
				profiles[i].Route = route
				continue
			} else if err != nil {
				return err
			}
		}
		if follows && (dropped || stored != p.Route) && until != 0 && p.End <= until+int64(leader.Silence+span.MaxEarly) {
			return errRoutePending
		}
	}
	return nil
}

// mayBeCommitted reports whether a window within the duplicate horizon has counted a profile with such an end.
func mayBeCommitted(snap *position.Snapshot, end int64) bool {
	return slices.ContainsFunc(snap.Recent(), func(w *position.Fingerprints) bool {
		return slices.ContainsFunc(w.Files, func(f position.FingerprintFile) bool { return f.MayHold(dedup.ProfileKey(end, 0, 0)) })
	})
}

// uncommittedOfRelease returns until when 0ab53f81 may have taken data that is not committed, or 0, and whether it dropped an executable's key.
// The last that it took has no log position of its own, and is in the first after the stop.
func uncommittedOfRelease(snap *position.Snapshot) (until int64, dropped bool) {
	for _, c := range snap.Positions {
		if c.Unversioned() || resumes(c, 0) {
			until = c.Since
			dropped = dropped || slices.ContainsFunc(stacks.ExecutableKeys, func(key string) bool { return slices.Contains(c.Dropped, key) })
		}
	}
	return until, dropped
}
