package pace

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tracefold/internal/edge/position"
	"tracefold/internal/span/record"
)

const (
	// keep is the backlog that a node which is held back is steered to. A merge makes one of about that length.
	// A flooded region gives up all of its traces before it refuses any, so its limit steers to keepRefusing.
	keep, keepRefusing = 12 * time.Second, 25 * time.Second
	// Each second of backlog past that trims a node's rate by 1/drain, and each that is lacking raises it, between the two bounds.
	drain               = 100 * time.Second
	leastTrim, mostTrim = 0.5, 1.05
	// A region that keeps all traces whole trims by at most gentle, until its backlog is much. To refuse more would only move the backlog to the senders.
	gentle, much = 0.08, 45 * time.Second
	// Likewise for a region that stores slim spans.
	spared, muchRefusing = 0.1, 50 * time.Second
	// Its senders come in waves, and leave a part of the limit unused.
	mostSlimTrim = 1.15

	// Past longLag a window's data is about to be too old, whatever the costs say. Each further second takes 1/steep of the rate, down to leastLagging.
	longLag, steep, leastLagging = 35 * time.Second, 35 * time.Second, 0.35

	// patience is how long a region pushes back on the senders' backlog, or for a few slow nodes, before it gives up detail.
	patience = 150 * time.Second
	// lingers is how long a flood is taken to last after it was last seen, so that a lull does not begin it anew.
	lingers = 30 * time.Second
	// Intake stores slim spans once the region takes nearLimit of its limit, and until those need under slimBusy of every node.
	nearLimit, slimBusy = 0.95, 0.62
	// leastGain is how much more a region must be able to take by only counting, for that to be worth the loss.
	leastGain = 1.15
	// regain is the share of the traces that a node with room gets back with each log position, at least.
	regain = 0.02
	// Counting is taken to need at most roomyCounting of such a node, which is under slimBusy.
	roomyCounting = 0.6
	// A region that takes atLimit of its limit divides that by the nodes' speeds. From alike percent of the fastest's on, they count as equal.
	atLimit, alike = 0.8, 95
	// From manyNodes on, the worst estimate says little about a region.
	manyNodes = 10
)

// Next sets the Overload, the Limit and the Slow of c, which follows the positions of snap. reports is of the nodes that have partitions, and
// the limit is divided among so many that take requests.
func Next(c *position.Position, snap *position.Snapshot, reports []Report, nodes int) {
	last := snap.Last()
	if last == nil || len(reports) == 0 {
		return
	}
	rate, busiest := written(snap)
	pressed := isPressed(snap)
	reports, easy := excused(withoutReplays(reports, rate), rate)
	stopped := slices.ContainsFunc(reports, func(r Report) bool { return r.Limit > 0 }) // which no loss of detail would mend
	if c.Flood = last.Flood; pressed && !stopped {
		c.Pressed = cmp.Or(last.Pressed, c.Time)
	}
	flooded := c.Flood != 0 && time.Duration(c.Time-c.Flood) < lingers
	if !flooded {
		c.Flood, flooded = 0, isFlood(reports, rate, easy) || c.Pressed != 0 && time.Duration(c.Time-c.Pressed) >= patience && gains(reports)
	}
	if flooded && !pressed || easy && !last.Slim {
		reports = believed(reports, rate, last.WholeShare())
	}
	share, most, held := 1.0, math.Inf(1), flooded || pressed
	for _, r := range reports {
		if flooded {
			share, most = min(share, r.share(rate, r.trim(keep))), min(most, min(r.trim(keepRefusing), r.lagging())/r.Counted)
		} else {
			most = min(most, min(max(r.trim(keep), min(r.trim(much), 1)-gentle), r.lagging())/r.Whole, 1/r.Memory)
		}
		held = held || r.Behind || r.Overloaded
	}
	if flooded {
		// A trace that has lost a request is no longer whole.
		if c.Slim = pressed && c.Flood != 0 && rate > most/2 || rate > nearLimit*most || last.Slim && isBusy(reports, rate); c.Slim {
			share, most = 0, slimRate(reports, snap)
		}
		if c.CountedOnly = record.Ranks - int(max(share, 0)*record.Ranks); c.CountedOnly > 0 || c.Flood == 0 {
			c.Flood = c.Time
		}
	}
	if !held {
		most = math.Inf(1)
	}
	most *= spanWeight
	for _, r := range reports {
		if r.Limit > 0 {
			most = min(most, float64(r.Limit))
		}
	}
	if math.IsInf(most, 1) {
		return
	}
	// Every shard has a part of all the data, so the slowest sets the region's rate. While the region is
	// at that rate and refuses anyway, the slower nodes take fewer requests, which leaves their shards more time.
	parts := float64(max(nodes, len(reports)))
	if pressed && !stopped && rate*spanWeight > atLimit*most {
		c.Slow = slower(reports, c)
	}
	for _, percent := range c.Slow {
		parts -= 1 - float64(percent)/100
	}
	c.Limit = max(int64(most*max(1/parts, busiest)), 1)
}

