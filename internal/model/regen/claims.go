package regen

import (
	"math"
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// entryKey is the pieces that a claim may mean.
type entryKey struct {
	region      string
	window      int64
	first, last uint32 // entries
}

// entryKey returns the key of an entry. If its service's names were folded, claims
// have the names from before, so the key has all the entries of the service.
func (e *engine) entryKey(region string, window int64, entry uint32) entryKey {
	e.holders(region, window) // which notes the services that were renamed
	if service := serviceKey(region, window, entry); e.renamed[service] {
		return service
	}
	return entryKey{region, window, entry, entry}
}

func serviceKey(region string, window int64, entry uint32) entryKey {
	return entryKey{region, window, entry &^ stitch.EntryNames, entry | stitch.EntryNames}
}

func (e *engine) noteRenamed(s *source, window int64) {
	for _, w := range s.Model.Summary().Windows {
		if w.Start.UnixNano() != window*s.length {
			continue
		}
		for _, c := range w.Coarsened {
			if slices.Contains(c.GaveUp, model.GaveUpIDs) || slices.Contains(c.GaveUp, model.GaveUpNames) {
				e.renamed[serviceKey(s.Region, window, stitch.Entry(span.NewOp(c.Service, "", 0), false))] = true
			}
		}
	}
}

func (g *groupView) entry() uint32 { return stitch.Entry(g.ops[0].Op, g.Old) }

// resolved is the joints that the claims on one entry make.
type resolved struct {
	parents  map[piece]piece
	children map[piece][]joint
	unsure   map[piece]bool // the fragments that folding left without a parent
}

var noClaims = &resolved{}

// candidate is a run of pieces of one shape.
type candidate struct {
	g      *groupView
	block  *group.Block
	shape  uint32
	first  uint32 // piece
	count  uint32
	byStep map[uint16][]uint32 // its pieces that may be free, by their stitch.ClaimedStep, once a claim needs them
}

// claimant is what the claims on one piece agree in.
type claimant struct {
	shape  uint32
	name   uint32
	tag    stitch.Tag
	bucket uint16
}

// resolver gives each claim on one entry a piece that fits it.
type resolver struct {
	byShape, bySketch map[uint32][]*candidate    // the latter only if they have a folded row
	byBoth            map[[2]uint32][]*candidate // by shape and sketch, as a busy entry has shapes that share 32 bits
	views             map[*groupView][]shapeView
	linked            map[linkKey][]uint32 // the pieces with links of their own that no name has taken, in order
	chosen            map[claimant]choice
	taken             map[piece]bool    // linked or chosen
	unsure            map[piece]bool    // see resolved
	steps             map[choice]uint32 // how far around a piece all are taken
}

type linkKey struct {
	*candidate
	tag stitch.Tag
}

type choice struct {
	*candidate
	number uint32
	linked bool // it was recognized by its links
}

func (c choice) piece() piece { return piece{c.g.source, c.number} }

func (e *engine) resolve(key entryKey) *resolved {
	if r := e.claims[key]; r != nil {
		return r
	}
	var r *resolver
	out := noClaims
	for _, s := range e.claimers(key.region, key.window) {
		for _, c := range must(s.Model.Claims(key.window, key.first, key.last)) {
			if e.step(); r == nil {
				r = e.newResolver(key)
				out = &resolved{map[piece]piece{}, map[piece][]joint{}, r.unsure}
				r.findLinked()
			}
			child := piece{s, c.Piece}
			if j, ok := r.join(c.Claim, child); ok && e.isTree(child) {
				out.parents[child], out.children[j.parent] = j.parent, append(out.children[j.parent], j)
			}
		}
	}
	e.claims[key] = out
	return out
}

// groupsOf returns a holder's groups of a key.
func (e *engine) groupsOf(s *source, key entryKey) []int {
	if s.entries[key.window] == nil {
		entries := map[entryKey][]int{}
		for g, h := range s.catalog().Groups {
			if h.Window == key.window {
				at := e.entryKey(s.Region, h.Window, h.Entry)
				entries[at] = append(entries[at], g)
			}
		}
		s.entries[key.window] = entries
	}
	return s.entries[key.window][key]
}

func (e *engine) newResolver(key entryKey) *resolver {
	r := &resolver{
		byShape:  map[uint32][]*candidate{},
		bySketch: map[uint32][]*candidate{},
		byBoth:   map[[2]uint32][]*candidate{},
		views:    map[*groupView][]shapeView{},
		linked:   map[linkKey][]uint32{},
		chosen:   map[claimant]choice{},
		taken:    map[piece]bool{},
		unsure:   map[piece]bool{},
		steps:    map[choice]uint32{},
	}
	for _, s := range e.holders(key.region, key.window) {
		for _, g := range e.groupsOf(s, key) {
			r.add(e.group(s, g))
		}
	}
	return r
}

// add makes a group's pieces candidates.
func (r *resolver) add(g *groupView) {
	views, number := g.describeShapes(), g.first[0]
	r.views[g] = views
	for b := range g.Blocks {
		for _, run := range g.Blocks[b].Roots {
			c, v := &candidate{g: g, block: &g.Blocks[b], shape: run.Shape, first: number, count: run.Count}, &views[run.Shape]
			r.byShape[uint32(v.hash)], number = append(r.byShape[uint32(v.hash)], c), number+run.Count
			sketch := uint32(v.sketch % (1 << stitch.SketchBits))
			both := [2]uint32{uint32(v.hash), sketch}
			if r.byBoth[both] = append(r.byBoth[both], c); v.folded {
				r.bySketch[sketch] = append(r.bySketch[sketch], c)
			}
		}
	}
}

// findLinked notes the pieces with a link of their own, which already have a trace.
func (r *resolver) findLinked() {
	for _, candidates := range r.byShape {
		for _, c := range candidates {
			own := func(number uint32, tag stitch.Tag) {
				r.linked[linkKey{c, tag}], r.taken[piece{c.g.source, number}] = append(r.linked[linkKey{c, tag}], number), true
			}
			links := c.g.links.Within(c.first, c.first+c.count)
			for _, ends := range [][]stitch.End{links.Fragments, links.Anchors} {
				for _, end := range ends {
					own(end.Piece, end.Key.Tag())
				}
			}
			for _, claim := range links.Claims {
				own(claim.Piece, claim.Tag)
			}
		}
	}
	for key, numbers := range r.linked {
		slices.Sort(numbers)
		r.linked[key] = slices.Compact(numbers)
	}
}

// fitting returns the candidates of a claim's shape. If there are none, it returns those that folding may have made of it, which are rough.
func (r *resolver) fitting(claim stitch.Claim) (fitting []*candidate, rough bool) {
	allowed := func(all []*candidate) []*candidate {
		barred := func(c *candidate) bool { return !claim.Allows(c.g.Fragment) }
		if slices.ContainsFunc(all, barred) {
			return slices.DeleteFunc(slices.Clone(all), barred)
		}
		return all
	}
	if exact := allowed(r.byBoth[[2]uint32{claim.Shape, claim.Sketch}]); len(exact) > 0 {
		return exact, false
	}
	if exact := allowed(r.byShape[claim.Shape]); len(exact) > 0 {
		return exact, false
	}
	for _, c := range allowed(r.bySketch[claim.Sketch]) {
		if _, found := c.rank(claim.Bucket); found && (c.g.ops[0].folded || c.g.entry() == claim.Entry) {
			fitting = append(fitting, c)
		}
	}
	return fitting, true
}

// locate returns a claim's span in the first of some candidates. It is not sure if rough
// ones differ in their rows there: a join might then make a call that never happened.
func (r *resolver) locate(claim stitch.Claim, candidates []*candidate, rough bool) (at spot, found, sure bool) {
	first := candidates[0]
	spots := locate(nil, first.g.Group, r.views[first.g], first.shape, 0, claim.Node, rough)
	if len(spots) == 0 {
		return at, false, false
	}
	at = spots[0]
	for i := 0; rough && i < len(candidates); i++ {
		c := candidates[i]
		spots = locate(spots[:0], c.g.Group, r.views[c.g], c.shape, 0, claim.Node, rough)
		if slices.ContainsFunc(spots, func(s spot) bool { return c.g.ops[s.path].row.Hash != first.g.ops[at.path].row.Hash }) {
			return at, true, false
		}
	}
	return at, true, true
}

func (r *resolver) join(c stitch.Claim, child piece) (joint, bool) {
	fitting, rough := r.fitting(c)
	who := claimant{c.Shape, c.Name, c.Tag, c.Bucket}
	chosen, ok := r.chosen[who]
	if c.Linked && !ok {
		if chosen, ok = r.recognize(c, fitting); ok && c.Name != 0 { // the piece is this name's alone
			key := linkKey{chosen.candidate, c.Tag}
			at, _ := slices.BinarySearch(r.linked[key], chosen.number)
			r.chosen[who], r.linked[key] = chosen, slices.Delete(r.linked[key], at, at+1)
		}
	}
	if !ok { // a piece's only links may be anchors that nobody asked for
		if chosen, ok = r.choose(c, fitting); ok {
			r.chosen[who], r.taken[chosen.piece()] = chosen, true
		}
	}
	if !ok {
		return joint{}, false
	}
	if !rough || chosen.linked {
		fitting = nil
	}
	at, found, sure := r.locate(c, append([]*candidate{chosen.candidate}, fitting...), rough)
	r.unsure[child] = found && !sure
	return joint{parent: chosen.piece(), node: at.node, child: child, mistimed: c.Step == 0 || chosen.step(chosen.number) != c.Step}, sure
}

// recognize returns the piece whose links have the claim's tag. Of several, it is the nearest to its duration.
func (r *resolver) recognize(claim stitch.Claim, fitting []*candidate) (best choice, ok bool) {
	least := math.Inf(1)
	for _, c := range fitting {
		numbers := r.linked[linkKey{c, claim.Tag}]
		if len(numbers) == 0 {
			continue
		}
		rank, found := c.rank(claim.Bucket)
		at, _ := slices.BinarySearch(numbers, c.first+uint32(rank*float64(c.count)))
		below := at - 1
		for below >= 0 && c.makes(numbers[below], claim) {
			below--
		}
		for at < len(numbers) && c.makes(numbers[at], claim) {
			at++
		}
		for _, i := range [...]int{below, at} {
			if i < 0 || i == len(numbers) {
				continue
			}
			number := numbers[i]
			if off := math.Abs(rank-(float64(number-c.first)+0.5)/float64(c.count)) + float64(bit(!found)); off < least {
				best, least, ok = choice{c, number, true}, off, true
			}
		}
	}
	return best, ok
}

// makes reports whether a piece has a claim on the same piece as another claim. It may look like that one, but is under it.
func (c *candidate) makes(number uint32, claim stitch.Claim) bool {
	own := c.g.links.Within(number, number+1).Claims
	return len(own) > 0 && claim.Name != 0 && own[0].Name == claim.Name
}

// step returns the stitch.ClaimedStep of a piece, or 0 if it has not kept its time.
func (c *candidate) step(number uint32) uint16 {
	if c.block.Ends == nil {
		return 0
	}
	return stitch.ClaimedStep(c.block.Ends[number-c.g.first[c.g.blockOf(piece{number: number})]])
}

// chooseByTime returns a free piece that ended in the claim's step, as near as it can to its duration.
func (r *resolver) chooseByTime(claim stitch.Claim, c *candidate) (choice, bool) {
	rank, found := c.rank(claim.Bucket)
	if !found {
		return choice{}, false
	}
	if c.byStep == nil {
		c.byStep = map[uint16][]uint32{}
		for number := c.first; number < c.first+c.count; number++ {
			c.byStep[c.step(number)] = append(c.byStep[c.step(number)], number)
		}
	}
	for numbers := c.byStep[claim.Step]; len(numbers) > 0; {
		at, _ := slices.BinarySearch(numbers[:len(numbers)-1], c.first+uint32(rank*float64(c.count-1)))
		it := choice{candidate: c, number: numbers[at]}
		numbers = slices.Delete(numbers, at, at+1)
		if c.byStep[claim.Step] = numbers; !r.taken[it.piece()] {
			return it, true
		}
	}
	return choice{}, false
}

// choose returns a free piece of the claim's shape, and of its time if there is one, as near as it can to its duration.
func (r *resolver) choose(claim stitch.Claim, fitting []*candidate) (choice, bool) {
	for i := 0; i < len(fitting) && claim.Step != 0; i++ {
		if it, ok := r.chooseByTime(claim, fitting[i]); ok {
			return it, true
		}
	}
	for _, exact := range []bool{true, false} {
		for _, c := range fitting {
			rank, found := c.rank(claim.Bucket)
			if found != exact {
				continue
			}
			at := uint32(rank * float64(c.count-1))
			start := choice{candidate: c, number: c.first + at}
			for k := r.steps[start]; k < c.count; k++ {
				r.steps[start] = k + 1
				// Steps of 0, -1, +1, -2 and so on.
				if it := (choice{candidate: c, number: c.first + (at+c.count+(k+1)/2*(1-k%2*2))%c.count}); !r.taken[it.piece()] {
					return it, true
				}
			}
		}
	}
	return choice{}, false
}

// rank returns the share of the block's pieces that are shorter than a fine bucket, and whether any is in it.
func (c *candidate) rank(fine uint16) (share float64, found bool) {
	cell, bucket, shorter := &c.block.Cells[0], fine>>(hist.FineScale-c.g.UsualStarts[0].Scale), uint32(0)
	for _, b := range cell.Bins {
		if b.Bucket >= bucket {
			return float64(shorter+b.Count/2) / float64(cell.Count), b.Bucket == bucket
		}
		shorter += b.Count
	}
	return 1, false
}
