package fidelity

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tracefold/internal/span"
)

const (
	// fewestSamples is how many slow spans of an operation, or messages of a topic, it takes to be judged.
	fewestSamples = 100
	slowPercent   = 5
	// shortWait is the wait, in nanoseconds, below which an error counts as a share of this one.
	shortWait = 1e6
)

// ending is a span's duration, which is negated if the span ends after its tree's root.
type ending float32

func (e ending) duration() ending { return max(e, -e) }

func (t *Tally) addWaits(tree []int32) {
	root := &t.spans[tree[0]]
	for _, i := range tree[1:] {
		s, op := &t.spans[i], t.opOf[i]
		if e := ending(s.Duration()); root.Parent == 0 && s.End > root.End {
			op.endings = append(op.endings, -e)
		} else if root.Parent == 0 {
			op.endings = append(op.endings, e)
		}
		if p := &t.spans[t.forest.Parent(i)]; s.Op.Kind == span.KindConsumer && p.Op.Kind == span.KindProducer {
			topic := cmp.Or(t.rowOf[i].Value(span.DimTopic), s.Op.Name)
			t.waits[topic] = append(t.waits[topic], float32(max(s.Start-p.End, 0)))
		}
	}
}

// outlasting is the share of an operation's slow spans that end after their root.
// Coarse clocks give many spans one duration. If only some of those are slow, each counts in part.
func (op *operation) outlasting() float64 {
	slices.SortFunc(op.endings, func(a, b ending) int { return cmp.Compare(b.duration(), a.duration()) })
	slow := len(op.endings) * slowPercent / 100
	if slow == 0 {
		return 0
	}
	var above, tied, lateAbove, lateTied float64
	for _, e := range op.endings {
		late := 0.0
		if math.Signbit(float64(e)) {
			late = 1
		}
		switch least := op.endings[slow-1].duration(); {
		case e.duration() > least:
			above, lateAbove = above+1, lateAbove+late
		case e.duration() == least:
			tied, lateTied = tied+1, lateTied+late
		}
	}
	return (lateAbove + lateTied*(float64(slow)-above)/tied) / float64(slow)
}

func (out figures) waits(want, got *Tally) {
	raise := func(m *measure, value float64, where string) {
		f := out[m]
		f.raise(value, func() string { return where })
		out[m] = f
	}
	for key, w := range want.ops {
		if g := got.ops[key]; g != nil && len(w.endings)*slowPercent/100 >= fewestSamples {
			a, b := w.outlasting(), g.outlasting()
			raise(afterRoot, math.Abs(a-b), fmt.Sprintf("%v has %.1f%%, real %.1f%%", w, 100*b, 100*a))
		}
	}
	for topic, w := range want.waits {
		if g := got.waits[topic]; len(g) > 0 && len(w) >= fewestSamples {
			for _, percent := range []int{50, 99} {
				a, b := percentile(w, percent), percentile(g, percent)
				raise(queueWait, math.Abs(a-b)/max(a, shortWait), fmt.Sprintf("%q has a p%d of %.1f ms, real %.1f", topic, percent, b/1e6, a/1e6))
			}
		}
	}
}
