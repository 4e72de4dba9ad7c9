package leader

import (
	"slices"
	"time"

	"tracefold/internal/edge/position"
)

// The region's time is the median of its voters' clocks, but it does not jump with them. It goes on by the time that has passed, and
// the cuts record how far off the clocks are. To make it jump takes two witnesses: the voters and the center. See journal/region-time.md.
const (
	// nearClocks is how far apart two clocks may be and say the same time.
	nearClocks = Silence
	// sameJump is how far the center's clock may be from the voters', and have made their jump. It is the promised age of data.
	sameJump = 3 * time.Minute
	// vouchFor is how long the center's word for the region's time outweighs its clock's saying something else.
	vouchFor = 2 * time.Minute
	// askCenterFor is how long a region that seems to have been off for over sameJump waits for the center to bear that out.
	askCenterFor = 10 * time.Second
)

// timeReading is what the leader makes of the clocks.
type timeReading struct {
	now     int64
	skew    time.Duration // see cut.Cut, as for vouched and resumed
	vouched int64
	resumed int64
	// agrees means that the center's clock has made the voters' jump, if only for a moment.
	agrees bool
	// upFrom is when the region is first sure to have been up without a break, whichever clock is right.
	upFrom int64
}

// readTime returns the region's time, given what the voters say, for how long they have been steady, and for how long the center has agreed with them.
func (obs observation) readTime(voters int64, steady, agreed time.Duration) timeReading {
	last := obs.snap.Last()
	if last == nil {
		return timeReading{now: voters}
	}
	r, unbroken := timeReading{now: obs.withoutJump(voters), vouched: last.Vouched, resumed: last.Resumed}, obs.unbroken(steady)
	if carried := obs.carried(); obs.snap.Heard.IsZero() && obs.center >= carried-int64(nearClocks) && time.Duration(r.now-obs.center) > sameJump {
		r.now, r.resumed = max(obs.center, carried), r.now // only the earlier time can be put right later
	}
	if r.vouched < r.now-int64(unbroken) {
		r.vouched = 0
	}
	if center, jump := obs.center, quarantined(voters, r.now); center != 0 {
		r.agrees = quarantined(center, voters) < min(jump/2, sameJump)
		switch {
		case r.agrees && agreed >= max(believeAfter, doubtOf(jump)):
			r.now = voters
		case quarantined(center, r.now) <= nearClocks || time.Duration(r.now-r.vouched) > vouchFor:
			r.now = min(max(center, min(r.now, voters)), max(r.now, voters)) // the median of the three
		}
		if quarantined(center, r.now) <= nearClocks {
			r.vouched = r.now
		}
	}
	if off := quarantined(voters, r.now); off <= leastJump || last.Skew == 0 && off <= nearClocks {
		return timeReading{now: voters}
	}
	if r.skew = time.Duration(voters - r.now); r.vouched == 0 { // all of the skew may be an outage or a sleep
		r.upFrom = r.now - int64(unbroken-r.skew.Abs())
	}
	r.upFrom = max(r.upFrom, r.resumed)
	return r
}

func quarantined(a, b int64) time.Duration { return time.Duration(a - b).Abs() }

// carried returns the time of the last log position, plus all that this node knows to have passed since.
func (obs observation) carried() int64 {
	last := obs.snap.Last()
	return max(last.Time+int64(obs.sincePosition), obs.ownTime) + int64(obs.slept-last.Ahead)
}

// withoutJump returns what the voters say, less the known skew and less any jump since the last log position.
func (obs observation) withoutJump(voters int64) int64 {
	skew, carried := obs.snap.Last().Skew, obs.carried()
	if obs.snap.Heard.IsZero() { // only the voters know how long the region was off
		return max(voters-int64(max(skew, 0)), carried)
	}
	step, small := time.Duration(voters-carried)-skew, nearClocks
	// Clocks that are known to be wrong get less leeway. But a voter that starts late may be all that can tell how long an outage was.
	if skew != 0 && (step < 0 || obs.center != 0) {
		small = leastJump
	}
	if step.Abs() > small {
		return carried
	}
	return voters - int64(skew)
}

// awaitsCenter reports whether the first cut after a start should wait for the center's clock, as the voters' say that it is much later.
func (obs observation) awaitsCenter(now int64) bool {
	return obs.snap.Last() != nil && obs.snap.Heard.IsZero() && obs.center == 0 && obs.leading < askCenterFor && time.Duration(now-obs.carried()) > sameJump
}

// expected returns what a voter that does not answer is taken to read, or 0 if nothing is known of that.
func (obs observation) expected() int64 {
	last := obs.snap.Last()
	if last == nil || last.Skew == 0 && obs.snap.Heard.IsZero() {
		return 0
	}
	return obs.carried() + int64(last.Skew)
}

// unbroken returns for how long some node has been storing data, with no restart, outage or jump of the clocks.
func (obs observation) unbroken(steady time.Duration) (longest time.Duration) {
	for _, s := range obs.stored {
		if s.Last <= position.LongestPause {
			longest = max(longest, min(s.First, steady))
		}
	}
	return longest
}

// record puts r in a cut, and takes from the cut's evidence the time in which the region may have been down.
func (r timeReading) record(c *position.Position) {
	c.Skew, c.Vouched, c.Resumed = r.skew, r.vouched, r.resumed
	c.Up = slices.DeleteFunc(c.Up, func(p position.Period) bool { return p.To <= r.upFrom })
	if len(c.Up) > 0 {
		c.Up[0].From = max(c.Up[0].From, r.upFrom)
	}
}
