package sums

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// The Kind of a row in Calls and Callers. They are stored.
const (
	ToService  span.Kind = iota
	ToHost               // or a service that sent no spans
	ToDatabase           // these three have the durations of the callers' spans
	ToTopic
	FromTopic
	FromUnseen // see CallerNotSeen
)

// A row in Calls and Callers has these dimensions of both ends, each under the prefix of its end.
const (
	AtCaller = "client."
	AtCallee = "server."
	// CallerRegion is there if it is not the callee's, in whose files a call is.
	CallerRegion = AtCaller + "region"
)

// EndDimensions is the dimensions that tell services of one name apart.
var EndDimensions = []string{span.DimNamespace, span.DimEnvironment}

// CallDimensions is the keys that calls can be filtered and grouped by.
var CallDimensions = []string{
	AtCaller + span.DimNamespace, AtCallee + span.DimNamespace, AtCaller + span.DimEnvironment, AtCallee + span.DimEnvironment, CallerRegion,
}

// CallerNotSeen makes the call to each request whose caller's span has not been found. That span may be
// late, lost or in a browser. A join that finds it withdraws this call. A request that starts a trace is no call.
const CallerNotSeen = "(caller not seen)"

// OfTopic marks the calls from CallerNotSeen, or to a receive span, that also count as from a topic. An answer has one or the other.
const OfTopic Marks = 1 << 7

var unseen = node{name: CallerNotSeen, kind: FromUnseen}

// CalleeNotSeen gets the open calls whose spans name no peer.
const CalleeNotSeen = "(callee not seen)"

// OtherPeers gets the open calls of rows whose peer may have been folded away.
const OtherPeers = "(other peers)"

// OtherTopics makes the calls to consumers whose topic may have been folded away.
const OtherTopics = "(other topics)"

// node is what makes or gets a call.
type node struct {
	name    string
	kind    span.Kind // of a call to it
	where   Dimensions
	unknown Marks
}

func nodeOf(row *span.Row) node {
	return node{row.Op.Service, ToService, dimensionsOf(row, EndDimensions...), unknown(row)}
}

// edge is a row of Calls and of Callers.
type edge struct {
	window   int64 // in Unix milliseconds
	from, to node
	more     Dimensions // the sampling threshold and the CallerRegion
	marks    Marks
}

func (e *edge) compare(other *edge) int {
	if e.window != other.window {
		return cmp.Compare(e.window, other.window)
	}
	if e.from != other.from {
		return e.from.compare(other.from)
	}
	if e.to != other.to {
		return e.to.compare(other.to)
	}
	return cmp.Or(cmp.Compare(e.more, other.more), cmp.Compare(e.marks, other.marks))
}

// hash is several times as quick as the one that a map would make.
func (e *edge) hash() uint64 {
	var room [256]byte
	text := append(append(append(room[:0], e.from.name...), e.from.where...), e.to.name...)
	text = append(append(append(text, e.to.where...), e.more...), byte(e.to.kind), byte(e.marks))
	return xxh3.Hash(text) + uint64(e.window)
}

// calls is rows in the making. Each is under the first number from its edge's hash on that was free.
type calls map[uint64]*callSum

type callSum struct {
	edge
	accumulator
	first [1]hist.Histogram // the memory of its parts, while it has one
}

// find returns an edge's sum, or else nil and the number for it.
func (cs calls) find(c *edge) (p *callSum, at uint64) {
	for at = c.hash(); ; at++ {
		if p = cs[at]; p == nil || p.edge == *c {
			return p, at
		}
	}
}

func (cs calls) add(c edge, v *Value) {
	p, at := cs.find(&c)
	if p == nil {
		p = &callSum{edge: c}
		p.parts, cs[at] = p.first[:0], p
	}
	p.add(v)
}

// take adds other calls, which it uses up.
func (cs calls) take(other calls) {
	for _, more := range other {
		if p, at := cs.find(&more.edge); p == nil {
			cs[at] = more
		} else {
			p.take(&more.accumulator)
		}
	}
}

// addOpen adds open calls, which v has as their callers saw them. Those to a node of kind FromTopic count as from it.
// dealt flags the rows that have their durations.
func (cs calls) addOpen(c edge, v Value, callerSide, dealt bool) {
	timed := v
	timed.Coarsened = v.Coarsened || dealt
	switch c.to.kind {
	case FromTopic:
		c.from, c.to = node{name: c.to.name, kind: ToTopic, where: c.to.where}, c.from
	case ToService:
		open := c
		v.Durations, open.marks, c.marks = nil, c.marks|Open, c.marks|CallerSide
		if cs.add(open, &v); !callerSide {
			return
		}
	}
	cs.add(c, &timed)
}

// callRow is a row of Calls and of Callers, or if it has a Status, of the exact tables, with its value encoded.
type callRow struct {
	caller string
	window time.Time
	Key
	value []byte
}

