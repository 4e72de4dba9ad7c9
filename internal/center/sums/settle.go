package sums

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// correction is one way in which a span of the region counts otherwise than its piece said.
type correction struct {
	what        change
	span, other *end
	failed      bool       // other's call did, which the span's piece does not say
	label       call.Label // its new one
}

type change uint8

const (
	called       change = iota // by other, in another service
	adopted                    // what is above it was found, so it is no call from CallerNotSeen
	led                        // its piece has its call, but from an internal span under other
	nested                     // it is no request of its own
	closed                     // it is no open call. If other is set, that answered it from another service.
	timed                      // other answered it, though it is part of another call
	polled                     // it only received the message that other sent, or without that, its target
	brought                    // it was taken for a poll that failed, but has a message
	doubled                    // it stays an open call, and may also count from CallerNotSeen
	unsure                     // it may be nested in a span that was counted flat, or that a claim did not find
	mayClose                   // it is an open call that may be part of one that was counted flat, or that a fragment whose claim fits several spans may answer
	calledByFlat               // it is the top of a fragment whose parent was counted flat, in another service
	unplaced                   // it is the top of an unplaced fragment. If other is set, that is its parent, in another service
	orphan                     // it is the top of a fragment that has no parent
	exposed                    // it may be nested in a span that a fragment above it lacks, or answer that span's call
	misplaced                  // it shares its id with a span of another piece, without which spans were linked wrongly
	relabelled                 // it has another label in the exact counts; see relabel.go
	labelUnsure                // that label may be wrong
	loose                      // it is a request or a call that may be nested in a span which no join has found
)

// groupID is a model.Boundary's Group in its model.
type groupID struct {
	party *Party
	group uint64
}

func (e *end) id() groupID { return groupID{e.party, e.group} }

func (e *end) samePiece(other *end) bool {
	return e.party == other.party && e.group>>32 == other.group>>32
}

type making = call.Making[*end]

// fragment is the ends of a piece that lacks its parent.
type fragment struct {
	top, twin    *end
	inner, below []*end
	exposed      []*end
	parent       *end
	named        *end              // the top or the twin, whichever has the parent's key
	makings      map[uint32]making // by model.Facts.Under, once they are worked out
}

// settling applies package call to the pieces that some ends join.
type settling struct {
	callers     map[stitch.Key][]*end
	strays      map[stitch.Key][]*end
	fragments   map[groupID]*fragment
	corrections map[correction]bool
	closed      map[openCall]correction
	crowds      map[stitch.Key]*crowd

	// Memory that each call of settle uses again.
	all      []*fragment
	answered map[openCall]bool
	room     reuse.Slab[fragment]
	lists    reuse.Slab[*end]
}

type openCall struct {
	groupID
	place uint32
}

// settle returns the corrections that some ends, which are in order, make. They are valid until its next call.
func (s *settling) settle(ends []*end) map[correction]bool {
	s.callers, s.strays, s.fragments, s.crowds = emptied(s.callers), emptied(s.strays), emptied(s.fragments), emptied(s.crowds)
	s.corrections, s.closed, s.answered = emptied(s.corrections), emptied(s.closed), emptied(s.answered)
	s.room.Reset()
	s.lists.Reset()
	all := s.all[:0]
	defer func() { s.all = all }()
	var servers []*end
	for _, e := range ends {
		if e.Role == model.Twin || e.Role == model.Root || e.Role == model.Placed {
			servers = append(servers, e)
		}
		switch e.Role {
		case model.Anchor, model.Lead, model.Placed, model.Doubtful, model.Foster, model.Wrapper, model.Flat:
			s.callers[e.key] = s.with(s.callers[e.key], e)
			continue
		case model.Stray:
			s.strays[e.key] = append(s.strays[e.key], e)
			continue
		case model.Seeker, model.Unplaced:
			continue
		}
		f := s.fragments[e.id()]
		if f == nil {
			f = &s.room.Zeroed(1)[0]
			s.fragments[e.id()], all = f, append(all, f)
		}
		switch e.Role {
		case model.Top:
			f.top = e
		case model.Twin:
			f.twin = e
		case model.Root:
			f.top = e
		case model.Exposed:
			f.exposed = s.with(f.exposed, e)
		case model.Below:
			f.below = s.with(f.below, e)
		default:
			f.inner = s.with(f.inner, e)
		}
	}
	for _, f := range all {
		slices.SortStableFunc(f.below, func(a, b *end) int { return cmp.Compare(a.Under, b.Under) })
		s.findParent(f)
	}
	doubtful := s.foster(all)
	for _, f := range all {
		if f.parent != nil {
			s.place(f)
		} else if f.top != nil && f.top.Role == model.Top {
			s.correct(correction{what: orphan, span: f.top})
			s.nest(f)
			s.countLooseCalls(f)
			s.flagUnderFlat(f)
		}
	}
	s.countUnplaced(ends)
	s.pairTwins(servers)
	s.pairMessages(all)
	for _, a := range doubtful {
		if lead := s.making(a).Lead; lead != nil && lead.Open && lead.target.name != "" {
			id := openCall{lead.id(), lead.Place}
			s.closed[id] = cmp.Or(s.closed[id], correction{what: doubled, span: lead})
		}
	}
	s.doubtRivals(all)
	for _, c := range s.closed {
		s.correct(c)
	}
	return s.corrections
}

