package model

import "tracefold/internal/span"

// MarkBadClock lists a service among the model's Summary.BadClocks. A span with the flag span.BadClock does so by itself.
func (f *Fitter) MarkBadClock(service string) {
	f.names.Owner(span.NewOp(service, "", 0)).Marks |= markBadClock
}
