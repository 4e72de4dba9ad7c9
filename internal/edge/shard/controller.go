package shard

import (
	"cmp"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/position"
)

// The controller is the only feedback in admission. It measures how fast a node gets through its data, merges included, and
// so knows its backlog as seconds of work. That is how late the next commit will be, and it alone decides the region's rate.
const (
	// The rate limit aims for a backlog of target, in seconds of work. If the backlog is shorter, the limit rises enough
	// to make up the difference within fillWithin. If it is longer, the limit falls below the node's speed, but by no
	// more than the share gentle. Refusing more would only move the backlog to the senders, who may drop it.
	target, fillWithin, drainWithin, gentle = 12 * time.Second, 10 * time.Second, 2 * time.Minute, 0.08
	// slowFill is the part of the speed at which it is filled between two long merges.
	slowFill = 0.2
	// If a commit comes more than overdue after its seal, data could be over three minutes old. The limit then falls
	// further, and reaches leastRate of the node's speed when the commit is later by another tooLate. No merge counts as
	// longer than longMerge.
	overdue, tooLate, longMerge, leastRate = 70 * time.Second, 20 * time.Second, 30 * time.Second, 0.3
	// A node with a backlog of mostWork cannot wait for a good measurement of its speed.
	mostWork = time.Minute

	// A node that had no backlog within the last window is overloaded only if its load is doubt times what it seems to bear.
	// That holds only while its load is under rising times what it was.
	doubt, rising = 1.3, 1.15
	// A node that reads for no more than easy of its time has the time to merge that too.
	easy = 0.4

	// usualMerge is about what a merge costs, as a part of what its window took to read.
	usualMerge = 0.7

	// The speed is measured over remember, which holds one merge, and what changes faster over lately.
	remember, lately = time.Minute, 8 * time.Second
	// A worker that keeps up has at most fewPositions to read. The speed is not trusted before it has been at work for leastWork.
	fewPositions, leastWork = 2, 2 * time.Second
	// A node with more than hurryPositions to read, as in a long merge or a replay, uses all of its cores.
	hurryPositions = 5
	// The speed is measured over steadyWork if there is time. There is none once a surge has left a backlog of leastSurge
	// bytes in the region.
	leastSurge, steadyWork = 8 << 20, 15 * time.Second
	// A node that neither reads nor merges for longer than any wait for a silent node stops intake.
	mostStuck = patience + 10*time.Second
)

// backlog is what a node's workers have yet to read.
type backlog struct {
	positions int           // of the slowest
	lag       time.Duration // the same
	bytes     float64       // of their partitions
	arriving  float64       // the bytes a second that the latest log positions added to those
	written   float64       // likewise, to all partitions
	before    float64       // arriving, of all earlier log positions that are not committed
	share     float64       // of the region's partitions that they have
	merging   bool          // a window that they have sealed is not yet committed
	awaits    bool          // one waits for a silent node
	pressed   bool          // senders offer more than the region's limit
	shedding  bool          // the region's busiest services give up detail
}

// add counts a worker, given its first unread log position.
func (b *backlog) add(snap *position.Snapshot, next uint64, share float64) {
	last := snap.Last()
	b.written, _ = snap.Written()
	b.share, b.arriving, b.pressed, b.shedding = b.share+share, b.arriving+b.written*share, last.Refusal() == position.Behind, last.Shed
	var bytes int64
	for _, c := range snap.Positions[:len(snap.Positions)-1] {
		bytes += c.Bytes()
	}
	b.before += float64(bytes) * share / max(time.Duration(last.Since-snap.Positions[0].Since), position.Every).Seconds()
	for c := snap.Position(next); c != nil; c = snap.Position(c.Seq + 1) {
		b.positions, b.lag = max(b.positions, int(c.Seq+1-next)), max(b.lag, time.Duration(last.Time-c.Since))
		b.bytes += float64(c.Bytes()) * share
	}
}

// effort is what a node did in some time.
type effort struct {
	elapsed time.Duration
	came    float64       // bytes, to the whole region
	read    float64       // bytes of its partitions
	worked  time.Duration // on those
	busy    time.Duration // that, or while it was behind all the time, whatever held it up: a merge, a disk, or a commit elsewhere
	backlog float64       // the most, in bytes
	background.Usage
	cost // once it is in the history
}

// cost is in seconds of a whole core, so it does not depend on how much of a core intake leaves to the shards.
type cost struct{ reading, heldUp float64 }

func (c cost) plus(d cost) cost { return cost{c.reading + d.reading, c.heldUp + d.heldUp} }

func (e *effort) add(more effort) {
	e.elapsed, e.read, e.cost = e.elapsed+more.elapsed, e.read+more.read, e.plus(more.cost)
	e.worked, e.busy, e.Held, e.OnCore = e.worked+more.worked, e.busy+more.busy, e.Held+more.Held, e.OnCore+more.OnCore
	e.came, e.Process, e.backlog = e.came+more.came, e.Process+more.Process, max(e.backlog, more.backlog)
}

