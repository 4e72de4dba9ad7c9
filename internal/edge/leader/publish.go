package leader

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tracefold/internal/edge/pace"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/node/store"
)

// nextPosition returns the cut that follows those observed, given what the voters' clocks say.
func nextPosition(obs observation, now int64, steady time.Duration, refused int64) *position.Position {
	snap := obs.snap
	last, elapsed := snap.Last(), obs.sincePosition
	if last == nil {
		began := now - 1
		for _, s := range obs.segments { // a region that lost its etcd data goes on as after an outage
			began = min(began, cmp.Or(s.Since, began))
		}
		last, elapsed = &position.Position{Time: began, Proven: began}, 0
	}
	c := &position.Position{
		Seq: last.Seq + 1, Since: last.Time, Time: regionTime(now, last.Time, elapsed), Accepting: last.Accepting,
		Pushback: obs.pushback, Refused: refused, Load: obs.load, Tail: obs.tail, Crowded: store.Capacity(obs.lack, obs.live),
	}
	if refused > 0 {
		c.Cause = obs.cause
	}
	pace.Next(c, snap, obs.paces, obs.live)
	c.Ahead = time.Duration(c.Time - now)
	stored := slices.Clone(obs.stored)
	for _, p := range obs.kept {
		if p.To <= c.Time {
			stored = append(stored, Uptime{time.Duration(c.Time - p.From), time.Duration(c.Time - p.To)})
		}
	}
	recordEvidence(c, last, stored, steady)
	if from := c.Time - int64(min(obs.unanswered, steady)); !c.Proves() && from < c.Proven {
		c.Withdrawn = position.Period{From: from, To: c.Proven}
	}
	if horizonRuns(obs, last, c) {
		c.Accepting += min(time.Duration(c.Time-c.Since), 2*position.Every)
	}

	offsets := snap.Offsets(len(snap.Positions))
	again := unreadAgain(snap, obs.lag, len(obs.workers))
	var dropped [][]string
	for _, s := range obs.segments {
		from := max(offsets[s.ID], s.Counted)
		r := position.Range{Segment: s.ID, Writer: s.Writer, Holders: s.Holders, From: from, To: max(s.Length, from), Holed: s.Holed}
		delete(offsets, s.ID)
		before, wasUnsure := unknownLength(last, s.ID)
		before.Since = cmp.Or(s.Since, before.Since)
		r.Since, r.Recovered, r.Found = before.Since, s.Since != 0 || s.Inherited, s.Since != 0
		end := r.To
		if s.Lost { // cuts may have named more than is left
			end = s.Length
		}
		if skip, ok := toPublishAgain(snap, s.ID); ok && skip.From < end && s.Readable >= end && again.hasRoom(s.Writer) {
			r.From, r.To, r.Since, r.Again = skip.From, end, min(skip.Since, cmp.Or(r.Since, skip.Since)), true
			again.add(r)
		}
		if r.To > r.From {
			c.Ranges, dropped = append(c.Ranges, r), append(dropped, s.Dropped)
		}
		// A close can add a tail that was never acknowledged. That was sent again
		// at the time, and must not pass for fresh data, so the segment keeps its age.
		keepsAge := s.Lost || s.Closing && (wasUnsure || s.Stuck)
		if keepsAge || !s.Closed && !s.Current {
			u := position.UnknownLength{Segment: s.ID, Since: cmp.Or(before.Since, last.Time), Lost: s.Lost}
			if !keepsAge && s.Since == 0 && !s.Covers.IsZero() {
				u.Since = max(u.Since, c.Time-int64(obs.at.Sub(s.Covers)))
			}
			c.UnknownLength = append(c.UnknownLength, u)
		}
	}
	c.Gone, c.Dropped = slices.Sorted(maps.Keys(offsets)), common(dropped)
	return c
}

