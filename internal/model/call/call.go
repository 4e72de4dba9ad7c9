// Package call says what a parent and its child mean to the service graph, and to the requests served.
// A model's pieces and the center's joins both go by it, so that no answer depends on where a trace was cut.
package call

import (
	"cmp"
	"iter"
	"slices"
	"strings"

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
	Request  // a method or a status code, and mostly a peer
	Receives // from a topic
	Handles  // a topic's messages without moving them: it creates or settles them, or polls and gets none
	Repeats  // a server or consumer span for a request that another already serves
	Polls    // a consumer span whose messages each have a consumer span under it
)

// Span is all that the rules need of a span.
type Span struct {
	Service, Namespace            string
	Kind                          span.Kind
	Target                        Target
	To                            string // its name
	At                            string // a database's server
	Apart, Carried, Around, Aside bool   // see the findings of those names
	Responded                     bool   // it has the error of a remote procedure that was reached
	Own                           Own    // for the exact counts
}

// The findings of a shard, which are the values of span.DimNested. They are stored.
const (
	// Again is a span whose call or request other spans count.
	Again = "true"
	// Apart is a server, consumer, query or request that came after the one above it, or a client that calls a procedure,
	// or a consumer span that failed to receive, or received a message for a Task.
	Apart = "apart"
	// Aside is a request under another that had hardly begun when it ended.
	Aside = "aside"
	// Carried is a query under which each request goes to its database, and none fetches a token or runs in a callback.
	Carried = "carried"
	// Empty is a receive span that brought no message, or none that lacks a consumer span beside it.
	Empty = "empty"
	// Full is a receive span that says that it brought a message.
	Full = "full"
	// Around is a consumer span that received a message and failed, though the consumer span under it did not. It counts in that one's place.
	Around = "around"
	// Received is a consumer span under the receive span of its message.
	Received = "received"
	// Task is a consumer span of another destination and messaging system, which is part of the work on the message of the receive span above it.
	Task = "task"
	// Adrift is a consumer span whose parent is in its process, and not at hand.
	Adrift = "adrift"
)

// Moment is the nanoseconds by which two layers of one call may end apart, however short it is.
const Moment = 2_000_000

// setUp is the spans of Go's otelhttptrace that name a host. That may be a proxy, or another name of their request's peer.
var setUp = []string{"http.getconn", "http.dns", "http.connect", "http.tls"}

// handling is the messaging operations that neither send nor receive. The last three are older names for settling.
var handling = []string{"create", "settle", "ack", "nack", "modack"}

// creating is the spans that Azure's SDKs make for each message of a batch. They name no operation.
var creating = []string{"ServiceBus.message", "EventHubs.message", "Azure.ServiceBus.message", "Azure.EventHubs.message"}

// unsentStatuses are those that are no error, or that an RPC can have though it never left its process.
var unsentStatuses = []string{"", "OK", "UNAVAILABLE", "UNAUTHENTICATED", "CANCELLED", "CANCELED", "DEADLINE_EXCEEDED"}

// Of returns what a row says of its spans.
func Of(row *span.Row) Span {
	s := Span{Service: row.Op.Service, Namespace: row.Value(span.DimNamespace), Kind: row.Op.Kind}
	if s.Kind.Calls() || s.Kind == span.KindConsumer {
		s.Target, s.To = targetOf(row)
		s.Responded = !slices.Contains(unsentStatuses, row.Value(span.DimRPCStatus))
	}
	if s.Target == Database {
		s.At = row.Value(span.DimPeer)
	}
	s.Own = ownOf(row, &s)
	switch finding := row.Value(span.DimNested); {
	case finding == Empty:
		s.Target = Handles
	case finding == Apart && s.Target != Host:
		s.Apart = true
	case finding == Apart:
		s.Target = Request
	case finding == Carried:
		s.Carried = true
	case finding == Aside:
		s.Aside = true
	case finding == Around:
		s.Apart, s.Around = true, true
	case finding == Task:
		s.Target = Repeats
	case finding != Again:
	case s.Kind == span.KindServer:
		s.Target = Repeats
	case s.Kind == span.KindConsumer:
		s.Target = Polls
	default:
		s.Kind, s.Target, s.To = span.KindInternal, None, ""
	}
	return s
}

func targetOf(row *span.Row) (Target, string) {
	database, topic, peer := row.Value(span.DimDatabase), row.Value(span.DimTopic), row.Value(span.DimPeer)
	switch operation := row.Value(span.DimMessaging); {
	case database != "":
		return Database, database
	case operation == "receive":
		return Receives, topic
	case row.Op.Kind.Calls() && (slices.Contains(handling, operation) || operation == "" && slices.Contains(creating, row.Op.Name)):
		return Handles, topic
	case topic != "":
		return Topic, topic
	case slices.Contains(setUp, row.Op.Name):
	case cmp.Or(row.Value(span.DimMethod), row.Value(span.DimHTTPStatus), row.Value(span.DimRPCStatus)) != "":
		return Request, peer
	case peer != "":
		return Host, peer
	}
	return None, ""
}