// intake returns the share of a core that the shards lost to the rest of their own process, given the share that they
// had. A lower rate limit wins some of that back. It wins nothing back from other programs.
func (e *effort) intake(core float64) float64 {
	return max(min(1-core, (e.Process-e.OnCore).Seconds()/max(e.elapsed, time.Second).Seconds()), 0)
}

// core returns the part of its busy time in which the node did not wait for a core. If that is not known, it returns the given one.
func (e *effort) core(usual float64) float64 {
	if e.OnCore == 0 {
		return usual
	}
	return 1 - (e.Held-e.OnCore).Seconds()/max(e.Held, e.busy, e.worked).Seconds()
}

// meanCore is core for a sum of efforts from the history, in which each counts by its busy time, as it does in their cost.
// By core, a merge that holds two turns would count twice, and the node would seem slower than it was.
func (e *effort) meanCore() float64 { return (e.reading + e.heldUp) / max(e.busy, 1).Seconds() }

// merge has the bytes of a sealed window, and for how long the shards were held up between its seal and the next.
type merge struct{ bytes, heldUp float64 }

// verdict is what a node asks of its region.
type verdict struct {
	limit int64   // the bytes a second to take, or 0 for any number
	shed  bool    // have the busiest services give up detail
	busy  float64 // the part of its time that the node needs
}

// controller works out the rate limit that a node asks for. It outlives assignments, so it knows the node's speed when a
// replay begins. It does no I/O, and reads no clock.
type controller struct {
	length   time.Duration // of a window
	at       time.Time
	current  effort    // since a log position was last read, or there was none to read
	history  []effort  // of about remember, the latest last
	window   int64     // the last that was sealed
	merges   [2]merge  // of the window before that, and of that one
	usual    float64   // the bytes a second that came in about the last half minute
	share    float64   // of the partitions, at that time
	settled  float64   // the least backlog, in bytes, since that share changed
	keptUp   time.Time // when it last had no backlog
	limiting bool
}

// seal notes that a worker has read all of a window, which was so many bytes.
func (c *controller) seal(window int64, bytes float64) {
	if window > c.window {
		c.window, c.merges = window, [2]merge{c.merges[1]}
	}
	c.merges[1].bytes += bytes
}

// over sums the latest efforts that cover some time. It also returns their number.
func (c *controller) over(d time.Duration) (sum effort, n int) {
	for ; n < len(c.history) && sum.elapsed < d; n++ {
		sum.add(c.history[len(c.history)-1-n])
	}
	return sum, n
}

// record notes the time since the last call, and reports whether the node is stuck.
func (c *controller) record(b backlog, used background.Usage, now time.Time) (stuck bool) {
	e, passed, behind := &c.current, now.Sub(c.at), b.positions > fewPositions
	if c.at = now; !behind {
		c.keptUp = now
	}
	if e.add(effort{elapsed: passed, came: b.written * passed.Seconds(), backlog: b.bytes, Usage: used}); behind && !b.awaits {
		e.busy += passed
	}
	if b.share != c.share { // what the node has of the region's traffic changes, and not the traffic
		c.usual, c.share, c.settled = b.before, b.share, b.bytes
	}
	c.settled = min(c.settled, b.bytes)
	c.usual += (b.arriving - c.usual) * min(2*passed.Seconds()/remember.Seconds(), 1)
	if behind && e.read == 0 {
		if stuck = e.elapsed-e.Held > mostStuck && b.positions > 5*fewPositions; stuck {
			e.busy = 0 // its speed is kept for when it moves again
		}
		return stuck
	}
	before, _ := c.over(remember)
	core := e.core(before.core(1))
	e.busy, e.elapsed = cmp.Or(e.busy, e.worked), min(e.elapsed, mostStuck)
	e.cost = cost{e.worked.Seconds() * core, (e.busy - e.worked).Seconds() * core}
	c.merges[1].heldUp += e.heldUp
	c.history, c.current = append(c.history, *e), effort{}
	_, n := c.over(remember)
	c.history = c.history[len(c.history)-n:]
	return false
}

// costOfAByte returns what a byte of the log costs, including its share of its window's merge. That share is taken from
// the last few windows. The last minute may have had two merges or none, which would make the limit swing.
func (c *controller) costOfAByte(long effort, merging bool) cost {
	before, last := c.merges[0], c.merges[1]
	each := cost{long.reading / long.read, long.heldUp / long.read}
	least := long.read / 2 * min(c.length.Seconds()/remember.Seconds(), 1) // small windows say little of a large one
	if last.bytes > 0 {
		each.heldUp = (before.heldUp + last.heldUp) / max(before.bytes+last.bytes, least)
	}
	switch {
	case merging && before.bytes > 0:
		each.heldUp = max(each.heldUp, before.heldUp/max(before.bytes, least))
	case (merging || last.bytes < least/2) && long.Held > 0: // it has merged no such window yet, and would take twice what it can
		each.heldUp = max(each.heldUp, usualMerge*each.reading)
	}
	return cost{each.reading, max(each.heldUp, 0)}
}

