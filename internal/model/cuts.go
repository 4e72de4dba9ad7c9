package model

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/group"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
)

// Doubt says that another Fitter, whose memory is lost, may have had pieces of a trace. Each of its
// spans then gets an anchor, in case a fragment waits. A fragment whose parent may have gone without one flags its service.
func (f *Fitter) Doubt(id span.TraceID) {
	trace := xxh3.Hash(id[:])
	f.memory.Want(trace, doubted(trace))
}

// SetTime gives the region's time, in Unix nanoseconds. Without it the Fitter cannot tell what it has forgotten.
func (f *Fitter) SetTime(now int64) { f.memory.SetTime(now) }

// doubted is the key that stands for every span of a trace.
func doubted(trace uint64) stitch.Key { return stitch.Key(^trace) }

// anchor finds the spans of a piece whose children may be in another: those that a fragment
// waits for, and those that keyed finds. A reserve takes the rest too, as any span may pass on its
// context and send none for the call. wanted is whether any waited for the trace.
// A span without both ids gets no anchor, as nothing can name it.
func (f *Fitter) anchor(trace uint64, wanted bool, spans []span.Skeleton, piece []int32) {
	f.anchors = f.anchors[:0]
	all := wanted && f.memory.Wanted(uint64(doubted(trace)))
	perhaps := f.memory.MayBeWanted(trace)
	perhapsAll := perhaps && f.memory.MayBeWanted(uint64(doubted(trace)))
	for at, i := range piece {
		s, r := &spans[i], &f.records[i]
		f.lineages[i] = f.lineage(spans, i)
		exposed := f.cfg.CrossRegion && f.lineages[i] != shielded
		f.keys[i] = exposed || f.keyed(spans, i)
		spare, seeks := f.cfg.Withhold, at == 0 && f.seeksTwin(spans, i)
		if s.ID != 0 && !f.nameless && (f.keys[i] || wanted || perhaps || spare || seeks) && (!f.linker.Shadowed[i] || f.keys[i] && caller(s)) {
			key := stitch.KeyOf(trace, s.ID)
			waited := wanted && (all || f.memory.Wanted(uint64(key)))
			sought := waited || seeks || perhaps && (perhapsAll || f.memory.MayBeWanted(uint64(key)))
			kept := f.keys[i] || sought
			if !waited && !seeks && f.cfg.Withhold {
				key |= stitch.Withheld
			}
			if !kept {
				key |= stitch.Spare
			}
			// A claim needs no reserve, and serves as well once the call is answered.
			r.Anchored = waited || exposed || f.keys[i] && (s.Kind != span.KindClient || f.unanswered(spans, i))
			if spare && !sought && !r.Anchored && !f.mayBeAskedFor(spans, i) {
				key |= stitch.Yielding
			}
			stamp := stitch.AnchorStamp(s.Kind, s.End)
			if r.Anchored && f.keys[i] && f.unanswered(spans, i) {
				stamp = f.lasting(stamp, spans, i)
				if f.lineages[i] == inCall && s.Kind == span.KindClient { // its fragment's cuts need its duration
					key %= stitch.Withheld
				}
			}
			if kept || spare {
				stamp = f.detailAnchor(stamp, spans, i, waited)
				f.anchors = append(f.anchors, stitch.End{Key: key, Check: f.trace.Check(s.ID), Stamp: stamp, Node: uint32(at)})
			}
		}
		if p := f.linker.Parent[i]; p >= 0 && called(s) && !f.keys[p] {
			f.mark(i, markKeyless)
		}
	}
}

// lasting adds to an anchor's stamp the duration of the nearest client at or above it.
func (f *Fitter) lasting(stamp stitch.Stamp, spans []span.Skeleton, i int32) stitch.Stamp {
	if client := f.clientAt(spans, i); client >= 0 {
		return stamp.Lasting(f.records[client].Bucket)
	}
	return stamp
}

// clientAt returns the nearest client at or above a span in its request, or -1.
func (f *Fitter) clientAt(spans []span.Skeleton, i int32) int32 {
	for n := 0; n < layerReach && i >= 0 && !called(&spans[i]); n, i = n+1, f.linker.Parent[i] {
		if spans[i].Kind == span.KindClient {
			return i
		}
	}
	return -1
}

// keyed reports whether a span gets an anchor though no fragment is known to want it. Any client or producer may
// have called another region, even if a span here has answered it. So may the spans under it that serve nothing, such as its
// attempts.
func (f *Fitter) keyed(spans []span.Skeleton, i int32) bool {
	s, p := &spans[i], f.linker.Parent[i]
	switch {
	case !f.cfg.CrossRegion || called(s) || f.queries(s):
		return false
	case caller(s):
		return true
	}
	return p >= 0 && f.keys[p] && spans[p].Service == s.Service
}