// with is append. Most lists have one or two ends.
func (s *settling) with(list []*end, e *end) []*end {
	if list == nil {
		list = s.lists.Take(2)[:0]
	}
	return append(list, e)
}

// holds reports whether an anchor may be the parent of a span that has its key.
func holds(anchor, e *end) bool {
	reaches := (anchor.party.own() || e.Span.MayBePart()) && e.party.near(anchor.party) || e.party.own() && anchor.party.near(e.party)
	ownID := e.Role == model.Twin || e.Role == model.Root
	return anchor.Role == model.Anchor && anchor.check.Agrees(e.check) && reaches && !anchor.samePiece(e) && (!ownID || anchor.Span.Kind == span.KindClient)
}

// findParent finds the anchor that a fragment goes under, as regeneration has it.
func (s *settling) findParent(f *fragment) {
	for _, e := range []*end{f.twin, f.top} {
		if e == nil || f.parent != nil {
			continue
		}
		rank := func(a *end) int { return call.Rank(a.Span.Kind, e.Span.Kind, call.Crosses(&a.Span, &e.Span)) }
		f.named, f.parent = e, e.parent
		for _, a := range s.nearCallers(e) {
			if holds(a, e) && (f.parent == nil || cmp.Or(cmp.Compare(rank(a), rank(f.parent)), cmp.Compare(e.since(a).Abs(), e.since(f.parent).Abs())) < 0) {
				f.parent = a
			}
		}
	}
}

// foster gives each server that has no parent the client which its shard proposed, unless a key shows that another span answered that.
// It returns the clients that only may be such.
func (s *settling) foster(all []*fragment) (doubtful []*end) {
	answered := s.answered
	for _, f := range all {
		if f.parent != nil && f.named.Span.Kind.Serves() && f.parent.Span.MayName(&f.named.Span) {
			answered[openCall{f.parent.id(), f.parent.Place}] = true
		}
	}
	for _, f := range all {
		if f.parent != nil || f.top == nil || f.top.Span.Kind != span.KindServer {
			continue
		}
		if own, foreign := s.flatParent(f.top); own || foreign {
			continue
		}
		for _, a := range s.callersFor(f.top, toFoster) {
			switch {
			case a.party != f.top.party || !a.check.Agrees(f.top.check) || !a.Span.MayName(&f.top.Span) || answered[openCall{a.id(), a.Place}]:
			case a.Role == model.Foster:
				f.parent = a
			case a.Role == model.Doubtful:
				doubtful = append(doubtful, a)
			}
		}
	}
	return doubtful
}

// making returns the call that an anchor leads or is part of.
func (s *settling) making(anchor *end) making {
	if f := s.fragments[anchor.id()]; anchor.Loose && f != nil && f.top != nil {
		if m, ok := s.makings(f)[anchor.Under]; ok {
			m.Between = !anchor.Span.Kind.Calls()
			return m
		}
	}
	lead := cmp.Or(anchor.lead, anchor)
	if anchor.Led {
		for _, e := range inPiece(s.callers[anchor.key], anchor) {
			if e.Role == model.Lead && e.id() == anchor.id() {
				lead = e
			}
		}
	}
	m := making{}.With(lead, &lead.Span, anchor.Failed)
	if m.Between = !anchor.Span.Kind.Calls(); !m.Between {
		m.Nearest, m.Stores = anchor, anchor.Span.Stores()
	}
	return m
}

