package ledger

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/link"
	"tracefold/internal/node/store"
)

// A model can come for a window that is already decided. A region that was restored seals some windows again, and so do
// former voters that start without the present ones. Or the window was found lost, and its model turns up after all.
//
// Such a second model is always stored. Unless it may replay data (see writers.go), it also counts, as late data does.

// The reasons for the marks on the windows that a second model has data for. Each takes the model's window.
const (
	secondCounted = "a second model of %s was added, so resends may be counted twice, and calls to other models may be missing"
	secondLonger  = "the model of %s has longer windows, and the spans of each count at its start"
	secondKept    = "the region sealed the window of %s a second time, and that model was not applied"
	madeAgain     = "the model of %s was applied and also made again, so some spans may be counted twice"
)

// second reports whether r is a second model that counts.
func (r *Record) second() bool { return !r.With.IsZero() }

// delivered returns the window with whose model r's data came.
func (r *Record) delivered() time.Time { return cmp.Or(r.With, r.Start) }

// Models returns the records of all models that count: Records, and after them the second models.
func (r *Region) Models() []*Record { return r.models }

// countsAsSecond reports whether a model for a decided window has only data that is not counted yet.
func (r *Region) countsAsSecond(p link.Parcel) bool {
	if p.Model == nil || p.Replaces != "" {
		return false
	}
	first := r.Record(p.Start)
	return first != nil && first.Lost != "" && first.Hash == p.Hash() || !r.writers().replays(&p.Entry)
}

// bookSecond books a model for a decided window.
func (b *booking) bookSecond(a *arrival) {
	rec, reason := a.record, secondKept
	switch {
	case !rec.Oldest.IsZero():
		rec.With, rec.AppliedAt, reason = b.head.Next, b.now(), secondCounted
		rec.Withheld = false // nothing asks for its keys
		if rec.Merged == nil {
			b.noteWriters(a)
		}
		if rec.Length > b.before.lengthAt(rec.Start) {
			b.noteReach(a, secondLonger)
		}
		b.head.BadTimes, b.head.ForgottenTimes = b.head.BadTimes.With(a.BadTimes), b.head.ForgottenTimes.With(a.BadTimes)
		for _, n := range a.Notes {
			b.note(rec.Hash, n)
		}
	case overtaken(a.Parcel, b.before.Record(a.Start)):
		reason = madeAgain
	}
	b.put(kindConflict, timeName(rec.Start)+"-"+rec.Hash, rec)
	b.noteReach(a, reason)
}

// lacks reports whether a nameless file of a decided window has data that the region lacks. That is so if the
// nodes that held it were away while the ledger was recovered, or if it is of a second model that had counted.
func (r *Region) lacks(lab label) bool {
	if lab.Kind == mergedKind {
		return !r.outlives(lab) && !lab.Entry.Oldest.IsZero() && r.allLost(&lab.Entry)
	}
	rec := cmp.Or(r.Record(lab.Entry.Start), new(Record)) // a second model may be of a window before the first
	if !lab.Entry.Start.Before(r.Next) || lab.Kind != modelKind && lab.Kind != sumsKind || r.outlives(lab) {
		return false
	}
	if rec.Hash == lab.Record.Hash && rec.Lost == "" {
		return rec.ModelLost && lab.Kind == modelKind
	}
	if slices.ContainsFunc(r.Conflicts, withHash(lab.Record.Hash)) || lab.Entry.Oldest.IsZero() {
		return false
	}
	lost := rec.Lost != "" && !r.hasSecond(lab.Entry.Start)
	if lab.Conflict || lost && (rec.Hash == lab.Record.Hash || len(lab.Entry.Stamps) == 0) {
		return lab.Counts || !lab.Conflict
	}
	return (lost || r.hasEntry(lab.Entry.Prev) || r.Record(lab.Entry.Start.Add(-1)).isOf(lab.Entry.Prev, lab.Entry.Start.Add(-1))) && !r.writers().replays(&lab.Entry)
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
	return slices.ContainsFunc(r.seconds, func(rec *Record) bool {
		return rec.Start.Equal(start) || rec.Merged != nil && rec.Start.Before(start) && rec.End.After(start)
	})
}

// salvageLate takes the nameless files that a region lacks.
func (l *Ledger) salvageLate(ctx context.Context, region string) error {
	orphans, err := l.files.Orphans(ctx, labelledPrefixes("/"+region+"-")...)
	if err != nil {
		return err
	}
	for _, w := range groupRemains(region, orphans) {
		r, err := l.region(ctx, region)
		if err != nil {
			return err
		}
		switch rec := r.Record(w.Entry.Start); {
		case w.model != nil && rec != nil && rec.Hash == w.Record.Hash && rec.ModelLost:
			err = l.restoreModel(ctx, r, rec, w.model)
		case r.lacks(w.label):
			err = l.applySecond(ctx, r, w)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreModel gives a window that has only sums its model back.
func (l *Ledger) restoreModel(ctx context.Context, r *Region, old *Record, model *store.Orphan) error {
	c, rec, h := &change{region: r.Name}, *old, r.Horizon
	rec.Model, rec.ModelLost = fileOf(model), false
	c.ops = append(c.ops, model.Op())
	c.replace(kindWindow, old, &rec)
	r.dropRollups(c, old, func(u *Rollup) bool { return u.Profiles })
	h.Repairs++
	_, err := l.edit(ctx, r, c, h)
	return err
}

// applySecond counts a stored model as a second one, if r is still the latest.
func (l *Ledger) applySecond(ctx context.Context, r *Region, w *remains) error {
	a, err := l.revive(ctx, w)
	if err != nil || a.record == nil && a.Model == nil {
		return err
	}
	slog.Warn("counting a stored model that turned up after its window was decided", "region", r.Name, "window", a.Start)
	a.conflict, a.counts = true, true
	_, err = l.apply(ctx, r, []*arrival{a})
	return err
}
