package fidelity

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"tracefold/internal/span"
)

// featureNames says what the classifier sees of a span.
var featureNames = [...]string{
	"duration", "tree's duration",
	"share of the tree", "share of the parent",
	"start in the parent", "end in the parent",
	"gap after the last sibling", "ratio to the last sibling",
	"time before the first child", "time after the last child",
	"longest child's share", "children", "kind",
	"failed", "parent failed",
	"attributes", "attributes equal to the parent's",
	"same resource as the parent", "same resource as the last sibling",
	"operation",
}

const (
	features    = len(featureNames)
	maxExamples = 20_000
	bins        = 32
	rounds      = 60
	treeDepth   = 4
)

type example struct {
	x    [features]float32
	test bool // held out; decided by tree, since a tree's spans are alike
}

// examples is a uniform sample of spans.
type examples struct {
	kept        []example
	seen, trees uint64
}

func (t *Tally) addExamples(tree []int32) {
	e := &t.examples
	e.trees++
	for _, i := range tree {
		at := e.seen
		e.seen++
		if at < maxExamples {
			e.kept = append(e.kept, example{})
		} else if at = mix(e.seen) % e.seen; at >= maxExamples {
			continue
		}
		e.kept[at] = example{t.featuresOf(i, &t.spans[tree[0]]), mix(e.trees)&1 == 0}
	}
}

func (t *Tally) featuresOf(i int32, top *Span) [features]float32 {
	s, parent, sibling := &t.spans[i], &t.spans[i], &t.spans[i]
	if p := t.forest.Parent(i); p >= 0 {
		siblings := t.forest.Children(p)
		parent, sibling = &t.spans[p], &t.spans[siblings[max(slices.Index(siblings, i)-1, 0)]]
	}
	firstStart, lastEnd, longest := s.End, s.Start, int64(0)
	for _, c := range t.forest.Children(i) {
		firstStart, lastEnd, longest = min(firstStart, t.spans[c].Start), max(lastEnd, t.spans[c].End), max(longest, t.spans[c].Duration())
	}
	inherited := 0
	for _, a := range s.Attrs {
		if !a.Opaque && slices.ContainsFunc(parent.Attrs, func(b span.Attr) bool { return a.Hash == b.Hash }) {
			inherited++
		}
	}
	of := func(nanos int64, whole *Span) float32 { return float32(nanos) / float32(whole.Duration()+1) }
	is := func(yes bool) float32 {
		if yes {
			return 1
		}
		return 0
	}
	sameResource := func(o *Span) float32 {
		return is(s.Resource != nil && o.Resource != nil && s.Resource.Hash == o.Resource.Hash)
	}
	return [features]float32{ // line by line as in featureNames
		float32(s.Duration()), float32(top.Duration()),
		of(s.Duration(), top), of(s.Duration(), parent),
		of(s.Start-parent.Start, parent), of(parent.End-s.End, parent),
		of(s.Start-sibling.End, parent), of(s.Duration(), sibling),
		of(firstStart-s.Start, s), of(s.End-lastEnd, s),
		of(longest, s), float32(len(t.forest.Children(i))), float32(s.Op.Kind),
		is(s.Status == span.StatusError), is(parent.Status == span.StatusError),
		float32(len(s.Attrs)), float32(inherited),
		sameResource(parent), sameResource(sibling),
		float32(t.opOf[i].hash >> 48),
	}
}

// binned is an example as the classifier uses it.
type binned struct {
	x            [features]uint8
	label, score float64 // label is 1 for regenerated
}

// classify trains boosted trees to tell the tallies' spans apart, and reports
// the area under the ROC curve on held-out spans. 0.5 means that it cannot.
func (out figures) classify(want, got *Tally) {
	if min(want.examples.trees, got.examples.trees) < 100 {
		return // it would only learn to know each tree
	}
	train, test := bin(slices.Concat(want.examples.kept, got.examples.kept), len(want.examples.kept))
	var gains [features]float64
	for range rounds {
		grow(train, test, treeDepth, &gains)
	}
	var best []string
	for range 3 {
		f := slices.Index(gains[:], slices.Max(gains[:]))
		best = append(best, featureNames[f])
		gains[f] = -1
	}
	out[classifier] = figure{areaUnderCurve(test), "by " + strings.Join(best, "; ")}
}

// bin replaces each feature by its quantile. The first n examples are the real ones.
func bin(all []example, n int) (train, test []*binned) {
	rows, values := make([]binned, len(all)), make([]float32, len(all))
	for f := range features {
		for i := range all {
			values[i] = all[i].x[f]
		}
		slices.Sort(values)
		var edges []float32
		for b := 1; b < bins; b++ {
			edges = append(edges, values[b*len(values)/bins])
		}
		for i := range all {
			at, _ := slices.BinarySearch(edges, all[i].x[f])
			rows[i].x[f] = uint8(at)
		}
	}
	for i := range rows {
		if i >= n {
			rows[i].label = 1
		}
		if all[i].test {
			test = append(test, &rows[i])
		} else {
			train = append(train, &rows[i])
		}
	}
	return train, test
}

// slope is the first and second derivative of the logistic loss, summed over examples.
type slope struct{ g, h float64 }

func (s slope) gain() float64 { return s.g * s.g / (s.h + 5) }

// grow fits one tree to train, and adds its output to the scores of train and test.
func grow(train, test []*binned, depth int, gains *[features]float64) {
	var total slope
	var byBin [features][bins]slope
	for _, r := range train {
		p := 1 / (1 + math.Exp(-r.score))
		g, h := r.label-p, p*(1-p)
		total = slope{total.g + g, total.h + h}
		for f := 0; f < features && depth > 0; f++ {
			b := &byBin[f][r.x[f]]
			b.g += g
			b.h += h
		}
	}
	feature, limit, best := 0, 0, 0.0
	for f := range byBin {
		var left slope
		for b, s := range byBin[f] {
			left = slope{left.g + s.g, left.h + s.h}
			if gain := left.gain() + (slope{total.g - left.g, total.h - left.h}).gain() - total.gain(); gain > best+1e-9 {
				feature, limit, best = f, b, gain
			}
		}
	}
	if best == 0 {
		for _, r := range slices.Concat(train, test) {
			r.score += 0.3 * total.g / (total.h + 5)
		}
		return
	}
	gains[feature] += best
	part := func(rows []*binned) (n int) {
		for i, r := range rows {
			if int(r.x[feature]) <= limit {
				rows[n], rows[i], n = r, rows[n], n+1
			}
		}
		return n
	}
	a, b := part(train), part(test)
	grow(train[:a], test[:b], depth-1, gains)
	grow(train[a:], test[b:], depth-1, gains)
}

// areaUnderCurve is the chance that a regenerated example outscores a real one.
func areaUnderCurve(rows []*binned) float64 {
	slices.SortFunc(rows, func(a, b *binned) int { return cmp.Compare(a.score, b.score) })
	var wins, genuine, regenerated float64
	for len(rows) > 0 {
		var tied [2]float64
		for score := rows[0].score; len(rows) > 0 && rows[0].score == score; rows = rows[1:] {
			tied[int(rows[0].label)]++
		}
		wins += tied[1] * (genuine + tied[0]/2)
		genuine += tied[0]
		regenerated += tied[1]
	}
	if genuine*regenerated == 0 {
		return 0.5
	}
	return wins / (genuine * regenerated)
}
