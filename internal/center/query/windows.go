package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/names"
)

const (
	// maxWindows is the most windows in one answer.
	maxWindows = 500_000
	// recentWindows is how far back Windows goes in each region without a From.
	recentWindows = 20_000
)

// Region is the state of one region.
type Region struct {
	Name   string        `json:"name"`
	Window time.Duration `json:"window_ns"`
	// Every window in [First, Next) is applied, lost or expired. Both are zero,
	// and Epoch is 0, until the region delivers.
	First time.Time `json:"first,omitzero"`
	Next  time.Time `json:"next,omitzero"`
	Epoch int       `json:"epoch"`
	// Windows before SumsFrom are expired, and those before ModelsFrom have sums only.
	SumsFrom   time.Time `json:"sums_from,omitzero"`
	ModelsFrom time.Time `json:"models_from,omitzero"`
	// DetailsFrom is how far back profiles and counts by value reach.
	DetailsFrom time.Time `json:"details_from,omitzero"`
	// Windows before CompactedUntil are kept only in blocks.
	CompactedUntil time.Time `json:"compacted_until,omitzero"`
	// Conflicts is the windows that got a second model, whether or not it counts.
	Conflicts []time.Time       `json:"conflicts,omitempty"`
	Heartbeat *ledger.Heartbeat `json:"heartbeat"` // nil if there never was one
	// Lengths is ledger.Region.Lengths. Window is only the newest.
	Lengths func(from, to time.Time) []time.Duration `json:"-"`
	// These are those of ledger.Region.
	Align, AlignDetails func(from, to time.Time) (time.Time, time.Time) `json:"-"`
	CoarseRuns          func(from, to time.Time) []ledger.CoarseRun     `json:"-"`
}

// Regions returns every region that is configured or has reported, by name.
func (e *Engine) Regions(ctx context.Context) ([]Region, error) {
	return run(ctx, e, Filter{}, func(_ context.Context, s *selection) ([]Region, error) {
		regions := make([]Region, len(s.scopes))
		for i, r := range s.scopes {
			regions[i] = Region{
				Name: r.Name, Window: r.Length, First: r.First, Next: r.Next, Epoch: r.Epoch, Heartbeat: heartbeatOf(r.Region), Lengths: r.Lengths, Align: r.Align,
				SumsFrom: r.Horizon.Sums, ModelsFrom: clock.Later(r.Horizon.Models, r.Horizon.Sums), CompactedUntil: r.Horizon.Folded,
				AlignDetails: r.AlignDetails, CoarseRuns: r.CoarseRuns,
			}
			if r.DetailsFrom().After(r.First) {
				regions[i].DetailsFrom = r.DetailsFrom()
			}
			for _, c := range r.Conflicts {
				regions[i].Conflicts = append(regions[i].Conflicts, c.Start)
			}
		}
		return regions, nil
	})
}

// Coverage returns what an answer from sums would lack. It reads no file.
func (e *Engine) Coverage(ctx context.Context, f Filter) (Coverage, error) {
	return run(ctx, e, f, func(_ context.Context, s *selection) (Coverage, error) { return s.marks(about{}), nil })
}

// Window is one window of one region.
type Window struct {
	ledger.Window
	CoarsenedServices []model.Coarsened `json:"coarsened_services,omitempty"`
	// CountedOnly is how many of its spans are in no tree, as the region was overloaded.
	CountedOnly uint64 `json:"counted_only,omitempty"`
}

// Windows lists the windows from each region's first to the one that is open
// now, by region and start. With a Service, spans and the coarsened flag are
// that service's. Without a From, it stays within 20,000 windows of each
// region's last delivery.
func (e *Engine) Windows(ctx context.Context, f Filter) ([]Window, error) {
	return e.listWindows(ctx, f, true)
}

// States is Windows without what only the sums know: it reads no file, and ignores the Service.
func (e *Engine) States(ctx context.Context, f Filter) ([]Window, error) {
	return e.listWindows(ctx, f, false)
}

// Outages is ledger.Region.Outages, for each region of a filter.
func (e *Engine) Outages(ctx context.Context, f Filter) ([]ledger.Range, error) {
	return run(ctx, e, f, func(_ context.Context, s *selection) (all []ledger.Range, _ error) {
		for _, sc := range s.scopes {
			all = append(all, sc.Outages(sc.from, sc.to)...)
		}
		return all, nil
	})
}

