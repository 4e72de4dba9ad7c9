package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/span"
)

// Most marks are worked out from the records for each query. So before records go, what they say is written down as runs of windows.
// Marks stay out of the blocks, since a later delivery can mark any earlier window.

// pastKind tells the lists of such runs apart.
type pastKind string

const (
	pastLost       pastKind = "lost"       // no model
	pastModelless  pastKind = "modelless"  // no model, but spans from others; this overrides pastLost
	pastIncomplete pastKind = "incomplete" // see Region.Incomplete
	pastUnjoined   pastKind = "unjoined"   // see View.Unjoined
	pastElsewhere  pastKind = "elsewhere"  // see View.Elsewhere
	pastOrphaned   pastKind = "orphaned"   // see Region.WithOrphans
	pastExposed    pastKind = "exposed"    // likewise
	pastMisnested  pastKind = "misnested"  // see Region.Misnested
	pastUnnested   pastKind = "unnested"   // see Region.Unnested
	pastBadClock   pastKind = "bad-clock"  // the Detail is the service
	pastCounted    pastKind = "counted"    // some model had data for them; see Region.firstFor
	pastNoDetails  pastKind = "no-details" // a model went before a block had its details
)

// maxPastRuns is the most runs of one kind under one key, and a key takes those of 30 days. Past it, near runs are joined.
const maxPastRuns = 256

// pastMarks is the value of such a key.
type pastMarks map[pastKind][]Range

func (m pastMarks) lastUse() (t time.Time) {
	for _, runs := range m {
		for _, run := range runs {
			t = clock.Later(t, run.End)
		}
	}
	return t
}

// addWindows adds a run for each of r's windows in a list.
func (m pastMarks) addWindows(kind pastKind, r *Region, windows []time.Time) {
	for _, w := range windows {
		m[kind] = append(m[kind], Range{Region: r.Name, Start: w, End: r.End(w.Add(1))})
	}
}

// addShares adds a run for each window that a model adds to.
func (m pastMarks) addShares(kind pastKind, r *Region, rec *Record) {
	for share := range rec.Shares(rec.Oldest, rec.lastUse()) {
		if r.Adds(rec, share.Window) {
			m[kind] = append(m[kind], Range{Start: share.Window, End: share.Window.Add(rec.Length)})
		}
	}
}

// pastRuns returns the parts of a kind's runs that are in a range and have not expired, in order.
func (r *Region) pastRuns(kind pastKind, from, to time.Time) (runs []Range) {
	from = clock.Later(from, r.Horizon.Sums)
	for _, marks := range r.past {
		for _, run := range marks[kind] {
			if run.End.After(from) && run.Start.Before(to) && from.Before(to) {
				run.Start, run.End = clock.Later(run.Start, from), clock.Earlier(run.End, to)
				runs = append(runs, run)
			}
		}
	}
	slices.SortFunc(runs, mark.Compare)
	return mark.Join(runs)
}

// withPast returns some windows of an aligned range, which are in order, and those of a kind's runs.
func (r *Region) withPast(kind pastKind, from, to time.Time, windows []time.Time) []time.Time {
	for _, run := range r.pastRuns(kind, from, to) {
		for t, _ := r.Align(run.Start, run.End); t.Before(run.End); t = r.End(t.Add(1)) {
			windows = append(windows, t)
		}
	}
	slices.SortFunc(windows, time.Time.Compare)
	return slices.CompactFunc(windows, time.Time.Equal)
}

