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

// markUnpaired marks the top of the trace at hand, and each span at which it enters a region, since an export may have only some regions.
func (e *engine) markUnpaired() {
	spans := e.trace.Spans
	for i, f := range e.facts {
		if f.parent < 0 || spans[f.parent].Region != spans[i].Region {
			spans[i].Unpaired = true
		}
	}
}
