package sums

import (
	"cmp"
	"encoding/binary"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// The tables ExactCalls and ExactCallers count the spans at each end of an edge, by call.Label. Their rows are like those of Calls and Callers,
// and their Status says what they count. A span stays in its own region and window, and has its own status, duration and sampling threshold.
// Nothing here depends on what the center knows: a peer is stored as a host, and Known.Named tells readers which hosts are services.

// What a row of the exact tables counts, as its Status. They are stored.
const (
	Sent     span.Status = 1 + iota // client and producer spans, by what they name
	Received                        // spans whose parent is in another service, and other requests whose topic or missing parent is their caller
	Polled                          // receive spans, as from their topic
	// Counted is those of the spans Sent that the table Calls has on any edge, or that their own service answered. It has no durations, and shows whether that table left some out.
	Counted
	// These are the servers Received whose parent's service keeps fewer of its spans than theirs, or more. They have no durations.
	FromThinner
	FromThicker
	// These are the spans whose ancestors end in a parent that no join has found, so that they may be nested in it. Only joins count them, with no durations.
	// LooseServed leaves out the tops of fragments that are Received from CallerNotSeen, which are most of those requests.
	LooseSent
	LooseServed
)

// Indirect marks the rows of the exact tables whose spans are call.Indirect, and those of polls that say that they brought a message.
const Indirect = Refused

// WithoutExactCounts is the name under which ExactCalls has a row for each window of which some spans were summed without them, by an earlier release.
const WithoutExactCounts = "(no exact counts)"

// Exact returns the exact table that is indexed as Calls or Callers is.
func (t Table) Exact() Table { return t - Calls + ExactCalls }

func (t Table) hasCalls() bool { return t == Calls || t == ExactCalls || t.byCallee() }
func (t Table) byCallee() bool { return t == Callers || t == ExactCallers }

// HasExactCounts reports whether the file has the exact tables. If so, WithoutExactCounts has the windows that they lack.
func (x *Index) HasExactCounts() bool { return x.stored > ExactCalls }

// exactCalls is rows of the exact tables in the making, by their Status.
type exactCalls map[span.Status]calls

func (cs exactCalls) add(what span.Status, c edge, v *Value) {
	if cs[what] == nil {
		cs[what] = calls{}
	}
	cs[what].add(c, v)
}

func (cs exactCalls) appendRows(all []callRow, s *scratch) []callRow {
	for what := Sent; what <= LooseServed; what++ {
		from := len(all)
		all = cs[what].appendRows(all, s)
		for i := range all[from:] {
			all[from+i].Status = what
		}
	}
	return all
}

// spanAt is where a labelled span is, and whom it has at the other end.
type spanAt struct {
	window   int64
	own      node
	named    node // see graph.namedNode
	parent   node
	sampling Dimensions
	region   string // the parent's, if that is another
}

// addLabelled adds spans to each count that their label names.
func (cs exactCalls) addLabelled(at spanAt, label call.Label, marks Marks, v *Value) {
	in := edge{at.window, at.named, at.own, at.sampling, marks}
	if label&call.Inside != 0 {
		in.marks |= Nested
	}
	if label&call.Sent != 0 {
		out := edge{at.window, at.own, at.named, at.sampling, in.marks}
		if label&(call.Indirect|call.FromParent) == call.Indirect {
			out.marks |= Indirect
		}
		cs.add(Sent, out, v)
	}
	switch {
	case label == call.FromOwn:
		cs.add(Counted, edge{at.window, at.own, at.named, at.sampling, marks}, &Value{Count: v.Count, Errors: v.Errors})
	case label&call.Polled != 0:
		cs.add(Polled, in, v)
	case label&call.FromTopic != 0:
		cs.add(Received, in, v)
	case label&call.FromUnseen != 0:
		in.from = unseen
		cs.add(Received, in, v)
	case label&call.FromParent != 0:
		if in.from, in.more = at.parent, at.sampling.With(CallerRegion, at.region); label&call.Indirect != 0 {
			in.marks |= Indirect
		}
		cs.add(Received, in, v)
		if label&call.ParentKeepsFewer != 0 {
			cs.add(FromThinner, in, &Value{Count: v.Count})
		} else if label&call.ParentKeepsMore != 0 {
			cs.add(FromThicker, in, &Value{Count: v.Count})
		}
	}
}

// namedNode returns the peer, database or topic that a row of client, producer or consumer spans names.
func (g *graph) namedNode(row *span.Row, own call.Own) node {
	switch {
	case own.Sends():
		if store, ok := g.storeOf(row); ok {
			return store
		}
		if peer := row.Value(span.DimPeer); peer != "" || !row.Unknown {
			return node{name: cmp.Or(peer, CalleeNotSeen), kind: ToHost}
		}
		return node{name: OtherPeers, kind: ToHost}
	case own.Target != call.Topic && own.Target != call.Receives:
		return node{}
	case g.topic(row) == "":
		return unseen
	}
	return g.topicNode(row)
}

// addLabelled adds some of the spans of the service at hand.
func (g *graph) addLabelled(l *model.Labelled) {
	own := g.node(l.Row)
	at := spanAt{window: l.Window.UnixMilli(), own: own.node, named: own.named, sampling: own.sampling}
	if l.Label == call.FromOwn {
		at.named = g.node(l.Parent).named
	} else if l.Parent != nil {
		at.parent = g.node(l.Parent).node
	}
	v := valueOf(own.sampling, l.Count, l.Status == span.StatusError)
	v.Durations, v.Error, v.Coarsened = l.Durations, l.Error, l.Coarsened || at.named.name == OtherTopics
	var marks Marks
	if l.Label == call.Polled && l.Row.Value(span.DimNested) == call.Full {
		marks = Indirect
	}
	g.exact.addLabelled(at, l.Label, marks, &v)
}

// addCounted notes that the table Calls has so many of a sender's spans.
func (g *graph) addCounted(s *sender, count uint64) {
	if own := g.node(s.Row); own.sends && count > 0 {
		g.exact.add(Counted, edge{s.Window.UnixMilli(), own.node, own.named, own.sampling, 0}, new(valueOf(own.sampling, count, s.Status == span.StatusError)))
	}
}

// addLacking notes that a window has spans without exact counts.
func (w *writer) addLacking(window time.Time) {
	if !w.lacking[window.UnixMilli()] {
		w.lacking[window.UnixMilli()] = true
		w.add(ExactCalls, WithoutExactCounts, window, Key{}, &Value{Count: 1})
	}
}

// noteLacking calls fn with the window of each row that a file of an earlier release has for the services' spans, of those that it is to keep.
func (s *Source) noteLacking(fn func(window time.Time)) error {
	if s.HasExactCounts() {
		return nil
	}
	return s.each(Brief, func(_ string, r *Row) { fn(r.Window) })
}

// exactSide is the part of a side that the exact counts need, beside Span.Own and Facts.Above.
type exactSide struct {
	counted bool // its model's sums have exact counts
	named   node // see graph.namedNode
}

func appendOwn(dst []byte, own call.Own) []byte {
	return binary.AppendUvarint(append(dst, byte(own.Kind), byte(own.Target)), own.Name)
}

func readOwn(in *codec.Reader) call.Own {
	return call.Own{Kind: span.Kind(in.Byte()), Target: call.Target(in.Byte()), Name: in.Uvarint()}
}

// appendExact appends what a side of an earlier release lacks.
func (s *side) appendExact(dst []byte) []byte {
	dst = append(dst, flagsOf(s.exact.counted, s.Above.Missing))
	return s.exact.named.append(appendOwn(appendOwn(dst, s.Span.Own), s.Above.Own))
}

func (s *side) readExact(in *codec.Reader) {
	if in.Len() == 0 {
		s.Span.Own.Kind = s.Span.Kind
		return
	}
	flags := in.Byte()
	s.exact.counted, s.Above.Missing = flags&1 != 0, flags&2 != 0
	s.Span.Own, s.Above.Own, s.exact.named = readOwn(in), readOwn(in), readNode(in)
}
