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

// addOpen adds open calls, which v has as their callers saw them.
func (cs calls) addOpen(c edge, v Value, callerSide bool) {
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

	coarsened map[*span.Row]float64 // the bound on percentiles
	consumes  map[string]bool       // the topics of which it has consumer spans
	senders   []sender
	senderOf  map[model.End]int
	calls     calls
	rows      map[*span.Row]*rowNode
	// meant is the one service that answers a way of calling, or the zero node if several do.
	meant     map[way]node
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

// way is how a service calls another. An empty operation stands for any.
type way struct {
	caller          node
	operation, peer string
}

func newGraph() *graph {
	return &graph{
		coarsened: map[*span.Row]float64{}, consumes: map[string]bool{}, senderOf: map[model.End]int{},
		calls: calls{}, rows: map[*span.Row]*rowNode{}, meant: map[way]node{}, answerers: answerers{},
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
		topic := s.Row.Value(span.DimTopic)
		g.consumes[topic] = true
		g.answerers.add(node{name: s.Op.Service}, node{name: topic, kind: ToTopic}, topic, 0)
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
		} else if s.callees = append(s.callees, callee{&to.node, e.Count}); e.To.Row != nil {
			g.learn(e.From.Row, from, to.node)
		}
	}
	if from.name != "" && e.To.Row != nil {
		marks := failure(callFailed(e.From), e.To.Status == span.StatusError)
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

// callFailed reports whether a span says that the call which it made failed.
func callFailed(e model.End) bool { return e.Status == span.StatusError && e.Row.Op.Kind.Calls() }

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

// peer returns a row's value of a dimension that names what it calls.
func (g *graph) peer(row *span.Row, key string) string {
	if p := g.oldPeers[row]; p != nil && p.Key == key {
		return p.Value
	}
	return row.Value(key)
}

func (g *graph) ways(row *span.Row, caller node) []way {
	switch peer := g.peer(row, span.DimPeer); {
	case peer != "":
		return []way{{caller, row.Op.Name, peer}, {caller, "", peer}}
	case row.Unknown:
		return nil
	}
	return []way{{caller, row.Op.Name, ""}}
}

func (g *graph) learn(row *span.Row, from, to node) {
	g.answerers.add(from, to, g.peer(row, span.DimPeer), 0)
	for _, w := range g.ways(row, from) {
		if before, ok := g.meant[w]; ok {
			g.meant[w] = before.or(to)
		} else {
			g.meant[w] = to
		}
	}
}

// or returns what is known of a callee that is either of two.
func (n node) or(other node) node {
	switch {
	case n.name != other.name:
		return node{}
	case n.where != other.where: // one name in several places
		return node{name: n.name, unknown: Unknown}
	}
	n.unknown |= other.unknown
	return n
}

// target returns the callee that a row's open calls most likely meant, or the zero node.
func (g *graph) target(row *span.Row, caller node) node {
	for _, w := range g.ways(row, caller) {
		if to := g.meant[w]; to.name != "" {
			return to
		}
	}
	peer := g.peer(row, span.DimPeer)
	service := peer
	if name, _, _ := strings.Cut(service, "."); strings.Contains(service+".", ".svc.") { // as Kubernetes names it
		service = name
	}
	_, several := g.meant[way{caller, "", peer}]
	named := g.services[service] || g.known.isService(service)
	switch earlier := g.known.meant(caller, peer); {
	case earlier.name != "" && !several && (!named || earlier.name == service):
		return earlier
	case peer == "" && row.Unknown && g.oldPeers == nil:
		return node{name: OtherPeers, kind: ToHost}
	case peer == "" || service == caller.name:
		return node{}
	case named:
		return node{name: service}
	}
	return node{name: peer, kind: ToHost}
}

// countSender adds a row's calls as it saw them. A model does not keep which of a row's
// durations belong to which callee, so several share them in proportion.
func (g *graph) countSender(s *sender) (open *deck) {
	end, own := s.End, g.node(s.Row)
	from := own.node
	cs, c := g.calls, edge{window: end.Window.UnixMilli(), from: from, more: own.sampling}
	value := func(count uint64, durations hist.Histogram) *Value {
		v := valueOf(own.sampling, count, callFailed(end))
		v.Durations, v.Error = durations, s.error
		return g.flag(&v, end.Row)
	}
	if c.to = (node{name: g.peer(end.Row, span.DimDatabase), kind: ToDatabase}); c.to.name == "" {
		c.to = node{name: g.peer(end.Row, span.DimTopic), kind: ToTopic}
	}
	switch does := end.Row.Value(span.DimMessaging); {
	case does == "receive" && !g.consumes[c.to.name] && !g.known.consumes(from.name, c.to.name):
		cs.add(edge{c.window, c.to, from, c.more, 0}, value(s.count, s.durations))
		return nil
	case does == "receive", does == "settle":
		return nil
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