// marksOf returns what would be unknown without some of r's records.
func (v *View) marksOf(r *Region, records []*Record) pastMarks {
	marks, from, to := pastMarks{}, records[0].Start, records[0].End
	for _, rec := range records {
		for a := range rec.addends {
			from = clock.Earlier(from, cmp.Or(a.Oldest, a.Start))
		}
		from, to = clock.Earlier(from, rec.Start), clock.Later(to, rec.lastUse())
		marks.addShares(pastCounted, r, rec)
		for _, bad := range r.badClocksOf([]*Record{rec}, nil, rec.Oldest, rec.lastUse(), "") {
			marks[pastBadClock] = append(marks[pastBadClock], Range{Start: bad.Start, End: bad.End, Reason: mark.Reason{Detail: bad.Service}})
		}
	}
	for kind, runs := range map[pastKind][]*Record{pastLost: r.lost, pastModelless: r.modelless} {
		for _, run := range runs[firstAfter(runs, from):] {
			if run.Start.Before(to) {
				marks[kind] = append(marks[kind], Range{Start: run.Start, End: run.End, Reason: mark.Reason{Detail: run.Lost}})
			}
		}
	}
	settled := *r
	if r.Unread != nil { // that mark can be withdrawn, so it stays in the head
		settled.Unread = new(time.Time)
	}
	passing := func(run Range) bool { return run.Reason.Code == mark.NotJoinedYet }
	marks[pastIncomplete] = settled.Incomplete(from.Add(-span.MaxLate), to.Add(span.MaxEarly))
	marks[pastUnjoined] = slices.DeleteFunc(v.Unjoined(r, from, to), passing)
	marks[pastElsewhere] = slices.DeleteFunc(v.Elsewhere(r, from, to), passing)
	orphaned, exposed := r.WithOrphans(from, to)
	marks.addWindows(pastOrphaned, r, orphaned)
	marks.addWindows(pastExposed, r, exposed)
	marks.addWindows(pastMisnested, r, r.Misnested(from, to))
	marks.addWindows(pastUnnested, r, r.Unnested(from, to))
	return marks
}

// pastName returns the name of the key that takes marks now.
func (r *Region) pastName() string { return timeName(Floor(r.Next, periods[levels-1])) }

// remember adds to a change those of some marks that r has not written down yet. It returns what r.past then is.
func (r *Region) remember(c *change, marks pastMarks) map[string]pastMarks {
	name := r.pastName()
	next, changed := pastMarks{}, false
	maps.Copy(next, r.past[name])
	for kind, runs := range marks {
		known := r.pastRuns(kind, time.Time{}, r.Next.Add(day))
		for _, run := range runs {
			covers := func(k Range) bool {
				return k.Reason == run.Reason && !k.Start.After(run.Start) && !k.End.Before(run.End)
			}
			if !slices.ContainsFunc(known, covers) {
				next[kind], changed = append(slices.Clip(next[kind]), run), true
			}
		}
		slices.SortFunc(next[kind], mark.Compare)
		if next[kind] = mark.Join(next[kind]); len(next[kind]) == 0 {
			delete(next, kind)
		}
	}
	if !changed {
		return r.past
	}
	if extra := len(next[pastLost]) - maxPastRuns; extra > 0 { // joining these would hide the windows in between
		next[pastModelless], next[pastLost] = slices.Concat(next[pastModelless], next[pastLost][:extra]), next[pastLost][extra:]
	}
	for kind, runs := range next {
		next[kind] = fewer(kind, runs)
	}
	c.put(kindPast, name, next)
	all := map[string]pastMarks{}
	maps.Copy(all, r.past)
	all[name] = next
	return all
}

// fewer joins the nearest runs until there are at most maxPastRuns. It joins those of one cause if that is enough. No window loses its mark.
func fewer(kind pastKind, runs []Range) []Range {
	for gap := time.Duration(0); len(runs) > maxPastRuns; gap = max(2*gap, time.Minute) {
		var joined []Range
		last, anyCause := map[mark.Reason]int{}, gap > periods[levels-1]
		for _, run := range slices.SortedFunc(slices.Values(runs), mark.Compare) {
			cause := causeOf(kind, run)
			if anyCause {
				cause = mark.Reason{}
			}
			i, ok := last[cause]
			if !ok || run.Start.After(joined[i].End.Add(gap)) {
				last[cause], joined = len(joined), append(joined, run)
				continue
			}
			if joined[i].End = clock.Later(joined[i].End, run.End); kind == pastBadClock && joined[i].Reason != run.Reason {
				joined[i].Reason = mark.Reason{} // any service
			}
		}
		runs = joined
	}
	return runs
}

// causeOf returns a run's reason without its figures.
func causeOf(kind pastKind, run Range) mark.Reason {
	if kind != pastBadClock {
		run.Reason.Detail = strings.Join(strings.FieldsFunc(run.Reason.Detail, unicode.IsDigit), "")
	}
	return run.Reason
}
