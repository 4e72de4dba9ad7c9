package sums

import (
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// An open call has no callee's span to say whom it meant. So that is judged by who answered its like, in its model and in others.

// way is how a service calls another. An empty operation stands for any.
type way struct {
	caller          node
	operation, peer string
}

// lasting returns what is remembered of a way from model to model: its peer, or without one its operation.
func (w way) lasting() way {
	if w.peer != "" {
		w.operation = ""
	}
	return w
}

// answers is the services that answered one way.
type answers map[node]answered

// one returns the service that gave all answers but for those of strays, or the zero node. It also reports whether there were any.
func (as answers) one(strays map[string]bool) (one node, found bool) {
	for to := range as {
		if strays[to.name] {
			continue
		}
		if !found {
			one, found = to, true
		}
		one = one.or(to)
	}
	return one, found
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

// peer returns a row's value of a dimension that names what it calls.
func (g *graph) peer(row *span.Row, key string) string {
	if p := g.oldPeers[row]; p != nil && p.Key == key {
		return p.Value
	}
	return row.Value(key)
}

// topic returns the one that a row consumes or receives from, if any.
func (g *graph) topic(row *span.Row) string {
	topic := row.Value(span.DimTopic)
	if topic == "" && row.Unknown && g.oldPeers == nil {
		return OtherTopics
	}
	return topic
}

// way returns that of a row's spans. It has no operation if they do not call, or may have had a peer.
func (g *graph) way(row *span.Row, caller node) way {
	w := way{caller: caller, peer: g.peer(row, span.DimPeer)}
	if s := call.Of(row); s.Kind.Calls() && !s.Stores() && (w.peer != "" || !row.Unknown) {
		w.operation = row.Op.Name
	}
	return w
}

func (g *graph) ways(row *span.Row, caller node) []way {
	switch w := g.way(row, caller); {
	case w.peer != "":
		return []way{w, w.lasting()}
	case w.operation != "":
		return []way{w}
	}
	return nil
}

func (g *graph) learn(row *span.Row, from, to node, calls uint64) {
	g.answerers.add(g.way(row, from).lasting(), to, int64(calls))
	for _, w := range g.ways(row, from) {
		if g.meant[w] == nil {
			g.meant[w] = answers{}
		}
		g.meant[w][to] = answered{g.start, g.start, g.meant[w][to].calls + calls}
	}
}

// strays returns the services that only seem to answer at a peer. Where spans share ids, those behind its usual one go under the client when
// the usual one's spans are lost or late. So a stray is called by the usual one, came after it, and answered briefly and under a tenth as often.
func (g *graph) strays(all ...answers) (strays map[string]bool) {
	const brief = 5 * time.Minute
	byName, usual := map[string]answered{}, ""
	for _, as := range all {
		for to, a := range as {
			byName[to.name] = byName[to.name].and(a)
		}
	}
	for name, a := range byName {
		if most := byName[usual].calls; a.calls > most || a.calls == most && name < usual {
			usual = name
		}
	}
	strays = map[string]bool{}
	for name, a := range byName {
		strays[name] = 10*a.calls < byName[usual].calls && a.first.After(byName[usual].first) && a.at.Sub(a.first) <= brief && g.known.calls(usual, name)
	}
	return strays
}

// target returns the callee that a row's open calls most likely meant, or the zero node.
func (g *graph) target(row *span.Row, caller node) node {
	lasting := g.way(row, caller).lasting()
	peer, earlier := lasting.peer, g.known.answers(lasting)
	if peer == "" && row.Value(span.DimRPCStatus) == "" { // only a remote procedure's name says whom it calls
		earlier = nil
	}
	strays, several := g.strays(earlier, g.meant[lasting]), false
	for _, w := range g.ways(row, caller) {
		var to node
		if to, several = g.meant[w].one(strays); to.name != "" {
			return to
		}
	}
	service := peer
	if name, _, _ := strings.Cut(service, "."); strings.Contains(service+".", ".svc.") { // as Kubernetes names it
		service = name
	}
	named := g.services[service] || g.known.isService(service)
	switch to, _ := earlier.one(strays); {
	case to.name != "" && !several && (!named || to.name == service):
		return to
	case peer == "" && row.Unknown && g.oldPeers == nil:
		return node{name: OtherPeers, kind: ToHost}
	case peer == "" || service == caller.name:
		return node{}
	case named:
		return node{name: service}
	}
	return node{name: peer, kind: ToHost}
}

// varies reports whether several services have answered an operation that names no peer, in this model or another.
func (g *graph) varies(row *span.Row, caller node) bool {
	w := g.way(row, caller)
	if w.peer != "" {
		return false
	}
	all := answers{}
	maps.Copy(all, g.known.answers(w))
	maps.Copy(all, g.meant[w])
	one, found := all.one(nil)
	return found && one.name == ""
}

// deployment is the dimensions that tell apart the processes of a service, which may differ in their instrumentation.
var deployment = []string{span.DimNamespace, span.DimEnvironment, span.DimVersion}

func (g *graph) addConsumer(row *span.Row) {
	topic, where := g.topic(row), dimensionsOf(row, deployment...)
	if !slices.ContainsFunc(g.consumes[topic], func(other *span.Row) bool {
		return other == row || other.Unknown == row.Unknown && dimensionsOf(other, deployment...) == where
	}) {
		g.consumes[topic] = append(g.consumes[topic], row)
		g.answerers.add(way{caller: node{name: row.Op.Service, where: where}}, node{name: topic, kind: ToTopic}, 1)
	}
}

// hasConsumers reports whether the processes that have a row of receive spans also have consumer spans for its topic. Then a
// receive span with none under it is an empty poll, or its consumer is elsewhere, as under the producer.
func (g *graph) hasConsumers(row *span.Row) bool {
	topic := g.topic(row)
	alike := func(other *span.Row) bool {
		return !slices.ContainsFunc(deployment, func(key string) bool {
			a, b := row.Value(key), other.Value(key)
			return a != b && (a != "" || !row.Unknown) && (b != "" || !other.Unknown)
		})
	}
	for other, rows := range g.consumes {
		if (other == topic || other == OtherTopics || topic == OtherTopics) && slices.ContainsFunc(rows, alike) {
			return true
		}
	}
	return g.known.consumes(consumer{g.region, row.Op.Service, topic, dimensionsOf(row, deployment...)})
}
