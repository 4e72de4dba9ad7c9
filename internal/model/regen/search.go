package regen

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/group"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// search finds the traces of one query.
type search struct {
	*engine
	Query
	fn          func(*Trace) error
	from, to    int64
	least, most int64          // duration
	seen        map[piece]bool // the tops that a sample has tried
	bySource    map[*source]*scope
	wanted      map[blockKey]bool // see mayMatch
	found       int
	sinceRoom   int                                   // see makeRoom
	windows     map[*model.Service]map[uint32][]int64 // see rowWindows
	scoped      scopedBlock
	byRow       map[*opView]*tagged
	searches    map[*values.Table]*values.Search
}

func newSearch(e *engine, q Query, fn func(*Trace) error) *search {
	s := &search{engine: e, Query: q, fn: fn, from: math.MinInt64, to: math.MaxInt64, seen: map[piece]bool{},
		bySource: map[*source]*scope{}, wanted: map[blockKey]bool{}, windows: map[*model.Service]map[uint32][]int64{},
		byRow: map[*opView]*tagged{}, searches: map[*values.Table]*values.Search{},
		least: int64(q.MinDuration), most: int64(cmp.Or(q.MaxDuration, math.MaxInt64))}
	e.room.ask = q.Room
	if !q.From.IsZero() {
		s.from = q.From.UnixNano()
	}
	if !q.To.IsZero() {
		s.to = q.To.UnixNano()
	}
	return s
}

// scope is a query's filters as they apply to one source.
type scope struct {
	*search
	src      *source
	spans    uint64           // in the query's windows
	services []*model.Service // those that the query names, if it names any
	groups   []int            // those that may have a span that the query wants
}

func (s *search) scopeOf(src *source) *scope {
	sc := s.bySource[src]
	if sc == nil {
		sc = &scope{search: s, src: src}
		for _, w := range src.Model.Summary().Windows {
			if sc.inRange(w.Start.UnixNano() / src.length) {
				sc.spans += w.Spans
			}
		}
		s.bySource[src] = sc
	}
	return sc
}

func (s *search) inRegions(region string) bool {
	return len(s.Regions) == 0 || slices.Contains(s.Regions, region)
}

// scopes returns the sources that have spans in the query's range and regions.
func (s *search) scopes() (scopes []*scope) {
	for _, src := range s.sources {
		if sc := s.scopeOf(src); sc.spans > 0 && s.inRegions(src.Region) {
			scopes = append(scopes, sc)
		}
	}
	return scopes
}

// open finds the query's service and its groups in the source, and reports whether it is there.
func (sc *scope) open() bool {
	if sc.Promising != nil && !sc.Promising(sc.src.Source) {
		return false
	}
	if sc.Service != "" {
		if sc.services = must(sc.src.Model.Named(sc.Service)); sc.services == nil {
			return false
		}
	}
	catalog := sc.src.catalog()
	var groups []int
	if sc.services == nil {
		groups = catalog.With(nil)
	}
	for _, service := range sc.services {
		groups = append(groups, catalog.With(service)...)
	}
	slices.Sort(groups)
	sc.groups = slices.DeleteFunc(slices.Compact(groups), func(g int) bool { return !sc.overlaps(&catalog.Groups[g]) })
	return true
}

func (sc *scope) overlaps(h *model.Heading) bool {
	return h.Oldest*sc.src.length < sc.to && sc.src.end(h.Newest) > sc.from
}

func (sc *scope) inRange(window int64) bool {
	return window*sc.src.length < sc.to && sc.src.end(window) > sc.from
}

func (sc *scope) wantsOp(op uint32, status span.Status, window int64) bool {
	own := sc.services == nil || slices.ContainsFunc(sc.services, func(s *model.Service) bool { return s.FirstRow <= op && op < s.EndRow })
	return own && sc.wantsStatus(status) && (sc.across() || sc.inRange(window)) &&
		(sc.Operation == "" || sc.src.op(op).Name == sc.Operation) && (sc.Rows == nil || sc.Rows(sc.src.op(op).row))
}

func (s *search) wantsStatus(status span.Status) bool {
	return (!s.Errors || status == span.StatusError) && !slices.Contains(s.NotStatus, status)
}

func (s *search) wantsBucket(bucket uint16, grid hist.Grid) bool {
	lo, hi := grid.Bounds(bucket)
	return hi >= s.least && lo <= s.most
}

