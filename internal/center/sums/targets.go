package sums

import (
	"cmp"
	"slices"

	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// An open call has no callee's span to say whom it reached, so it counts for what its own span names. See answers.go for a name that is no service's.

// target returns the node that a row of client or producer spans names. It is the zero node for the caller's own service.
func (g *graph) target(row *span.Row, caller node, failed bool) node {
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
		if own := caller.where.Value(span.DimNamespace); name == caller.name && (own == "" || cmp.Or(to.where.Value(span.DimNamespace), own) == own) {
			return node{}
		}
		return to
	}
	if failed {
		if to, ok := g.answerer(wayOfRow(caller, row), row); ok {
			return to
		}
	}
	return node{name: cmp.Or(peer, CalleeNotSeen), kind: ToHost}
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

// ownConsumers reports whether the processes that have a row of receive spans also have consumer spans for its topic. Then a
// receive span with none under it is an empty poll, or its consumer is elsewhere, as under the producer.
// Up to release c298602d, rows did not say that a consumer span only receives. Such a span must not be taken for its own consumer.
func (g *graph) ownConsumers(row *span.Row) bool {
	topic := g.topic(row)
	alike := func(other *span.Row) bool {
		return other.Op.Hash != row.Op.Hash && !slices.ContainsFunc(deployment, func(key string) bool {
			a, b := row.Value(key), other.Value(key)
			return a != b && (a != "" || !row.Unknown) && (b != "" || !other.Unknown)
		})
	}
	for other, rows := range g.consumes {
		if (other == topic || other == OtherTopics || topic == OtherTopics) && slices.ContainsFunc(rows, alike) {
			return true
		}
	}
	return row.Op.Kind != span.KindConsumer && g.known.consumes(consumer{g.region, row.Op.Service, topic, dimensionsOf(row, deployment...), false})
}

// hasConsumers is ownConsumers, but takes a new version to be like one that has had both kinds of span, unless its span says that it brought a message.
func (g *graph) hasConsumers(row *span.Row) bool {
	return g.ownConsumers(row) || row.Value(span.DimNested) != call.Full &&
		g.known.consumes(consumer{g.region, row.Op.Service, g.topic(row), dimensionsOf(row, EndDimensions...), true})
}

// onlyPolls reports whether a row of consumer spans receives messages that other consumer spans process.
func (g *graph) onlyPolls(row *span.Row) bool {
	return row.Op.Kind == span.KindConsumer && row.Value(span.DimMessaging) == "receive" && row.Value(span.DimNested) != call.Apart && g.hasConsumers(row)
}
