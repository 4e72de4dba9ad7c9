package shard

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/pace"
	"tracefold/internal/edge/position"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const (
	maxAhead  = int64(span.MaxEarly)
	maxBehind = int64(span.MaxLate)
	// anyTime stands for a span's end where every legacy fingerprint file must be searched.
	anyTime = math.MinInt64

	// maxTraceBytes of runs, about 250,000 ordinary spans, are fitted as one piece.
	maxTraceBytes = 8 << 20
)

// sink takes what an assembler has found to be new, for the open window's model.
type sink interface {
	// Each has the data only counted if it is told so.
	traces(b *span.Batch, counted bool)
	profile(body []byte, end int64, labels stacks.VersionLabels, counted bool)
	// badClock names the service of a profile that counts at its arrival, though it states another time. Spans carry a flag for that.
	badClock(service string)
}

// assembler gathers spans into traces, removes duplicates, and decides which
// window's model takes each. It uses no clock but the times of cuts.
//
// Once a window is sealed, all that arrived before its end has been passed on.
// Recovery depends on this: it replays only the later cuts.
type assembler struct {
	schedule position.Schedule
	budget   int // bytes of pending data; past it, data is passed on early
	index    *dedup.Index
	out      sink

	window   int64    // the open one
	interval          // of what is being read
	stretch  *stretch // likewise; nil for a file of records that were set aside
	resends  *resends // likewise

	accepting time.Duration // at now

	pending *pending
	batch   *span.Batch // what is being passed on
	// Each pending trace is in one of these queues, under the time of its last
	// span. Entries under any other time are stale.
	active   []arrivals // not yet idle
	orphaned []arrivals // idle, but a parent may still come
	early    []arrivals // idle, but for a later window

	profiles     []heldProfile
	profileBytes int

	deferred deferred         // what the index could not judge
	writers  position.Writers // of the open window
	resuming position.Writers // of the file of records set aside that is being read
	replayed position.Replayed
	noted    []origin // by source: the last one that writers has

	took    []position.ByteRange // the stretches of which the open window has dealt with anything
	counted []position.ByteRange // those of which it has counted anything
	dropped bool                 // it has dropped a duplicate
	taken   labels               // what the open window has taken since its end

	remembrance
	passing
	tier
	arrived, duplicates int // spans, since the worker last took these counts
}

// interval is when some data was acknowledged: after since, and by the log position at now.
type interval struct{ since, now int64 }

// around narrows i to the time of arrival that a frame states, if it states one. That matters after an outage, when log
// positions are far apart.
func (i interval) around(arrived int64) interval {
	if arrived == 0 {
		return i
	}
	return interval{max(i.since, min(arrived, i.now)), min(arrived, i.now)}
}

// arrival returns the time of arrival to store with a deferred frame, or 0 if i is too long to tell. If the end of a long
// interval were used, data that had waited for over a day would seem to have a bad clock.
func (i interval) arrival() int64 {
	if i.now-i.since > maxAhead {
		return 0
	}
	return i.now
}

// arrivals lists the traces that got spans at one time.
type arrivals struct {
	time  int64
	slots []int32
	// sifted is the rank below which its traces have been passed on for lack of memory.
	sifted int
}

type heldProfile struct {
	identity  uint64
	former    []uint64
	route     uint64
	labels    stacks.VersionLabels
	end, sent int64 // as it counts, and as it came
	since     int64 // the earliest that it can have been acknowledged
	arrived   int64
	stamp     int64 // see origin
	stretch   *stretch
	resends   *resends
	body      []byte
}

// badClock reports whether an end time is impossible. It compares with the time of arrival, and not with the present, so
// data that has waited for days still counts in its own window.
func (i interval) badClock(end int64) bool { return end > i.now+maxAhead || end < i.since-maxBehind }

// forLater reports whether data belongs after the open window, given its end
// and the earliest time at which it can have arrived.
func (a *assembler) forLater(arrival, end int64) bool {
	return arrival >= a.schedule.Deadline(a.window) || min(arrival, end) >= a.schedule.End(a.window)
}

