package sums

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// A key mostly has one caller. But a program that seeds its random numbers gives all its runs the same ids, and one key then has
// thousands of callers and as many children. To take each child to each caller would stop the joins. So the callers of such a key
// are sorted into kinds that a join treats alike, and most children meet only a few of each kind.

// mostCallers is how many a key may have before they are a crowd.
const mostCallers = 64

// crowd is the callers of one key, by kind.
type crowd struct {
	byTime [][]*end // of each kind, in the order of their stamps
	few    []*end   // the first two and the last of each kind, in order. Two, as one may be in the child's own piece
	met    map[meeting]int
}

// kindOfEnd is what decides how ends with one key are joined, but for their times and pieces.
type kindOfEnd struct {
	party        *Party
	node, target node
	check        stitch.Check
	role         model.Role
	kind         span.Kind
	does         call.Target
	open, failed bool
	flatService  uint32
}

func (e *end) kindOf() kindOfEnd {
	k := kindOfEnd{party: e.party, node: e.node, target: e.target, check: e.check, role: e.Role, kind: e.Span.Kind, does: e.Span.Target, open: e.Open, failed: e.Failed}
	if e.Role == model.Flat {
		k.flatService = e.Place
	}
	return k
}

// meeting is the children of one kind that have asked for a key's callers, for one purpose.
type meeting struct {
	kindOfEnd
	span call.Span
	purpose
}

type purpose uint8

const (
	toAnswer purpose = iota
	toFoster
	toPair
)

// crowdOf returns the callers of a key as a crowd, or nil if they are few.
func (s *settling) crowdOf(key stitch.Key, callers []*end) *crowd {
	if len(callers) <= mostCallers {
		return nil
	}
	if s.crowds[key] != nil {
		return s.crowds[key]
	}
	type inWindow struct {
		kindOfEnd
		window int64
	}
	c, places := &crowd{met: map[meeting]int{}}, map[inWindow]int{}
	for _, e := range callers {
		kind := inWindow{e.kindOf(), e.window}
		if _, known := places[kind]; !known {
			places[kind], c.byTime = len(c.byTime), append(c.byTime, nil)
		}
		c.byTime[places[kind]] = append(c.byTime[places[kind]], e)
	}
	for _, like := range c.byTime {
		c.few = append(c.few, like[0], like[min(1, len(like)-1)], like[len(like)-1])
		first := like[0]
		slices.SortStableFunc(like, func(a, b *end) int { return cmp.Compare(a.after(first), b.after(first)) })
	}
	slices.SortStableFunc(c.few, compareEnds)
	c.few, s.crowds[key] = slices.Compact(c.few), c
	return c
}

// after is since for two callers of one window.
func (e *end) after(other *end) time.Duration {
	lag, _ := e.details().Since(other.details()).Near(0)
	return time.Duration(lag)
}

// callersFor returns the callers that a child must meet for some purpose. Of a crowd, only the first two children of each kind meet all.
// They do to each caller what the others would. The others meet one of each kind, which does to them what all would.
func (s *settling) callersFor(child *end, to purpose) []*end {
	callers := s.callers[child.key]
	c := s.crowdOf(child.key, callers)
	if c == nil {
		return callers
	}
	m := meeting{child.kindOf(), child.Span, to}
	if c.met[m]++; c.met[m] <= 2 {
		return callers
	}
	return c.few
}

// kindsOfCallers returns at least one of each kind of a child's callers.
func (s *settling) kindsOfCallers(child *end) []*end {
	callers := s.callers[child.key]
	if c := s.crowdOf(child.key, callers); c != nil {
		return c.few
	}
	return callers
}

// nearCallers returns, in order, those of a child's callers that may be its parent. Of a crowd, those are the nearest in time of each kind.
func (s *settling) nearCallers(child *end) (near []*end) {
	callers := s.callers[child.key]
	c := s.crowdOf(child.key, callers)
	if c == nil {
		return callers
	}
	for _, like := range c.byTime {
		middle := like[len(like)/2]
		lag := child.since(middle)
		at := sort.Search(len(like), func(i int) bool { return like[i].after(middle) >= lag })
		near = append(near, like[max(at-2, 0):min(at+2, len(like))]...)
	}
	slices.SortStableFunc(near, compareEnds)
	return near
}

// inPiece returns a short stretch of some ends, which are in order, that has all those in the piece of another.
func inPiece(ends []*end, of *end) []*end {
	if len(ends) <= mostCallers {
		return ends
	}
	from := sort.Search(len(ends), func(i int) bool {
		return cmp.Or(ends[i].party.order-of.party.order, cmp.Compare(ends[i].group>>32, of.group>>32)) >= 0
	})
	to := from
	for to < len(ends) && ends[to].samePiece(of) {
		to++
	}
	return ends[from:to]
}