// ServiceAt returns the service that a peer's name would mean, and its namespace if that is a name of Kubernetes.
func ServiceAt(peer string) (service, namespace string) {
	before, _, ok := strings.Cut(peer, ".svc.")
	if !ok {
		before, ok = strings.CutSuffix(peer, ".svc")
	}
	if !ok {
		return peer, ""
	}
	service, namespace, _ = strings.Cut(before, ".")
	return service, namespace[strings.LastIndexByte(namespace, '.')+1:]
}

// Names reports whether a span's peer has the name of another's service.
func (s *Span) Names(other *Span) bool {
	service, _ := ServiceAt(s.To)
	return !s.Stores() && service == other.Service
}

// MayName is Names in any domain.
func (s *Span) MayName(other *Span) bool {
	rest, ok := strings.CutPrefix(s.To, other.Service)
	return ok && !s.Stores() && (rest == "" || rest[0] == '.')
}

// NamesNothing reports whether a span says nothing of what it calls.
func (s *Span) NamesNothing() bool { return s.To == "" && !s.Stores() }

// Wraps reports whether a request is the same call as one under it that took most of its time, whatever that calls its peer.
// HTTP carries an RPC's error as a success.
func (s *Span) Wraps(inner *Span, sameOutcome bool) bool {
	return s.Target == Request && inner.Target == Request && inner.To != "" && (sameOutcome || s.Responded)
}

// MayBeAside reports whether only their times can tell a request under another from its transport, as one has a name and the other an address.
func (s *Span) MayBeAside(inner *Span) bool {
	return s.Target == Request && inner.Target == Request && s.To != "" && inner.To != "" && !span.OnePeer(s.To, inner.To) && span.MayBeOnePeer(s.To, inner.To)
}

// MayBalance reports whether a request may have looked up the address of one under it. Tokens mostly come from the host's own agents.
func (s *Span) MayBalance(inner *Span) bool {
	return span.IsRemoteAddress(inner.To) && !span.IsRemoteAddress(s.To)
}

// FetchesToken reports whether a request's path is that of a token endpoint, as OAuth's and the clouds' metadata servers name theirs.
func FetchesToken(path string) bool {
	last := strings.ToLower(path[strings.LastIndexByte(path, '/')+1:])
	return last == "token" || last == "access_token" || last == "accesstoken"
}

// methods is those of HTTP.
var methods = []string{"GET", "HEAD", "POST", "PUT", "PATCH", "DELETE", "OPTIONS", "CONNECT", "TRACE", "QUERY"}

// AnyRequest reports whether a name is one that HTTP clients give to their requests, wherever those go, and returns any method in it.
func AnyRequest(name string) (method string, _ bool) {
	method = strings.TrimSpace(strings.TrimPrefix(strings.ToUpper(name), "HTTP"))
	if slices.Contains(methods, method) {
		return method, true
	}
	return "", method == ""
}

// TwoMethods reports whether two names are different methods of HTTP.
func TwoMethods(a, b string) bool {
	a, _ = AnyRequest(a)
	b, _ = AnyRequest(b)
	return a != b && a != "" && b != ""
}

// CarriedBy reports whether a client under a query goes to the query's database, given whether it took most of the query's time.
func (s *Span) CarriedBy(client *Span, takesMost bool) bool {
	unnamed := s.At == "" || client.To == ""
	return !unnamed && span.OnePeer(s.At, client.To) || takesMost && (unnamed || span.MayBeOnePeer(s.At, client.To))
}

// OfTopic reports whether a span's messages count as from its topic even if its parent is their producer.
func (s *Span) OfTopic() bool {
	return s.To != "" && (s.Target == Polls || s.Around || s.Target == Receives && s.Kind.Calls())
}

// Brings reports whether a consumer span that has counted as a message only received one that a span under it processes.
func (s *Span) Brings(child *Span) bool {
	return s.Kind == span.KindConsumer && s.Target == Receives && !s.Around && child.Kind == span.KindConsumer && child.Target == Topic && !Crosses(s, child)
}

// MayShareTopic reports whether two spans' destinations may be one, as a queue's name is in its URL.
func (s *Span) MayShareTopic(other *Span) bool {
	return strings.Contains(s.To, other.To) || strings.Contains(other.To, s.To)
}

// Stores reports whether a span deals with a database or a topic. No span answers such a call, as a rule.
func (s *Span) Stores() bool { return s.Target.Stores() }

// Stores is Span.Stores.
func (t Target) Stores() bool { return t != None && t != Host && t != Request }

// MayBePart reports whether a span may be part of a call that another leads.
func (s *Span) MayBePart() bool { return !s.Kind.Serves() }

// Crosses reports whether a child is in another service than its parent. A span that lacks a namespace may be in any.
func Crosses(parent, child *Span) bool {
	return parent.Service != child.Service || parent.Namespace != child.Namespace && parent.Namespace != "" && child.Namespace != ""
}

