package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// maxNotes is the most notes kept in one record. Past it some are joined.
const maxNotes = 16

// transaction turns arrivals into one transaction. It does no I/O.
type transaction struct {
	change
	before   *Region
	head     Head
	hearing  *hearing
	notes    map[string]notes // of the arrival being added, by name
	booked   []*arrival       // so far, but for second models
	replaces bool             // an earlier model begins or ceases to count
	last     time.Time        // the latest AppliedAt
}

// add books an arrival with a few operations of bounded size, whatever its entry holds.
func (b *transaction) add(a *arrival) {
	b.notes = map[string]notes{}
	if b.ops = append(b.ops, a.files...); a.merged != nil && !a.conflict {
		b.bookMerged(a)
	} else {
		b.book(a)
		b.noteLacks(a)
	}
	for name, ns := range b.notes {
		b.put(kindNotes, name, ns)
	}
}

func (b *transaction) book(a *arrival) {
	rec := a.record
	if a.conflict {
		b.bookSecond(a)
		return
	}
	if b.head.Epoch > 0 && a.Sealer != b.head.Sealer && a.SealerStarted.After(a.Start) {
		rec.Resumed = a.SealerStarted
		if n := len(b.head.CenterRestores); n > 0 && rec.Start.Before(b.head.Broke) { // its own snapshot may have had the windows since in its spool
			b.note(rec.Hash, rec.maybeRestored(b.head.CenterRestores[n-1]))
		}
	}
	switch {
	case b.head.Epoch == 0:
		b.head = Head{First: b.before.firstListed(&a.Entry), Epoch: 1, Writers: writers{}, Uncovered: new(time.Time)}
		b.head.Next = b.head.First
		if b.head.First.Before(a.Start) {
			b.head.Epoch++
			b.breakChain(rec, "the center was rebuilt")
		} else if p := b.before.Heartbeat; p.showsRebuild(a.Start) {
			b.head.First = clock.Earlier(p.Began, b.head.First)
			b.head.Next, b.head.Epoch = b.head.First, 2
			b.breakChain(rec, "the region was rebuilt or restored from a backup")
		}
	case a.Prev == b.head.Hash && a.Start.After(b.head.Next): // the region left out windows in which no span can count
		b.loseUntil(rec, spool.Down)
	case a.Prev != b.head.Hash || !a.Start.Equal(b.head.Next):
		b.head.Epoch++
		skipped := a.First.Equal(b.head.Chain) && a.Length == b.head.Length && a.Start.After(b.head.Next) // a restored region alone skips no window
		reach := a.Reach
		if !skipped || !a.Follows(b.head.Sealer, b.head.Next) { // or the region may have been restored too
			b.restart(a)
			reach = spool.Reach{}
		}
		if skipped && !a.Salvaged {
			b.centerRestored(Period{b.head.Next, rec.Start})
			b.breakWithin(reach, rec, "the center was restored from a backup")
		} else {
			b.breakChain(rec, "the region was rebuilt or restored from a backup")
		}
	}
	if !a.Restored.IsZero() && !a.Restored.Equal(b.head.Restored) { // the chain may show nothing
		b.head.Restored, b.head.Relearning, b.head.ForgottenTimes = a.Restored, relearn, b.head.BadTimes
		b.note(rec.Hash, spool.Note{
			Reason: mark.RegionRestored.With(a.Restored.Format(time.RFC3339)).String(),
			From:   cmp.Or(a.RestoredFrom, rec.Start).Add(-span.MaxLate), To: a.Restored.Add(span.MaxEarly),
		})
	}
	b.head.Chain, b.head.Sealer = a.First.UTC(), a.Sealer
	b.head.Next, b.head.Length, b.head.Hash = rec.End, rec.Length, rec.Hash
	if rec.Epoch = b.head.Epoch; a.again {
		b.head.Reapplied = rec.End
	}
	if rec.AppliedAt = b.now(); rec.Lost != "" {
		b.noteReach(a, mark.HeldByLostModel)
	}
	b.noteWriters(a, b.judge(a))
	b.mark(a)
	b.booked = append(b.booked, a)
	b.put(kindWindow, timeName(rec.Start), rec)
}

