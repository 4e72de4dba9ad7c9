package analysis

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// status gives the center's clock too, since the browser's may be wrong.
func (s *Server) status(r *http.Request, _ query.Filter) (any, error) {
	regions, err := s.allRegions(r.Context())
	return map[string]any{"now": s.engine.Now(), "regions": list(regions)}, err
}

// badge is a window's state, or a flag of an applied one.
type badge string

const (
	incomplete badge = "incomplete"
	coarsened  badge = "coarsened"
	sumsOnly   badge = "sums-only"
	badClock   badge = "bad-clock"
)

// cell is the windows of one region that start in one step.
type cell struct {
	Start      time.Time     `json:"start"`
	End        time.Time     `json:"end"`
	Marks      map[badge]int `json:"marks"` // how many windows have each
	Spans      uint64        `json:"spans"`
	ModelBytes int64         `json:"model_bytes"`
}

// note is a run of windows with the same mark for the same reason.
type note struct {
	Mark    badge     `json:"mark"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
	Reason  string    `json:"reason"` // of each window
	Windows int       `json:"windows"`
}

// strip is one region's windows.
type strip struct {
	Region string `json:"region"`
	Cells  []cell `json:"cells"`
	Notes  []note `json:"notes"`

	last map[[2]string]int // the latest note of a mark and reason
}

func (s *Server) windows(r *http.Request, f query.Filter) (any, error) {
	regions, err := s.regions(r.Context(), f)
	if err != nil {
		return nil, err
	}
	windows, err := s.engine.States(r.Context(), f)
	if err != nil {
		return nil, err
	}
	step := stepFor(f, regions)
	c, err := s.coarsening(r.Context(), f, step, windows)
	if err != nil {
		return nil, err
	}
	coverage, err := s.coverage(r.Context(), f, regions)
	if err != nil {
		return nil, err
	}
	calls, err := s.lackingCalls(r.Context(), f, coverage)
	if err != nil {
		return nil, err
	}
	own := slices.DeleteFunc(coverage.Incomplete, func(run ledger.Range) bool {
		return run.Reason.Code != mark.Unjudged && run.Reason.Code != mark.FoldedAway && run.Reason.Code != mark.Filling
	})
	var strips []*strip
	for i, w := range windows {
		for _, run := range own {
			if run.Region == w.Region && run.Start.Before(w.End) && run.End.After(w.Start) {
				w.Incomplete = append(w.Incomplete, run.Reason.String())
			}
		}
		if i == 0 || w.Region != windows[i-1].Region {
			strips = append(strips, &strip{Region: w.Region, Notes: []note{}, last: map[[2]string]int{}})
		}
		if f.Service != "" { // a model's spans with bad times may be in any of its windows
			w.BadClocks = nil
			for _, run := range coverage.BadClocks {
				if run.Region == w.Region && run.Start.Before(w.End) && run.End.After(w.Start) {
					w.BadClocks = []string{cmp.Or(run.Service, "More services than a window can name")}
				}
			}
		}
		if f.Service != "" && !c.steps[w.Region][ledger.Floor(w.Start, step).UnixNano()] {
			w.Coarsened = false // only for other services
		}
		strips[len(strips)-1].add(w, step, c.reasons[w.Region])
	}
	widened, err := s.widening(r.Context(), f)
	if err != nil {
		return nil, err
	}
	// A page judges these windows by how fresh the regions were with them, however long it then stays open.
	return map[string]any{
		"strips": list(strips), "calls": list(calls), "bad_clocks": list(coverage.BadClocks), "now": s.engine.Now(), "regions": list(regions),
		"widened": widened,
	}, nil
}

// widenedTo names the steps to which a range is widened, if it is so old that it cuts some.
type widenedTo struct {
	Sums    string `json:"sums,omitempty"`
	Details string `json:"details,omitempty"` // profiles and counts by value
}

func (s *Server) widening(ctx context.Context, f query.Filter) (w widenedTo, _ error) {
	ofSums, sumsErr := s.engine.Coverage(ctx, f)
	ofDetails, err := s.engine.DetailCoverage(ctx, f)
	if len(ofSums.Notes) > 0 {
		w.Sums = ofSums.Notes[0].Reason.Detail
	}
	if len(ofDetails.Notes) > 0 {
		w.Details = ofDetails.Notes[0].Reason.Detail
	}
	return w, cmp.Or(sumsErr, err)
}

// lackingCalls returns the runs in which a service's calls may lack some, beyond what its own spans lack.
// A call has two ends, and the other may be in a region that the page is not about.
func (s *Server) lackingCalls(ctx context.Context, f query.Filter, own query.Coverage) (runs []ledger.Range, _ error) {
	if f.Service == "" {
		return nil, nil
	}
	for _, table := range []sums.Table{sums.Calls, sums.Callers} {
		q := s.splitCalls(f, table).SumsQuery
		q.CountsOnly = true
		answer, err := s.engine.Sums(ctx, q)
		if err != nil {
			return nil, err
		}
		for _, run := range answer.Incomplete {
			known := func(o ledger.Range) bool { return o.Region == run.Region && o.Reason == run.Reason }
			if !slices.ContainsFunc(own.Incomplete, known) && !slices.Contains(runs, run) {
				runs = append(runs, run)
			}
		}
	}
	return runs, nil
}

func (s *strip) add(w query.Window, step time.Duration, gaveUp string) {
	if n := len(s.Cells); n == 0 || s.Cells[n-1].Start.Before(ledger.Floor(w.Start, step)) {
		s.Cells = append(s.Cells, cell{Start: w.Start, Marks: map[badge]int{}})
	}
	c := &s.Cells[len(s.Cells)-1]
	c.End = w.End
	c.Spans += w.Spans
	c.ModelBytes += w.ModelBytes
	flag := func(m badge, reasons ...string) {
		c.Marks[m]++
		for _, reason := range reasons {
			s.note(note{m, w.Start, w.End, reason, 1})
		}
	}
	if w.State != ledger.Applied {
		flag(badge(w.State), w.Reason)
		return
	}
	flag(badge(w.State))
	if len(w.Incomplete) > 0 {
		flag(incomplete, w.Incomplete...)
	}
	if w.Coarsened {
		flag(coarsened, gaveUp)
	}
	if w.SumsOnly {
		flag(sumsOnly, "")
	}
	if len(w.BadClocks) > 0 {
		flag(badClock, some(w.BadClocks)+" sent data with impossible times. It counts at its arrival, though it may be much older.")
	}
}

func (s *strip) note(n note) {
	key := [2]string{string(n.Mark), n.Reason}
	if i, ok := s.last[key]; ok && s.Notes[i].End.Equal(n.Start) {
		s.Notes[i].End = n.End
		s.Notes[i].Windows++
		return
	}
	s.last[key], s.Notes = len(s.Notes), append(s.Notes, n)
}

// coarsening is what each region's models gave up in a range.
type coarsening struct {
	reasons map[string]string
	steps   map[string]map[int64]bool // in which the filter's service was affected
}

func (s *Server) coarsening(ctx context.Context, f query.Filter, step time.Duration, windows []query.Window) (coarsening, error) {
	c := coarsening{map[string]string{}, map[string]map[int64]bool{}}
	if !slices.ContainsFunc(windows, func(w query.Window) bool { return w.Coarsened }) {
		return c, nil
	}
	f.Dimensions, f.Kind = nil, ""
	q := query.SumsQuery{Filter: f, Table: sums.GaveUp, By: query.ByRegion | query.ByService | query.ByName, CountsOnly: true}
	if f.Service != "" {
		q.Step = step
	}
	answer, err := s.engine.Sums(ctx, q)
	if err != nil {
		return c, err
	}
	services, what, bound := map[string][]string{}, map[string][]string{}, map[string]float64{}
	for _, series := range answer.Series {
		r := series.Region
		services[r], what[r] = append(services[r], series.Service), append(what[r], series.Name)
		if c.steps[r] == nil {
			c.steps[r] = map[int64]bool{}
		}
		for _, p := range series.Points {
			c.steps[r][p.Start.UnixNano()] = true
			bound[r] = max(bound[r], p.Error)
		}
	}
	for r := range services {
		slices.Sort(what[r])
		c.reasons[r] = fmt.Sprintf("In this range, %s gave up: %s. Percentiles are within %.1f%%.",
			some(slices.Compact(services[r])), strings.Join(slices.Compact(what[r]), ", "), 100*bound[r])
	}
	return c, nil
}

// some names the first few.
func some(names []string) string {
	const most = 3
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