// appendRows appends the calls in order.
func (cs calls) appendRows(rows []callRow, scratch *scratch) []callRow {
	rows, sorted := slices.Grow(rows, len(cs)), slices.AppendSeq(make([]*callSum, 0, len(cs)), maps.Values(cs))
	slices.SortFunc(sorted, func(a, b *callSum) int { return a.compare(&b.edge) })
	for _, c := range sorted {
		k := Key{Name: c.to.name, Kind: c.to.kind, Marks: c.marks | c.from.unknown | c.to.unknown}
		switch c.from.kind {
		case ToTopic:
			k.Kind = FromTopic
		case FromUnseen:
			k.Kind = FromUnseen
		}
		k.Dimensions = scratch.callDimensions(c.edge)
		scratch.value = appendValue(scratch.value[:0], c.sum(scratch))
		rows = append(rows, callRow{c.from.name, time.UnixMilli(c.window), k, scratch.values.Clone(scratch.value)})
	}
	return rows
}

func (s *scratch) callDimensions(c edge) Dimensions {
	const most = 1 << 12
	ends := [...]Dimensions{c.more, c.from.where, c.to.where}
	if ends == s.lastEnds {
		return s.lastCall
	}
	all, known := s.byEnds[ends]
	if !known {
		all = c.more
		for key, value := range c.from.where.All() {
			all = all.With(AtCaller+key, value)
		}
		for key, value := range c.to.where.All() {
			all = all.With(AtCallee+key, value)
		}
		if s.byEnds == nil || len(s.byEnds) == most {
			s.byEnds = map[[3]Dimensions]Dimensions{}
		}
		s.byEnds[ends] = all
	}
	s.lastEnds, s.lastCall = ends, all
	return all
}

func (w *writer) addCall(r callRow) {
	byCaller, byCallee := Calls, Callers
	if r.Status != 0 {
		byCaller, byCallee = ExactCalls, ExactCallers
	}
	rows, callee := w.rowsOf(r.caller), w.rowsOf(r.Name)
	window, size := r.window.Sub(w.base), len(r.caller)+len(r.Name)+len(r.Dimensions)+len(r.value)+16
	rows[byCaller] = codec.AppendBytes(appendKey(reuse.Reserve(rows[byCaller], size), window, r.Key), r.value)
	w.spill(byCaller, &rows[byCaller])
	r.Name = r.caller
	callee[byCallee] = codec.AppendBytes(appendKey(reuse.Reserve(callee[byCallee], size), window, r.Key), r.value)
}

func (n node) compare(other node) int {
	if order := strings.Compare(n.name, other.name); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(n.kind, other.kind), cmp.Compare(n.where, other.where), cmp.Compare(n.unknown, other.unknown))
}

// graph turns the edges from one service into calls.
//
// A call is counted from its callee's span. An open call has none in its piece, so it is counted from
// its caller's, for what that span names. If Joins finds the callee, it withdraws that.
type graph struct {
	services map[string][]Dimensions  // of the whole model, with their placesOf
	oldPeers map[*span.Row]*span.Pair // nil for a model with dimensions
	known    Memory
	joined   Joined
	region   string
	start    time.Time // of the model's window
	pairs    map[route]pairs

	coarsened map[*span.Row]float64  // the bound on percentiles
	routes    map[route]uint64       // the calls on each that were answered in their piece
	consumes  map[string][]*span.Row // by topic, a row of consumer spans for each deployment
	processes func() processes
	past      func() past
	answers   answers
	succeeds  map[string]bool // the peers of calls that did not fail
	untraced  map[string]bool // and of those, the ones with open calls
	receives  []*span.Row
	untied    map[string][]*span.Row // by topic, all rows of consumer spans that are under no receive span
	recalled  map[Key]bool           // see recall
	receipts  map[Key]bool           // see receiptRows
	senders   []sender
	senderOf  map[model.End]int
	calls     calls
	exact     exactCalls
	rows      map[*span.Row]*rowNode
	rest      hist.Histogram // scratch space of sender.share
	rowNodes  reuse.Slab[rowNode]
}

// rowNode is what a call says of a row.
type rowNode struct {
	node
	span     call.Span
	sampling Dimensions
	answered node // the last that was noted as having answered it
	ofTopic  bool // see call.Span.OfTopic
	sends    bool // see call.Own.Sends
	named    node // see namedNode
}

// sender is the client or producer spans of one row, status and window.
type sender struct {
	model.Sum
	callees []callee
}

// callee is a node that answered so many of a sender's calls. The zero node has the open ones.
type callee struct {
	*node
	count     uint64
	durations hist.Histogram // of the sender's spans, once they are shared out
	assigned  bool           // some of those may be another callee's
}

func newGraph() *graph {
	return &graph{
		coarsened: map[*span.Row]float64{}, routes: map[route]uint64{}, consumes: map[string][]*span.Row{}, untied: map[string][]*span.Row{}, senderOf: map[model.End]int{},
		answers: answers{}, succeeds: map[string]bool{}, untraced: map[string]bool{}, recalled: map[Key]bool{}, receipts: map[Key]bool{}, calls: calls{}, exact: exactCalls{}, rows: map[*span.Row]*rowNode{},
	}
}

