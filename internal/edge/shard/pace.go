package shard

import (
	"math"
	"time"

	"tracefold/internal/edge/cut"
)

const (
	// A worker that is mostLag cuts behind limits intake, until it is within leastLag.
	mostLag, leastLag = 20, 2
	// While requests are refused, the limit goes on rising for easeFor. Lifted at
	// once, it would let in all that the senders have queued.
	easeFor = 30 * time.Second
	// The limit steers toward a backlog of keepBacklog, over about steerWithin. The
	// backlog keeps the worker busy, and is short enough for the data age.
	keepBacklog = 8 * time.Second
	steerWithin = 20 * time.Second
	// remember is the time over which a worker's speed is averaged. It spans a seal.
	remember = 10 * time.Second
)

// pace works out how much data a worker can keep up with. It counts the bytes of
// whole cuts, so its limit is for the whole region.
type pace struct {
	next  uint64    // the first cut that is not read
	speed float64   // bytes a second, lately
	at    time.Time // of speed

	// A new worker begins with a replay, and may trail by that many more cuts. It has
	// to gain a cut on every two, so the allowance shrinks from the cut it began at.
	allowance int64
	began     uint64

	limiting bool
	behind   time.Time // when it was last past leastLag
}

func newPace(snap *cut.Snapshot) pace {
	p := pace{next: snap.State.Replay, began: snap.Last().Seq, at: time.Now()}
	p.allowance = p.unread(snap)
	return p
}

func (p *pace) unread(snap *cut.Snapshot) int64 { return int64(snap.Last().Seq + 1 - p.next) }

// lag is how many cuts the worker is behind, not counting its replay.
func (p *pace) lag(snap *cut.Snapshot) int64 {
	return max(p.unread(snap)-max(p.allowance-int64(snap.Last().Seq-p.began)/2, 0), 0)
}

// backlog returns the cuts that lag counts.
func (p *pace) backlog(snap *cut.Snapshot) []*cut.Cut {
	return snap.Cuts[max(int64(len(snap.Cuts))-p.lag(snap), 0):]
}

// read notes that the worker is done with c.
func (p *pace) read(snap *cut.Snapshot, c *cut.Cut) {
	p.age()
	p.speed += float64(c.Bytes()) / remember.Seconds()
	p.next = c.Seq + 1
	if c == snap.Last() {
		p.allowance = 0
	}
}

func (p *pace) age() {
	p.speed *= math.Exp(-time.Since(p.at).Seconds() / remember.Seconds())
	p.at = time.Now()
}

// limit returns the bytes a second that the region should take, or 0 for any number.
func (p *pace) limit(snap *cut.Snapshot) int64 {
	lag := p.lag(snap)
	if lag > leastLag {
		p.behind = time.Now()
	}
	pressed := snap.Last().Refused > 0 && time.Since(p.behind) < easeFor
	if p.limiting = lag > mostLag || p.limiting && (lag > leastLag || pressed); !p.limiting {
		return 0
	}
	p.age()
	var backlog float64
	for _, c := range p.backlog(snap) {
		backlog += float64(c.Bytes())
	}
	rate := p.speed + (p.speed*keepBacklog.Seconds()-backlog)/steerWithin.Seconds()
	return int64(max(rate, p.speed/2, 1))
}
