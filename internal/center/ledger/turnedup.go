package ledger

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
	"tracefold/internal/link"
	"tracefold/internal/node/coord"
)

// Stored files can turn up after the ledger was recovered without them, in any order. Their models then count as second ones.

// lacks reports whether a nameless file of a decided window has anything that the region lacks. That is so if the
// nodes that held it were away while the ledger was recovered, or if it is of a second model that had counted.
func (r *Region) lacks(lab label) bool {
	e := &lab.Entry
	switch {
	case !e.Start.Before(r.Next) || lab.Kind != modelKind && lab.Kind != sumsKind && lab.Kind != mergedKind || r.outlives(lab) || lab.Conflict && !lab.Counts:
		return false
	case e.Start.Before(r.First):
		return true
	case lab.Kind == mergedKind:
		return r.allLost(e) || r.forgottenMerge(lab) != nil
	}
	if own := r.recordOf(lab); own != nil {
		return own.ModelLost && lab.Kind == modelKind
	}
	rec := cmp.Or(r.Record(e.Start), recordAt(r.lost, e.Start), new(Record))
	lost := rec.Lost != ""
	if lab.Conflict || lost && !r.hasSecond(e.Start) && (rec.Hash == lab.Record.Hash || len(e.Stamps) == 0 || e.Oldest.IsZero()) {
		return true
	}
	return !e.Oldest.IsZero() && (lost || r.hasEntry(e.Prev) || r.foldedStep(e.Start.Add(-1)).hash == shortHash(e.Prev) || r.Record(e.Start.Add(-1)).isOf(e.Prev, e.Start.Add(-1))) &&
		(r.comparable(&r.Head, e, lab.Coverage) || !r.repeats(e))
}

// recordOf returns the record that has a label's model, as a first or as a second one, or nil.
func (r *Region) recordOf(lab label) *Record {
	if rec := r.Record(lab.Entry.Start); rec != nil && rec.Hash == lab.Record.Hash && rec.Lost == "" {
		return rec
	}
	if i := slices.IndexFunc(r.Conflicts, withHash(lab.Record.Hash)); i >= 0 {
		return r.Conflicts[i]
	}
	return nil
}

// hasEntry reports whether the region has delivered the entry with some hash.
func (r *Region) hasEntry(hash string) bool {
	return slices.ContainsFunc(r.Records, withHash(hash)) || slices.ContainsFunc(r.Conflicts, withHash(hash))
}

func withHash(hash string) func(*Record) bool {
	return func(rec *Record) bool { return rec.Hash == hash }
}

// hasSecond reports whether a second model counts for the window that starts at a time.
func (r *Region) hasSecond(start time.Time) bool {
	return slices.ContainsFunc(slices.Concat(r.seconds, r.foldedSeconds), func(rec *Record) bool {
		return rec.Start.Equal(start) || rec.Merged != nil && rec.Start.Before(start) && rec.End.After(start)
	})
}