// relearn covers the horizon, and the way from an acknowledgement to its model.
const relearn = spool.Horizon + 5*time.Minute

// mark books what an arrival's model cannot vouch for.
func (b *transaction) mark(a *arrival) {
	rec := a.record
	if forgotten := clock.Later(a.Forgotten, b.head.Forgotten); !rec.Oldest.IsZero() && rec.Oldest.Before(forgotten) {
		rec.Forgotten = forgotten
	}
	// Data with a bad clock counts at its arrival, so no restart keeps a resend from the first copy.
	b.head.BadTimes = b.head.BadTimes.With(a.BadTimes)
	if b.head.Relearning > 0 && (a.BadClocks || len(rec.BadClocks) > 0) || a.BadTimes.Overlaps(b.head.ForgottenTimes) {
		b.note(rec.Hash, spool.Note{Reason: spool.Unchecked, From: rec.Start, To: rec.lastUse()})
	}
	if len(a.Notes) == 0 { // the region accepted data throughout
		b.head.Relearning = max(b.head.Relearning-rec.Length, 0)
	}
	for _, n := range a.Notes {
		switch code := mark.Read(n.Reason).Code; {
		case code == mark.Unread: // it will be replaced, so no other may be joined to it
			b.note(rec.Hash+"-unread", n)
		case code == mark.LateTurnedAway:
			if n.From.Before(n.To) {
				b.note(rec.Hash, n)
			}
			b.noteLateSpans(rec.Hash, spool.Note{From: rec.Start, To: rec.End})
		case code.TurnedAway():
			b.note(rec.Hash, n)
			b.noteLateSpans(rec.Hash, n)
		default:
			b.note(rec.Hash, n)
		}
	}
	if b.head.Unread = nil; a.Version > 0 {
		b.head.Unread = &a.Unread
	}
	// The entries that were spooled before a withdrawal do not know of it.
	recounts := slices.DeleteFunc(append(slices.Clone(b.head.Recounts), a.Recount), func(r spool.Recount) bool { return !a.Start.Before(r.Until) })
	for _, r := range recounts {
		if unread := b.head.Unread; unread == nil || unread.IsZero() || r.Since.Before(*unread) {
			b.head.Unread = &r.Since
		}
	}
	b.head.Recounts = recounts
}

// loseUntil records any windows between the last one and rec as lost.
func (b *transaction) loseUntil(rec *Record, why string) {
	if gap := b.head.Next; gap.Before(rec.Start) {
		b.put(kindWindow, timeName(gap), &Record{Start: gap, End: rec.Start, Length: rec.Length, Epoch: b.head.Epoch, Lost: why, AppliedAt: b.now()})
	}
}

// breakChain records that rec does not follow the last window. Nobody knows what
// was in between, so every window that it could have added to is incomplete.
func (b *transaction) breakChain(rec *Record, why string) { b.breakWithin(spool.Reach{}, rec, why) }

// breakWithin is breakChain, for a region that may know how far the entries in between reached.
func (b *transaction) breakWithin(reach spool.Reach, rec *Record, why string) {
	b.loseUntil(rec, why)
	b.head.Broke = clock.Later(b.before.now(), rec.End)
	from, to, known := reach.Since(b.head.Next)
	whole, outages := b.wholeModels(b.head.Next)
	if !known {
		from, to = b.head.Next.Add(-span.MaxLate), rec.End.Add(span.MaxEarly)
	} else if lags := dueLags(whole, outages, Period{b.head.Next, rec.Start}); len(lags) > 0 { // an outage among those entries would have marked so far back
		from = clock.Earlier(from, b.head.Next.Add(-lags[0]))
	}
	if unread := b.head.Unread; unread != nil && !unread.IsZero() { // that may never be read now
		from = clock.Earlier(from, clock.Earlier(b.head.Next, *unread).Add(-span.MaxLate))
	}
	b.note(rec.Hash, spool.Note{
		Reason: mark.ChainBroken.With(why + " before " + rec.Start.Format(time.RFC3339)).String(),
		From:   from, To: clock.Later(to, rec.Start),
	})
}

