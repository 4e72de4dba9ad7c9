package stitch

import (
	"slices"

	"tracefold/internal/model/entropy"
)

// Ends are coded in order of piece, each against the one before. Most of an end is hashes, which no coder can shrink.
// But the ends of one trace share 40 bits of those and have nearly the same time, and a fostered fragment has its anchor's key and check.

const tagBits = 16

var (
	colTrace = entropy.NewColumn("links/trace", 2*endKinds)
	colSpan  = entropy.NewColumn("links/key", 2*endKinds)
	colTime  = entropy.NewColumn("links/stamp", 4*endKinds)
	colPlace = entropy.NewColumn("links/piece", 2*endKinds)
	colMore  = entropy.NewColumn("links/stamp", 5*endKinds)
	colTop   = entropy.NewColumn("links/top", 2)
)

// The kinds of end. A ward is a fragment that an anchor fosters, and follows that.
const (
	ofFragment = iota
	ofAnchor
	ofWard
	endKinds
)

// endCoder writes or reads ends, so that the format is described once.
type endCoder struct {
	entropy.Stream
	last   End
	asking Check            // the last that any end had of those bits
	time   int64            // of the last stamp, in the steps of an exact one
	pieces [endKinds]uint32 // the last of each kind
	signs  []uint16         // those so far, the latest first
}

func (c *endCoder) follow(e End) {
	if c.last = e; e.Check.asks() {
		c.asking = e.Check >> askingAt
	}
	if e.Stamp&message != 0 {
		c.time = e.Stamp.inSteps()
	} else {
		c.time += (int64(e.Stamp%dial) - c.time/steps%dial) * steps
	}
}

// rest codes all of an end but its piece.
func (c *endCoder) rest(kind int, e End) End {
	trace, like := e.traceBits(), c.last.traceBits()
	sameTrace := c.Bool(colTrace.In(kind), trace == like)
	if sameTrace {
		trace = like
	} else {
		trace = c.Bits(colTrace, trace, tagBits+8)
	}
	own, like := e.spanBits(), End{Key: c.last.Key.Fallback(), Check: c.last.Check}.spanBits()
	if sameTrace && c.Bool(colSpan.In(kind), own == like) {
		own = like
	} else {
		own = c.Bits(colSpan, own, KeyBits-tagBits+CheckBits-8)
	}
	asking := e.Check >> askingAt
	switch c.Below(colTrace.In(endKinds+kind), int(bit(asking != 0)+bit(asking != 0 && asking != c.asking)), 3) {
	case 1:
		asking = c.asking
	case 2:
		asking = Check(c.Bits(colTrace, uint64(asking), 16))
	}
	fallbacks := Fallbacks * Check(bit(c.Bool(colSpan.In(endKinds+kind), e.Check&Fallbacks != 0)))
	e.Key, e.Check = Key(own>>16<<tagBits|trace>>8), asking<<askingAt|fallbacks|Check(uint16(own))<<8|Check(uint8(trace))
	e.Stamp = c.details(kind, e.Stamp, c.stamp(4*kind+2*int(bit(sameTrace)), e.Stamp.time()))
	if e.Node = uint32(c.Below(colPlace.In(endKinds+kind), int(e.Node), 1<<32)); kind == ofAnchor && c.Bool(colTop, hasTop(e)) {
		e.Top, e.Unshared = TopEnd(c.Bits(colTop, uint64(e.Top), 16)), c.Bool(colTop.In(1), e.Unshared)
	}
	c.follow(e)
	return e
}

// traceBits returns those of an end's key and check that its whole trace has, and spanBits the others.
func (e End) traceBits() uint64 { return uint64(e.Key.Tag())<<8 | uint64(uint8(e.Check)) }
func (e End) spanBits() uint64  { return uint64(e.Key>>tagBits)<<16 | uint64(uint16(e.Check>>8)) }

