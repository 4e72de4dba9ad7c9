package model

import (
	"slices"

	"tracefold/internal/model/call"
	"tracefold/internal/model/group"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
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
	h.Stamp, h.Local = f.fragmentStamp(s), s.Flags&span.LocalParent != 0
	if h.Twinned = f.cfg.CrossRegion && s.Kind == span.KindServer && s.ID != 0 && !f.nameless && mayShare(s); h.Twinned {
		h.Twin, h.TwinCheck = stitch.KeyOf(f.trace.Hash, s.ID), f.trace.AskingCheck(s.ID)
	}
	return h
}

// findAnchors sets the keys by which a piece's spans can be found as parents, unless the Config keeps none, and the anchors that
// go into the model without being asked for. Both are valid until the next call.
func (f *Fitter) findAnchors(spans []span.Skeleton, head *tree.Head, piece []int32, fosters map[int32][]stitch.End) {
	f.anchors = f.anchors[:0]
	if top := &spans[piece[0]]; top.ID != 0 && !f.nameless && f.seeksTwin(spans, piece[0]) {
		f.ship(top, 0, stitch.AnchorStamp(top.Kind, top.End))
	}
	if f.cfg.CrossRegion {
		f.findKeys(spans, piece)
		head.Keys = &f.keys
	}
	for at := 0; len(fosters)+len(f.splitParents) > 0 && at < len(piece); at++ {
		if s := &spans[piece[at]]; f.splitParents[s.ID] {
			f.ship(s, at, stitch.AnchorStamp(s.Kind, s.End))
		}
		for _, a := range fosters[piece[at]] {
			a.Node = uint32(at)
			f.anchors = append(f.anchors, a)
		}
	}
	head.Anchors = f.anchors
}

// ship puts the anchor of the span at a place into the model. The center asks with that of a top span, for any span that shares its id.
func (f *Fitter) ship(s *span.Skeleton, at int, stamp stitch.Stamp) {
	check := f.trace.Check(s.ID)
	if at == 0 {
		check = f.trace.AskingCheck(s.ID)
	}
	f.anchors = append(f.anchors, stitch.End{Key: stitch.KeyOf(f.trace.Hash, s.ID), Check: check, Node: uint32(at), Stamp: stamp})
}

// findKeys sets f.keys. A span without both ids gets no key, as nothing can name it. If several spans share an id, only those that
// could be a parent get one.
func (f *Fitter) findKeys(spans []span.Skeleton, piece []int32) {
	f.keys.Reset(f.trace, len(piece), spans[piece[0]].End)
	for at, i := range piece {
		s, role := &spans[i], f.roleOf(spans, i)
		f.roles[i], f.keys.Spans[at] = role, stitch.SpanKey{}
		exposed := role&shielded != shielded
		linked := exposed || role&calling != 0
		if s.ID == 0 || f.nameless || f.linker.Shadowed != nil && f.linker.Shadowed[i] && (!linked || !caller(s)) {
			continue
		}
		open := linked && f.unanswered(spans, i)
		stamp := f.anchorStamp(spans, i, open)
		switch {
		case at == 0 && len(f.anchors) > 0: // it seeks a twin
			f.anchors[0].Stamp = stamp
		case open && role&shielded == inCall && s.Kind == span.KindClient: // a join of its fragment needs its duration
			if f.ship(s, at, stamp); at > 0 {
				continue
			}
		}
		key := f.trace.SpanKey(s.ID, stamp, role&calling != 0)
		key.MayShare = s.Kind == span.KindServer && mayShare(s)
		switch {
		case exposed || linked && (open || s.Kind != span.KindClient) || f.mayBeAskedFor(spans, i):
			key.Outlasts = stitch.Thinnest
		case at == 0 && f.isSharingRoot(s):
			key.Outlasts = stitch.NoAnswered
		case role&inMessage != 0:
			key.Outlasts = stitch.NoSpares
		}
		f.keys.Spans[at] = key
	}
}

// spanRole is what a span and those above it in its piece do.
type spanRole uint8

