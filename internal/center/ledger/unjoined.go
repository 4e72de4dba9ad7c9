package ledger

import (
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
)

// A call needs the windows of both its ends, so what one region lacks, the calls of every region with cut ends may lack.

// Joined returns the end of r's windows whose calls wait for no model to be delivered or joined.
func (v *View) Joined(r *Region) time.Time { return v.joinedButBefore(r, time.Time{}) }

// OnceJoined is Joined, but does not go back while the region's owner takes in the parents that a new window has found in earlier ones.
func (v *View) OnceJoined(r *Region) time.Time {
	var newest time.Time
	for _, other := range v.Regions {
		newest = clock.Later(newest, other.Next.Add(-other.Length))
	}
	return v.joinedButBefore(r, newest)
}

// joinedButBefore is Joined, but answers that wait for the region's owner hold back no window before a time.
func (v *View) joinedButBefore(r *Region, t time.Time) time.Time {
	start := r.Next
	for _, other := range v.Regions {
		first, _ := r.firstUnjoined(other)
		start = clock.Earlier(start, clock.Later(first, clock.Earlier(t, other.Next)))
		if models := r.unjoined(other); len(models) > 0 {
			start = clock.Earlier(start, models[0].Start)
		}
		if first, due := v.unanswered(other); due {
			start = clock.Earlier(start, first)
		}
	}
	start = Floor(clock.Later(start, r.First), r.Length)
	if r.UncutUntil(start).Equal(r.Next) {
		return r.Next
	}
	return start
}

// UncutUntil returns the end of the run of windows, from a time on, whose models have no end of a split call.
func (r *Region) UncutUntil(from time.Time) time.Time {
	later := r.Records[firstAfter(r.Records, from):]
	if i := slices.IndexFunc(later, (*Record).HasEnds); i >= 0 {
		return clock.Later(from, later[i].Start)
	}
	return r.Next
}

// Unjoined returns the runs of r's windows in an aligned range that may lack some calls, to r or from it.
func (v *View) Unjoined(r *Region, from, to time.Time) (runs []Range) {
	if start, end := clock.Later(v.Joined(r), from), clock.Earlier(r.Next, to); start.Before(end) {
		runs = append(runs, Range{Region: r.Name, Start: start, End: end, State: Applied, Reason: mark.NotJoinedYet.Reason()})
	}
	var causes []Range
	for _, other := range v.Regions {
		for _, m := range other.asked.Missed {
			if m.Start, m.End = clock.Later(m.Start, from), clock.Earlier(m.End, to); !m.Start.Before(m.End) || onlyTrailing(m) {
				continue
			}
			if m.Region == r.Name {
				runs = append(runs, m)
			} else if other == r {
				causes = append(causes, Range{Start: m.Start, End: m.End, Reason: m.Reason.AtCaller(m.Region)})
			}
		}
		causes = append(causes, other.losses(from, to, r.Length, other == r)...) // the two ends are mostly in one window, or adjoining ones
	}
	causes = append(r.withEnds(causes, from, to), r.orphaned(from, to, v.Regions...)...)
	causes = append(causes, r.pastRuns(pastUnjoined, from, to)...)
	slices.SortFunc(causes, mark.Compare)
	return append(runs, mark.Join(causes)...)
}

// Torn returns the runs of r's windows in an aligned range whose traces may regenerate in pieces, as keys or other regions' models are missing.
// Unlike calls, traces wait for no step of the joins.
func (v *View) Torn(r *Region, from, to time.Time) []Range {
	var waiting []Range
	for _, other := range v.Regions {
		if first, due := v.unanswered(other); due {
			waiting = append(waiting, Range{Start: first.Add(-other.Length), End: to, Reason: mark.NotJoinedYet.Reason()})
		}
	}
	return append(r.withEnds(waiting, from, to), slices.DeleteFunc(v.Unjoined(r, from, to), func(m Range) bool {
		return m.Reason.Code == mark.NotJoinedYet || m.Reason.Code == mark.CallsMisplaced // Misplaced has the latter
	})...)
}

// losses returns the times, around a range, that are at most so far from r's lost and incomplete windows.
// For r's own answers, which name the incomplete ones already, it has only the times beside those.
func (r *Region) losses(from, to time.Time, far time.Duration, own bool) (losses []Range) {
	from, to = r.Align(from.Add(-far), to.Add(far))
	add := func(run Range, code mark.Code) {
		losses = append(losses, Range{Start: run.Start.Add(-far), End: run.End.Add(far), Reason: code.In(r.Name)})
	}
	for _, gap := range r.Gaps(from, to, false) {
		if gap.State == Lost {
			add(gap, mark.OtherLost)
		}
	}
	for _, run := range r.Incomplete(from, to) {
		if add(run, mark.OtherIncomplete); own {
			around := losses[len(losses)-1]
			losses[len(losses)-1].End = run.Start
			losses = append(losses, Range{Start: run.End, End: around.End, Reason: around.Reason})
		}
	}
	return losses
}

// withEnds returns those of r's windows in an aligned range that some causes overlap, and that a model with cut ends adds to.
func (r *Region) withEnds(causes []Range, from, to time.Time) (runs []Range) {
	if len(causes) == 0 {
		return nil
	}
	var windows []time.Time
	for _, rec := range r.touching(from, to) {
		if rec.HasEnds() && !rec.second() {
			for share := range r.shares(rec, from, to) {
				windows = append(windows, share.Window)
			}
		}
	}
	slices.SortFunc(windows, time.Time.Compare)
	for _, c := range causes {
		first, _ := slices.BinarySearchFunc(windows, Floor(c.Start, r.Length), time.Time.Compare)
		if end, _ := slices.BinarySearchFunc(windows, c.End, time.Time.Compare); first < end {
			runs = append(runs, Range{Region: r.Name, Start: windows[first], End: windows[end-1].Add(r.Length), State: Applied, Reason: c.Reason})
		}
	}
	slices.SortFunc(runs, mark.Compare)
	return mark.Join(runs)
}

// Elsewhere returns the runs of r's windows in an aligned range whose calls other regions, in which they are kept, do not hold yet or any more.
func (v *View) Elsewhere(r *Region, from, to time.Time) []Range {
	var causes []Range
	for _, other := range v.Regions {
		if other == r || other.Epoch == 0 {
			continue
		}
		if first, due := other.firstUnjoined(r); due {
			causes = append(causes, Range{Start: first, End: r.Next, Reason: mark.NotJoinedYet.Reason()})
		}
		causes = append(causes, other.orphaned(from, to, r)...)
		for _, gap := range other.Gaps(from, to, false) {
			if gap.State == Expired {
				causes = append(causes, Range{Start: gap.Start, End: gap.End, Reason: mark.OtherExpired.In(other.Name)})
			}
		}
	}
	return append(r.pastRuns(pastElsewhere, from, to), r.withEnds(causes, from, clock.Earlier(to, v.Joined(r)))...)
}

// JoinedSince returns the start of the first of r's records whose Joins have changed after a time, or Next.
func (r *Region) JoinedSince(t time.Time) time.Time {
	first := r.Next
	for _, rec := range slices.Backward(r.Records) {
		if rec.Joins != nil && rec.Joins.AppliedAt.After(t) {
			first = rec.Start
		}
		if rec.Lost == "" && !rec.AppliedAt.After(t) { // it was the newest then
			break
		}
	}
	return first
}
