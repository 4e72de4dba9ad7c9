package sums

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
)

// A change's turn is the window with whose models it comes if every region delivers on time: the later of those that brought
// its two ends. It does not depend on when the change was really made, so steady traffic has as much in every turn.

// maxPortions is the most into which a step is split.
const maxPortions = 6

// Portion is some of a step's changes. Those to a window have their turn Late after it, but no earlier than First and no later than Last.
type Portion struct {
	First, Last time.Time
	Late        time.Duration
	*Joins
}

// coming is when the last of some ends came, in Unix milliseconds, and whether any of them is new.
type coming struct {
	turn  int64
	isNew bool
}

func (e *end) coming() coming { return coming{e.party.Came.UnixMilli(), e.isNew()} }

func (c coming) and(other coming) coming {
	return coming{max(c.turn, other.turn), c.isNew || other.isNew}
}

// causes tells when the ends came that a correction is about.
type causes struct {
	anchors, children map[stitch.Key]coming
	parents           map[groupID]coming
}

// find turns to the corrections of some ends.
func (cs *causes) find(ends []*end) {
	anchors, children, parents := emptied(cs.anchors), emptied(cs.children), emptied(cs.parents)
	*cs = causes{anchors, children, parents}
	for _, e := range ends {
		if e.Role == model.Anchor || e.Role == model.Flat {
			anchors[e.key] = anchors[e.key].and(e.coming())
		}
	}
	for _, e := range ends {
		if e.Role == model.Top || e.Role == model.Twin || e.Role == model.Root || e.Role == model.Unplaced {
			children[e.key], parents[e.id()] = children[e.key].and(e.coming()), parents[e.id()].and(anchors[e.key])
			if e.parent != nil {
				parents[e.id()] = parents[e.id()].and(e.parent.coming())
			}
		}
	}
}

func (cs *causes) of(c correction) coming {
	switch own := c.span.coming(); {
	case c.other != nil:
		return own.and(c.other.coming())
	case c.what == closed && c.span.Role != model.Top && c.span.Role != model.Below:
		return own.and(cs.children[c.span.key])
	default:
		return own.and(cs.parents[c.span.id()])
	}
}

// dating is the window that a change is to, and its turn, in Unix milliseconds.
type dating struct{ window, turn int64 }

func (d dating) late() int64 { return d.turn - d.window }

// Portions splits the changes by their turns. A change whose own ends are all old is due to one further away, so its turn is no earlier than since.
func (j *Joins) Portions(since time.Time) (all []Portion) {
	date := func(c likeChanges) dating {
		if !c.came.isNew {
			c.came.turn = max(c.came.turn, since.UnixMilli())
		}
		return dating{j.like[c.own].window, c.came.turn}
	}
	counts := map[dating]int{}
	for _, c := range j.changes {
		counts[date(c.likeChanges)] += c.n
	}
	portions := portionsFor(counts)
	for _, p := range portions {
		if p.Joins == nil {
			p.Joins = newJoins(nil, j.like, j.callees, j.least)
			all = append(all, *p)
		}
	}
	if len(all) > 1 {
		for _, c := range j.changes {
			p := portions[date(c.likeChanges)]
			p.changes = append(reuse.Reserve(p.changes, 1), c)
		}
		all = slices.DeleteFunc(all, func(p Portion) bool { p.file(); return p.Empty() })
	}
	if len(all) == 1 {
		all[0].Joins = j
	}
	slices.SortFunc(all, func(a, b Portion) int { return cmp.Or(a.First.Compare(b.First), cmp.Compare(a.Late, b.Late)) })
	return all
}

// portionsFor gives the changes that are equally late a portion, or those of each turn if that takes fewer.
// Past maxPortions, the rarest go with those that are most like them.
func portionsFor(counts map[dating]int) map[dating]*Portion {
	byTurn, byLateness := map[int64]int{}, map[int64]int{}
	for d, n := range counts {
		byTurn[d.turn] += n
		byLateness[d.late()] += n
	}
	sizes, keyOf, ofTurns := byLateness, dating.late, len(byTurn) < min(len(byLateness), maxPortions+1)
	if ofTurns {
		sizes, keyOf = byTurn, func(d dating) int64 { return d.turn }
	}
	keys := slices.SortedFunc(maps.Keys(sizes), func(a, b int64) int { return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(a, b)) })
	keys = keys[:min(len(keys), maxPortions)]
	byKey, portions := map[int64]*Portion{}, map[dating]*Portion{}
	for _, d := range slices.SortedFunc(maps.Keys(counts), func(a, b dating) int { return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.window, b.window)) }) {
		away := func(key int64) int64 { return max(key-keyOf(d), keyOf(d)-key) }
		key, turn := slices.MinFunc(keys, func(a, b int64) int { return cmp.Compare(away(a), away(b)) }), time.UnixMilli(d.turn).UTC()
		if byKey[key] == nil {
			byKey[key] = &Portion{First: turn}
		}
		p := byKey[key]
		if p.Last, portions[d] = turn, p; !ofTurns {
			p.Late = time.Duration(key) * time.Millisecond
		}
	}
	return portions
}
