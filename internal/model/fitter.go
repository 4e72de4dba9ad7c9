package model

import (
	"math"
	"slices"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/group"
	"tracefold/internal/model/names"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/tree"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// What a shard notes about a service.
const (
	markBadClock   = 1 << iota
	markSplit      // it has the most spans in a piece of a trace that passed the byte cap
	markFlat       // a tree was counted flat because memory was full; see Fitter.admits
	markCallerKeys // a span of it that was counted flat awaited a callee
	markCountsOnly // see countsonly.go
	markCalleeKeys // a root of it that was counted flat may share its id with a client
	markCallers    // a fragment of it was counted flat, and another service may have called that
	markShared     // as markFlat, but the tree only lost its shared values
	markTotals     // only the totals of some of its profiles were counted
)

// slowQuantile is where the slow pieces begin, which are kept in finer bands.
const slowQuantile = 0.98

// keysToTrees is how many times the trees' room the logs have for keys. A span takes 8 bytes there, and so does its key.
const keysToTrees = 2

// maxTrace is the most spans that are linked at once.
const maxTrace = 1 << 20

// Fitter builds one shard's partial model of one window. It is not safe for concurrent use.
type Fitter struct {
	// CountsOnly, if set, chooses counts-only services by their hash.
	CountsOnly func(service uint64) bool

	cfg       Config
	names     *names.Table
	epoch     uint64 // of the catalog that numbers sent
	sent      []sentRow
	serial    uint16                 // tells this window from the last ones; never 0
	rows      []rowState             // by entry of names
	entries   map[uint64]*entryState // by operation
	logs      []tree.Log             // by slot
	fresh     [][]uint32             // by slot: the rows that its log names, and that no chunk has given yet
	named     []uint64               // for each row, a bit for each slot whose log names it
	spans     uint64
	tops      hist.Histogram // the durations of pieces
	flat      flat.Table     // what came after the logs were full
	counted   countedSpans
	values    *values.Log
	finder    *shared.Finder
	stacks    *stacks.Table
	novel     novelty
	sharers   sharers
	direct    directPaths
	refs      []byte // scratch
	stretches stretches
	timelines *timelines
	timer     timer
	layers    layers
	signs     signs

	treeRoom   room  // in the logs
	sharedRoom room  // there too, for shared values and exact times
	cramped    bool  // the node is short of memory, so pieces get no shared values or exact times
	slotLimit  int64 // the bytes of trees past which a slot's pieces go to another
	keyBytes   int64 // in the logs too, apart from both

	prepared int // how many services PrepareProfiles has passed

	own            *span.Batch   // for AddTrace
	batch          *span.Batch   // at hand
	all            []values.Node // for each of its spans
	numbers, lines []uint32      // scratch, for prefetches
	atHand         uint64        // the service whose row or profile is being added, or that is being sealed

	trace        stitch.Trace    // at hand
	nameless     bool            // it has no id
	splitParents map[uint64]bool // see findSplitParents

	// Of the trace at hand, by span.
	skeletons []span.Skeleton
	linker    tree.Linker
	records   []tree.Record
	timings   []tree.Timing
	views     []tree.View
	windows   []int64
	hashes    []uint64 // of its subtree
	places    []int32
	roles     []spanRole
	servings  []call.Serving
	keys      stitch.Keys  // of the piece at hand
	anchors   []stitch.End // likewise
	nodes     []values.Node
}

// sentRow is the row that one of a catalog's was last counted under. Two fill a cache line.
type sentRow struct {
	hash, service uint64
	number, place uint32 // the second is its service's
	window        uint16 // Fitter.serial
	own           bool   // the row is not folded
}

// rowState is what a Fitter keeps for each row.
type rowState struct {
	entry *entryState // if it has been at the top of a piece
}

// NewFitter returns an empty Fitter.
func NewFitter(cfg Config) *Fitter {
	cfg = cfg.withDefaults()
	table := names.NewTable(names.Limits{Services: cfg.MaxServices, Operations: cfg.MaxOperations, Bytes: cfg.MemoryBytes / 3})
	return newFitter(cfg, table, values.NewLog(Ranges, cfg.MemoryBytes), new(shared.Finder))
}

func newFitter(cfg Config, table *names.Table, log *values.Log, finder *shared.Finder) *Fitter {
	log.Shared, log.Doubtful = finder.Shares, finder.AppendDoubtful
	log.LimitSlots(cfg.SlotBytes / 4 * 5)
	return &Fitter{cfg: cfg, direct: directPaths{}, layers: layers{consumers: consumers{}}, serial: 1, slotLimit: cfg.SlotBytes / 8, treeRoom: room{limit: cfg.MemoryBytes * 7 / 16}, sharedRoom: room{limit: cfg.MemoryBytes / 4},
		names: table, entries: map[uint64]*entryState{}, logs: make([]tree.Log, Ranges), fresh: make([][]uint32, Ranges),
		sharers: sharers{}, values: log, finder: finder, stretches: stretches{}, timelines: newTimelines(), timer: newTimer(cfg), stacks: stacks.NewTable(cfg.MemoryBytes / 4)}
}

// Next returns an empty Fitter for the next window. After it, f only takes Seal, which may run beside the new Fitter.
func (f *Fitter) Next() *Fitter {
	f.finder.Next()
	next := newFitter(f.cfg, f.names.Next(), f.values.Next(), f.finder)
	next.novel.before, next.sharers, next.direct = f.novel.now, f.sharers, f.direct.next()
	next.own, next.sent, next.layers = f.own, f.sent[:0], f.layers.next()
	next.timer.cutoff = f.timer.slowness.cutoff(2 * f.timer.spans) // or it would log all times until it had its part
	if next.names.Epoch == f.names.Epoch && f.serial < math.MaxUint16 {
		next.epoch, next.sent, next.serial = f.epoch, f.sent, f.serial+1
	}
	next.Spread(f.Slots())
	next.makeRoom()
	return next
}

// Recycle gives an empty Fitter the buffers of the one before it, which must be sealed.
func (f *Fitter) Recycle(sealed *Fitter) {
	f.values.Recycle(sealed.values)
	for slot := range f.logs {
		f.logs[slot].Recycle(&sealed.logs[slot])
	}
}

// Spread has an empty Fitter use at least that many slots. Shards that differ in this still make a right
// model, but a larger one.
func (f *Fitter) Spread(slots int) {
	slots = (max(slots, 1) + Ranges - 1) / Ranges * Ranges
	f.logs, f.fresh = make([]tree.Log, slots), make([][]uint32, slots)
}

// Values is about how many different values its spans have had.
func (f *Fitter) Values() int { return f.values.Used() }

// Slots is how many slots the Fitter's chunks are in.
func (f *Fitter) Slots() int { return len(f.logs) }

// stride is how many elements of named a row has.
func (f *Fitter) stride() int { return (len(f.logs) + 63) / 64 }

// rowCost is the bytes of a log that take as much of an owner's memory as a row that it names.
const rowCost = 64

// name notes that a slot's log has a row.
func (f *Fitter) name(row uint32, slot int) {
	if word := &f.named[int(row)*f.stride()+slot/64]; *word>>(slot%64)&1 == 0 {
		*word |= 1 << (slot % 64)
		f.fresh[slot] = append(f.fresh[slot], row)
		f.logs[slot].Charge(rowCost)
	}
}

// AddTrace is Add for one trace of whole spans.
func (f *Fitter) AddTrace(id span.TraceID, spans []span.Span) (candidate Candidate) {
	f.Add(f.batchOf(id, spans), func(_ span.TraceID, _ []span.Skeleton, why Candidate) { candidate |= why })
	return candidate
}

func (f *Fitter) batchOf(id span.TraceID, spans []span.Span) *span.Batch {
	if f.own == nil {
		f.own = span.NewBatch(f.cfg.MemoryBytes / 2)
	}
	f.own.Reset()
	f.own.AddTrace(id, spans)
	return f.own
}

// Add adds traces whose spans are in any order and have any flaws, once duplicates are removed and bad clocks
// corrected. More spans of a trace may come in a later call. onCandidate, if set, must not keep the spans.
func (f *Fitter) Add(b *span.Batch, onCandidate func(span.TraceID, []span.Skeleton, Candidate)) {
	f.batch = b
	f.layers.mark(b)
	f.finder.Begin(b)
	f.signs.begin(b)
	f.number()
	f.prefetchTables()
	f.noteEnds()
	f.values.Begin(b, f.all)
	for _, t := range b.Traces {
		f.findSplitParents(b.Spans[t.From:t.To])
		for from := t.From; from < t.To; from += maxTrace {
			to := min(from+maxTrace, t.To)
			f.skeletons, f.nodes = b.Spans[from:to], f.all[from:to]
			var parents []int32
			if t.HasParents && to-from == t.To-t.From {
				parents = b.Parents[from:to]
			}
			f.linker.Link(f.skeletons, parents)
			if why := f.add(t.ID, f.skeletons); why != 0 && onCandidate != nil {
				onCandidate(t.ID, f.skeletons, why)
			}
			if t.Piece || t.To-t.From > maxTrace {
				f.markLargest()
			}
		}
	}
	f.batch, f.skeletons = nil, nil
}

// Suspects returns the services that a panic was about, or none if that is not known.
func (f *Fitter) Suspects() (services []uint64) {
	for i := range f.skeletons {
		services = append(services, f.skeletons[i].Service)
	}
	if f.atHand != 0 {
		services = append(services, f.atHand)
	}
	slices.Sort(services)
	return slices.Compact(services)
}

// numberRows sets f.sent for the row of each span of the batch, and counts the span there.
func (f *Fitter) numberRows() {
	b := f.batch
	if f.epoch != b.Epoch {
		f.epoch, f.sent = b.Epoch, f.sent[:0]
	}
	f.sent = reuse.Extend(f.sent, b.Rows())
	prefetch.Each(f.sent, f.layers.batchRows)
	f.numbers, f.lines = reuse.Resize(f.numbers, len(b.Spans)), reuse.Resize(f.lines, len(b.Spans))
	numbers, lines := f.numbers, f.lines
	for i := range b.Spans {
		if row := &f.sent[b.Spans[i].Row]; row.window != f.serial {
			f.names.Prefetch(row.number)
		}
	}
	for i := range b.Spans {
		s := &b.Spans[i]
		row := &f.sent[s.Row]
		if row.window != f.serial && (!row.own || !f.names.Again(row.number)) {
			*row = f.admit(b.Row(s.Row))
		}
		if row.window = f.serial; s.Flags&span.BadClock != 0 {
			f.names.Service(row.number).Marks |= markBadClock
		}
		numbers[i], lines[i] = row.number, latestOf(row, 0)
	}
	prefetch.Each(f.timelines.latest[:], lines)
	for _, number := range numbers { // apart, so that its cache misses overlap
		f.names.Count(number)
	}
}

// number is numberRows, and also sets f.all.
func (f *Fitter) number() {
	b := f.batch
	f.numberRows()
	for i := range f.numbers {
		f.numbers[i] *= uint32(f.stride())
	}
	prefetch.Each(f.named, f.numbers)
	f.all = reuse.Resize(f.all, len(b.Spans))
	for i := range b.Spans {
		s, n := &b.Spans[i], &f.all[i]
		row := &f.sent[s.Row]
		n.Service, n.Row, n.Number, n.Caller, n.Bucket, n.Status = row.service, row.hash, row.number, 0, hist.Fine(s.Duration()), statusOf(s)
	}
}

// prefetchTables begins to load what the batch's spans will need of the tables by form and by resource.
// Its loop has no branch that depends on a span, as no CPU could guess one.
func (f *Fitter) prefetchTables() {
	b, n := f.batch, len(f.batch.Spans)
	f.lines = reuse.Resize(f.lines, 4*n)
	forms, resources, servers, clients := f.lines[:n], f.lines[n:2*n], f.lines[2*n:3*n], f.lines[3*n:]
	var last, nResources, nServers, nClients uint32
	for i := range b.Spans {
		s := &b.Spans[i]
		resource := b.Variables[s.First].Value().Number()
		forms[i], resources[nResources], servers[nServers], clients[nClients] = s.Form, resource, resource, s.Form
		nResources, last = nResources+uint32(bit(resource != last)), resource
		nServers, nClients = nServers+uint32(bit(s.Kind == span.KindServer)), nClients+uint32(bit(s.Kind == span.KindClient))
	}
	f.values.Prefetch(b, resources[:nResources])
	f.finder.Prefetch(forms, resources[:nResources])
	prefetch.Each(f.signs.servers, servers[:nServers])
	prefetch.Each(f.signs.forms, clients[:nClients])
}

func statusOf(s *span.Skeleton) span.Status {
	if s.Status > span.StatusError {
		return span.StatusUnset
	}
	return s.Status
}

func (f *Fitter) admit(row *span.Row) sentRow {
	f.atHand = row.Op.ServiceHash
	n := f.names.Number(row)
	ref := &f.names.Entries[n].Ref
	f.atHand = 0
	f.makeRoom()
	return sentRow{hash: ref.Row, service: ref.Service, number: n, place: f.names.ServicePlace(n), own: ref.Row == row.Hash}
}

// makeRoom gives each entry of names its place in the Fitter's own tables.
func (f *Fitter) makeRoom() {
	f.rows, f.named = reuse.Extend(f.rows, len(f.names.Entries)), reuse.Extend(f.named, len(f.names.Entries)*f.stride())
}

// markLargest flags the service with the most spans in a piece of a trace, and not those that only call it.
func (f *Fitter) markLargest() {
	var largest *names.Owner
	counts := map[*names.Owner]int{}
	for i := range f.nodes {
		s := f.names.Service(f.nodes[i].Number)
		if counts[s]++; counts[s] > counts[largest] {
			largest = s
		}
	}
	largest.Marks |= markSplit
}

func (f *Fitter) add(id span.TraceID, spans []span.Skeleton) (candidate Candidate) {
	f.trace = stitch.TraceOf(id)
	trace := f.trace.Hash
	if f.nameless = id == (span.TraceID{}); f.nameless && f.linker.Shadowed != nil { // its spans are of several traces
		f.linker.Detach(spans, slices.Clone(f.linker.Order))
	}
	f.detachStrays(spans)
	if f.describe(spans); f.addCountsOnly(spans) {
		return 0
	}
	f.measure(spans)
	f.hide(spans)
	f.learnShared(spans)
	f.values.Add(f.batch, trace, spans, f.nodes)
	f.noteDirect(spans)
	fosters := f.fosters(spans)
	for rest := f.linker.Order; len(rest) > 0; {
		top := rest[0]
		piece := rest[:f.records[top].Size]
		rest = rest[len(piece):]
		head := f.head(&spans[top], top)
		f.findAnchors(spans, &head, piece, fosters)
		entry := f.entry(top)
		f.tops = f.tops.Add(hist.Round(hist.FineScale).Index(f.records[top].Bucket), 1)
		reasons := f.judge(entry, piece)
		head.Keep = reasons&CandidateShape != 0
		candidate |= reasons
		if fits, blame := f.admits(&f.treeRoom, piece); fits {
			f.log(f.route(entry, &f.records[top]), &head, piece)
		} else {
			f.flat.Begin()
			f.flatten(&head, piece)
			f.mark(blame, markFlat)
			f.flattenKeys(spans, &head, piece)
		}
	}
	return candidate
}

// describe fills in what each span says by itself, and counts it in its service's timeline.
func (f *Fitter) describe(spans []span.Skeleton) {
	n := len(spans)
	f.records, f.timings, f.hashes = reuse.Resize(f.records, n), reuse.Zeroed(f.timings, n), reuse.Zeroed(f.hashes, n)
	f.windows, f.places, f.roles = reuse.Resize(f.windows, n), reuse.Resize(f.places, n), reuse.Resize(f.roles, n)
	for i := range spans {
		node := &f.nodes[i]
		f.records[i] = tree.Record{Row: node.Number, Bucket: node.Bucket, Status: node.Status, Size: 1}
		f.windows[i] = windowOf(spans[i].End, f.cfg.Window)
		node.Window = f.windows[i]
	}
	f.countMoments(spans)
}

// measure fills in what depends on a span's parent and children.
func (f *Fitter) measure(spans []span.Skeleton) {
	for at := len(spans) - 1; at >= 0; at-- {
		i := f.linker.Order[at]
		r, parent := &f.records[i], f.linker.Parent[i]
		if r.Size > 1 {
			tree.Time(spans, &spans[i], f.linker.Children(i), f.timings)
		}
		if parent >= 0 {
			r.Shift, f.nodes[i].Caller = f.windows[i]-f.windows[parent], values.CallerOf(f.nodes[parent].Service, f.nodes[parent].Row)
		}
		f.hashes[i] = stitch.Mix(f.hashes[i] + stitch.Label(f.nodes[i].Row, r.Status, r.Shift))
		if parent >= 0 {
			f.records[parent].Size += r.Size
			f.hashes[parent] += f.hashes[i]
		}
	}
}

// hide fills in how each span lies against all its ancestors, and when its piece ended.
func (f *Fitter) hide(spans []span.Skeleton) {
	f.views = reuse.Resize(f.views, len(spans))
	var topEnd int64
	var moment values.Moment
	for _, i := range f.linker.Order {
		s := &spans[i]
		whole := tree.View{From: s.Start, To: s.Start + s.Duration()}
		f.views[i] = whole
		if p := f.linker.Parent[i]; p >= 0 {
			f.records[i].Depth = f.records[p].Depth + 1
			if f.timings[i].Place.Outlasts() {
				f.timings[i].Outlast(spans, f.linker.Parent, i)
			}
			if f.views[i] = whole.Within(f.views[p]); f.views[i] != whole {
				f.timings[i].Hidden = uint8(255*f.views[i].Hidden(s.Duration(), spans[p].Duration())+0.5) &^ tree.PastTop
				if whole.To > topEnd {
					f.timings[i].Hidden |= tree.PastTop
				}
			}
		} else {
			step, _ := group.StepOf(s.End-f.windows[i]*int64(f.cfg.Window), f.cfg.Window)
			topEnd, moment = whole.To, values.MomentOf(step, group.Steps(f.cfg.Window))
		}
		f.nodes[i].Moment = moment
	}
}

func (f *Fitter) log(to int, head *tree.Head, piece []int32) {
	f.logs[to].Prefetch(len(piece))
	fits, blame := f.admits(&f.sharedRoom, piece)
	fits = fits && !f.cramped
	f.exactTimes(head, piece, fits)
	f.share(head, piece, fits, blame)
	tree, keys, changes := f.logs[to].Add(head, piece, f.records, f.timings)
	if f.keyBytes < keysToTrees*f.treeRoom.limit {
		f.keyBytes += int64(keys)
	} else {
		tree += keys
	}
	f.treeRoom.used, f.sharedRoom.used = f.treeRoom.used+int64(tree), f.sharedRoom.used+int64(changes)
	for _, i := range piece { // apart, so that its cache misses overlap
		f.name(f.records[i].Row, to)
	}
}

// route returns the slot of a piece. An entry with much of the traffic is spread
// over slots by duration, which costs few bytes, since blocks are split by duration too.
func (f *Fitter) route(e *entryState, top *tree.Record) int {
	const settled = 20_000
	f.spans += uint64(top.Size)
	e.spans += uint64(top.Size)
	key := e.template
	switch {
	case f.spans < settled || e.spans < f.spans/32:
	case e.spans < f.spans/4:
		key += uint64(top.Bucket >> (hist.FineScale - 1))
	default:
		key += uint64(top.Bucket >> (hist.FineScale - 3))
	}
	return f.withRoom(int(key % uint64(len(f.logs))))
}

// withRoom returns the first slot from some on whose owner has room for more trees. If none has, they all get more.
func (f *Fitter) withRoom(slot int) int {
	for ; ; f.slotLimit *= 2 {
		for range f.logs {
			if f.logs[slot].Bytes() <= f.slotLimit {
				return slot
			}
			slot = (slot + 1) % len(f.logs)
		}
	}
}

// flatRange is the range that takes what shards could not log.
const flatRange = 0

func (f *Fitter) flatten(head *tree.Head, piece []int32) {
	f.unshare(piece)
	for _, i := range piece {
		r, parent := &f.records[i], flat.Top(head.Fragment)
		if p := f.linker.Parent[i]; p >= 0 {
			parent = f.places[p]
		}
		f.places[i] = f.flat.Add(flat.Key{Window: f.windows[i], Row: r.Row, Status: r.Status}, r.Bucket, parent)
		if f.name(r.Row, flatRange); parent >= 0 {
			f.flat.Sibling(f.linker.Parent[i], parent, f.places[i])
		}
	}
}

// Bytes is about what the window holds, with the chunks that it has handed over.
func (f *Fitter) Bytes() int64 {
	return f.treeRoom.used + f.keyBytes + f.sharedRoom.used + f.values.Bytes() + f.names.Bytes() + f.stacks.Bytes() + f.flat.Bytes() + f.counted.bytes() + f.timelines.bytes()
}

// Allow lets the log of values grow by about so many more bytes, within the Config's bounds. Only that
// gives way, and shared values before it: trees take less in their logs than they would if they were counted flat.
func (f *Fitter) Allow(more int64) {
	f.cramped = more < min(2*f.sharedRoom.used, f.cfg.MemoryBytes/16)
	f.values.SetLimit(min(f.values.Bytes()+more, f.cfg.MemoryBytes))
}

// Full reports whether even the flat table has used up its memory. Counts are never
// given up, so the Fitter still takes spans, and the caller must stem them.
func (f *Fitter) Full() bool { return f.flat.Bytes()+f.counted.bytes() > f.cfg.MemoryBytes/2 }
