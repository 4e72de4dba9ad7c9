package leader

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tracefold/internal/edge/cut"
	"tracefold/internal/edge/segment"
)

const (
	// Silence is how long a node goes on accepting data without seeing a cut.
	Silence = 15 * time.Second
	// closeWait is how long a seal waits for a dead writer's segment to be
	// closed, before the window goes out as incomplete.
	closeWait = 10 * time.Second
	// Over againCuts, what is cut again is held to half the fresh data plus againBytes.
	againCuts, againBytes = 10, 8 << 20
)

// observation is what the leader learned of the region for one cut.
type observation struct {
	time     int64     // the region's
	local    time.Time // the same moment on the leader's clock
	segments []segment.State
	uptime   time.Duration // of the node that has accepted data the longest
	allLive  bool
	fileAway bool // some fingerprint file has no live holder
	refused  int64
	pushback string
	limit    int64 // for each node
}

// now is the region's time.
func (o observation) now() int64 { return o.time + int64(time.Since(o.local)) }

// nextCut returns the cut that follows those of snap.
func nextCut(snap *cut.Snapshot, obs observation) *cut.Cut {
	last := cmp.Or(snap.Last(), &cut.Cut{Time: obs.time - 1})
	c := &cut.Cut{
		Seq: last.Seq + 1, Since: last.Time, Time: max(obs.time, last.Time+1),
		Accepting: last.Accepting, Pushback: obs.pushback, Limit: obs.limit, Refused: obs.refused,
	}
	offsets := snap.Offsets(len(snap.Cuts))
	slices.SortFunc(obs.segments, func(a, b segment.State) int {
		return cmp.Or(cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Seq, b.Seq))
	})
	room := roomToCutAgain(snap)
	for _, s := range obs.segments {
		r := cut.Range{Segment: s.ID, Writer: s.Writer, Holders: s.Holders, From: offsets[s.ID], To: max(s.Length, offsets[s.ID])}
		delete(offsets, s.ID)
		if from, ok := owed(snap, s.ID, obs.fileAway); ok && s.Readable >= r.To && room > 0 {
			r.From = from
			r.Again = true
			room -= r.To - from
		}
		if u, ok := unsure(last, s.ID); ok {
			r.Since = u.Since
		}
		if r.To > r.From {
			c.Ranges = append(c.Ranges, r)
		}
		if slowToClose(snap, s) {
			s.Current, s.Covers = false, time.Time{}
		}
		if s.Lost || s.Away || !s.Closed && !s.Current {
			c.Unsure = append(c.Unsure, cut.Unsure{Segment: s.ID, Since: accountedUntil(last, s, obs), Lost: s.Lost})
		}
	}
	c.Gone = slices.Sorted(maps.Keys(offsets))

	switch gap := time.Duration(c.Time - c.Since); {
	case gap > Silence:
		c.Down = gap
	case gap > obs.uptime+2*cut.Every:
		c.Down = gap - obs.uptime
	case last.Pushback == "" && (c.Refused == 0 || last.Limit == 0 && len(c.Ranges) > 0):
		c.Accepting += min(gap, 2*cut.Every)
	}
	return c
}

// slowToClose reports whether s must stay unsure, since its old time, until it is closed. Its
// tail was never acknowledged, so it was sent again then, and must not pass for fresh data.
func slowToClose(snap *cut.Snapshot, s segment.State) bool {
	if !s.Closing || snap.State == nil {
		return false
	}
	_, doubted := snap.State.Doubts[s.ID]
	return doubted || s.Stuck
}

// canWait reports whether c may be left out, so that its data goes into the next cut.
// Cuts at a window's end, deadline and seal are always made.
func canWait(last *cut.Cut, schedule cut.Schedule, c *cut.Cut) bool {
	passes := func(after time.Duration) bool {
		return schedule.Of(c.Since-int64(after)) != schedule.Of(c.Time-int64(after))
	}
	return time.Duration(c.Time-c.Since) < cut.Every*3/2 && !passes(0) && !passes(schedule.Grace/2) && !passes(schedule.Grace) &&
		c.Pushback == last.Pushback && c.Limit == 0 && last.Limit == 0
}

