package ledger

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// A call is missing only where a fragment has found no parent. The region's owner counts those by window. So what
// may have kept a parent away, anywhere in reach, marks the windows that have such fragments, and no others.

// unpackOrphans adds a Record's Orphans to some counts, which are by window in Unix milliseconds.
func unpackOrphans(counts map[int64]sums.Orphans, packed []byte) {
	var window int64
	for in := codec.NewReader(packed); in.Len() > 0 && in.Err() == nil; {
		window += in.Varint()
		counts[window] = counts[window].Plus(sums.Orphans{All: in.Varint(), Trailing: in.Varint(), TooLate: in.Varint(), Doubted: in.Varint(), Misplaced: in.Varint(), Exposed: in.Varint()})
	}
}

// withOrphans returns a Record's Orphans with more.
func withOrphans(packed []byte, more map[int64]sums.Orphans) (b []byte) {
	counts, last := maps.Clone(more), int64(0)
	unpackOrphans(counts, packed)
	for _, window := range slices.Sorted(maps.Keys(counts)) {
		if o := counts[window]; o != (sums.Orphans{}) {
			for _, n := range []int64{window - last, o.All, o.Trailing, o.TooLate, o.Doubted, o.Misplaced, o.Exposed} {
				b = binary.AppendVarint(b, n)
			}
			last = window
		}
	}
	return b
}

// orphans yields, in order, r's windows in an aligned range that have any.
func (r *Region) orphans(from, to time.Time) iter.Seq2[time.Time, sums.Orphans] {
	counts := map[int64]sums.Orphans{}
	for _, rec := range r.Records[firstAfter(r.Records, from.Add(-span.MaxEarly-r.Length)):] {
		unpackOrphans(counts, rec.Orphans)
	}
	return func(yield func(time.Time, sums.Orphans) bool) {
		for _, ms := range slices.Sorted(maps.Keys(counts)) {
			window, o := time.UnixMilli(ms).UTC(), counts[ms]
			if max(o.All, o.Misplaced, o.Exposed) > 0 && !window.Before(from) && window.Before(to) && r.Shows(window) && !yield(window, o) {
				return
			}
		}
	}
}

// WithOrphans returns those that have fragments with no parent, and those with requests on which what such a fragment lacks may bear.
func (r *Region) WithOrphans(from, to time.Time) (orphaned, exposed []time.Time) {
	for window, o := range r.orphans(from, to) {
		if o.All > 0 {
			orphaned = append(orphaned, window)
		}
		if o.Exposed > 0 {
			exposed = append(exposed, window)
		}
	}
	return r.withPast(pastOrphaned, from, to, orphaned), r.withPast(pastExposed, from, to, exposed)
}

// Misplaced returns the runs of r's windows in an aligned range whose trees may have a span under the wrong parent.
func (r *Region) Misplaced(from, to time.Time) (runs []Range) {
	for window, o := range r.orphans(from, to) {
		if o.Misplaced > 0 {
			runs = append(runs, r.marked(window, window.Add(r.Length), mark.SpansMisplaced.Reason()))
		}
	}
	return mark.Join(runs)
}

// Misnested returns those of these windows in which such a span may be nested in its true parent.
func (r *Region) Misnested(from, to time.Time) (windows []time.Time) {
	for window, o := range r.orphans(from, to) {
		if o.Misplaced > 0 && o.Exposed > 0 {
			windows = append(windows, window)
		}
	}
	return r.withPast(pastMisnested, from, to, windows)
}

// Unnested returns the windows in a range that may count a request twice. They have a request that may be nested in a
// span which could not be looked up, because its span index or its model was gone.
func (r *Region) Unnested(from, to time.Time) (windows []time.Time) {
	if len(r.asked.Missed) == 0 {
		return r.withPast(pastUnnested, from, to, nil)
	}
	for window, o := range r.orphans(from, to) {
		covers := func(m Range) bool {
			if m.Reason.Code == mark.ModelGone { // the anchors have come, and a run that is onlyNesting has those that matter here
				return false
			}
			return m.Region == r.Name && !window.Before(m.Start) && window.Before(m.End) && (o.Trailing > 0 || !onlyTrailing(m))
		}
		if o.Exposed > 0 && slices.ContainsFunc(r.asked.Missed, covers) {
			windows = append(windows, window)
		}
	}
	return r.withPast(pastUnnested, from, to, windows)
}

// orphaned returns the runs of r's windows in an aligned range with fragments that may lack a parent from one of some regions.
func (r *Region) orphaned(from, to time.Time, callers ...*Region) (runs []Range) {
	var all, trailing []time.Time
	for window, o := range r.orphans(from, to) {
		if o.Misplaced > 0 {
			runs = append(runs, r.marked(window, window.Add(r.Length), mark.CallsMisplaced.Reason()))
		}
		if o.All > 0 {
			all = append(all, window)
		}
		if o.Trailing > 0 {
			trailing = append(trailing, window)
		}
		if o.TooLate > 0 {
			runs = append(runs, r.marked(window, window.Add(r.Length), mark.CalleesTooLate.Reason()))
		}
		if o.Doubted > 0 {
			runs = append(runs, r.marked(window, window.Add(r.Length), mark.CallersDoubted.Reason()))
		}
	}
	add := func(windows []time.Time, cause Range) {
		first, _ := slices.BinarySearchFunc(windows, Floor(cause.Start, r.Length), time.Time.Compare)
		for _, w := range windows[first:] {
			if !w.Before(cause.End) {
				break
			}
			runs = append(runs, r.marked(w, w.Add(r.Length), cause.Reason))
		}
	}
	for i := 0; i < len(callers) && len(all) > 0; i++ {
		other := callers[i]
		for _, cause := range slices.Concat(other.losses(from, to, r.reach(), false), other.lateCallers(from, to)) {
			add(all, cause)
		}
		if other.Epoch > 0 && r.Next.Sub(other.Next) > max(r.Length, other.Length) || other.silent() { // it is held up, and a caller may end long after its callee
			add(all, Range{Start: other.Next.Add(-r.reach()), End: other.Next, Reason: mark.NotJoinedYet.Reason()})
		}
		for _, m := range other.asked.Missed {
			if m.Region == r.Name && onlyTrailing(m) {
				add(trailing, m)
			} else if m.Region == r.Name && onlyOrphans(m) {
				add(all, m)
			}
		}
	}
	slices.SortFunc(runs, mark.Compare)
	return mark.Join(runs)
}

// lateCallers returns the times around a range for which r brought spans that were out of reach of their callees' models.
func (r *Region) lateCallers(from, to time.Time) (late []Range) {
	for _, rec := range r.Records[firstAfter(r.Records, from):] {
		for share := range rec.lateCallers(from.Add(-r.Length), to.Add(r.Length)) {
			late = append(late, missedRun(r.Name, "", share.Window.Add(-r.Length), share.Window.Add(2*r.Length), mark.CallersTooLate))
		}
	}
	return late
}

// lateCallers yields the record's shares in a range that may have such spans.
func (r *Record) lateCallers(from, to time.Time) iter.Seq[Share] {
	switch {
	case r.Merged != nil && r.Merged.LateCallers != nil:
		return r.Merged.LateCallers.Shares(from, to)
	case r.Withheld || r.Sums.Callers > 0:
		return r.Shares(from, clock.Earlier(to, r.Start.Add(-stitch.Reach)))
	}
	return func(func(Share) bool) {}
}
