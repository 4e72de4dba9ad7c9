package sums

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// side is what many ends of cut calls have in common.
type side struct {
	node
	model.Facts
	Span          call.Span
	window        int64 // in Unix milliseconds
	sampling      Dimensions
	error         uint64     // the bound on percentiles, in errorUnit
	target        node       // for which an open call is counted, if any; or else the Cut's Caller
	operation     string     // of an open call, or of an anchor that is a consumer
	varied, mixed bool       // of an open call: its deck has several durations; see deck
	idle          bool       // of a model.Cut that is a RootPoll: it failed, and has counted as no request
	message       bool       // likewise: it did not fail, and has counted as one
	row           Key        // of a Top, Inner or Placed that serves; see spanKeys
	topicWhere    Dimensions // of a consumer: those of its topic's node
	sampledAs     uint64     // its sampleHash, once it has been read
	exact         exactSide
}

// The flags of a stored side.
const (
	sideFailed = 1 << iota
	sideCoarsened
	sideOpen
	sideLed
	sideLoose
	sideVaried
	sideMixed
	sideBetween
)

// sideOf returns a cut's side. It is an open call only if it was counted as one, and so has a deck.
func (g *graph) sideOf(c model.Boundary, ds pools) side {
	if c.Role == model.Flat {
		return side{Facts: c.Facts}
	}
	v := g.flag(new(Value), c.Row)
	s := side{
		node: nodeOf(c.Row), Facts: c.Facts, Span: call.Of(c.Row), window: c.Window.UnixMilli(), sampling: dimensionsOf(c.Row, span.DimSampling),
		error: uint64(math.Round(v.Error * errorUnit)),
	}
	s.exact = exactSide{!g.joined.withoutExact, g.namedNode(c.Row, s.Span.Own)}
	if s.Span.Kind == span.KindConsumer && g.topic(c.Row) == OtherTopics {
		s.Span.Target, s.Span.To, s.Coarsened = call.Topic, OtherTopics, true
	}
	if s.Span.Kind == span.KindConsumer {
		s.topicWhere = g.source(c.Row).where
	}
	if g.joined.withoutUnseen && (c.Role == model.Top || c.Role == model.Inner) {
		s.Serving = 0
	}
	var d *pool
	if c.Open || c.RootPoll {
		d = ds.get(poolOf(c.End))
	}
	if s.Open = c.Open && d != nil; s.Open {
		s.target, s.varied, s.mixed = d.target, len(d.durations) > 1, d.mixed
	}
	if s.Open || c.Role == model.Anchor && s.Span.Kind == span.KindConsumer || c.Role == model.Top && s.Span.Target == call.Request {
		s.operation = c.Row.Op.Name
	}
	if polls := s.Span.Target == call.Handles || d != nil; c.RootPoll && c.Status == span.StatusError { // it is a request if a message turns up under it
		s.idle, s.Span.Target, s.Span.Apart = polls, call.Receives, true
	} else if s.message = c.RootPoll && !polls; c.RootPoll && polls { // so a task under it counts in its place
		s.Span.Target = call.Handles
	}
	if c.Caller != nil {
		s.target = nodeOf(c.Caller)
	}
	if s.Coarsened = s.Coarsened || v.Coarsened; (c.Role == model.Top || c.Role == model.Inner || c.Role == model.Placed || s.Span.Target == call.Receives) && s.Span.Kind.Serves() {
		s.row = rowKey(c.Row, c.Status)
	}
	return s
}

// sampleHash returns a hash of the likeCalls of a caller whose duration is flagged if several services answer those. It is 0 for any other.
func (s *side) sampleHash() (hash uint64) {
	if s.Role > model.Lead || !s.Open || !s.varied || s.mixed {
		return 0
	}
	hash = uint64(s.window)<<8 | uint64(s.unknown)<<1 | uint64(flagsOf(s.Failed))
	for _, text := range [...]string{s.name, string(s.where), s.operation, s.Span.To} {
		hash = xxh3.HashStringSeed(text, hash)
	}
	return hash | 1
}

// source returns the node of a consumer's topic.
func (s *side) source() node { return node{name: s.Span.To, kind: ToTopic, where: s.topicWhere} }

