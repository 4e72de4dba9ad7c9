package ledger

import (
	"slices"
	"sort"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/link/spool"
)

// A call needs the windows of both its ends, so what one region lacks, the calls of every region with cut ends may lack.

// Joined returns the end of r's windows whose calls wait for no model to be delivered or joined.
func (v *View) Joined(r *Region) time.Time {
	if end, ok := v.joined.Load(r); ok {
		return end.(time.Time)
	}
	end := v.joinedButBefore(r, time.Time{})
	if v.Region(r.Name) == r { // and no caller's copy
		v.joined.Store(r, end)
	}
	return end
}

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

// UncutUntil returns the end of the run of windows, from a time on, whose models have no end of a cut call.
func (r *Region) UncutUntil(from time.Time) time.Time {
	if cut := r.pastRuns(pastEnds, from, r.Horizon.Deleted); len(cut) > 0 {
		return cut[0].Start
	}
	later := r.Records[firstAfter(r.Records, from):]
	if i := slices.IndexFunc(later, func(rec *Record) bool { return rec.withEnds() != nil }); i >= 0 {
		return clock.Later(from, later[i].Start)
	}
	return r.Next
}

// lateUnjoined returns the windows in a range with late spans, in any region, whose joins are held up.
func (v *View) lateUnjoined(from, to time.Time) (late []Range) {
	const missedBeat = 3 * time.Second
	away := slices.ContainsFunc(v.Regions, func(r *Region) bool {
		_, due := v.unanswered(r)
		return due && r.Heartbeat != nil && r.now().Sub(r.Heartbeat.At) > missedBeat
	})
	for _, r := range v.Regions {
		for _, rec := range r.Records[firstAfter(r.Records, v.Joined(r)):] {
			if !rec.asks() || !away && r.now().Sub(rec.End) < 2*r.Length+answerWait {
				continue
			}
			for share := range rec.Shares(from, clock.Earlier(to, rec.Start)) {
				late = append(late, Range{Start: share.Window, End: share.Window.Add(rec.Length), Reason: mark.NotJoinedYet.Reason()})
			}
		}
	}
	return late
}

// timesOf returns the seconds of some windows.
func timesOf(windows []time.Time, length time.Duration) (all spool.Times) {
	for _, w := range windows {
		all = append(all, [2]int64{w.Unix(), w.Add(length - 1).Unix()})
	}
	return spool.Times{}.With(all)
}

// lateDoubled returns the windows in a range whose calls may count twice for now, as one end has just come late.
func (v *View) lateDoubled(r *Region, from, to time.Time) (late []Range) {
	add := func(start, end time.Time) {
		if start, end = clock.Later(start, from), clock.Earlier(end, to); start.Before(end) {
			late = append(late, Range{Start: start, End: end, Reason: mark.NotJoinedYet.Reason()})
		}
	}
	var open spool.Times
	for _, other := range v.Regions {
		first := v.Joined(other)
		if models := r.unjoined(other); len(models) > 0 {
			first = clock.Earlier(first, models[0].Start)
		}
		for _, rec := range other.Records[firstAfter(other.Records, first):] {
			for _, run := range rec.LateUnseen {
				add(time.Unix(run[0], 0), time.Unix(run[1]+1, 0))
			}
			if rec.LateOpen.Overlaps(spool.Times{{from.Unix(), to.Unix() - 1}}) {
				open = open.With(rec.LateOpen)
			}
		}
	}
	for i := 0; i < len(v.Regions) && open != nil; i++ { // most open calls go to a peer that sends no spans, so a fragment must lack its parent too
		other := v.Regions[i]
		orphaned, _ := other.WithOrphans(other.Align(time.Unix(open[0][0], 0), to))
		for _, w := range orphaned {
			if open.Overlaps(timesOf([]time.Time{w}, other.Length)) {
				add(w, w.Add(other.Length))
			}
		}
	}
	return late
}