// salvageLate takes the nameless files that a region lacks.
func (l *Ledger) salvageLate(ctx context.Context, region string) error {
	orphans, err := l.files.Orphans(ctx, labelledPrefixes("/"+region+"-")...)
	if err != nil {
		return err
	}
	all := groupOrphanFiles(region, orphans)
	slices.SortFunc(all, func(a, b *orphanFiles) int { // a merged record goes before what is left of its windows' files
		return cmp.Or(a.Entry.Start.Compare(b.Entry.Start), cmp.Compare(b.Entry.Length, a.Entry.Length))
	})
	for _, w := range all {
		r, err := l.listing(ctx, region, w.label)
		if err != nil {
			return err
		}
		switch rec := r.recordOf(w.label); {
		case w.model != nil && rec != nil && rec.ModelLost:
			_, err = l.restoreModel(ctx, r, rec, fileOf(w.model), w.model.Op())
		case r.forgottenMerge(w.label) != nil:
			err = l.mergeAgain(ctx, r, w)
		case r.lacks(w.label):
			err = l.applySecond(ctx, r, w)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listing returns a region once it lists a label's window. If that is before its first, it gains all from the start of that chain, as lost ones.
func (l *Ledger) listing(ctx context.Context, region string, lab label) (*Region, error) {
	for {
		r, err := l.region(ctx, region)
		if err != nil || !lab.Entry.Start.Before(r.First) || !r.lacks(lab) {
			return r, err
		}
		b := &transaction{change: change{region: region}, before: r, head: r.Head, notes: map[string]notes{}}
		b.beginWith(lab)
		if _, err := l.commit(ctx, &b.change, r.sameHead()); err != nil {
			return nil, err
		}
	}
}

// beginWith books the chain of a label, and the rebuild that ended it, before the region's first window.
func (b *transaction) beginWith(lab label) {
	r, head := b.before, b.head
	if head.First = lab.Entry.First; lab.State != nil {
		head.First = lab.State.Head.First
	}
	head.First = clock.Earlier(head.First, lab.Entry.Start).UTC()
	if lab.Record.Length != r.windowLengthAt(r.First) { // see Lengths
		head.Restarts = slices.Concat([]time.Time{r.First}, r.Restarts)
	}
	name := "before-" + timeName(r.First)
	b.head = Head{Next: head.First, Epoch: 1}
	b.breakChain(&Record{Start: r.First, End: r.First, Length: lab.Record.Length, Hash: name}, "the region was rebuilt or restored from a backup")
	b.put(kindNotes, name, b.notes[name])
	b.put(kindHead, "", head)
}

// restoreModel gives a record that has only sums its model back.
func (l *Ledger) restoreModel(ctx context.Context, r *Region, old *Record, model File, name coord.Op) (bool, error) {
	c, rec, h, kind := &change{region: r.Name}, *old, r.Horizon, kindWindow
	if old.second() {
		kind = kindConflict
	}
	rec.Model, rec.ModelLost = model, false
	c.ops = append(c.ops, name)
	c.replace(kind, old, &rec)
	r.dropBlocks(c, old, true)
	h.Repairs++
	return l.edit(ctx, r, c, h)
}

// lostModelOf returns the record that has only the sums of a parcel's model, or nil.
func (r *Region) lostModelOf(p link.SentWindow) *Record {
	if p.Model == nil || !p.Start.Before(r.Next) || !p.End().After(r.Horizon.Models) {
		return nil
	}
	if rec := r.recordOf(label{Entry: p.Entry, Record: Record{Hash: p.Hash()}}); rec != nil && rec.ModelLost && rec.Merged == nil && rec.ModelHash == p.ModelHash && r.hides(p, rec) {
		return rec
	}
	return nil
}

// hides reports whether a parcel lacks each key that is not hidden in all of rec's windows, as rec's own model then did.
func (r *Region) hides(p link.SentWindow, rec *Record) bool {
	for key, from := range r.lacking().From {
		if from.Before(rec.lastUse()) && !slices.Contains(p.Lacks, key) {
			return false
		}
	}
	return true
}

// takeBack stores a parcel that repeats a model which the center has lost, if r is still the latest. Its region deletes it once it is confirmed.
func (l *Ledger) takeBack(ctx context.Context, r *Region, p link.SentWindow) error {
	old := r.lostModelOf(p)
	lab := label{Region: r.Name, Entry: p.Entry, Coverage: p.Coverage, Confirmed: p.Start, Conflict: old.second(), Counts: old.second(), Record: Record{
		Start: old.Start, End: old.End, Length: old.Length, Hash: old.Hash, LinkBytes: old.LinkBytes, ModelHash: old.ModelHash, Withheld: old.Withheld, Succession: old.Succession,
	}}
	file, ref, err := l.stageLabelled(ctx, modelKind, lab, sums.File{Data: p.Model}) // queries make the guide
	if err != nil {
		return err
	}
	done, err := l.restoreModel(ctx, r, old, file, ref.Op())
	if !done && err == nil {
		l.files.Discard(ref)
	}
	return err
}

// applySecond counts a stored model as a second one, if r is still the latest.
func (l *Ledger) applySecond(ctx context.Context, r *Region, w *orphanFiles) error {
	a, err := l.revive(ctx, w)
	if err != nil || a.record == nil && a.Model == nil {
		return err
	}
	slog.Warn("counting a stored model that turned up after its window was decided", "region", r.Name, "window", a.Start)
	a.conflict, a.counts, a.succeeds = true, true, w.Record.Succession
	if run := recordAt(r.folded, a.Start); w.Conflict || run == nil || run.Lost == "" { // or else no block has it
		a.counted = cmp.Or(w.Came, a.Start)
	}
	if a.record != nil && a.record.Withheld {
		if err := l.resumeAsking(ctx, r.Name, []*orphanFiles{w}); err != nil {
			return err
		}
		w.attach(a)
	}
	_, err = l.apply(ctx, r, []*arrival{a})
	return err
}
