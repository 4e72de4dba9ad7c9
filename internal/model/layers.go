package model

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
)

// Several layers of instrumentation can each make a span for one call or request, and a context that leaks puts one request under another.
// The center tells these apart by rows and parents. Only a shard has the spans' times and attributes, so it puts what those show into span.DimNested.

// layers does that for a batch. It is not safe for concurrent use.
type layers struct {
	batch *span.Batch
	epoch uint64       // of its catalog
	rows  []*call.Span // by their numbers there
	gists []gist       // likewise
	// batchRows has the row that each span of the batch came with, for prefetches.
	batchRows []uint32

	consumers consumers // may be nil
	// onlyRequests leaves out the findings that bear only on calls.
	onlyRequests bool

	// Of the trace at hand.
	spans    []span.Skeleton
	parents  []int32 // the place of each one's, or -1
	findings []finding
	driven   []driven
	linker   tree.Linker
	linked   bool
	siblings []int32       // the memory of judgeSiblings
	tasked   []bool        // by span: it receives, and has a call.Task under it
	counts   []int32       // of the servers under each span, after that of those at the top
	servers  map[int32]int // see serversUnder; nil until it is needed
}

// gist is what is asked of the row of nearly every span. A row's call.Span and its strings are three cache misses, and the gists of a busy shard fit in a megabyte.
type gist struct {
	namespace uint32    // a hash, or noNamespace; 0 until the gist is known
	kind      span.Kind // as call.Of has it, which takes a call that only wraps another for an internal span
	target    call.Target
	apart     bool
	direct    bool // noteDirect has seen a call of it in this window
}

const noNamespace = 2 // the hashes are odd

type finding struct {
	place int32
	value string
}

// Nested returns call.Nested for each span of a trace, as a shard that gets them together has it.
// polls says whether a root span that receives is an empty poll, given its place and its row, though the trace does not show that.
func Nested(spans []span.Span, polls func(int, *span.Row) bool) []bool {
	return new(layers).nested(span.NewBatch(0), spans, polls)
}

// nested is Nested, in an empty batch.
func (l *layers) nested(b *span.Batch, spans []span.Span, polls func(int, *span.Row) bool) []bool {
	nested := make([]bool, len(spans))
	b.AddTrace(span.TraceID{1}, spans)
	l.mark(b)
	l.linker.Link(b.Spans, nil)
	for i := range int32(len(spans)) {
		nested[i] = call.Nested(l.at(i), func(yield func(*call.Span) bool) {
			for p := l.linker.Parent[i]; p >= 0 && yield(l.at(p)); {
				p = l.linker.Parent[p]
			}
		}) || b.Spans[i].Parent == 0 && l.at(i).Target == call.Receives && polls(int(i), b.Row(b.Spans[i].Row))
	}
	return nested
}

// mark also leaves each trace's parents in the batch.
func (l *layers) mark(b *span.Batch) {
	if l.batch = b; l.epoch != b.Epoch {
		l.epoch, l.rows, l.gists = b.Epoch, nil, nil
	}
	l.gists = reuse.Extend(l.gists, b.Rows())
	l.batchRows = reuse.Resize(l.batchRows, len(b.Spans))
	for i := range b.Spans {
		l.batchRows[i] = b.Spans[i].Row
	}
	prefetch.Each(l.gists, l.batchRows)
	for i := range b.Spans {
		if l.gist(&b.Spans[i]).namespace == 0 {
			l.learnGist(&b.Spans[i])
		}
	}
	b.Parents = reuse.Extend(b.Parents, len(b.Spans))
	for i := range b.Traces {
		t := &b.Traces[i]
		l.spans, l.parents, l.findings, l.linked = b.Spans[t.From:t.To], b.Parents[t.From:t.To], l.findings[:0], false
		if len(l.spans) > maxTrace || t.ID == (span.TraceID{}) {
			continue
		}
		if !t.HasParents {
			_, t.HasParents = l.linker.FindParents(l.spans, l.parents)
		}
		if !t.HasParents { // some share an id
			l.linker.Link(l.spans, nil)
			l.parents, l.linked = l.linker.Parent, true
		}
		l.judge()
		for _, f := range l.findings {
			b.AddDimension(&l.spans[f.place], span.NewPair(span.DimNested, span.TypeString, f.value))
			l.learnGist(&l.spans[f.place])
		}
	}
}