// next makes g ready for another service, which has these rows. It keeps coarsened and routes.
func (g *graph) next(s *model.Service, rows []*span.Row) {
	g.past = sync.OnceValue(func() past { return g.known.past(s.Name) })
	g.processes = sync.OnceValue(func() processes { return processesOf(s, rows) })
	g.senders, g.receives = g.senders[:0], g.receives[:0]
	clear(g.answers)
	clear(g.succeeds)
	clear(g.untraced)
	clear(g.recalled)
	clear(g.receipts)
	clear(g.consumes)
	clear(g.untied)
	clear(g.senderOf)
	clear(g.calls)
	clear(g.exact)
	clear(g.rows)
	g.rowNodes.Reset()
	for _, row := range rows {
		if row.Value(span.DimMessaging) == "receive" {
			g.receives = append(g.receives, row)
		} else if row.Op.Kind == span.KindConsumer {
			g.addConsumer(row)
		}
	}
}

func (g *graph) addSum(s *model.Sum) {
	if s.CallsCoarsened {
		g.coarsened[s.Row] = max(g.coarsened[s.Row], s.Error)
	}
	if s.Op.Kind.Calls() {
		if s.Status != span.StatusError {
			g.succeeds[s.Row.Value(span.DimPeer)] = true
		}
		g.senderOf[endOf(s)], g.senders = len(g.senders), append(g.senders, sender{Sum: *s})
	}
}

func endOf(s *model.Sum) model.End { return model.End{Row: s.Row, Status: s.Status, Window: s.Window} }

// addEdge adds an edge, once all sums are in.
func (g *graph) addEdge(e model.Edge) {
	caller, to := g.node(e.From.Row), g.node(e.To.Row)
	from := caller.node
	if e.From.Row == nil {
		if e.To.Row.Op.Kind == span.KindConsumer && (e.Orphan || !g.onlyPolls(e.To)) {
			if from = g.source(e.To.Row); !e.Orphan {
				g.noteCounted(e.To.Row)
			}
		} else if e.To.Row.Op.Kind == span.KindConsumer {
			g.noteLeftOut(e.To, e.Count)
		}
		if e.Orphan && !g.joined.withoutUnseen {
			g.addCalls(e, unseen, ofTopic(from.name != ""))
		}
	} else if i, ok := g.senderOf[e.From]; ok {
		s := &g.senders[i]
		if e.To.Row != nil {
			g.routes[routeOf(s.Row)] += e.Count
			if caller.answered != to.node {
				caller.answered = to.node
				g.answers.add(wayOf(from, &caller.span, s.Row.Op.Name), to.node)
			}
		}
		if e.To.Row == nil && s.Status != span.StatusError {
			g.untraced[s.Row.Value(span.DimPeer)] = true
		}
		// Edges come in order of row, so those to one node mostly come together.
		if n := len(s.callees); n > 0 && *s.callees[n-1].node == to.node {
			s.callees[n-1].count += e.Count
		} else {
			s.callees = append(s.callees, callee{node: &to.node, count: e.Count})
		}
	}
	if e.From.Row != nil && to.ofTopic && to.span.Around { // no span under it counts from the topic
		g.addCalls(e, g.source(e.To.Row), 0)
	}
	if from.name != "" && e.To.Row != nil {
		g.addCalls(e, from, failure(e.Failed, e.To.Status == span.StatusError)|ofTopic(e.From.Row != nil && to.ofTopic))
	}
}

// addCalls counts an edge's callees as called by a node.
func (g *graph) addCalls(e model.Edge, from node, marks Marks) {
	to := g.node(e.To.Row)
	v := valueOf(to.sampling, e.Count, e.To.Status == span.StatusError || marks&CallerFailed != 0)
	v.Durations, v.Error, v.Coarsened = e.Durations, e.Error, e.Coarsened || from.name == OtherTopics
	g.calls.add(edge{e.To.Window.UnixMilli(), from, to.node, to.sampling, marks}, &v)
}

// ofTopic returns the marks of a call, given whether it also counts as from a topic.
func ofTopic(also bool) Marks {
	if also {
		return OfTopic
	}
	return 0
}

func (g *graph) node(row *span.Row) *rowNode {
	n := g.rows[row]
	if n == nil {
		if n = &g.rowNodes.Zeroed(1)[0]; row != nil {
			s := call.Of(row)
			*n = rowNode{nodeOf(row), s, dimensionsOf(row, span.DimSampling), node{}, s.OfTopic(), s.Own.Sends(), g.namedNode(row, s.Own)}
		}
		g.rows[row] = n
	}
	return n
}

// flag marks v if the model gave up something of a row's calls.
func (g *graph) flag(v *Value, row *span.Row) *Value {
	if bound, ok := g.coarsened[row]; ok {
		v.Coarsened, v.Error = true, max(v.Error, bound)
	}
	return v
}

// failure returns the marks of a call, given which of its spans failed.
func failure(caller, callee bool) Marks {
	if caller && !callee {
		return CallerFailed
	}
	return 0
}
