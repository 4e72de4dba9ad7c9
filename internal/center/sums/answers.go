package sums

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// A service that is down sends no spans, and its callers may know it only by an address or an alias. So a call that failed
// unanswered counts for the service that has answered its like, if that is only one: a gateway has many behind it.

// way is how a service calls another. An empty operation stands for any.
type way struct {
	caller          node
	peer, operation string
}

// wayOf returns that of a span, which is the zero way if nothing says where it went. Without a peer, only its operation's name does.
func wayOf(caller node, s *call.Span, operation string) way {
	if _, bare := call.AnyRequest(operation); bare {
		operation = ""
	}
	if s.Stores() || s.To == "" && operation == "" {
		return way{}
	}
	caller.unknown = 0
	return way{caller, s.To, operation}
}

func wayOfRow(caller node, row *span.Row) way {
	return wayOf(caller, new(call.Of(row)), row.Op.Name)
}

// forms returns a way, and then that of any operation at its peer.
func (w way) forms() []way {
	switch {
	case w == way{}:
		return nil
	case w.peer == "" || w.operation == "":
		return []way{w}
	}
	return []way{w, {w.caller, w.peer, ""}}
}

// byOperation is the dimension of a way's operation in the table Deployments.
const byOperation = "operation"

// key returns the row of that table which says that a service answered.
func (w way) key(to node, s *scratch) Key {
	more := Dimensions("").With(span.DimPeer, w.peer).With(byOperation, w.operation)
	return Key{Name: to.name, Kind: ToHost, Marks: to.unknown, Dimensions: s.callDimensions(edge{from: w.caller, to: to, more: more})}
}

// answers is the services that answered each way. In a Known, it says when they last did.
type answers map[way]map[node]time.Time

// add notes an answer, unless the peer has the service's name, and no other namespace.
func (as answers) add(from way, to node) {
	if service, namespace := call.ServiceAt(from.peer); service == to.name && (namespace == "" || cmp.Or(to.where.Value(span.DimNamespace), namespace) == namespace) {
		return
	}
	for _, w := range from.forms() {
		if as[w] == nil {
			as[w] = map[node]time.Time{}
		}
		as[w][to] = time.Time{}
	}
}

// each calls fn with the answers in order.
func (as answers) each(fn func(way, node)) {
	for _, w := range slices.SortedFunc(maps.Keys(as), func(a, b way) int {
		return cmp.Or(a.caller.compare(b.caller), cmp.Compare(a.peer, b.peer), cmp.Compare(a.operation, b.operation))
	}) {
		for _, to := range slices.SortedFunc(maps.Keys(as[w]), node.compare) {
			fn(w, to)
		}
	}
}

// answerer returns the one service that a row of failed calls was meant for, if that is known.
func (g *graph) answerer(from way, row *span.Row) (node, bool) {
	for _, w := range from.forms() {
		isNew := len(g.known.answerers(w)) == 0
		if isNew && len(g.answers[w]) == 0 {
			continue
		}
		// Where other calls succeed, the peer may be a gateway that fails for something else. Then it
		// would respond, or be new to the center, or have an operation that no span answers, or spans for only some of its good calls.
		signs := isNew || row.Value(span.DimHTTPStatus) != "" || from.operation != "" || g.untraced[w.peer] && len(g.answers[w]) > 0
		if w.operation == "" && g.succeeds[w.peer] && signs {
			break
		}
		// An operation that is no procedure, such as "fetch", may go anywhere too.
		byName := w.peer == "" && row.Value(span.DimRPCStatus) == ""
		to, ok := g.soleAnswerer(w)
		if !ok || byName && g.untraced[""] && len(g.answers[w]) > 0 || (byName || w.operation == "") && g.past().hidesMore(cmp.Or(w.peer, CalleeNotSeen), to.name) {
			break
		}
		if w.operation == "" && !g.succeeds[w.peer] || byName {
			to = to.doubted(Guessed)
		}
		return to, true
	}
	return node{}, false
}

// soleAnswerer returns the service that has answered a way, if that is one.
func (g *graph) soleAnswerer(w way) (node, bool) {
	earlier := g.known.answerers(w)
	all := slices.AppendSeq(slices.Collect(maps.Keys(earlier)), maps.Keys(g.answers[w]))
	for to, seen := range earlier {
		if len(g.answers[w]) == 0 {
			g.recall(w.key(to, new(scratch)), seen)
		}
	}
	before := len(all)
	switch all = g.withoutStrays(all); {
	case len(all) == 0, slices.ContainsFunc(all, func(to node) bool { return to.name != all[0].name }):
		return node{}, false
	case slices.ContainsFunc(all, func(to node) bool { return to != all[0] }):
		return node{name: all[0].name, unknown: Unknown}, true
	case len(all) < before:
		return all[0].doubted(Guessed), true
	}
	return all[0], true
}

// withoutStrays leaves out the answerers that have few of the caller's calls, and that the one with most calls itself.
// Where servers share their clients' ids, such a service seems to answer whenever the spans between are lost.
func (g *graph) withoutStrays(all []node) []node {
	const oneIn = 50
	if !slices.ContainsFunc(all, func(to node) bool { return to.name != all[0].name }) {
		return all
	}
	own := g.past()
	usual := slices.MaxFunc(all, func(a, b node) int { return cmp.Compare(own.answeredBy(a.name), own.answeredBy(b.name)) }).name
	its := sync.OnceValue(func() past { return g.known.past(usual) })
	return slices.DeleteFunc(all, func(to node) bool {
		return to.name != usual && max(own.answeredBy(to.name), 1)*oneIn < own.answeredBy(usual) && its().answeredBy(to.name) > 0
	})
}