func (l *layers) span(s *span.Skeleton) *call.Span {
	if int(s.Row) >= len(l.rows) {
		l.rows = reuse.Extend(l.rows, l.batch.Rows())
	}
	if l.rows[s.Row] == nil {
		l.rows[s.Row] = new(call.Of(l.batch.Row(s.Row)))
	}
	return l.rows[s.Row]
}

// gist returns that of a span of the batch. mark has made sure that it is known.
func (l *layers) gist(s *span.Skeleton) *gist { return &l.gists[s.Row] }

func (l *layers) learnGist(s *span.Skeleton) {
	own := l.span(s)
	l.gists = reuse.Extend(l.gists, l.batch.Rows())
	g := &l.gists[s.Row]
	if g.namespace, g.kind, g.target, g.apart = noNamespace, own.Kind, own.Target, own.Apart; own.Namespace != "" {
		g.namespace = uint32(xxh3.HashString(own.Namespace)) | 1
	}
}

func (l *layers) target(i int32) call.Target { return l.gist(&l.spans[i]).target }

// next returns the layers for the next window, which take over what is known of rows.
func (l *layers) next() layers {
	for i := range l.gists {
		l.gists[i].direct = false
	}
	return layers{epoch: l.epoch, rows: l.rows, gists: l.gists, consumers: l.consumers.age()}
}

// crosses is call.Crosses.
func (l *layers) crosses(parent, child *span.Skeleton) bool {
	if parent.Service != child.Service {
		return true
	}
	a, b := l.gist(parent).namespace, l.gist(child).namespace
	return a != b && a != noNamespace && b != noNamespace
}

func (l *layers) at(i int32) *call.Span { return l.span(&l.spans[i]) }

// find notes a finding. A span keeps its first.
func (l *layers) find(i int32, value string) { l.findings = append(l.findings, finding{i, value}) }

func (l *layers) judge() {
	l.counts = reuse.Zeroed(l.counts, len(l.spans)+1)
	l.tasked, l.servers = reuse.Zeroed(l.tasked, len(l.spans)), nil
	var siblings, nameless, named, queries bool
	for i := range int32(len(l.spans)) {
		if l.onlyRequests && !called(&l.spans[i]) {
			continue
		}
		switch s, target := &l.spans[i], l.target(i); {
		case s.Kind == span.KindServer:
			l.counts[l.parents[i]+1]++
			siblings = siblings || s.Flags&span.LinksInTrace != 0 || l.counts[l.parents[i]+1] > 1
			l.judgeRequest(i)
			siblings = l.judgeWrapper(i) || siblings
		case target == call.Receives:
		case s.Kind == span.KindConsumer:
			l.judgeRequest(i)
			l.judgeMessage(i)
			l.consumers.add(l.batch.Row(s.Row))
		case s.Kind != span.KindClient:
		case target == call.Database:
			queries = true
			l.judgeQuery(i)
		case target == call.Host && l.attr(i, "rpc.method") != nil:
			l.find(i, call.Apart)
		case target == call.Request:
			named = true
			l.judgeTransport(i)
		default:
			nameless = nameless || target == call.None
		}
	}
	for i := range int32(len(l.spans)) {
		if l.onlyRequests && l.spans[i].Kind != span.KindConsumer {
			continue
		}
		if target := l.target(i); target == call.Receives {
			l.judgeReceive(i)
		} else if nameless && named && l.spans[i].Kind == span.KindClient && target == call.None {
			l.judgeBeside(i)
		}
	}
	if queries {
		l.judgeMappers()
		l.judgeCarried()
	}
	if siblings {
		l.judgeSiblings()
	}
}

// above returns the nearest ancestor of a span that calls or serves, if it is in the same service, or else -1.
func (l *layers) above(i int32) int32 {
	const reach = 64 // as parents may form a cycle
	for n, p := 0, l.parents[i]; n < reach && p >= 0 && !l.crosses(&l.spans[p], &l.spans[i]); n, p = n+1, l.parents[p] {
		if caller(&l.spans[p]) || called(&l.spans[p]) {
			return p
		}
	}
	return -1
}

// children returns a span's, in order of start.
func (l *layers) children(i int32) []int32 {
	if !l.linked {
		l.linker.Link(l.spans, l.parents)
		l.linked = true
	}
	return l.linker.Children(i)
}

