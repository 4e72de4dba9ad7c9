// Package pace decides what an overloaded region does: how many of its traces it only counts, and past that how much it takes.
//
// Each node's Meter measures what an item of the region's log costs that node, in whole traces and in counted ones. Next turns
// those costs into the share and the limit of the next log position. Both follow from the costs, and a backlog only trims them.
// An item is a usual span, or as much Weight. Costs are not by the byte, as slim spans have half the bytes and most of the cost.
// The package does no I/O, and reads no clock. docs/internals/region.md has the rules, and journal/counted-tier.md their reasons.
package pace

import (
	"math"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/edge/position"
)

const (
	// ProfileSpans is about how many spans cost as much as one profile.
	ProfileSpans = 500
	// FewPositions is the most that a worker which keeps up has to read.
	FewPositions = 2

	// Costs are averaged over lately if they are paid at once, and over remember if they come in bursts.
	lately, remember = 8 * time.Second, 45 * time.Second
	// leastCPU is the workers' time, within remember, from which costs are known.
	leastCPU = time.Second
	// Until about priorSpans have been fitted, that costs priorWhole times what reading them did. Likewise counting costs priorCounted of fitting.
	// An edge of a large region gets few spans, and reading them is mostly the fixed cost of its many writers. So there the guess weighs as priorTime of its spans, or as leastPrior.
	priorSpans, priorWhole, priorCounted = 300_000, 5, 0.25
	priorTime, leastPrior                = 2 * time.Second, 10_000
	// Nor does that fixed cost say anything of fitting. So the guess falls in proportion, for a node with under priorShare of the partitions.
	priorShare = 0.1
	// A window's merge adds so much to the time for its whole traces, and for its counted ones.
	// That is more in a region with few spans for each service, so it is measured over merges, up to dearestMerge.
	wholeMerge, countedMerge, dearestMerge, merges = 0.55, 0.15, 3, 3 * time.Minute
	// usable is the part of its cores that a node plans to fill.
	usable = 0.97
	// rehearsedCounting is the part of Node.Rate's delay that a counted span has.
	rehearsedCounting = 0.4

	// A node is overloaded once it has been given mostExcess more work than it can do. While its workers keep up, it owes at most owed.
	mostExcess, owed = 12 * time.Second, 5 * time.Second
	// Likewise once its window has been given 1/burstPart more than fits its memory.
	burstPart = 6
	// An excess that comes of spans that are so much later than usual is the senders' backlog. It has begun once it is over onset.
	lateBy, onset = 8 * time.Second, 2 * time.Second
	// A worker is far behind once it has over manyPositions to read, and they are longBacklog of work. In a flood, its excess shows before that.
	manyPositions, longBacklog = 10, 2 * mostExcess
	// A node has room while it is at work for under roomy of its time, within remember, and lags by no more than a long merge explains.
	// In a large region, the pull from every writer keeps it some seconds behind, however little it has to do.
	roomy, mergeLag = 0.7, 20 * time.Second
	// laggedFor is how long a longer lag is held against it.
	laggedFor = 3 * time.Minute
	// A replay gains if its lag falls by a second in every gainEvery, but for one long merge.
	gainEvery = 4
)

// Step is what one step of a worker did. Spans count each profile as ProfileSpans.
type Step struct {
	// Its CPU time: on whole traces, on counted ones, and on all else.
	Whole, Counted, Read     time.Duration
	WholeSpans, CountedSpans float64
	Spans, Items             float64 // that it read; the items are its partitions' share of a log position
	// Waited is its wait for those, past what any log position takes.
	Waited time.Duration
	Worked time.Duration // all of its time, but for its waits
}

// Node is what a Meter is told of its node at each report.
type Node struct {
	Snap           *position.Snapshot
	Next           uint64           // the first log position that its slowest worker has not read, or 0 if it has no worker
	Share          float64          // of the region's partitions
	Workers, Cores int              // a node that is behind gives each core a turn
	Used           background.Usage // since the last report
	Awaits         bool             // a worker waits for a silent node
	Lateness       time.Duration    // of the requests that it has just taken
	// Fits is the region's spans a second at which whole traces fill its memory for a Window, or 0 if that is not known.
	Fits   float64
	Window time.Duration
	// Rate, if not 0, is the most bytes a second that its workers are allowed to read, to rehearse overload.
	Rate int64
	// Stuck is for how long its workers may be behind and do nothing, before it stops intake.
	Stuck time.Duration
}

