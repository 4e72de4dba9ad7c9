package leader

import (
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/node/store"
)

const (
	// The duplicate horizon stands still while the region is at its rate limit, so recent fingerprints pile up.
	// longestExtension bounds the time that they cover, since shards keep the directories of all those files in memory.
	longestExtension = 45 * time.Minute
	// A resend is recognised only once its original is committed. overdue is how far the commits may be behind before the
	// horizon waits for them.
	overdue = 5 * time.Minute
)

// horizonRuns reports whether the time of c counts toward the duplicate horizon. A sender needs the chance to resend, so
// the time counts only if a resend would have been accepted.
//
// A node that is short of disk still accepts resends, so the horizon runs, and fingerprints go on expiring. An overloaded
// node has no cores to tell resends from new data. The horizon then stands still, for as long as the disks allow.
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