// hasNext reports whether one of the next few children of a span's parent, in the same process, passes a test.
func (l *layers) hasNext(i int32, test func(int32) bool) bool {
	all := l.children(l.parents[i])
	at, _ := slices.BinarySearchFunc(all, l.spans[i].Start, func(j int32, start int64) int { return cmp.Compare(l.spans[j].Start, start) })
	return l.spans[i].Parent != 0 && slices.ContainsFunc(all[at:min(at+layerReach, len(all))], func(j int32) bool {
		return j != i && l.spans[j].Parent == l.spans[i].Parent && l.compareProcesses(i, j) == 0 && test(j)
	})
}

// attr returns a span's attribute, or nil.
func (l *layers) attr(i int32, key string) *span.Pair { return l.attrOf(&l.spans[i], key) }

func (l *layers) attrOf(s *span.Skeleton, key string) *span.Pair {
	p, _ := l.valueOf(s, key)
	return p
}

// valueOf is attrOf, and also returns the digest of a value that intake has left out.
func (l *layers) valueOf(s *span.Skeleton, key string) (_ *span.Pair, digest uint64) {
	at := s.First
	for _, v := range l.batch.Form(s.Form) {
		at += uint32(bit(v.Opaque()))
		switch p := l.batch.Pair(v); {
		case p.Key != key:
		case !v.Opaque():
			return p, 0
		case l.batch.Variables[at].Opaque():
			return p, l.batch.Digest(l.batch.Variables[at])
		default:
			return l.batch.PairUnder(v, l.batch.Variables[at].Value()), 0
		}
	}
	return nil, 0
}

// twoLibraries reports whether two spans of one process name different instrumentation scopes.
func (l *layers) twoLibraries(i, j int32) bool {
	a, b := l.attr(i, span.KeyScopeName), l.attr(j, span.KeyScopeName)
	return a != nil && b != nil && a.Value != b.Value && l.compareProcesses(i, j) == 0
}

// rounding is the millisecond to which JavaScript's SDK rounds a span's start.
const rounding = 1e6

// after reports whether one span began after another had ended. One without a duration may not have been finished.
func (l *layers) after(later, earlier int32) bool {
	a, b := &l.spans[earlier], &l.spans[later]
	mayBeLayers := a.Op != b.Op || l.twoLibraries(later, earlier)
	return a.Duration() > 0 && b.Duration() > 0 && b.Start >= a.End+rounding*int64(bit(mayBeLayers))
}

// within reports whether one span ran within another's time.
func (l *layers) within(inner, outer int32) bool {
	return l.spans[inner].Start > l.spans[outer].Start-rounding && l.spans[inner].End < l.spans[outer].End+rounding
}

// judgeRequest compares a server or consumer with the one of its kind above it.
func (l *layers) judgeRequest(i int32) {
	outer := l.above(i)
	if outer < 0 || l.spans[outer].Kind != l.spans[i].Kind {
		return
	}
	in, out := &l.spans[i], &l.spans[outer]
	later, ofTopic := l.after(i, outer), l.at(i).Target == call.Topic
	switch {
	case l.brings(outer, i): // see judgeMessage
	case !later, in.Kind == span.KindServer && l.compareProcesses(i, outer) != 0: // no context leaks to another process, and its clock may differ
	case in.Kind == span.KindServer && l.outlivesClient(i, outer):
	case in.Kind == span.KindServer || in.Op == out.Op || ofTopic && l.at(i).To != l.at(outer).To:
		l.find(i, call.Apart)
	case ofTopic && !failed(out): // a poll that names no operation
		l.find(outer, call.Again)
	}
}

// outlivesClient reports whether a server that began after the one above it had ended is a further layer of its request, as when the client gave up first.
// A request has only one such layer, and an upgrade has none. A context that leaks brings a library's span under one of its own, so all the servers above must be at hand.
func (l *layers) outlivesClient(i, outer int32) bool {
	in, out := &l.spans[i], &l.spans[outer]
	const middleware = 500e6 // how much longer than it had already run a request may take to reach its next layer
	p, q := l.path(in), l.path(out)
	if same, _ := l.compareRequests(in, out); !same && p != q && p != "" && q != "" || l.method(in) == "" || l.method(in) != l.method(out) ||
		in.Start-out.End > out.Duration()+middleware || l.status(out) == "101" || l.serversUnder(outer) > 1 {
		return false
	}
	for n := 0; n < layerReach && outer >= 0 && l.spans[outer].Kind == span.KindServer && l.twoLibraries(i, outer); n, outer = n+1, l.above(outer) {
		if s, p := &l.spans[outer], l.parents[outer]; s.Parent == 0 || s.Flags&span.RemoteParent != 0 || p >= 0 && l.compareProcesses(outer, p) != 0 {
			return true
		}
	}
	return false
}

