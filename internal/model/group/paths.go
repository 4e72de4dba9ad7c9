package group

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/tree"
)

// draft is a path while its group is being built. What every span needs of it fills one cache line.
type draft struct {
	key      uint64 // its parent and tree.Node.Call
	next     uint32 // the path of the span that last followed it in preorder
	sampled  uint32
	gaps     [2]gapSum // when it opens a stage, and when it joins one
	finishes [tree.Last + 1]uint32
	first    *tree.Node
	outside  uint32 // its place in Builder.outsides, or 0
	parent   int32
}

// gapSum has a count in its low half and a sum in its high one.
type gapSum uint64

const mostGaps = 1 << 24

func (s gapSum) or(otherwise float32) float32 {
	return (&mean{float32(s >> 32), uint32(s)}).or(otherwise)
}

// outside is what a path's spans that are not inside their parents have in common.
type outside struct {
	distance [2][tree.Places]mean  // in trees that are dealt, and in timed ones, which keep their own
	skewed   int32                 // votes; see UsualStart
	outlasts [tree.Last + 1]uint32 // the finishes of those that outlast their parents
}

// standing is where a draft comes among its siblings.
type standing struct {
	fairUpTo uint32  // the families from this one on were sampled for the sake of other paths
	position float32 // from 0 to 1
	moved    mean
}

type mean struct {
	sum float32
	n   uint32
}

func (m *mean) add(v float32) {
	if m.n < 1<<16 { // the sum stays precise
		m.sum += v
		m.n++
	}
}

func (m *mean) or(otherwise float32) float32 {
	if m.n == 0 {
		return otherwise
	}
	return m.sum / float32(m.n)
}

// samples is how many of a path's spans show its order among its siblings.
const samples = 96

// family is the children of a span that has several, as a stretch of Builder.siblings.
type family struct{ from, to int }

// weight is how much some siblings' stages count. A coarse clock makes an instant of a short call,
// which then seems to precede those that it ran beside. So they only count if there are no others.
func weight(siblings []sibling) uint32 {
	if slices.ContainsFunc(siblings, func(s sibling) bool { return s.instant }) {
		return 1
	}
	return 64
}

// A tree that is alone in its group has nothing to share cells with. Up to this size, each of its spans gets a path of its own.
const exactSpans = 2048

// findPaths gives every span a draft path, and samples families.
func (b *Builder) findPaths() {
	b.draftOf.Reset(min(len(b.paths), 512))
	b.drafts, b.standings, b.families, b.siblings = b.drafts[:0], b.standings[:0], b.families[:0], b.siblings[:0]
	b.outsides = append(b.outsides[:0], outside{})
	for m := 0; m < len(b.members) && b.left >= 0; m++ {
		b.prefetch(b.members, m)
		nodes, paths := b.members[m].Nodes, b.pathsOf(&b.members[m])
		b.members[m].top = nodes[0].Bucket
		wanted := b.set.upTo(len(nodes))
		b.walk(nodes, paths, wanted, b.members[m].timed)
		for i := range wanted.drain {
			if b.sample(nodes, paths, i) {
				b.addFamily(nodes[i:], paths[i:])
			}
		}
	}
}

// walk gives each span of one piece its path, and adds to wanted the spans whose families may be worth sampling.
func (b *Builder) walk(nodes []tree.Node, paths []uint32, wanted set, timed bool) {
	alone, p := len(b.members) == 1 && len(nodes) <= exactSpans, uint32(0)
	if len(b.drafts) == 0 {
		b.addDraft(0, &nodes[0], -1)
	}
	paths[0] = 0
	for i := uint32(1); int(i) < len(nodes); i++ {
		n, call := &nodes[i], i
		if !alone {
			call = n.Call()
		}
		before, parent := p, i-n.Up
		key := uint64(paths[parent]+1)<<32 | uint64(call)
		if p = b.drafts[p].next; b.drafts[p].key != key {
			if p = b.draftOf.Add(key, uint32(len(b.drafts))); int(p) == len(b.drafts) {
				b.addDraft(key, n, int32(paths[parent]))
			}
			b.drafts[before].next = p
		}
		paths[i] = p
		d := &b.drafts[p]
		wanted[parent/64] |= uint64(boolInt(d.sampled < samples)&boolInt(nodes[parent].Size() > n.Size()+1)) << (parent % 64)
		if n.Place() != tree.Inside {
			b.addOutside(d, nodes, i, timed)
			continue
		}
		d.finishes[n.Finish()]++
		gap := &d.gaps[boolInt(n.With())]
		*gap += (gapSum(n.Gap)<<32 | 1) & -gapSum(boolInt(!n.Repeats())&boolInt(uint32(*gap) < mostGaps))
	}
}

