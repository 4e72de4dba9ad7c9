package leader

import (
	"slices"
	"time"

	"tracefold/internal/edge/cut"
	"tracefold/internal/node/store"
)

const (
	// longestStretch is how many fingerprints, in time, a region keeps before the horizon runs on in spite of its quota.
	// With the horizon after it, that is less than the 73 minutes after which fresh spans would be looked for in old files.
	longestStretch = 45 * time.Minute
	// overdue is how far the commits may be behind while resends, which are known only once they are committed, still have time.
	overdue = 5 * time.Minute
)

// horizonRuns reports whether the time of c counts toward the duplicate horizon. It does if a resend would have been taken.
//
// Nodes take resends while they are short of disk, so that never stops it: fingerprints go only as it runs.
// To find the resends in an overload costs cores, so the horizon waits for the quota instead, for as long as the disks allow.
func horizonRuns(obs observation, last, c *cut.Cut) bool {
	unbroken := c.Proves() && !slices.ContainsFunc(c.Up, func(p cut.Period) bool { return p.From > last.Proven })
	switch st := obs.snap.State; {
	case !unbroken || last.Pushback != "":
		return false
	case c.Refused == 0:
		return true
	case st != nil && obs.schedule.Seals(c.Time-int64(overdue), st.Next):
		return false
	}
	return last.Limit == 0 || !roomToWait(obs)
}

// roomToWait reports whether the disks could take twice the fingerprints that come before the first would then expire.
func roomToWait(obs observation) bool {
	const latest = 3
	kept := obs.snap.Fingerprints
	var perWindow int64
	for _, f := range kept[max(len(kept)-latest, 0):] {
		var bytes int64
		for _, file := range f.Files {
			bytes += file.Size
		}
		perWindow = max(perWindow, bytes)
	}
	windows := int64(cut.KeepFingerprints/obs.schedule.Window) + 1
	return time.Duration(len(kept))*obs.schedule.Window < longestStretch && store.Capacity(obs.room, obs.live) > 2*windows*perWindow
}
