package ledger

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// If a region and the center are both put back by snapshots of their devices, neither can tell that from a power cut.
// The region's chain is whole, and what it acknowledged after the snapshot is gone. But another region can tell:
// the center lacks windows that it had confirmed to that one. So every region that started anew at that time is marked.

// maybeRestored returns the mark of a record that has Resumed around a restore of the center.
func (r *Record) maybeRestored(center Period) spool.Note {
	return spool.Note{Reason: mark.MaybeRestored.With(center.To.Format(time.RFC3339)).String(), From: r.Start.Add(-span.MaxLate), To: r.Resumed.Add(span.MaxEarly)}
}

// Period is the time from one moment to another, both included.
type Period struct{ From, To time.Time }

// shareRestores tells each region of a new view what all of them have found. It copies those that change.
func (v *View) shareRestores() {
	var all []Period
	for _, r := range v.Regions {
		all = append(all, r.CenterRestores...)
	}
	for i, r := range v.Regions {
		if !slices.Equal(r.centerRestores, all) {
			told := *r
			told.centerRestores, v.Regions[i] = all, &told
		}
	}
}

// First returns the start of a region's first window, or zero.
func (l *Ledger) First(region string) time.Time {
	return cmp.Or(l.Cached().Region(region), new(Region)).First
}

// firstListed returns where the history of a region begins, given the first entry that this ledger gets.
func (r *Region) firstListed(e *spool.Entry) time.Time {
	first := clock.Earlier(e.First, e.Start)
	if r.Heartbeat != nil && !r.Heartbeat.Status.Since.IsZero() {
		first = clock.Earlier(first, r.Heartbeat.Status.Since)
	}
	return first.UTC()
}

// kindTold is the key that a region's heartbeat writes when it first tells a copied center what was confirmed.
const kindTold = "told"

// told returns that write, if a heartbeat is the one. One that names no window counts only after a delivery.
// A region that was restored too says so in its next windows. Until those have come, its earlier ones must not show as complete.
func (v *View) told(region string, status link.Status) []coord.Op {
	if r := v.Region(region); r == nil || !r.unheard || status.Confirmed.IsZero() && r.headRev <= v.copied || !status.Restored.Before(r.Next) {
		return nil
	}
	return []coord.Op{coord.Put(key(region, kindTold, ""), []byte{1})}
}

// copied returns the revision at which the center last started from copies of its data, or 0. That is written before any node joins.
// A start by a release up to c298602d does not count, as nothing says which regions have been heard since.
func (l *Ledger) copied(ctx context.Context) int64 {
	for {
		if e, err := l.cluster.Get(ctx, coord.CopiedKey); err == nil || l.cluster.Context().Err() != nil || !clock.Sleep(ctx, time.Second/4) {
			return e.Rev
		}
	}
}

// markRestored calls add for the windows that lack data if the region was restored together with the center.
// Until a restored center books its loss, at the next delivery, it also marks those that the lost models may have added to.
func (r *Region) markRestored(add func(start, end time.Time, reason mark.Reason)) {
	if r.Epoch > 0 && r.Heartbeat != nil && !r.Heartbeat.Status.Confirmed.Before(r.Next) {
		add(r.Next.Add(-span.MaxLate), r.Next, mark.ConfirmedLost.Reason())
	} else if r.Epoch > 0 && r.unheard {
		add(r.Next.Add(-span.MaxLate), r.Next, mark.CenterCopied.Reason())
	}
	for _, restore := range r.centerRestores {
		for _, rec := range r.resumed {
			if !rec.Start.After(restore.To) && !rec.Resumed.Before(restore.From) {
				n := rec.maybeRestored(restore)
				add(n.From, n.To, mark.Read(n.Reason))
			}
		}
	}
}
