package sums

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/model/stitch"
)

// A step may take in millions of ends, and it takes hundreds of bytes to settle each. So it settles them batch by batch, and
// keeps of each batch only what changed. Like spans change alike, so those changes are counted, and not listed.

// likeEnds is what a correction is filed by, of one of its ends.
type likeEnds struct {
	*side
	party   *Party
	bucket  uint16
	doubted bool
}

func (l likeEnds) end() *end {
	if l.side == nil {
		return nil
	}
	return &end{side: l.side, party: l.party, bucket: l.bucket, check: stitch.Doubted * stitch.Check(flagsOf(l.doubted))}
}

// likeChanges is corrections that are filed alike.
type likeChanges struct {
	correction    // without its ends
	own, by       likeEnds
	came          coming
	before, after bool // whether they hold without the step's new ends, and with them
}

// whole returns one of the corrections.
func (l *likeChanges) whole() correction {
	c := l.correction
	c.span, c.other = l.own.end(), l.by.end()
	return c
}

// changes counts the corrections that a step files, or files a flag for.
type changes map[likeChanges]int

// changeCounter takes the batches of a step.
type changeCounter struct {
	changes changes
	callees map[likeCalls]map[string]bool // see Joins
	sides   map[side]*side                // each batch decodes its own
	filed   []Filed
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
		return settle(slices.DeleteFunc(slices.Clone(ends), func(e *end) bool { return !f.Parties[e.party] }))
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

// settle adds what the new ones among some ends change. The ends are in order.
func (c *changeCounter) settle(old, all []*end) {
	before, after, cause, known := settle(old), settle(all), causes(all), map[*side]*side{}
	for _, f := range c.filed {
		f.leaveOut(before, after, old, all)
	}
	like := func(e *end) likeEnds {
		if e == nil {
			return likeEnds{}
		}
		if known[e.side] == nil {
			if c.sides[*e.side] == nil {
				c.sides[*e.side] = e.side
			}
			known[e.side] = c.sides[*e.side]
		}
		return likeEnds{side: known[e.side], party: e.party}
	}
	count := func(one correction) {
		l := likeChanges{one, like(one.span), like(one.other), cause(one), before[one], after[one]}
		l.own.bucket, l.own.doubted, l.span, l.other = one.span.bucket, one.span.check&stitch.Doubted != 0, nil, nil
		c.changes[l]++
	}
	for one := range before {
		if !after[one] {
			count(one)
		}
	}
	for one := range after {
		mayBeShared := one.what == closed && one.other != nil && one.span.varied
		if mayBeShared {
			if c.callees[one.span.like()] == nil {
				c.callees[one.span.like()] = map[string]bool{}
			}
			c.callees[one.span.like()][one.other.name] = true
		}
		if mayBeShared || !before[one] {
			count(one)
		}
	}
}

// finish returns the step's joins. A correction that stands needs a flag only if several services have answered its pool.
func (c *changeCounter) finish() *Joins {
	j := newJoins(c.changes, c.callees)
	maps.DeleteFunc(j.changes, func(l likeChanges, _ int) bool { return l.before && l.after && !j.shared(l.own.end()) })
	j.file()
	return j
}