// serversUnder returns how many servers have a span as the nearest above them.
func (l *layers) serversUnder(outer int32) int {
	if l.servers == nil {
		l.servers = map[int32]int{}
		for i := range int32(len(l.spans)) {
			if l.spans[i].Kind == span.KindServer {
				l.servers[l.above(i)]++
			}
		}
	}
	return l.servers[outer]
}

// judgeMessage compares a consumer span with the receive span above it. That is no request, unless it alone failed: then it stands for its last message.
func (l *layers) judgeMessage(i int32) {
	outer := l.above(i)
	if outer < 0 || l.target(outer) != call.Receives {
		if l.parents[i] < 0 && l.spans[i].Parent != 0 && l.spans[i].Flags&span.LocalParent != 0 && l.at(i).Target == call.Topic {
			l.find(i, call.Adrift)
		}
		return
	}
	if l.brings(outer, i) {
		if last := l.failsAround(outer); last < 0 {
			l.find(outer, call.Again)
		} else if l.find(outer, call.Around); last == i {
			l.find(i, call.Again)
		}
	} else if l.at(outer).Brings(l.at(i)) {
		l.find(i, call.Task)
		l.tasked[outer] = true
	}
	if l.at(i).To == l.at(outer).To {
		l.find(i, call.Received)
	}
}

// brings is call.Span.Brings, but not for a task: a consumer span of another destination and another messaging system.
// A name alone does not show that, as a poll may state a subscription or a pattern.
func (l *layers) brings(receive, i int32) bool {
	outer, inner := l.at(receive), l.at(i)
	if !outer.Brings(inner) || outer.MayShareTopic(inner) {
		return outer.Brings(inner)
	}
	a, b := l.sign(&l.spans[receive]), l.sign(&l.spans[i])
	return a == b || a == 0 || b == 0
}

// failsAround returns the last message under a receive span that failed, if none of its last few did, or else -1.
func (l *layers) failsAround(receive int32) int32 {
	last := int32(-1)
	if !failed(&l.spans[receive]) {
		return last
	}
	children := l.children(receive)
	todo := slices.Clone(children[max(len(children)-layerReach, 0):])
	for n := 0; n < len(todo) && n < layerReach*layerReach; n++ {
		switch i := todo[n]; {
		case !caller(&l.spans[i]) && !called(&l.spans[i]):
			todo = append(todo, l.children(i)[:min(len(l.children(i)), layerReach)]...)
		case !l.brings(receive, i):
		case failed(&l.spans[i]):
			return -1
		default:
			last = i
		}
	}
	return last
}

// judgeWrapper finds a client that names a server's service, and reached it through a client that calls it otherwise.
// It reports whether the server is under two clients at all.
func (l *layers) judgeWrapper(server int32) bool {
	inner := l.parents[server]
	if inner < 0 || l.spans[inner].Kind != span.KindClient {
		return false
	}
	outer := l.above(inner)
	if outer < 0 || l.spans[outer].Kind != span.KindClient {
		return false
	}
	if in, out := l.at(inner), l.at(outer); out.Names(l.at(server)) && in.To != "" && in.To != out.To && !l.followsUp(inner, outer) {
		l.find(outer, call.Again)
	}
	return true
}

