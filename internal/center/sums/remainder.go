package sums

import (
	"maps"
	"slices"
	"time"
)

// Remainder is what is left of some files of joins once others are taken away.
type Remainder struct {
	w       *writer
	windows map[int64]time.Time
}

// NewRemainder returns an empty one for the record of the window at start.
func NewRemainder(start time.Time) *Remainder {
	return &Remainder{newWriter(start), map[int64]time.Time{}}
}

// Add adds the changes that a file of joins makes to the windows that it keeps.
func (r *Remainder) Add(s Source) error { return r.add(s, 0) }

// Subtract is the opposite of Add. The file's flags stay.
func (r *Remainder) Subtract(s Source) error { return r.add(s, Withdrawn) }

func (r *Remainder) add(s Source, undo Marks) error {
	for t := range tables {
		if slices.Contains([]Table{Profiles, Timeline, Suspects, Values}, t) || t.isCopy() || t == Deployments && undo != 0 { // those hold no changes
			continue
		}
		err := s.each(t, func(service string, row *Row) {
			k, v := row.Key().with(s.impliedIn(t)), row.Value(true)
			if k.Marks ^= undo; undo == 0 || v.Count+v.Errors > 0 && service != WithoutExactCounts { // flags are not taken back
				r.w.add(t, service, row.Window, k, v)
				r.windows[row.Window.UnixMilli()] = row.Window
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Finish returns the remainder as a file of joins, and its windows in order.
func (r *Remainder) Finish() (File, []time.Time) {
	return r.w.finish(), slices.SortedFunc(maps.Values(r.windows), time.Time.Compare)
}
