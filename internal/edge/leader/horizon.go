package leader

import (
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/store"
)

const (
	// longestStretch is how many young fingerprints, in time, a region keeps before the horizon runs on in spite of its quota.
	// Shards have the directories of all those in memory.
	longestExtension = 45 * time.Minute
	// overdue is how far the commits may be behind while resends, which are known only once they are committed, still have time.
	overdue = 5 * time.Minute
)

// horizonRuns reports whether the time of c counts toward the duplicate horizon. It does if a resend would have been taken.
//
// Nodes take resends while they are short of disk, so that never stops it: fingerprints go only as it runs.
// To find the resends in an overload costs cores, so the horizon waits for the quota instead, for as long as the disks allow.
func horizonRuns(obs observation, last, c *position.Position) bool {
	unbroken := c.Proves() && !slices.ContainsFunc(c.Up, func(p position.Period) bool { return p.From > last.Proven })
	switch st := obs.snap.State; {
	case !unbroken || last.Pushback != "":
		return false
	case st != nil && obs.schedule.Seals(c.Time-int64(overdue), st.Next):
		return false
	}
	return c.Refused == 0 || last.Limit == 0 || !roomToWait(obs)
}

// roomToWait reports whether the disks could take twice the fingerprints that come before the first would then expire.
func roomToWait(obs observation) bool {
	const latest = 3
	young := obs.snap.Recent()
	var perWindow int64
	for _, f := range young[max(len(young)-latest, 0):] {
		perWindow = max(perWindow, f.Bytes())
	}
	windows := int64(position.KeepFingerprints/obs.schedule.Window) + 1
	return time.Duration(len(young))*obs.schedule.Window < longestExtension && store.Capacity(obs.room, obs.live)+obs.snap.OldBytes() > 2*windows*perWindow
}
