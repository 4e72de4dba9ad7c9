package ledger

import (
	"iter"
	"slices"
	"sort"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/span"
)

// State is what became of a window.
type State = mark.State

// The states, which package mark describes.
const (
	Applied = mark.Applied
	Pending = mark.Pending
	Lost    = mark.Lost
	Expired = mark.Expired
)

// Window is one window of one region.
type Window struct {
	Region     string    `json:"region"`
	Start      time.Time `json:"start"`
	End        time.Time `json:"end"`
	State      State     `json:"state"`
	Coarsened  bool      `json:"coarsened"`
	Incomplete []string  `json:"incomplete"` // the reasons; never nil
	// Spans is those that ended in the window, whichever model delivered them.
	Spans uint64 `json:"spans"`
	// ModelBytes is what the window's model took on the link.
	ModelBytes int64      `json:"model_bytes"`
	AppliedAt  *time.Time `json:"applied_at"`
	Epoch      int        `json:"epoch,omitempty"`
	Reason     string     `json:"reason,omitempty"`     // why it is lost
	SumsOnly   bool       `json:"sums_only,omitempty"`  // its traces and profiles are gone
	BadClocks  []string   `json:"bad_clocks,omitempty"` // services
	// ModelVersion tells which release of the edges made the window's model. It is 0 if a center of release 1672ed94 or earlier applied that.
	ModelVersion int `json:"model_version,omitempty"`
}

// Range is a run of windows of one region that need a warning.
type Range = mark.Mark

// marked returns a run of r's applied windows that have a reason.
func (r *Region) marked(start, end time.Time, why mark.Reason) Range {
	return Range{Region: r.Name, Start: start, End: end, State: Applied, Reason: why}
}

// Align widens a range to whole windows, or to whole steps where windows are no longer kept apart.
func (r *Region) Align(from, to time.Time) (time.Time, time.Time) {
	from = Floor(from, r.lengthAt(from))
	return Floor(from, max(r.stepAt(from), 1)), r.End(to) // a window may start in the step before it
}

// End returns the first end of a window at or after t.
func (r *Region) End(t time.Time) time.Time { return Ceil(t, r.lengthAt(t.Add(-1))) }

// lengthAt returns the length of the window, or the coarse step, that holds t.
func (r *Region) lengthAt(t time.Time) time.Duration {
	if step := r.stepAt(t); step > 0 {
		return step
	}
	return r.windowLengthAt(t)
}

// windowLengthAt returns the length of the window that holds t. A region that is rebuilt may take another.
func (r *Region) windowLengthAt(t time.Time) time.Duration {
	if i := firstAfter(r.folded, t); i < len(r.folded) {
		return r.folded[i].Length
	}
	if i := firstAfter(r.Records, t); i < len(r.Records) {
		return r.Records[i].Length
	}
	return r.Length
}

// Lengths returns those that the region's windows and coarse steps have had in a range, some more than once.
func (r *Region) Lengths(from, to time.Time) []time.Duration {
	lengths := []time.Duration{r.lengthAt(to.Add(-1))}
	for _, restart := range r.Restarts {
		if restart.After(from) && restart.Before(to) {
			lengths = append(lengths, r.lengthAt(restart.Add(-1)))
		}
	}
	for _, run := range r.CoarseRuns(from, to) {
		lengths = append(lengths, run.Step)
	}
	return lengths
}

// Record returns the record of the window that holds t, or nil.
func (r *Region) Record(t time.Time) *Record { return recordAt(r.Records, t) }

func recordAt(records []*Record, t time.Time) *Record {
	if i := firstAfter(records, t); i < len(records) && !records[i].Start.After(t) {
		return records[i]
	}
	return nil
}

// firstAfter returns the index of the first record that ends after t.
func firstAfter(records []*Record, t time.Time) int {
	return sort.Search(len(records), func(i int) bool { return records[i].End.After(t) })
}