// slower returns the nodes that are slower than the fastest, each with its speed in percent of that one's.
// None counts as more than twice as fast as the slowest.
func slower(reports []Report, c *position.Position) map[string]int64 {
	least, dearest := math.Inf(1), 0.0
	for _, r := range reports {
		if cost := r.cost(c); cost > 0 {
			least, dearest = min(least, cost), max(dearest, cost)
		}
	}
	slow := map[string]int64{}
	for _, r := range reports {
		if percent := math.Round(100 * max(least, dearest/2) / r.cost(c)); percent < alike {
			slow[r.node] = int64(percent)
		}
	}
	return slow
}

// withoutReplays leaves out the few of many nodes whose replays gain, unless they lack memory. A replay begins without the writers'
// dictionaries, so its costs are far too high, and it would hardly end sooner if the whole region refused for its sake.
func withoutReplays(reports []Report, rate float64) []Report {
	others := slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return r.Gaining && r.Limit == 0 && rate*r.Memory <= 1 })
	if len(reports) < manyNodes || 4*len(others) < 3*len(reports) {
		return reports
	}
	return others
}

// excused reports whether a region has many nodes, of which most have room. A few of so many always seem to be full, as when
// a host withholds their core for some seconds. So it returns reports in which each has room, unless it really lags or lacks memory.
func excused(reports []Report, rate float64) (_ []Report, easy bool) {
	var roomy int
	for _, r := range reports {
		if r.Room {
			roomy++
		}
	}
	if len(reports) < manyNodes || 2*roomy <= len(reports) {
		return reports, false
	}
	reports = slices.Clone(reports)
	for i := range reports {
		r := &reports[i]
		if replays := r.Behind && r.Lag == 0; !r.Lagged && !replays && rate*r.Memory <= 1 {
			r.Room, r.Behind, r.Overloaded = true, false, false
		}
	}
	return reports, true
}

// believed returns the reports of a region that keeps some share whole. A node that has room at that rate and share can do more,
// so costs which say otherwise are wrong, and are lowered to let it try. Its memory is a bound that it cannot try.
func believed(reports []Report, rate, share float64) []Report {
	reports = slices.Clone(reports)
	for i := range reports {
		if r := &reports[i]; r.Room && rate > 0 {
			r.Counted = min(r.Counted, roomyCounting/rate)
			r.Whole = min(r.Whole, r.Counted+max(r.trim(keep)/rate-r.Counted, 0)/(share+regain))
		}
	}
	return reports
}

// slimRate returns the most items a second for a region that stores slim spans. A flood's first windows still have whole traces to
// fit and merge. The region leaves room for that from the start, since to wait for the backlog would take twice as much from one minute.
func slimRate(reports []Report, snap *position.Snapshot) float64 {
	most, owing := math.Inf(1), mustMergeWhole(snap)
	for _, r := range reports {
		trim := max(min(r.steer(keepRefusing), mostSlimTrim), min(r.trim(muchRefusing), 1)-spared)
		if owing {
			trim = min(trim, 1-spared)
		}
		most = min(most, min(trim, r.lagging())/r.Counted)
	}
	return most
}

// mustMergeWhole reports whether some log position that is not committed kept most traces whole.
func mustMergeWhole(snap *position.Snapshot) bool {
	return slices.ContainsFunc(snap.Positions, func(c *position.Position) bool { return c.WholeShare() > 0.5 })
}

// isFlood reports whether the region has just been given more new spans than most of its nodes can keep whole.
// In an easy region one node is enough, as that is overloaded only on evidence, and to refuse for its sake would hold up so many others.
func isFlood(reports []Report, rate float64, easy bool) bool {
	var short, late int
	for _, r := range reports {
		if rate*max(r.Whole, r.Memory) > 1 {
			short++
		}
		if r.Late {
			late++
		}
	}
	most := 2*short > len(reports)
	floods := func(r Report) bool { return r.Overloaded && (most || easy && rate*max(r.Whole, r.Memory) > 1) }
	return slices.ContainsFunc(reports, floods) && 2*late <= len(reports) && gains(reports)
}

