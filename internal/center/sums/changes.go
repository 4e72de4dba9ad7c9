package sums

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
)

// A step may take in millions of ends, and it takes hundreds of bytes to settle each. So it settles them batch by batch, and
// keeps of each batch only what changed. Like spans change alike, so those changes are counted, and not listed.

// likeEnds is what many ends have in common. Changes name it by its place in a list, whose first stands for no end.
type likeEnds struct {
	*side
	party *Party
}

// likeChanges is corrections that are filed alike. It has no pointers, so the collector need not look at it.
type likeChanges struct {
	came          coming
	own, by       uint32 // the likeEnds of their span, and of their other
	bucket        uint16 // of their span
	doubted       bool   // likewise
	label         call.Label
	what          change
	failed        bool
	before, after bool // whether they hold without the step's new ends, and with them
}

// whole returns one of the corrections, with its ends in some memory.
func (l *likeChanges) whole(like []likeEnds, room *[2]end) correction {
	room[0] = end{side: like[l.own].side, party: like[l.own].party, bucket: l.bucket, check: stitch.Doubted * stitch.Check(flagsOf(l.doubted))}
	c := correction{what: l.what, span: &room[0], failed: l.failed, label: l.label}
	if l.by != 0 {
		room[1], c.other = end{side: like[l.by].side, party: like[l.by].party}, &room[1]
	}
	return c
}

// changes counts the corrections that a step files, or files a flag for. Like ones may be listed several times.
type changes []countedChanges

type countedChanges struct {
	likeChanges
	n int
}

// merged returns the list with each likeChanges once.
func (cs changes) merged() changes {
	places, all := map[likeChanges]int{}, cs[:0]
	for _, c := range cs {
		if at, ok := places[c.likeChanges]; ok {
			all[at].n += c.n
		} else {
			places[c.likeChanges], all = len(all), append(all, c)
		}
	}
	return all
}

// changeCounter takes one core's share of each batch of a step.
type changeCounter struct {
	changes changes
	mergeAt int // the length of changes at which they are next merged
	like    []likeEnds
	callees map[likeCalls]map[string]bool // see Joins
	filed   []Filed
	batches int
	numbers map[sideOfParty]uint32 // in like, as each batch decodes its own sides

	// Of the ends at hand.
	known         map[likeEnds]uint32 // places in like
	before, after settling
	causes        causes
	old           []*end
}

type sideOfParty struct {
	side
	party *Party
}

func newChangeCounter(filed []Filed, mergeAt int) *changeCounter {
	return &changeCounter{
		mergeAt: mergeAt, like: []likeEnds{{}}, callees: map[likeCalls]map[string]bool{}, filed: filed, numbers: map[sideOfParty]uint32{},
	}
}

// Filed says that the sums of some windows already have all that the ends of some models change among themselves.
// That is so when calls are joined again from the start, beside a block that has outlasted the ledger.
type Filed struct {
	Parties map[*Party]bool
	Covers  func(window time.Time) bool // no two of a step's cover the same one
}

// leaveOut takes what is filed already out of the difference between the corrections that hold before and after a step's new ends.
func (f Filed) leaveOut(before, after map[correction]bool, old, all []*end) {
	among := func(ends []*end) map[correction]bool {
		return new(settling).settle(slices.DeleteFunc(slices.Clone(ends), func(e *end) bool { return !f.Parties[e.party] }))
	}
	cancel := func(these, others, side, otherSide map[correction]bool) {
		for one := range these {
			switch {
			case others[one] || !f.Covers(time.UnixMilli(one.span.window)):
			case side[one]:
				delete(side, one)
			default:
				otherSide[one] = true
			}
		}
	}
	filedBefore, filedAfter := among(old), among(all)
	cancel(filedAfter, filedBefore, after, before)
	cancel(filedBefore, filedAfter, before, after)
}

// add adds what the new ones among some families change. The ends are in order.
func (c *changeCounter) add(families [][]*end) {
	c.batches, c.known = c.batches+1, map[likeEnds]uint32{}
	for _, few := range families {
		c.old = slices.DeleteFunc(append(c.old[:0], few...), (*end).isNew)
		if c.settle(c.old, few); len(c.changes) >= c.mergeAt {
			c.changes = c.changes.merged()
			c.mergeAt = max(c.mergeAt, 2*len(c.changes))
		}
	}
	c.known, c.before, c.after, c.causes, c.old = nil, settling{}, settling{}, causes{}, nil // which would keep the ends in memory
}

// number returns the place of an end's likeEnds.
func (c *changeCounter) number(e *end) uint32 {
	if e == nil {
		return 0
	}
	n := c.known[likeEnds{e.side, e.party}]
	if n != 0 {
		return n
	}
	if n = uint32(len(c.like)); c.batches > 1 { // most steps have one, and to look a side up costs more than the rest of this
		n = cmp.Or(c.numbers[sideOfParty{*e.side, e.party}], n)
		c.numbers[sideOfParty{*e.side, e.party}] = n
	}
	if int(n) == len(c.like) {
		c.like = append(c.like, likeEnds{e.side, e.party})
	}
	c.known[likeEnds{e.side, e.party}] = n
	return n
}

func (c *changeCounter) settle(old, all []*end) {
	before, after := c.before.settle(old), c.after.settle(all)
	c.causes.find(all)
	for _, f := range c.filed {
		f.leaveOut(before, after, old, all)
	}
	count := func(one correction, before, after bool) {
		e := one.span
		l := likeChanges{c.causes.of(one), c.number(e), c.number(one.other), e.bucket, e.check&stitch.Doubted != 0, one.label, one.what, one.failed, before, after}
		c.changes = append(reuse.Reserve(c.changes, 1), countedChanges{l, 1})
	}
	for one := range before {
		if !after[one] {
			count(one, true, false)
		}
	}
	for one := range after {
		mayBeShared := one.what == closed && one.other != nil && one.span.varied
		if mayBeShared {
			callees := c.callees[one.span.like()]
			if callees == nil {
				callees = map[string]bool{}
				c.callees[one.span.like()] = callees
			}
			callees[one.other.name] = true
		}
		if held := before[one]; mayBeShared || !held {
			count(one, held, true)
		}
	}
}

// take adds what another counter has found. Neither may be added to afterwards.
func (c *changeCounter) take(other *changeCounter) {
	first, more := uint32(len(c.like)-1), other.changes
	for i := range more {
		more[i].own, more[i].by = more[i].own+first, more[i].by+first*min(more[i].by, 1)
	}
	c.changes, c.like = append(c.changes, more...), append(c.like, other.like[1:]...)
	for calls, callees := range other.callees {
		if c.callees[calls] == nil {
			c.callees[calls] = callees
		} else {
			maps.Copy(c.callees[calls], callees)
		}
	}
}

// finish returns the step's joins. A correction that stands needs a flag only if several services have answered its pool.
func (c *changeCounter) finish(least int) *Joins {
	j := newJoins(c.changes, c.like, c.callees, least)
	j.changes = slices.DeleteFunc(j.changes, func(l countedChanges) bool { return l.before && l.after && !j.shared(c.like[l.own].side) })
	j.file()
	return j
}
