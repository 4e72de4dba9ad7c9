package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// BadClock says that a service sent data with times that its region did not believe. That data counts at its arrival, in some of the windows from Start to End.
type BadClock struct {
	Region string `json:"region"`
	// Service is empty for those that a window had no room to name.
	Service string    `json:"service"`
	Start   time.Time `json:"start"`
	End     time.Time `json:"end"`
}

// BadClocks lists, by name, the services that had a bad clock in a model with data for an aligned range. With a service, it lists only what may be that one.
// A model does not say which of its windows took that data, so all of them count.
func (r *Region) BadClocks(from, to time.Time, service string) []BadClock {
	found := map[string]BadClock{}
	note := func(rec *Record) bool {
		var start, end time.Time
		for share := range r.shares(rec, from, to) {
			start, end = cmp.Or(start, share.Window), share.Window.Add(rec.Length)
		}
		if end.IsZero() {
			return true
		}
		add := func(name string) {
			before := found[name]
			found[name] = BadClock{r.Name, name, clock.Earlier(start, cmp.Or(before.Start, start)), clock.Later(end, before.End)}
		}
		for _, name := range rec.BadClocks {
			if service == "" || name == service {
				add(name)
			}
		}
		// The names are in order, so only those after the last can have been left out.
		if len(rec.BadClocks) == maxBadClocks && (service == "" || service > rec.BadClocks[maxBadClocks-1]) {
			add("")
		}
		return true
	}
	for _, rec := range r.Records {
		if len(rec.BadClocks) > 0 {
			rec.each(from, to)(note)
		}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b BadClock) int { return cmp.Compare(a.Service, b.Service) })
}
