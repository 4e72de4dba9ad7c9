package regen

import (
	"math"
	"tracefold/internal/model/legacy/attrs"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// assembly is the trace at hand. Until placeInWindows, each span's times are from its parent's start.
type assembly struct {
	trace    Trace
	seed     uint64
	facts    []fact // by span
	joints   []joint
	attached []attachment
	twins    []twins
	shifts   []shifts // by span
	drifts   []int64  // by span: how far its clock seems ahead of the top's
	ends     []int64  // by span; see retimeFragments
	attrs    []span.Attr
	pairing  pairing
	targets  []attrs.Target // of a model of version 2
}

// fact is what a span's placing and attributes depend on.
type fact struct {
	op       *opView
	from, to int64 // its window
	parent   int32
	size     int32 // of its subtree within its piece
	// Its block, or its flat cell and input, and its place among the spans of that.
	assigned *assigned
	flat     *flatCell
	input    uint32
	place    uint64
	measured bool // it is the top of a fragment, and the two pieces' own ends have put it under its parent
}

// assemble makes the trace under a top piece, without attributes. It is valid until the next call.
func (e *engine) assemble(top piece) *Trace {
	e.trace.Spans, e.facts, e.joints = e.trace.Spans[:0], e.facts[:0], e.joints[:0]
	e.seed, e.attached = top.seed(), e.attached[:0]
	if top.number >= flatPiece {
		e.trace.Fragment = top.source.flatForest().assign(e, top)
	} else {
		e.trace.Fragment = e.addPiece(joint{child: top}, -1)
	}
	for k := 0; k < len(e.joints); k++ {
		// A cycle leads back to the top. In a damaged model, a piece could come again in other ways.
		if j := e.joints[k]; j.child != top && len(e.facts) < maxTraceSpans {
			parent := j.base
			e.joints[k].top = int32(len(e.facts))
			e.addPiece(j, parent+int32(min(j.node, uint32(e.facts[parent].size-1))))
		}
	}
	if e.trace.Fragment {
		e.trace.Spans[0].Parent, e.trace.Spans[0].Fragment = stitch.Mix(e.seed-1)|1, !e.trace.Spans[0].CountedOnly
		e.trace.Spans[0].Coarsened = e.trace.Spans[0].Coarsened || e.unsure(top)
	}
	e.trace.ID = e.idOf(top)
	e.attachAll()
	e.retimeFragments(top)
	e.noteOnTime(top)
	e.findTwins()
	e.placeInWindows(e.target(top))
	for _, j := range e.joints {
		if s := &e.trace.Spans[j.top]; j.fostered && j.top > 0 { // it has its time from the span, but is not its child
			s.Parent, s.Flags, s.Fragment, e.facts[j.top].parent = e.lostParent(top, j.key), 0, true, -1
		}
	}
	return &e.trace
}

// idOf returns the id of the trace at hand, once that has its first span.
func (e *engine) idOf(top piece) span.TraceID {
	return traceID(top, top.source.Model.Start(e.facts[0].from/top.source.length))
}

// try is assemble, for a caller that goes on after ErrTooLarge.
func (e *engine) try(top piece) (_ *Trace, err error) {
	defer catch(&err)
	return e.assemble(top), nil
}

const maxTraceSpans = 1 << 25

func (p piece) seed() uint64 { return stitch.Mix(p.source.seed ^ uint64(p.number)) }

// addPiece appends the spans of a joint's child under a parent, and queues its own joints. It reports whether it is a fragment.
func (e *engine) addPiece(j joint, parent int32) bool {
	e.step()
	p := j.child
	d, top := e.block(p)
	g, spans := d.group, d.spans[top:top+d.spans[top].size]
	base, seed := int32(len(e.facts)), p.seed()
	if parent >= 0 {
		a := attachment{top: base, parent: parent, base: j.base, lag: j.lag, mistimed: j.mistimed}
		a.ended, _ = e.ended(p)
		if j.key != 0 && !j.fostered { // a claim may get another piece than the real one
			a.afterTop, a.measured = e.between(j.parent, p)
			if near, timed := e.ended(j.parent); !a.measured && timed && j.topEnd != 0 {
				end, exact := e.exactEnd(p) // the parent's own place is a guess, so this only decides the side of its top's end
				after := end - j.topEnd.Near(near.from)
				a.late, a.early = exact && after > stitch.TopStep, exact && after < -stitch.TopStep
			}
		}
		e.attached = append(e.attached, a)
	}
	for i := range spans {
		s := &spans[i]
		if i > 0 {
			for parent = base + int32(i) - 1; parent+e.facts[parent].size <= base+int32(i); {
				parent = e.facts[parent].parent
			}
		}
		e.addSpan(p.source, fact{op: g.ops[s.path], from: g.windows[s.path], parent: parent, size: s.size, assigned: d, place: uint64(top) + uint64(i)},
			span.Span{ID: seed + uint64(i), Start: s.offset, End: s.duration, Status: g.Paths[s.path].Status})
	}
	next := len(e.joints)
	for e.joints = e.children(e.joints, p, g); next < len(e.joints); next++ {
		e.joints[next].base, e.joints[next].group = base, g
	}
	return g.Fragment
}

// end returns the end of a window. The last one ends early, where time does.
func (s *source) end(window int64) int64 {
	return min(window*s.length, math.MaxInt64-s.length) + s.length
}

// addSpan appends a span. f.from is its window's number, s.ID a seed, s.Start its offset and s.End its duration.
func (e *engine) addSpan(src *source, f fact, s span.Span) {
	if len(e.facts) == e.maxSpans && e.maxSpans > 0 {
		check(ErrTooLarge)
	}
	f.from, f.to = f.from*src.length, src.end(f.from)
	s.ID, s.Op, s.Row = stitch.Mix(s.ID)|1, f.op.Op, f.op.row
	if f.parent >= 0 {
		p := &e.trace.Spans[f.parent]
		s.Parent, s.Flags = p.ID, span.LocalParent
		if p.Op.ServiceHash != s.Op.ServiceHash || p.Region != src.Region {
			s.Flags = span.RemoteParent
		}
	}
	s.End += s.Start
	e.trace.Spans, e.facts = append(e.trace.Spans, Span{Span: s, Region: src.Region, Coarsened: f.op.coarsened || f.flat != nil, CountedOnly: f.flat != nil && f.flat.Counted}), append(e.facts, f)
}