// begin starts a log position.
func (a *assembler) begin(c *position.Position) {
	a.now, a.accepting, a.countedOnly = c.Time, c.Accepting, c.CountedOnly
	a.active = append(a.active, arrivals{time: c.Time})
}

// read adds all that a slice holds.
func (a *assembler) read(d *record.Decoder, slice []byte) error {
	d.OnDigest = a.addDigest
	return a.decode(d, slice, a.addProfile)
}

// decode adds a slice's spans, and gives its profiles to onProfile.
func (a *assembler) decode(d *record.Decoder, slice []byte, onProfile func(heldProfile)) error {
	return d.Runs(slice, func(dict *record.Dict, runs []record.Run) {
		if a.resends.mustAsk() {
			runs = slices.DeleteFunc(runs, func(r record.Run) bool { return a.dropsResend(runHash(r.Trace, r.Data)) })
		}
		a.addRuns(origin{dict, a.around(d.Arrived()), a.stretch, a.resends, d.Arrived()}, runs)
	}, func(identity uint64, end int64, body []byte) {
		if a.resends.mustAsk() && a.dropsResend(profileHash(identity, end, body)) {
			return
		}
		p, came := heldProfile{identity: identity, former: d.Former(), route: d.Route(), labels: stacks.VersionLabels(d.VersionLabels()), end: end, sent: end, since: a.since, stamp: d.Arrived(), stretch: a.stretch, resends: a.resends, body: body}, a.around(d.Arrived())
		if p.arrived = came.arrival(); came.badClock(end) { // or no time at all
			p.end = came.now
		}
		a.did.Spans += pace.ProfileSpans
		onProfile(p)
	})
}

func (a *assembler) addRuns(from origin, runs []record.Run) {
	q := &a.active[len(a.active)-1]
	hashes := a.pending.warm(runs)
	for i := range runs {
		run := &runs[i]
		a.arrived += run.Spans()
		end, bad := run.Earliest, from.badClock(run.Earliest)
		if bad {
			end = from.now
		}
		slot := a.pending.slot(run.Trace, hashes[i])
		t := &a.pending.traces[slot]
		if t.last == 0 {
			t.first, t.firstEnd = a.since, end
		}
		if t.last != a.now {
			t.last, q.slots = a.now, append(q.slots, slot)
		}
		t.first, t.firstEnd, t.badClock = min(t.first, a.since), min(t.firstEnd, end), t.badClock || bad
		if a.pending.add(t, from, run.Data); t.runs.size > maxTraceBytes {
			a.pass([]int32{slot}, false)
		}
	}
}

func (a *assembler) addProfile(p heldProfile) {
	if a.forLater(p.since, p.end) && a.profileBytes < a.budget/2 {
		p.body = slices.Clone(p.body)
		a.profiles = append(a.profiles, p)
		a.profileBytes += len(p.body)
		return
	}
	a.passProfile(p)
}

func (a *assembler) passProfile(p heldProfile) {
	a.noteTakenProfile(p)
	verdict := dedup.Unknown
	if !a.postpones(p.stretch, p.end) {
		if verdict = a.judge(p); verdict == dedup.Unknown && p.resends.has(profileHash(p.identity, p.sent, p.body)) {
			verdict = dedup.Duplicate
		}
	}
	a.noteTook(p.stretch, verdict)
	switch verdict {
	case dedup.New:
		a.writers.Add(a.writersOf(p.stretch, p.since, p.stamp))
		if bad := p.end != p.sent; bad || a.forgotten.WasEarly(p.sent) {
			service, _ := stacks.ServiceOf(p.body) // the sink reports a failure
			a.noteClock(xxh3.HashString(service), p.sent, p.end, bad)
			if bad && p.sent != 0 {
				a.out.badClock(service)
			}
		}
		counted := int(p.identity%record.Ranks) < a.countedOnly || stacks.HasOnlyTotals(p.body)
		a.timed(counted, func() int { a.out.profile(p.body, p.end, p.labels, counted); return pace.ProfileSpans })
	case dedup.Unknown:
		service, err := stacks.ServiceOf(p.body)
		if err != nil { // it will never count, and the sink says so
			a.out.profile(p.body, p.end, p.labels, false)
			return
		}
		a.deferRecord(p.stretch, p.since, p.arrived, p.stamp).AddProfile(record.Profile{Service: service, Identity: p.identity, Former: p.former, Route: p.route, VersionLabels: uint8(p.labels), End: p.sent, Body: slices.Clone(p.body)})
	case dedup.Duplicate:
		a.dropped = true
	}
}