// mayBeAskedFor reports whether a span that looks complete shows a reason for another region to want its key.
// A call whose callee failed may have been tried again there, and a server that no span called may share the id of a client there.
// A root needs a sign of Zipkin for that, or all roots of SDKs that set no span flags would keep theirs.
func (f *Fitter) mayBeAskedFor(spans []span.Skeleton, i int32) bool {
	s, p := &spans[i], f.linker.Parent[i]
	if f.keys[i] {
		return slices.ContainsFunc(f.linker.Children(i), func(c int32) bool { return spans[c].Status == span.StatusError })
	}
	return s.Kind == span.KindServer && mayShare(s) && (p < 0 || !f.keys[p]) && (s.Parent != 0 || s.ID == f.trace.Low || !f.hasScope(s))
}

// queries reports whether a span calls a database. Few of those send spans, so its key is only a spare one.
func (f *Fitter) queries(s *span.Skeleton) bool { return f.layers.span(s).Target == call.Database }

// lineage is what a span and those above it in its piece do.
type lineage uint8

const (
	inCall lineage = 1 << iota
	inRequest
	// What lies above a piece bears on no child of a shielded span. Any other span gets an anchor and
	// never a claim, as the center must follow a chain through it, and a claim does not say which piece it means.
	shielded = inCall | inRequest
)

func (f *Fitter) lineage(spans []span.Skeleton, i int32) (l lineage) {
	switch s, p := &spans[i], f.linker.Parent[i]; {
	case p < 0 && s.Parent == 0, p >= 0 && spans[p].Service != s.Service:
		return shielded
	case p >= 0:
		l = f.lineages[p]
	}
	return l | inCall*lineage(bit(caller(&spans[i]))) | inRequest*lineage(bit(called(&spans[i])))
}

// unanswered reports whether no child took a span's call. Those of a connection's set-up do not.
func (f *Fitter) unanswered(spans []span.Skeleton, i int32) bool {
	return f.records[i].Size == 1 ||
		!slices.ContainsFunc(f.linker.Children(i), func(c int32) bool { return called(&spans[c]) || spans[c].Service != spans[i].Service })
}

func (f *Fitter) mark(i int32, mark uint16) { f.names.Service(f.records[i].Row).Marks |= mark }

func caller(s *span.Skeleton) bool { return s.Kind == span.KindClient || s.Kind == span.KindProducer }
func called(s *span.Skeleton) bool { return s.Kind == span.KindServer || s.Kind == span.KindConsumer }

// unjoined reports whether a service's marks say that a lost shard, or one that forgot, may have left it a fragment.
func unjoined(marks uint16) bool {
	return marks&markUnjoined != 0 || marks&markOrphan != 0 && marks&markKeyless != 0
}

// recalled is a claim on a span, its stitch.ServiceBits, and the end of its piece's top span.
type recalled struct {
	stitch.Claim
	service uint64
	end     int64
}

// recall returns the claims of the trace's fragments on earlier pieces, by the parent's stitch.Word.
// A parent that needs no claim is there too, under the Word that says so.
func (f *Fitter) recall(trace uint64, spans []span.Skeleton) map[uint64]*recalled {
	if f.nameless || !slices.ContainsFunc(f.linker.Children(-1), func(top int32) bool { return spans[top].Parent != 0 }) {
		return nil
	}
	var claims map[uint64]*recalled
	f.memory.Recall(trace, func(word uint64, claim stitch.Claim, end int64) {
		if claims == nil {
			claims = map[uint64]*recalled{}
			for _, top := range f.linker.Children(-1) {
				claims[stitch.Word(spans[top].Parent, false)], claims[stitch.Word(spans[top].Parent, true)] = nil, nil
			}
		}
		if found, wanted := claims[word&^stitch.ServiceBits]; wanted && found == nil {
			claims[word&^stitch.ServiceBits] = &recalled{claim, word & stitch.ServiceBits, end}
		}
	})
	return claims
}

