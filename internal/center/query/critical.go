package query

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/calltree"
	"tracefold/internal/model/group"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// DefaultDealt is how many spans a ShapeQuery deals for its critical paths, unless it says otherwise.
const DefaultDealt = 100_000

// lottery shares a budget of spans among blocks. A block's share of trees grows with
// the time that its top spans took, and falls with the root of what one costs to deal.
type lottery struct {
	budget  float64
	tickets []ticket
}

type ticket struct {
	*groupPaths
	block *group.Block
	merit float64
}

// trees returns how many of its trees a ticket gets on average, at so many for each unit of merit.
func (t ticket) trees(rate float64) float64 { return min(rate*t.merit, float64(t.block.Pieces)) }

func (t ticket) cost() float64 { return float64(t.block.Spans) / float64(t.block.Pieces) }

// tickets returns those of a group's blocks, and about the memory that they keep.
func (g *groupPaths) tickets() (all []ticket, bytes int64) {
	const cellBytes, binBytes = 64, 8
	for i, b := range g.Blocks {
		t := ticket{groupPaths: g, block: &g.Blocks[i]}
		for _, c := range b.Cells {
			bytes += cellBytes + binBytes*int64(len(c.Bins))
			if g.roles[c.Path] != top {
				continue
			}
			for _, bin := range c.Bins {
				t.merit += g.weights[c.Path] * float64(bin.Count) * float64(1+g.Grid(c.Path).Value(bin.Bucket))
			}
		}
		if t.merit /= math.Sqrt(t.cost()); t.merit > 0 {
			all = append(all, t)
		}
	}
	return all, bytes
}

// rate returns the trees for each unit of merit that spend the budget, or deal everything.
func (l *lottery) rate() float64 {
	const steps, least = 2048, -100.0 // eighths of an octave
	rate := func(step int) float64 { return math.Exp2(least + float64(step)/8) }
	return rate(sort.Search(steps, func(step int) bool {
		var spans float64
		for _, t := range l.tickets {
			spans += t.trees(rate(step)) * t.cost()
		}
		return spans >= l.budget
	}))
}

// win is a ticket that gets some trees.
type win struct {
	ticket
	pieces uint32
	weight float64 // how many of the block's trees each stands for
	seed   uint64
	spans  []regen.Timed // once they are dealt
}

func (l *lottery) draw() (wins []win) {
	rate, luck := l.rate(), 0.5 // the same question gets the same answer
	for i, t := range l.tickets {
		share := t.trees(rate)
		if luck += share / math.Ceil(share); luck >= 1 {
			wins = append(wins, win{
				ticket: t,
				pieces: uint32(math.Ceil(share)),
				weight: float64(t.block.Pieces) / share,
				seed:   uint64(i),
			})
			luck--
		}
	}
	return wins
}

// deal keeps the subtrees under the tops.
func (w *win) deal(blocks *regen.Blocks) {
	sample := w.block
	if w.pieces < sample.Pieces {
		sample = w.Thin(sample, w.pieces, rand.New(rand.NewPCG(w.seed, 1)).Float64)
	}
	blocks.Assign(w.Group, sample, w.seed, func(tree []regen.Timed) {
		for at, s := range tree {
			if w.roles[s.Path] == top {
				w.spans = append(w.spans, tree[at:at+int(s.Size)]...)
			}
		}
	})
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
	wins := l.draw()
	runs := slices.Collect(slices.Chunk(wins, 1+len(wins)/(2*readers)))
	err := inOrder(ctx, len(runs), func(i int) ([]win, error) {
		var blocks regen.Blocks
		for j := 0; j < len(runs[i]) && ctx.Err() == nil; j++ {
			runs[i][j].deal(&blocks)
		}
		return runs[i], nil
	}, func(run []win) error {
		for _, w := range run {
			for rest := w.spans; len(rest) > 0; rest = rest[rest[0].Size:] {
				t.add(w.groupPaths, rest[:rest[0].Size], w.weight*w.weights[rest[0].Path])
			}
		}
		return nil
	})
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
	return err
}

func (t *timer) add(g *groupPaths, tree []regen.Timed, weight float64) {
	t.trees++
	t.ids = reuse.Zeroed(t.ids, len(tree))
	t.blame = reuse.Zeroed(t.blame, len(tree))
	t.forest.Build(len(tree), func(i int) *span.Span { tree[i].Op = g.ops[tree[i].Path]; return &tree[i].Span })
	t.forest.CriticalPath(0, func(i int32, nanos int64) { t.blame[i] = nanos })
	for i, s := range slices.Backward(tree) {
		// Until now it held the sum of its children's.
		t.ids[i] = shapeID(s.Op, g.Paths[s.Path].Status, t.ids[i])
		if i > 0 {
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