// restart records that the region may have lost its fingerprints before an arrival, so a span that
// is replayed or sent again may be in a model on each side.
func (b *transaction) restart(a *arrival) {
	b.head.Restarts = append(slices.DeleteFunc(slices.Clone(b.head.Restarts), b.expired), a.record.Start)
	b.head.ForgottenTimes = b.head.BadTimes
	b.head.Relearning, b.head.Forgotten = relearn, clock.Later(b.head.Forgotten, b.head.Writers.forgottenBy(&a.Entry))
}

// centerRestored records that the center had confirmed some windows, and no longer has them.
func (b *transaction) centerRestored(lost Period) {
	expired := func(p Period) bool { return b.expired(p.To) }
	b.head.CenterRestores = append(slices.DeleteFunc(slices.Clone(b.head.CenterRestores), expired), lost)
}

// expired reports whether what happened at a time can bear on no window that is kept.
func (b *transaction) expired(t time.Time) bool {
	return t.Add(2 * span.MaxLate).Before(b.before.Horizon.Sums)
}

// noteReach marks the windows that an arrival's model has data for.
func (b *transaction) noteReach(a *arrival, reason mark.Code) {
	if !a.Oldest.IsZero() {
		b.note(a.record.Hash, reachNote(reason, a.record, a.Oldest, a.Newest))
	}
}

func reachNote(reason mark.Code, rec *Record, oldest, newest time.Time) spool.Note {
	return spool.Note{Reason: reason.With(rec.Start.Format(time.RFC3339)).String(), From: oldest, To: newest.Add(rec.Length)}
}

func (b *transaction) note(name string, n spool.Note) {
	n.ID, n.Reason = "", fmt.Sprintf("%.500s", n.Reason)
	b.notes[name] = b.notes[name].with(n, maxNotes)
}

// with adds a note. Past so many, two are joined.
func (ns notes) with(n spool.Note, most int) notes {
	touching := func(old spool.Note) bool {
		return old.Reason == n.Reason && !old.From.After(n.To) && !n.From.After(old.To)
	}
	if i := slices.IndexFunc(ns, touching); i >= 0 {
		ns[i] = joined(ns[i], n)
	} else if ns = append(ns, n); len(ns) > most {
		a, b := ns.nearest()
		ns[b] = joined(ns[a], ns[b])
		ns = slices.Delete(ns, a, a+1)
	}
	return ns
}

// nearest returns the two notes of one reason that have the least time between them, since joining them marks that time too.
// If all reasons differ, it returns the oldest two.
func (ns notes) nearest() (a, b int) {
	a, b = 0, 1
	least := time.Duration(math.MaxInt64)
	for j, y := range ns {
		for i, x := range ns[:j] {
			if x.Reason != y.Reason {
				continue
			}
			if between := max(y.From.Sub(x.To), x.From.Sub(y.To)); between < least {
				a, b, least = i, j, between
			}
		}
	}
	return a, b
}

func joined(a, b spool.Note) spool.Note {
	return spool.Note{Reason: b.Reason, From: clock.Earlier(a.From, b.From), To: clock.Later(a.To, b.To)}
}

// now is the time of applying. It rises from window to window though the
// centers' clocks differ, unless one was wrong by over an hour.
func (b *transaction) now() time.Time {
	if n := len(b.before.Records); b.last.IsZero() && n > 0 {
		b.last = b.before.Records[n-1].AppliedAt
	}
	b.last = rising(b.last, b.before.now())
	return b.last
}

// rising returns now, or just after last if that is less than an hour later.
func rising(last, now time.Time) time.Time {
	if !now.After(last) && last.Sub(now) < time.Hour {
		return last.Add(time.Microsecond)
	}
	return now
}
