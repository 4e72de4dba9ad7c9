package model

import (
	"slices"

	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
)

// A Fitter remembers nothing of a trace once it has added it. Any span may have children in another piece, so each gets a key, and each
// fragment names its parent by that key. Whether the parent came earlier, later or to another region makes no difference.

// head returns what the log says of the piece under a top span, apart from its keys and anchors.
func (f *Fitter) head(s *span.Skeleton, i int32) tree.Head {
	h := tree.Head{Window: f.windows[i], Fragment: s.Parent != 0}
	h.Step, h.Fraction = group.StepOf(s.End-h.Window*int64(f.cfg.Window), f.cfg.Window)
	if h.Fragment && s.Kind == span.KindServer { // its stamp says as much
		h.Fraction = 0
	}
	if !h.Fragment {
		return h
	}
	h.Key, h.Check = stitch.KeyOf(f.trace.Hash, s.Parent), f.trace.AskingCheck(s.Parent)
	h.Stamp, h.Local = stitch.FragmentStamp(s.Kind, s.Start, s.End), s.Flags&span.LocalParent != 0
	if h.Twinned = f.cfg.CrossRegion && s.Kind == span.KindServer && s.ID != 0 && mayShare(s); h.Twinned {
		h.Twin, h.TwinCheck = stitch.KeyOf(f.trace.Hash, s.ID), f.trace.AskingCheck(s.ID)
	}
	return h
}

// findKeys returns the keys by which a piece's spans can be found as parents. They are valid until the next call, and nil
// if the Config keeps none. A span without an id gets no key. If several spans share an id, only those that could be a
// parent get one.
func (f *Fitter) findKeys(spans []span.Skeleton, piece []int32) *stitch.Keys {
	if !f.cfg.CrossRegion {
		return nil
	}
	f.keys.Reset(f.trace, len(piece), spans[piece[0]].End)
	for at, i := range piece {
		s := &spans[i]
		f.calling[i] = f.calls(spans, i)
		if s.ID == 0 || f.linker.Shadowed != nil && f.linker.Shadowed[i] && (!f.calling[i] || !f.hasTwin(spans, i)) {
			f.keys.Spans[at] = stitch.SpanKey{}
			continue
		}
		kind := s.Kind
		if s.Database { // its children share its clock, so a coarse stamp will do
			kind = span.KindInternal
		}
		f.keys.Spans[at] = f.trace.SpanKey(s.ID, stitch.AnchorStamp(kind, s.End), f.calling[i])
		f.keys.Spans[at].MayShare = s.Kind == span.KindServer && mayShare(s)
	}
	return &f.keys
}

// calls reports whether a span is known to call another service. Any client or producer may have called another
// region, even if a span here has answered it. So may the spans under it that serve nothing, such as its attempts.
func (f *Fitter) calls(spans []span.Skeleton, i int32) bool {
	s, p := &spans[i], f.linker.Parent[i]
	return !s.Kind.Serves() && !s.Database && (s.Kind.Calls() || p >= 0 && f.calling[p] && spans[p].Service == s.Service)
}

// awaitsCallee reports whether a span of the last piece that findKeys saw makes a call whose callee may be in another piece.
// The spans of a connection's set-up do not answer a client.
func (f *Fitter) awaitsCallee(spans []span.Skeleton, i int32) bool {
	answers := func(c int32) bool { return spans[c].Kind.Serves() || spans[c].Service != spans[i].Service }
	return f.cfg.CrossRegion && f.calling[i] && spans[i].ID != 0 && (spans[i].Kind != span.KindClient || !slices.ContainsFunc(f.linker.Children(i), answers))
}

// flattenKeys deals with the keys of a piece that is counted flat. The services whose calls are still open are flagged. The other spans
// keep their keys, so that the center can tell the fragments whose parents were counted flat.
func (f *Fitter) flattenKeys(spans []span.Skeleton, head *tree.Head, piece []int32) {
	log := &f.logs[f.trace.Hash%uint64(len(f.logs))]
	if head.Fragment && !head.Local {
		log.AddUnplaced(stitch.Unplaced{Service: f.names.Service(f.records[piece[0]].Row).Hash, Window: head.Window, Key: head.Key, Check: head.Check})
	}
	f.mark(piece[0], markCalleeKeys*uint16(bit(seeksClient(spans[piece[0]].Kind, head.Anchors))))
	if head.Keys == nil {
		return
	}
	head.Keys.Flatten(func(at int) (uint64, bool) {
		open := f.awaitsCallee(spans, piece[at])
		if open {
			f.mark(piece[at], markCallerKeys)
		}
		return spans[piece[at]].Service, !open
	}, log.AddFlatKeys)
}

func (f *Fitter) mark(i int32, mark uint16) { f.names.Service(f.records[i].Row).Marks |= mark }

// ownAnchors returns the anchors that go into the model with a piece, without being asked for. They are valid until the next call.
func (f *Fitter) ownAnchors(spans []span.Skeleton, piece []int32, main bool) []stitch.End {
	f.anchors = f.anchors[:0]
	add := func(key stitch.Key, check stitch.Check, at int) {
		s := &spans[piece[at]]
		f.anchors = append(f.anchors, stitch.End{Key: key, Check: check, Node: uint32(at), Stamp: stitch.AnchorStamp(s.Kind, s.End)})
	}
	if tops := f.linker.Children(-1); main && len(tops) > 1 { // if the other fragments' parents never come, they still regenerate in one trace
		for _, top := range tops {
			if parent := spans[top].Parent; top != piece[0] && parent != 0 {
				add(stitch.KeyOf(f.trace.Hash, parent).Fallback(), f.trace.Check(parent)|stitch.Fallbacks, 0)
			}
		}
		stitch.SortByKey(f.anchors)
		f.anchors = slices.Compact(f.anchors)
	}
	if id := spans[piece[0]].ID; id != 0 && f.seeksTwin(spans, piece[0]) {
		add(stitch.KeyOf(f.trace.Hash, id), f.trace.AskingCheck(id), 0)
	}
	for at := 0; f.splitParents != nil && at < len(piece); at++ {
		if id := spans[piece[at]].ID; f.splitParents[id] {
			add(stitch.KeyOf(f.trace.Hash, id), f.trace.Check(id), at)
		}
	}
	return f.anchors
}

// mainTop returns the top span of the trace's main piece.
func (f *Fitter) mainTop(spans []span.Skeleton) int32 {
	tops := f.linker.Children(-1)
	return tops[max(slices.IndexFunc(tops, func(top int32) bool { return spans[top].Parent == 0 }), 0)]
}

// findSplitParents notes the ids of the spans that have children in another part of a trace which is too large to be linked at once.
// Only a Config that keeps no keys needs that.
func (f *Fitter) findSplitParents(spans []span.Skeleton) {
	if f.splitParents = nil; f.cfg.CrossRegion || len(spans) <= maxTrace {
		return
	}
	f.splitParents = map[uint64]bool{}
	for part := range slices.Chunk(spans, maxTrace) {
		own := make(map[uint64]bool, len(part))
		for i := range part {
			own[part[i].ID] = true
		}
		for i := range part {
			if parent := part[i].Parent; parent != 0 && !own[parent] {
				f.splitParents[parent] = true
			}
		}
	}
}
