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
	secondCounted = "a second model of %s was added, so resends may be counted twice, and calls to other models are missing"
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
	if first == nil || first.Length != p.Length { // its spans would fit none of the windows
		return false
	}
	return first.Lost != "" && first.Hash == p.Hash() || !r.writers().replays(&p.Entry)
}

// bookSecond books a model for a decided window.
func (b *booking) bookSecond(a *arrival) {
	rec, reason := a.record, secondKept
	switch {
	case !rec.Oldest.IsZero():
		rec.With, rec.AppliedAt, reason = b.head.Next, b.now(), secondCounted
		rec.Fresh, rec.Withheld = true, false // nothing asks for its keys
		b.head.Writers = b.head.Writers.with(&a.Entry, rec)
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
	rec := r.Record(lab.Entry.Start)
	if rec == nil || lab.Kind != modelKind && lab.Kind != sumsKind || r.outlives(lab) || rec.Length != lab.Entry.Length {
		return false
	}
	if rec.Hash == lab.Record.Hash && rec.Lost == "" {
		return rec.ModelLost && lab.Kind == modelKind
	}
	known := slices.ContainsFunc(r.Conflicts, func(c *Record) bool { return c.Hash == lab.Record.Hash })
	return !known && !lab.Entry.Oldest.IsZero() && (lab.Counts || !lab.Conflict && rec.Lost != "" && !r.hasSecond(lab.Entry.Start))
}

// hasSecond reports whether a second model counts for the window that starts at a time.
func (r *Region) hasSecond(start time.Time) bool {
	return slices.ContainsFunc(r.seconds, func(rec *Record) bool { return rec.Start.Equal(start) })
}

// salvageLate takes the nameless files that a region lacks.
func (l *Ledger) salvageLate(ctx context.Context, region string) error {
	orphans, err := l.files.Orphans(ctx, modelKind+"/"+region+"-", sumsKind+"/"+region+"-")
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
