package sums

import (
	"slices"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// A receive span with no consumer span under it counts as a message, unless it is taken for an empty poll, or its consumer span is elsewhere.

// deployment is the dimensions that tell apart the processes of a service, which may differ in their instrumentation.
var deployment = []string{span.DimNamespace, span.DimEnvironment, span.DimVersion}

func (g *graph) addConsumer(row *span.Row) {
	topic, where := g.topic(row), dimensionsOf(row, deployment...)
	if row.Value(span.DimNested) != call.Received {
		g.untied[topic] = append(g.untied[topic], row)
	}
	if !slices.ContainsFunc(g.consumes[topic], func(other *span.Row) bool {
		return other == row || other.Unknown == row.Unknown && dimensionsOf(other, deployment...) == where
	}) {
		g.consumes[topic] = append(g.consumes[topic], row)
	}
}

// consumersOf returns those of some rows of consumer spans that may have a receive span's topic and deployment.
// Up to release c298602d, rows did not say that a consumer span only receives. Such a span must not be taken for its own consumer.
func (g *graph) consumersOf(row *span.Row, byTopic map[string][]*span.Row) (found []*span.Row) {
	topic := g.topic(row)
	for other, rows := range byTopic {
		if other == topic || other == OtherTopics || topic == OtherTopics {
			found = append(found, rows...)
		}
	}
	return slices.DeleteFunc(found, func(other *span.Row) bool {
		return other.Op.Hash == row.Op.Hash || slices.ContainsFunc(deployment, func(key string) bool {
			a, b := row.Value(key), other.Value(key)
			return a != b && (a != "" || !row.Unknown) && (b != "" || !other.Unknown)
		})
	})
}

// hasHad reports whether an earlier model has a row of Deployments of some kind for a row's topic, and its values of some keys.
func (g *graph) hasHad(row *span.Row, kind span.Kind, keys []string) bool {
	return !g.lastHad(row, kind, keys).IsZero()
}

// lastHad returns when one last did.
func (g *graph) lastHad(row *span.Row, kind span.Kind, keys []string) time.Time {
	return g.known.lastConsumed(consumer{g.region, row.Op.Service, g.topic(row), dimensionsOf(row, keys...), kind})
}

// ownConsumers reports whether the deployment that has a row of receive spans also has consumer spans for its topic.
func (g *graph) ownConsumers(row *span.Row) bool {
	return len(g.consumersOf(row, g.consumes)) > 0 || row.Op.Kind != span.KindConsumer && g.hasHad(row, ToTopic, deployment)
}

// hasConsumers reports whether consumer spans count whatever a row of receive spans has brought.
// One that says that it brought a message needs consumer spans that are elsewhere, as under their producers, and not all in other processes.
// For any other, a new version is taken to be like one that has had both kinds of span.
func (g *graph) hasConsumers(row *span.Row) bool {
	if row.Value(span.DimNested) != call.Full {
		return g.ownConsumers(row) || g.hasHad(row, alsoPolls, EndDimensions)
	}
	if untied := g.consumersOf(row, g.untied); len(untied) > 0 {
		return slices.ContainsFunc(untied, func(other *span.Row) bool { return !g.processes().apart(row, other) })
	}
	return g.hasHad(row, untiedConsumers, deployment) && !g.droppedConsumers(row) && (row.Op.Kind != span.KindConsumer || g.hasHad(row, alsoPolls, EndDimensions))
}

// onlyPolls reports whether a row of consumer spans receives messages that other consumer spans process.
func (g *graph) onlyPolls(e model.End) bool {
	if e.Row.Op.Kind != span.KindConsumer || e.Row.Value(span.DimMessaging) != "receive" || call.Of(e.Row).Apart {
		return false
	}
	_, counted := g.joined.target(e)
	return !counted && g.hasConsumers(e.Row)
}

// OnlyPolls reports whether a region's root spans of a row would be taken for empty polls in a model without consumer spans.
func (k *Known) OnlyPolls(region string, row *span.Row) bool {
	g := graph{known: Memory{Known: k}, region: region}
	return g.onlyPolls(model.End{Row: row})
}

// Polls is the keys of a service's root spans of the kind consumer in a model's table Rows, and for each whether all of those are no requests.
type Polls map[Key]bool

// Add takes in a row of that table.
func (p Polls) Add(r *Row) {
	if r.Kind != span.KindConsumer || r.Marks&Root == 0 {
		return
	}
	k := r.Key()
	k.Marks &= Unknown
	soFar, seen := p[k]
	p[k] = (soFar || !seen) && r.Marks&Nested != 0
}

// Has reports whether none of the root spans of a model's row and status is a request.
func (p Polls) Has(row *span.Row, status span.Status) bool {
	k := rowKey(row, status)
	k.Marks &= Unknown
	return p[k]
}

// processes is the resources of a service's spans that have a topic, by their operation's hash.
type processes map[uint64]*resources

type resources struct {
	spans  float64
	known  map[string]float64 // by key, the spans whose value the model has
	values map[[2]string]bool // keys and values
}

func processesOf(s *model.Service, rows []*span.Row) processes {
	all := processes{}
	if r, err := s.Values(); err == nil && r != nil { // a model that cannot be read whole is refused
		r.Tally(func(i int, _ span.Status, p *span.Pair, resource bool, spans float64) {
			if rows[i].Value(span.DimTopic) == "" {
				return
			}
			if all[rows[i].Op.Hash] == nil {
				all[rows[i].Op.Hash] = &resources{known: map[string]float64{}, values: map[[2]string]bool{}}
			}
			if of := all[rows[i].Op.Hash]; p == nil {
				of.spans += spans
			} else if resource && !p.Opaque {
				of.known[p.Key], of.values[[2]string{p.Key, p.Value}] = of.known[p.Key]+spans, true
			}
		})
	}
	return all
}

// apart reports whether no process has the operations of both rows. With few, a window's end may merely have come between them.
func (all processes) apart(receives, consumes *span.Row) bool {
	const enough = 5
	a, b := all[receives.Op.Hash], all[consumes.Op.Hash]
	if a == nil || b == nil || a.spans < enough {
		return false
	}
	shared := map[string]bool{}
	for pair := range a.values {
		shared[pair[0]] = shared[pair[0]] || b.values[pair]
	}
	for key, both := range shared {
		if !both && a.known[key] == a.spans && b.known[key] == b.spans {
			return true
		}
	}
	return false
}
