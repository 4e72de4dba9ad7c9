package sums

import (
	"slices"
	"strconv"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// A receive span may have brought one message, several or none, so messages are counted from consumer spans wherever there are any.
// A version of a service that has shown none yet has its receive spans counted, in rows marked Polled. So has one whose consumer spans
// have ceased, if its receive spans say that they brought messages. A query leaves those rows out if a consumer span has come since.
// See F21 and F32 in journal/bugs.

// Polled marks the calls from a topic that are counted from receive spans. Their rows also have the callee's version.
const Polled = Nested

// Uncounted marks spans that are not counted as calls, though nothing shows that they are none.
// A query adds up no such row, and says that it has met one.
const Uncounted = Refused

// Consumer is a version of a service that reads a topic.
type Consumer struct {
	Service, Topic string
	where          Dimensions // see deployment
}

// PolledBy returns whose receive spans a service's Polled row in Calls or Callers counts.
func PolledBy(t Table, service string, k Key) Consumer {
	if t == Calls {
		service, k.Name = k.Name, service
	}
	return Consumer{service, k.Name, k.Dimensions.under(AtCallee)}
}

// ConsumerOf returns whom a service's row in Deployments is about, and whether it says that they have consumer spans.
func ConsumerOf(service string, k Key) (Consumer, bool) {
	return Consumer{service, k.Name, k.Dimensions.under(AtCaller)}, k.Kind == ToTopic
}

// DateOf returns the start of the model that a row came from, in Unix seconds, if it has keyDate. Otherwise it returns 0.
func DateOf(k Key) int64 {
	seconds, _ := strconv.ParseInt(k.Dimensions.Value(keyDate), 10, 64)
	return seconds
}

// keyDate is a dimension of the Polled rows of a version that has had consumer spans, and of its row in Deployments
// if it has them again. Only later consumer spans make such polls void, and compaction would lose which came first.
const keyDate = "date"

// nearby is how far apart the models of one message's two spans are taken to be, and how far a Known may lag.
const nearby = 5 * time.Minute

func (g *graph) date() Dimensions {
	return Dimensions("").With(keyDate, strconv.FormatInt(g.start.Unix(), 10))
}

// dateOfConsumers returns the date if these consumer spans may be the first after dated polls. Any other row does without, so that it compacts.
func (g *graph) dateOfConsumers(c Consumer) Dimensions {
	if last := g.known.reading(consumer{g.region, c}); !last.dated.IsZero() && last.consumed.Sub(last.dated) < nearby {
		return g.date()
	}
	return ""
}

// judgePolls reports whether a row of receive spans may stand for messages, as far as is known yet. If so, it gives their calls the mark Polled or Uncounted.
func (g *graph) judgePolls(row *span.Row, calls *edge) bool {
	c := g.consumerOf(row)
	if g.hasConsumers(row) {
		g.receivers, calls.marks = withConsumer(g.receivers, c), Uncounted
		return row.Has(span.FullPollPair) && g.unmatched[c] > 0 && !g.balances() // or addBalances has them
	}
	last, full := g.known.reading(consumer{g.region, c}), row.Has(span.FullPollPair)
	hadConsumers, inherits := !last.consumed.IsZero(), last.received.IsZero() && !last.both.IsZero()
	switch {
	case row.Has(span.EmptyPollPair):
		return false
	case !full && (hadConsumers || inherits): // an idle consumer and one that has dropped its consumer spans look the same
		calls.marks = Uncounted
		return true
	case last.consumed.After(last.received) && g.start.Sub(last.consumed) < nearby: // their consumer spans came first
		calls.marks = Uncounted
	case hadConsumers:
		calls.marks, calls.more, g.dated = Polled, calls.more+g.date(), withConsumer(g.dated, c)
	default:
		calls.marks = Polled
	}
	g.receivers = withConsumer(g.receivers, c)
	return true
}

func (g *graph) consumerOf(row *span.Row) Consumer {
	return Consumer{row.Op.Service, g.topic(row), dimensionsOf(row, deployment...)}
}

// addMessages takes in spans of the kind consumer, or polls that brought messages.
func (g *graph) addMessages(s *model.Sum) {
	switch c := g.consumerOf(s.Row); {
	case s.Row.Has(span.FullPollPair):
		g.unmatched[c], g.messages = g.unmatched[c]+int64(s.Count), append(g.messages, *s)
	case s.Row.Has(span.DeliveryPair):
		g.receivers = withConsumer(g.receivers, c)
	case call.Of(s.Row).Target != call.Receives:
		if g.addConsumer(s.Row); !s.Nested {
			g.unmatched[c], g.messages = g.unmatched[c]-int64(s.Count), append(g.messages, *s)
		}
	}
}

// addPolls adds receive spans of the kind consumer that nothing has called. Those of other kinds are senders.
func (g *graph) addPolls(e model.Edge) {
	row, own := e.To.Row, g.node(e.To.Row)
	c := edge{window: e.To.Window.UnixMilli(), from: storeOf(g.topic(row), ToTopic, row.Value(span.DimPeer)), to: own.node, more: own.sampling}
	if c.to.where = dimensionsOf(row, deployment...); c.from.name != "" && g.judgePolls(row, &c) {
		v := valueOf(own.sampling, e.Count, e.To.Status == span.StatusError)
		v.Durations, v.Error, v.Coarsened = e.Durations, e.Error, e.Coarsened || c.from.name == OtherTopics
		g.calls.add(c, &v)
	}
}

func withConsumer(all []Consumer, c Consumer) []Consumer {
	if slices.Contains(all, c) {
		return all
	}
	return append(all, c)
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

// hasConsumers reports whether the processes that have a row of receive spans also have consumer spans for its topic in this model. Then a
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
	return false
}
