package shard

import (
	"math"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/position"
)

const (
	// remember is the time over which a node's speed is averaged. It spans a seal.
	remember = time.Minute
	// lately is the same for its share of a core.
	lately = 8 * time.Second
	// A worker that keeps up has at most fewPositions to read.
	fewPositions = 2
	// A node sets a limit once its backlog is over mostCuts and keep, if it has worked for leastWork lately, so that its speed is known.
	mostCuts, leastWork = 10, 15 * time.Second
	// The limit steers the backlog to keep of work. It fills what is lacking within fill. It drains what is more within drain, but at
	// a cost of at most gentle of the speed: to refuse below that only moves the backlog to the senders, who may drop it.
	keep, fill, drain, gentle = 12 * time.Second, 10 * time.Second, 2 * time.Minute, 0.08
	// It sets one sooner if its backlog is a flood of work, going by the steps themselves, of which it has timed leastSteps.
	flood, leastSteps = 50 * time.Second, 5 * time.Second
	// Likewise if surge times as much comes as it can afford, and has left it a burst of work.
	surge, burst = 1.5, 25 * time.Second
	// What is more than much drains within soon besides. What is more than most would make data over three minutes old,
	// and drains within hurry. Either costs up to half of the speed.
	much, soon, most, hurry = 50 * time.Second, 7 * time.Minute, 90 * time.Second, 2 * time.Minute
	// A node that neither reads nor merges for longer than any wait for a silent node stops intake.
	mostStuck = patience + 10*time.Second
)

// backlog is what a node's workers have yet to read.
type backlog struct {
	positions int           // of the slowest
	lag       time.Duration // the same
	bytes     float64       // of their partitions
	coming    float64       // those that have lately come in a second
	share     float64       // of the region's partitions that they have
	awaits    bool          // one waits for a silent node
	pressed   bool          // senders offer more than the region's limit
}

// add counts a worker, given its first unread cut.
func (b *backlog) add(snap *position.Snapshot, next uint64, share float64) {
	b.share, b.pressed = b.share+share, snap.Last().Refusal() == position.Behind
	for c := snap.Position(next); c != nil; c = snap.Position(c.Seq + 1) {
		b.positions, b.lag = max(b.positions, int(c.Seq+1-next)), max(b.lag, time.Duration(snap.Last().Time-c.Since))
		b.bytes += float64(c.Bytes()) * share
	}
	var came average
	for i := len(snap.Positions) - 1; i >= 0 && came.seconds < lately.Seconds(); i-- {
		c := snap.Positions[i]
		came.add(float64(c.Bytes()), time.Duration(c.Time-c.Since), 0, lately)
	}
	b.coming += came.sum / max(came.seconds, lately.Seconds()) * share
}

// average is the ratio of two sums that fade.
type average struct{ sum, seconds float64 }

func (a *average) add(sum float64, in, passed, over time.Duration) {
	fade := math.Exp(-passed.Seconds() / over.Seconds())
	a.sum, a.seconds = a.sum*fade+sum, a.seconds*fade+in.Seconds()
}

func (a *average) value() float64 { return a.sum / a.seconds }

// controller works out how much data a node can keep up with. It outlasts tenures, so a replay
// is judged by the work that it is. It does no I/O, and reads no clock.
type controller struct {
	// Since speed was last updated: the bytes of the node's partitions that were read, the time at work, and the time behind.
	read           float64
	worked, behind time.Duration
	used           background.Usage
	updated, at    time.Time
	limiting       bool

	speed, steps average // bytes a second; and the same without any time that it was held up
	// The part of a core that a turn had in that time, and has now. Intake comes first, so what it takes slows the shards
	// at once, while speed shows that only after a whole merge. A limit that went by speed alone would swing.
	core, coreNow average
	cost          cost
}

// limit returns the bytes a second that the region should take, or 0 for any number, and the part of its time that the node needs.
func (p *controller) limit(b backlog, used background.Usage, now time.Time) (limit int64, load float64) {
	behind, since := b.positions > fewPositions, now.Sub(p.updated)
	if behind && !b.awaits {
		p.behind += now.Sub(p.at) // whatever held it up: a merge, intake, or a commit elsewhere
	}
	p.coreNow.add(used.OnCore.Seconds(), used.Held, used.Held, lately)
	p.used.OnCore, p.used.Held, p.at = p.used.OnCore+used.OnCore, p.used.Held+used.Held, now
	switch {
	case !behind || p.read > 0:
		p.speed.add(p.read, max(p.worked, p.behind), min(since, mostStuck), remember)
		p.steps.add(p.read, p.worked, min(since, mostStuck), remember)
		p.core.add(p.used.OnCore.Seconds(), p.used.Held, min(since, mostStuck), remember)
		p.read, p.worked, p.behind, p.used, p.updated = 0, 0, 0, background.Usage{}, now
	case since-p.used.Held > mostStuck && b.positions > mostCuts:
		p.behind = 0 // its speed is kept for when it moves again
		return 1, 1
	}
	speed := p.speed.value()
	if p.core.sum > 0 {
		speed *= p.coreNow.value() / p.core.value()
	}
	affords, owed := p.cost.affords(b.coming, p.coreNow.value())
	speed = min(speed, affords)
	lacking := speed*keep.Seconds() - b.bytes - min(owed, 2*b.bytes) // a worker that has nothing to read lacks work, whatever it owes
	flooded := behind && p.steps.seconds >= leastSteps.Seconds() && b.bytes > p.steps.value()*flood.Seconds()
	flooded = flooded || behind && b.coming > surge*affords && b.bytes+owed > affords*burst.Seconds()
	behindForLong := b.positions > mostCuts && p.speed.seconds >= leastWork.Seconds()
	// A limit lasts while senders press on it. Lifted between two merges, it would let in all that they have queued.
	if p.limiting = (flooded || behindForLong) && lacking <= 0 || p.limiting && b.pressed; !p.limiting {
		return 0, min(p.speed.seconds/remember.Seconds(), 1)
	}
	excess := func(over, within time.Duration) float64 {
		return (b.bytes - p.steps.value()*over.Seconds()) / within.Seconds()
	}
	overdue := min(max(excess(much, soon), excess(most, hurry), 0), speed/2)
	return int64(max((speed+max(lacking/fill.Seconds(), lacking/drain.Seconds(), -speed*gentle)-overdue)/b.share, 1)), 1
}