// decide is called about every second.
func (c *controller) decide(b backlog, used background.Usage, now time.Time) (v verdict) {
	if c.record(b, used, now) {
		return verdict{limit: 1, busy: 1} // the least, as 0 is no limit
	}
	long, _ := c.over(remember)
	short, _ := c.over(lately - c.current.elapsed)
	short.add(c.current)
	v.busy = min(max(long.busy, long.worked).Seconds()/remember.Seconds(), 1)
	// Keep a limit for as long as senders run into it. If it were lifted between two merges, all that they have queued
	// would come in at once.
	c.limiting = c.limiting && b.pressed
	// An idle node has read only probes, whose cost says nothing of its speed.
	measured := long.busy+c.current.busy >= leastWork && 50*long.read*float64(b.positions) > b.bytes
	if long.read == 0 || !c.limiting && (b.positions < 2*fewPositions || !measured) {
		return v
	}
	each, core := c.costOfAByte(long, b.merging), long.meanCore()
	if each == (cost{}) {
		return v
	}
	// Intake has priority over the shards, so a surge slows them at once and must be acted on. Other dips in their share
	// of the cores are temporary.
	switch busy := long.busy + c.current.busy; {
	case c.limiting || b.arriving > 1.5*min(c.usual, b.before) && b.bytes > leastSurge*b.share:
		core = short.core(core)
	case b.positions > 5*fewPositions && busy >= steadyWork:
	case busy < steadyWork/3 || b.bytes*each.reading/core < mostWork.Seconds(): // a few slow seconds, as at the start of a replay
		return v
	}
	speed := core / (each.reading + each.heldUp)
	work, heldUp := b.bytes/speed, remember.Seconds()*each.heldUp/(each.reading+each.heldUp)
	steady := steadySpeed(each, core+short.intake(core), long, b.share)
	rate := steady * allowed(b.bytes/steady, long.backlog/steady, heldUp)
	if lateness(work, heldUp) == 0 { // what a replay has left does no harm unless it grows
		work -= c.settled / speed
	}
	if b.positions <= fewPositions { // the speed may be that of a bad minute, but the node keeps up with what comes now
		rate = max(rate, b.arriving*min(2, easy*short.elapsed.Seconds()/max(short.worked, 1).Seconds()))
	}
	// A backlog that shrinks well by itself, as after a replay or a long merge, calls for nothing.
	bearable := min(rate, (1-gentle)*speed)
	if now.Sub(c.keptUp) < c.length && c.usual < rising*b.before { // each merge leaves one, and the next seal will show whether it goes
		bearable *= doubt
	}
	tight := (b.arriving+c.usual)/2 > bearable
	// Detail goes only if the node is short of cores, and then a little before any request is refused.
	shortOfCores := max(short.Held, short.worked) > short.elapsed/4*3
	v.shed = c.limiting && (b.shedding || shortOfCores) || shortOfCores && tight && work > target.Seconds()/2
	if c.limiting = c.limiting || tight && work > target.Seconds(); c.limiting {
		v.limit, v.busy = int64(max(rate/b.share, 1)), 1
	}
	return v
}

// steadySpeed returns the bytes a second that a node can both accept and fit, given the share of a core for the two
// together. The shards' present speed would not do: it is high while intake is idle, so a limit that followed it would
// swing.
func steadySpeed(each cost, core float64, long effort, share float64) float64 {
	intake := long.intake(long.core(1)) * long.elapsed.Seconds() / max(long.came*share, long.read)
	return core / (each.reading + each.heldUp + intake)
}

// allowed returns what a node may take, as a part of its speed, with a backlog of so many seconds of work.
// Each window's merge holds its shards up for some seconds, and the backlog that this adds makes no commit late.
// If it was longer than the target in the last minute, it is filled only slowly, as the next merge will fill it too.
func allowed(work, longest, heldUp float64) float64 {
	lacking := target.Seconds() - work
	fill := min(lacking/fillWithin.Seconds(), max((target.Seconds()-longest)/fillWithin.Seconds(), slowFill))
	return 1 + max(fill, lacking/drainWithin.Seconds(), -gentle) - lateness(work, heldUp)*(1-gentle-leastRate)
}

// lateness returns how far past overdue the next commit will be, from 0 to 1. It waits for the backlog, and then for its merge.
func lateness(work, heldUp float64) float64 {
	commit := work - heldUp/2 + min(heldUp, longMerge.Seconds())
	return min(max(commit-overdue.Seconds(), 0)/tooLate.Seconds(), 1)
}