func (b *Builder) addDraft(key uint64, first *tree.Node, parent int32) {
	b.drafts, b.standings = append(b.drafts, draft{key: key, first: first, parent: parent}), append(b.standings, standing{position: 0.5})
	b.left -= pathCost
}

// addOutside counts span i, which is not inside its parent.
func (b *Builder) addOutside(d *draft, nodes []tree.Node, i uint32, timed bool) {
	if d.outside == 0 {
		d.outside, b.outsides = uint32(len(b.outsides)), append(b.outsides, outside{})
	}
	n, o := &nodes[i], &b.outsides[d.outside]
	if n.Place().Outlasts() {
		o.outlasts[n.Finish()]++
	} else {
		d.finishes[n.Finish()]++
	}
	o.distance[boolInt(timed)][n.Place()].add(float32(n.Distance()))
	fits := nodes[i-1].Size() == n.Size()+1 && n.Bucket <= nodes[i-1].Bucket
	o.skewed += int32(3*boolInt(fits) - 2) // two in three must
}

// sample reports whether a family has a path that needs more samples.
func (b *Builder) sample(nodes []tree.Node, paths []uint32, i int) (needed bool) {
	last := uint32(0)
	for c := i + 1; c < i+int(nodes[i].Size()); c += int(nodes[c].Size()) {
		if d := &b.drafts[paths[c]]; d.sampled < samples && paths[c] != last {
			d.sampled++
			b.standings[paths[c]].fairUpTo = uint32(len(b.families)) + 1
			needed = true
		}
		last = paths[c]
	}
	return needed
}

// sibling is one child in a family.
type sibling struct {
	path, stage      uint32
	repeats, instant bool
}

// addFamily adds that of the first of some nodes.
func (b *Builder) addFamily(nodes []tree.Node, paths []uint32) {
	from, stage := len(b.siblings), uint32(0)
	for c := uint32(1); c < nodes[0].Size(); c += nodes[c].Size() {
		stage += uint32(boolInt(!nodes[c].With()))
		b.siblings = append(b.siblings, sibling{paths[c], stage, nodes[c].Repeats(), nodes[c].Bucket == 0})
	}
	b.families = append(b.families, family{from, len(b.siblings)})
}

func (b *Builder) siblingsOf(f family) []sibling { return b.siblings[f.from:f.to] }

// findOrder gives each draft a position among its siblings. The mean rank is a
// start, but depends on which siblings were there. So each family then hands its
// members' positions out again in the order that it really had.
func (b *Builder) findOrder() {
	positions := b.positions
	for round := 0; round < 3 && len(b.families) > 0; round++ {
		for _, f := range b.families {
			siblings := b.siblingsOf(f)
			positions = positions[:0]
			for i, s := range siblings {
				if round == 0 {
					positions = append(positions, (float32(i)+0.5)/float32(len(siblings)))
				} else {
					positions = append(positions, b.standings[s.path].position)
				}
			}
			if round > 0 {
				sortFew(positions)
			}
			for i, s := range siblings {
				b.standings[s.path].moved.add(positions[i])
			}
		}
		for i := range b.standings {
			d := &b.standings[i]
			if round == 0 {
				d.position = d.moved.or(d.position)
			} else {
				d.position += 0.7 * (d.moved.or(d.position) - d.position)
			}
			d.moved = mean{}
		}
	}
	b.positions = positions
}