func (n Node) abreast() int { return max(min(n.Workers, n.Cores), 1) }

// Report is what a node tells the leader. A cost is seconds of the node for each item of the region's log, or 0 if it is not known.
type Report struct {
	Whole   float64 `json:"whole,omitempty"`   // the cost if all traces are kept whole
	Counted float64 `json:"counted,omitempty"` // if all are only counted
	Memory  float64 `json:"memory,omitempty"`  // the cost of whole traces, if only their memory counted
	// Backlog is the work that it has yet to read.
	Backlog time.Duration `json:"backlog,omitempty"`
	// Lag is the time over which that came, unless a replay made it. A window's data is that much older.
	Lag time.Duration `json:"lag,omitempty"`
	// Behind means that its backlog has grown long. Overloaded means that it has been given more than it can do.
	Behind     bool `json:"behind,omitempty"`
	Overloaded bool `json:"overloaded,omitempty"`
	// Strained means that it is either, or on the way there.
	Strained bool `json:"-"`
	// Room means that it is seen to keep up with time to spare, whatever its costs say.
	Room bool `json:"room,omitempty"`
	// Lagged means that it has lately been seen not to keep up.
	Lagged bool `json:"lagged,omitempty"`
	// Gaining means that it replays, and is seen to catch up.
	Gaining bool `json:"gaining,omitempty"`
	// Late means that the overload began with spans that had waited at their senders.
	Late bool `json:"late,omitempty"`
	// Limit, if not 0, is the most bytes a second that the region may take, however little it keeps of them.
	Limit int64 `json:"limit,omitempty"`
	// Parts is for the node's own log.
	Parts Parts `json:"-"`

	node string
}

// Of returns r as the report of a node with that name.
func (r Report) Of(node string) Report {
	r.node = node
	return r
}

// Parts is what a node's costs are made of, each as a part of one core at the region's present rate.
type Parts struct {
	Rate                 float64 // the region's, in items a second
	Intake, Read, Waited float64
	Fit, Merge           float64 // if all traces are whole
	Count, MergeCounted  float64 // if all are only counted
	Granted              float64 // the part of their due that the machine gives its workers
	Occupied             float64 // the part of the time for which they are seen to be at work
}

// cost returns that of the items of a log position.
func (r Report) cost(c *position.Position) float64 {
	return r.Counted + c.WholeShare()*(r.Whole-r.Counted)
}

// ratio is that of two sums which fade.
type ratio struct{ sum, of float64 }

func (r *ratio) add(sum, of float64, passed, over time.Duration) {
	fade := math.Exp(-passed.Seconds() / over.Seconds())
	r.sum, r.of = r.sum*fade+sum, r.of*fade+of
}

// value is 0 if nothing was added.
func (r *ratio) value() float64 { return r.from(0, 0) }

// from is value, as if so much more had been added at some ratio.
func (r *ratio) from(prior, of float64) float64 {
	if r.of+of <= 0 {
		return 0
	}
	return (r.sum + prior*of) / (r.of + of)
}

// Meter measures a node's costs. It outlasts assignments, so a replay is judged by the work that it is.
type Meter struct {
	step                Step // since the last report
	reported, advanced  time.Time
	seen                uint64 // the last log position that is counted below
	read, waited, spans ratio  // for each item of its partitions
	whole, counted      ratio  // for each span
	merge, mergeCounted ratio  // the CPU time of other turns, by that for whole traces and for counted ones
	unmerged            ratio  // the CPU time that the merge of its whole traces should yet take
	intake              ratio  // all CPU time outside turns, for each item of the region's log
	intakeNow           ratio  // the same, for each second
	granted             ratio  // the CPU time of turns, by what they would have had on a machine of the node's own
	working, busy       ratio  // the CPU time of its workers; and their time at work or behind
	occupied            ratio  // the time for which its cores or its workers were taken, merges too, for each item of the region's log that it read
	held                time.Duration

	// The items that it was given past what its cores can do, and what its memory can hold.
	excess, crowding float64
	lateness         ratio // as usual
	latenessSince    ratio // since the excess began
	wasDown          int64 // until this time, for so long that senders have a backlog
	late, refusing   bool

	next    uint64    // of the last report
	replays bool      // it has been behind since it was given log positions to read again
	lagged  time.Time // when it last lagged by over mergeLag
	// caughtUp is when its replay would end if it only just gained.
	caughtUp time.Time
}

