package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
)

// stepRecord is what a block keeps of the records of one step, so that windows can be listed without reading a file.
type stepRecord struct {
	start     time.Time
	spans     uint64
	coarsened bool
	// The rest is zero if no window of the step has a model of its own.
	linkBytes int64
	epoch     int
	length    time.Duration // of its last window
	appliedAt time.Time     // likewise
	hash      uint32        // a checksum of that window's Hash
}

func (s *stepRecord) add(other stepRecord) {
	s.spans, s.linkBytes, s.coarsened = s.spans+other.spans, s.linkBytes+other.linkBytes, s.coarsened || other.coarsened
	if other.length > 0 && !other.appliedAt.Before(s.appliedAt) {
		s.epoch, s.length, s.appliedAt, s.hash = other.epoch, other.length, other.appliedAt, other.hash
	}
}

// packSteps returns the Steps of a block that starts at a time.
func packSteps(last time.Time, steps []stepRecord) (b []byte) {
	for _, s := range steps {
		spans := s.spans << 1
		if s.coarsened {
			spans++
		}
		b, last = binary.AppendUvarint(b, uint64(s.start.Sub(last).Milliseconds())), s.start
		if b = binary.AppendUvarint(binary.AppendUvarint(b, spans), uint64(s.length.Milliseconds())); s.length > 0 {
			b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.linkBytes)), uint64(s.epoch))
			b = binary.LittleEndian.AppendUint32(binary.AppendVarint(b, int64(s.appliedAt.Sub(s.start))), s.hash)
		}
	}
	return b
}

// steps yields the block's steps that have any window or span.
func (b *Block) steps(yield func(stepRecord) bool) {
	last := b.Start
	for in := codec.NewReader(b.Steps); in.Len() > 0 && in.Err() == nil; {
		last = last.Add(time.Duration(in.Uvarint()) * time.Millisecond)
		spans := in.Uvarint()
		s := stepRecord{start: last, spans: spans >> 1, coarsened: spans&1 != 0, length: time.Duration(in.Uvarint()) * time.Millisecond}
		if s.length > 0 {
			s.linkBytes, s.epoch, s.appliedAt, s.hash = int64(in.Uvarint()), int(in.Uvarint()), last.Add(time.Duration(in.Varint())), in.Uint32()
		}
		if !yield(s) {
			return
		}
	}
}

