package edge

import (
	"slices"

	"tracefold/internal/edge/leader"
	"tracefold/internal/edge/position"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

// routeUnblanked sends the profiles that a release up to 732badbd may have taken to the partitions that it used, where a resend's fingerprint is.
// If this build took over from such a release, that is all which end by its last cut, with any good clock or with no time.
// If c298602d ran between them, only the records without a receipt tell: a region is seldom over two windows and the grace ahead of its last commit.
func routeUnblanked(profiles []record.Profile, snap *position.Snapshot, s position.Schedule) {
	for i, p := range profiles {
		if p.Unblanked == 0 {
			continue
		}
		if until := snap.UnblankedUntil(); until != 0 && p.End <= until+int64(leader.Silence+span.MaxEarly) || slices.ContainsFunc(snap.Fingerprints, func(f *position.Fingerprints) bool {
			return f.Receipt == "" && len(f.Files) > 0 && p.End != 0 && p.End <= s.End(f.Window)+int64(2*s.Window+s.Grace)
		}) {
			profiles[i].Route = p.Unblanked
		}
	}
}
