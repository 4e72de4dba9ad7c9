package shard

import (
	"log/slog"
	"slices"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/edge/position"
	"tracefold/internal/link/coverage"
	"tracefold/internal/span/record"
)

// A replay reads cuts of which earlier commits have counted a part. So a shard tells each commit exactly what
// the window took from the log, and a replay leaves that out. See position.Consumed.

const (
	// mostChoiceBytes is the room in one commit for the choices of all tenures, and spareChoiceBytes what each may take beyond its share.
	mostChoiceBytes  = 768 << 10
	spareChoiceBytes = 1 << 10
)

// unread is a stretch that a worker left out of a log cut.
type unread struct {
	position.ByteRange
	seq uint64
}

// choiceRoom returns how many bytes the tenure's choice may take.
func (w *worker) choiceRoom() int {
	return int(mostChoiceBytes*w.assignment.Share()) + spareChoiceBytes
}

// consumedBy returns the tenure's part of the open window's record.
func (w *worker) consumedBy(choice position.Choice) position.ConsumedBy {
	by := position.ConsumedBy{Partitions: w.assignment.Partitions, Choice: choice, Vague: w.vague}
	for _, u := range w.unread {
		by.Unread = append(by.Unread, u.ByteRange)
	}
	return by
}

// leftOut notes that the worker has not dealt with a stretch of the cut that it is reading, or of an earlier one.
func (w *worker) leftOut(s position.ByteRange) {
	for i := range w.unread {
		if u := &w.unread[i]; u.Segment == s.Segment && u.From <= s.To && s.From <= u.To {
			u.From, u.To, u.seq = min(u.From, s.From), max(u.To, s.To), w.next
			return
		}
	}
	w.unread = append(w.unread, unread{s, w.next})
}

// madeUp notes that the worker has read a stretch after all.
func (w *worker) madeUp(s position.ByteRange) {
	var rest []unread
	for _, u := range w.unread {
		for _, r := range position.Covered([]position.ByteRange{u.ByteRange}).Without(position.Covered([]position.ByteRange{s})) {
			rest = append(rest, unread{position.ByteRange{Segment: u.Segment, From: r.From, To: r.To}, u.seq})
		}
	}
	w.unread = rest
}

// noteTook notes that the open window has dealt with something of a stretch, which is nil for records that were set aside.
func (a *assembler) noteTook(s *stretch, verdicts ...dedup.Verdict) {
	end := a.schedule.End(a.window)
	if s == nil || s.countedBy == end {
		return
	}
	r := position.ByteRange{Segment: s.Segment, From: s.From, To: s.to}
	if s.tookBy != end {
		s.tookBy, a.took = end, append(a.took, r)
	}
	if slices.Contains(verdicts, dedup.New) {
		s.countedBy, a.counted = end, append(a.counted, r)
	}
}

// takeTook returns the open window's Result.Took, and begins the next. What the window leaves in the segments is read again
// by every window until there is room, so it is listed only where it had something new.
func (a *assembler) takeTook(left []position.ByteRange) coverage.Ranges {
	took := coverage.Union(position.Covered(a.took).Without(position.Covered(left)), position.Covered(a.counted))
	a.took, a.counted = nil, nil
	return took
}

// dropsResend reports whether a run or a profile that is being read is of a request that an earlier window has counted.
func (a *assembler) dropsResend(hash uint64) bool {
	resent := a.resends.has(hash)
	if resent {
		a.noteTook(a.stretch)
	}
	return resent
}

// labels collects those of runs and profiles for a position.Choice.
type labels struct {
	traces [2][]uint64 // by position.SideOf
	own    []uint64
}

func (s *labels) add(l record.Label, windowEnd int64) {
	traces := &s.traces[position.SideOf(l.End, windowEnd)]
	if n := len(*traces); n == 0 || (*traces)[n-1] != l.Trace {
		*traces = append(*traces, l.Trace)
	}
	s.own = append(s.own, l.Own)
}

// has needs s.own to be sorted.
func (s *labels) has(l record.Label) bool {
	_, found := slices.BinarySearch(s.own, l.Own)
	return found
}

func (p *heldProfile) label() record.Label { return record.ProfileLabel(p.identity, p.sent) }

// eachLabel passes on the label of each run of a trace.
func (p *pending) eachLabel(t *loadedTrace, fn func(record.Label)) {
	for rest := t.runs; len(rest) > 0; {
		var data []byte
		_, data, rest = p.nextRun(rest)
		fn(record.RunLabel(p.traces[t.slot].id, data))
	}
}

// noteTaken is told of each trace that the open window takes.
func (a *assembler) noteTaken(t *loadedTrace) {
	if end := a.schedule.End(a.window); a.pending.traces[t.slot].last >= end {
		a.pending.eachLabel(t, func(l record.Label) { a.taken.add(l, end) })
	}
}

