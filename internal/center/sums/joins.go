package sums

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// A model counts each of its pieces as if it were a whole tree. A step of a region's joins works out what the
// pieces around its new ends amount to together, with those ends and without them, and files the difference.
// So the sums depend only on which ends have come, and not on their order.

// Joins is what one step changes in a region's sums.
type Joins struct {
	changes changes
	like    []likeEnds // that they name
	least   int        // the fewest that are worth a core of their own
	calls   calls
	spans   map[spanRow]*accumulator
	callees map[likeCalls]map[string]bool // of the open calls that the step has seen answered
	orphans map[int64]Orphans
	answers answers
	exact   exactCalls
	lacking map[int64]bool // the windows without exact counts that it would have changed
}

// spanRow is a row of one of the spanTables.
type spanRow struct {
	service string
	window  int64 // in Unix milliseconds
	table   Table
	Key
}

// likeCalls is about the open calls of one pool.
type likeCalls struct {
	caller          node
	operation, peer string
	window          int64
	failed          bool
}

func (s *side) like() likeCalls {
	return likeCalls{s.node, s.operation, s.Span.To, s.window, s.Failed}
}

// Join takes a step, in about so much memory. The parties are in order of region and start. It leaves out what is filed already.
func Join(parties []*Party, filed []Filed, memoryBytes int64) (*Joins, error) {
	const keyBytes = 2 << 10 // for its few ends, while they are settled
	keys := int(max(memoryBytes/keyBytes, 1))
	least, counters := min(keys, 1<<14), make([]*changeCounter, background.Cores())
	for i := range counters {
		counters[i] = newChangeCounter(filed, 4*keys/len(counters))
	}
	err := gather(parties, keys, func(ends []*end) {
		sortEnds(ends)
		onCores(families(ends, min(keys, fewEnds)), len(ends)/least, func(core int, share [][]*end) { counters[core].add(share) })
	})
	if err != nil {
		return nil, err
	}
	all, changed := counters[0], 0
	for _, c := range counters[1:] {
		changed += len(c.changes)
	}
	all.changes = slices.Grow(all.changes, changed)
	for i := 1; i < len(counters); i++ {
		all.take(counters[i])
		counters[i] = nil
	}
	return all.finish(least), nil
}

// onCores divides a list evenly among up to so many cores, and at least one. Joined calls are as old as a step is slow.
func onCores[T any](list []T, most int, fn func(core int, share []T)) {
	n := min(most, background.Cores())
	if n <= 1 {
		fn(0, list)
		return
	}
	_ = background.Each(n, func(_, i int) error { fn(i, list[i*len(list)/n:(i+1)*len(list)/n]); return nil })
}

func newJoins(of changes, like []likeEnds, callees map[likeCalls]map[string]bool, least int) *Joins {
	return &Joins{of, like, least, calls{}, map[spanRow]*accumulator{}, callees, map[int64]Orphans{}, answers{}, exactCalls{}, map[int64]bool{}}
}

// file adds up what the new ends change.
func (j *Joins) file() {
	parts := make([]*Joins, background.Cores())
	onCores(j.changes, len(j.changes)/j.least, func(core int, share []countedChanges) {
		if parts[core] = j; core > 0 {
			parts[core] = newJoins(nil, j.like, j.callees, j.least)
		}
		parts[core].addAll(share)
	})
	for _, part := range parts[1:] {
		if part != nil {
			j.take(part)
		}
	}
}

// take adds the sums of another part of the step, which it uses up.
func (j *Joins) take(part *Joins) {
	j.calls.take(part.calls)
	for what, cs := range part.exact {
		if j.exact[what] == nil {
			j.exact[what] = calls{}
		}
		j.exact[what].take(cs)
	}
	for row, sum := range part.spans {
		if j.spans[row] == nil {
			j.spans[row] = sum
		} else {
			j.spans[row].take(sum)
		}
	}
	for window, o := range part.orphans {
		j.orphans[window] = j.orphans[window].Plus(o)
	}
	for from, to := range part.answers {
		maps.Copy(to, j.answers[from])
		j.answers[from] = to
	}
	maps.Copy(j.lacking, part.lacking)
}

func (j *Joins) addAll(changes changes) {
	room := new([2]end)
	for i := range changes {
		like := &changes[i]
		c := like.whole(j.like, room)
		for range like.n {
			switch e := c.span; {
			case !like.after:
				j.add(c, Withdrawn)
			case !like.before:
				j.add(c, 0)
			case e.party.Keep(time.UnixMilli(e.window)): // its step knew of no other callee
				j.calls.add(edge{e.window, e.node, c.other.node, e.sampling, CallerSide}, e.doubt())
			}
		}
	}
}

