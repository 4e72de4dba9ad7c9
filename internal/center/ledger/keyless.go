package ledger

import (
	"strings"
	"time"

	"tracefold/internal/base/clock"
)

// Keyless returns the runs of r's windows in an aligned range whose traces may be in pieces, since some region's keys are missing.
func (v *View) Keyless(r *Region, from, to time.Time) []Range {
	var causes []Range
	for _, holder := range v.Regions {
		add := func(start, end time.Time, why string) {
			causes = append(causes, Range{Start: start, End: end, Reason: "traces may be in pieces, as keys of " + holder.Name + why})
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
						add(clock.Later(rec.Oldest, first), rec.Newest.Add(rec.Length), " have not come yet")
					}
				}
			}
			for _, m := range holder.asked.Missed {
				if m.Region != asker.Name || !m.Start.Before(to) || !m.End.After(from) || strings.HasSuffix(m.Reason, windowsGone) {
					continue
				}
				for window, o := range asker.orphans(m.Start, m.End) {
					if o.Trailing > 0 || o.All > 0 && !onlyTrailing(m) {
						add(window, window.Add(asker.Length), " are gone")
					}
				}
			}
		}
	}
	return r.withEnds(causes, from, to)
}