// wantsDuration judges a regenerated duration by its bucket. It was drawn from all of that, so it may be on the other side of a bound than the real one.
func (s *search) wantsDuration(ns int64, grid hist.Grid) bool {
	return ns >= s.least && ns <= s.most || s.wantsBucket(grid.Of(ns), grid)
}

// grid returns the buckets in which the model kept a span's duration.
func (f *fact) grid() hist.Grid {
	if f.assigned == nil {
		return f.flat.Grid
	}
	return f.assigned.group.Grid(f.assigned.spans[f.place].path)
}

func (sc *scope) wantsBlock(g *groupView, b int) bool {
	return slices.ContainsFunc(g.Blocks[b].Cells, func(c group.Cell) bool {
		return sc.wantsOp(g.Paths[c.Path].Row, g.Paths[c.Path].Status, g.windows[c.Path]) &&
			slices.ContainsFunc(c.Bins, func(bin group.Bin) bool { return sc.wantsBucket(bin.Bucket, g.Grid(c.Path)) }) &&
			sc.cellHasTags(g, b, &c)
	})
}

// stretch is pieces of one source, from one number up to another.
type stretch struct {
	source   *source
	from, to uint32
	spans    uint32 // that must be assigned for any of them
}

// blocks returns the blocks of a group that may have a span that the query wants.
func (sc *scope) blocks(group int) (blocks []stretch) {
	g := sc.group(sc.src, group)
	for b := range g.Blocks {
		if sc.wantsBlock(g, b) {
			blocks = append(blocks, stretch{sc.src, g.first[b], g.first[b+1], g.Blocks[b].Spans})
		}
	}
	return blocks
}

// flatTops returns the flat trees that may have a span that the query wants.
func (sc *scope) flatTops() (tops []stretch) {
	f := sc.src.flatForest()
	wanted := make([]bool, len(f.cells))
	for _, i := range f.order {
		row := &f.cells[i]
		if row.Counted && (sc.Limit > 0 || sc.Match != nil) { // it is no example of a trace, and would match by what it lacks
			continue
		}
		wanted[i] = slices.ContainsFunc(row.outputs, func(c flatCall) bool { return wanted[c.child] }) ||
			sc.wantsOp(row.Row, row.Status, row.Window) &&
				slices.ContainsFunc(row.Durations, func(b hist.Bucket) bool { return sc.wantsBucket(b.Index, row.Grid) }) &&
				sc.mayHaveTags(sc.src.op(row.Row), row.Status)
	}
	for _, top := range f.tops {
		if wanted[top.child] && top.end < flatPiece {
			tops = append(tops, stretch{sc.src, flatPiece + uint32(top.end-f.cells[top.child].count(top.input)), flatPiece + uint32(top.end), 0})
		}
	}
	return tops
}

// all emits every trace. It first finds the tops above the wanted split pieces, so
// that it can then assign each block of whole trees once, in order.
func (s *search) all() {
	across, above, opened := s.across(), map[*source][]uint32{}, map[*source]*scope{}
	climb := func(p piece) {
		s.step()
		s.makeRoom(p.source)
		top := s.top(p)
		above[top.source] = append(above[top.source], top.number)
	}
	for _, sc := range s.scopes() {
		if sc.open() {
			opened[sc.src] = sc
		}
		if across {
			sc.cutPieces(climb)
		} else {
			sc.fragments(climb)
		}
	}
	for src := range opened {
		above[src] = slices.Clip(above[src]) // so that it is listed
	}
	for _, src := range slices.SortedFunc(maps.Keys(above), compareSources) {
		slices.Sort(above[src])
		tops := slices.DeleteFunc(slices.Compact(above[src]), func(number uint32) bool {
			s.makeRoom(src)
			return across && !s.mayMatch(piece{src, number})
		})
		if sc := opened[src]; sc != nil {
			tops = sc.emitAll(tops)
		}
		for _, number := range tops {
			s.emit(piece{src, number})
		}
	}
}

