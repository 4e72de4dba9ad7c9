package sums

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/hist"
	"tracefold/internal/span"
)

// The Kind of a row in Calls and Callers. They are stored.
const (
	ToService  span.Kind = iota
	ToHost               // or a service that sent no spans
	ToDatabase           // these three have the durations of the callers' spans
	ToTopic
	FromTopic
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

// OtherPeers gets the open calls of rows whose peer may have been folded away.
const OtherPeers = "(other peers)"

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

func (e edge) compare(other edge) int {
	if order := cmp.Or(cmp.Compare(e.window, other.window), e.from.compare(other.from), e.to.compare(other.to)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(e.more, other.more), cmp.Compare(e.marks, other.marks))
}

// calls is rows in the making.
type calls map[edge]*pile

func (cs calls) add(c edge, v *Value) {
	p := cs[c]
	if p == nil {
		p = new(pile)
		cs[c] = p
	}
	p.add(v)
}

// addOpen adds open calls, which v has as their callers saw them. Those to a node of kind FromTopic count as from it.
func (cs calls) addOpen(c edge, v Value, callerSide bool) {
	if c.to.kind == FromTopic {
		c.from, c.to = node{name: c.to.name, kind: ToTopic}, c.from
		cs.add(c, &v)
		return
	}
	if c.to.kind == ToService {
		if side := c; callerSide {
			side.marks |= CallerSide
			cs.add(side, &v)
		}
		v.Durations, c.marks = nil, c.marks|Open
	}
	cs.add(c, &v)
}

// callRow is a row of Calls and of Callers, with its value encoded.
type callRow struct {
	caller string
	window time.Time
	Key
	value []byte
}

// rows returns the calls in order.
func (cs calls) rows(scratch *scratch) []callRow {
	rows := make([]callRow, 0, len(cs))
	for _, c := range slices.SortedFunc(maps.Keys(cs), edge.compare) {
		k := Key{Name: c.to.name, Kind: c.to.kind, Marks: c.marks | c.from.unknown | c.to.unknown}
		if c.from.kind == ToTopic {
			k.Kind = FromTopic
		}
		k.Dimensions = scratch.callDimensions(c)
		scratch.value = appendValue(scratch.value[:0], cs[c].sum(scratch))
		rows = append(rows, callRow{c.from.name, time.UnixMilli(c.window), k, slices.Clone(scratch.value)})
	}
	return rows
}

func (s *scratch) callDimensions(c edge) Dimensions {
	key := [...]Dimensions{c.more, c.from.where, c.to.where}
	if key != s.lastEnds {
		s.lastEnds, s.lastCall = key, c.more
		for key, value := range c.from.where.All() {
			s.lastCall = s.lastCall.With(AtCaller+key, value)
		}
		for key, value := range c.to.where.All() {
			s.lastCall = s.lastCall.With(AtCallee+key, value)
		}
	}
	return s.lastCall
}

func (w *writer) addCall(r callRow) {
	rows, callee := w.rowsOf(r.caller), w.rowsOf(r.Name)
	rows[Calls] = codec.AppendBytes(appendKey(rows[Calls], r.window.Sub(w.base), r.Key), r.value)
	r.Name = r.caller
	callee[Callers] = codec.AppendBytes(appendKey(callee[Callers], r.window.Sub(w.base), r.Key), r.value)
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
// its caller's, for the callee that it most likely meant. If Joins finds the real one, it withdraws that.
type graph struct {
	services map[string]bool          // of the whole model
	oldPeers map[*span.Row]*span.Pair // nil for a model with dimensions
	known    *Known
	region   string

	coarsened map[*span.Row]float64  // the bound on percentiles
	consumes  map[string][]*span.Row // by topic, a row of consumer spans for each deployment
	senders   []sender
	senderOf  map[model.End]int
	calls     calls
	rows      map[*span.Row]*rowNode
	meant     map[way]answers
	answerers answerers
}

// rowNode is what a call says of a row.
type rowNode struct {
	node
	sampling Dimensions
}

// sender is the client or producer spans of one row, status and window.
type sender struct {
	model.End
	count     uint64
	durations hist.Histogram
	error     float64
	callees   []callee
}

// callee is a node that answered so many of a sender's calls. The zero node has the open ones.
type callee struct {
	*node
	count uint64
}

func newGraph() *graph {
	return &graph{
		coarsened: map[*span.Row]float64{}, consumes: map[string][]*span.Row{}, senderOf: map[model.End]int{},
		calls: calls{}, rows: map[*span.Row]*rowNode{}, meant: map[way]answers{}, answerers: answerers{},
	}
}

// next makes g ready for another service. It keeps coarsened.
func (g *graph) next() {
	g.senders = g.senders[:0]
	clear(g.consumes)
	clear(g.senderOf)
	clear(g.calls)
	clear(g.rows)
	clear(g.meant)
	clear(g.answerers)
}

func (g *graph) addSum(s *model.Sum) {
	if s.Op.Kind == span.KindConsumer {
		g.addConsumer(s.Row)
	}
	if s.CallsCoarsened {
		g.coarsened[s.Row] = max(g.coarsened[s.Row], s.Error)
	}
	if s.Op.Kind.Calls() {
		end := model.End{Row: s.Row, Status: s.Status, Window: s.Window}
		g.senderOf[end], g.senders = len(g.senders), append(g.senders, sender{End: end, count: s.Count, durations: s.Durations, error: s.Error})
	}
}

// addEdge adds an edge, once all sums are in.
func (g *graph) addEdge(e model.Edge) {
	from, to := g.node(e.From.Row).node, g.node(e.To.Row)
	if e.From.Row == nil {
		from = node{name: e.To.Row.Value(span.DimTopic), kind: ToTopic}
	} else if i, ok := g.senderOf[e.From]; ok {
		s := &g.senders[i]
		// Edges come in order of row, so those to one node mostly come together.
		if n := len(s.callees); n > 0 && *s.callees[n-1].node == to.node {
			s.callees[n-1].count += e.Count
		} else {
			s.callees = append(s.callees, callee{&to.node, e.Count})
		}
		if e.To.Row != nil {
			g.learn(e.From.Row, from, to.node, e.Count)
		}
	}
	if from.name != "" && e.To.Row != nil {
		marks := failure(e.Failed, e.To.Status == span.StatusError)
		v := valueOf(to.sampling, e.Count, e.To.Status == span.StatusError || marks != 0)
		v.Durations, v.Error, v.Coarsened = e.Durations, e.Error, e.Coarsened
		g.calls.add(edge{e.To.Window.UnixMilli(), from, to.node, to.sampling, marks}, &v)
	}
}

func (g *graph) node(row *span.Row) *rowNode {
	n := g.rows[row]
	if n == nil {
		if n = new(rowNode); row != nil {
			*n = rowNode{nodeOf(row), dimensionsOf(row, span.DimSampling)}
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

// count adds the callers' spans, once all sums and edges are in. It adds to open a deck for each sender with open calls.
func (g *graph) count(open decks) {
	for i := range g.senders {
		if d := g.countSender(&g.senders[i]); d != nil {
			open[deckOf(g.senders[i].End)] = d
		}
	}
}

// countSender adds a row's calls as it saw them. A model does not keep which of a row's
// durations belong to which callee, so several share them in proportion.
func (g *graph) countSender(s *sender) (open *deck) {
	end, own := s.End, g.node(s.Row)
	from := own.node
	cs, c := g.calls, edge{window: end.Window.UnixMilli(), from: from, more: own.sampling}
	value := func(count uint64, durations hist.Histogram) *Value {
		v := valueOf(own.sampling, count, end.Status == span.StatusError)
		v.Durations, v.Error = durations, s.error
		return g.flag(&v, end.Row)
	}
	if c.to = (node{name: g.peer(end.Row, span.DimDatabase), kind: ToDatabase}); c.to.name == "" {
		c.to = node{name: g.peer(end.Row, span.DimTopic), kind: ToTopic}
	}
	switch does := end.Row.Value(span.DimMessaging); {
	case does == "settle", does == "receive" && g.hasConsumers(end.Row):
		return nil
	case does == "receive":
		c.to.kind, s.callees = FromTopic, slices.DeleteFunc(s.callees, func(to callee) bool { return to.name != "" })
	case c.to.name != "" && g.oldPeers != nil: // its rows did not show which calls are part of others
		cs.add(c, value(s.count, s.durations))
		return nil
	case c.to.name != "": // other services' spans under these are calls of their own
		s.callees = slices.DeleteFunc(s.callees, func(to callee) bool { return to.name != "" && (c.to.kind != ToDatabase || to.name != c.to.name) })
	default:
		c.to = g.target(end.Row, from)
	}
	callees := s.callees[:0] // the open calls first
	slices.SortFunc(s.callees, func(a, b callee) int { return a.compare(*b.node) })
	var answers, unanswered uint64 // the first is more than the spans if one has several children
	for _, to := range s.callees {
		if answers += to.count; to.name == "" {
			unanswered += to.count
		}
		if n := len(callees); n > 0 && *callees[n-1].node == *to.node {
			callees[n-1].count += to.count
		} else {
			callees = append(callees, to)
		}
	}
	rest, left := s.durations, s.count
	for _, to := range callees {
		n := min(to.count, left)
		if to.name != "" && answers > s.count {
			n = min((to.count*(s.count-unanswered)+answers-unanswered-1)/(answers-unanswered), left)
		}
		share := rest
		if n == 0 {
			continue
		}
		if n == left {
			rest = nil
		} else {
			share = evenShare(rest, n, left)
			rest = without(slices.Clone(rest), share)
		}
		if left -= n; to.name != "" {
			cs.add(edge{c.window, from, *to.node, c.more, CallerSide}, value(n, share))
			continue
		}
		if c.to.name != "" {
			cs.addOpen(c, *value(n, share), true)
		}
		if len(share) > 0 {
			open = &deck{target: c.to, durations: slices.Clone(share)}
		}
	}
	return open
}

// evenShare returns n of the durations in h, which has so many in all, at even ranks.
func evenShare(h hist.Histogram, n, all uint64) (share hist.Histogram) {
	var seen, taken uint64
	for _, b := range h {
		seen += b.Count
		if upTo := (seen*n + all/2) / max(all, 1); upTo > taken {
			share, taken = append(share, hist.Bucket{Index: b.Index, Count: upTo - taken}), upTo
		}
	}
	return share
}
