package position

import (
	"slices"
	"time"
)

// Written returns the bytes a second of the latest log positions, and the largest share that one writer has of them. Senders may favour some nodes.
func (s *Snapshot) Written() (rate, busiest float64) {
	const latest = 5
	var all, most, nanos int64
	byWriter := map[string]int64{}
	for _, c := range s.Positions[max(len(s.Positions)-latest, 0):] {
		nanos += c.Time - c.Since
		for _, r := range c.Ranges {
			byWriter[r.Writer] += r.To - r.From
			all, most = all+r.To-r.From, max(most, byWriter[r.Writer])
		}
	}
	return float64(all) / time.Duration(max(nanos, 1)).Seconds(), float64(most) / float64(max(all, 1))
}

// Uncommitted returns the bytes of the log positions that are not yet committed, and about how many spans and profiles they hold.
// A log position that does not say is taken to have one for each so many bytes, and none has more.
func (s *Snapshot) Uncommitted(leastBytes int64) (bytes, records int64) {
	for _, c := range s.Positions {
		most := (c.Bytes() + leastBytes - 1) / leastBytes
		if c.Taken > 0 && !slices.ContainsFunc(c.Ranges, func(r Range) bool { return r.Since != 0 }) {
			most = min(most, c.Taken)
		}
		bytes, records = bytes+c.Bytes(), records+most
	}
	return bytes, records
}