// judgeTransport finds a call that spells its peer otherwise than the request under it, but had no time left to make another, or was over half done when its last try ended.
func (l *layers) judgeTransport(i int32) {
	outer := l.above(i)
	if outer < 0 || l.target(outer) != call.Host && l.target(outer) != call.Request { // as when it is a server
		return
	}
	if l.followsUp(i, outer) {
		l.find(i, call.Apart)
		return
	}
	if l.at(i).To == l.at(outer).To {
		return
	}
	in, out := &l.spans[i], &l.spans[outer]
	early := 4*(in.End-out.Start) < out.Duration()
	// Under a span that states only a peer, an early request is as likely its own, with a long response. Only the path tells.
	if early && l.at(outer).Target == call.Host && call.FetchesToken(l.path(in)) {
		l.find(i, call.Aside)
	}
	if early && l.at(outer).MayBeAside(l.at(i)) {
		if same, other := l.compareRequests(in, out); other || !same && !l.at(outer).MayBalance(l.at(i)) {
			l.find(i, call.Aside)
		}
	}
	fills, endsLate := l.takesMost(i, outer) && out.End-in.End <= max(call.Moment, out.Duration()/100), l.within(i, outer) && 2*(in.End-out.Start) > out.Duration()
	if l.at(outer).Wraps(l.at(i), failed(in) == failed(out)) && (fills || endsLate && l.sameRequest(i, outer)) {
		l.find(outer, call.Again)
	}
}

// followsUp reports whether a request is under another only because it was made in that one's callback, as a retry or a redirect is.
// The other had its outcome before this one began, or is of the same library and had its response before this one ended.
func (l *layers) followsUp(i, outer int32) bool {
	if l.target(i) != call.Request || l.target(outer) != call.Request {
		return false
	}
	in, out := &l.spans[i], &l.spans[outer]
	status, library := l.status(out), l.text(out, span.KeyScopeName)
	if (status != "" || failed(out)) && l.after(i, outer) {
		return true
	}
	if status == "" || out.Duration() <= 0 || l.within(i, outer) || library == "" || library != l.text(in, span.KeyScopeName) {
		return false
	}
	// A transport that is wrapped twice may end its outer span first. Both spans then have one status, and begin together or state one good request.
	_, other := l.compareRequests(in, out)
	return l.status(in) != status || 2*(in.Start-out.Start) > out.Duration() && (other || status[0] != '2')
}

// sameRequest reports whether two clients state one method, and the inner one a host within the other's domain, or the same path.
func (l *layers) sameRequest(inner, outer int32) bool {
	path := func(i int32) string { return l.path(&l.spans[i]) }
	return l.method(&l.spans[inner]) == l.method(&l.spans[outer]) &&
		(strings.HasSuffix(l.at(inner).To, "."+l.at(outer).To) && (path(inner) == "" || path(outer) == "") || len(path(inner)) > 1 && strings.HasSuffix(path(outer), path(inner)))
}

// urlKeys are the attributes that may have a request's path.
var urlKeys = []string{"url.full", "http.url", "url.path", "http.target", "http.path"}

// path returns that of a span's request, or else its procedure, if it states one.
func (l *layers) path(s *span.Skeleton) string {
	return span.PathOf(cmp.Or(l.text(s, urlKeys...), l.text(s, "rpc.method")))
}

// text returns the value of the first of some attributes that a span has, or "".
func (l *layers) text(s *span.Skeleton, keys ...string) string {
	for _, key := range keys {
		if p := l.attrOf(s, key); p != nil && !p.Opaque {
			return p.Value
		}
	}
	return ""
}

func (l *layers) method(s *span.Skeleton) string { return l.batch.Row(s.Row).Value(span.DimMethod) }

func (l *layers) status(s *span.Skeleton) string { return l.batch.Row(s.Row).Value(span.DimHTTPStatus) }

func (l *layers) twoMethods(a, b *span.Skeleton) bool {
	return call.TwoMethods(l.method(a), l.method(b))
}

// compareRequests reports whether the methods and paths of two spans show one request, or two. A proxy may add a prefix to a path, or strip one.
func (l *layers) compareRequests(a, b *span.Skeleton) (same, other bool) {
	if l.twoMethods(a, b) {
		return false, true
	}
	p, q := l.path(a), l.path(b)
	if len(p) <= 1 || len(q) <= 1 {
		return false, false
	}
	same = strings.HasSuffix(p, q) || strings.HasSuffix(q, p)
	return same, !same
}

// fills reports whether one span took most of another's time, and came to the same.
func (l *layers) fills(inner, outer int32) bool {
	return l.takesMost(inner, outer) && failed(&l.spans[inner]) == failed(&l.spans[outer])
}

func (l *layers) takesMost(inner, outer int32) bool {
	return l.within(inner, outer) && 2*l.spans[inner].Duration() > l.spans[outer].Duration()
}

