package shard

import (
	"math"
	"time"

	"tracefold/internal/edge/cut"
)

const (
	// remember is the time over which a node's speed is averaged. It spans a seal.
	remember = time.Minute
	// A node sets a limit while its backlog is over mostCuts and half of keep, if it has worked for leastWork lately, so that its speed is known.
	mostCuts, leastWork = 10, 15 * time.Second
	// The limit steers the backlog to keep of work. It fills what is lacking within fill. It drains what is more within
	// drain, which is long: to refuse below the node's speed only moves the backlog to the senders, who may drop it.
	keep, fill, drain = 25 * time.Second, 10 * time.Second, 15 * time.Minute
	// A node that reads nothing for longer than any merge, or any wait for a silent node, stops intake.
	mostStuck = patience + 10*time.Second
)

// backlog is what a node's workers have yet to read.
type backlog struct {
	cuts   int           // of the slowest
	lag    time.Duration // the same
	bytes  float64       // of their partitions
	share  float64       // of the region's partitions that they have
	awaits bool          // one waits for a silent node
}

// add counts a worker, given its first unread cut.
func (b *backlog) add(snap *cut.Snapshot, next uint64, share float64) {
	b.share += share
	for c := snap.Cut(next); c != nil; c = snap.Cut(c.Seq + 1) {
		b.cuts, b.lag = max(b.cuts, int(c.Seq+1-next)), max(b.lag, time.Duration(snap.Last().Time-c.Since))
		b.bytes += float64(c.Bytes()) * share
	}
}

// pace works out how much data a node can keep up with. It outlasts tenures, so a replay
// is judged by the work that it is. It does no I/O, and reads no clock.
type pace struct {
	// Since the sums were last updated: the bytes of the node's partitions that were read, the time on a core, and the time behind.
	read           float64
	worked, behind time.Duration
	updated, at    time.Time

	bytes, busy float64 // sums, which fade over remember
}

// limit returns the bytes a second that the region should take, or 0 for any number, and the part of its time that the node needs.
func (p *pace) limit(b backlog, now time.Time) (limit int64, load float64) {
	behind, since := b.cuts > 2, now.Sub(p.updated)
	if behind && !b.awaits {
		p.behind += now.Sub(p.at) // whatever held it up: a merge, intake, or a commit elsewhere
	}
	switch p.at = now; {
	case !behind || p.read > 0:
		fade := math.Exp(-min(since, mostStuck).Seconds() / remember.Seconds())
		p.bytes, p.busy = p.bytes*fade+p.read, p.busy*fade+max(p.worked, p.behind).Seconds()
		p.read, p.worked, p.behind, p.updated = 0, 0, 0, now
	case since > mostStuck && b.cuts > mostCuts:
		p.behind = 0 // its speed is kept for when it moves again
		return 1, 1
	}
	speed := p.bytes / p.busy
	lacking := speed*keep.Seconds() - b.bytes
	if b.cuts <= mostCuts || p.busy < leastWork.Seconds() || lacking > b.bytes {
		return 0, min(p.busy/remember.Seconds(), 1)
	}
	return int64(max((speed+max(lacking/fill.Seconds(), lacking/drain.Seconds()))/b.share, 1)), 1
}
