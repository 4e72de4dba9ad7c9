package ledger

import (
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// Outages returns the runs of windows in an aligned range that have no spans at all, from an incomplete one on.
// They say no more of the region's traffic than a gap does: its senders may still be waiting to try again.
func (r *Region) Outages(from, to time.Time) (runs []Range) {
	marks := r.Incomplete(from, to)
	if len(marks) == 0 {
		return nil
	}
	for _, w := range r.Windows(marks[0].Start, to, r.First) {
		goesOn := len(runs) > 0 && runs[len(runs)-1].End.Equal(w.Start)
		if w.State == Applied && w.Spans == 0 && (len(w.Incomplete) > 0 || goesOn) {
			runs = append(runs, Range{Region: r.Name, Start: w.Start, End: w.End, State: Applied})
		}
	}
	return mark.Join(runs)
}

// An outage records nothing of what it turned away, so the models before it must say which windows those spans were of.
// See journal/outage-marks.md.

// noteLateSpans marks the windows that a model usually adds to, as the region turned senders away while this one was open.
func (b *transaction) noteLateSpans(name string, outage spool.Note) {
	whole, outages := b.wholeModels(outage.From)
	for _, lag := range dueLags(whole, outages, Period{outage.From, outage.To}) {
		from, to := outage.From.Add(-lag), clock.Earlier(outage.To.Add(-lag), whole[len(whole)-1].End) // later windows have the outage's own mark
		if from.Before(to) {
			b.note(name, spool.Note{Reason: spool.LateTurnedAway, From: from, To: to})
		}
	}
}

// habitsWithin is how far back the models are read for that.
const habitsWithin = 2 * time.Hour

// wholeModels returns the last records before a time whose windows had no outage, and the outages that their late spans may be from.
func (b *transaction) wholeModels(before time.Time) (whole []*Record, outages spool.Times) {
	add := func(why mark.Code, from, to time.Time) {
		if why.TurnedAway() {
			outages = append(outages, [2]int64{from.Unix(), to.Add(-1).Unix()})
		}
	}
	records := slices.Clone(within(b.before.Records, before.Add(-span.MaxLate), before))
	for _, m := range b.before.Incomplete(before.Add(-2*span.MaxLate), before) {
		add(m.Reason.Code, m.Start, m.End)
	}
	for _, a := range b.booked { // after a cut link, the models before an outage come together with it
		if a.Start.Before(before) {
			records = append(records, a.record)
		}
		for _, n := range a.Notes {
			add(mark.Read(n.Reason).Code, n.From, n.To)
		}
	}
	for _, rec := range slices.Backward(records) {
		if rec.Merged != nil || len(whole) > 0 && whole[0].Start.Sub(rec.Start) > habitsWithin {
			break
		}
		if rec.Lost == "" && !outages.Overlaps(timesOf([]time.Time{rec.Start}, rec.Length)) {
			whole = append(whole, rec)
		}
	}
	slices.Reverse(whole)
	return whole, outages
}

// dueLags returns how far before their own windows the models of an outage would have had spans, longest first.
func dueLags(models []*Record, outages spool.Times, outage Period) (lags []time.Duration) {
	habits := map[time.Duration]habit{}
	for i, rec := range models {
		for share := range rec.Shares(rec.Oldest, rec.Start) {
			if outages.Overlaps(timesOf([]time.Time{share.Window}, rec.Length)) { // its senders had to wait, which is no habit of theirs
				continue
			}
			lag := rec.Start.Sub(share.Window)
			habits[lag] = habits[lag].with(i, share.Spans)
		}
	}
	for _, lag := range slices.Backward(slices.Sorted(maps.Keys(habits))) {
		if habits[lag].due(models, outage) {
			lags = append(lags, lag)
		}
	}
	return lags
}

// habit says in which of a list of models there were spans of one lag. Models are given by their index.
type habit struct {
	times, first, last int
	pause              int    // the longest from one of those models to the next
	running            bool   // the last two were adjacent
	spans              uint64 // of the last
}

func (h habit) with(model int, spans uint64) habit {
	if h.times == 0 {
		return habit{times: 1, first: model, last: model}
	}
	return habit{h.times + 1, h.first, model, max(h.pause, model-h.last), model == h.last+1, spans}
}

// due reports whether the lag would have come again in an outage that follows the models.
// Stray spans are often equally late by chance, so a lag must either be frequent or keep a schedule.
func (h habit) due(models []*Record, outage Period) bool {
	const often, missedTurns, manySpans = 10, 3, 10
	lasted, idle := h.last-h.first, len(models)-h.last
	switch {
	case idle > min(lasted, missedTurns*h.pause): // it came once, or has ended
		return false
	case lasted <= often*(h.times-1) || h.running && idle == 1:
		return true
	case h.spans < manySpans && (h.times < 3 || lasted != h.pause*(h.times-1)): // only many spans or even pauses show a schedule
		return false
	}
	// A job's run may fall into the model before or after the expected one.
	last := models[h.last]
	period := time.Duration(h.pause) * last.Length
	next := last.Start.Add(period)
	for next.Add(last.Length).Before(outage.From) {
		next = next.Add(period)
	}
	return !next.After(outage.To)
}
