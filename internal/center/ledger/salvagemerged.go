package ledger

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
)

// The files of a merged record replaced those of its windows, so their labels have all that a salvage needs of those.

const (
	mergedKind      = "merged"
	mergedJoinsKind = "mergedjoins"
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
	h.resume(then, rec)
	h.Salvaged = Period{a.merged.Owed, rec.End}
}

// replaced reports whether blocks have, or one merged record has, all the windows of a label.
func (r *Region) replaced(lab label) bool {
	e := &lab.Entry
	if !e.End().After(r.Horizon.Saved) && len(overlapping(r.lost, e.Start, e.End())) == 0 {
		return true
	}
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