// judgeCarried finds the queries that have other clients under them, all of which are their transport.
func (l *layers) judgeCarried() {
	carried := map[int32]bool{}
	for i := range int32(len(l.spans)) {
		if l.spans[i].Kind != span.KindClient || l.target(i).Stores() {
			continue
		}
		query := l.above(i)
		if query >= 0 && l.target(query) == call.Database && !l.at(i).NamesNothing() && l.after(i, query) && !l.at(query).CarriedBy(l.at(i), false) {
			l.find(i, call.Apart) // in its callback
			continue
		}
		for n := 0; n < layerReach && query >= 0 && l.target(query) == call.Database; n, query = n+1, l.above(query) {
			soFar, seen := carried[query]
			carried[query] = (soFar || !seen) && l.at(query).CarriedBy(l.at(i), l.takesMost(i, query))
		}
	}
	for query := int32(0); len(carried) > 0 && int(query) < len(l.spans); query++ {
		if carried[query] {
			l.find(query, call.Carried)
		}
	}
}

// judgeBeside finds the span of a language model's SDK that names no peer, and did not pass its context to the request that it made.
func (l *layers) judgeBeside(i int32) {
	if cmp.Or(l.attr(i, "gen_ai.operation.name"), l.attr(i, "gen_ai.system")) != nil && len(l.children(i)) == 0 && l.hasNext(i, func(j int32) bool {
		other := l.at(j)
		return other.Kind == span.KindClient && other.Target == call.Request && other.To != "" && l.fills(j, i)
	}) {
		l.find(i, call.Again)
	}
}

// judgeReceive finds whether a receive span brought any message that only it can count.
func (l *layers) judgeReceive(i int32) {
	count := l.attr(i, "messaging.batch.message_count")
	if l.spans[i].Kind == span.KindConsumer {
		l.judgeRequest(i)
	}
	beside := l.hasNext(i, func(j int32) bool {
		return l.at(j).Kind == span.KindConsumer && l.at(j).Target == call.Topic && l.at(j).To == l.at(i).To && !l.listensToo(i, j)
	})
	s, none := &l.spans[i], count != nil && !count.Opaque && (count.Value == "0" || strings.Trim(count.Value, "\x00") == "")
	full := !none && (count != nil || l.attr(i, "messaging.message.id") != nil)
	lone, hasConsumers := s.Parent == 0 && len(l.children(i)) == 0, s.Kind == span.KindConsumer && l.consumers.polled(l.batch.Row(s.Row))
	switch {
	case beside, none && !failed(s):
		l.find(i, call.Empty)
	case (l.tasked[i] || s.Kind == span.KindConsumer && failed(s) && (full || !lone)) && (l.above(i) < 0 || l.spans[l.above(i)].Kind != span.KindConsumer):
		l.find(i, call.Apart)
	case full:
		l.find(i, call.Full)
	case lone && hasConsumers:
		l.find(i, call.Empty)
	}
}

// listensToo reports whether a receive span of the kind consumer dealt with a message itself, and did not just bring that of a consumer span beside it.
// It then has work under it or the producer above it, and either failed alone or ended while the other ran.
func (l *layers) listensToo(receive, other int32) bool {
	s, p := &l.spans[receive], l.parents[receive]
	if s.Kind != span.KindConsumer {
		return false
	}
	children := l.children(receive)
	works := slices.ContainsFunc(children[:min(len(children), layerReach)], func(i int32) bool {
		return l.spans[i].Kind == span.KindInternal || l.spans[i].Kind == span.KindProducer || l.at(i).Target == call.Database
	})
	sent := p >= 0 && l.spans[p].Kind == span.KindProducer || p < 0 && s.Flags&span.LocalParent == 0
	if failed(s) && !failed(&l.spans[other]) {
		return works || sent
	}
	return (works || sent) && !l.within(other, receive) && l.spans[other].Start < s.End-call.Moment
}

// layerReach is how many spans are tried as the outer one, and how many lie between two clients of one call at most.
const layerReach = 8

