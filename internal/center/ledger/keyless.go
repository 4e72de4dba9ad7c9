package ledger

import (
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
)

// Keyless returns the runs of r's windows in an aligned range whose traces may be in pieces, since some region's keys are missing.
func (v *View) Keyless(r *Region, from, to time.Time) []Range {
	var causes []Range
	for _, holder := range v.Regions {
		add := func(start, end time.Time, why mark.Code) {
			causes = append(causes, Range{Start: start, End: end, Reason: why.In(holder.Name)})
		}
		first, due := v.unanswered(holder)
		for _, asker := range v.Regions {
			if holder != r && asker != r {
				continue
			}
			if due {
				last := holder.withheld[len(holder.withheld)-1]
				for _, rec := range within(asker.Records, first, last.End.Add(holder.Length)) {
					if rec.asks() {
						add(clock.Later(rec.Oldest, first), rec.Newest.Add(rec.Length), mark.TornForNow)
					}
				}
				unasked := within(asker.Records, clock.Later(first, holder.asked.Cursor[asker.Name]), last.Start.Add(holder.reach()+1))
				for _, window := range asker.lateOrphans(unasked, from, to) {
					add(window, window.Add(asker.Length), mark.TornForNow)
				}
			}
			for _, m := range holder.asked.Missed {
				if m.Region != asker.Name || !m.Start.Before(to) || !m.End.After(from) || m.Reason.Code == mark.WindowsGone {
					continue
				}
				for window, o := range asker.orphans(m.Start, m.End) {
					if o.Trailing > 0 || o.All > 0 && !onlyTrailing(m) {
						add(window, window.Add(asker.Length), mark.Torn)
					}
				}
			}
		}
	}
	return r.withEnds(causes, from, to)
}

// lateOrphans returns r's windows in an aligned range that have a fragment with no parent, and late spans from one of some records that asks.
func (r *Region) lateOrphans(records []*Record, from, to time.Time) (windows []time.Time) {
	late := map[int64]bool{}
	for _, rec := range records {
		if rec.asks() {
			for share := range rec.Shares(from, clock.Earlier(to, rec.Start)) {
				late[share.Window.UnixMilli()] = true
			}
		}
	}
	if len(late) > 0 {
		windows, _ = r.WithOrphans(from, to)
	}
	return slices.DeleteFunc(windows, func(w time.Time) bool { return !late[w.UnixMilli()] })
}
