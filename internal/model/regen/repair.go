package regen

import (
	"math"
	"slices"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/model/group"
)

// Draws that are assigned from the bottom up leave misfits: spans that their children overrun, and
// spans with parallel calls that are too idle, since their long calls hide behind others elsewhere.
// The real trees show that a deal without any exists. Repair looks for one by simulated annealing:
// it swaps draws within cells, and keeps a swap that costs less, or while it is hot, not much more.
// The cost is the time by which spans misfit, and a penalty for each overrun. See journal/timing.md.

const (
	// As shares of the block's mean tree: the heat at the start, and the penalty at the start and at the end.
	// A low penalty lets overruns spread until they find room, and a high one gathers what is left in a few spans.
	firstHeat, firstPenalty, lastPenalty = 0.03, 0.01, 0.1
	// How many spans a repair may visit: for each misfit, for each span of the block, and in all.
	misfitWork, spanWork, blockWork = 3000, 400, 30 << 20
	// Aims leave a small block few swaps that help. So it may do so many times the work, up to so much in all.
	aimedFactor, aimedWork = 3, 1 << 17
	// rivals is how many partners are drawn for one swap.
	rivals = 4
	// The chances that a misfit itself swaps, rather than one of its children; that it then leaves its children as they are;
	// that a swap takes all matching descendants along; and that a partner is any span of the cell.
	ownChance, aloneChance, allChance, anyChance = 0.4, 0.7, 0.4, 0.3
)

// mender is the state of a repair.
type mender struct {
	penalty float32 // in nanoseconds
	change  float32 // of the cost, by the swap on trial
	undo    []formerNode
	twins   [][2]int32 // see swap
}

type formerNode struct {
	node
	index int32
}

// repair swaps draws until no misfit is left, or its allowance of work runs out.
func (d *assigner) repair() {
	d.queue = d.queue[:0]
	for i := range int32(len(d.nodes)) {
		d.enqueue(i)
	}
	mean := 1 + d.time(0)/float32(len(d.tops))
	limit := min(misfitWork*len(d.queue), spanWork*len(d.nodes), blockWork)
	if len(d.aims) > 0 {
		limit = max(limit, min(aimedFactor*limit, aimedWork))
	}
	for d.work = 0; len(d.queue) > 0 && d.work < limit; {
		at := d.below(len(d.queue))
		if i := d.queue[at]; d.misfit(i) != 0 {
			done := float32(d.work) / float32(limit)
			d.penalty = mean * (firstPenalty + done*(lastPenalty-firstPenalty))
			d.try(i, d.allowance(mean*firstHeat*(1-done)))
		} else {
			d.queue[at], d.nodes[i].queued = d.queue[len(d.queue)-1], false
			d.queue = d.queue[:len(d.queue)-1]
		}
	}
	d.penalty = mean * lastPenalty // for later swaps
}

// allowance draws how much a swap may cost at some heat.
func (r *random) allowance(heat float32) float32 { return heat * float32(-math.Log(1-r.unit())) }

// time returns the sum of a cell's draws.
func (d *assigner) time(path int32) (sum float32) {
	for _, lo := range d.draws[d.poolRanges[path].from:d.poolRanges[path].to] {
		sum += lo
	}
	return sum
}

// weigh finds the loads of a cell's spans, once they and their children have draws.
func (d *assigner) weigh(c *group.Cell) {
	h := &d.poolRanges[c.Path]
	if h.parallel = d.g.HasIdle(c); h.parallel {
		h.usual = c.Idle.Share()
		h.idle = -h.usual * d.time(c.Path)
	}
	for _, i := range d.pool[h.from:h.to] {
		d.refresh(i)
	}
}

// misfit is how much too long a span's children take, or if negative, too short.
func (d *assigner) misfit(i int32) float32 {
	n := &d.nodes[i]
	h := &d.poolRanges[n.path]
	if idle := n.idle - h.usual*n.lo; idle > n.lo/16 && idle < 2*h.idle { // its cell would be nearer to the truth without
		return -idle
	}
	return n.overrun
}

func (d *assigner) enqueue(i int32) {
	if n := &d.nodes[i]; !n.queued && n.overrun+n.idle > 0 && d.misfit(i) != 0 {
		d.queue, n.queued = append(d.queue, i), true
	}
}

// penaltiesFor is how many penalties an overrun of a span's draw costs. They rise with its share of the draw. A flat penalty would pay the search
// to put all the long calls that it cannot place into a few quick trees, which they would outlast several times over.
func (n *node) penaltiesFor(overrun float32) float32 {
	const steepness = 32
	if overrun <= 0 {
		return 0
	}
	share := overrun / (n.hi + overrun)
	return 1 + steepness*share*share
}

// extraCost is what it would add to the cost if a span's overrun became another.
func (d *assigner) extraCost(n *node, overrun float32) float32 {
	return max(overrun, 0) - n.overrun + d.penalty*(n.penaltiesFor(overrun)-n.penalties)
}