// judgeSiblings finds the second layers of server spans that are not under the first. Those take their parent from the request too, as MCP's servers do.
func (l *layers) judgeSiblings() {
	var seen, repeated uint64 // a bit for each service
	for i := range l.spans {
		bit := uint64(bit(l.spans[i].Kind == span.KindServer)) << (l.spans[i].Service % 64)
		seen, repeated = seen|bit, repeated|seen&bit
	}
	servers := l.siblings[:0]
	for i := 0; i < len(l.spans) && repeated != 0; i++ {
		if l.spans[i].Kind == span.KindServer && repeated>>(l.spans[i].Service%64)&1 == 1 {
			servers = append(servers, int32(i))
		}
	}
	l.siblings = servers
	slices.SortFunc(servers, func(i, j int32) int {
		a, b := &l.spans[i], &l.spans[j]
		return cmp.Or(l.compareProcesses(i, j), cmp.Compare(a.Start, b.Start), cmp.Compare(b.End, a.End), cmp.Compare(a.ID, b.ID))
	})
	for n, inner := range servers {
		if slices.ContainsFunc(servers[max(n-layerReach, 0):n], func(outer int32) bool { return l.repeats(inner, outer) }) {
			l.find(inner, call.Again)
		}
	}
}

func (l *layers) process(i int32) uint64 {
	return l.batch.Resource(l.batch.Variables[l.spans[i].First].Value()).Process
}

func (l *layers) compareProcesses(i, j int32) int {
	return cmp.Or(cmp.Compare(l.spans[i].Service, l.spans[j].Service), cmp.Compare(l.process(i), l.process(j)))
}

// repeats reports whether a server span is a second one for the request of another, which began no later.
// A retry or a mirrored request has the same operation and library as the first, or runs in another process, or after it.
func (l *layers) repeats(inner, outer int32) bool {
	in, out, caller, outerCaller := &l.spans[inner], &l.spans[outer], l.parents[inner], l.parents[outer]
	switch {
	case l.compareProcesses(inner, outer) != 0 || in.Start > out.End || in.Parent == 0 || in.Op == out.Op && !l.twoLibraries(inner, outer):
		return false
	case caller >= 0 && l.spans[caller].Service == in.Service: // the center judges that
		return false
	case in.Flags&span.LinksInTrace != 0: // its link is to the span that was current, and its callers may be in another region
		return true
	case caller < 0 && in.Parent == out.Parent: // which may be no client, and have made two calls at once
		_, other := l.compareRequests(in, out)
		return in.End <= out.End && l.twoLibraries(inner, outer) && (!other || l.endAlike(in, out) || l.fills(inner, outer))
	}
	if caller != outerCaller && l.askForTwoThings(in, out) {
		return false // a call that was made with the context of a stream
	}
	return in.End <= out.End && (l.isAbove(caller, outerCaller) || l.isAbove(outerCaller, caller))
}

// askForTwoThings reports whether two server spans state different procedures, or different HTTP methods or paths.
// A procedure is not compared with a path, since one request of JSON-RPC has both, each in its own span.
func (l *layers) askForTwoThings(a, b *span.Skeleton) bool {
	if p, q := l.procedure(a), l.procedure(b); p != "" && q != "" {
		endsWith := func(long, short string) bool { // one library may leave out the service, or its package
			rest, ok := strings.CutSuffix(long, short)
			return ok && (rest == "" || strings.ContainsAny(rest[len(rest)-1:], "/."))
		}
		return !endsWith(p, q) && !endsWith(q, p)
	}
	_, other := l.compareRequests(a, b)
	return other && (l.twoMethods(a, b) || l.text(a, urlKeys...) != "" && l.text(b, urlKeys...) != "")
}

// procedure returns a span's RPC method, after its service if it states that apart.
func (l *layers) procedure(s *span.Skeleton) string {
	service, method := l.text(s, "rpc.service"), strings.TrimPrefix(l.text(s, "rpc.method"), "/")
	if service == "" || method == "" || strings.Contains(method, "/") {
		return method
	}
	return service + "/" + method
}

// isAbove reports whether one span is a client, and another is that span or a client under it in the same call.
func (l *layers) isAbove(client, other int32) bool {
	if client < 0 || other < 0 || l.spans[client].Kind != span.KindClient || l.spans[other].Kind != span.KindClient {
		return false
	}
	for n := 0; n < layerReach && other >= 0 && other != client && l.spans[other].Service == l.spans[client].Service; n++ {
		other = l.parents[other]
	}
	return other == client
}
