package leader

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/edge/cut"
)

// nearClocks is how far the center's clock may be from the voters', and still agree with them. It is the promised age of data.
const nearClocks = 3 * time.Minute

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
	// To lower the skew any further takes the region's time ahead, which cannot be undone. So a step of the center's clock is left out.
	lead := time.Duration(now-obs.center) + last.Center.Stepped
	_, behind := obs.centerClock(now - int64(left))
	votersMoved := moved > leastJump || steady < time.Duration(unbroken-last.Center.Level)
	switch {
	case !heard:
	case obs.inDoubt(): // only the center has seen how long the region was down
		left = min(left, lead)
	case lead < left/2 && (votersMoved || behind > 0): // they have come to the center
		left = lead
	case last.Center.Agrees != 0 && time.Duration(last.Time-last.Center.Agrees) >= max(believeAfter, doubtOf(left)):
		return 0 // it has come to them, and stayed
	case left == last.Skew && behind > 0: // they are being slewed back
		return max(left-min(behind, obs.sinceCut/2), 0)
	}
	if left != last.Skew && left <= Silence {
		return 0
	}
	return left
}

// inDoubt reports whether there is a skew, part of which may be time in which the region was down.
func (obs observation) inDoubt() bool {
	last := obs.snap.Last()
	return last.Skew != 0 && (obs.snap.Heard.IsZero() || last.Center.Level == 0)
}

// expected returns what a voter that does not answer is taken to read, or 0.
// After a restart that is the earliest time, unless it would make a skew seem to have shrunk.
func (obs observation) expected() int64 {
	last := obs.snap.Last()
	if last == nil || last.Skew == 0 && obs.snap.Heard.IsZero() {
		return 0
	}
	now := last.Time + int64(obs.sinceCut-last.Ahead)
	if obs.center != 0 && obs.inDoubt() {
		now = max(now, obs.center-int64(last.Center.Stepped))
	}
	return now + int64(last.Skew)
}

// centerClock compares the center's clock, which was heard, with a time of the region. It returns how far
// that is behind, as far as a slew can explain. A lead that has grown faster is a step of the center's clock.
func (obs observation) centerClock(now int64) (_ cut.CenterClock, behind time.Duration) {
	const fastestSlew = 4 // one part in so many
	last := obs.snap.Last()
	clock, lead := last.Center, time.Duration(obs.center-now)
	switch behind = lead - clock.Stepped; {
	case last.Skew == 0, behind.Abs() > leastJump+time.Duration(now-clock.Level)/fastestSlew:
		clock.Stepped = max(lead, 0)
	case behind > time.Second:
		return clock, behind
	}
	clock.Level = now
	return clock, 0
}

// recordSkew sets c.Skew and c.Center, and takes from c.Up the time in which the region may have been down. After a restart,
// or once most of the skew is gone, the clocks may be right, and what passes for skew may be an outage or a sleep.
func recordSkew(obs observation, c *cut.Cut, skew time.Duration) {
	if c.Skew = skew; skew == 0 {
		return
	}
	last := obs.snap.Last()
	c.Center = last.Center
	c.Center.Agrees = 0
	switch now := c.Time - int64(c.Ahead); {
	case obs.center != 0:
		c.Center, _ = obs.centerClock(now)
		if c.Center.Agrees = 0; (time.Duration(now-obs.center) + skew).Abs() < min(skew/2, nearClocks) {
			c.Center.Agrees = cmp.Or(last.Center.Agrees, c.Time)
		}
	case obs.snap.Heard.IsZero() || skew < last.Skew/2:
		c.MaybeDown, c.Center.Level = c.Time+int64(skew), 0
	case obs.inDoubt() && len(c.Up) > 0 && c.Up[len(c.Up)-1].From > last.Proven: // another outage, which may be dated too early
		c.MaybeDown = max(last.MaybeDown, c.Up[len(c.Up)-1].From+int64(skew))
	case last.MaybeDown > last.Proven:
		c.MaybeDown = last.MaybeDown
	}
	c.Up = slices.DeleteFunc(c.Up, func(p cut.Period) bool { return p.To <= c.MaybeDown })
	if len(c.Up) > 0 {
		c.Up[0].From = max(c.Up[0].From, c.MaybeDown)
	}
}