// noteTakenProfile is likewise for profiles.
func (a *assembler) noteTakenProfile(p heldProfile) {
	if end := a.schedule.End(a.window); a.now >= end {
		a.taken.add(p.label(), end)
	}
}

// takeChoice returns which of the data that arrived after the open window's end went into that window, and which is still
// pending. Call it after finish, and before the window's fingerprints are sealed.
//
// A restored region may have only the choice to go by, so it is always exact. Where no choice of room bytes can say what the
// window took, the window takes more. Like shed, that keeps the counts exact and may cut a tree.
func (a *assembler) takeChoice(room int) position.Choice {
	c, ties := a.choice()
	if len(ties.slots)+len(ties.profiles) > 0 {
		a.pass(ties.slots, false)
		a.passProfiles(func(p heldProfile) bool { return ties.profiles[p.label().Own] })
		c, _ = a.choice()
	}
	if size := c.Bytes(); size > room {
		slog.Warn("A window takes all the spans of its grace period, as a list of those that it left would be too large", "bytes", size)
		for _, q := range slices.Concat(a.early, a.active) {
			a.pass(a.waiting(q), false)
		}
		a.passProfiles(func(heldProfile) bool { return true })
		c, _ = a.choice()
	}
	a.taken = labels{}
	return c
}

// ties is the pending data that has the label of something that the open window took, as the second copy of a resent run does.
// A choice cannot tell the two apart. Nor may the second pass for taken, since it can have other spans too.
type ties struct {
	slots    []int32
	profiles map[uint64]bool // by Label.Own
}

// choice returns the open window's as things stand. It is exact unless there are ties.
func (a *assembler) choice() (c position.Choice, tied ties) {
	end, taken, p := a.schedule.End(a.window), &a.taken, a.pending
	if len(taken.own) == 0 {
		return c, tied
	}
	slices.Sort(taken.own)
	var left labels
	tied.profiles = map[uint64]bool{}
	for _, held := range a.profiles {
		l := held.label()
		if left.add(l, end); taken.has(l) {
			tied.profiles[l.Own] = true
		}
	}
	eachSide := func(fn func(slot, side int, trace uint64)) {
		for slot := range p.traces {
			if t := &p.traces[slot]; t.last != 0 {
				trace := record.TraceLabel(t.id)
				if fn(slot, 1, trace); t.firstEnd < end || t.badClock {
					fn(slot, 0, trace)
				}
			}
		}
	}
	eachSide(func(_, side int, trace uint64) { left.traces[side] = append(left.traces[side], trace) })
	for side := range c.Left {
		c.Left[side] = dedup.NewCascade(left.traces[side], slices.Clone(taken.traces[side]))
	}
	var divided []int32 // the window has some of their runs
	eachSide(func(slot, side int, trace uint64) {
		if !c.Left[side].Has(trace) {
			divided = append(divided, int32(slot))
		}
	})
	for len(divided) > 0 {
		var loaded []loadedTrace
		loaded, divided = p.load(divided)
		for i := range loaded {
			p.eachLabel(&loaded[i], func(l record.Label) {
				if left.own = append(left.own, l.Own); taken.has(l) {
					tied.slots = append(tied.slots, loaded[i].slot)
				}
			})
		}
	}
	slices.Sort(tied.slots)
	c.Taken, tied.slots = dedup.NewCascade(slices.Clone(taken.own), left.own), slices.Compact(tied.slots)
	return c, tied
}

// consumedOf returns the records that say what commits have taken of some ranges, with the Progress of release 1672ed94 if the region took one over.
func (w *worker) consumedOf(ranges []position.Range) []*position.Consumed {
	if w.former == nil {
		return w.consumed
	}
	before := &position.Consumed{Tenures: []position.ConsumedBy{{Partitions: record.AllPartitions()}}}
	for _, r := range ranges {
		if offset, _ := w.former.Segments.Committed(r.Segment); offset > r.From {
			before.Whole = append(before.Whole, position.ByteRange{Segment: r.Segment, To: offset})
		}
	}
	return append(slices.Clip(w.consumed), before)
}

// divide splits ranges at the bounds that the records name, so that each record treats each resulting range in one way.
func divide(ranges []position.Range, records []*position.Consumed) (pieces []position.Range) {
	for _, r := range ranges {
		borders := []int64{r.To}
		for _, c := range records {
			borders = c.AppendBorders(borders, r.Stretch())
		}
		slices.Sort(borders)
		for _, r.To = range slices.Compact(borders) {
			pieces = append(pieces, r)
			r.From = r.To
		}
	}
	return pieces
}
