package leader

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/edge/position"
	"tracefold/internal/edge/segment"
	"tracefold/internal/edge/shard"
	"tracefold/internal/link/coverage"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// commit works out what committing the region's next window changes. It does no I/O, and reads no clock.
type commit struct {
	schedule position.Schedule
	snap     *position.Snapshot
	results  []shard.Result
	unproven []coord.Stretch
	window   int64
	seal     *position.Position
	replay   []*position.Position // those from the window's end on, which stay

	state       position.State
	added       position.Fingerprints
	marks       spool.Marks
	deferredOps []coord.Op
	consumed    *position.Consumed
	coverage    *coverage.Record
	contested   bool // see position.Retained
	forget      []*position.Fingerprints
}

// newCommit needs a snapshot whose next window is sealed, the result of each of its tenures
// in their order, the windows that the model has data for, and what the voters cannot vouch for.
func newCommit(schedule position.Schedule, snap *position.Snapshot, results []shard.Result, held []model.WindowSummary, unproven []coord.Stretch) *commit {
	c := &commit{schedule: schedule, snap: snap, results: results, unproven: unproven, window: snap.State.Next, state: *snap.State}
	end := schedule.End(c.window)
	done := slices.IndexFunc(snap.Positions, func(k *position.Position) bool { return k.Time >= end })
	c.seal = snap.Positions[slices.IndexFunc(snap.Positions, func(k *position.Position) bool { return schedule.Seals(k.Time, c.window) })]
	c.replay = snap.Positions[done:]
	c.state.Next, c.state.Replay, c.state.Sealed, c.state.Base = end, c.replay[0].Seq, c.seal.Seq, snap.Offsets(done)
	c.state.NoRoom, c.state.UnblankedUntil = false, snap.UnblankedUntil()
	if c.state.Terms = position.TermsAfter(c.state.Terms, snap.Positions[:done]); c.state.Replayed.Before <= end {
		c.state.Replayed = position.Replayed{}
	}

	c.added = position.Fingerprints{Window: c.window, Accepting: c.seal.Accepting, Newest: c.window, Seal: c.seal.Point()}
	c.added.Unversioned = snap.Positions[0].Unversioned()
	if len(held) > 0 {
		c.added.Newest = held[len(held)-1].Start.UnixNano()
	}
	for _, since := range waited(snap.Positions[:c.seal.Seq+1-snap.Positions[0].Seq]) {
		c.counted(since)
	}
	c.updateSkips()
	c.describe(coverage.NewID())
	lostAside := c.updateDeferred()
	if p := c.state.CountsOnly; p != nil && p.Window < end {
		c.state.CountsOnly = nil
	}

	c.markOutages()
	c.markPushback()
	c.markGrace()
	c.markLosses(lostAside)
	c.forget = c.surplus()
	c.markForgotten()
	if unread := slices.Min(append(waits(&c.state, c.seal, unproven), math.MaxInt64)); unread < schedule.Deadline(c.window) {
		c.marks.Unread = time.Unix(0, unread)
	}
	return c
}

// assign sets the assignments that follow the commit. latest is the State that it replaces.
// If that was interrupted and has needed a checkpoint, nodes keep dying, and the shards store their next window without waiting for another death.
//
// It evens the assignments out, unless a node may yet return and they can stay for one more window. It reports whether they have stayed.
func (c *commit) assign(latest *position.State, workers []worker, mayReturn bool) (stayed bool) {
	c.state.Assignments, c.state.Issued, c.state.OnlyOnce = latest.Assignments, latest.Issued, false
	c.state.Interrupted = latest.Interrupted && latest.StandIns() > 0
	if stayed = mayReturn && canStay(latest, workers); !stayed {
		balance(&c.state, workers)
	}
	return stayed
}

// waits returns, for each piece of acknowledged data that the model lacks, the earliest time at which it can have
// arrived. st is the State after the commit.
func waits(st *position.State, seal *position.Position, unproven []coord.Stretch) (since []int64) {
	for _, u := range seal.UnknownLength {
		if !u.Lost {
			since = append(since, u.Since)
		}
	}
	for _, skip := range st.Skipped {
		since = append(since, skip.Since)
	}
	for _, f := range st.Deferred {
		if !f.Partitions.Empty() {
			since = append(since, f.Arrivals...)
		}
	}
	for _, s := range unproven {
		if s.Until.IsZero() {
			since = append(since, s.Since.UnixNano())
		}
	}
	return since
}

