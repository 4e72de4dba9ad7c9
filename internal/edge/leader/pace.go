package leader

import (
	"math"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/node/store"
)

// Recent fingerprints must not be deleted, so a burst that filled the disks with them would stop intake for a whole
// duplicate horizon. A region therefore limits spans to a steady rate, plus a burst. The fingerprints of both together
// leave room for segments and the spool.
const (
	// steadyPart and burstPart are the shares of the disks for the fingerprints of the steady rate, and of the burst.
	steadyPart, burstPart = 0.65, 0.1
	// Once intake is paused, it resumes when the region has saved up this much time at its steady rate. Its debt is
	// capped at the same amount.
	resumeWith = time.Minute
)

// nextDiskLimit returns the Pace of c, given how many spans and profiles the nodes have taken since the log position before.
func nextDiskLimit(obs observation, last, c *position.Position, taken int64) position.DiskLimit {
	if obs.disk <= 0 { // the nodes refuse by themselves
		return position.DiskLimit{Burst: last.DiskLimit.Burst}
	}
	fit := float64(store.Capacity(obs.disk, obs.live)) / dedup.BytesEach
	rate := steadyPart * fit / (position.KeepFingerprints + 2*obs.schedule.Window + obs.schedule.Grace).Seconds()
	most, step := burstPart*fit, rate*resumeWith.Seconds()

	freed := c.Accepting - last.Accepting
	if last.Limit > 0 { // the horizon waits for a rate limit only while there is room
		freed = min(time.Duration(c.Time-c.Since), 2*position.Every)
	}
	burst := min(max(float64(last.DiskLimit.Burst+taken)-math.Ceil(rate*freed.Seconds()), 0), most+step)
	left := most - burst
	if left <= rate || last.DiskLimit.Paused && left < step {
		return position.DiskLimit{Burst: int64(burst), Paused: true}
	}
	return position.DiskLimit{Burst: int64(burst), Share: int64(left)/int64(max(obs.live, 1)) + 1, Spent: last.DiskLimit.Share > 0 && taken >= last.DiskLimit.Share}
}
