package sums

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// A model counts each of its pieces as if it were a whole tree. A step of a region's joins works out what the
// pieces around its new ends amount to together, with those ends and without them, and files the difference.
// So the sums depend only on which ends have come, and not on their order.

// Joins is what one step changes in a region's sums.
type Joins struct {
	calls     calls
	spans     map[spanRow]*pile
	answerers answerers
}

// spanRow is a row of one of the spanTables.
type spanRow struct {
	service string
	window  int64 // in Unix milliseconds
	table   Table
	Key
}

// Join takes a step. The parties are in order of region and start.
func Join(parties []*Party) (*Joins, error) {
	ends, err := gather(parties)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(ends, compareEnds)
	before, after := settle(slices.DeleteFunc(slices.Clone(ends), func(e *end) bool { return e.isNew })), settle(ends)
	j := &Joins{calls{}, map[spanRow]*pile{}, answerers{}}
	for c := range before {
		if !after[c] {
			j.add(c, Withdrawn)
		}
	}
	for c := range after {
		if !before[c] {
			j.add(c, 0)
		}
	}
	return j, nil
}

// correction is one way in which a span of the region counts otherwise than its piece said.
type correction struct {
	what        change
	span, other *end
}

type change uint8

const (
	called change = iota // by other, in another service
	nested               // it is no request of its own
	closed               // it is no open call. If other is set, that answered it from another service.
)

// groupID is a model.Cut's Group in its model.
type groupID struct {
	party *Party
	group uint64
}

func (e *end) id() groupID { return groupID{e.party, e.group} }

// fragment is the ends of a piece that lacks its parent.
type fragment struct {
	top, twin, open *end
	inner           []*end
	parent          *end
}

// settling applies package call to the pieces that some ends join.
type settling struct {
	callers     map[stitch.Key][]*end
	fragments   map[groupID]*fragment
	corrections map[correction]bool
	closed      map[openCall]bool
	passed      map[*fragment]bool // a span under it has taken its call
}

type openCall struct {
	groupID
	place uint32
}

// settle returns the corrections that some ends, which are in order, make.
func settle(ends []*end) map[correction]bool {
	s := &settling{map[stitch.Key][]*end{}, map[groupID]*fragment{}, map[correction]bool{}, map[openCall]bool{}, map[*fragment]bool{}}
	var all []*fragment
	for _, e := range ends {
		if e.Role <= model.OpenAbove {
			s.callers[e.key] = append(s.callers[e.key], e)
			continue
		}
		f := s.fragments[e.id()]
		if f == nil {
			f = new(fragment)
			s.fragments[e.id()], all = f, append(all, f)
		}
		switch e.Role {
		case model.Top:
			f.top = e
		case model.Twin:
			f.twin = e
		case model.OpenTop:
			f.open = e
		default:
			f.inner = append(f.inner, e)
		}
	}
	for _, f := range all {
		if f.top != nil && f.top.party.own() {
			f.parent = s.parent(f)
		}
		s.answer(f.twin, false)
	}
	for _, f := range all {
		s.answer(f.top, false)
	}
	for _, f := range all {
		if f.parent != nil {
			s.place(f)
		}
	}
	return s.corrections
}

// holds reports whether an anchor may be the parent of a fragment's Top or Twin that has its key.
func holds(anchor, e *end) bool {
	reaches := anchor.party.own() && e.party.near(anchor.party) || e.party.own() && anchor.party.near(e.party)
	itself := anchor.party == e.party && anchor.group>>32 == e.group>>32
	return anchor.Role == model.Anchor && reaches && !itself && (e.Role != model.Twin || anchor.Span.Kind == span.KindClient)
}

// parent returns the anchor that a fragment goes under, as regeneration has it.
func (s *settling) parent(f *fragment) (best *end) {
	for _, e := range []*end{f.twin, f.top} {
		if e == nil {
			continue
		}
		rank := func(a *end) int { return call.Rank(a.Span.Kind, e.Span.Kind, call.Crosses(&a.Span, &e.Span)) }
		for _, a := range s.callers[e.key] {
			if holds(a, e) && (best == nil || rank(a) < rank(best)) {
				best = a
			}
		}
		if best != nil {
			return best
		}
	}
	return f.top.parent
}

// answer closes the open calls that a fragment's Top or Twin answers. If several anchors have its key, they are
// a client and the server that shares its id, so the client is answered whichever is the parent.
func (s *settling) answer(e *end, taken bool) {
	if e == nil {
		return
	}
	taken = taken || e.Takes
	for _, a := range s.callers[e.key] {
		if !a.party.own() || !holds(a, e) {
			continue
		}
		by := answerer(a, e)
		if a.Open && call.Answers(&a.Span, &e.Span, taken) {
			s.close(a, by)
		}
		if !taken && !call.Takes(&a.Span, &e.Span) {
			continue
		}
		for _, above := range s.callers[e.key] {
			if above.Role == model.OpenAbove && above.id() == a.id() {
				s.close(above, by)
			}
		}
		if f := s.fragments[a.id()]; a.Takes && f != nil && !s.passed[f] {
			s.passed[f] = true
			s.answer(f.top, true)
		}
	}
}

