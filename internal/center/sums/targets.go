package sums

import (
	"cmp"
	"slices"

	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// An open call has no callee's span to say whom it reached, so it counts for what its own span names. See answers.go for a name that is no service's.

// storeOf returns the database or topic that a row of client or producer spans names, if any.
func (g *graph) storeOf(row *span.Row) (_ node, ok bool) {
	database, topic, peer := g.peer(row, span.DimDatabase), g.peer(row, span.DimTopic), g.peer(row, span.DimPeer)
	switch {
	case database != "":
		system := row.Value(span.DimDBSystem)
		if system == database { // it has no other name
			system = ""
		}
		if peer != "" {
			database += "@" + peer
		}
		return storeNode(database, ToDatabase, span.Family(system)), true
	case topic != "":
		return storeNode(topic, ToTopic, row.Value(span.DimBroker)), true
	}
	return node{}, false
}

// target returns the node that a row of client or producer spans names. It is the zero node for the caller's own service.
func (g *graph) target(row *span.Row, caller node, failed bool) node {
	if store, ok := g.storeOf(row); ok {
		return store
	}
	peer := g.peer(row, span.DimPeer)
	if peer == "" && row.Unknown && g.oldPeers == nil {
		return node{name: OtherPeers, kind: ToHost}
	}
	name, namespace := call.ServiceAt(peer)
	earlier, seen := g.known.service(name)
	if places, isService := g.services[name]; peer != "" && (isService || !seen.IsZero()) {
		if !isService {
			g.recallService(name)
		}
		to := nearest(name, namespace, append(earlier, places...), caller)
		if to.unknown != 0 && namespace != "" {
			if answered, ok := g.soleAnswerer(way{caller, peer, ""}); ok && answered.name == name {
				to = answered
			}
		}
		return unlessOwn(to, caller)
	}
	if failed {
		if to, ok := g.answerer(wayOfRow(caller, row), row); ok {
			return to
		}
	}
	return node{name: cmp.Or(peer, CalleeNotSeen), kind: ToHost}
}

// unlessOwn returns a service, or the zero node if it is the caller's.
func unlessOwn(to, caller node) node {
	if own := caller.where.Value(span.DimNamespace); to.name == caller.name && (own == "" || cmp.Or(to.where.Value(span.DimNamespace), own) == own) {
		return node{}
	}
	return to
}

// nearest returns the service that a name and perhaps a namespace mean to a caller, given the places where services of that name run.
// As in DNS, the caller's own environment and namespace come first. If several places remain, the place is not known.
func nearest(name, namespace string, places []Dimensions, caller node) node {
	keys := []string{span.DimEnvironment, span.DimNamespace}
	if namespace != "" { // of Kubernetes, which services need not state as theirs
		keys = keys[:1]
		named := slices.DeleteFunc(slices.Clone(places), func(place Dimensions) bool { return place.Value(span.DimNamespace) != namespace })
		if len(named) == 0 {
			named = slices.DeleteFunc(places, func(place Dimensions) bool { return place.Value(span.DimNamespace) != "" })
		}
		places = named
	}
	for _, key := range keys {
		differs := func(place Dimensions) bool { return place.Value(key) != caller.where.Value(key) }
		if same := slices.DeleteFunc(slices.Clone(places), differs); len(same) > 0 && caller.unknown == 0 {
			places = same
		}
	}
	if places = slices.Compact(places); len(places) != 1 {
		return node{name: name, unknown: Unknown}
	}
	return node{name: name, where: places[0]}
}

// namesNobody reports whether the open calls that count for a node may each have gone anywhere.
func (n node) namesNobody() bool { return n.name == CalleeNotSeen || n.name == OtherPeers }

// peer returns a row's value of a dimension that names what it calls.
func (g *graph) peer(row *span.Row, key string) string {
	if p := g.oldPeers[row]; p != nil && p.Key == key {
		return p.Value
	}
	return row.Value(key)
}

// source returns the node from which a row's messages count.
func (g *graph) source(row *span.Row) node { return g.topicNode(row).withReceipt(receiptOf(row), row) }

// topicNode returns that of the topic that a row consumes or receives from. It has no name if there is none.
func (g *graph) topicNode(row *span.Row) node {
	if row.Value(span.DimTopic) == "" {
		return node{name: g.topic(row), kind: ToTopic}
	}
	return storeNode(row.Value(span.DimTopic), ToTopic, row.Value(span.DimBroker))
}

// topic returns the one that a row consumes or receives from, if any.
func (g *graph) topic(row *span.Row) string {
	topic := row.Value(span.DimTopic)
	if topic == "" && row.Unknown && g.oldPeers == nil {
		return OtherTopics
	}
	return topic
}
