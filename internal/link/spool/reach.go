package spool

import (
	"math/bits"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/span"
)

// Reach says which windows the earlier entries of a chain bear on. A center that has lost the last
// of those entries marks only these windows. The zero value knows nothing. Times are in Unix seconds.
type Reach struct {
	// Back has the end of an entry, and how far it reached back from its start. Each is later than the one before, and
	// reached less far. No entry between two of them reached further than the second, and none after the last reached back at all.
	Back [][2]int64 `json:",omitempty"`
	// Until is the end of the last window that any of them bears on.
	Until int64
}

const anyLateness = int64(span.MaxLate / time.Second)

// With returns the Reach of the entry that follows e.
func (r Reach) With(e *Entry) Reach {
	if !e.Unread.IsZero() || !e.Restored.IsZero() { // nobody knows which windows the data that it lacks is of
		r = r.withAny(e.End())
	}
	from, until := e.Start, e.End()
	if !e.Oldest.IsZero() {
		from, until = e.Oldest, e.Newest.Add(e.Length)
	}
	for _, n := range e.Notes { // those would be lost with it
		from, until = clock.Earlier(from, n.From), clock.Later(until, n.To)
	}
	var back int64
	if windows := (e.Start.Sub(from) + e.Length - 1) / e.Length; windows > 0 { // a power of two keeps the list short
		back = max(min(seconds(e.Length<<bits.Len64(uint64(windows-1))), anyLateness), seconds(e.Start.Sub(from)))
	}
	return r.with(e.End(), back, until)
}

// withAny adds an entry of which only the end is known.
func (r Reach) withAny(end time.Time) Reach { return r.with(end, anyLateness, end.Add(span.MaxEarly)) }

func (r Reach) with(end time.Time, back int64, until time.Time) Reach {
	last := seconds(end.Sub(time.Unix(0, 0)))
	if r.Until = max(r.Until, last, seconds(until.Sub(time.Unix(0, 0)))); back > 0 {
		r.Back = slices.DeleteFunc(slices.Clone(r.Back), func(b [2]int64) bool { return b[0] <= last && b[1] <= back })
		r.Back = append(r.Back, [2]int64{last, back})
	}
	return r
}

// seconds rounds up.
func seconds(d time.Duration) int64 { return int64((d + time.Second - 1) / time.Second) }

// Since returns the windows on which the entries from a time on bear, if that is known.
func (r Reach) Since(start time.Time) (from, to time.Time, known bool) {
	var back int64
	for _, b := range r.Back {
		if time.Unix(b[0], 0).After(start) {
			back = max(back, b[1])
		}
	}
	return start.Add(-time.Duration(back) * time.Second), time.Unix(r.Until, 0).UTC(), r.Until > 0
}
