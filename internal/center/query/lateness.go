package query

import (
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
)

const (
	// A service is late if over TailShare of its spans were, in each of the last lateModels models and in all of the last lateFor.
	// A backlog after an outage is briefer. Under lateSpans in a model count only if they are quietShare of its spans,
	// and it then takes as many more models as make up for that, up to quietModels.
	lateModels, lateFor, lateSpans, quietShare, quietModels = 3, time.Minute, 10, 0.2, 8
	// TailShare of a late service's spans may be later still than its lateness.
	TailShare = 0.02
	// LateReach is the most lateness that is looked for.
	LateReach = ledger.LateReach
)

// Lateness measures how far before their model's window the spans of a query are. So much of a region's last windows is still filling.
type Lateness struct {
	n      *Snapshot
	r      *ledger.Region
	q      SumsQuery
	models map[time.Time][]lateIn // by the end of their window
}

// lateIn is a service's spans in one model.
type lateIn struct {
	service          string
	spans, lateSpans uint64
	late             time.Duration
}

// Lateness returns that of the spans of q. Unless q is ByService, all services are one, with no name.
func (n *Snapshot) Lateness(r *ledger.Region, q SumsQuery) *Lateness {
	q.Step, q.CountsOnly, q.Unshared, q.Unmarked = PerWindow, true, true, true
	return &Lateness{n, r, q, map[time.Time][]lateIn{}}
}

// model reads that of the window that ends at a time.
func (l *Lateness) model(ctx context.Context, end time.Time) (services []lateIn, err error) {
	if known, ok := l.models[end]; ok {
		return known, nil
	}
	q, start := l.q, end.Add(-l.r.Length)
	q.From, q.To, q.ModelsFrom, q.ModelsTo = ledger.Floor(start.Add(-LateReach), l.r.Length), end, start, end
	read := func() ([]lateIn, int64, error) {
		const lateInBytes = 64
		series, err := l.n.Sums(ctx, []*ledger.Region{l.r}, q)
		services := make([]lateIn, len(series))
		for i, each := range series {
			services[i] = lateIn{service: each.Service, late: start.Sub(lateWindow(each.Points, start))}
			for _, p := range each.Points {
				if services[i].spans += p.Count; p.Start.Before(start) {
					services[i].lateSpans += p.Count
				}
			}
		}
		return services, lateInBytes * int64(len(services)), err
	}
	if question := q.question(); question == "" {
		services, _, err = read()
	} else {
		if q.calls() {
			l.n.s.engine.ledger.Learn(ctx, l.n.s.view)
		}
		key := answerKey("lateness "+start.String()+question+l.n.s.engine.shownAs(&q), l.r.Brought(start, end, clamp(q.From), end))
		services, err = cached(ctx, l.n.s.engine.answers, key, read)
	}
	if err == nil {
		l.models[end] = services
	}
	return services, err
}

// Longest returns the most that any service was usually late when the region had delivered up to next.
func (l *Lateness) Longest(ctx context.Context, next time.Time) (longest time.Duration, _ error) {
	usual, _, err := l.measure(ctx, next)
	for _, late := range usual {
		longest = max(longest, late)
	}
	return longest, err
}

// Filling returns how much of the region's last windows each late service has yet to fill.
// That is its lateness, counted from before an outage that those windows are in, as its senders hold the spans.
func (l *Lateness) Filling(ctx context.Context) (map[string]time.Duration, error) {
	filling, outage, err := l.measure(ctx, l.r.Next)
	for service := range filling {
		filling[service] += outage
	}
	return filling, err
}

// measure returns the lateness of each service that was late when the region had delivered up to next,
// and the length of any outage that ends there.
func (l *Lateness) measure(ctx context.Context, next time.Time) (usual map[string]time.Duration, down time.Duration, _ error) {
	r := l.r
	needed := int(max(lateModels, lateFor/r.Length))
	usual, witnesses, evidence := map[string]time.Duration{}, map[string]int{}, map[string]uint64{}
	proven := func(service string) bool {
		return witnesses[service] >= needed && (evidence[service] >= lateModels*lateSpans || witnesses[service] >= quietModels)
	}
	open := true // only outages were read, so any service may yet prove late
	undecided := func(service string) bool { return !proven(service) && (open || usual[service] > 0) }
	for i := range time.Duration(needed) + LateReach/r.Length {
		end := next.Add(-i * r.Length)
		services, err := l.model(ctx, end)
		if err != nil {
			return nil, 0, err
		}
		// That a service is nearly or wholly absent from the model of an outage says nothing of it.
		outage := slices.ContainsFunc(r.Windows(end.Add(-r.Length), end, r.Next), func(w ledger.Window) bool {
			return w.State == ledger.Lost || len(w.Incomplete) > 0
		})
		found := map[string]time.Duration{}
		for _, each := range services {
			// Nearly all are on time. Without an outage, one that is left out here is as decided as one that is found so.
			if (each.late > 0 || outage) && undecided(each.service) && (!outage || each.spans >= lateSpans) {
				found[each.service] = each.late
				evidence[each.service] += min(each.lateSpans, lateSpans)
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
		if open = open && outage; open {
			down += r.Length
		} else if !slices.ContainsFunc(slices.Collect(maps.Keys(usual)), undecided) {
			break
		}
	}
	maps.DeleteFunc(usual, func(service string, late time.Duration) bool { return late <= 0 || !proven(service) })
	return usual, down, nil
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
		if seen += float64(p.Count); seen > TailShare*all && late >= min(lateSpans, quietShare*all) {
			return p.Start
		}
	}
	return own
}
