package model

import (
	"tracefold/internal/model/names"
	"tracefold/internal/model/tree"
)

// An overloaded region gives up detail in two steps, each of which is flagged. Counts, percentiles and the calls within a piece stay exact.
//
//  1. Busy services keep no further attribute values.
//  2. Refused requests break most traces into fragments, whose keys alone would not fit the link. So once a window has
//     very many, a service that has had its share keeps its further fragments without keys, and those are never joined.
//     As they are no part of any whole trace, they also keep no shared values, real starts or bands, which are most of their cost.
const (
	// leastBusy is how many spans a service must have had on one shard, for its values to be worth giving up.
	leastBusy = 2048
	// manyFragments is for the whole region. Their keys take 7 MB, and the services' shares as much again at most.
	// While requests are refused, few of their parents will come in time, and to look for so many would take a tenth of the shipper's core.
	manyFragments, manyWhileRefusing = 1 << 19, 1 << 17
)

// shedding is what a Fitter knows of an overload in its window.
type shedding struct {
	on        bool
	busy      map[*names.Owner]bool
	many      int // fragments, for this shard
	fragments int
	byService map[*names.Owner]int // those fragments
	keyless   bool                 // the piece at hand is a fragment that has lost its key
}

// MeanSpans is how many spans the window has had so far, for each service that has had any.
func (f *Fitter) MeanSpans() uint64 { return meanSpans(f.names.SpansByService()) }

func meanSpans(byService map[*names.Owner]uint64) uint64 {
	var spans, services uint64
	for _, n := range byService {
		spans, services = spans+n, services+min(n, 1)
	}
	return spans / max(services, 1)
}

// Shed says that the region is overloaded, and holds for the rest of the window. Call it often, as it finds the
// services that have become busy: those that have had MeanSpans, and at least so many.
func (f *Fitter) Shed(spans uint64, refusing bool) {
	s, byService := &f.shedding, f.names.SpansByService()
	if !s.on {
		*s = shedding{on: true, busy: map[*names.Owner]bool{}, byService: map[*names.Owner]int{}}
	}
	many := int64(manyFragments)
	if refusing {
		many = manyWhileRefusing
	}
	s.many = int(many * f.cfg.SlotBytes / f.cfg.mergeBytes())
	spans = max(spans, meanSpans(byService), leastBusy)
	for service, n := range byService {
		if n >= spans {
			s.busy[service] = true
			f.values.Stop(service.Hash)
		}
	}
}

// shedsValues reports whether the piece at hand, with that top span, keeps no shared values.
func (f *Fitter) shedsValues(i int32) bool {
	return f.shedding.on && (f.shedding.keyless || f.shedding.busy[f.names.Service(f.records[i].Row)])
}

// shedKey takes from a fragment the key of its parent, if the window and its service have had too many.
func (f *Fitter) shedKey(head *tree.Head, top int32) {
	s := &f.shedding
	if s.keyless = false; !s.on || !head.Fragment {
		return
	}
	service := f.names.Service(f.records[top].Row)
	if s.fragments < s.many || s.byService[service] <= s.many/len(f.names.Services) {
		s.fragments++
		s.byService[service]++
		return
	}
	service.Marks |= markCalleeKeys | markCallers*uint16(bit(!head.Local))
	head.Key, head.Check, head.Fraction, head.Twinned, head.Anchors = 0, 0, 0, false, nil
	s.keyless = true
}

// shedLevel returns the finest level for the pieces of one entry, which has no bands if most of them have lost their keys.
func shedLevel(pieces []*tree.Piece, boundaries *tree.Boundaries) treeLevel {
	keyless := 0
	for _, p := range pieces {
		if !p.Fragment { // then none is
			break
		}
		if p.Boundaries(boundaries); boundaries.Key == 0 && boundaries.Check == 0 {
			keyless++
		}
	}
	if 2*keyless > len(pieces) {
		return treesWhole
	}
	return treesBanded
}
