package ledger

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/stitch"
)

// missed is runs of windows, each of the callees' region, that may lack calls from one region for good.
type missed []Range

// MarshalJSON implements json.Marshaler.
func (ms missed) MarshalJSON() ([]byte, error) { return mark.Stored(ms).MarshalJSON() }

// add adds a window of the region "to".
func (ms missed) add(from, to *Region, window time.Time, why mark.Code) missed {
	return ms.with(missedRun(from.Name, to.Name, window, window.Add(to.Length), why), 0)
}

func missedRun(from, to string, start, end time.Time, why mark.Code) Range {
	return Range{Region: to, Start: start, End: end, State: Applied, Reason: why.In(from)}
}

// with adds a run, and joins it to one that is at most so far from it.
func (ms missed) with(run Range, gap time.Duration) missed {
	for i, m := range slices.Backward(ms) {
		if m.Region == run.Region && m.Reason == run.Reason && !m.Start.After(run.End.Add(gap)) && !m.End.Before(run.Start.Add(-gap)) {
			ms[i].Start, ms[i].End = clock.Earlier(m.Start, run.Start), clock.Later(m.End, run.End)
			return ms
		}
	}
	return append(ms, run)
}

// missedWith returns r's Missed with more, and without what has expired. Once the runs are many, near ones are joined to bound the record.
func (r *Region) missedWith(more missed) missed {
	const many = 256
	all := slices.DeleteFunc(slices.Clone(r.asked.Missed), func(m Range) bool { return m.End.Before(r.Horizon.Sums) })
	for _, run := range more {
		all = all.with(run, time.Duration(len(all)/many)*time.Hour)
	}
	return all
}

// onlyTrailing reports whether a missed run matters only where there are Trailing orphans.
func onlyTrailing(m Range) bool {
	return m.Reason.Code == mark.OldKeysGone || m.Reason.Code == mark.WindowsGone
}

// onlyOrphans reports whether a missed run matters only where there are orphans of any kind.
func onlyOrphans(m Range) bool { return m.Reason.Code == mark.SomeKeysGone }

// onlyNesting reports whether a missed run is about requests served, and not about calls.
func onlyNesting(m Range) bool { return m.Reason.Code == mark.NestingUnknown }

// missedKeys returns the windows of some askers, whose asks have not met all keys of r's window. near is the reason for those that are near it.
func (r *Region) missedKeys(askers []asker, window time.Time, near mark.Code) (ms missed) {
	for _, by := range askers {
		why := near
		if by.Start.Sub(window).Abs() > stitch.Near+r.Length {
			why = mark.OldKeysGone
		}
		for share := range by.Shares(by.Oldest, by.lastUse()) { // late spans count in their own windows
			ms = ms.add(r, by.region, share.Window, why)
		}
	}
	return ms
}

// missedWindows returns the windows of the fragments that r's next step takes in, if any region's windows in their reach have expired.
func (v *View) missedWindows(r *Region) (ms missed) {
	for _, rec := range r.unjoined(r) {
		for _, other := range v.Regions {
			if rec.asks() && other.recordsFrom().After(clock.Later(other.First, rec.Start.Add(-stitch.Reach))) {
				ms = ms.with(missedRun(other.Name, r.Name, rec.Oldest, rec.Newest.Add(rec.Length), mark.WindowsGone), 0)
			}
		}
	}
	return ms
}

// missedAnchors returns the windows of the fragments that want some anchors of a model that is gone, unless those came before,
// and those of that model's open calls. rec may be nil.
func (l *Ledger) missedAnchors(ctx context.Context, r *Region, rec *Record, askers []asker, anchors []stitch.End) (missed, error) {
	if rec != nil {
		before, err := l.openAnswers(ctx, rec)
		if err == nil {
			anchors, err = before.Lacks(anchors)
		}
		if err != nil {
			return nil, err
		}
	}
	var keys, nesting []stitch.Key
	for _, a := range anchors {
		if keys = append(keys, a.Key); !a.Stamp.Since(a.Stamp).Exact { // it is no client or producer, so a request under it may be nested
			nesting = append(nesting, a.Key)
		}
	}
	var ms missed
	for ; len(keys) > 0 && len(askers) > 0; askers = askers[1:] {
		ends, err := l.openEnds(ctx, askers[0].region, askers[0].Record)
		if err != nil {
			return nil, err
		}
		windows, err := ends.Callees.WindowsOfKeys(keys)
		exposed, exposedErr := ends.Callees.WindowsExposedTo(nesting)
		if err = cmp.Or(err, exposedErr); err != nil {
			return nil, err
		}
		for _, w := range windows {
			ms = ms.add(r, askers[0].region, w, mark.ModelGone)
		}
		for _, w := range exposed {
			ms = ms.add(r, askers[0].region, w, mark.NestingUnknown)
		}
	}
	if len(ms) == 0 || rec == nil || rec.Sums.Name == "" {
		return ms, nil
	}
	// Their callers stay open calls, in windows that need not be the callees'.
	data, err := l.files.Get(ctx, rec.Sums.Name)
	if err != nil {
		return nil, err
	}
	open, _, err := sums.OpenWindows(data, rec.Sums.IndexBytes, rec.lastUse())
	for _, w := range open {
		ms = ms.add(r, r, w, mark.ModelGone)
	}
	return ms, err
}
