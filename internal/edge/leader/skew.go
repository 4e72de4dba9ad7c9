package leader

import (
	"slices"
	"time"

	"tracefold/internal/edge/cut"
)

// skew returns by how much the voters' clocks, which say now, are known to be ahead. From within the region
// a jump looks just like a sleep of its machines, but the center's clock goes on through a sleep.
func (obs observation) skew(now int64, steady time.Duration) time.Duration {
	if obs.err != nil || obs.snap.Last() == nil {
		return 0
	}
	last := obs.snap.Last()
	unbroken := last.Time + int64(obs.sinceCut-last.Ahead) // the time, if none was skipped
	jump, centerJump := time.Duration(now-unbroken), time.Duration(obs.center-unbroken)
	heard, moved := obs.center != 0, (jump - last.Skew).Abs()
	if heard && jump > Silence && moved > leastJump && centerJump.Abs() < moved/10 && steady != neverJumped && !obs.snap.Heard.IsZero() {
		return jump
	}
	left := last.Skew
	if jump < left-leastJump { // they went back, which no sleep does
		left = jump
	}
	switch lead := time.Duration(now - obs.center); {
	case !heard:
	case lead < left/2: // the center agrees after all
		left = lead
	case left == last.Skew && lead < left-time.Second: // they are being slewed back
		return left - min(left-lead, obs.sinceCut/2)
	}
	if left != last.Skew && left <= Silence {
		return 0
	}
	return left
}

// recordSkew sets c.Skew, and takes from c.Up the time in which the region may have been down. After a restart,
// or once most of the skew is gone, the clocks may be right, and what passes for skew may be an outage or a sleep.
func recordSkew(obs observation, c *cut.Cut, skew time.Duration) {
	if c.Skew = skew; skew == 0 || obs.center != 0 {
		return
	}
	switch last := obs.snap.Last(); {
	case obs.snap.Heard.IsZero() || skew < last.Skew/2:
		c.MaybeDown = c.Time + int64(skew)
	case last.MaybeDown > last.Proven:
		c.MaybeDown = last.MaybeDown
	}
	c.Up = slices.DeleteFunc(c.Up, func(p cut.Period) bool { return p.To <= c.MaybeDown })
	if len(c.Up) > 0 {
		c.Up[0].From = max(c.Up[0].From, c.MaybeDown)
	}
}
