package ledger

import (
	"context"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/link"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node/coord"
)

// A key or a claim says only where its caller is in a model, so a join needs that model, and for a key its reserve.
// Both are kept for as long as the other end may come, whatever their age. Only a lack of bytes ends that sooner.

// patience is how far behind a region may be, and still have others' keys kept for it.
const patience = 48 * time.Hour

// awaited returns the first window, of any region, whose fragments have yet to meet r's span indexes.
func (v *View) awaited(r *Region) time.Time {
	first := r.Next
	if open, due := v.unanswered(r); due {
		first = clock.Earlier(first, open)
	}
	for _, other := range v.Regions {
		next := other.Next
		if other.Epoch == 0 {
			next = r.First
		}
		if r.Next.Sub(next) < patience {
			first = clock.Earlier(first, next)
		}
	}
	return first
}

// retainedFrom returns the first of r's windows whose model a join may still need.
func (v *View) retainedFrom(r *Region) time.Time {
	unjoined, _ := r.firstUnjoined(r)
	return clock.Earlier(v.awaited(r), unjoined).Add(-r.reach())
}

// needed returns the first of r's windows whose reserve is worth sending to the center whole, if r has no room for it.
func (v *View) needed(r *Region) time.Time {
	first := v.awaited(r).Add(-stitch.Near - r.Length)
	for _, rec := range within(r.Records, first, r.Horizon.Models) {
		if rec.Withheld && rec.joinModel().Name != "" {
			break
		}
		first = rec.End
	}
	return clock.Later(first, r.recordsFrom().Add(-r.Length))
}

// hold says which of a region's models stay for joins: those from a window on, but for any that are due by the time full.
type hold struct{ from, full time.Time }

func (h hold) covers(rec *Record) bool { return !rec.Start.Before(h.from) && rec.due().After(h.full) }

// joinModel returns the model's file, if the center still has it.
func (r *Record) joinModel() File {
	if r.Retained.Name != "" {
		return r.Retained
	}
	return r.Model
}

// letGo drops the files that only joins need.
func (r *Record) letGo() {
	if r.Retained, r.SpanIndex = (File{}), (File{}); r.Model.Name == "" {
		r.Full, r.Anchors, r.Later.Anchors = File{}, File{}, File{}
	}
}

// TakeSpanIndex implements link.Asker.
func (l *Ledger) TakeSpanIndex(ctx context.Context, region string, window time.Time, modelHash string, file []byte) error {
	var staged coord.Op
	var stored File
	for {
		r, err := l.region(ctx, region)
		if err != nil {
			return err
		}
		rec := r.withModel(window, modelHash)
		if rec == nil || !rec.Withheld || rec.joinModel().Name == "" || rec.SpanIndex.Name != "" {
			return nil
		}
		if stored.Name == "" {
			if stored, staged, err = l.stageBeside(ctx, spanIndexKind, region, rec, file); err != nil {
				return err
			}
			continue // that took a while
		}
		step, next := &change{region, []coord.Op{staged}}, *rec
		next.SpanIndex = stored
		step.put(next.kind(), next.name, &next)
		if done, err := l.edit(ctx, r, step, r.Horizon); done || err != nil {
			return err
		}
	}
}

// answerFor fills in an answer from the span index that rec's region passed on, unless that turns out to be useless.
func (l *Ledger) answerFor(ctx context.Context, rec *Record, askers []asker, a *link.Answer) error {
	index, err := model.OpenSpanIndex(rec.SpanIndex.Bytes, l.reader(ctx, rec.SpanIndex))
	if err == nil {
		asks := make([]stitch.Ask, len(askers))
		for i, by := range askers {
			if asks[i], err = l.Ask(ctx, by.region.Name, by.ask, index.ByTrace()); err != nil {
				return err
			}
		}
		a.Lacking, a.LacksRoots = index.Lacking(), index.LacksRoots()
		background.Do(func() { a.Anchors, err = index.Answer(asks...) })
	}
	if link.Useless(err) {
		return nil
	}
	a.ModelHash = rec.ModelHash
	return err
}