// add files a correction, or if undo is Withdrawn, takes it back.
func (j *Joins) add(c correction, undo Marks) {
	e := c.span
	if !e.party.Keep(time.UnixMilli(e.window)) {
		return
	}
	if c.what == orphan || c.what == misplaced || c.what == exposed {
		j.addOrphan(c, undo)
		return
	}
	if j.addExact(c, undo); c.what == relabelled || c.what == labelUnsure {
		return
	}
	v, less := e.value(e.bucket), undo^Withdrawn
	hasTopic := e.Span.Kind == span.KindConsumer && e.Span.To != "" && (e.Span.Target == call.Topic || e.Span.Target == call.Receives)
	if hasTopic && (c.what == called && !e.Span.Around || c.what == nested) {
		j.calls.add(edge{e.window, e.source(), e.node, e.sampling, less}, &v)
	}
	switch c.what {
	case adopted:
		j.calls.add(edge{e.window, unseen, e.node, e.sampling, ofTopic(hasTopic) | less}, &v)
	case called:
		caller := c.other
		j.addCall(e, caller.node, e.sampling.With(CallerRegion, caller.party.Region), c.failed, caller.Coarsened, undo)
	case led:
		if c.failed && !e.Failed {
			j.addCall(e, e.target, e.sampling, false, false, less)
			j.addCall(e, e.target, e.sampling, true, c.other.Coarsened, undo)
		}
	case polled:
		j.addPoll(c, undo)
	case brought:
		j.addBrought(e, undo)
	case doubled:
		j.calls.addOpen(edge{e.window, e.node, e.target, e.sampling, less}, v, false, false)
		j.calls.addOpen(edge{e.window, e.node, e.target.doubted(MayCountTwice), e.sampling, undo}, v, false, false)
	case timed:
		j.calls.add(edge{e.window, e.node, c.other.node, e.sampling, CallerSide | undo}, &v)
	case unsure:
		j.addSpan(e, false, 0, e.doubt())
	case mayClose:
		j.calls.addOpen(edge{e.window, e.node, e.target, e.sampling, 0}, *e.doubt(), true, false)
	case calledByFlat:
		j.addRow(spanRow{e.name, e.window, GaveUp, Key{Name: model.GaveUpCallers}}, e.doubt())
	case unplaced:
		j.addUnplaced(e, c.other, undo)
	case nested:
		j.addSpan(e, false, less, &v)
		j.addSpan(e, true, undo, &v)
	case closed:
		if c.other != nil && c.other.Span.Kind.Serves() && undo == 0 {
			j.answers.add(wayOf(e.node, &e.Span, e.operation), c.other.node)
		}
		moves := c.other == nil || e.target != c.other.node
		dealt := c.other != nil && j.assigned(e, c.other)
		if e.target.name != "" {
			j.calls.addOpen(edge{e.window, e.node, e.target, e.sampling, less}, v, moves, dealt)
		}
		if v.Coarsened = v.Coarsened || dealt; moves && c.other != nil {
			j.calls.add(edge{e.window, e.node, c.other.node, e.sampling, CallerSide | undo}, &v)
		}
	}
}

// addCall adds the call of a callee's span. failed and coarsened are the caller's.
func (j *Joins) addCall(e *end, from node, more Dimensions, failed, coarsened bool, marks Marks) {
	v := e.value(e.bucket)
	if v.Coarsened = v.Coarsened || coarsened; failed {
		v.Errors = 1
	}
	j.calls.add(edge{e.window, from, e.node, more, failure(failed, e.Failed) | ofTopic(e.Span.OfTopic()) | marks}, &v)
}

// assigned reports whether the duration that an open call was assigned may be that of a call to another service than its callee.
func (j *Joins) assigned(open, callee *end) bool {
	meant := open.target.kind != ToService || open.target.name == "" || open.target.name == callee.name
	return open.mixed || open.varied && !meant || j.shared(open.side)
}

// shared reports whether the step has seen several services answer the calls of an open call's pool, and their durations differ.
func (j *Joins) shared(open *side) bool {
	return open.varied && len(j.callees[open.like()]) > 1
}

func (j *Joins) addSpan(e *end, isNested bool, marks Marks, v *Value) {
	for i, k := range spanKeys(e.row, e.sampling, isNested) {
		k.Marks |= marks
		j.addRow(spanRow{e.name, e.window, spanTables[i], k}, v)
	}
}

func (j *Joins) addRow(row spanRow, v *Value) {
	if j.spans[row] == nil {
		j.spans[row] = new(accumulator)
	}
	j.spans[row].add(v)
}

// Empty reports whether no sum changes.
func (j *Joins) Empty() bool { return len(j.calls)+len(j.spans)+len(j.exact)+len(j.lacking) == 0 }

// Finish returns a sums file of the changes and of an earlier such file, if that has Data. It also returns their windows in order.
func (j *Joins) Finish(start time.Time, earlier File) (File, []time.Time, error) {
	w, scratch, windows := newWriter(start), new(scratch), map[int64]time.Time{}
	note := func(window time.Time) bool { windows[window.UnixMilli()] = window.UTC(); return true }
	rows := j.exact.appendRows(j.calls.appendRows(nil, scratch), scratch) // each answer has a call
	for _, r := range rows {
		note(r.window)
		w.addCall(r)
	}
	for _, window := range slices.Sorted(maps.Keys(j.lacking)) {
		note(time.UnixMilli(window))
		w.addLacking(time.UnixMilli(window))
	}
	for _, r := range slices.SortedFunc(maps.Keys(j.spans), func(a, b spanRow) int { return cmp.Or(cmp.Compare(a.window, b.window), compareKeys(a.Key, b.Key)) }) {
		note(time.UnixMilli(r.window))
		w.add(r.table, r.service, time.UnixMilli(r.window), r.blanked(), j.spans[r].sum(scratch))
	}
	j.answers.each(func(from way, to node) {
		w.add(Deployments, from.caller.name, rows[0].window, from.key(to, scratch), &Value{Count: 1})
	})
	if earlier.Data != nil {
		s, err := earlier.Source(note)
		if err == nil {
			err = w.copy(s)
		}
		if err != nil {
			return File{}, nil, err
		}
	}
	return w.finish(), slices.SortedFunc(maps.Values(windows), time.Time.Compare), nil
}
