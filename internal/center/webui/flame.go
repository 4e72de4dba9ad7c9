package webui

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"slices"

	"tracefold/internal/center/query"
	"tracefold/internal/model/stacks"
)

const (
	maxFunctions = 300
	// leastFrame is the share under which a frame is folded into its parent. It is half a pixel, unzoomed.
	leastFrame = 0.0003
	// maxFrameDepth keeps JSON nested no deeper than parsers allow.
	maxFrameDepth = 500
)

// frame is a node of a flame graph, with its nanoseconds and those of the baseline.
type frame struct {
	Name     string   `json:"name"`
	Value    uint64   `json:"value"`
	Before   uint64   `json:"before"`
	Children []*frame `json:"children,omitempty"`

	byName map[string]*frame
}

// add calls count with each frame of a stack, from the root.
func (f *frame) add(names []string, count func(*frame)) {
	count(f)
	for _, name := range names[:min(len(names), maxFrameDepth)] {
		if f.byName[name] == nil {
			if f.byName == nil {
				f.byName = map[string]*frame{}
			}
			f.byName[name] = &frame{Name: name}
		}
		f = f.byName[name]
		count(f)
	}
}

func (f *frame) prune(least uint64) {
	for _, name := range slices.Sorted(maps.Keys(f.byName)) {
		if c := f.byName[name]; c.Value > least {
			c.prune(least)
			f.Children = append(f.Children, c)
		}
	}
}

// function is one function's shares of the time.
type function struct {
	Name        string  `json:"name"`
	Self        float64 `json:"self"`
	Total       float64 `json:"total"`
	SelfBefore  float64 `json:"self_before"`
	TotalBefore float64 `json:"total_before"`
}

// profile is a service's flame graph. The baseline is another range, another version, or both.
func (s *server) profile(r *http.Request, f query.Filter) (any, error) {
	base, err := baseline(r, f)
	if err != nil {
		return nil, err
	}
	now, err := s.engine.Profile(r.Context(), query.ProfileQuery{Filter: f, Version: r.Form.Get("version"), Type: r.Form.Get("type")})
	if err != nil {
		return nil, err
	}
	regions, err := s.regions(r.Context(), f)
	if err != nil {
		return nil, err
	}
	root, before := &frame{Name: f.Service}, stacks.NewMerger()
	seconds := [2]float64{meanReported(regions, now.Gaps, f)}
	versions := now.Versions
	if version := r.Form.Get("base_version"); base != nil || version != "" {
		q := query.ProfileQuery{Filter: *cmp.Or(base, &f), Version: cmp.Or(version, r.Form.Get("version")), Type: now.Type}
		was, err := s.engine.Profile(r.Context(), q)
		if err != nil {
			return nil, err
		}
		before, seconds[1] = was.Merger, meanReported(regions, was.Gaps, q.Filter)
		maps.Copy(versions, was.Versions)
	}
	now.Stacks(func(st stacks.Stack) { root.add(st.Frames, func(f *frame) { f.Value += st.Nanos }) })
	before.Stacks(func(st stacks.Stack) { root.add(st.Frames, func(f *frame) { f.Before += st.Nanos }) })
	root.prune(uint64(leastFrame * float64(root.Value)))
	delete(versions, "")
	return map[string]any{
		"type": now.Type, "seconds": seconds[0], "seconds_before": seconds[1],
		"root": root, "functions": functions(now.Merger, before, root), "versions": list(slices.Sorted(maps.Keys(versions))),
	}, nil
}

// functions returns those with the most time, and those whose time changed most.
func functions(now, before *stacks.Merger, root *frame) []*function {
	byName := map[string]*function{}
	for _, f := range now.Functions() {
		byName[f.Name] = &function{Name: f.Name, Self: share(f.Self, root.Value), Total: share(f.Total, root.Value)}
	}
	for _, f := range before.Functions() {
		both := cmp.Or(byName[f.Name], &function{Name: f.Name})
		byName[f.Name], both.SelfBefore, both.TotalBefore = both, share(f.Self, root.Before), share(f.Total, root.Before)
	}
	weight := func(f *function) float64 {
		const totalToSelf = 10 // most of a stack's frames have its whole time as their total
		return max(f.Self, f.SelfBefore, f.Total/totalToSelf, math.Abs(f.Total-f.TotalBefore)/totalToSelf)
	}
	return first(slices.SortedFunc(maps.Values(byName), func(a, b *function) int {
		return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(a.Name, b.Name))
	}), maxFunctions)
}