// makings returns the calls that a fragment's spans are in, given those above it.
func (s *settling) makings(f *fragment) map[uint32]making {
	if f.makings == nil {
		f.makings = map[uint32]making{} // pieces may form a cycle
		var above making
		if f.parent != nil {
			if m := s.making(f.parent); m.Has(&f.top.Span) && !f.inCallback() {
				above = f.carrying(m)
			}
		}
		f.makings = f.follow(above)
	}
	return f.makings
}

// carrying returns the call that a fragment's top is part of. If the top is a query's transport, it has the finding that no shard could make.
func (f *fragment) carrying(m making) making {
	if top := &f.top.Span; m.Span.Target == call.Database && top.Kind == span.KindClient && !top.Stores() {
		query := *m.Span
		query.Carried, m.Span = query.CarriedBy(top, f.takesMost(m.Lead)), &query
	}
	return m
}

// follow returns a fragment's makings, if its top is part of a call.
func (f *fragment) follow(above making) map[uint32]making {
	makings := map[uint32]making{0: above}
	for _, e := range f.below {
		// An earlier release stored no Place for a request, which it took for no part of any call.
		if e.Span.Kind.Calls() && !call.Crosses(&f.top.Span, &e.Span) && e.Place >= e.Under {
			makings[e.Place+1] = e.under(makings).With(e, &e.Span, e.Failed)
		}
	}
	return makings
}

// under returns the making of a Below's parent.
func (e *end) under(makings map[uint32]making) making {
	m := makings[e.Under]
	m.Between = m.Between || e.Between
	return m
}

// answer closes a call if a child answers it. If the child's piece has counted the caller's side, it is not counted again.
func (s *settling) answer(m making, child *end, counted bool) {
	open := m.Lead
	if m.AnswersNearest(&child.Span, child.Failed) {
		if open = m.Nearest; !open.Open && !counted && open.Span.Kind.Calls() && open.bucket != 0 {
			s.closed[openCall{open.id(), uint32(open.key>>16) + open.Place}] = correction{what: timed, span: open, other: child}
		}
	} else if !m.AnsweredBy(&child.Span, child.Failed) {
		return
	}
	if outer := s.wrapper(m.Lead); outer != nil && !m.Span.Apart && child.Span.Kind == span.KindServer && outer.Span.Names(&child.Span) {
		s.close(outer, nil)
	}
	if counted || !call.Counts(m.Span, &child.Span) {
		child = nil
	}
	s.close(open, child)
}

// awaitsItsServer reports whether a server is the first to answer an anchor that leads a call which its piece did not leave open.
// That is a stream with a call to the same peer under it, which its piece took for the stream's transport.
func (e *end) awaitsItsServer(lead, child *end) bool {
	leads := lead == e || lead != nil && lead.Role == model.Below && lead.samePiece(e) && lead.Span == e.Span && lead.Place+1 == e.Under
	return leads && !lead.Open && e.target.name == "" && e.bucket != 0 && e.Span.Target == call.Request &&
		child.Span.Kind == span.KindServer && call.Counts(&e.Span, &child.Span)
}

// wrapper returns the lead of the call under which another's is made, if that is known.
func (s *settling) wrapper(lead *end) *end {
	if f := s.fragments[lead.id()]; lead.Role == model.Below && f != nil && f.top != nil {
		if m := lead.under(s.makings(f)); m.Span != nil || f.parent == nil || f.retries() {
			return m.Lead
		}
		return s.making(f.parent).Lead
	}
	for _, e := range inPiece(s.callers[lead.key], lead) {
		if e.Role == model.Wrapper && e.samePiece(lead) {
			return e
		}
	}
	return nil
}

// close withdraws an open call once, however many spans answer it. The first of another service gets its caller's side.
func (s *settling) close(open, by *end) {
	if id := (openCall{open.id(), open.Place}); open.Open && s.closed[id].other == nil {
		s.closed[id] = correction{what: closed, span: cmp.Or(s.closed[id].span, open), other: by}
	}
}