// stepRecords adds up, by step and in order, what some covers of a range say of its windows and what the records add to that.
func (r *Region) stepRecords(covers []cover, from, to time.Time, step time.Duration) []stepRecord {
	var all []stepRecord
	for _, c := range covers {
		for s := range c.steps {
			if !s.start.Before(c.from) && s.start.Before(c.to) {
				all = append(all, s)
			}
		}
	}
	for _, p := range r.around(covers, from, to, time.Time{})[len(covers):] {
		for share := range p.Record.Shares(from, to) {
			if p.Keep(share.Window) {
				all = append(all, stepRecord{start: share.Window, spans: share.Spans, coarsened: share.Coarsened})
			}
		}
	}
	for _, rec := range overlapping(r.Records, from, to) {
		add := func(m *member) bool {
			if !m.Start.Before(from) && m.Start.Before(to) && coverAt(covers, m.Start) == nil {
				all = append(all, stepRecord{start: m.Start, linkBytes: m.LinkBytes, epoch: rec.Epoch, length: m.Length, appliedAt: m.AppliedAt, hash: m.hash})
			}
			return true
		}
		if rec.Merged != nil {
			rec.members(add)
		} else if rec.Lost == "" && !rec.Trimmed {
			add(&member{*rec, shortHash(rec.Hash)})
		}
	}
	slices.SortFunc(all, func(a, b stepRecord) int { return a.start.Compare(b.start) })
	merged := all[:0]
	for _, s := range all {
		if s.start = Floor(s.start, step); len(merged) > 0 && merged[len(merged)-1].start.Equal(s.start) {
			merged[len(merged)-1].add(s)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// foldedSteps is stepRecords for the part of an aligned range whose records are gone, with its finest steps.
func (r *Region) foldedSteps(from, to time.Time) []stepRecord {
	if to = clock.Earlier(to, r.Horizon.Folded); !from.Before(to) {
		return nil
	}
	return r.stepRecords(planner{Region: r, step: 1}.plan(from, to), from, to, 1)
}

// foldedCoarsened reports whether a block says that a model gave something up in such a part.
func (r *Region) foldedCoarsened(from, to time.Time) bool {
	for _, c := range (planner{Region: r}).plan(from, clock.Earlier(to, r.Horizon.Folded)) {
		for s := range c.steps {
			if s.coarsened && !s.start.Before(c.from) && s.start.Before(c.to) {
				return true
			}
		}
	}
	return false
}

// foldedStep returns what a block keeps of the folded window that holds t. Its length is zero if only longer steps are kept, or the window has no model.
func (r *Region) foldedStep(t time.Time) stepRecord {
	for _, b := range r.blocks.overlapping(false, 0, t.Add(-r.windowLengthAt(t)), clock.Earlier(t.Add(1), r.Horizon.Folded)) {
		for s := range b.steps {
			if !s.start.After(t) && s.start.Add(s.length).After(t) {
				return s
			}
		}
	}
	return stepRecord{}
}

// foldedWindow fills in the bounds and the state of the window, or the coarse step, that holds w.Start.
func (r *Region) foldedWindow(w *Window) {
	length, lost, run := r.lengthAt(w.Start), recordAt(r.lost, w.Start), cmp.Or(r.runAt(w.Start), new(Record))
	w.End = Floor(w.Start, length).Add(length)
	if r.stepAt(w.Start) > 0 {
		w.Start, w.End = Floor(w.Start, length), Ceil(w.End, r.lengthAt(w.End)) // its last window may end after it
	} else if run.Lost != "" {
		w.End = clock.Earlier(w.End, run.End)
	}
	if w.Epoch = run.Epoch; lost != nil && len(without([]*Record{{Start: w.Start, End: w.End}}, overlapping(r.lost, w.Start, w.End))) == 0 {
		w.State, w.Reason = Lost, lost.Lost
		return
	}
	w.State, w.SumsOnly, w.AppliedAt, w.ModelVersion = Applied, true, new(w.End), run.ModelVersion
	for _, second := range slices.Concat(r.seconds, r.foldedSeconds) {
		if run.Lost != "" && second.Start.Before(w.End) && second.End.After(w.Start) { // it turned up after all
			*w.AppliedAt = second.AppliedAt
		}
	}
}

// describeFolded fills in what blocks, and the marks that were written down, say of the folded windows in a list.
func (r *Region) describeFolded(list []Window) {
	from, to := list[0].Start, clock.Earlier(list[len(list)-1].End, r.Horizon.Folded)
	each := func(start, end time.Time, fn func(w *Window)) {
		for i := sort.Search(len(list), func(i int) bool { return list[i].End.After(start) }); i < len(list) && list[i].Start.Before(end); i++ {
			if list[i].State == Applied || list[i].State == Lost && r.Shows(list[i].Start) {
				fn(&list[i])
			}
		}
	}
	for _, s := range r.foldedSteps(from, to) {
		each(s.start, s.start.Add(1), func(w *Window) {
			if w.Spans, w.Coarsened = w.Spans+s.spans, w.Coarsened || s.coarsened; s.length > 0 && w.State == Applied {
				w.ModelBytes, w.Epoch, *w.AppliedAt = s.linkBytes, s.epoch, s.appliedAt
			}
		})
	}
	for _, run := range r.pastRuns(pastBadWindows, from, to) {
		if service := run.Reason.Detail; service != "" {
			each(run.Start, run.End, func(w *Window) { w.nameBadClocks(service) })
		}
	}
	for _, gap := range r.Gaps(from, to, false) { // a coarse step may be lost in part
		if reason := "some of its windows are lost: " + gap.Reason.String(); gap.State == Lost {
			each(gap.Start, gap.End, func(w *Window) {
				if w.State == Applied {
					w.Incomplete = slices.Compact(append(w.Incomplete, reason))
				}
			})
		}
	}
}
