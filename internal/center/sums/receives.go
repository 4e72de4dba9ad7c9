package sums

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Whether a receive span counts as a message rests on the consumer spans that its deployment has had so far; see polls.go. Those of later models
// may show that it was judged wrongly, and nothing ties them to it. So its call says how it was judged, and the model that next has such consumer spans
// says so in Deployments. A reader compares the two.

// Receipt is how a receive span with no consumer span was judged. It is stored as a dimension of its topic's node.
type Receipt string

// The receipts.
const (
	// CountedBare spans state no message, and count as one. That is in doubt if any consumer span follows.
	CountedBare Receipt = "bare"
	// CountedFull spans state a message, and count. That is in doubt if a consumer span that is under no receive span follows soon.
	CountedFull Receipt = "full"
	// LeftOut spans state a message, and count for nothing. That is in doubt unless such a span follows soon.
	LeftOut Receipt = "left"
)

const (
	byReceipt = "receipt"
	byTime    = "at"
)

// The kinds of the rows of Deployments about receipts. They are stored.
const (
	hasReceipt      span.Kind = 10
	consumersFollow span.Kind = 11 // the first since a row of the kind hasReceipt
)

// Receiver is the receive spans of one deployment and topic that were judged alike.
type Receiver struct {
	Service, Topic string
	// Dimensions are those of a call from the topic that tell deployments and receipts apart.
	Dimensions Dimensions
}

func receiverOf(service, topic string, d Dimensions) Receiver {
	r := Receiver{Service: service, Topic: topic}
	for _, key := range [...]string{AtCallee + span.DimNamespace, AtCallee + span.DimEnvironment, AtCaller + span.DimVersion, AtCaller + byReceipt} {
		r.Dimensions = r.Dimensions.With(key, d.Value(key))
	}
	return r
}

// Receipt returns "" for calls that are of no receive spans.
func (r Receiver) Receipt() Receipt { return Receipt(r.Dimensions.Value(AtCaller + byReceipt)) }

// Receiver returns that of a row of calls from a topic, in a block of Calls or Callers.
func (k Key) Receiver(t Table, block string) Receiver {
	if t == Calls {
		return receiverOf(k.Name, WithoutSystem(block), k.Dimensions)
	}
	return receiverOf(block, WithoutSystem(k.Name), k.Dimensions)
}

// Follows returns the receiver whose consumer spans came, and the window of their model, if a service's row of Deployments says that.
func (r *Row) Follows(service string) (_ Receiver, at time.Time, ok bool) {
	if r.Kind != consumersFollow {
		return Receiver{}, at, false
	}
	k := r.Key()
	at, err := time.Parse(time.RFC3339Nano, k.Dimensions.Value(byTime))
	return receiverOf(service, k.Name, k.Dimensions), at, err == nil
}

// receiptOf returns how a row's spans are judged if they count, or "" if no later consumer span bears on that.
func receiptOf(row *span.Row) Receipt {
	switch s := call.Of(row); {
	case s.Target != call.Receives || s.Apart || row.Unknown:
		return ""
	case row.Value(span.DimNested) == call.Full:
		return CountedFull
	}
	return CountedBare
}

func (n node) withReceipt(r Receipt, row *span.Row) node {
	if r != "" {
		n.where = n.where.With(span.DimVersion, row.Value(span.DimVersion)).With(byReceipt, string(r))
	}
	return n
}

// receiptKey returns a row of Deployments about the deployment and topic of a row.
func receiptKey(kind span.Kind, r Receipt, row *span.Row) Key {
	c := edge{from: node{}.withReceipt(r, row), to: nodeOf(row)}
	return Key{Name: row.Value(span.DimTopic), Kind: kind, Dimensions: new(scratch).callDimensions(c)}
}

// noteCounted notes that some receive spans count for want of consumer spans.
func (g *graph) noteCounted(row *span.Row) {
	if r := receiptOf(row); r != "" && len(g.consumersOf(row, g.untied)) == 0 {
		g.receipts[receiptKey(hasReceipt, r, row)] = true
	}
}

// noteLeftOut notes receive spans that do not count, if they state a message whose consumer span has yet to come.
func (g *graph) noteLeftOut(e model.End, count uint64) {
	if count == 0 || receiptOf(e.Row) != CountedFull || len(g.consumersOf(e.Row, g.untied)) > 0 || !g.lastHad(e.Row, untiedConsumers, deployment).Before(e.Window) {
		return
	}
	if g.leftOutSince(e.Row).IsZero() {
		g.receipts[receiptKey(hasReceipt, LeftOut, e.Row)] = true
	}
	g.calls.add(edge{window: e.Window.UnixMilli(), from: g.topicNode(e.Row).withReceipt(LeftOut, e.Row), to: nodeOf(e.Row)}, &Value{Count: count})
}

// lastReceipt returns when an earlier model last had some receiptKey.
func (g *graph) lastReceipt(kind span.Kind, r Receipt, row *span.Row) time.Time {
	return g.known.lastConsumed(receiptIn(g.region, row.Op.Service, receiptKey(kind, r, row)))
}

// leftOutSince returns when the first of a deployment's receive spans was left out that no consumer span has followed, if any was.
func (g *graph) leftOutSince(row *span.Row) time.Time {
	if since := g.lastReceipt(hasReceipt, LeftOut, row); since.After(g.lastReceipt(consumersFollow, LeftOut, row)) {
		return since
	}
	return time.Time{}
}

// droppedConsumers reports whether a deployment's messages have waited too long for their consumer spans.
func (g *graph) droppedConsumers(row *span.Row) bool {
	since := g.leftOutSince(row)
	return !since.IsZero() && g.start.Sub(since) > stitch.Reach
}

// receiptRows returns the rows of Deployments about the receipts of the service at hand.
func (g *graph) receiptRows() []Key {
	follows := func(r Receipt, row *span.Row) {
		// A block of history gives both one time, so a tie may be either.
		if waiting := g.lastReceipt(hasReceipt, r, row); !waiting.IsZero() && !waiting.Before(g.lastReceipt(consumersFollow, r, row)) {
			k := receiptKey(consumersFollow, r, row)
			k.Dimensions = k.Dimensions.With(byTime, g.start.UTC().Format(time.RFC3339Nano))
			g.receipts[k] = true
		}
	}
	for topic, rows := range g.consumes {
		for _, row := range rows {
			follows(CountedBare, row)
		}
		for _, row := range g.untied[topic] {
			if follows(LeftOut, row); row.Value(span.DimNested) != call.Adrift { // which a join ties to its receive span
				follows(CountedFull, row)
			}
		}
	}
	return slices.SortedFunc(maps.Keys(g.receipts), compareKeys)
}

// receiptIn returns what a Known remembers one of those rows by.
func receiptIn(region, service string, k Key) consumer {
	return consumer{region, service, k.Name, receiverOf(service, k.Name, k.Dimensions).Dimensions, k.Kind}
}