// fosters returns, by span, the anchors that take the trace's fragments if their parents never come. They then still regenerate in one trace.
// That span is the client that called the fragment through a proxy, or else the top of the trace's main piece.
func (f *Fitter) fosters(trace uint64, spans []span.Skeleton, claims map[uint64]*recalled) map[int32][]stitch.End {
	tops := f.linker.Children(-1)
	if len(tops) < 2 || f.nameless {
		return nil
	}
	host := tops[max(slices.IndexFunc(tops, func(top int32) bool { return spans[top].Parent == 0 }), 0)]
	anchors, taken, open := map[int32][]stitch.End{}, map[uint64]bool{}, f.openClients(spans)
	for _, top := range tops {
		parent := spans[top].Parent
		if top == host || parent == 0 || taken[parent] || claims[stitch.Word(parent, false)] != nil {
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
		if ok && f.recurs(trace, &spans[client]) {
			stamp = stamp.Lasting(hist.Fine(spans[client].Duration()))
		}
		taken[parent], anchors[by] = true, append(anchors[by], stitch.End{Key: stitch.KeyOf(trace, parent).Fallback(), Check: f.trace.Check(parent) | stitch.Fallbacks, Stamp: stamp})
	}
	return anchors
}

func (f *Fitter) head(trace uint64, s *span.Skeleton, i int32, claims map[uint64]*recalled) tree.Head {
	h := tree.Head{Window: f.windows[i], Fragment: s.Parent != 0}
	h.Step, h.Fraction = group.StepOf(s.End-h.Window*int64(f.cfg.Window), f.cfg.Window)
	if !h.Fragment {
		return h
	}
	h.Stamp, h.Local = stitch.FragmentStamp(s.Kind, s.Start, s.End), s.Flags&span.LocalParent != 0
	if h.Twinned = f.cfg.CrossRegion && s.Kind == span.KindServer && s.ID != 0 && !f.nameless; h.Twinned {
		h.Twin, h.TwinCheck = stitch.KeyOf(trace, s.ID), f.trace.Check(s.ID)
	}
	parent := cmp.Or(claims[stitch.Word(s.Parent, false)], claims[stitch.Word(s.Parent, true)])
	if h.Stamp = f.detailFragment(h.Stamp, s, parent); parent != nil && s.End > parent.end {
		h.Fraction |= group.AfterTop
	}
	if claim := claims[stitch.Word(s.Parent, false)]; claim != nil && !f.needsKey(s, claim) {
		h.Claimed, h.Claim = true, claim.Claim
		if h.Claim.Foreign = claim.service != s.Service&stitch.ServiceBits; called(s) {
			f.mark(i, markKeyless)
		}
		if f.cfg.Withhold { // the parent then has a key in its reserve
			h.Key, h.Check = stitch.KeyOf(trace, s.Parent), f.trace.Check(s.Parent)
		}
		return h
	}
	h.Key, h.Check = stitch.KeyOf(trace, s.Parent), f.trace.Check(s.Parent)
	f.memory.Want(trace, h.Key)
	if !f.memory.Wanted(uint64(doubted(trace))) && !f.memory.Forgot(s.End) {
		return h
	}
	if h.Check |= stitch.Doubted; called(s) {
		f.mark(i, markOrphan)
	} else {
		f.mark(i, markUnjoined)
	}
	return h
}

// needsKey reports whether a fragment may be a request that only follows its parent. Only the parent's anchor tells, and a reserve has one for each span.
func (f *Fitter) needsKey(s *span.Skeleton, parent *recalled) bool {
	return f.cfg.Withhold && called(s) && s.Start >= parent.end && parent.service == s.Service&stitch.ServiceBits
}

// remember keeps a piece's span ids, for children that come late.
func (f *Fitter) remember(trace uint64, spans []span.Skeleton, head *tree.Head, piece []int32) {
	top := piece[0]
	f.words = reuse.Resize(f.words, len(piece))
	f.places[top] = 0
	for _, i := range piece {
		f.words[f.places[i]] = stitch.Word(spans[i].ID, f.takesNoClaim(spans, i)) | spans[i].Service&stitch.ServiceBits
		f.place(f.linker.Children(i), f.places[i]+1)
	}
	f.memory.Remember(trace, stitch.Claim{Window: f.windows[top], Entry: f.entry(top).claimed,
		Shape: uint32(f.hashes[top].exact), Sketch: uint32(f.hashes[top].sketch % (1 << stitch.SketchBits)),
		Bucket: f.records[top].Bucket, Step: stitch.ClaimedStep(head.Step), Name: stitch.OfFragment * uint32(bit(head.Fragment)), Linked: head.Fragment || len(head.Anchors) > 0}, spans[top].End, f.words)
}

// takesNoClaim reports whether a span's late children find it by its key. Only its anchor lets a join withdraw a receive span for its message.
func (f *Fitter) takesNoClaim(spans []span.Skeleton, i int32) bool {
	return f.records[i].Anchored || f.linker.Shadowed != nil && f.linker.Shadowed[i] ||
		spans[i].Kind == span.KindConsumer && f.cfg.Withhold && f.batch.Row(spans[i].Row).Value(span.DimMessaging) == "receive"
}

// place gives siblings their places from next on, in the order of stitch.Claim.Node. It may reorder them.
func (f *Fitter) place(siblings []int32, next int32) {
	const few = 8
	if len(siblings) > few {
		slices.SortFunc(siblings, func(a, b int32) int {
			return cmp.Or(cmp.Compare(f.hashes[a].sketch, f.hashes[b].sketch), cmp.Compare(f.hashes[a].exact, f.hashes[b].exact))
		})
		for _, c := range siblings {
			f.places[c], next = next, next+int32(f.records[c].Size)
		}
		return
	}
	// Comparing each with each has no branch that the hashes decide.
	for n, c := range siblings {
		own, size, at := f.hashes[c], int32(f.records[c].Size), next
		for _, d := range siblings[:n] {
			_, before := bits.Sub64(own.exact, f.hashes[d].exact, 0)
			_, before = bits.Sub64(own.sketch, f.hashes[d].sketch, before)
			f.places[d] += size & -int32(before)
			at += int32(f.records[d].Size) & (int32(before) - 1)
		}
		f.places[c] = at
	}
}
