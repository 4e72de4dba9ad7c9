package analysis

import (
	"cmp"
	"slices"

	"tracefold/internal/center/query"
	"tracefold/internal/center/sums"
)

// path is a line of a call tree. Lines come depth first.
type path struct {
	Depth     int     `json:"depth"`
	Service   string  `json:"service"`
	Operation string  `json:"operation"`
	Now       timing  `json:"now"`
	Before    *timing `json:"before,omitempty"`
	Shifts    []shift `json:"shifts,omitempty"`  // its rate is Calls
	Omitted   int     `json:"omitted,omitempty"` // children too small to list
	novelty
}

// timing is one path in one range. Times on the critical path are per tree.
type timing struct {
	Count    uint64  `json:"count"`
	Errors   uint64  `json:"errors"`
	Calls    float64 `json:"calls"` // for each span of its parent
	P50      *int64  `json:"p50_ns,omitempty"`
	P99      *int64  `json:"p99_ns,omitempty"`
	Timed    bool    `json:"timed"` // false for a shape of which no tree was dealt
	Own      float64 `json:"own_ns"`
	Critical float64 `json:"critical_ns"` // with all that is below it
}

// outliner lists the paths that matter most.
type outliner struct {
	both     *sides // if two ranges are compared
	critical map[*query.Path]float64
	chosen   map[*query.Path]bool
	trees    [2]uint64
	spare    int // lines for calls that are gone
	lines    []path
}

// outline lists about so many of now's paths. If both is set, each is beside the same one of the baseline, and those that are gone follow.
// omitted is how many paths at the top it leaves out.
func outline(now *query.Path, trees uint64, most int, both *sides) (_ []path, omitted int) {
	o := &outliner{both: both, critical: map[*query.Path]float64{}, trees: [2]uint64{trees}, spare: most}
	var before *query.Path
	if both != nil && both.before.Trees > 0 {
		before = both.before.Paths
		o.trees[1] = before.Trees()
		o.sum(before)
	}
	o.sum(now)
	o.choose(now, most)
	tops := slices.SortedStableFunc(slices.Values(now.Children), func(a, b *query.Path) int { return cmp.Compare(o.critical[b], o.critical[a]) })
	omitted = o.list(tops, now, before, 0, novelty{})
	return list(o.lines), omitted
}

func (o *outliner) sum(p *query.Path) float64 {
	total := p.Critical
	for _, c := range p.Children {
		total += o.sum(c)
	}
	o.critical[p] = total
	return total
}

// choose picks the paths with the most critical time, and of equal ones those nearest the top. So none is without its parent.
func (o *outliner) choose(root *query.Path, most int) {
	all := slices.Clone(root.Children)
	for i := 0; i < len(all); i++ {
		all = append(all, all[i].Children...)
	}
	slices.SortStableFunc(all, func(a, b *query.Path) int { return cmp.Compare(o.critical[b], o.critical[a]) })
	o.chosen = map[*query.Path]bool{}
	for _, p := range first(all, most) {
		o.chosen[p] = true
	}
}

// list adds some siblings and what is below them. It returns how many it left out.
// Below a call that the baseline lacks, parentBefore is nil, and all has that call's novelty.
func (o *outliner) list(siblings []*query.Path, parent, parentBefore *query.Path, depth int, inherited novelty) (omitted int) {
	for _, p := range siblings {
		if !o.chosen[p] {
			omitted++
			continue
		}
		at, before := len(o.lines), parentBefore.Child(p.Op)
		line := path{Depth: depth, Service: p.Op.Service, Operation: p.Op.Name, Now: o.timing(p, parent, o.trees[0]), novelty: inherited}
		if before != nil {
			line.Before = new(o.timing(before, parentBefore, o.trees[1]))
			line.Shifts = tableSigmas.shifts(pathTally(before, cmp.Or(parentBefore.Count, o.trees[1])), pathTally(p, cmp.Or(parent.Count, o.trees[0])))
		} else if parentBefore != nil {
			line.novelty = noveltyOf(o.both.before.ofCall(parent, p, o.both.now))
		}
		o.lines = append(o.lines, line)
		below := o.list(p.Children, p, before, depth+1, line.novelty)
		o.lines[at].Omitted = below
	}
	if parentBefore == nil {
		return omitted
	}
	for _, p := range parentBefore.Children {
		if parent.Child(p.Op) != nil || o.both.now.ofCall(parentBefore, p, o.both.before) != absent {
			continue
		}
		if o.spare--; o.spare < 0 {
			omitted++
			continue
		}
		was := o.timing(p, parentBefore, o.trees[1])
		o.lines = append(o.lines, path{Depth: depth, Service: p.Op.Service, Operation: p.Op.Name, Before: &was, Shifts: []shift{{traffic, was.Calls, 0}}, novelty: novelty{Gone: true}})
	}
	return omitted
}

func (o *outliner) timing(p, parent *query.Path, trees uint64) timing {
	n := float64(trees)
	return timing{
		Count:    p.Count,
		Errors:   p.Errors,
		Calls:    share(p.Count, cmp.Or(parent.Count, trees)),
		P50:      quantile(p.Durations, 0.5),
		P99:      quantile(p.Durations, 0.99),
		Timed:    len(p.Durations) > 0,
		Own:      p.Critical / n,
		Critical: o.critical[p] / n,
	}
}

// pathTally has a path's calls for each of so many parents as its rate.
func pathTally(p *query.Path, parents uint64) *tally {
	t := tally{Estimate: sums.Weigh(sums.Value{Count: p.Count, Errors: p.Errors, Durations: p.Durations}, 1)}
	t.Count, t.Errors = p.Received, p.Failed
	t.rate, t.seconds = share(p.Count, parents), float64(parents)
	return &t
}