func (a *assembler) deferRecord(from *stretch, since, arrived, stamp int64) *record.Loose {
	a.deferred.writers.Add(a.writersOf(from, since, stamp))
	a.deferred.cameFrom(from)
	return a.deferred.into(a.schedule.Of(arrived), since, arrived)
}

// arrival returns a lower bound on the region's Accepting clock at the time that some data came. since is the earliest
// that it can have come.
func (a *assembler) arrival(since int64) time.Duration {
	return a.accepting - time.Duration(a.now-since)
}

// waiting returns the traces in q that are still pending, and have had no span since.
func (a *assembler) waiting(q arrivals) []int32 {
	return slices.DeleteFunc(q.slots, func(slot int32) bool { return a.pending.traces[slot].last != q.time })
}

// due splits off the traces that belong after the open window.
func (a *assembler) due(slots []int32) (now, later []int32) {
	now = slots[:0]
	for _, slot := range slots {
		if t := &a.pending.traces[slot]; a.forLater(t.first, t.firstEnd) {
			later = append(later, slot)
		} else {
			now = append(now, slot)
		}
	}
	return now, later
}

// passIdle passes on the whole traces that have had no span for half the grace.
func (a *assembler) passIdle() {
	for len(a.active) > 0 && a.now-a.active[0].time > int64(a.schedule.Grace/2) {
		a.sort(a.active[0])
		a.active = a.active[1:]
	}
}

// sort passes on idle traces, or moves them to the queue that they wait in.
func (a *assembler) sort(q arrivals) {
	now, later := a.due(a.waiting(q))
	a.early, a.orphaned = append(a.early, arrivals{time: q.time, slots: later}), append(a.orphaned, arrivals{time: q.time, slots: a.pass(now, true)})
}

// shed passes on traces, those least likely to grow first, until the rest fit
// the budget. Counts stay exact, but a tree may be cut.
func (a *assembler) shed() {
	a.shedCounted()
	for _, queue := range [][]arrivals{a.early, a.orphaned, a.active} {
		for i, q := range queue {
			if !a.overBudget() {
				return
			}
			a.pass(a.waiting(q), false)
			queue[i].slots = nil
		}
	}
}

func (a *assembler) overBudget() bool { return a.pending.bytes()+a.profileBytes > a.budget }

// finish passes on everything that belongs to the open window.
func (a *assembler) finish() {
	var due []int32
	for _, queue := range [][]arrivals{a.orphaned, a.active} {
		for i, q := range queue {
			var now []int32
			now, queue[i].slots = a.due(a.waiting(q))
			due = append(due, now...)
		}
	}
	a.pass(due, false)
	a.orphaned = nil
}

// open starts the next window, after finish.
func (a *assembler) open() {
	a.window = a.schedule.End(a.window)
	early := a.early
	a.early = nil
	for _, q := range early {
		a.sort(q)
	}
	a.passProfiles(func(p heldProfile) bool { return !a.forLater(p.since, p.end) })
}

// passProfiles passes on some of the profiles that are held.
func (a *assembler) passProfiles(due func(heldProfile) bool) {
	a.profiles = slices.DeleteFunc(a.profiles, func(p heldProfile) bool {
		if !due(p) {
			return false
		}
		a.profileBytes -= len(p.body)
		a.passProfile(p)
		return true
	})
}
