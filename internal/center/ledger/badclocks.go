package ledger

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/link/spool"
	"tracefold/internal/span/redact"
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
	note := func(name string, start, end time.Time) {
		before := found[name]
		found[name] = BadClock{r.Name, name, clock.Earlier(start, cmp.Or(before.Start, start)), clock.Later(end, before.End)}
	}
	for _, run := range r.pastRuns(pastBadClock, from, to) {
		if name := run.Reason.Detail; service == "" || name == "" || name == service {
			note(name, run.Start, run.End)
		}
	}
	for rec := range r.withBadClocks(from, to) {
		var start, end time.Time
		for share := range r.shares(rec, from, to) {
			start, end = cmp.Or(start, share.Window), share.Window.Add(rec.Length)
		}
		if end.IsZero() {
			continue
		}
		add := func(name string) { note(name, start, end) }
		for _, name := range rec.BadClocks {
			if name = redact.Name.Redact(name); service == "" || name == service {
				add(name)
			}
		}
		// The names are in order, so only those after the last can have been left out.
		if len(rec.BadClocks) == maxBadClocks && (service == "" || redact.HasBlank(service) || service > rec.BadClocks[maxBadClocks-1]) {
			add("")
		}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b BadClock) int { return cmp.Compare(a.Service, b.Service) })
}

// withBadClocks yields the record of each model that names bad clocks, and may have data for a range.
func (r *Region) withBadClocks(from, to time.Time) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, rec := range r.touching(from, to) {
			if len(rec.BadClocks) == 0 {
				continue
			}
			for one := range rec.each(from, to) {
				if len(one.BadClocks) > 0 && !yield(one) {
					return
				}
			}
		}
	}
}

// misdatedIn reports whether a model that has data for the window at start may have counted data with a bad clock there.
func (r *Record) misdatedIn(start time.Time) bool {
	return len(r.BadWindows) == 0 || r.BadWindows.Overlaps(spool.Times{{start.Unix(), start.Unix()}})
}

func (w *Window) nameBadClocks(services ...string) {
	names := slices.Clone(w.BadClocks)
	for _, name := range services {
		names = append(names, redact.Name.Redact(name)) // an earlier release may have left a credential in it
	}
	slices.Sort(names)
	names = slices.Compact(names)
	w.BadClocks = names[:min(len(names), maxBadClocks)]
}

// addBadClocks adds what r's records say of the bad clocks in the windows before a time.
func (m pastMarks) addBadClocks(r *Region, to time.Time) {
	for rec := range r.withBadClocks(r.Horizon.Sums, to) {
		names := slices.Clone(rec.BadClocks)
		if len(names) == maxBadClocks {
			names = append(names, "")
		}
		for _, name := range names {
			service := mark.Reason{Detail: redact.Name.Redact(name)}
			for share := range r.shares(rec, r.Horizon.Sums, to) {
				run := Range{Start: share.Window, End: share.Window.Add(rec.Length), Reason: service}
				if m.add(pastBadClock, run); rec.misdatedIn(share.Window) {
					m.add(pastBadWindows, run)
				}
			}
		}
	}
}
