package leader

import (
	"math"
	"time"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/dedup"
	"tracefold/internal/node/store"
)

// Young fingerprints cannot be freed, so a burst that filled the disks with them would stop intake for a whole horizon. A region
// therefore takes a steady rate and a burst above it, whose fingerprints together leave room for segments and the spool.
const (
	// steadyPart and burstPart are those two, as parts of the disks.
	steadyPart, burstPart = 0.65, 0.1
	// A pause lasts until the region may take this much of its steady rate at once. It also owes no more than that.
	resumeWith = time.Minute
)

// nextPace returns the Pace of c, given how many spans and profiles the nodes have taken since the cut before.
func nextPace(obs observation, last, c *cut.Cut, taken int64) cut.Pace {
	if obs.disk <= 0 { // the nodes refuse by themselves
		return cut.Pace{Burst: last.Pace.Burst}
	}
	fit := float64(store.Capacity(obs.disk, obs.live)) / dedup.BytesEach
	rate := steadyPart * fit / (cut.KeepFingerprints + 2*obs.schedule.Window + obs.schedule.Grace).Seconds()
	most, step := burstPart*fit, rate*resumeWith.Seconds()

	freed := c.Accepting - last.Accepting
	if last.Limit > 0 { // the horizon waits for a quota only while there is room
		freed = min(time.Duration(c.Time-c.Since), 2*cut.Every)
	}
	burst := min(max(float64(last.Pace.Burst+taken)-math.Ceil(rate*freed.Seconds()), 0), most+step)
	left := most - burst
	if left <= rate || last.Pace.Paused && left < step {
		return cut.Pace{Burst: int64(burst), Paused: true}
	}
	return cut.Pace{Burst: int64(burst), Share: int64(left)/int64(max(obs.live, 1)) + 1, Spent: last.Pace.Share > 0 && taken >= last.Pace.Share}
}
