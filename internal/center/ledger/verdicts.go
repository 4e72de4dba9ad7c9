package ledger

import (
	"maps"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/link/coverage"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// Each model comes with a record of the bytes of the log that it counted. Of two that may share a span, only one counts.
// The other is stored and summed all the same, since it may come to count later. Package coverage has the rules.

// Verdict is kept in the Head for each model that does not count, or once did not.
type Verdict struct {
	Standing coverage.Standing
	// Changes is how often the model has begun or ceased to count.
	Changes int
	// Changed is the window that was next when it last did so, other than on its arrival. Blocks from before then are outdated.
	Changed time.Time `json:",omitzero"`
	// Window is the model's own, and Reach spans those that it has data for.
	Window time.Time
	Reach  Period
}

// standing returns that of the model of a record in r.models.
func (r *Region) standing(rec *Record) coverage.Standing {
	switch v, judged := r.Verdicts[rec.Hash]; {
	case rec.Lost != "":
		return coverage.Unknown
	case judged && v.Standing != coverage.Counted:
		return v.Standing
	case r.Replaced(rec):
		return coverage.Settled
	}
	return coverage.Counted
}

// uncounted reports whether a verdict keeps the model of a record, which may be nil, out of all answers.
func (r *Region) uncounted(rec *Record) bool {
	if rec == nil {
		return false
	}
	v, judged := r.Verdicts[rec.Hash]
	return judged && v.Standing != coverage.Counted
}

// coveredSince returns the time from which all data that the center has counted is in models whose coverage it has.
// That is lost when a record is folded or expires, and releases up to 1672ed94 sent none.
func (r *Region) coveredSince(h *Head) (since time.Time) {
	if h.Uncovered != nil {
		since = *h.Uncovered
	} else {
		for _, runs := range r.writers() {
			for _, c := range runs.all() {
				since = clock.Later(since, c.AppliedAt)
			}
		}
	}
	for _, runs := range [...][]*Record{r.merged, r.folded} {
		if n := len(runs); n > 0 {
			since = clock.Later(since, clock.Later(runs[n-1].AppliedAt, runs[n-1].End))
		}
	}
	for _, rec := range r.foldedSeconds {
		since = clock.Later(since, rec.AppliedAt)
	}
	if !r.Horizon.Sums.IsZero() {
		since = clock.Later(since, r.Horizon.Sums.Add(span.MaxEarly))
	}
	return since
}

// comparable reports whether coverage alone can tell if an entry's model shares spans with a counted one. If not, writers.go guesses.
func (r *Region) comparable(h *Head, e *spool.Entry, covered []byte) bool {
	return covered != nil && (e.Arrived.IsZero() || !e.Arrived.Before(r.coveredSince(h)))
}

// judge decides whether an arrival's model counts, and which others then do. It reports whether coverage could tell.
func (b *transaction) judge(a *arrival) bool {
	rec, c := a.record, b.hearing.arrived[a]
	if b.head.Uncovered == nil {
		b.head.Uncovered = new(b.before.coveredSince(&b.head))
	}
	if c == nil {
		if !rec.Oldest.IsZero() {
			b.head.Uncovered = new(clock.Later(*b.head.Uncovered, clock.Later(rec.AppliedAt, rec.End)))
		}
		return false
	}
	rec.Coverage, rec.Outline, b.hearing.records[c.ID] = c.ID, c.Took.Outline(), rec
	if b.hearing.unreadable || !b.before.comparable(&b.head, &a.Entry, a.Coverage) {
		b.hearing.judge.Assume(c)
		return false
	}
	b.hearing.judge.Admit(c)
	verdicts := map[string]Verdict{}
	maps.Copy(verdicts, b.head.Verdicts)
	maps.DeleteFunc(verdicts, func(_ string, v Verdict) bool { return b.expired(clock.Later(v.Window, v.Reach.To)) })
	for id, standing := range b.hearing.judge.Standings() {
		b.pronounce(verdicts, b.hearing.records[id], standing, id == c.ID)
	}
	b.head.Verdicts = verdicts
	return true
}

// pronounce changes a model's verdict to a standing.
func (b *transaction) pronounce(verdicts map[string]Verdict, rec *Record, standing coverage.Standing, arrives bool) {
	v, judged := verdicts[rec.Hash]
	counted, counts := !judged || v.Standing == coverage.Counted, standing == coverage.Counted
	if counted == counts && standing != coverage.Settled { // the judge may not have been shown what settled it
		return
	}
	if counted && !arrives { // only models that have all its spans can replace it
		standing = coverage.Settled
	}
	if v.Standing, v.Window = standing, rec.Start; counted != counts {
		if v.Changes++; !arrives {
			v.Changed, b.replaces = b.head.Next, true
		}
	}
	if !rec.Oldest.IsZero() {
		if v.Reach = (Period{rec.Oldest, rec.Newest.Add(rec.Length)}); counts {
			b.note("counted-"+rec.Hash, reachNote(mark.SecondCounted, rec, rec.Oldest, rec.Newest))
		}
	}
	verdicts[rec.Hash] = v
}

// markRefused calls add for the windows that may lack a refused model's spans.
func (r *Region) markRefused(add func(start, end time.Time, reason mark.Reason)) {
	for _, v := range r.Verdicts {
		if v.Standing == coverage.Refused {
			add(v.Reach.From, v.Reach.To, mark.ModelRefused.With(v.Window.Format(time.RFC3339)))
		}
	}
}
