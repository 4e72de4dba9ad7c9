package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
)

const (
	// A service is late if over tailShare and at least lateSpans of its spans were, in each of the last lateModels
	// models and in all of the last lateFor. A backlog after an outage is briefer.
	lateModels, lateFor, lateSpans = 3, time.Minute, 10
	// tailShare of a late service's spans may be later still than its lateness.
	tailShare = 0.02
	// LateReach is the most lateness that is looked for.
	LateReach = 10 * time.Minute
)

// Lateness returns how far before their model's window the spans of q usually are, for the services that are late.
// So much of a region's last windows is still filling. Unless q is ByService, all are one, with no name.
func (n *Snapshot) Lateness(ctx context.Context, r *ledger.Region, q SumsQuery) (map[string]time.Duration, error) {
	q.Step, q.CountsOnly = PerWindow, true
	needed := int(max(lateModels, lateFor/r.Length))
	usual, witnesses := map[string]time.Duration{}, map[string]int{}
	open := true // only outages were read, so any service may yet prove late
	undecided := func(service string) bool { return witnesses[service] < needed && (open || usual[service] > 0) }
	for i := range time.Duration(needed) + LateReach/r.Length {
		q.To = r.Next.Add(-i * r.Length)
		q.From, q.ModelsFrom, q.ModelsTo = ledger.Floor(q.To.Add(-r.Length-LateReach), r.Length), q.To.Add(-r.Length), q.To
		series, err := n.Sums(ctx, []*ledger.Region{r}, q)
		if err != nil {
			return nil, err
		}
		// That a service is nearly or wholly absent from the model of an outage says nothing of it.
		outage := slices.ContainsFunc(r.Windows(q.ModelsFrom, q.ModelsTo, r.Next), func(w ledger.Window) bool {
			return w.State == ledger.Lost || len(w.Incomplete) > 0
		})
		found := map[string]time.Duration{}
		for _, each := range series {
			var spans uint64
			for _, p := range each.Points {
				spans += p.Count
			}
			if undecided(each.Service) && (!outage || spans >= lateSpans) {
				found[each.Service] = q.ModelsFrom.Sub(lateWindow(each.Points, q.ModelsFrom))
			}
		}
		for service := range usual {
			if _, ok := found[service]; !ok && !outage && undecided(service) {
				found[service] = 0
			}
		}
		for service, late := range found {
			if witnesses[service]++; witnesses[service] > 1 {
				late = min(late, usual[service])
			}
			usual[service] = late
		}
		if open = open && outage; !open && !slices.ContainsFunc(slices.Collect(maps.Keys(usual)), undecided) {
			break
		}
	}
	maps.DeleteFunc(usual, func(service string, late time.Duration) bool { return late <= 0 || witnesses[service] < needed })
	return usual, nil
}

// lateWindow returns the oldest window that a late service's model still fills, or else the model's own.
func lateWindow(points []Point, own time.Time) time.Time {
	var all, late, seen float64
	for _, p := range points {
		if all += float64(p.Count); p.Start.Before(own) {
			late = all
		}
	}
	for _, p := range points {
		if seen += float64(p.Count); seen > tailShare*all && late >= lateSpans {
			return p.Start
		}
	}
	return own
}