func (s *settling) correct(c correction) {
	if c.span.party.own() {
		s.corrections[c] = true
	}
}

// place corrects what a fragment's parent changes in it, and what it changes above the cut.
func (s *settling) place(f *fragment) {
	m := s.making(f.parent)
	if !f.aside(m) && !f.retries() {
		s.answer(m, f.named, false)
	}
	if a := f.parent; a.awaitsItsServer(m.Lead, f.named) {
		s.closed[openCall{a.id(), uint32(a.key>>16) + a.Place}] = correction{what: timed, span: a, other: f.named}
	}
	for _, a := range s.callersFor(f.named, toAnswer) { // a client is answered though the parent is the server that shares its id
		if a != f.parent && holds(a, f.named) {
			s.answer(s.making(a), f.named, false)
		}
	}
	if f.top == nil {
		return
	}
	if m.Span != nil && !call.Crosses(m.Span, &f.top.Span) && m.Span.Wraps(&f.top.Span, m.Lead.Failed == f.top.Failed) && f.mayCarry(m.Lead) ||
		m.Between && drives(f.top, m) {
		s.close(m.Lead, nil)
	}
	if call.Counts(&f.parent.Span, &f.top.Span) {
		s.correct(correction{what: called, span: f.top, other: m.Caller(f.parent), failed: m.Failed})
		if s.lacksLead(f) {
			s.correct(correction{what: exposed, span: f.top})
		}
	}
	if len(f.below) > 0 {
		s.placeBelow(f)
	}
	s.nest(f)
	s.relabel(f)
}

// maxChain is the most pieces that are climbed, as they may form a cycle.
const maxChain = 64

// lacksLead reports whether a fragment's parent may be part of a call that is above a fragment with no parent.
func (s *settling) lacksLead(f *fragment) bool {
	for n := 0; n < maxChain && f != nil && f.parent != nil && f.parent.Loose; n++ {
		f = s.fragments[f.parent.id()]
	}
	return f != nil && f.parent == nil
}

// nest corrects the requests of a fragment that are nested in one above it, or may be, and those whose callers are now known.
func (s *settling) nest(f *fragment) {
	entered, highest := s.entered(f)
	for _, e := range append(f.inner, f.top) {
		// The ends that an earlier release stored have no Serving, and its sums have no call from CallerNotSeen.
		if e.Serving.Orphans(&e.Span) && (highest == nil || entered&^call.Exposed != 0) {
			s.correct(correction{what: adopted, span: e})
		}
		switch {
		case e.Span.Apart, call.Serving(0).Nests(&e.Span): // its piece has judged it
		case entered.Nests(&e.Span):
			s.correct(correction{what: nested, span: e})
		case highest == nil || !e.Span.Kind.Serves():
		default:
			s.doubtNesting(f, e, highest)
		}
	}
}

// placeBelow corrects the spans of a fragment that are part of a call above it, or answer that.
func (s *settling) placeBelow(f *fragment) {
	joined, alone := s.makings(f), f.follow(making{})
	for _, e := range f.below {
		m, before := e.under(joined), e.under(alone)
		if s.answer(m, e, before.Span != nil); m.Has(&e.Span) {
			s.close(e, nil)
		} else if drives(e, m) {
			s.close(m.Lead, nil)
		} else if m.Nearest != before.Nearest && call.Counts(&f.top.Span, &e.Span) {
			s.correct(correction{what: led, span: e, other: m.Nearest, failed: m.Failed})
		}
	}
}

// entered returns the call.Serving that a fragment's top has entered. If more may be above a fragment that has no parent, it returns that one's top.
func (s *settling) entered(f *fragment) (entered call.Serving, highest *end) {
	for n := 0; n < maxChain && f != nil && f.top != nil && f.parent != nil; n++ {
		if f.apart() {
			return entered, nil
		}
		above := f.parent.Serving.Enter(&f.parent.Span, &f.top.Span)
		if entered |= above; above&call.Exposed == 0 {
			return entered, nil
		}
		f = s.fragments[f.parent.id()]
	}
	if f == nil || f.top == nil || f.top.Role != model.Top {
		return entered, nil
	}
	return entered, f.top
}