// isBusy reports whether a region that stores slim spans must go on with that. Full spans cost more than it now measures, so it does
// not try them while it has a backlog and could not keep them all whole. It would soon be back, with a longer backlog.
func isBusy(reports []Report, rate float64) bool {
	return slices.ContainsFunc(reports, func(r Report) bool { return rate*r.Counted > slimBusy || r.Backlog > keep && rate*r.Whole > 1 })
}

// gains reports whether the region could take much more by only counting. It cannot if a node mostly waits, as for a slow network.
func gains(reports []Report) bool {
	var whole, counted float64
	for _, r := range reports {
		whole, counted = max(whole, r.Whole, r.Memory), max(counted, r.Counted)
	}
	return whole > leastGain*counted
}

// trim returns the part of its capacity that a node should be given, to steer its backlog to some length.
func (r Report) trim(to time.Duration) float64 {
	return min(r.steer(to), mostTrim)
}

func (r Report) steer(to time.Duration) float64 {
	return max(1-(r.Backlog-to).Seconds()/drain.Seconds(), leastTrim)
}

// lagging returns the most that a trim may be.
func (r Report) lagging() float64 {
	return max(1-(r.Lag-longLag).Seconds()/steep.Seconds(), leastLagging)
}

// share returns the part of some items a second that a node can keep whole.
func (r Report) share(rate, trim float64) float64 {
	share := 1.0
	if rate*r.Whole > trim {
		share = (trim/rate - r.Counted) / (r.Whole - r.Counted)
	}
	if rate*r.Memory > 1 {
		share = min(share, 1/(rate*r.Memory))
	}
	return share
}

// latest is how many log positions show what senders offer.
const latest = 5

func lastFew(snap *position.Snapshot) []*position.Position {
	return snap.Positions[max(len(snap.Positions)-latest, 0):]
}

// isPressed reports whether senders offer more than the limit. Refusals are held for some seconds, so not every position has one.
func isPressed(snap *position.Snapshot) bool {
	return snap.Last().Limit > 0 && slices.ContainsFunc(lastFew(snap), func(c *position.Position) bool { return c.Refusal() == position.Behind })
}

// written returns the items a second of the latest log positions, and the largest share that one writer has of their bytes. Senders may favour some nodes.
func written(snap *position.Snapshot) (rate, busiest float64) {
	var all, most, nanos int64
	byWriter := map[string]int64{}
	for _, c := range lastFew(snap) {
		rate, nanos = rate+Items(c), nanos+c.Time-c.Since
		for _, r := range c.Ranges {
			byWriter[r.Writer] += r.To - r.From
			all, most = all+r.To-r.From, max(most, byWriter[r.Writer])
		}
	}
	return rate / time.Duration(max(nanos, 1)).Seconds(), float64(most) / float64(max(all, 1))
}

const (
	// spanWeight is a little more than the bytes that a usual span takes of the log.
	spanWeight = 64
	// A profile weighs 1/profilePart of its bytes as they came, which is a little more than it takes of the log with its stacks.
	profilePart = 6
)

// Weight returns what a request counts against a limit, given the bytes that it stored. Slim spans and profiles cost more than those say.
func Weight(bytes, spans int, profiles []record.Profile) int {
	weight := spans * spanWeight
	for i := range profiles {
		weight += profiles[i].Sent / profilePart
	}
	return max(bytes, weight)
}

// Items returns the weight of a log position, in usual spans.
func Items(c *position.Position) float64 { return float64(c.Bytes()+c.Surcharge) / spanWeight }

// perItem returns the bytes, and the spans and profiles, that the latest log positions have for each item.
func perItem(snap *position.Snapshot) (bytes, taken float64) {
	const most, enough = 30, 10_000
	bytes, taken, items := spanWeight, 1, 1.0
	for i, c := range slices.Backward(snap.Positions) {
		if n := len(snap.Positions) - 1 - i; n == most || n >= latest && items >= enough {
			break
		}
		bytes, taken, items = bytes+float64(c.Bytes()), taken+cmp.Or(float64(c.Taken), Items(c)), items+Items(c)
	}
	return bytes / items, taken / items
}
