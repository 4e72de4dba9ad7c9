// Package call says what a parent and its child mean to the service graph, and to the requests served.
// A model's pieces and the center's joins both go by it, so that no answer depends on where a trace was cut.
package call

import "tracefold/internal/span"

// Target is the kind of thing that a span's row names. It is stored.
type Target uint8

// The targets.
const (
	None Target = iota
	Peer        // or a topic that the span receives from
	Database
	Topic
)

// Span is all that the rules need of a span.
type Span struct {
	Service string
	Kind    span.Kind
	Target  Target
	To      string // its name
}

// Of returns what a row says of its spans.
func Of(row *span.Row) Span {
	s := Span{Service: row.Op.Service, Kind: row.Op.Kind}
	if !s.Kind.Calls() && s.Kind != span.KindConsumer {
		return s
	}
	switch database, topic, does := row.Value(span.DimDatabase), row.Value(span.DimTopic), row.Value(span.DimMessaging); {
	case database != "":
		s.Target, s.To = Database, database
	case topic != "" && does != "receive" && does != "settle":
		s.Target, s.To = Topic, topic
	case topic != "" || row.Value(span.DimPeer) != "":
		s.Target, s.To = Peer, row.Value(span.DimPeer)
	}
	return s
}

// Stores reports whether a span calls a database or a topic. No span answers such a call, as a rule.
func (s *Span) Stores() bool { return s.Kind.Calls() && s.Target >= Database }

// TakesAny reports whether a span takes the call of any parent: it serves it, or names what it calls itself.
func (s *Span) TakesAny() bool { return s.Kind.Serves() || s.Kind.Calls() && s.Target != None }

// Crosses reports whether a child is a call from its parent's service to its own.
func Crosses(parent, child *Span) bool { return parent.Service != child.Service }

// Takes reports whether a child takes its parent's call. The spans of a connection's set-up do not.
func Takes(parent, child *Span) bool { return Crosses(parent, child) || child.TakesAny() }

// Answers reports whether a child keeps its parent from being an open call. taken is whether a span
// under the child took the call in its place. A call to a database is open unless the database's own service answers it.
func Answers(parent, child *Span, taken bool) bool {
	if parent.Stores() {
		return parent.Target == Database && child.Service == parent.To && Crosses(parent, child)
	}
	return taken || Takes(parent, child)
}

// PartOf reports whether a child's call is part of its parent's, and so is not one more.
func PartOf(parent, child *Span) bool {
	again := child.Stores() && !Crosses(parent, child) && child.Target == parent.Target && child.To == parent.To
	return parent.Kind.Calls() && (again || !Takes(parent, child))
}

// Serving is what a span and its ancestors serve, up to the nearest that calls or is in another service. It is stored.
type Serving uint8

// Exposed says that those ancestors reach the top of a fragment, so more of them may be in another piece.
const Exposed Serving = 1

// Enter returns how much of a parent's Serving holds for its child.
func (s Serving) Enter(parent, child *Span) Serving {
	if Crosses(parent, child) {
		return 0
	}
	return s
}

// Nests reports whether a span that has entered s serves a request that is already served. See span.Kind.Nested.
func (s Serving) Nests(kind span.Kind) bool { return kind.Serves() && s&(1<<kind) != 0 }

// With returns the Serving of a span that has entered s.
func (s Serving) With(kind span.Kind) Serving {
	switch {
	case kind.Calls():
		return 0
	case kind.Serves():
		return s | 1<<kind
	}
	return s
}

// Rank orders the spans that have the id of a child's parent, the likeliest lowest. Where a server shares
// its client's id, a child is the server's, unless it serves nothing and only the client is in its service.
func Rank(holder, child span.Kind, crosses bool) (rank int) {
	if crosses && !child.Serves() {
		rank += 2
	}
	if holder != span.KindServer {
		rank++
	}
	return rank
}
