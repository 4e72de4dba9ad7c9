package call

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// The rest of this package tries to tell how many calls really happened, which spans cannot always show. The exact counts ask less:
// how many spans say that they sent something, and how many that they received it. A span's Label depends only on its own row, on
// its parent's service, and on the row of its nearest ancestor that is not an internal span. It never depends on children, siblings,
// times or a shard's findings, so no cut can change it. See journal/exact-counts.md.

// Own is what the exact counts need of a span's row. It is stored.
type Own struct {
	Kind   span.Kind
	Target Target // one of None, Host, Database, Topic, Request, Receives and Handles
	// Name is a hash of what a client or producer names, or 0 if that is nothing. Of a consumer, it is a hash of the operation.
	Name uint64
}

// ownOf returns the Own of a row, given its Span without any finding.
func ownOf(row *span.Row, s *Span) Own {
	own := Own{Kind: s.Kind, Target: s.Target}
	switch {
	case s.Kind == span.KindConsumer:
		if own.Name = row.Op.Hash; slices.Contains(handling, row.Value(span.DimMessaging)) {
			own.Target = Handles
		} else if own.Target != Receives && (row.Unknown || row.Value(span.DimTopic) != "") { // folding may have taken its topic
			own.Target = Topic
		}
	case s.Stores():
		own.Name = xxh3.HashStringSeed(s.To, xxh3.HashString(s.At))
	case s.To != "":
		service, _ := ServiceAt(s.To)
		own.Name = xxh3.HashString(service)
	}
	return own
}

// Sends reports whether a span is a client or producer that neither polls, nor only creates or settles a message.
func (o Own) Sends() bool { return o.Kind.Calls() && o.Target != Receives && o.Target != Handles }

// Above is what a span has above it in its own service, past any internal spans. The zero value is nothing that bears on its Label. It is stored.
type Above struct {
	Own          // of a client, producer or consumer
	Missing bool // the spans above it end in a parent that is not at hand
}

// With returns what the children of a span have above them, if they are in its service.
func (a Above) With(own Own) Above {
	switch {
	case own.Kind == span.KindServer:
		return Above{}
	case own.Kind.Calls() || own.Kind == span.KindConsumer:
		return Above{Own: own}
	}
	return a
}

// Enter returns what a child has above it, given what its parent has.
func (a Above) Enter(parent, child *Span) Above {
	if Crosses(parent, child) {
		return Above{}
	}
	return a.With(parent.Own)
}

// Label says in which of the exact counts a span is. A client span whose parent is in another service is in two.
type Label uint16

// The bits of a Label.
const (
	Sent       Label = 1 << iota // to what its row names
	Polled                       // from its topic
	FromParent                   // it was received from its parent's service
	FromTopic                    // or else from its topic
	FromUnseen                   // or else from a caller whose span is missing
	// Inside is a span that was Sent under a call to the same target, or a consumer under another operation's. Answers call it nested.
	Inside
	// Indirect is a span that no span at the other end need match. It was Sent under a call to a database or a topic,
	// as that call's transport is. Or it is FromParent, and is not a server directly under a client.
	Indirect
	// FromOwn is a server directly under a client of its own service. It is in no count, but explains why that client is no call.
	FromOwn
	// A server that is FromParent has one of these if it states another sampling rate than its parent.
	ParentKeepsFewer
	ParentKeepsMore
)

// WithRates adds to a span's label how its sampling compares with its parent's, given how many spans each of the two stands for.
func (l Label) WithRates(own Own, parentWeight, weight float64) Label {
	switch {
	case l&FromParent == 0 || own.Kind != span.KindServer || parentWeight == weight:
		return l
	case parentWeight > weight:
		return l | ParentKeepsFewer
	}
	return l | ParentKeepsMore
}

// Label returns that of a span whose parent is in its own service, or is missing, or which has none.
func (o Own) Label(above Above) Label {
	switch {
	case o.Target == Receives:
		return Polled
	case o.Target == Handles:
		return 0
	case o.Kind.Calls() && above.Kind.Calls() && (o.Name == 0 || o.Name == above.Name):
		return Sent | Inside
	case o.Kind.Calls() && above.Kind.Calls() && (&Span{Target: above.Target}).Stores() && !(&Span{Target: o.Target}).Stores():
		return Sent | Indirect
	case o.Kind.Calls():
		return Sent
	case o.Target == Topic && above.Kind == span.KindConsumer && above.Target != Receives && above.Target != Handles && above.Name != o.Name:
		return FromTopic | Inside
	case o.Target == Topic:
		return FromTopic
	case o.Kind.Serves() && above.Missing:
		return FromUnseen
	}
	return 0
}

// LabelUnder returns the Label of a span that has a parent, given what it has above it.
func LabelUnder(parent, child *Span, above Above) Label {
	own := child.Own
	switch crosses, serves := Crosses(parent, child), own.Kind == span.KindServer && parent.Own.Kind == span.KindClient; {
	case serves && crosses:
		return FromParent
	case serves && parent.Own.Sends():
		return FromOwn
	case !crosses || own.Target == Receives || own.Target == Handles:
		return own.Label(above)
	}
	return own.Label(Above{})&Sent | FromParent | Indirect
}