// Counts reports whether a child is a call from its parent's service to its own.
func Counts(parent, child *Span) bool {
	return Crosses(parent, child) && child.Target != Repeats && child.Target != Handles
}

// Making is the call that a span leads or is part of. The zero value is none. T names a span.
//
// A client or producer span leads a call. Its attempts, its connection's set-up and a second
// instrumentation are part of that call. The first span under those that is not may answer it.
type Making[T any] struct {
	Lead       T
	Span       *Span // the lead's
	leadFailed bool
	// The nearest client or producer span, whose status and duration are those of the caller's side.
	Nearest T
	Failed  bool
	Stores  bool // it deals with a database or a topic
	Between bool // this span is not that one
}

// Has reports whether a child is part of its parent's call.
func (m Making[T]) Has(child *Span) bool {
	switch lead := m.Span; {
	case lead == nil || Crosses(lead, child) || !child.MayBePart() || child.Apart:
		return false
	case !child.Kind.Calls() || child.NamesNothing():
		return true
	case lead.Stores(): // a driver or a transport, but under a callback it is another call
		return !m.Between && (!child.Stores() || child.Target == lead.Target && child.To == lead.To)
	default: // each request is a call, since it may be a retry
		return child.Target == Host && child.To == lead.To
	}
}

// AnsweredBy reports whether a child keeps its parent's call from being an open one.
func (m Making[T]) AnsweredBy(child *Span, failed bool) bool {
	switch lead := m.Span; {
	case lead == nil || m.Has(child):
		return false
	case lead.Target == Database:
		own := lead.Carried || !m.Between && m.Stores
		return Crosses(lead, child) && (child.Kind == span.KindServer && own || child.Service == lead.To)
	case lead.Target == Receives:
		return child.Kind == span.KindConsumer && child.To == lead.To && !Crosses(lead, child)
	case lead.Stores():
		return false
	default:
		return Crosses(lead, child) || !child.Kind.Calls() || m.carriedBy(child, failed)
	}
}

// AnswersNearest reports whether a child answers a request under a query or a message, and not that itself. The request then has the caller's side.
func (m Making[T]) AnswersNearest(child *Span, failed bool) bool {
	return m.Span != nil && !m.Stores && child.Kind == span.KindServer && Counts(m.Span, child) && !m.AnsweredBy(child, failed)
}

// carriedBy reports whether a call that is made under this one is its transport or one of its tries, and no side call, as for a token.
func (m Making[T]) carriedBy(child *Span, failed bool) bool {
	switch lead := m.Span; {
	case child.Apart && child.Target == Request && lead.Target == Request:
		return false
	case lead.Target == None, child.To == lead.To, !child.Stores() && span.OnePeer(lead.To, child.To):
		return true
	case child.Aside, m.leadFailed && !failed:
		return false
	case lead.Target == Host:
		return true
	default:
		return !child.Stores() && (lead.To == "" || span.MayBeOnePeer(lead.To, child.To))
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
		return Making[T]{m.Lead, m.Span, m.leadFailed, name, failed, child.Stores(), false}
	}
	return Making[T]{name, child, failed, name, failed, child.Stores(), false}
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

// receiving says that one of them is a consumer span that only receives. The other bits are those of span kinds.
const receiving Serving = 1 << 6

// Enter returns how much of a parent's Serving holds for its child.
func (s Serving) Enter(parent, child *Span) Serving {
	if child.Apart || Crosses(parent, child) {
		return 0
	}
	return s
}

// Nests reports whether a span that has entered s is of a kind that serves, and yet no request of its own.
func (s Serving) Nests(own *Span) bool {
	if !own.Kind.Serves() {
		return false
	}
	return s&(1<<own.Kind) != 0 || own.Target == Repeats || own.Target == Polls || own.Target == Handles ||
		s&receiving != 0 && own.Kind == span.KindConsumer && own.Target != Topic
}

// Nested is Nests for a span whose ancestors are at hand, from its parent up. It stops at the one that the span is nested in.
func Nested(own *Span, above iter.Seq[*Span]) bool {
	if alone := Serving(0).Nests(own); alone || !own.Kind.Serves() {
		return alone
	}
	child := own
	for parent := range above {
		if parent.Kind.Calls() || Exposed.Enter(parent, child) == 0 {
			return false
		}
		if child = parent; Serving(0).With(parent).Nests(own) {
			return true
		}
	}
	return false
}

// Orphans reports whether a span that has entered s is a request whose caller is not known, as the spans above it end in a missing parent.
func (s Serving) Orphans(own *Span) bool { return own.Kind.Serves() && s == Exposed && !s.Nests(own) }

// With returns the Serving of a span that has entered s.
func (s Serving) With(own *Span) Serving {
	switch {
	case own.Kind.Calls():
		return 0
	case !own.Kind.Serves() || own.Target == Polls || own.Target == Handles:
		return s
	case own.Target == Receives:
		return s | receiving
	}
	return s | 1<<own.Kind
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
