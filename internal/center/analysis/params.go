package analysis

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
)

// checked returns h, which refuses an unknown role, and a range that has only its end.
func checked(h handler) handler {
	return func(r *http.Request, f query.Filter) (any, error) {
		err := api.CheckParameters(r.Form, []api.Rule{
			{Name: "role", Values: []string{servedSpans, madeSpans, allSpans}},
			{Name: "base_to", Needs: "base_from"},
			{Name: "focus_to", Needs: "focus_from"},
		})
		if err != nil {
			return nil, err
		}
		return h(r, f)
	}
}

// list makes JSON show nothing as an empty list.
func list[T any](s []T) []T {
	if s == nil {
		return []T{}
	}
	return s
}

func first[T any](s []T, n int) []T { return list(s[:min(n, len(s))]) }

// baseline reads the range to compare a service with, from base_from and base_to. It is nil if there is none.
func baseline(r *http.Request, f query.Filter) (*query.Filter, error) {
	if f.Service == "" {
		return nil, fmt.Errorf("%w: name a service", query.ErrInvalid)
	}
	return otherRange(r, f, "base")
}

// otherRange returns f for the range in the parameters NAME_from and NAME_to, or nil if there is none.
func otherRange(r *http.Request, f query.Filter, name string) (*query.Filter, error) {
	if err := api.CheckRange(f); err != nil || !r.Form.Has(name+"_from") {
		return nil, err
	}
	var errs [2]error
	f.From, errs[0] = query.ParseTime(r.Form.Get(name + "_from"))
	f.To, errs[1] = query.ParseTime(r.Form.Get(name + "_to"))
	return &f, cmp.Or(errs[0], errs[1], api.CheckRange(f))
}

// parseSelection reads which of a service's spans a page is about.
func parseSelection(r *http.Request, f query.Filter) (selection, error) {
	q := selection{Filter: f, operation: r.Form.Get("operation"), role: cmp.Or(r.Form.Get("role"), allSpans)}
	if f.Service == "" {
		return q, fmt.Errorf("%w: name a service", query.ErrInvalid)
	}
	return q, nil
}

// serviceQuery is the query for those spans.
func serviceQuery(r *http.Request, f query.Filter) (query.SumsQuery, error) {
	q, err := parseSelection(r, f)
	return q.sums(), err
}

// parseWish reads what to compare: a baseline, the moment since or around, or with compare=none, nothing.
func parseWish(r *http.Request, f query.Filter) (w wish, _ error) {
	base, err := baseline(r, f)
	if w.nothing = r.Form.Get("compare") == "none"; base != nil && !w.nothing {
		w.base = new(rangeOf(*base))
	}
	for region := range strings.SplitSeq(r.Form.Get("around_in"), ",") {
		if region != "" && (len(f.Regions) == 0 || slices.Contains(f.Regions, region)) { // the operator may have turned to other regions since
			w.aroundIn = append(w.aroundIn, region)
		}
	}
	for name, t := range map[string]*time.Time{"since": &w.since, "around": &w.around} {
		if err == nil && r.Form.Has(name) {
			*t, err = query.ParseTime(r.Form.Get(name))
		}
	}
	return w, err
}

// serviceVerdict is one service's verdict, with what its pages compare.
type serviceVerdict struct {
	*verdict
	Comparison comparison `json:"comparison"`
}

// changes answers with a verdict and, for one service, with what its pages compare.
func (s *Server) changes(r *http.Request, f query.Filter) (any, error) {
	q, w := selection{Filter: f, role: allSpans}, wish{}
	if f.Service != "" {
		var errs [2]error
		q, errs[0] = parseSelection(r, f)
		if w, errs[1] = parseWish(r, f); cmp.Or(errs[:]...) != nil {
			return nil, cmp.Or(errs[:]...)
		}
	}
	v, err := inRounds(r.Context(), s, "changes", f, func(ctx context.Context) (*verdict, error) { return s.sharedVerdict(ctx, q) })
	if err != nil || f.Service == "" {
		return v, err
	}
	answer := serviceVerdict{verdict: v}
	answer.Comparison, err = s.compare(r.Context(), f, answer.Changes, w)
	return answer, err
}