// numberPaths numbers the drafts breadth first, and renumbers every span's path. It puts each family in their order.
func (b *Builder) numberPaths(g *Group, scale func(row uint32) uint8) {
	n := len(b.drafts)
	b.numbers, b.pathList, b.usualStarts = reuse.Zeroed(b.numbers, 4*n), reuse.Resize(b.pathList, n), reuse.Resize(b.usualStarts, n)
	g.Paths, g.UsualStarts = b.pathList, b.usualStarts
	// first is where each draft's children start in sorted, or 0.
	sorted, first, number, queue := b.numbers[:n], b.numbers[n:2*n], b.numbers[2*n:3*n], b.numbers[3*n:3*n+1]
	for d := 1; d < n; d++ {
		first[b.drafts[d].parent]++
	}
	for d, end := 0, uint32(1); d < n; d++ {
		end += first[d]
		first[d] = end * uint32(boolInt(first[d] > 0))
	}
	for d := n - 1; d > 0; d-- {
		first[b.drafts[d].parent]--
		sorted[first[b.drafts[d].parent]] = uint32(d)
	}
	for from, to := 1, 1; from < n; from = to {
		for to < n && b.drafts[sorted[to]].parent == b.drafts[sorted[from]].parent {
			to++
		}
		slices.SortStableFunc(sorted[from:to], func(i, j uint32) int { return cmp.Compare(b.standings[i].position, b.standings[j].position) })
	}
	b.fairUpTo = b.fairUpTo[:0]
	for p := range g.Paths {
		d, path := queue[p], &g.Paths[p]
		number[d], *path = uint32(p), b.drafts[d].path(b.forest, number)
		path.First = int32(len(queue))
		b.fairUpTo = append(b.fairUpTo, b.standings[d].fairUpTo)
		for at := first[d]; at > 0 && int(at) < n && b.drafts[sorted[at]].parent == int32(d); at++ {
			queue = append(queue, sorted[at])
		}
		path.End, g.UsualStarts[p] = int32(len(queue)), b.drafts[d].usualStart(&b.outsides[b.drafts[d].outside], scale(path.Row))
		g.UsualStarts[p].Hangs = g.hangs(int32(p))
	}
	for i, d := range b.paths {
		b.paths[i] = number[d]
	}
	for i := range b.siblings {
		b.siblings[i].path = number[b.siblings[i].path]
	}
	for _, f := range b.families {
		sortSiblings(b.siblingsOf(f))
	}
}

// sortSiblings puts them in order of path, and keeps that of equal ones.
func sortSiblings(siblings []sibling) {
	if len(siblings) > 48 {
		slices.SortStableFunc(siblings, func(x, y sibling) int { return cmp.Compare(x.path, y.path) })
		return
	}
	for i, s := range siblings {
		for ; i > 0 && siblings[i-1].path > s.path; i-- {
			siblings[i] = siblings[i-1]
		}
		siblings[i] = s
	}
}

func (d *draft) path(f *tree.Forest, number []uint32) Path {
	l := f.Label(d.first)
	p := Path{Row: l.Row, Operation: f.Ops[l.Row], Shift: l.Shift, Status: d.first.Status(), Parent: -1}
	if d.parent >= 0 {
		p.Parent = int32(number[d.parent])
	}
	return p
}

func (d *draft) usualStart(out *outside, scale uint8) UsualStart {
	h := UsualStart{Gap: level(d.gaps[0].or(d.gaps[1].or(64))), Offset: level(d.gaps[1].or(0)), Scale: scale, Skewed: out.skewed > 0}
	for place := 0; d.outside > 0 && place < tree.Places; place++ {
		switch m := cmp.Or(out.distance[0][place], out.distance[1][place]); {
		case m.n == 0:
		case !tree.Place(place).Measured():
			h.Distance[place] = 1
		default:
			h.Distance[place] = uint8(min(m.or(0)+0.5, 63))
		}
	}
	if tied := uint64(d.finishes[tree.Close] + d.finishes[tree.Last]); tied > uint64(d.finishes[tree.Behind]) {
		h.Tie = 1 + uint8((8*uint64(d.finishes[tree.Last])+tied/2)/tied)
	}
	switch o := &out.outlasts; {
	case o[tree.Queued] > 0:
		h.Queued = true
	case o[tree.AwaitedNear] > 4*(o[tree.Alone]+o[tree.AwaitedFar]):
		h.Awaited = tree.AwaitedNear
	case o[tree.AwaitedNear]+o[tree.AwaitedFar] > 4*o[tree.Alone]:
		h.Awaited = tree.AwaitedFar
	}
	if d.first.Amid() {
		h.Tie, h.Gap = amidTie, amidGap
	} else if h.Amid() {
		h.Gap--
	}
	return h
}

// level returns the index of the nearest of Shares to a number of 255ths.
func level(gap float32) (i uint8) {
	for _, bound := range levelBounds {
		i += uint8(boolInt(gap > bound))
	}
	return i
}

var levelBounds = func() (bounds [len(Shares) - 1]float32) {
	for i := range bounds {
		bounds[i] = float32(255 * math.Sqrt(Shares[i]*Shares[i+1]))
	}
	return bounds
}()