// NewMeter returns the meter of a node that starts now.
func NewMeter(now time.Time) *Meter { return &Meter{reported: now, advanced: now} }

// Add notes a step of one of the node's workers.
func (m *Meter) Add(s Step) {
	t := &m.step
	*t = Step{t.Whole + s.Whole, t.Counted + s.Counted, t.Read + s.Read, t.WholeSpans + s.WholeSpans, t.CountedSpans + s.CountedSpans,
		t.Spans + s.Spans, t.Items + s.Items, t.Waited + s.Waited, t.Worked + s.Worked}
}

// Report returns the node's report, and the part of its time that its workers need to keep all traces whole.
func (m *Meter) Report(n Node, now time.Time) (r Report, busy float64) {
	var unread []*position.Position
	for c := n.Snap.Position(n.Next); c != nil; c = n.Snap.Position(c.Seq + 1) {
		unread = append(unread, c)
	}
	var fresh []*position.Position
	for _, c := range n.Snap.Positions {
		if c.Seq > m.seen && m.seen > 0 {
			fresh = append(fresh, c)
		}
	}
	m.seen = n.Snap.Seq()
	behind := len(unread) > FewPositions
	m.measure(n, fresh, behind, now)
	rate, _ := written(n.Snap)
	r = m.costs(n, rate)
	for _, c := range unread {
		r.Backlog += seconds(Items(c) * r.cost(c))
	}
	r.Behind = len(unread) > manyPositions && r.Backlog > longBacklog
	again := n.Next < m.next || m.next == 0
	m.replays, m.next = behind && (m.replays || again), n.Next
	var lag time.Duration
	if behind {
		lag = time.Duration(n.Snap.Last().Time - unread[0].Since)
	}
	if again {
		m.caughtUp = now.Add(gainEvery * (lag + mergeLag))
	}
	// A region that refuses keeps its nodes behind, so there a replay is over once it has left no more than the usual lag.
	if m.replays && lag < longLag && n.Snap.Last().Slim {
		m.replays = false
	}
	r.Gaining = m.replays && now.Add(gainEvery*lag).Before(m.caughtUp)
	if behind && !m.replays && !n.Awaits {
		r.Lag = min(lag, r.Backlog*3/2) // to refuse would not help an idle node
		r.Behind = r.Behind || r.Lag > longLag
	}
	// Room at a lower rate says nothing of a flood that has just begun. Nor is work seen before its step ends, which one large log position can put off.
	r.Parts.Rate, r.Parts.Occupied = rate, max(m.occupied.sum/remember.Seconds(), m.occupied.value()*rate)
	room := r.Whole > 0 && r.Parts.Occupied < roomy && lag <= mergeLag && r.Backlog <= longBacklog
	r.Overloaded, r.Late = m.owe(n, r, fresh, behind && !room) || r.Behind && !m.replays, m.late
	r.Room = room && !r.Overloaded && !r.Behind
	if r.Lag > mergeLag || r.Lag > keep && n.Snap.Last().Flood != 0 { // in a flood, that is what it is steered to
		m.lagged = now
	}
	r.Lagged = now.Sub(m.lagged) < laggedFor
	r.Strained = r.Behind || seconds(m.excess*r.Whole) > owed
	if len(unread) > manyPositions && now.Sub(m.advanced)-m.held > n.Stuck {
		r.Limit = 1
	}
	busy = m.busy.sum / remember.Seconds()
	if last := n.Snap.Last(); last != nil && last.CountedOnly > 0 { // the time that counting leaves them is no room for more
		busy = max(busy, rate*r.Whole)
	}
	return r, min(busy, 1)
}