// nodeLimit turns a limit for the region into one for each node. Senders may
// favour some nodes, so it goes by the busiest writer's share of the latest cuts.
func nodeLimit(snap *cut.Snapshot, limit int64, nodes int) int64 {
	if limit == 0 {
		return 0
	}
	const latest = 5
	var all, most int64
	written := map[string]int64{}
	for _, c := range snap.Cuts[max(len(snap.Cuts)-latest, 0):] {
		for _, r := range c.Ranges {
			written[r.Writer] += r.To - r.From
			all = all + r.To - r.From
			most = max(most, written[r.Writer])
		}
	}
	if all == 0 {
		all, most = int64(max(nodes, 1)), 1
	}
	return max(int64(float64(limit)*float64(most)/float64(all)), 1)
}

// roomToCutAgain returns the bytes after which a cut takes no further segment again.
// Many minutes of data can be owed, and all at once they would stall the region.
func roomToCutAgain(snap *cut.Snapshot) int64 {
	room := int64(againBytes)
	for _, c := range snap.Cuts[max(len(snap.Cuts)-againCuts, 0):] {
		for _, r := range c.Ranges {
			if r.Again {
				room -= r.To - r.From
			} else {
				room += (r.To - r.From) / 2
			}
		}
	}
	return room
}

// owed returns the offset from which a segment must be cut again, if it must.
func owed(snap *cut.Snapshot, id segment.ID, fileAway bool) (int64, bool) {
	if snap.State == nil {
		return 0, false
	}
	d := snap.State.Doubts[id]
	if d.Unread == nil || d.Deferred && fileAway || cutAgain(snap.Cuts, id, d.After) {
		return 0, false
	}
	return *d.Unread, true
}

// cutAgain reports whether one of cuts, later than after, cuts the segment again.
func cutAgain(cuts []*cut.Cut, id segment.ID, after uint64) bool {
	return slices.ContainsFunc(cuts, func(c *cut.Cut) bool {
		return c.Seq > after && slices.ContainsFunc(c.Ranges, func(r cut.Range) bool { return r.Again && r.Segment == id })
	})
}

func unsure(c *cut.Cut, id segment.ID) (cut.Unsure, bool) {
	i := slices.IndexFunc(c.Unsure, func(u cut.Unsure) bool { return u.Segment == id })
	if i < 0 {
		return cut.Unsure{}, false
	}
	return c.Unsure[i], true
}

// accountedUntil returns the time before which all that s acknowledged is cut.
func accountedUntil(last *cut.Cut, s segment.State, obs observation) int64 {
	since := last.Time
	if u, ok := unsure(last, s.ID); ok {
		since = u.Since
	}
	if !s.Covers.IsZero() && !s.Away && !s.Lost {
		since = max(since, obs.time-int64(obs.local.Sub(s.Covers)))
	}
	return since
}

// sealsInDoubt reports whether c would seal a window as incomplete for a
// segment that may be closed in a moment.
func sealsInDoubt(st *cut.State, schedule cut.Schedule, c *cut.Cut) bool {
	window := schedule.Of(c.Time-int64(schedule.Grace)) - int64(schedule.Window) // the latest that c can seal
	if st == nil || window < st.Next || schedule.Seals(c.Since, window) {
		return false
	}
	return slices.ContainsFunc(c.Unsure, func(u cut.Unsure) bool {
		return u.Since < schedule.Deadline(window) && (c.Down > 0 || time.Duration(c.Time-u.Since) < Silence)
	})
}

// spent returns the segments that nothing can need any more.
func spent(snap *cut.Snapshot, segments []segment.State) (ids []segment.ID) {
	if snap.State == nil {
		return nil
	}
	replayed := map[segment.ID]bool{}
	for _, c := range snap.Cuts {
		for _, r := range c.Ranges {
			replayed[r.Segment] = true
		}
	}
	for _, s := range segments {
		d := snap.State.Doubts[s.ID]
		committed := s.Closed && snap.State.Base[s.ID] >= s.Length && !replayed[s.ID]
		if s.Lost && d.Lost && (s.Away || committed) || !s.Lost && committed && d.Unread == nil {
			ids = append(ids, s.ID)
		}
	}
	return ids
}