// Shows reports whether data at time t may be shown. That is so in an applied
// window, in a lost one that other models add to, and before the region's first, where late spans can fall.
func (r *Region) Shows(t time.Time) bool {
	return t.Before(r.Next) && !t.Before(r.Horizon.Sums) && recordAt(r.empty, t) == nil
}

// shares returns what a model adds to the windows shown in [from, to).
func (r *Region) shares(rec *Record, from, to time.Time) iter.Seq[Share] {
	return func(yield func(Share) bool) {
		for share := range rec.Shares(from, to) {
			if r.Shows(share.Window) && r.Adds(rec, share.Window) && !yield(share) {
				return
			}
		}
	}
}

// undelivered is the most past windows that are listed of a region that never delivered.
const undelivered = 20_000

// CountWindows returns about how many windows Windows lists, if the region has delivered any.
func (r *Region) CountWindows(from, to, now time.Time) int {
	from, to = clock.Later(from, r.First), clock.Earlier(to, clock.Later(now, r.Next))
	n := to.Sub(from) / r.Length
	for _, run := range r.CoarseRuns(from, to) {
		length := run.End.Sub(clock.Later(run.Start, from))
		n += length/run.Step - length/r.Length
	}
	return max(int(n), 0)
}

// Windows lists the region's windows in an aligned range, from its first to the
// one that is open at the time now. For a region that never delivered,
// a range that has no start has only that one. A coarse step is listed as one window.
func (r *Region) Windows(from, to, now time.Time) []Window {
	first, next := r.First, r.Next
	if r.Epoch == 0 {
		if first = Floor(now, r.Length); from.Unix() > 0 {
			first = first.Add(-undelivered * r.Length)
		}
		next = first
	}
	var list []Window
	for t := clock.Later(from, first); t.Before(clock.Earlier(to, clock.Later(next, now.Add(1)))); t = list[len(list)-1].End {
		list = append(list, r.window(t, next))
	}
	if len(list) == 0 {
		return nil
	}
	from, to = list[0].Start, list[len(list)-1].End
	at := func(t time.Time) int { return sort.Search(len(list), func(i int) bool { return list[i].End.After(t) }) }
	r.describeFolded(list)
	for _, rec := range overlapping(r.merged, from, to) {
		for m := range rec.members {
			if i := at(m.Start); i < len(list) && list[i].State == Applied && list[i].Start.Equal(m.Start) && !m.Start.Before(r.Horizon.Folded) {
				list[i].ModelBytes, list[i].AppliedAt = m.LinkBytes, new(m.AppliedAt)
			}
		}
	}
	for _, rec := range r.touching(from, to) {
		for share := range r.shares(rec, clock.Later(from, r.Horizon.Folded), to) {
			w := &list[at(share.Window)]
			w.Spans += share.Spans
			w.Coarsened = w.Coarsened || share.Coarsened
		}
	}
	for rec := range r.withBadClocks(from, to) {
		for share := range r.shares(rec, from, to) {
			if rec.misdatedIn(share.Window) {
				list[at(share.Window)].nameBadClocks(rec.BadClocks...)
			}
		}
	}
	for _, n := range r.Incomplete(from, to) {
		reason := n.Reason.String()
		for i := at(n.Start); i < len(list) && list[i].Start.Before(n.End); i++ {
			if w := &list[i]; (w.State == Applied || w.State == Lost && r.Shows(w.Start)) && !slices.Contains(w.Incomplete, reason) {
				w.Incomplete = append(w.Incomplete, reason)
			}
		}
	}
	return list
}

func (r *Region) window(start, next time.Time) Window {
	w := Window{Region: r.Name, Start: start, End: start.Add(r.Length), Incomplete: []string{}}
	rec := r.Record(start)
	switch {
	case !start.Before(next):
		w.State = Pending
	case start.Before(r.Horizon.Folded) && !start.Before(r.Horizon.Sums):
		r.foldedWindow(&w)
	case rec == nil || start.Before(r.Horizon.Sums):
		w.State = Expired
		if start.Before(r.Horizon.Sums) { // windows may have had another length then
			w.End = clock.Earlier(w.End, r.Horizon.Sums)
		}
	case rec.Lost != "":
		r.lostWindow(&w, rec)
	default:
		w.Start, w.End = rec.windowAt(start)
		w.State, w.Epoch, w.ModelVersion = Applied, rec.Epoch, rec.ModelVersion
		w.ModelBytes, w.AppliedAt = rec.LinkBytes, &rec.AppliedAt
		w.SumsOnly = rec.ModelLost || rec.Merged != nil || start.Before(r.Horizon.Models)
	}
	return w
}