// try makes one swap for a misfit, and takes it back if it costs more than allowed.
func (d *assigner) try(i int32, allowed float32) {
	if d.begin(); !d.propose(i, allowed) {
		d.takeBack()
		return
	}
	for _, pair := range d.twins {
		d.swapBelow(pair[0], pair[1])
		for k := range d.nodes[pair[0]].size {
			d.enqueue(pair[0] + k)
			d.enqueue(pair[1] + k)
		}
	}
	for k := range d.undo {
		changed := d.undo[k].index
		d.pool[d.nodes[changed].at] = changed
		d.enqueue(changed)
	}
}

// begin starts a swap on trial.
func (d *assigner) begin() { d.undo, d.twins, d.change, d.work = d.undo[:0], d.twins[:0], 0, d.work+4 }

func (d *assigner) takeBack() {
	for k := len(d.undo) - 1; k >= 0; k-- {
		former := &d.undo[k]
		d.poolRanges[former.path].idle += former.idle - d.nodes[former.index].idle
		d.nodes[former.index] = former.node
	}
}

// propose gives a misfit or one of its children another draw, and reports whether that costs less than allowed.
func (d *assigner) propose(i int32, allowed float32) bool {
	mover, by := i, d.misfit(i)
	if d.unit() >= ownChance {
		mover, by = d.pickChild(i), -by
		if n := &d.nodes[mover]; by < 0 && d.poolRanges[n.path].mixed && n.link == opens && n.up > 1 && d.below(3) == 0 {
			return d.swapLinks(mover) && d.change < allowed
		}
	}
	long, short := d.pickPair(mover, by, mover == i)
	if long == short {
		return false
	}
	if mover == i && d.unit() < aloneChance {
		d.swapDraws(long, short)
	} else {
		d.trySwap(long, short, d.unit() < allChance)
	}
	return d.settleAbove(long, short, allowed)
}

// settleAbove follows a swap up, and reports whether it costs less than allowed. While it does not,
// and the longer draw overruns its new parent, the parents swap too.
func (d *assigner) settleAbove(long, short int32, allowed float32) bool {
	for d.refreshAbove(long, short); d.change >= allowed; d.refreshAbove(long, short) {
		if d.nodes[long].up == 0 {
			return false
		}
		long, short = long-d.nodes[long].up, short-d.nodes[short].up
		if d.nodes[short].overrun == 0 || d.nodes[long].lo <= d.nodes[short].lo {
			return false
		}
		d.swapDraws(long, short)
	}
	return true
}

// pickChild draws one of a span's children, in proportion to how much it binds.
func (d *assigner) pickChild(i int32) (child int32) {
	var total float32
	end := i + d.nodes[i].size
	for c := i + 1; c < end; c += d.nodes[c].size {
		total += d.nodes[c].binding()
	}
	total *= float32(d.unit())
	for c := i + 1; c < end && total >= 0; c += d.nodes[c].size {
		child, total = c, total-d.nodes[c].binding()
	}
	return child
}

// pickPair returns a span and a partner from its cell whose draw differs by about so much, the one with the longer draw first.
// Of a few that are drawn, it is the most promising. If alone, the two will keep their children's draws.
func (d *assigner) pickPair(i int32, by float32, alone bool) (long, short int32) {
	n := &d.nodes[i]
	from, to := d.poolRanges[n.path].from, n.at
	if by > 0 {
		from, to = n.at+1, d.poolRanges[n.path].to
	}
	draws, least := d.draws[from:to], float32(math.MaxFloat32)
	const near = 2
	first, _ := slices.BinarySearch(draws, n.lo+min(by/2, 2*by))
	last, _ := slices.BinarySearch(draws, n.lo+max(by/2, 2*by))
	first, last = max(first-near, 0), min(last+near, len(draws))
	var drawn [rivals]int32
	partners := drawn[:min(rivals, len(draws))]
	if alone == (by < 0) { // for idleness, which the guess leaves out
		partners = drawn[:min(1, len(draws))]
	}
	for k := range partners { // all first, so that their cache misses overlap
		at := first + d.below(last-first)
		if d.unit() < anyChance {
			at = d.below(len(draws))
		}
		partners[k] = d.pool[int(from)+at]
		prefetch.At(d.nodes, int(partners[k]))
		prefetch.At(d.nodes, int(partners[k]-n.up))
	}
	for _, partner := range partners {
		x, y := i, partner
		if by > 0 {
			x, y = y, x
		}
		var guess float32
		a, b := &d.nodes[x], &d.nodes[y]
		if n.up > 0 {
			p, q, gain := &d.nodes[x-a.up], &d.nodes[y-b.up], a.need-b.need
			guess = d.extraCost(p, p.wait-gain-p.hi) + d.extraCost(q, q.wait+gain-q.hi)
		}
		if alone {
			guess += d.extraCost(b, a.wait-b.hi) + d.extraCost(a, b.wait-a.hi)
		}
		if d.work++; guess < least {
			long, short, least = x, y, guess
		}
	}
	return long, short
}

// edit returns a node that the swap on trial will change.
func (d *assigner) edit(i int32) *node {
	d.undo = slices.Grow(d.undo, 1)[:len(d.undo)+1]
	former := &d.undo[len(d.undo)-1]
	former.node, former.index = d.nodes[i], i
	return &d.nodes[i]
}

