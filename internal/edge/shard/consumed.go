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
// the window took from the log, and a replay leaves that out. See cut.Consumed.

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

// consumedBy returns the tenure's part of the open window's record, once the assembler has finished that window.
func (w *worker) consumedBy() position.ConsumedBy {
	choice, vague := w.assembler.takeChoice()
	by := position.ConsumedBy{Partitions: w.assignment.Partitions, Choice: choice, Vague: w.vague || vague}
	if size := by.Choice.Bytes(); size > int(mostChoiceBytes*w.assignment.Share())+spareChoiceBytes {
		slog.Warn("Only the fingerprints will say which spans of the grace period a window took", "tenure", w.assignment.ID, "bytes", size)
		by.Choice, by.Vague = position.Choice{}, true
	}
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

// labels collects those of runs and profiles for a cut.Choice.
type labels struct {
	traces [2][]uint64 // by cut.SideOf
	own    []uint64
}

func (s *labels) add(l record.Label, windowEnd int64) {
	traces := &s.traces[position.SideOf(l.End, windowEnd)]
	if n := len(*traces); n == 0 || (*traces)[n-1] != l.Trace {
		*traces = append(*traces, l.Trace)
	}
	s.own = append(s.own, l.Own)
}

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
		a.taken.add(record.ProfileLabel(p.identity, p.sent), end)
	}
}

// takeChoice returns which of the data that arrived after the open window's end went into that window, and which is still
// pending. Call it after finish.
//
// A run that was sent twice has one label for both copies. If the window took one and the other is pending, the choice has
// neither. It then says less than the window took, and is vague.
func (a *assembler) takeChoice() (c position.Choice, vague bool) {
	end, taken, p := a.schedule.End(a.window), a.taken, a.pending
	if a.taken = (labels{}); len(taken.own) == 0 {
		return c, false
	}
	var left labels
	for _, held := range a.profiles {
		left.add(record.ProfileLabel(held.identity, held.sent), end)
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
		c.Left[side] = dedup.NewCascade(left.traces[side], taken.traces[side])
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
			p.eachLabel(&loaded[i], func(l record.Label) { left.own = append(left.own, l.Own) })
		}
	}
	slices.Sort(left.own)
	vague = slices.ContainsFunc(taken.own, func(own uint64) bool { _, both := slices.BinarySearch(left.own, own); return both })
	c.Taken = dedup.NewCascade(taken.own, left.own)
	return c, vague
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