// Gaps returns the runs of windows in an aligned range that are not applied.
// With models, it is for answers that need the models and not only their sums.
func (r *Region) Gaps(from, to time.Time, models bool) []Range {
	var gaps []Range
	add := func(start, end time.Time, state State, reason mark.Reason) {
		start, end = clock.Later(start, from), clock.Earlier(end, to)
		if start.Before(end) {
			gaps = append(gaps, Range{Region: r.Name, Start: start, End: end, State: state, Reason: reason})
		}
	}
	if r.Epoch == 0 {
		add(from, to, Pending, mark.NeverDelivered.Reason())
		return gaps
	}
	horizon := r.horizon(models)
	if !horizon.IsZero() {
		add(r.First.Add(-span.MaxLate), clock.Earlier(horizon, r.Next), Expired, mark.Reason{})
	}
	for _, rec := range r.lost[firstAfter(r.lost, from):] {
		add(clock.Later(rec.Start, horizon), rec.End, Lost, mark.ReadLoss(rec.Lost))
	}
	for _, rec := range r.touching(from, to) {
		if models && rec.ModelLost {
			add(clock.Later(rec.Oldest, horizon), clock.Earlier(rec.Newest.Add(rec.Length), r.Next), Lost, mark.ModelLost.Reason())
		}
	}
	if models {
		gaps = append(gaps, r.earlyGaps(clock.Later(from, horizon), to)...)
	}
	add(r.Next, to, Pending, mark.Reason{})
	slices.SortStableFunc(gaps, mark.Compare)
	return gaps
}

// Incomplete returns the runs of decided windows in an aligned range that may lack data, or
// have some twice. Runs for different reasons may overlap each other, and lost windows.
func (r *Region) Incomplete(from, to time.Time) []Range {
	from, to = clock.Later(from, r.Horizon.Sums), clock.Earlier(to, r.Next)
	var runs []Range
	add := func(start, end time.Time, reason mark.Reason) {
		if !end.After(from) || !start.Before(to) {
			return
		}
		if start, end = r.Align(clock.Later(start, from), clock.Earlier(end, to)); start.Before(end) {
			runs = append(runs, r.marked(start.UTC(), end.UTC(), reason))
		}
	}
	for _, ns := range r.notes {
		for _, n := range ns {
			if !n.To.After(from) || !n.From.Before(to) {
				continue
			}
			// Entries of version 1 had the mark for unread data in a note, which any later entry's Unread replaces.
			if reason := mark.Read(n.Reason); reason.Code != mark.Unread || r.Unread == nil {
				add(n.From, n.To, reason)
			}
		}
	}
	for _, run := range r.pastRuns(pastIncomplete, from, to) {
		add(run.Start, run.End, run.Reason)
	}
	r.markRestored(add)
	r.markRefused(add)
	if r.Unread != nil && !r.Unread.IsZero() { // it may hold late spans
		add(r.Unread.Add(-span.MaxLate), r.Next, mark.Unread.Reason())
	}
	for _, whole := range r.unchecked {
		for rec := range whole.each(from, to) {
			for share := range r.shares(rec, from, clock.Earlier(to, rec.Forgotten)) {
				add(share.Window, share.Window.Add(rec.Length), mark.Unchecked.Reason())
			}
		}
	}
	slices.SortFunc(runs, mark.Compare)
	return mark.Join(runs)
}

// overlapping returns those of some records, which are in order, whose own windows overlap a range.
func overlapping(records []*Record, from, to time.Time) []*Record {
	return within(records[firstAfter(records, from):], time.Time{}, to)
}
