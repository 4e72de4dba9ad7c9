package query

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"tracefold/internal/calltree"
	"tracefold/internal/model/hist"
	"tracefold/internal/regen"
	"tracefold/internal/span"
)

// DefaultDealt is how many spans a ShapeQuery deals for its critical paths, unless it says otherwise.
const DefaultDealt = 1_000_000

// lottery picks the blocks to deal, by priority sampling: a block's chance grows
// with the time that its top spans took, and falls with the cost of dealing it.
type lottery struct {
	budget, spans int
	random        *rand.Rand
	tickets       []ticket
	threshold     float64 // the highest priority that lost
}

type ticket struct {
	*groupPaths
	block          int
	size, priority float64
}

func (t ticket) spans() int { return int(t.Blocks[t.block].Spans) }

func newLottery(budget int) *lottery {
	return &lottery{budget: budget, random: rand.New(rand.NewPCG(1, 1))} // the same question gets the same answer
}

func (l *lottery) enter(g *groupPaths) {
	for i, b := range g.Blocks {
		var nanos float64
		for _, c := range b.Cells {
			if g.roles[c.Path] != top {
				continue
			}
			for _, bin := range c.Bins {
				nanos += float64(bin.Count) * float64(1+hist.Value(bin.Bucket, int(g.Habits[c.Path].Scale)))
			}
		}
		t := ticket{groupPaths: g, block: i, size: nanos / math.Sqrt(float64(b.Spans))}
		if t.priority = t.size / (1 - l.random.Float64()); t.priority > l.threshold {
			l.tickets, l.spans = append(l.tickets, t), l.spans+t.spans()
		}
	}
	if l.spans/2 > l.budget {
		l.draw()
	}
}

// draw keeps the highest priorities, until they have spent the budget.
func (l *lottery) draw() {
	slices.SortFunc(l.tickets, func(a, b ticket) int { return cmp.Compare(b.priority, a.priority) })
	l.spans = 0
	for i, t := range l.tickets {
		if l.spans >= l.budget {
			l.threshold, l.tickets = t.priority, slices.Delete(l.tickets, i, len(l.tickets))
			return
		}
		l.spans += t.spans()
	}
}

// timer adds dealt trees to the paths of all shapes, and to those of their own shape.
type timer struct {
	all     *Path
	byShape map[uint64]*Path
	trees   int

	forest calltree.Forest
	ids    []uint64
	blame  []int64
	paths  []*Path
}

// time deals the lottery's blocks, and fills in Critical.
func (t *timer) time(ctx context.Context, l *lottery) error {
	var blocks regen.Blocks
	l.draw()
	for i, won := range l.tickets {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		weight := max(1, l.threshold/won.size)
		blocks.Deal(won.Group, won.block, uint64(i), func(tree []regen.Timed) {
			for at, s := range tree {
				if won.roles[s.Path] == top {
					t.add(won.groupPaths, tree[at:at+int(s.Size)], weight)
				}
			}
		})
	}
	// Each top's time is known exactly, so the sample only has to share it out.
	for _, p := range t.all.Children {
		if p.dealt > 0 {
			p.scaleCritical(p.Durations.Sum() / p.dealt)
		}
	}
	for _, root := range t.byShape {
		if p := root.Children[0]; p.dealt > 0 {
			p.scaleCritical(float64(p.Count) * p.Durations.Sum() / float64(p.Durations.Count()) / p.dealt)
		}
	}
	return nil
}

func (t *timer) add(g *groupPaths, tree []regen.Timed, weight float64) {
	t.trees++
	t.ids, t.blame = append(t.ids[:0], make([]uint64, len(tree))...), append(t.blame[:0], make([]int64, len(tree))...)
	t.forest.Build(len(tree), func(i int) *span.Span { tree[i].Op = g.ops[tree[i].Path]; return &tree[i].Span })
	t.forest.CriticalPath(0, func(i int32, nanos int64) { t.blame[i] = nanos })
	for i, s := range slices.Backward(tree) {
		// Until now it held the sum of its children's.
		if t.ids[i] = shapeID(s.Op, g.Paths[s.Path].Status, t.ids[i]); i > 0 {
			t.ids[t.forest.Parent(int32(i))] += t.ids[i]
		}
	}
	t.addTo(t.all, tree, weight, false)
	if root := t.byShape[t.ids[0]]; root != nil {
		t.addTo(root, tree, weight, true)
	}
}

func (t *timer) addTo(root *Path, tree []regen.Timed, weight float64, durations bool) {
	t.paths = t.paths[:0]
	for i, s := range tree {
		parent := root
		if i > 0 {
			parent = t.paths[t.forest.Parent(int32(i))]
		}
		p := parent.byOp[s.Op.Hash]
		if p == nil { // it is too deep
			p = parent
		} else if durations {
			p.Durations = p.Durations.Add(hist.Index(s.Duration()), uint64(math.Round(weight)))
		}
		p.Critical += weight * float64(t.blame[i])
		t.paths = append(t.paths, p)
	}
	t.paths[0].dealt += weight * float64(tree[0].Duration())
}