// fragments calls fn with each piece that may have a parent, of the blocks that may have a span that the query wants.
func (sc *scope) fragments(fn func(piece)) {
	for _, g := range sc.groups {
		for _, st := range sc.blocks(g) {
			if sc.src.catalog().Groups[g].Fragment {
				for number := st.from; number < st.to; number++ {
					fn(piece{sc.src, number})
				}
				continue
			}
			for _, twin := range sc.group(sc.src, g).links.Within(st.from, st.to).Fragments {
				fn(piece{sc.src, twin.Piece})
			}
		}
	}
}

// emitAll emits the source's wanted blocks of whole trees, with the tops that lie among them. It returns the other tops.
func (sc *scope) emitAll(tops []uint32) []uint32 {
	emit := func(stretches iter.Seq[stretch]) {
		for st := range stretches {
			for ; len(tops) > 0 && tops[0] < st.to; tops = tops[1:] {
				if tops[0] < st.from {
					sc.emit(piece{sc.src, tops[0]})
				}
			}
			for number := st.from; number < st.to; number++ {
				if p := (piece{sc.src, number}); sc.top(p) == p {
					sc.emit(p)
				}
			}
		}
	}
	emit(sc.assignAhead())
	emit(slices.Values(sc.flatTops()))
	return tops
}

// sample emits up to Limit traces. It takes a few from each of several groups,
// since each costs the assigning of a block. If that is not enough, it goes through everything.
func (s *search) sample() {
	r, scopes := random(s.Seed), s.scopes()
	drawOrder(&r, scopes, func(sc *scope) float64 { return float64(sc.spans) })
	var total uint64
	for _, sc := range scopes {
		total += sc.spans
	}
	for _, sc := range scopes {
		if share := max(float64(sc.spans)/float64(total), 0.25); s.found < s.Limit && sc.open() {
			sc.sample(&r, min(s.found+int(math.Ceil(share*float64(s.Limit))), s.Limit), (s.Limit+3)/4)
		}
	}
	for _, sc := range scopes {
		if s.found < s.Limit && sc.open() {
			sc.sample(&r, s.Limit, math.MaxInt)
		}
	}
}

// thrift is the spans assigned after which a search passes over large blocks, unless it needs them.
const thrift = 40_000

// A search reads at most so many groups ahead, and no more once they have so many stored bytes.
const mostAhead, mostBytesAhead = 16, 256 << 10

// sample emits traces until goal are found, at most each from one group.
func (sc *scope) sample(r *random, goal, each int) {
	// A choice is a group, or a stretch of flat trees.
	type choice struct {
		stretch
		group int
	}
	var choices []choice
	for _, g := range sc.groups {
		h := &sc.src.catalog().Groups[g]
		choices = append(choices, choice{stretch{sc.src, h.First, h.End, 0}, g})
	}
	for _, st := range sc.flatTops() {
		choices = append(choices, choice{st, -1})
	}
	drawOrder(r, choices, func(c choice) float64 { return c.weight() })
	for i, c := range choices {
		if sc.found >= goal {
			return
		}
		// Few groups may have what the query wants. So the longer it takes, the more are read at once.
		if i >= 2 && (i&(i-1) == 0 || i%mostAhead == 0) {
			var groups []int
			for j, bytes := i, int64(0); j < min(i+min(i, mostAhead), len(choices)) && bytes < mostBytesAhead; j++ {
				if g := choices[j].group; g >= 0 {
					groups, bytes = append(groups, g), bytes+sc.src.catalog().Groups[g].Bytes()
				}
			}
			sc.loadGroups(sc.src, groups)
		}
		stretches, enough := []stretch{c.stretch}, sc.found+min(each, goal-sc.found)
		if c.group >= 0 {
			stretches = sc.blocks(c.group)
			drawOrder(r, stretches, stretch.weight)
		}
		for _, st := range stretches {
			if each == math.MaxInt || sc.engine.spans+int(st.spans) < thrift || st.spans < thrift/16 {
				sc.emitSome(r, st, enough)
			}
		}
	}
}

// weight favours busy entries, but not so much that they are all that a search shows.
func (st stretch) weight() float64 { return math.Sqrt(float64(st.to - st.from)) }

// emitSome goes through a stretch in a scattered order, until enough traces are found.
func (s *search) emitSome(r *random, st stretch, enough int) {
	const stride = 1<<31 - 1 // a prime
	n := uint64(st.to - st.from)
	for k, start := uint64(0), r.next()%n; k < n && s.found < enough; k++ {
		p := piece{st.source, st.from + uint32((start+k*stride)%n)}
		if s.step(); !s.mayPass(p) {
			continue
		}
		if top := s.top(p); !s.seen[top] {
			s.seen[top] = true
			s.emit(top)
		}
	}
}