const (
	inCall spanRole = 1 << iota
	inRequest
	// A span is calling if it is known to call another service. Any client or producer may have called another
	// region, even if a span here has answered it. So may the spans under it that serve nothing, such as its attempts.
	calling
	inQuery   // its nearest client is a database's
	inMessage // it is a consumer, or under one and in no call. A late consumer under it may be the same message

	// What lies above a piece bears on no child of a shielded span. Through any other, the center must be able to follow a chain of joins.
	shielded = inCall | inRequest
)

// roleOf returns that of a span whose parent has its own.
func (f *Fitter) roleOf(spans []span.Skeleton, i int32) (role spanRole) {
	s := &spans[i]
	switch p := f.linker.Parent[i]; {
	case p < 0 && s.Parent == 0, p >= 0 && spans[p].Service != s.Service:
		role = shielded
	case p >= 0:
		role = f.roles[p]
	}
	switch {
	case s.Kind == span.KindConsumer:
		return role&shielded | inRequest | inMessage
	case called(s):
		return role&shielded | inRequest
	case !caller(s):
		return role
	case !f.queries(s): // few databases send spans
		return role&shielded | inCall | calling
	}
	return role&shielded | inCall | inQuery
}

// queries reports whether a span calls a database.
func (f *Fitter) queries(s *span.Skeleton) bool { return f.layers.gist(s).target == call.Database }

// mayBeAskedFor reports whether a span that looks complete shows a reason for another region to want its key.
// A call whose callee failed may have been tried again there, and a server that no call of its piece reached may share the id of a client there.
func (f *Fitter) mayBeAskedFor(spans []span.Skeleton, i int32) bool {
	s, p := &spans[i], f.linker.Parent[i]
	if f.roles[i]&calling != 0 {
		return slices.ContainsFunc(f.linker.Children(i), func(c int32) bool { return spans[c].Status == span.StatusError })
	}
	return s.Kind == span.KindServer && mayShare(s) && p >= 0 && f.roles[p]&(calling|shielded) == shielded
}

// unanswered reports whether no child took a span's call. Those of a connection's set-up do not.
func (f *Fitter) unanswered(spans []span.Skeleton, i int32) bool {
	return f.records[i].Size == 1 ||
		!slices.ContainsFunc(f.linker.Children(i), func(c int32) bool { return called(&spans[c]) || spans[c].Service != spans[i].Service })
}

// awaitsCallee reports whether a span of the last piece that findKeys saw makes a call whose callee may be in another piece.
func (f *Fitter) awaitsCallee(spans []span.Skeleton, i int32) bool {
	return f.cfg.CrossRegion && f.roles[i]&calling != 0 && spans[i].ID != 0 && !f.nameless && (spans[i].Kind != span.KindClient || f.unanswered(spans, i))
}

func caller(s *span.Skeleton) bool { return s.Kind.Calls() }
func called(s *span.Skeleton) bool { return s.Kind.Serves() }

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

// fosters returns, by span, the anchors that take the trace's fragments if their parents never come. They then still regenerate in one trace.
// That span is the client that called the fragment through a proxy, or else the top of the trace's main piece.
func (f *Fitter) fosters(spans []span.Skeleton) map[int32][]stitch.End {
	tops := f.linker.Children(-1)
	if len(tops) < 2 || f.nameless {
		return nil
	}
	host := tops[max(slices.IndexFunc(tops, func(top int32) bool { return spans[top].Parent == 0 }), 0)]
	anchors, taken, open := map[int32][]stitch.End{}, map[uint64]bool{}, f.openClients(spans)
	for _, top := range tops {
		parent := spans[top].Parent
		if top == host || parent == 0 || taken[parent] {
			continue
		}
		by, own := host, f.layers.span(&spans[top])
		client, ok := f.callerAmong(open[firstLabel(own.Service)], spans, top)
		if ok {
			by = client
		} else if own.Kind == span.KindServer && f.layers.span(&spans[host]).MayName(own) {
			continue // or the center would take the host for that client
		}
		stamp := stitch.AnchorStamp(spans[by].Kind, spans[by].End)
		if ok && f.recurs(f.trace.Hash, &spans[client]) {
			stamp = stamp.Lasting(hist.Fine(spans[client].Duration()))
		}
		taken[parent], anchors[by] = true, append(anchors[by], stitch.End{Key: stitch.KeyOf(f.trace.Hash, parent).Fallback(), Check: f.trace.Check(parent) | stitch.Fallbacks, Stamp: stamp})
	}
	return anchors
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
