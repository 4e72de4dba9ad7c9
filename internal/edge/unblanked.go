package edge

import (
	"slices"

	"tracefold/internal/edge/cut"
	"tracefold/internal/span/record"
)

// routeUnblanked sends the profiles that a release up to 732badbd may have taken to the partitions that it used, where a resend's fingerprint is.
// Those releases wrote no receipts. What they left unsealed ends within two windows and the grace of their last commit.
func routeUnblanked(profiles []record.Profile, committed []*cut.Fingerprints, s cut.Schedule) {
	for i, p := range profiles {
		if p.Unblanked != 0 && slices.ContainsFunc(committed, func(f *cut.Fingerprints) bool {
			return f.Receipt == "" && len(f.Files) > 0 && p.End != 0 && p.End <= s.End(f.Window)+int64(2*s.Window+s.Grace)
		}) {
			profiles[i].Route = p.Unblanked
		}
	}
}