// recordEvidence sets c.Up and c.Proven from the nodes' availability logs. The region was up whenever any node could
// store data. Times before the clocks last jumped are not used.
func recordEvidence(c, last *position.Position, stored []Uptime, steady time.Duration) {
	var periods []position.Period
	for _, s := range stored {
		if s.Last <= steady {
			periods = append(periods, position.Period{From: c.Time - int64(min(s.First, steady)), To: c.Time - int64(max(s.Last, 0))})
		}
	}
	if last.Pushback != "" && c.Pushback != "" && time.Duration(c.Time-c.Since) < Silence {
		periods = append(periods, position.Period{From: c.Since, To: c.Time}) // nobody probes, and this has its own mark
	}
	slices.SortFunc(periods, func(a, b position.Period) int { return cmp.Compare(a.From, b.From) })
	c.Proven = last.Proven
	for _, p := range periods {
		switch n, joins := len(c.Up), time.Duration(p.From-c.Proven) <= position.LongestPause; {
		case p.To <= c.Proven:
			continue
		case !joins && time.Duration(p.From-p.To) > reportTimeout: // too vaguely dated to end an outage; the next report has it again
			continue
		case !joins:
			c.Up = append(c.Up, p)
		case n == 0:
			c.Up = append(c.Up, position.Period{From: c.Proven, To: p.To})
		default:
			c.Up[n-1].To = p.To
		}
		c.Proven = p.To
	}
}

// toPublishAgain returns a segment's skip, unless a cut that no model has yet makes up for it.
func toPublishAgain(snap *position.Snapshot, id segment.ID) (position.UnreadRange, bool) {
	if snap.State == nil {
		return position.UnreadRange{}, false
	}
	skip, ok := snap.State.Skipped[id]
	by, _ := publishedAgain(snap, id, math.MaxUint64)
	return skip, ok && by == nil
}

// publishedAgain returns the cut since the last model's seal, and up to a given one, that has what is left of a segment's skipped part,
// and where that part ends. It returns nil if there is none.
func publishedAgain(snap *position.Snapshot, id segment.ID, upTo uint64) (by *position.Position, to int64) {
	skip, skipped := snap.State.Skipped[id]
	for _, c := range snap.Positions {
		if !skipped || c.Seq <= snap.State.Sealed || c.Seq > upTo {
			continue
		}
		for _, r := range c.Ranges {
			if r.Again && r.Segment == id && r.From <= skip.From && r.Since != 0 && r.Since <= skip.Since {
				return c, r.To
			}
		}
	}
	return nil, 0
}

func unknownLength(c *position.Position, id segment.ID) (position.UnknownLength, bool) {
	i := slices.IndexFunc(c.UnknownLength, func(u position.UnknownLength) bool { return u.Segment == id })
	if i < 0 {
		return position.UnknownLength{}, false
	}
	return c.UnknownLength[i], true
}

// unreadOf returns where the uncommitted part of a segment begins, and the earliest that it can have arrived.
func unreadOf(snap *position.Snapshot, id segment.ID) (from, since int64) {
	u, _ := unknownLength(snap.Last(), id)
	if skip, ok := snap.State.Skipped[id]; ok {
		return min(skip.From, snap.State.Base[id]), min(skip.Since, cmp.Or(u.Since, skip.Since))
	}
	return snap.State.Base[id], u.Since
}

// spent returns the segments that nothing can need any more, given the last window that the center has confirmed.
func spent(snap *position.Snapshot, segments []segment.State, confirmed time.Time) (ids []segment.ID) {
	if snap.State == nil {
		return nil
	}
	replayed := map[segment.ID]bool{}
	for _, c := range snap.Positions {
		for _, r := range c.Ranges {
			replayed[r.Segment] = true
		}
	}
	sealed := cmp.Or(snap.Position(snap.State.Sealed), new(position.Position))
	needed := map[string]bool{} // the writers whose other segments may define what a hole did
	for _, s := range segments {
		skip, skipped := snap.State.Skipped[s.ID]
		skipped = skipped && (!s.Lost || skip.From < s.Length)
		held := !s.Lost && slices.ContainsFunc(snap.State.Retained, func(h position.Retained) bool {
			_, has := h.Segments[s.ID]
			return has && (time.Unix(0, h.Window).After(confirmed) || h.Contested && !snap.Judged(h.Window))
		})
		committed := s.Closed && max(snap.State.Base[s.ID], s.Counted) >= s.Length && !replayed[s.ID] && !skipped && !held
		if u, _ := unknownLength(sealed, s.ID); committed && !s.Lost || u.Lost && (committed || s.Away) { // a loss is marked first
			ids = append(ids, s.ID)
		} else if s.Holed {
			needed[s.Writer] = true
		}
	}
	return slices.DeleteFunc(ids, func(id segment.ID) bool { return needed[id.Writer()] })
}
