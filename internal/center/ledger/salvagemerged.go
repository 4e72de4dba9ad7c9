package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
)

// The files of a merged record replace those of its windows, so a salvage must find in their labels all that those told.

const (
	mergedKind      = "merged"
	mergedJoinsKind = "mergedjoins"
	// maxLostBefore bounds mergedState.Lost.
	maxLostBefore = 64
)

// mergedState is what the ledger knew of a region when it merged some records.
type mergedState struct {
	At   time.Time
	Head Head      // without Writers
	Lost []*Record `json:",omitempty"` // the records just before it, which have no files
	// Owed is the first window to which the Joins of later records added. Those have no labels.
	Owed time.Time
}

func (lab *label) ofMerged() bool { return lab.Kind == mergedKind || lab.Kind == mergedJoinsKind }

// mergedLabel returns the label for a file of rec, which replaces a run. Its entry spans all the windows.
func (r *Region) mergedLabel(kind string, run []*Record, rec *Record) label {
	lab := label{Region: r.Name, Entry: spool.Entry{Start: rec.Start, Length: rec.End.Sub(rec.Start)}, Record: Record{Start: rec.Start, Hash: rec.Hash}}
	if kind != mergedKind {
		return lab
	}
	state := &mergedState{At: r.now(), Head: r.Head, Owed: rec.End}
	state.Head.Writers, state.Head.Lacking = nil, new(r.lacking())
	for _, old := range slices.Backward(r.Records[:firstAfter(r.Records, rec.Start)]) {
		if old.Lost == "" || len(state.Lost) == maxLostBefore {
			lab.Entry.Prev = old.Hash
			break
		}
		bare := Record{Start: old.Start, End: old.End, Length: old.Length, Epoch: old.Epoch, Hash: old.Hash, Lost: old.Lost, AppliedAt: old.AppliedAt, Resumed: old.Resumed}
		state.Lost = slices.Insert(state.Lost, 0, &bare)
	}
	for _, joins := range allJoins(r.Records[firstAfter(r.Records, rec.End):]) {
		if r.Record(joins.Start).Merged == nil {
			state.Owed = clock.Earlier(state.Owed, joins.Oldest)
		}
	}
	lab.Entry.Oldest, lab.Entry.Newest, lab.Entry.Lacks = rec.Oldest, rec.Newest, r.dropped.Keys()
	lab.Entry.Notes, _ = r.notesOf(slices.Concat(state.Lost, run))
	lab.Confirmed, lab.Record, lab.State = rec.End, *rec, state
	return lab
}

// withoutMerged leaves out the remains that a later merge has replaced, and the merged records that begin before a time.
func withoutMerged(all []*orphanFiles, from time.Time) []*orphanFiles {
	merged := slices.DeleteFunc(slices.Clone(all), func(w *orphanFiles) bool { return w.State == nil || w.Entry.Start.Before(from) })
	slices.SortFunc(merged, func(a, b *orphanFiles) int {
		return cmp.Or(b.State.At.Compare(a.State.At), cmp.Compare(b.Entry.Length, a.Entry.Length))
	})
	var chosen []*Record
	for _, w := range merged {
		if len(overlapping(chosen, w.Entry.Start, w.Entry.End())) == 0 {
			chosen = slices.Insert(chosen, firstAfter(chosen, w.Entry.Start), &w.Record)
		}
	}
	return slices.DeleteFunc(all, func(w *orphanFiles) bool {
		by := overlapping(chosen, w.Entry.Start, w.Entry.End())
		return len(by) > 0 && by[0] != &w.Record
	})
}

// reviveMerged names the files of a merged record again.
func (w *orphanFiles) reviveMerged() *arrival {
	rec := w.Record
	a := &arrival{SentWindow: link.SentWindow{Entry: w.Entry}, record: &rec, files: []coord.Op{w.sums.Op()}, merged: w.State}
	rec.Sums = w.File
	if rec.Sums.LabelBytes = w.sums.LabelSize; rec.Joins == nil {
		return a
	}
	if joins := w.named(mergedJoinsKind, rec.Joins.Sums.Name); joins != nil {
		a.files = append(a.files, joins.Op())
	} else {
		a.Notes, rec.Joins = slices.Concat(a.Notes, lostJoins(rec.Joins)), nil
	}
	return a
}

// bookMerged books a merged record that was salvaged. The head becomes what it was after the last of those windows, as far as that is known.
func (b *transaction) bookMerged(a *arrival) {
	rec, then, h := a.record, a.merged.Head, &b.head
	if h.Epoch == 0 {
		*h = Head{First: then.First, Next: then.First, Epoch: 1}
	}
	if len(a.Notes) > 0 {
		b.notes[rec.Hash] = a.Notes
	}
	for _, next := range append(slices.Clip(a.merged.Lost), rec) {
		if next.Start.After(h.Next) {
			h.Epoch++
			b.breakChain(&Record{Start: next.Start, End: next.Start, Length: next.Length, Hash: "gap-" + rec.Hash}, "the center was rebuilt")
		}
		if !next.Start.Before(h.Next) {
			b.put(kindWindow, timeName(next.Start), next)
			h.Next = next.End
		}
	}
	h.Length, h.Hash, h.Epoch, h.Sealer, h.Unread = rec.Length, rec.Hash, max(h.Epoch, rec.Epoch), rec.Sealer, new(time.Time)
	h.Chain, h.BadTimes, h.Lacking, h.Salvaged = then.Chain, then.BadTimes, then.Lacking, Period{a.merged.Owed, rec.End}
	h.Restarts = slices.DeleteFunc(slices.Clone(then.Restarts), rec.Start.Before)
	h.CenterRestores = slices.DeleteFunc(slices.Clone(then.CenterRestores), func(p Period) bool { return p.To.After(rec.Start) })
	if v, judged := then.Verdicts[rec.Hash]; judged {
		verdicts := map[string]Verdict{}
		maps.Copy(verdicts, h.Verdicts)
		h.Verdicts, verdicts[rec.Hash] = verdicts, v
	}
	if then.WritersFrom.Before(rec.End) {
		h.WritersFrom = then.WritersFrom
	}
	if then.Restored.Before(rec.End) {
		h.Restored = then.Restored
	}
	if len(h.Restarts) == len(then.Restarts) {
		h.Forgotten, h.ForgottenTimes = then.Forgotten, then.ForgottenTimes
	}
	all := writers{}
	maps.Copy(all, h.Writers)
	all[spool.AnyWriter] = counted{Sealer: rec.Sealer, End: rec.End, AppliedAt: rec.AppliedAt, Reach: rec.lastUse()}.joined(all[spool.AnyWriter])
	h.Writers = all
}

// replaced reports whether one merged record has all the windows of a label.
func (r *Region) replaced(lab label) bool {
	e := &lab.Entry
	return slices.ContainsFunc(slices.Concat(overlapping(r.merged, e.Start, e.End()), r.seconds), func(rec *Record) bool {
		return rec.Merged != nil && !rec.Start.After(e.Start) && !rec.End.Before(e.End())
	})
}

// allLost reports whether none of the windows of a label's entry has a model.
func (r *Region) allLost(e *spool.Entry) bool {
	next := clock.Later(e.Start, r.Horizon.Sums)
	for _, run := range overlapping(r.lost, next, e.End()) {
		if !run.Start.After(next) {
			next = run.End
		}
	}
	return !next.Before(e.End())
}