// value returns one span of a side.
func (s *side) value(bucket uint16) Value {
	v := valueOf(s.sampling, 1, s.Failed)
	v.Durations, v.Error, v.Coarsened = hist.Histogram{{Index: bucket, Count: 1}}, float64(s.error)/errorUnit, s.Coarsened
	return v
}

func (n node) append(dst []byte) []byte {
	return append(codec.AppendBytes(codec.AppendBytes(dst, n.name), string(n.where)), byte(n.kind), byte(n.unknown))
}

func readNode(in *codec.Reader) node {
	return node{name: string(in.Bytes()), where: Dimensions(in.Bytes()), kind: span.Kind(in.Byte()), unknown: Marks(in.Byte()) & Unknown}
}

// flagsOf returns a bit for each, from the lowest.
func flagsOf(sets ...bool) (flags byte) {
	for i, set := range sets {
		if set {
			flags |= 1 << i
		}
	}
	return flags
}

func (s *side) append(dst []byte) []byte {
	flags := flagsOf(s.Failed, s.Coarsened, s.Open, s.Led, s.Loose, s.varied, s.mixed, s.Between)
	dst = codec.AppendBytes(binary.AppendVarint(s.node.append(dst), s.window), string(s.sampling))
	dst = s.target.append(binary.AppendUvarint(append(dst, flags), s.error))
	dst = binary.AppendUvarint(append(dst, byte(s.Role), byte(s.Serving), byte(s.Span.Kind), byte(s.Span.Target)), uint64(s.Place))
	dst = binary.AppendUvarint(dst, uint64(s.Under))
	dst = codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(dst, s.Span.To), s.row.Name), string(s.row.Dimensions))
	dst = codec.AppendBytes(append(dst, byte(s.row.Status), byte(s.row.Marks)), s.operation)
	dst = binary.AppendUvarint(append(dst, flagsOf(s.Span.Apart, s.Span.Around, s.Span.Carried, s.Span.Responded, s.Span.Aside, s.idle, s.message)), uint64(s.Longest))
	return s.appendExact(codec.AppendBytes(codec.AppendBytes(dst, s.Span.At), string(s.topicWhere)))
}

// readOldSide reads as much of a side as a list of version 2 has.
func readOldSide(in *codec.Reader) *side {
	s := &side{node: readNode(in), window: in.Varint(), sampling: Dimensions(in.Bytes())}
	flags := in.Byte()
	s.Failed, s.Coarsened, s.Open = flags&sideFailed != 0, flags&sideCoarsened != 0, flags&sideOpen != 0
	s.Between = flags&sideBetween != 0
	s.Led, s.Loose, s.varied, s.mixed = flags&sideLed != 0, flags&sideLoose != 0, flags&sideVaried != 0, flags&sideMixed != 0
	s.error, s.target = in.Uvarint(), readNode(in)
	return s
}

func readSide(in *codec.Reader) *side {
	s := readOldSide(in)
	s.Role, s.Serving, s.Span.Kind, s.Span.Target = model.Role(in.Byte()), call.Serving(in.Byte()), span.Kind(in.Byte()), call.Target(in.Byte())
	s.Place, s.Under, s.Span.Service, s.Span.To = uint32(in.Uvarint()), uint32(in.Uvarint()), s.name, string(in.Bytes())
	s.row = Key{string(in.Bytes()), Dimensions(in.Bytes()), s.Span.Kind, span.Status(in.Byte()), Marks(in.Byte())}
	s.operation, s.Span.Namespace = string(in.Bytes()), s.where.Value(span.DimNamespace)
	s.sampledAs = s.sampleHash()
	if in.Len() > 0 { // since version 4
		flags := in.Byte()
		s.Span.Apart, s.Span.Around, s.Span.Carried, s.Span.Responded = flags&1 != 0, flags&2 != 0, flags&4 != 0, flags&8 != 0
		s.Span.Aside, s.idle, s.message, s.Longest, s.Span.At = flags&16 != 0, flags&32 != 0, flags&64 != 0, uint16(in.Uvarint()), string(in.Bytes())
	}
	if in.Len() > 0 {
		s.topicWhere = Dimensions(in.Bytes())
	}
	s.readExact(in)
	return s
}