// stamp codes one by its distance from the last one, the shorter way round.
func (c *endCoder) stamp(context int, s Stamp) Stamp {
	around := func(col entropy.Column, v, guess, round int64) int64 {
		return (guess + c.Int(col, (v-guess+round/2)&(round-1)-round/2)) & (round - 1)
	}
	if !c.Bool(colTime.In(context), s&message != 0) {
		return Stamp(around(colTime.In(context), int64(s), c.time/steps, dial))
	}
	return stamp(around(colTime.In(context+1), s.inSteps(), c.time, dial<<messageBits)<<stepBits, true)
}

// details codes what a stamp has beside its time, and returns that time with it.
func (c *endCoder) details(kind int, s, time Stamp) Stamp {
	in := func(n int) entropy.Column { return colMore.In(5*kind + n) }
	if !c.Bool(in(int(bit(time&message != 0))), s != s.time()) {
		return time
	}
	bucket, _ := s.Bucket()
	if n := c.Below(in(2), int(bucket+1), 1<<16); n > 0 {
		time = time.Lasting(uint16(n - 1))
	}
	if c.Bool(in(3), s.part() != 0) {
		time |= Stamp(c.Bits(colMore, s.part(), signAt-partAt)) << partAt
	}
	return time | Stamp(c.sign(in(4), uint16(s.sign())))<<signAt
}

// sign codes one by how many others have come since it last did, as neighbouring pieces are mostly of the same few processes.
func (c *endCoder) sign(column entropy.Column, sign uint16) uint16 {
	const remembered = 32
	at := c.Below(column, slices.Index(c.signs, sign)+1, remembered+1) - 1
	if at >= 0 && c.Check(at < len(c.signs), "a sign that has not come") {
		sign = c.signs[at]
		c.signs = slices.Delete(c.signs, at, at+1)
	} else {
		sign = uint16(c.Bits(colMore, uint64(sign), signBits))
	}
	c.signs = slices.Insert(c.signs[:min(len(c.signs), remembered-1)], 0, sign)
	return sign
}

// code codes the ends of some links, which must be in order of key. A reader's are empty, and get their ends in no order.
func (c *endCoder) code(l *Links) {
	anchors, fostered := byPiece(l.Anchors), make([]bool, len(l.Fragments))
	wards := make([][]End, len(anchors))
	for i, a := range anchors {
		from, _ := slices.BinarySearchFunc(l.Fragments, a.Key.Fallback(), endsOfKey)
		to := from
		for ; to < len(fostered) && !fostered[to] && l.Fragments[to].Key == a.Key.Fallback(); to++ {
			fostered[to] = true
		}
		wards[i] = l.Fragments[from:to]
	}
	var others []End
	for i, f := range l.Fragments {
		if !fostered[i] {
			others = append(others, f)
		}
	}
	others = byPiece(others)
	c.list(ofFragment, others, &l.Fragments, func(_ int, e End) End { return c.rest(ofFragment, e) })
	if c.Reading() {
		others = l.Fragments
	}
	c.list(ofAnchor, anchors, &l.Anchors, func(i int, a End) End {
		for ; len(others) > 0 && others[0].Piece <= a.Piece; others = others[1:] {
			if others[0].Piece == a.Piece {
				c.follow(others[0])
			}
		}
		var own []End
		if a = c.rest(ofAnchor, a); !c.Reading() {
			own = wards[i]
		}
		c.list(ofWard, own, &l.Fragments, func(_ int, e End) End {
			c.last = a
			return c.rest(ofWard, e)
		})
		return a
	})
}

// list codes some ends: their number, and each one's piece and then what rest codes. A reader appends them to read.
func (c *endCoder) list(kind int, ends []End, read *[]End, rest func(int, End) End) {
	n := c.Count(colCount.In(kind), len(ends))
	if c.Reading() {
		*read = slices.Grow(*read, n)
	}
	for i := 0; i < n && !c.Failed(); i++ {
		var e End
		if !c.Reading() {
			e = ends[i]
		}
		c.pieces[kind] += uint32(c.Int(colPlace.In(kind), int64(int32(e.Piece-c.pieces[kind]))))
		e.Piece = c.pieces[kind]
		if e = rest(i, e); c.Reading() {
			*read = append(*read, e)
		}
	}
}
