package ledger

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
)

// Profiles and counts by value, which we call details, come from the models while those are kept, and after that from blocks of their own.

// planDetails prepares a step of expiry that may remove models. It tells compaction which go next, and holds back any that blocks will soon have.
func (r *Region) planDetails(h *Horizon, goal *target) {
	if !goal.keepDetails {
		h.Details = time.Time{}
		return
	}
	if !goal.models.After(r.First) || r.Epoch == 0 {
		return
	}
	h.Details = cmp.Or(h.Details, h.Models, time.Unix(0, 0).UTC())
	// When bytes are short a model cannot wait, so compaction hears of it well before.
	soon := goal.models.Add(r.Next.Sub(goal.models) / 4)
	for _, rec := range slices.Concat(within(r.Records, time.Time{}, soon), r.seconds) {
		if rec.Model.Name == "" || !rec.Start.Before(soon) {
			continue
		}
		for id := range r.blocksLacking(rec, true) {
			h.ModelsSoon = clock.Later(h.ModelsSoon, rec.End)
			if b := id.block(); !b.Start.Before(h.detailsFrom()) && (r.ripe(b) || r.keptFrom().Before(r.Next)) { // a silent region may never complete it
				goal.models = clock.Earlier(goal.models, clock.Later(rec.Start, goal.overdue))
			}
		}
	}
}

// addUnkept adds the marks for a model that goes before blocks have all its details.
func (m pastMarks) addUnkept(r *Region, rec *Record) {
	for share := range rec.Shares(rec.Oldest, rec.lastUse()) {
		run := Range{Start: share.Window, End: share.Window.Add(rec.Length), State: Expired}
		if !share.Window.Equal(rec.Start) {
			run.State, run.Reason = Applied, mark.DetailsGone.Reason()
		}
		if !r.lackingAt(rec.own(), true, share.Window, func(blockID) bool { return false }) {
			m[pastNoDetails] = append(m[pastNoDetails], run)
		}
	}
}

// DetailGaps is Gaps for profiles and counts by value.
func (r *Region) DetailGaps(from, to time.Time) []Range {
	models, first := r.horizon(true), r.DetailsFrom()
	if !first.Before(models) {
		return r.Gaps(from, to, true)
	}
	gaps := slices.DeleteFunc(r.Gaps(clock.Later(from, models), to, true), func(gap Range) bool { return gap.Reason.Code == mark.EarlyModelGone && r.inDetails(gap, from, to) })
	past := *r
	past.Horizon.Sums = first
	gaps = append(gaps, past.Gaps(from, clock.Earlier(to, models), false)...)
	for _, run := range r.pastRuns(pastNoDetails, clock.Later(from, first), to) {
		run.Region, run.State = r.Name, cmp.Or(run.State, Lost)
		gaps = append(gaps, run)
	}
	for level := range detailLevels {
		for _, b := range r.blocks.overlapping(true, level, clock.Later(from, first), clock.Earlier(to, models)) {
			if r.outdated(b) && !r.replaceable(b) {
				gaps = append(gaps, Range{Region: r.Name, Start: b.Start, End: b.end(), State: Lost, Reason: mark.ReadLoss(replacedDetails)})
			}
		}
	}
	slices.SortStableFunc(gaps, mark.Compare)
	return gaps
}

// inDetails reports whether blocks answer for all of a run, in the details of a range.
func (r *Region) inDetails(run Range, from, to time.Time) bool {
	covers := planner{Region: r, details: true}.plan(from, to)
	return coverAt(covers, run.Start) != nil && coverAt(covers, run.End.Add(-1)) != nil
}

// AlignDetails widens a range to the whole windows, or periods, of which profiles and counts by value are kept.
func (r *Region) AlignDetails(from, to time.Time) (time.Time, time.Time) {
	from, to = r.Align(from, to)
	if runs := r.CoarseDetails(from, to); len(runs) > 0 {
		from, to = clock.Earlier(from, runs[0].Start), clock.Later(to, runs[len(runs)-1].End)
	}
	return from, to
}

// CoarseDetails is CoarseRuns for profiles and counts by value.
func (r *Region) CoarseDetails(from, to time.Time) (runs []CoarseRun) {
	from, to = clock.Later(from, r.DetailsFrom()), clock.Earlier(to, r.horizon(true))
	for level := detailLevels - 1; level >= 0; level-- {
		for _, b := range r.blocks.overlapping(true, level, from, to) {
			if !r.replaceable(b) && !b.Start.Before(r.DetailsFrom()) {
				runs = extend(runs, b.Start, periods[level])
			}
		}
	}
	slices.SortFunc(runs, func(a, b CoarseRun) int { return a.Start.Compare(b.Start) })
	return runs
}

// DetailsFrom returns the time before which profiles and counts by value have expired.
func (r *Region) DetailsFrom() time.Time { return r.Horizon.detailsFrom() }

func (h Horizon) detailsFrom() time.Time { return clock.Later(h.Sums, cmp.Or(h.Details, h.Models)) }