// mayPass reports whether a piece has a span that passes the filters that do not depend on its trace.
func (s *search) mayPass(p piece) bool {
	if p.number >= flatPiece {
		return true
	}
	d, top := s.block(p)
	for i := top; i < top+d.spans[top].size; i++ {
		sp := &d.spans[i]
		if s.wantsDuration(sp.duration, d.group.Grid(sp.path)) && s.passes(d.group.ops[sp.path], d.group.Paths[sp.path].Status, func() recipient { return s.recipient(d, i) }) {
			return true
		}
	}
	return false
}

// drawOrder shuffles items so that the heavier tend to come first.
func drawOrder[T any](r *random, items []T, weight func(T) float64) {
	type draw struct {
		item T
		key  float64
	}
	drawn := make([]draw, len(items))
	for i, item := range items {
		drawn[i].item, drawn[i].key = item, -math.Log(1-r.unit())/weight(item)
	}
	slices.SortFunc(drawn, func(a, b draw) int { return cmp.Compare(a.key, b.key) })
	for i := range drawn {
		items[i] = drawn[i].item
	}
}

func (s *search) passes(op *opView, status span.Status, find func() recipient) bool {
	return (s.Service == "" || op.Service == s.Service) && (s.Operation == "" || op.Name == s.Operation) &&
		s.wantsStatus(status) && (s.Rows == nil || s.Rows(op.row)) && s.hasTags(op, status, find)
}

func (s *search) shows(sp *Span) bool {
	return sp.End >= s.from && sp.End < s.to && s.inRegions(sp.Region)
}

// nested is call.Nested for a span of the trace at hand.
func (s *search) nested(i int) bool {
	return call.Nested(new(call.Of(s.facts[i].op.row)), func(yield func(*call.Span) bool) {
		for p := s.facts[i].parent; p >= 0 && yield(new(call.Of(s.facts[p].op.row))); {
			p = s.facts[p].parent
		}
	})
}

// polls reports whether a span is an empty poll by OnlyPolls.
func (s *search) polls(sp *Span, op *opView) bool {
	if s.OnlyPolls == nil || sp.Parent != 0 || sp.Fragment || call.Of(op.row).Target != call.Receives {
		return false
	}
	if sp.Status == span.StatusError && slices.ContainsFunc(s.facts, func(f fact) bool { return f.op != op && f.op.Kind == span.KindConsumer }) {
		return false // a join has found its message
	}
	return must(s.OnlyPolls(op.source.Source, op.row, sp.Status))
}

// emit passes on the trace under a top, if the query selects it.
func (s *search) emit(top piece) {
	s.step()
	s.makeRoom(top.source)
	t, err := s.try(top)
	if errors.Is(err, ErrTooLarge) {
		s.TooLarge(s.idOf(top))
		return
	}
	check(err)
	wanted, assigned := false, false
	if s.Clip && !slices.ContainsFunc(t.Spans, func(sp Span) bool { return s.shows(&sp) }) {
		return
	}
	for i := 0; i < len(t.Spans) && !wanted; i++ {
		sp := &t.Spans[i]
		op := s.facts[i].op
		wanted = (s.Clip || s.shows(sp)) && s.wantsDuration(sp.Duration(), s.facts[i].grid()) &&
			s.passes(op, sp.Status, func() recipient { return s.recipientOf(i) }) && (!s.Unnested || !s.nested(i) && !s.polls(sp, op))
		if wanted && len(s.Tags) > 0 && op.table() == nil {
			if !assigned {
				s.assignValues()
			}
			wanted, assigned = s.showsTags(op, sp), true
		}
	}
	if !wanted {
		return
	}
	if !s.Bare && !assigned {
		s.loadTables()
		s.assignValues()
	}
	if s.adoptTwins(); s.Match != nil && !s.Match(t) {
		return
	}
	if t.clippedThreshold = 0; s.Clip {
		t.clippedThreshold = t.highestThreshold()
		t.Spans = slices.DeleteFunc(t.Spans, func(sp Span) bool { return !s.shows(&sp) })
	}
	s.found++
	check(s.fn(t))
}