// fair reports whether a family was sampled for the sake of one of two neighbours. Families that
// have some rare path are all sampled, and would otherwise outvote the usual ones on common paths.
func (b *Builder) fair(family int, x, y sibling) bool {
	return uint32(family) < max(b.fairUpTo[x.path], b.fairUpTo[y.path])
}

// findLoops finds the paths whose spans, when they share a stage with another of their operation, mostly follow it.
func (b *Builder) findLoops(g *Group) {
	b.votes = reuse.Zeroed(b.votes, len(g.Paths))
	votes := b.votes
	for n, f := range b.families {
		siblings := b.siblingsOf(f)
		weight := int(weight(siblings))
		for i, s := range siblings[1:] {
			if before := siblings[i]; g.Paths[s.path].Operation == g.Paths[before.path].Operation && s.stage == before.stage && b.fair(n, s, before) {
				// Either may have come first, if their paths differ.
				votes[s.path] += weight * (5*boolInt(s.repeats || s.path != before.path && before.repeats) - 4)
			}
		}
	}
	for p, v := range votes {
		g.UsualStarts[p].Loop = v > 0 && g.Paths[g.Paths[p].Parent].End-g.Paths[g.Paths[p].Parent].First > 1
	}
}

// keepStages hands a family's stages out again in rising order. Siblings that came
// in an unusual order then still show how many of them ran together. An instant takes
// no part, and never breaks a stage: it shares a neighbour's if it lay in it, or if both neighbours do.
func (b *Builder) keepStages(siblings []sibling) {
	b.stages = b.stages[:0]
	for _, s := range siblings {
		if !s.instant {
			b.stages = append(b.stages, s.stage)
		}
	}
	sortFew(b.stages)
	rest, last := b.stages, uint32(0)
	for i := range siblings {
		switch s := &siblings[i]; {
		case !s.instant:
			s.stage, last, rest = rest[0], rest[0], rest[1:]
		case len(rest) > 0 && rest[0] == last, s.stage == last:
			s.stage = last
		case len(rest) > 0 && s.stage == rest[0]:
			last = s.stage
		default:
			s.stage = uint32(len(siblings) + 1 + i) // one of its own
		}
	}
}

// junctionCounts is how two neighbours met: by whether the first had joined a stage, and the second did.
type junctionCounts struct {
	key    uint64 // the second's path, and Junction.After
	counts [2][2]uint32
}

// findJunctions measures how often neighbours in the order of paths share a stage.
func (b *Builder) findJunctions(g *Group) {
	b.junctions = b.junctions[:0]
	b.junctionOf.Reset(len(g.Paths) / 2)
	b.findLoops(g)
	for n, f := range b.families {
		siblings := b.siblingsOf(f)
		b.keepStages(siblings)
		joined := 0
		for i, s := range siblings[1:] {
			if g.Repeats(int32(s.path), int32(siblings[i].path)) {
				siblings[i+1].stage = siblings[i].stage
				continue
			}
			key := uint64(s.path)<<32 | uint64(After(int32(s.path), int32(siblings[i].path), i+2 == len(siblings) || siblings[i+2].path != s.path))
			with := boolInt(s.stage == siblings[i].stage)
			if b.fair(n, s, siblings[i]) {
				at := int(b.junctionOf.Add(key, uint32(len(b.junctions))+1)) - 1
				if at == len(b.junctions) {
					b.junctions = append(b.junctions, junctionCounts{key: key})
				}
				b.junctions[at].counts[joined][with] += weight(siblings[max(i-1, 0) : i+2])
			}
			joined = with
		}
	}
	for _, found := range b.junctions {
		key, counts := found.key, found.counts
		j := Junction{After: int32(key)}
		for joined, c := range counts {
			if c == [2]uint32{} {
				c = counts[1-joined]
			}
			j.Chance[joined] = uint8(math.Round(Certain * float64(c[1]) / float64(c[0]+c[1])))
		}
		if h := &g.UsualStarts[key>>32]; j.Chance != [2]uint8{} {
			h.With = append(h.With, j)
			g.UsualStarts[g.Paths[key>>32].Parent].Parallel = true
		}
	}
	for i := range g.UsualStarts {
		h := &g.UsualStarts[i]
		slices.SortFunc(h.With, func(x, y Junction) int { return cmp.Compare(x.After, y.After) })
		if len(h.With) == 0 {
			h.Offset = 0
		}
	}
}