func seconds(s float64) time.Duration { return time.Duration(min(s, 1e6) * 1e9) }

// measure adds what has happened since the last report.
func (m *Meter) measure(n Node, fresh []*position.Position, behind bool, now time.Time) {
	s, passed, abreast := m.step, now.Sub(m.reported), n.abreast()
	m.step, m.reported, m.held = Step{}, now, m.held+n.Used.Held
	stepped := min(now.Sub(m.advanced), lately) // a worker that is held up learns nothing, and so forgets nothing
	if s.Items > 0 || n.Next != m.next || !behind {
		m.advanced, m.held = now, 0
	}
	if s != (Step{}) {
		m.read.add(s.Read.Seconds(), s.Items, stepped, remember)
		m.waited.add(s.Waited.Seconds(), s.Items, stepped, remember)
		m.spans.add(s.Spans, s.Items, stepped, lately)
		m.working.add((s.Read + s.Whole + s.Counted + s.Waited).Seconds(), 0, stepped, remember)
	}
	if s.Whole > 0 || s.WholeSpans > 0 {
		m.whole.add(s.Whole.Seconds(), s.WholeSpans, stepped, remember)
	}
	if s.Counted > 0 || s.CountedSpans > 0 {
		m.counted.add(s.Counted.Seconds(), s.CountedSpans, stepped, remember)
	}
	m.measureMerge(n, s, passed)
	var items float64
	for _, c := range fresh {
		items += Items(c)
	}
	intake := (n.Used.Process - n.Used.OnCore).Seconds()
	m.intake.add(intake, items, passed, remember)
	m.intakeNow.add(intake, passed.Seconds(), passed, lately/4)
	const leastLeft = 0.2 // under that, a small error in the rest would count for too much
	left := min(max((float64(n.Cores)-m.intakeNow.value())/max(n.Used.Held.Seconds()/max(passed, time.Millisecond).Seconds(), 1), leastLeft), 1)
	m.granted.add(n.Used.OnCore.Seconds(), n.Used.Held.Seconds()*left, passed, remember)

	worked := s.Worked / time.Duration(abreast)
	var read float64 // not all that came: a flood that waits to be read would make each item seem cheap
	if n.Share > 0 {
		read = s.Items / n.Share
	}
	m.occupied.add(max(worked, n.Used.Held/time.Duration(max(n.Cores, 1))).Seconds(), read, passed, remember)
	if behind && !n.Awaits {
		worked = max(worked, passed) // whatever held it up: a merge, intake, or a commit elsewhere
	}
	m.busy.add(worked.Seconds(), 0, passed, remember)
	seen := min(passed, time.Second).Seconds() // after a pause, it is of the backlog
	m.lateness.add(n.Lateness.Seconds()*seen, seen, passed, 10*time.Minute)
}

// measureMerge adds the time of other turns than the workers'. A flood's first merges are of both kinds of traces, and come a minute
// after they were passed on. So the whole ones are charged first, with what they usually cost, and the counted ones with the rest.
func (m *Meter) measureMerge(n Node, s Step, passed time.Duration) {
	merging := (n.Used.OnCore - s.Read - s.Whole - s.Counted).Seconds()
	m.unmerged.add(mergePart(m.merge, wholeMerge)*s.Whole.Seconds(), 0, passed, merges)
	ofWhole := min(merging, m.unmerged.sum)
	m.unmerged.sum -= ofWhole
	if last := n.Snap.Last(); last != nil && last.Flood == 0 {
		m.merge.add(merging, s.Whole.Seconds(), passed, merges)
	} else {
		m.mergeCounted.add(merging-ofWhole, s.Counted.Seconds(), passed, merges)
	}
}

func mergePart(measured ratio, least float64) float64 {
	return min(max(measured.from(least, leastCPU.Seconds()), least), dearestMerge)
}