// Unjoined returns the runs of r's windows in an aligned range that may lack some calls, to r or from it.
func (v *View) Unjoined(r *Region, from, to time.Time) (runs []Range) {
	if start, end := clock.Later(v.Joined(r), from), clock.Earlier(r.Next, to); start.Before(end) {
		runs = append(runs, r.marked(start, end, mark.NotJoinedYet.Reason()))
	}
	joined := clock.Earlier(to, v.Joined(r))
	causes := slices.Concat(v.withoutKeys(r, from, to), v.lateUnjoined(from, joined), v.lateDoubled(r, from, joined))
	for _, other := range v.Regions {
		for _, m := range other.asked.Missed {
			if m.Start, m.End = clock.Later(m.Start, from), clock.Earlier(m.End, to); !m.Start.Before(m.End) || onlyTrailing(m) || onlyOrphans(m) || onlyNesting(m) {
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
	causes = slices.Concat(causes, r.pastRuns(pastUnjoined, from, to), r.unrecoveredJoins(from, to))
	slices.SortFunc(causes, mark.Compare)
	return append(runs, mark.Join(causes)...)
}

// losses returns the times, around a range, that are at most so far from r's lost and incomplete windows.
// For r's own answers, which name the incomplete ones already, it has only the times beside those.
func (r *Region) losses(from, to time.Time, far time.Duration, own bool) (losses []Range) {
	from, to = r.Align(from.Add(-far), to.Add(far))
	add := func(run Range, why mark.Code) {
		losses = append(losses, Range{Start: run.Start.Add(-far), End: run.End.Add(far), Reason: why.In(r.Name)})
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
	cut := r.cutWindows(from, to)
	for _, c := range causes {
		first := sort.Search(len(cut), func(i int) bool { return cut[i].End.After(c.Start) })
		if end := sort.Search(len(cut), func(i int) bool { return !cut[i].Start.Before(c.End) }); first < end {
			start, end := clock.Later(cut[first].Start, Floor(c.Start, r.Length)), clock.Earlier(cut[end-1].End, Ceil(c.End, r.Length))
			if start.Before(end) {
				runs = append(runs, r.marked(start, end, c.Reason))
			}
		}
	}
	slices.SortFunc(runs, mark.Compare)
	return mark.Join(runs)
}

// cutWindows returns, in order, the runs of r's windows in an aligned range that a model with cut ends adds to.
func (r *Region) cutWindows(from, to time.Time) []Range {
	runs := r.pastRuns(pastEnds, from, to)
	for _, rec := range r.touching(from, to) {
		if cut := rec.withEnds(); cut != nil && !rec.second() {
			for share := range r.shares(cut, from, to) {
				runs = append(runs, Range{Region: r.Name, Start: share.Window, End: share.Window.Add(r.Length)})
			}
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
	causes = append(r.withEnds(causes, from, clock.Earlier(to, v.Joined(r))), r.pastRuns(pastElsewhere, from, to)...)
	slices.SortFunc(causes, mark.Compare)
	return mark.Join(causes)
}

// unrejoined returns the times in which r lacks the calls that a salvage could not join again, as one end was in a record that had gone.
func (v *View) unrejoined(r *Region) Period {
	p := r.Salvaged
	for _, other := range v.Regions {
		p.To = clock.Later(p.To, other.Salvaged.To)
	}
	return p
}

// withoutKeys returns the times around a range in which r's windows with cut calls may lack some for good, since the ends of others are gone.
func (v *View) withoutKeys(r *Region, from, to time.Time) (causes []Range) {
	add := func(p Period) {
		if p.From.Before(p.To) && p.From.Before(to.Add(r.reach())) && p.To.After(from.Add(-r.reach())) {
			causes = append(causes, Range{Start: p.From.Add(-r.reach()), End: p.To.Add(r.reach()), Reason: mark.KeysMerged.Reason()})
		}
	}
	add(v.unrejoined(r))
	for _, other := range v.Regions {
		for _, rec := range other.merged {
			add(rec.Merged.Unjoined)
		}
		for _, run := range other.pastRuns(pastUnmet, from.Add(-r.reach()), to.Add(r.reach())) {
			add(Period{run.Start, run.End})
		}
	}
	slices.SortFunc(causes, mark.Compare)
	return mark.Join(causes)
}