func (e *Engine) listWindows(ctx context.Context, f Filter, detail bool) ([]Window, error) {
	return run(ctx, e, f, func(ctx context.Context, s *selection) ([]Window, error) {
		all, now := []Window{}, e.Now()
		ends := []int{0} // of each region's windows
		for _, sc := range s.scopes {
			if reach := recentWindows * sc.Length; f.From.IsZero() && sc.Epoch > 0 {
				sc.from, sc.to = clock.Earlier(sc.to, sc.Next).Add(-reach), clock.Earlier(sc.to, sc.Next.Add(reach))
			}
			if sc.Epoch > 0 && len(all)+sc.CountWindows(sc.from, sc.to, now) > maxWindows {
				return nil, fmt.Errorf("%w: the range has over %d windows", ErrLimit, maxWindows)
			}
			for _, w := range sc.Windows(sc.from, sc.to, now) {
				all = append(all, Window{Window: w})
			}
			ends = append(ends, len(all))
		}
		var reading errgroup.Group
		reading.SetLimit(readers)
		for i := 0; i < len(s.scopes) && detail; i++ {
			reading.Go(func() error { return e.detail(ctx, s.scopes[i], f.Service, all[ends[i]:ends[i+1]]) })
		}
		return all, reading.Wait()
	})
}

// windowList is consecutive windows of one region.
type windowList []Window

func (list windowList) at(t time.Time) *Window {
	return &list[sort.Search(len(list), func(i int) bool { return list[i].End.After(t) })]
}

func (list windowList) pieces(sc scope) []ledger.Piece {
	if len(list) == 0 {
		return nil
	}
	return sc.Pieces(list[0].Start, list[len(list)-1].End, PerWindow)
}

// detail fills in what only the sums know about one region's windows.
func (e *Engine) detail(ctx context.Context, sc scope, service string, list windowList) error {
	if err := e.findCoarsened(ctx, sc, service, list); err != nil || service == "" {
		return err
	}
	for i := range list {
		list[i].Spans, list[i].Coarsened = 0, len(list[i].CoarsenedServices) > 0
	}
	s := &scanner{Engine: e, region: sc.Name, table: sums.Brief, service: service, countsOnly: true}
	count := func(r *sums.Row) {
		w, v := list.at(r.Window), r.Value(false)
		if r.Marks&sums.Withdrawn == 0 {
			w.Spans += v.Count
		} else { // a block also has the rows by which joins move spans
			w.Spans -= v.Count
		}
		if v.MayBeLow && !w.Coarsened && r.Window.Before(sc.Horizon.Folded) { // this is how a block says that a model had no room for the service
			w.gaveUp(map[string]int{}, service, model.GaveUpServices, v)
			w.Coarsened = true
		}
	}
	for _, p := range list.pieces(sc) {
		if err := s.scan(ctx, &p, func(string) func(*sums.Row) { return count }); err != nil {
			return err
		}
	}
	return nil
}

// findCoarsened sets the windows' CoarsenedServices, for one service or for all.
func (e *Engine) findCoarsened(ctx context.Context, sc scope, service string, list windowList) error {
	s := &scanner{Engine: e, region: sc.Name, table: sums.GaveUp, service: service}
	named := map[*Window]map[string]int{}
	for _, p := range list.pieces(sc) {
		if p.Record == nil && !sc.IsCoarsened(p.From, p.To) || p.Record != nil && !slices.ContainsFunc(p.Windows(), func(t time.Time) bool { return list.at(t).Coarsened }) {
			continue
		}
		x, err := e.index(ctx, sc.Name, p.Sums)
		if err != nil {
			return err
		}
		if s.service, s.match = service, nil; service != "" && !x.HasShown(service) { // the others' flag is then the service's
			s.service, s.match = "", func(name string) bool { return name == service || name == names.OtherServices }
		}
		err = s.scan(ctx, &p, func(flagged string) func(*sums.Row) {
			return func(r *sums.Row) {
				if service != "" && flagged != service && string(r.Name) != model.GaveUpServices {
					return
				}
				w := list.at(r.Window)
				if named[w] == nil {
					named[w] = map[string]int{}
				}
				w.gaveUp(named[w], cmp.Or(service, flagged), string(r.Name), r.Value(false))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// gaveUp adds to a service's entry, whose place index keeps.
func (w *Window) gaveUp(index map[string]int, service, what string, v *sums.Value) {
	i, ok := index[service]
	if !ok {
		i, index[service] = len(w.CoarsenedServices), len(w.CoarsenedServices)
		w.CoarsenedServices = append(w.CoarsenedServices, model.Coarsened{Service: service})
	}
	c := &w.CoarsenedServices[i]
	if c.Error = max(c.Error, v.Error); what == model.GaveUpWholeTraces {
		c.CountedOnly, w.CountedOnly = c.CountedOnly+v.Count, w.CountedOnly+v.Count
	}
	if !slices.Contains(c.GaveUp, what) {
		c.GaveUp = append(c.GaveUp, what)
	}
}
