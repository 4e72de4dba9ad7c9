package sums

import (
	"slices"
	"strings"

	"tracefold/internal/span"
)

// An open call has no callee's span to say whom it reached, so it counts for what its own span names. Who answered other
// calls to that address is no evidence, since a gateway has many services behind it and an address can change hands.

// target returns the node that a row of client or producer spans names. It is the zero node for the caller's own service.
func (g *graph) target(row *span.Row, caller node) node {
	database, topic, peer := g.peer(row, span.DimDatabase), g.peer(row, span.DimTopic), g.peer(row, span.DimPeer)
	switch {
	case database != "" && peer != "":
		return node{name: database + "@" + peer, kind: ToDatabase}
	case database != "":
		return node{name: database, kind: ToDatabase}
	case topic != "":
		return node{name: topic, kind: ToTopic}
	case peer == "" && row.Unknown && g.oldPeers == nil:
		return node{name: OtherPeers, kind: ToHost}
	case peer == "":
		return node{name: CalleeNotSeen, kind: ToHost}
	}
	name := peer
	if first, _, _ := strings.Cut(peer, "."); strings.Contains(peer+".", ".svc.") { // as Kubernetes names a service
		name = first
	}
	if name == caller.name {
		return node{}
	}
	earlier, wasService := g.known.service(name)
	if places, isService := g.services[name]; isService || wasService {
		return nearest(name, append(earlier, places...), caller)
	}
	return node{name: peer, kind: ToHost}
}

// nearest returns the service that a name means to a caller, given the places where services of that name run.
// As in DNS, the caller's own environment and namespace come first. If several places remain, the place is not known.
func nearest(name string, places []Dimensions, caller node) node {
	for _, key := range [...]string{span.DimEnvironment, span.DimNamespace} {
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

// topic returns the one that a row consumes or receives from, if any.
func (g *graph) topic(row *span.Row) string {
	topic := row.Value(span.DimTopic)
	if topic == "" && row.Unknown && g.oldPeers == nil {
		return OtherTopics
	}
	return topic
}

// deployment is the dimensions that tell apart the processes of a service, which may differ in their instrumentation.
var deployment = []string{span.DimNamespace, span.DimEnvironment, span.DimVersion}

func (g *graph) addConsumer(row *span.Row) {
	topic, where := g.topic(row), dimensionsOf(row, deployment...)
	if !slices.ContainsFunc(g.consumes[topic], func(other *span.Row) bool {
		return other == row || other.Unknown == row.Unknown && dimensionsOf(other, deployment...) == where
	}) {
		g.consumes[topic] = append(g.consumes[topic], row)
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