// answerer returns a child if its parent's span is the caller's side of it, and else nil.
func answerer(parent, child *end) *end {
	if parent.Span.Kind.Calls() && call.Crosses(&parent.Span, &child.Span) {
		return child
	}
	return nil
}

// close withdraws an open call once, however many spans answer it.
func (s *settling) close(open, by *end) {
	if id := (openCall{open.id(), open.Place}); !s.closed[id] {
		s.closed[id], s.corrections[correction{closed, open, by}] = true, true
	}
}

// place corrects what a fragment's parent changes in it.
func (s *settling) place(f *fragment) {
	parent, top := &f.parent.Span, &f.top.Span
	if call.Crosses(parent, top) {
		s.corrections[correction{called, f.top, f.parent}] = true
	}
	if f.parent == f.top.parent && f.parent.Open && call.Answers(parent, top, f.top.Takes) { // by a claim, which answer does not see
		s.close(f.parent, answerer(f.parent, f.top))
	}
	if f.open != nil && call.PartOf(parent, top) {
		s.close(f.open, nil)
	}
	entered := s.entered(f)
	for _, e := range append(f.inner, f.top) {
		if entered.Nests(e.Span.Kind) {
			s.corrections[correction{nested, e, nil}] = true
		}
	}
}

// entered returns the call.Serving that a fragment's top has entered.
func (s *settling) entered(f *fragment) (entered call.Serving) {
	const most = 64 // pieces, as they may form a cycle
	for n := 0; n < most && f != nil && f.parent != nil; n++ {
		above := f.parent.Serving.Enter(&f.parent.Span, &f.top.Span)
		if entered |= above; above&call.Exposed == 0 {
			break
		}
		f = s.fragments[f.parent.id()]
	}
	return entered
}

// add files a correction, or if undo is Withdrawn, takes it back.
func (j *Joins) add(c correction, undo Marks) {
	e := c.span
	if !e.party.Keep(time.UnixMilli(e.window)) {
		return
	}
	v, less := e.value(e.bucket), undo^Withdrawn
	if topic := e.Span.To; c.what != closed && e.Span.Kind == span.KindConsumer && e.Span.Target == call.Topic {
		j.calls.add(edge{e.window, node{name: topic, kind: ToTopic}, e.node, e.sampling, less}, &v)
	}
	switch c.what {
	case called:
		caller, v := c.other, v
		if v.Coarsened = v.Coarsened || caller.Coarsened; caller.failed {
			v.Errors = 1
		}
		if caller.Span.Target == call.Peer {
			j.answerers.add(caller.node, e.node, caller.Span.To, undo)
		}
		j.calls.add(edge{e.window, caller.node, e.node, e.sampling.With(CallerRegion, caller.party.Region), failure(caller.failed, e.failed) | undo}, &v)
	case nested:
		j.addSpan(e, false, less, &v)
		j.addSpan(e, true, undo, &v)
	case closed:
		moves := c.other == nil || e.target != c.other.node
		if e.target.name != "" {
			j.calls.addOpen(edge{e.window, e.node, e.target, e.sampling, less}, v, moves)
		}
		if moves && c.other != nil {
			j.calls.add(edge{e.window, e.node, c.other.node, e.sampling, CallerSide | undo}, &v)
		}
	}
}

func (j *Joins) addSpan(e *end, isNested bool, marks Marks, v *Value) {
	for i, k := range spanKeys(e.row, e.sampling, isNested) {
		k.Marks |= marks
		row := spanRow{e.name, e.window, spanTables[i], k}
		if j.spans[row] == nil {
			j.spans[row] = new(pile)
		}
		j.spans[row].add(v)
	}
}

// Empty reports whether nothing changes.
func (j *Joins) Empty() bool { return len(j.calls)+len(j.spans) == 0 }

// Finish returns a sums file of the changes and of an earlier such file, if that has Data. It also returns their windows in order.
func (j *Joins) Finish(start time.Time, earlier File) (File, []time.Time, error) {
	w, scratch, windows := newWriter(start), new(scratch), map[int64]time.Time{}
	note := func(window time.Time) bool { windows[window.UnixMilli()] = window.UTC(); return true }
	for _, r := range j.calls.rows(scratch) {
		note(r.window)
		w.addCall(r)
	}
	for _, r := range slices.SortedFunc(maps.Keys(j.spans), func(a, b spanRow) int { return cmp.Or(cmp.Compare(a.window, b.window), compareKeys(a.Key, b.Key)) }) {
		note(time.UnixMilli(r.window))
		w.add(r.table, r.service, time.UnixMilli(r.window), r.Key, j.spans[r].sum(scratch))
	}
	j.answerers.each(scratch, func(caller string, k Key, v *Value) { w.add(Answerers, caller, start, k, v) })
	if earlier.Data != nil {
		x, err := earlier.index()
		if err == nil {
			err = w.copy(earlier, x, note)
		}
		if err != nil {
			return File{}, nil, err
		}
	}
	return w.finish(), slices.SortedFunc(maps.Values(windows), time.Time.Compare), nil
}