// waited returns the earliest arrival of each range that came before the cut that has it was begun.
func waited(cuts []*position.Position) (since []int64) {
	for _, k := range cuts {
		for _, r := range k.Ranges {
			if r.Since != 0 {
				since = append(since, r.Since)
			}
		}
	}
	return since
}

// counted notes that this window may have counted data that had been waiting since a time. Other data from that time may
// hold copies of the same spans, and may be read much later. So the window's fingerprints must be kept until it has been.
func (c *commit) counted(since int64) {
	c.added.Reach = max(c.added.Reach, time.Duration(c.seal.Time-since))
}

// updateSkips ends the skips that this model makes up for, and adds its own.
func (c *commit) updateSkips() {
	skips, offsets := map[segment.ID]position.UnreadRange{}, c.snap.Offsets(len(c.snap.Positions))
	for id, skip := range c.snap.State.Skipped {
		if by, to := publishedAgain(c.snap, id, c.seal.Seq); by == nil {
			skips[id] = skip
		} else if u, _ := unknownLength(c.seal, id); u.Lost && to < offsets[id] { // it is lost from there on, unless a holder returns
			skips[id] = position.UnreadRange{From: to, Since: skip.Since}
		}
	}
	for _, r := range c.results {
		for _, s := range r.Skipped {
			skipFrom(skips, s.Segment, position.UnreadRange{From: s.From, Since: s.Since})
		}
	}
	c.state.Skipped = skips
}

// skipFrom widens a segment's unread range so that it includes s.
func skipFrom(skips map[segment.ID]position.UnreadRange, id segment.ID, s position.UnreadRange) {
	old := cmp.Or(skips[id], s)
	skips[id] = position.UnreadRange{From: min(old.From, s.From), Since: min(old.Since, s.Since)}
}

// note puts a permanent mark on the windows between two times. Notes with the same reason are joined, so there are only
// ever a few.
func (c *commit) note(from, to int64, reason string) {
	n := spool.Note{Reason: reason, From: time.Unix(0, from), To: time.Unix(0, to)}
	if i := slices.IndexFunc(c.marks.Notes, func(old spool.Note) bool { return old.Reason == reason }); i >= 0 {
		old := &c.marks.Notes[i]
		old.From, old.To = clock.Earlier(old.From, n.From), clock.Later(old.To, n.To)
	} else {
		c.marks.Notes = append(c.marks.Notes, n)
	}
}

// markOutages marks the window unless evidence covers it.
func (c *commit) markOutages() {
	if down := c.downIn(position.Period{From: c.window, To: c.state.Next}); down > 0 {
		c.note(c.window, c.state.Next, downFor(down))
	}
	if c.seal.Ahead > leastJump {
		c.note(c.window, c.state.Next, spool.SealedEarly)
	}
}

// downIn returns for how long in a period no evidence shows that the region took data, or 0 if that is only a sliver.
func (c *commit) downIn(p position.Period) time.Duration {
	p.From = max(p.From, c.snap.Positions[0].Since) // only a region's first window begins before its cuts do
	if last := c.snap.Last(); last.Proves() {       // the grace may be too short for the next probe
		p.To = min(p.To, last.Proven)
	}
	down := p.Overlap(p)
	withdrawn := int64(math.MaxInt64)
	for _, k := range slices.Backward(c.snap.Positions) { // what is withdrawn ends where all evidence so far does
		if k.Withdrawn.To != 0 {
			withdrawn = min(withdrawn, k.Withdrawn.From)
		}
		for _, up := range k.Up {
			up.To = min(up.To, withdrawn)
			down -= up.Overlap(p)
		}
	}
	if down <= position.Every/10 {
		return 0
	}
	return down
}

func (c *commit) markPushback() {
	if refusing, refused, why := c.pushbackIn(position.Period{From: c.window, To: c.state.Next}); refusing > 0 {
		c.note(c.window, c.state.Next, fmt.Sprintf(spool.PushedBack+" for %.0f s and refused %d requests: %s",
			max(refusing.Seconds(), 1), refused, cmp.Or(why, "a node was short of memory or disk")))
	}
}

