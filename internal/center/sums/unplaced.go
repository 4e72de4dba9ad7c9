package sums

import (
	"strconv"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/span"
)

// The call to an unplaced fragment (see stitch.Unplaced) is never counted, so its caller must be marked. The table GaveUp counts
// these fragments by the service of their parent. Those whose parent is not known count under no service, until a step finds it.

// unplacedKind tells the rows of GaveUp that have such counts from those that are flags.
const unplacedKind = span.KindInternal

// dimParent is the dimension of those rows. Its value is 16 bits of the hash of a service, since a flat parent has no more.
const dimParent = AtCaller + "hash"

func shortHash(service string) uint16 { return uint16(xxh3.HashString(service)) }

// countUnplaced counts the unplaced fragments among some ends.
func (s *settling) countUnplaced(ends []*end) {
	for _, e := range ends {
		if e.Role == model.Unplaced {
			s.countUnder(e)
		}
	}
}

// countUnder counts an unplaced fragment under its parent, unless that is in its own service.
func (s *settling) countUnder(top *end) {
	found := false
	for _, a := range s.kindsOfCallers(top) {
		flat := a.Role == model.Flat && a.check.Agrees(top.check)
		if !flat && !holds(a, top) {
			continue
		}
		if found = true; flat && uint16(a.Place) != shortHash(top.name) || !flat && call.Crosses(&a.Span, &top.Span) {
			s.correct(correction{what: unplaced, span: top, other: a})
		}
	}
	if !found {
		s.correct(correction{what: unplaced, span: top})
	}
}

// addUnplaced files such a count. parent is nil if it is not known.
func (j *Joins) addUnplaced(top, parent *end, undo Marks) {
	key := Key{Name: model.GaveUpCalleeKeys, Kind: unplacedKind, Marks: undo}
	if parent != nil {
		hash := uint16(parent.Place)
		if parent.Role != model.Flat {
			hash = shortHash(parent.name)
		}
		key.Dimensions = key.Dimensions.With(dimParent, strconv.Itoa(int(hash)))
	}
	v := top.value(0)
	v.Coarsened = true
	j.addRow(spanRow{top.name, top.window, GaveUp, key}, &v)
}

// UnplacedUnder reports whether a row of GaveUp counts unplaced fragments. If so, it returns what the row adds to those that a service may have called.
func (r *Row) UnplacedUnder(caller string) (n int64, counts bool) {
	if r.Kind != unplacedKind {
		return 0, false
	}
	if parent := r.Key().Dimensions.Value(dimParent); parent != "" && caller != "" && parent != strconv.Itoa(int(shortHash(caller))) {
		return 0, true
	}
	if n = int64(r.Value(false).Count); r.Marks&Withdrawn != 0 {
		n = -n
	}
	return n, true
}