// costs returns a report with only those.
func (m *Meter) costs(n Node, rate float64) (r Report) {
	bytes, taken := perItem(n.Snap)
	if n.Fits > 0 {
		r.Memory = taken / n.Fits
	}
	var rehearsed float64
	if n.Rate > 0 && n.Share > 0 {
		rehearsed = bytes / float64(n.Rate)
	}
	r.Whole, r.Counted = rehearsed, rehearsed*rehearsedCounting
	if m.working.sum < leastCPU.Seconds() || m.spans.value() == 0 || n.Share == 0 {
		return r
	}
	read, spans := m.read.value(), m.spans.value()
	granted := min(max(m.granted.from(1, 1), 0.1), 1)
	abreast, cores := float64(n.abreast()), float64(n.Cores)
	cost := func(pass, merge, delay float64) float64 {
		worker, merging := n.Share*(read+pass*spans)/granted, n.Share*pass*spans*merge/granted
		ofWorker := (worker+n.Share*m.waited.value())/abreast + merging/cores + delay
		return max(ofWorker, (max(m.intake.value(), 0)+worker+merging)/cores) / usable
	}
	own := rate * n.Share // items a second
	prior := min(priorSpans, max(own*spans*priorTime.Seconds(), leastPrior))
	whole, merge := m.whole.from(priorWhole*min(n.Share/priorShare, 1)*read/spans, prior), mergePart(m.merge, wholeMerge)
	counted, mergeCounted := m.counted.from(priorCounted*whole, prior), mergePart(m.mergeCounted, countedMerge)
	r.Whole = cost(whole, merge, r.Whole)
	r.Counted = min(cost(counted, mergeCounted, r.Counted), r.Whole)
	r.Parts = Parts{
		Intake: rate * m.intake.value(), Read: own * read, Waited: own * m.waited.value(), Granted: granted,
		Fit: own * spans * whole, Merge: own * spans * whole * merge, Count: own * spans * counted, MergeCounted: own * spans * counted * mergeCounted,
	}
	return r
}

// owe adds some log positions to the node's excess, and reports whether that is an overload. A backlog would show it
// only a minute later: a flood is quick to read, and is fitted and merged long after.
func (m *Meter) owe(n Node, r Report, fresh []*position.Position, behind bool) bool {
	over := func(excess *float64, items, cost float64, c *position.Position, most time.Duration) {
		if *excess += items; cost > 0 {
			*excess = min(*excess-time.Duration(c.Time-c.Since).Seconds()/cost, 1.25*most.Seconds()/cost)
		}
		if cost == 0 || *excess < 0 {
			*excess = 0
		}
	}
	for _, c := range fresh {
		if time.Duration(c.Time-c.Since) > lateBy {
			m.wasDown = c.Time
		}
		over(&m.excess, Items(c)*r.cost(c)/max(r.Whole, math.SmallestNonzeroFloat32), r.Whole, c, mostExcess)
		over(&m.crowding, Items(c)*c.WholeShare(), r.Memory, c, n.Window/burstPart)
	}
	if !behind && r.Whole > 0 {
		m.excess = min(m.excess, owed.Seconds()/r.Whole)
	}
	excess, crowding := seconds(m.excess*r.Whole), seconds(m.crowding*r.Memory)
	overloaded := excess >= mostExcess || crowding >= n.Window/burstPart
	if max(excess, crowding) <= min(onset, n.Window/burstPart/2) {
		m.latenessSince, m.refusing = ratio{}, false
	}
	if !m.refusing { // from then on, the region itself makes them late
		m.latenessSince.add(n.Lateness.Seconds(), 1, 0, remember)
		resumed := m.wasDown != 0 && time.Duration(n.Snap.Last().Time-m.wasDown) < lingers
		m.late, m.refusing = resumed || seconds(m.latenessSince.value()) > seconds(m.lateness.value())+lateBy, overloaded
	}
	return overloaded
}

// Delay returns the least time that a worker takes for a log position, if it is allowed to read so many bytes a second.
func Delay(c *position.Position, rate int64) time.Duration {
	return seconds(float64(c.Bytes()) * Report{Whole: 1, Counted: rehearsedCounting}.cost(c) / float64(rate))
}
