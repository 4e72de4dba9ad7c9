package regen

import (
	"context"
	"sort"
	"sync/atomic"
	"time"

	"tracefold/internal/base/lru"
	"tracefold/internal/model"
	"tracefold/internal/model/group"
	"tracefold/internal/model/legacy/attrs"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// engine is the state of one call.
type engine struct {
	ctx         context.Context
	steps       int
	querySeed   uint64
	sources     []*source // those that the call began with
	modelLookup ModelLookup
	met         map[sourceKey]*source
	held        map[windowKey][]*source // see holders
	claiming    map[windowKey][]*source // see claimers

	assigner assigner
	old      *attrs.Assigner

	// Whole trees are mostly read in order, and fragments at random.
	groups [2]*lru.Cache[groupKey, *groupView]
	blocks [2]*lru.Cache[blockKey, *assigned]
	last   *groupView
	loaded map[groupKey]*model.Group // see loadGroups
	spans  int                       // assigned so far

	anchorsOf *lru.Cache[anchorsKey, []sourceEnd]
	claims    map[entryKey]*resolved
	renamed   map[entryKey]bool // the keys of whole services; see entryKey
	tops      map[piece]piece   // of some pieces that are far below theirs
	maxSpans  int               // of a trace, or 0
	room      room
	assembly
}

// source is a Source with what has been worked out about it.
type source struct {
	Source
	id            uint32
	seed          uint64
	home          time.Time // its busiest window
	length        int64     // of a window
	near          []*source // those that its pieces may join
	seeks, sought bool      // a key of its own has been sought; a key has been sought in it
	ops           map[uint32]*opView
	flat          *flatForest
	spans         uint64
	agreement     agreement
	timelines     map[*model.Service]map[timelineKey]*windowTimeline
	// The groups of each key, by window, once a claim needs them.
	entries map[int64]map[entryKey][]int
}

// piece is a tree or fragment of a source.
type piece struct {
	source *source
	number uint32
}

// flatPiece marks the number of a tree that is assigned from flat cells.
const flatPiece = 1 << 31

// opView is what each span of a row needs.
type opView struct {
	*span.Op
	source            *source
	row               *span.Row
	service           *model.Service
	number            int32 // within the service
	coarsened, folded bool
	values            atomic.Pointer[values.Table] // see table
	sound             [4]uint64                    // some values of span.Span.RowKey that are known to give the row
}

type groupKey struct {
	source *source
	group  int
}

type blockKey struct {
	groupKey
	block int
}

// groupView is a decoded group.
type groupView struct {
	*group.Group
	groupKey
	links     stitch.Links // in order of piece
	first     []uint32     // the number of each block's first piece, and of the piece after the last
	ops       []*opView
	services  []uint64 // by path
	windows   []int64
	slow      []uint16 // see slowBuckets
	claims    *resolved
	places    [][]model.Place
	cursors   []cursor // by path
	valueSets []int32  // by path; scratch for findRecipients
}

// The spans and bins that the caches hold, for whole trees and for fragments.
var cacheLimits = [2]int{2 << 20, 12 << 20}

func newEngine(ctx context.Context, sources []Source, seed uint64, exact bool) *engine {
	e := &engine{ctx: ctx, tops: map[piece]piece{}, querySeed: seed, old: attrs.NewAssigner(exact), met: map[sourceKey]*source{}, held: map[windowKey][]*source{}, claiming: map[windowKey][]*source{},
		anchorsOf: lru.New[anchorsKey, []sourceEnd](anchorsLimit), claims: map[entryKey]*resolved{}, renamed: map[entryKey]bool{}, loaded: map[groupKey]*model.Group{}}
	for i, limit := range cacheLimits {
		e.groups[i], e.blocks[i] = lru.New[groupKey, *groupView](limit), lru.New[blockKey, *assigned](limit)
	}
	e.sources = e.meet(sources)
	if e.modelLookup = given(e.sources); len(sources) > 0 && sources[0].ModelLookup != nil {
		e.modelLookup = sources[0].ModelLookup
	}
	return e
}

// step is called for each small piece of work, and ends the call soon after its context.
func (e *engine) step() {
	if e.steps++; e.steps%256 == 0 {
		check(e.ctx.Err())
	}
}

func (s *source) catalog() *model.Catalog { return must(s.Model.Catalog()) }

func (s *source) op(number uint32) *opView {
	v := s.ops[number]
	if v == nil {
		row, service, err := s.Model.Row(number)
		check(err)
		v = &opView{
			Op: row.Op, source: s, row: row, service: service, number: int32(number - service.FirstRow),
			coarsened: service.TracesCoarsened(number), folded: service.Changed(number),
		}
		s.ops[number] = v
	}
	return v
}

// has reports whether a source has a piece of that number.
func (e *engine) has(p piece) bool {
	if p.number >= flatPiece {
		return uint64(p.number-flatPiece) < p.source.flatForest().trees()
	}
	return p.source.catalog().GroupOf(p.number) >= 0
}

func (e *engine) group(s *source, g int) *groupView {
	if e.last != nil && e.last.groupKey == (groupKey{s, g}) {
		return e.last
	}
	groups := e.groups[bit(s.catalog().Groups[g].Fragment)]
	v, ok := groups.Get(groupKey{s, g})
	if !ok {
		check(e.ctx.Err())
		read, weight := e.readGroup(s, g), 0
		if h := &s.catalog().Groups[g]; h.First < h.End {
			if more := must(s.Answered.OfPieces(h.First, h.End-1)); len(more) > 0 {
				read.Links.Anchors = (&stitch.Links{Anchors: append(more, read.Links.Anchors...)}).ByPiece().Anchors
			}
		}
		v = &groupView{Group: read.Group, groupKey: groupKey{s, g}, links: read.Links, windows: read.Windows(nil),
			places: read.Places}
		v.first = []uint32{s.catalog().Groups[g].First}
		for b, block := range v.Blocks {
			v.first = append(v.first, v.first[b]+block.Pieces)
			weight += 4 * len(block.Cells)
		}
		s.loadRows(v.Paths)
		for _, p := range v.Paths {
			op := s.op(p.Row)
			v.ops, v.services = append(v.ops, op), append(v.services, uint64(op.service.FirstRow))
		}
		v.addRootTwins()
		groups.Add(v.groupKey, v, weight)
	}
	e.last = v
	return v
}

// groupOf returns the group of a piece.
func (e *engine) groupOf(p piece) *groupView {
	if g := e.last; g != nil && g.source == p.source && p.number >= g.first[0] && p.number < g.first[len(g.Blocks)] {
		return g
	}
	return e.group(p.source, p.source.catalog().GroupOf(p.number))
}

// block returns the assigned block of a piece, and the place of its top span there.
func (e *engine) block(p piece) (*assigned, int32) {
	g := e.groupOf(p)
	b := g.blockOf(p)
	d, ok := e.blocks[bit(g.Fragment)].Get(blockKey{g.groupKey, b})
	if !ok {
		g.prepare()
		d = g.assign(&e.assigner, b)
		e.keep(d, g, b)
	}
	return d, d.tops[p.number-g.first[b]]
}

func (g *groupView) blockOf(p piece) int {
	return sort.Search(len(g.Blocks), func(b int) bool { return g.first[b+1] > p.number })
}

// prepare must come before assign.
func (g *groupView) prepare() {
	if g.slow == nil {
		g.slow = slowBuckets(g.Group)
	}
}

func (g *groupView) assign(with *assigner, block int) *assigned {
	d := with.assignAimed(g.Group, &g.Blocks[block], g.slow, g.aims(block), g.source.seed+uint64(g.first[block]))
	d.group, d.block = g, block
	return d
}

// keep puts an assigned block in its cache.
func (e *engine) keep(d *assigned, g *groupView, block int) {
	check(e.ctx.Err())
	d.group = g
	e.blocks[bit(g.Fragment)].Add(blockKey{g.groupKey, block}, d, len(d.spans)+8)
	e.spans += len(d.spans)
}

func bit(set bool) int {
	if set {
		return 1
	}
	return 0
}

// random is a small generator whose sequence never changes.
type random uint64

func (r *random) next() uint64 {
	*r++
	return stitch.Mix(uint64(*r))
}

// unit returns a number in [0, 1).
func (r *random) unit() float64 { return float64(r.next()>>11) / (1 << 53) }

func (r *random) below(n int) int { return int(r.next() >> 32 * uint64(n) >> 32) }

func shuffle[T any](r *random, s []T) {
	for i := len(s) - 1; i > 0; i-- {
		j := r.below(i + 1)
		s[i], s[j] = s[j], s[i]
	}
}
