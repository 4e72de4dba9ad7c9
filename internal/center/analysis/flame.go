package analysis

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"slices"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/query"
	"tracefold/internal/model/stacks"
)

const (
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

// flame is a service's profile, beside that of a baseline if there is one.
type flame struct {
	Type      string      `json:"type"`
	Root      *frame      `json:"root"`
	Functions []*function `json:"functions"`
	Hot       *function   `json:"hot"` // see hottest
	// Cores is the mean over the whole windows in which the version ran, or 0 if there are none.
	Cores       float64  `json:"cores"`
	CoresBefore float64  `json:"cores_before"`
	Versions    []string `json:"versions"`
	Without     []string `json:"without"`
	// Coarsened means that some windows gave up stacks or names, so functions or whole versions may be missing.
	Coarsened bool `json:"coarsened"`
	// Deeper means that some of the range's stacks were cut at maxFrameDepth.
	Deeper bool `json:"deeper,omitempty"`
	// Operation is the one that was asked for, unless the service's samples name none. All of them are then shown.
	Operation  string   `json:"operation"`
	Operations []string `json:"operations"`
	Caveats    []string `json:"caveats"`
}

// profile is a service's flame graph. The baseline is another range, another version, or both.
func (s *Server) profile(r *http.Request, f query.Filter) (any, error) {
	ctx := r.Context()
	s, f.Dimensions = s.ofDetails(), nil // profiles have none
	base, err := baseline(r, f)
	if err != nil {
		return nil, err
	}
	p, err := s.pair(ctx, f, base)
	if err != nil {
		return nil, err
	}
	q := query.ProfileQuery{Filter: p.now, Version: r.Form.Get("version"), Type: r.Form.Get("type"), Operation: r.Form.Get("operation")}
	now, err := s.usage(ctx, q)
	if err == nil && q.Operation != "" && len(now.Operations) == 0 {
		q.Operation = ""
		now, err = s.usage(ctx, q)
	}
	if err != nil {
		return nil, err
	}
	before, versions := &usage{Profile: &query.Profile{Merger: stacks.NewMerger()}}, now.Versions
	// Two versions are compared within the range only if no baseline was asked for. One that has no data gives no columns.
	if version := r.Form.Get("base_version"); p.base != nil || base == nil && version != "" {
		q.Filter, q.Version, q.Type = *cmp.Or(p.base, &f), cmp.Or(version, q.Version), now.Type
		if before, err = s.usage(ctx, q); err != nil {
			return nil, err
		}
		maps.Copy(versions, before.Versions)
	}
	coarse, err := s.engine.CoarsenedStacks(ctx, p.now)
	folded := slices.ContainsFunc(now.Incomplete, func(r ledger.Range) bool { return r.Reason.Code == mark.FoldedAway })
	stacks.ShareTitles(now.Merger, before.Merger)
	root, moved, deeper := &frame{Name: f.Service}, movesOf(now.Merger, before.Merger), false
	now.Stacks(func(st stacks.Stack) {
		now.samples, deeper = now.samples+st.Samples, deeper || len(st.Frames) > maxFrameDepth
		root.add(st.Frames, func(f *frame) { f.Value += st.Nanos })
	})
	before.Stacks(func(st stacks.Stack) {
		before.samples += st.Samples
		names := make([]string, len(st.Frames))
		for i, name := range st.Frames {
			names[i] = moved.name(name)
		}
		root.add(names, func(f *frame) { f.Before += st.Nanos })
	})
	root.prune(uint64(leastFrame * float64(root.Value)))
	delete(versions, "")
	all := functions(now.Merger, before.Merger, root, moved)
	hot, caveats := hottest(all, root, before, now), slices.Clone(now.Caveats)
	if before.Stackless > 0 {
		caveats = append(caveats, "in the baseline, "+query.StacklessCaveat(before.Stackless))
	}
	if before.Stackless > costlierFunction.difference { // then every function seems to have grown
		hot = nil
	}
	return flame{
		Type: now.Type, Root: root, Functions: list(all), Hot: hot,
		Cores: now.cores, CoresBefore: before.cores, Versions: list(slices.Sorted(maps.Keys(versions))), Without: p.without,
		Coarsened: folded || len(coarse) > 0, Deeper: deeper,
		Operation: q.Operation, Operations: list(now.Operations), Caveats: list(caveats),
	}, err
}

// functions puts first those with the most time, and those whose time changed most.
func functions(now, before *stacks.Merger, root *frame, moved moves) []*function {
	byName := map[string]*function{}
	for _, f := range now.Functions() {
		byName[f.Name] = &function{Name: f.Name, Self: share(f.Self, root.Value), Total: share(f.Total, root.Value)}
	}
	for _, f := range before.Functions() {
		f.Name = moved.name(f.Name)
		both := cmp.Or(byName[f.Name], &function{Name: f.Name})
		byName[f.Name], both.SelfBefore, both.TotalBefore = both, share(f.Self, root.Before), share(f.Total, root.Before)
	}
	weight := func(f *function) float64 {
		const totalToSelf = 10 // most of a stack's frames have its whole time as their total
		return max(f.Self, f.SelfBefore, f.Total/totalToSelf, math.Abs(f.Total-f.TotalBefore)/totalToSelf)
	}
	return slices.SortedFunc(maps.Values(byName), func(a, b *function) int {
		return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(a.Name, b.Name))
	})
}
