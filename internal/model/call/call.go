// Package call says what a parent and its child mean to the service graph, and to the requests served.
// A model's pieces and the center's joins both go by it, so that no answer depends on where a trace was cut.
package call

import (
	"cmp"
	"slices"

	"tracefold/internal/span"
)

// Target is the kind of thing that a span's row names. It is stored.
type Target uint8

// The targets.
const (
	None Target = iota
	Host        // a peer and no more, as in the spans of a connection's set-up
	Database
	Topic
	Request  // a peer, with a method or a status code
	Receives // from a topic
	Handles  // a topic's messages without moving them: it creates or settles them
	Repeats  // a server span for a request that another already serves; see span.DimNested
)

// Span is all that the rules need of a span.
type Span struct {
	Service string
	Kind    span.Kind
	Target  Target
	To      string // its name
}

// setUp is the spans of Go's otelhttptrace that name a host. That may be a proxy, or another name of their request's peer.
var setUp = []string{"http.getconn", "http.dns", "http.connect", "http.tls"}

// handling is the messaging operations that neither send nor receive. The last three are older names for settling.
var handling = []string{"create", "settle", "ack", "nack", "modack"}

// Of returns what a row says of its spans.
func Of(row *span.Row) Span {
	s := Span{Service: row.Op.Service, Kind: row.Op.Kind}
	if s.Kind == span.KindServer && row.Value(span.DimNested) != "" {
		s.Target = Repeats
	}
	if !s.Kind.Calls() && s.Kind != span.KindConsumer {
		return s
	}
	switch database, topic, peer := row.Value(span.DimDatabase), row.Value(span.DimTopic), row.Value(span.DimPeer); {
	case database != "":
		s.Target, s.To = Database, database
	case row.Value(span.DimMessaging) == "receive":
		s.Target, s.To = Receives, topic
	case slices.Contains(handling, row.Value(span.DimMessaging)):
		s.Target, s.To = Handles, topic
	case topic != "":
		s.Target, s.To = Topic, topic
	case peer == "" || slices.Contains(setUp, row.Op.Name):
	case cmp.Or(row.Value(span.DimMethod), row.Value(span.DimHTTPStatus), row.Value(span.DimRPCStatus)) != "":
		s.Target, s.To = Request, peer
	default:
		s.Target, s.To = Host, peer
	}
	return s
}

// Stores reports whether a span deals with a database or a topic. No span answers such a call, as a rule.
func (s *Span) Stores() bool { return s.Target != None && s.Target != Host && s.Target != Request }

// MayBePart reports whether a span may be part of a call that another leads.
func (s *Span) MayBePart() bool { return !s.Kind.Serves() }

// Crosses reports whether a child is in another service than its parent.
func Crosses(parent, child *Span) bool { return parent.Service != child.Service }

// Counts reports whether a child is a call from its parent's service to its own.
func Counts(parent, child *Span) bool { return Crosses(parent, child) && child.Target != Repeats }

// Making is the call that a span leads or is part of. The zero value is none. T names a span.
//
// A client or producer span leads a call. Its attempts, its connection's set-up and a second
// instrumentation are part of that call. The first span under those that is not may answer it.
type Making[T any] struct {
	Lead T
	Span *Span // the lead's
	// The nearest client or producer span, whose status and duration are those of the caller's side.
	Nearest T
	Failed  bool
	Between bool // this span is not that one
}

// Has reports whether a child is part of its parent's call.
func (m Making[T]) Has(child *Span) bool {
	switch lead := m.Span; {
	case lead == nil || Crosses(lead, child) || !child.MayBePart():
		return false
	case !child.Kind.Calls() || child.Target == None:
		return true
	case lead.Stores(): // a driver or a transport, but under a callback it is another call
		return !m.Between && (!child.Stores() || child.Target == lead.Target && child.To == lead.To)
	default: // each request is a call, since it may be a retry
		return child.Target == Host && child.To == lead.To
	}
}

// AnsweredBy reports whether a child keeps its parent's call from being an open one.
func (m Making[T]) AnsweredBy(child *Span) bool {
	switch lead := m.Span; {
	case lead == nil || m.Has(child):
		return false
	case lead.Target == Database:
		return child.Service == lead.To && Crosses(lead, child)
	case lead.Target == Receives:
		return child.Kind == span.KindConsumer && child.To == lead.To && !Crosses(lead, child)
	default:
		return !lead.Stores()
	}
}

// With returns the Making of a child.
func (m Making[T]) With(name T, child *Span, failed bool) Making[T] {
	switch {
	case !child.Kind.Calls() && m.Has(child):
		m.Between = true
		return m
	case !child.Kind.Calls():
		return Making[T]{}
	case m.Has(child):
		return Making[T]{m.Lead, m.Span, name, failed, false}
	}
	return Making[T]{name, child, name, failed, false}
}

// Caller returns the span from which a parent's child in another service is called.
func (m Making[T]) Caller(parent T) T {
	if m.Span == nil {
		return parent
	}
	return m.Nearest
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
func (s Serving) Nests(own *Span) bool {
	return own.Kind.Serves() && s&(1<<own.Kind) != 0 || own.Target == Repeats
}

// Orphans reports whether a span that has entered s is a request whose caller is not known, as the spans above it end in a missing parent.
func (s Serving) Orphans(own *Span) bool { return own.Kind.Serves() && s == Exposed && !s.Nests(own) }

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
