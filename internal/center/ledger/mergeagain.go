package ledger

import (
	"context"
	"log/slog"
	"slices"

	"tracefold/internal/base/clock"
)

// After a restore or a recovery, a merged file without a name may be all that is left of some windows. It cannot be
// taken apart, so it counts in the place of all records of its windows.

// forgottenMerge returns the records and the second models in whose place a merged record's label should count, or nil.
// Some of those windows must be lost, and all that counts for the others must be in its file.
func (r *Region) forgottenMerge(lab label) []*Record {
	from, to := lab.Entry.Start, lab.Entry.End()
	if lab.Kind != mergedKind || !to.Before(r.Next) || r.Record(from) == nil || from.Before(r.Horizon.Folded) || len(overlapping(r.lost, from, to)) == 0 {
		return nil
	}
	seconds := slices.DeleteFunc(slices.Clone(r.seconds), func(rec *Record) bool { return !rec.Start.Before(to) || !rec.End.After(from) })
	all := slices.Concat(overlapping(r.Records, from, to), seconds)
	if len(all) < 2 || slices.ContainsFunc(all, func(rec *Record) bool {
		return !rec.gap() && (rec.Trimmed || rec.Start.Before(from) || !lab.Record.isOf(rec.Hash, rec.End.Add(-1)))
	}) {
		return nil
	}
	return all
}

// gap reports whether the record is of windows of which the ledger has seen no entry.
func (r *Record) gap() bool { return r.Hash == "" }

// mergeAgain puts a stored merged record in the place of its forgottenMerge, if r is still the latest.
func (l *Ledger) mergeAgain(ctx context.Context, r *Region, w *orphanFiles) error {
	all, a, h := r.forgottenMerge(w.label), w.reviveMerged(), r.Horizon
	slog.Warn("merged sums turned up for windows whose own files are gone", "region", r.Name, "from", a.Start, "to", a.End())
	rec, run, reach := a.record, slices.DeleteFunc(slices.Clone(all), (*Record).second), *a.record
	if reach.Joins != nil {
		reach.Oldest = clock.Earlier(reach.Oldest, reach.Joins.Oldest)
	}
	if len(all) > len(run) || slices.ContainsFunc(run, (*Record).gap) {
		kept, _ := r.notesOf(run) // they may speak of a longer gap
		a.Notes = slices.Concat(a.Notes, kept)
		if rec.Joins != nil && slices.ContainsFunc(all, (*Record).HasEnds) { // a later record may have joined some of these calls again
			a.Notes, rec.Joins = slices.Concat(a.Notes, lostJoins(rec.Joins)), nil
		}
	}
	first, last := *run[0], *run[len(run)-1]
	if first.gap() {
		run[0] = &Record{name: timeName(rec.Start)}
	}
	c := r.replacing(run, a, a.Notes)
	first.End, last.Start = rec.Start, rec.End
	for _, left := range []*Record{&first, &last} { // of a gap
		if left.Start.Before(left.End) {
			c.put(kindWindow, timeName(left.Start), left)
		}
	}
	for _, second := range all[len(run):] {
		c.replace(kindConflict, second, nil)
	}
	r.dropBlocks(c, &reach, false)
	h.Models = clock.Later(h.Models, rec.due())
	h.Repairs++
	_, err := l.edit(ctx, r, c, h, r.sameHead())
	return err
}

// replacing returns the transaction that puts an arrival's record, with some notes, in the place of a run.
func (r *Region) replacing(run []*Record, a *arrival, all notes) *change {
	c, rec := &change{r.Name, slices.Clone(a.files)}, a.record
	c.replace(kindWindow, run[0], rec)
	for _, old := range run[1:] {
		c.replace(kindWindow, old, nil)
	}
	_, names := r.notesOf(run)
	if len(all) > 0 {
		c.put(kindNotes, rec.Hash, all)
		names = slices.DeleteFunc(names, func(name string) bool { return name == rec.Hash })
	}
	for _, name := range names {
		c.delete(kindNotes, name)
	}
	return c
}
