package sums

import (
	"time"

	"tracefold/internal/model"
)

// doubt returns a value that adds only a flag to a side's row.
func (s *side) doubt() *Value {
	return &Value{Coarsened: true, Error: max(float64(s.error)/errorUnit, model.MinError)}
}

// flagUnclaimed flags the new fragments whose claims found no parent, as that was counted flat.
// Their requests may be nested in it, their first calls part of its, and if their top serves, any service may have called that.
func (j *Joins) flagUnclaimed(ends []*end) {
	unclaimed := map[groupID]bool{}
	for _, e := range ends {
		if e.isNew && e.party.own() && e.underFlat && e.parent == nil {
			unclaimed[e.id()] = true
		}
	}
	for _, e := range ends {
		if !unclaimed[e.id()] || !e.party.Keep(time.UnixMilli(e.window)) {
			continue
		}
		switch flag := e.doubt(); {
		case e.Open && e.target.name != "":
			j.calls.addOpen(edge{e.window, e.node, e.target, e.sampling, 0}, *flag, true, false)
		case !e.Span.Kind.Serves():
		case e.Role == model.Top:
			j.addRow(spanRow{e.name, e.window, GaveUp, Key{Name: model.GaveUpCallers}}, flag)
			fallthrough
		case e.Role == model.Inner:
			j.addSpan(e, false, 0, flag)
		}
	}
}