// pushbackIn returns for how long in a period the region refused requests, how many, and why.
func (c *commit) pushbackIn(p position.Period) (refusing time.Duration, refused int64, why string) {
	for _, k := range c.snap.Positions {
		answering := position.Period{From: k.Since, To: min(k.Time, k.Since+int64(Silence))}
		part, whole := answering.Overlap(p), answering.Overlap(answering)
		// A cut comes just past each window's end, so a sliver of one does not count.
		if (k.Pushback != "" || k.Refused > 0) && part > min(position.Every, whole)/3 {
			refusing, why = refusing+part, cmp.Or(why, k.Refusal(), k.Cause)
			refused += int64(math.Round(float64(k.Refused) * float64(part) / float64(whole)))
		}
	}
	return refusing, refused, why
}

// markGrace deals with a region that took data throughout the window, but turned senders away before the seal.
// If the window's own spans usually still come then, it is marked. Otherwise the note covers no time.
// Either way it tells the center, which knows what earlier windows a model usually has late spans for.
func (c *commit) markGrace() {
	turnedAway := func(from, to int64) bool {
		refusing, _, _ := c.pushbackIn(position.Period{From: from, To: to})
		return refusing > 0 || c.downIn(position.Period{From: from, To: to}) > 0
	}
	var tail time.Duration
	for _, k := range c.snap.Positions {
		tail = max(tail, k.Tail)
	}
	switch end := c.state.Next; {
	case turnedAway(c.window, end) || !turnedAway(end, c.schedule.Deadline(c.window)):
	case turnedAway(end, end+int64(tail)):
		c.note(c.window, end, spool.LateTurnedAway)
	default:
		c.note(c.window, c.window, spool.LateTurnedAway)
	}
}

// markLosses marks every window in which lost data could have counted, as it may have held late spans and early ones.
func (c *commit) markLosses(aside []int64) {
	arrivedBetween := func(from, to int64, reason string) { c.note(from-int64(span.MaxLate), to+int64(span.MaxEarly), reason) }
	for _, since := range aside {
		arrivedBetween(since, c.seal.Time, spool.DataLost)
	}
	for _, u := range c.seal.UnknownLength {
		if u.Lost {
			arrivedBetween(u.Since, c.seal.Time, spool.DataLost)
		}
	}
	offsets := c.snap.Offsets(len(c.snap.Positions))
	maps.DeleteFunc(c.state.Skipped, func(id segment.ID, skip position.UnreadRange) bool {
		_, exists := offsets[id]
		if !exists {
			arrivedBetween(skip.Since, c.seal.Time, spool.DataLost)
		}
		return !exists
	})
	if slices.ContainsFunc(c.results, func(r shard.Result) bool { return r.Unreadable > 0 }) {
		arrivedBetween(c.window, c.seal.Time, spool.ProfilesLost)
	}
	for _, s := range c.unproven {
		if !s.Until.IsZero() {
			arrivedBetween(s.Since.UnixNano(), s.Until.UnixNano(), s.Reason)
		}
	}
}

// hasFiles reports whether the shards have staged any, so that the window needs a record and a receipt.
func (c *commit) hasFiles() bool {
	return slices.ContainsFunc(c.results, func(r shard.Result) bool { return r.Fingerprints != nil || r.Deferred != nil })
}

// fingerprints returns the window's record, with the files that its shards have staged.
func (c *commit) fingerprints() position.Fingerprints {
	added := c.added
	for i, r := range c.results {
		if r.Fingerprints != nil {
			added.Files = append(added.Files, position.FingerprintFile{File: *r.Fingerprints, Partitions: c.snap.State.Assignments[i].Partitions})
		}
	}
	return added
}

// ops returns the writes of the commit, all but the spool's. Those that cannot wait are three for
// each tenure at most. Fingerprints are deleted as far as there is room.
func (c *commit) ops() []coord.Op {
	consumed := c.updateConsumed()
	ops := slices.Concat([]coord.Op{c.state.Put(), c.replay[0].DeleteEarlier()}, c.deferredOps, consumed)
	for _, r := range c.results {
		if r.Fingerprints != nil {
			ops = append(ops, r.Stored.Op())
		}
	}
	if added := c.fingerprints(); c.hasFiles() {
		ops = append(ops, added.Put())
	}
	for _, s := range c.unproven {
		if !s.Until.IsZero() {
			ops = append(ops, s.Reported)
		}
	}
	for _, f := range c.forget {
		if !coord.Fits(ops) {
			break
		}
		ops = append(ops, deletion(f)...)
	}
	if f := c.slimmed(); f != nil {
		ops = append(ops, f.Put())
	}
	return ops
}