func (d *assigner) swapDraws(i, j int32) {
	d.change += d.aimCost(i, j)
	d.exchangeDraws(d.edit(i), d.edit(j))
	d.refresh(i)
	d.refresh(j)
}

// trySwap swaps two spans' draws, and those of their matching descendants: all, or those that the first has no room for any more.
// Twins, which have one shape, swap whole subtrees. That changes no cost within them, so it is put off until the swap is kept.
func (d *assigner) trySwap(i, j int32, all bool) {
	d.work += 2
	a, b := &d.nodes[i], &d.nodes[j]
	if a.shape == b.shape {
		for k := int32(0); k < a.size && len(d.aims) > 0; k++ {
			d.change, d.work = d.change+d.aimCost(i+k, j+k), d.work+bit(k%16 == 15) // it is far quicker than a visit
		}
		d.swap(d.edit(i), d.edit(j))
		if a.size > 1 {
			d.twins = append(d.twins, [2]int32{i, j})
		}
		return
	}
	overrun := a.wait - b.hi
	for x, y := i+1, j+1; x < i+a.size && y < j+b.size && (all || overrun > 0); d.work++ {
		p, q := &d.nodes[x], &d.nodes[y]
		if gain := p.binding() - q.binding(); p.path == q.path && !p.follows && (all || 4*gain > overrun) {
			d.trySwap(x, y, all)
			overrun -= gain
		}
		if p.path <= q.path {
			x += p.size
		}
		if q.path <= p.path {
			y += q.size
		}
	}
	d.swapDraws(i, j)
}

// swapBelow swaps the descendants of two twins.
func (d *assigner) swapBelow(i, j int32) {
	for k := int32(1); k < d.nodes[i].size; k++ {
		x, y := &d.nodes[i+k], &d.nodes[j+k]
		d.swap(x, y)
		x.link, y.link, x.follows, y.follows = y.link, x.link, y.follows, x.follows
		d.pool[x.at], d.pool[y.at] = i+k, j+k
	}
}

// swapLinks lets a span join the stage before it, if another of its cell, drawn at random, can open one in return.
func (d *assigner) swapLinks(i int32) bool {
	h := &d.poolRanges[d.nodes[i].path]
	partner := d.pool[h.from+int32(d.below(int(h.to-h.from)))]
	if d.nodes[partner].link != joins {
		return false
	}
	d.edit(i).link, d.edit(partner).link = joins, opens
	d.refreshAbove(i, partner)
	return true
}

// refreshAbove refreshes the ancestors of two spans of one cell, as far up as anything changes.
func (d *assigner) refreshAbove(i, j int32) {
	for _, at := range [...]int32{i, j} {
		for changed := true; changed && d.nodes[at].up > 0; changed = d.refresh(at) {
			at -= d.nodes[at].up
			d.edit(at)
		}
	}
}

// refresh works out what follows from a span's draw and its children, and adds to d.change. It reports whether that concerns its parent.
func (d *assigner) refresh(i int32) bool {
	n := &d.nodes[i]
	need, tail, overrun, penalties := n.need, n.tail, n.overrun, n.penalties
	// This is a schedule without stagger, written out since it is a third of all assigning.
	var starts [repeats + 1]float32 // by link
	var wait float32
	for children := d.nodes[i+1 : i+n.size]; len(children) > 0; children, d.work = children[children[0].size:], d.work+1 {
		child := &children[0]
		start := starts[child.link]
		starts[repeats-link(bit(child.link == opens))] = start
		starts[repeats] = start + child.binding()
		starts[opens] = longer(starts[opens], starts[repeats])
		if child.tail > 0 {
			wait = longer(wait, start+d.heldTail(child))
		}
	}
	h := &d.poolRanges[n.path]
	if h.tails {
		d.setTail(i)
	}
	n.wait = longer(starts[opens], wait)
	most := longer(n.hi, n.lo)
	n.need, n.overrun = longer(shorter(n.wait, n.hi), n.lo), longer(n.wait, most)-most
	n.penalties = n.penaltiesFor(n.overrun)
	d.change += n.overrun - overrun + d.penalty*(n.penalties-penalties)
	if h.parallel {
		idle := longer(n.lo, n.wait) - n.wait
		d.change += max(h.idle+idle-n.idle, 0) - max(h.idle, 0)
		h.idle, n.idle = h.idle+idle-n.idle, idle
	}
	return n.need != need || n.tail != tail
}

// longer and shorter compare durations, which are never negative, by their bits. That spares them max's care for NaNs.
func longer(a, b float32) float32 {
	return math.Float32frombits(max(math.Float32bits(a), math.Float32bits(b)))
}

func shorter(a, b float32) float32 {
	return math.Float32frombits(min(math.Float32bits(a), math.Float32bits(b)))
}

// binding is how much of a span must lie within its parent.
func (n *node) binding() float32 {
	if n.follows || !n.place.Awaited() {
		return 0
	}
	return n.need
}
