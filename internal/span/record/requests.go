package record

import (
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// The live counts need a batch's requests as soon as it is acknowledged: its server and consumer spans, but for the nested ones.
// Nearly all such spans plainly are requests, or plainly are a second layer of one. For the few other traces, a Judge applies the model's own rules.

// Request is a span that serves one.
type Request struct {
	End, Duration int64
	Status        span.Status // as it is counted
}

// Judge decides about the traces whose requests are not plain to see.
type Judge interface {
	// Affords reports whether there is time for so many spans. Otherwise those in doubt count as requests.
	Affords(spans int) bool
	// Nested says of each span of a trace whether it is nested.
	Nested([]span.Span) []bool
}

// served is what FindRequests leaves in a batch.
type served struct {
	requests     []Request
	servers      []server
	serviceNames []byte
}

// server says where one service's name and requests end.
type server struct{ name, requests uint32 }

func (s *served) emptied() served {
	return served{s.requests[:0], s.servers[:0], s.serviceNames[:0]}
}

func (s *served) bytes() int { return sizeOf(s.requests) + sizeOf(s.servers) + cap(s.serviceNames) }

// Requests yields what FindRequests found, by the service's name. A name may come again. Neither may be kept.
func (b *Batch) Requests() iter.Seq2[[]byte, []Request] {
	return func(yield func([]byte, []Request) bool) {
		var from server
		for _, to := range b.served.servers {
			if !yield(b.served.serviceNames[from.name:to.name], b.served.requests[from.requests:to.requests]) {
				return
			}
			from = to
		}
	}
}

const (
	// mostJudged is the most spans of one trace that a Judge is shown.
	mostJudged = 1024
	// mostLayers is how far a span's ancestors are followed, as parents may form a cycle.
	mostLayers = 64
)

var requestFinders reuse.Pool[requestFinder]

// requestFinder finds the requests of one batch at a time.
type requestFinder struct {
	*Batch
	serving []uint32 // the places of the spans that serve, in order
	nested  []bool   // by place

	// Few traces have a span that serves under another, or beside it. Two sets of hashes find those, and some more.
	parents, crowded hashes

	// Of those traces. Both tables have places of spans plus one, and open addressing.
	byID     []uint32 // the spans that a request can be nested under
	byParent []uint32 // the servers so far
	shift    int
	doubtful map[span.TraceID]bool
}

// hashes is a set that may err toward having one.
type hashes struct {
	bits  []uint64
	shift int
}

// reset empties the set, and gives it 2^size bits.
func (h *hashes) reset(size int) { h.bits, h.shift = reuse.Zeroed(h.bits, 1<<size/64), 64-size }

func (h *hashes) has(hash uint64) bool {
	bit := hash >> (h.shift & 63)
	return h.bits[bit/64]>>(bit%64)&1 != 0
}

func (h *hashes) add(hash uint64) {
	bit := hash >> (h.shift & 63)
	h.bits[bit/64] |= 1 << (bit % 64)
}

// idHash returns the hash of an id in a span's trace. That of 0 stands for the trace.
func (s *parsedSpan) idHash(id uint64) uint64 { return (id ^ load(s.trace[8:])) * odd }

// FindRequests prepares Requests. It reads the request, so it must come after Encode and before Detach.
func (b *Batch) FindRequests(judge Judge) {
	f := requestFinders.Get()
	f.Batch, f.nested, b.served = b, reuse.Zeroed(f.nested, len(b.spans)), b.served.emptied()
	if f.findServing(); f.findCrowded() {
		f.index()
		f.findNested()
	}
	f.judgeDoubtful(judge)
	f.list()
	if f.Batch, f.doubtful = nil, nil; sizeOf(f.parents.bits) <= maxPooled/8 {
		requestFinders.Put(f)
	}
}

// findServing has no branch that could be guessed wrong.
func (f *requestFinder) findServing() {
	const servingKinds = 1<<span.KindServer | 1<<span.KindConsumer
	serving, n := reuse.Resize(f.serving, len(f.spans)+1), 0
	for i := range f.spans {
		serving[n] = uint32(i)
		n += servingKinds >> (f.spans[i].kind & 7) & 1
	}
	f.serving = serving[:n]
}

// findCrowded fills crowded, and reports whether it has any trace. It also notes those that are in doubt for their links or their polls.
func (f *requestFinder) findCrowded() (found bool) {
	size := bits.Len(uint(len(f.serving))) + 8
	f.parents.reset(size)
	f.crowded.reset(size - 2)
	polls := false
	for _, i := range f.serving {
		s := &f.spans[i]
		if polls = polls || s.kind == span.KindConsumer && f.mayReceive(s); s.flags&span.LinksInTrace != 0 {
			f.doubt(s.trace)
		}
		if f.parents.has(s.idHash(s.parent)) {
			f.crowded.add(s.idHash(0))
			found = true
		}
		f.parents.add(s.idHash(s.parent))
	}
	for i := 0; len(f.serving) > 1 && i < len(f.spans); i++ {
		if s := &f.spans[i]; f.parents.has(s.idHash(s.id)) && !s.kind.Calls() {
			f.crowded.add(s.idHash(0))
			found = true
		}
	}
	for i := 0; polls && i < len(f.serving); i++ { // whether a poll was empty can depend on the consumers of other traces
		if s := &f.spans[f.serving[i]]; s.kind == span.KindConsumer {
			f.doubt(s.trace)
		}
	}
	return found
}

// index fills byID.
func (f *requestFinder) index() {
	size := bits.Len(uint(len(f.spans))) + 1
	f.byID, f.byParent, f.shift = reuse.Zeroed(f.byID, 1<<size), reuse.Zeroed(f.byParent, 1<<size), 64-size
	for i := range f.spans {
		if s := &f.spans[i]; f.crowded.has(s.idHash(0)) && !s.kind.Calls() {
			if slot := f.slot(f.byID, s, s.id, false); slot != nil && *slot == 0 {
				*slot = uint32(i) + 1
			}
		}
	}
}

// slot returns where a table has, or would have, the span of s's trace that has some id, or some parent. It is nil if the ids were made to collide.
func (f *requestFinder) slot(table []uint32, s *parsedSpan, id uint64, ofParent bool) *uint32 {
	const mostProbes = 32
	first := s.idHash(id) >> (f.shift & 63)
	for n := range uint64(mostProbes) {
		slot := &table[(first+n)&uint64(len(table)-1)]
		if *slot == 0 {
			return slot
		}
		if other := &f.spans[*slot-1]; (ofParent && other.parent == id || !ofParent && other.id == id) && other.trace == s.trace {
			return slot
		}
	}
	return nil
}

// findNested marks the servers that began under another of their process while it ran. It notes the traces in which any other span may be nested.
func (f *requestFinder) findNested() {
	for _, i := range f.serving {
		s, doubt := &f.spans[i], false
		if !f.crowded.has(s.idHash(0)) {
			continue
		}
		if slot := f.slot(f.byParent, s, s.parent, true); slot != nil && s.parent != 0 && s.kind == span.KindServer {
			doubt, *slot = *slot != 0 && f.mayBeTwins(i, *slot-1), i+1
		}
		if outer, ok := f.servingAbove(i); ok {
			o := &f.spans[outer]
			f.nested[i] = s.kind == span.KindServer && o.kind == s.kind && s.start < o.end && s.flags&span.RemoteParent == 0 && f.groupOf(i) == f.groupOf(outer)
			doubt = doubt || !f.nested[i]
		}
		if doubt {
			f.doubt(s.trace)
		}
	}
}

func (f *requestFinder) doubt(trace span.TraceID) {
	if f.doubtful == nil {
		f.doubtful = map[span.TraceID]bool{}
	}
	if trace != (span.TraceID{}) {
		f.doubtful[trace] = true
	}
}

// mayBeTwins reports whether two servers with one parent are of one service, and ran at the same time.
func (f *requestFinder) mayBeTwins(i, j uint32) bool {
	a, b := &f.spans[i], &f.spans[j]
	return a.start <= b.end && b.start <= a.end && f.groupOf(i).serviceHash == f.groupOf(j).serviceHash
}

// servingAbove returns a span's nearest ancestor that serves, if that is in its service with only internal spans between them.
func (f *requestFinder) servingAbove(i uint32) (outer uint32, _ bool) {
	for s, n := &f.spans[i], 0; s.parent != 0 && n < mostLayers; n++ {
		slot := f.slot(f.byID, s, s.parent, false)
		if slot == nil || *slot == 0 || f.groupOf(*slot-1).serviceHash != f.groupOf(i).serviceHash {
			break
		}
		if s = &f.spans[*slot-1]; s.kind.Serves() {
			return *slot - 1, true
		}
	}
	return 0, false
}

func (b *Batch) groupOf(place uint32) *group {
	i, _ := slices.BinarySearchFunc(b.groups, place+1, func(g group, to uint32) int { return cmp.Compare(g.spans.to, to) })
	return &b.groups[i]
}

// mayReceive is true of every span whose messaging operation is to receive.
func (b *Batch) mayReceive(s *parsedSpan) bool {
	var spare attr
	return slices.ContainsFunc(b.attrs[s.attrs.from:s.attrs.to], func(t uint32) bool {
		a, _ := b.readAt(t, &spare)
		value := borrow(b.bytes(a.value))
		return value == "receive" || value == "poll"
	})
}

// countedStatus is View.Status. What Encode has read of the attributes settles nearly all.
func (b *Batch) countedStatus(s *parsedSpan) span.Status {
	if s.status != span.StatusUnset {
		return s.status
	}
	const longest = 64 // a KeyValue that tells of a failure has about half as many bytes
	infos := b.infos
	for _, t := range b.attrs[s.attrs.from:s.attrs.to] {
		if int(t) < len(infos) {
			if g := &infos[t]; g.hasTerm || g.usual && !mayTellFailure(int(g.keyLen), borrow(b.bytes(g.value))) {
				continue
			}
		}
		if text := &b.texts[t]; text.note() == plain && text.extent().len() <= longest && pairHas(b.bytes(text.extent()), "", tellsFailure) {
			return span.StatusError
		}
	}
	return span.StatusUnset
}

// list fills the batch's served.
func (f *requestFinder) list() {
	out, serving := &f.served, f.serving
	out.requests = reuse.Reserve(out.requests, len(serving))
	for gi := range f.groups {
		g, before := &f.groups[gi], len(out.requests)
		for ; len(serving) > 0 && serving[0] < g.spans.to; serving = serving[1:] {
			if s := &f.spans[serving[0]]; !f.nested[serving[0]] {
				times := span.Skeleton{Start: int64(s.start), End: int64(s.end)}
				times.MendStart()
				out.requests = append(out.requests, Request{End: times.End, Duration: times.Duration(), Status: f.countedStatus(s)})
			}
		}
		if len(out.requests) > before {
			out.serviceNames = append(out.serviceNames, f.serviceOf(g)...)
			out.servers = append(out.servers, server{uint32(len(out.serviceNames)), uint32(len(out.requests))})
		}
	}
}
