package recent

import (
	"fmt"
	"math"
	"strings"

	"tracefold/internal/center/mark"
	"tracefold/internal/link/live"
)

// Marks says what a region's reports of some ticks lack.
func (v View) Marks(region string, from, to int64) []mark.Mark {
	var marks []mark.Mark
	add := func(from, to int64, state mark.State, reason mark.Reason) {
		if from <= to {
			marks = append(marks, mark.Mark{Region: region, Start: live.StartOf(from), End: live.StartOf(to + 1), State: state, Reason: reason})
		}
	}
	for _, r := range v.reports {
		if r.Tick < from || r.Tick > to {
			continue
		}
		add(from, r.Tick-1, mark.Pending, mark.NoLiveCounts.Reason())
		from = r.Tick + 1
		for _, reason := range reasons(r.Heading) {
			add(r.Tick, r.Tick, mark.Applied, reason)
		}
	}
	add(from, to, mark.Pending, mark.NoLiveCounts.Reason())
	return mark.Join(marks)
}

func reasons(h live.Heading) (list []mark.Reason) {
	if len(h.Silent) > 0 {
		list = append(list, mark.WritersSilent.With(strings.Join(h.Silent, ", ")))
	}
	if h.Refused {
		list = append(list, mark.LiveRefused.Reason())
	}
	if h.Folded {
		list = append(list, mark.LiveFolded.Reason())
	}
	if h.Coarser > 0 {
		worst := math.Exp2(float64(int(1)<<h.Coarser+1)/(2<<live.Scale)) - 1
		list = append(list, mark.LiveCoarsened.With(fmt.Sprintf("%.0f%%", 100*worst)))
	}
	return list
}
