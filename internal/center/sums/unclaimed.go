package sums

import (
	"time"

	"tracefold/internal/model"
)

// doubt returns a value that adds only a flag to a side's row.
func (s *side) doubt() *Value {
	return &Value{Coarsened: true, Error: max(float64(s.error)/errorUnit, model.MinError)}
}

func (e *end) unclaimed() bool { return e.isNew && e.party.own() && e.underFlat && e.parent == nil }

// flagUnclaimed flags the new fragments whose claims found no parent, as that was counted flat.
// Their requests may be nested in it, their first calls part of its, and if it was in another service, that may have been any.
func (j *Joins) flagUnclaimed(ends []*end) {
	unclaimed := map[groupID]bool{}
	for _, e := range ends {
		if e.unclaimed() {
			unclaimed[e.id()] = true
		}
	}
	for _, e := range ends {
		if !unclaimed[e.id()] || !e.party.Keep(time.UnixMilli(e.window)) {
			continue
		}
		flag := e.doubt()
		if e.Role == model.Top && e.foreign {
			j.addRow(spanRow{e.name, e.window, GaveUp, Key{Name: model.GaveUpCallers}}, flag)
		}
		if e.Open && e.target.name != "" {
			j.calls.addOpen(edge{e.window, e.node, e.target, e.sampling, 0}, *flag, true, false)
		} else if e.Span.Kind.Serves() && (e.Role == model.Top || e.Role == model.Inner) {
			j.addSpan(e, false, 0, flag)
		}
	}
}
