package regen

import "slices"

// A model counts the values of each row by itself. So if an order's tenant is on one span and its payment provider on another, it does not
// know which tenants used which provider, and a regenerated trace may have a pair that no real trace had.

// pairing finds out whether that may be so for one trace. It is not if a single span has all the values that were dealt to any.
type pairing struct {
	widest, next []uint64 // hashes of keys with their values
	mixed        bool
}

func (p *pairing) reset() { p.widest, p.mixed = p.widest[:0], false }

// add takes the values that were dealt to a span.
func (p *pairing) add(r recipient) {
	if p.mixed {
		return
	}
	if p.next = r.valueSet.AppendDealt(p.next[:0], r.recipient); len(p.next) > len(p.widest) {
		p.widest, p.next = p.next, p.widest
	}
	p.mixed = slices.ContainsFunc(p.next, func(value uint64) bool { return !slices.Contains(p.widest, value) })
}

// UnpairedWarning is for an answer that has a trace with Unpaired set, or a span with it.
const UnpairedWarning = "some of these traces may combine values that no real trace had together. Each value's own counts are right, " +
	"but a cause that takes two values can look weaker than it is. To count a pair exactly, put both keys on one span and make them dimensions"

// markCrossings marks each span at which the trace at hand enters another region, and then its top too.
// Each region's spans then say that they may not go with the others', also where they are read without those.
func (e *engine) markCrossings() {
	spans := e.trace.Spans
	for i, f := range e.facts {
		if f.parent >= 0 && spans[f.parent].Region != spans[i].Region {
			spans[0].Unpaired, spans[i].Unpaired = true, true
		}
	}
}
