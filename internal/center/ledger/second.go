package ledger

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/center/mark"
	"tracefold/internal/link"
	"tracefold/internal/link/coverage"
)

// A model can come for a window that is already decided. A region that was restored seals some windows again, and so do
// former voters that start without the present ones. Or the window was found lost, and its model turns up after all.
//
// Such a second model is always stored. Unless it may share spans with another (see verdicts.go), it also counts, as late data does.

// second reports whether r is a second model that counts.
func (r *Record) second() bool { return !r.With.IsZero() }

// delivered returns the window with whose model r's data came.
func (r *Record) delivered() time.Time { return cmp.Or(r.With, r.Start) }

// kind returns that of the key of a model that counts.
func (r *Record) kind() string {
	if r.second() {
		return kindConflict
	}
	return kindWindow
}

// modelsOf returns the records of a window's first model and of its second ones.
func (r *Region) modelsOf(window time.Time) []*Record {
	seconds := within(r.seconds, window, window.Add(1))
	if first := r.Record(window); first != nil {
		return slices.Concat([]*Record{first}, seconds)
	}
	return seconds
}

// withModel returns the record of a window's first or second model that has some hash, or nil.
func (r *Region) withModel(window time.Time, hash string) *Record {
	for _, rec := range r.modelsOf(window) {
		if hash != "" && rec.ModelHash == hash {
			return rec
		}
	}
	return nil
}

// Latest returns what r has for the model of a record from an earlier view, or nil.
func (r *Region) Latest(old *Record) *Record { return r.withModel(old.Start, old.ModelHash) }

// Models returns the records of all models that count: Records, and after them the second models.
func (r *Region) Models() []*Record { return r.models }

// countsAsSecond reports whether a model for a decided window has only data that is not counted yet.
func (r *Region) countsAsSecond(p link.SentWindow) bool {
	if p.Model == nil || p.Replaces != "" {
		return false
	}
	first := cmp.Or(r.Record(p.Start), recordAt(r.folded, p.Start))
	return first != nil && first.Lost != "" && first.Hash == p.Hash() || r.comparable(&r.Head, &p.Entry, p.Coverage) || !r.repeats(&p.Entry)
}

// addsAsSecond reports whether a staged model for a decided window has its sums, or needs none.
func (a *arrival) addsAsSecond() bool {
	return !a.record.Oldest.IsZero() || a.counts && a.Oldest.IsZero()
}

// bookSecond books a model for a decided window.
func (b *transaction) bookSecond(a *arrival) {
	rec, reason := a.record, mark.SecondKept
	switch {
	case a.addsAsSecond():
		rec.With, rec.AppliedAt, reason = b.head.Next, b.now(), mark.SecondCounted
		rec.Counted, b.replaces = a.counted, b.replaces || rec.InPlace || len(rec.Outgrew) > 0
		rec.Withheld = rec.Withheld && (a.Model != nil || rec.Answers.Name != "" || rec.SpanIndex.Name != "") // a model that turned up here has outlived its region's reserve
		if rec.Merged == nil {
			b.noteWriters(a, b.judge(a))
		}
		if rec.Length > b.before.windowLengthAt(rec.Start) {
			b.noteReach(a, mark.SecondLonger)
		}
		b.head.BadTimes, b.head.ForgottenTimes = b.head.BadTimes.With(a.BadTimes), b.head.ForgottenTimes.With(a.BadTimes)
		for _, n := range a.Notes {
			b.note(rec.Hash, n)
		}
	case overtaken(a.SentWindow, b.before.Record(a.Start)):
		reason = mark.MadeAgain
	}
	b.put(kindConflict, timeName(rec.Start)+"-"+rec.Hash, rec)
	if v, judged := b.head.Verdicts[rec.Hash]; !judged || v.Standing == coverage.Counted {
		b.noteReach(a, reason)
	}
}
