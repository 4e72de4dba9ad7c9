package ledger

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/center/mark"
)

// Most marks are worked out from the records for each query. So before records go, what they say is written down as runs of windows.
// Marks stay out of the blocks, since a later delivery can mark any earlier window.

// pastKind tells the lists of such runs apart.
type pastKind string

const (
	pastIncomplete pastKind = "incomplete"  // see Region.Incomplete
	pastUnjoined   pastKind = "unjoined"    // see View.Unjoined
	pastElsewhere  pastKind = "elsewhere"   // see View.Elsewhere
	pastOrphaned   pastKind = "orphaned"    // see Region.WithOrphans
	pastExposed    pastKind = "exposed"     // likewise
	pastMisnested  pastKind = "misnested"   // see Region.Misnested
	pastUnnested   pastKind = "unnested"    // see Region.Unnested
	pastBadClock   pastKind = "bad-clock"   // see Region.BadClocks; the Detail is the service
	pastBadWindows pastKind = "bad-windows" // likewise, for Window.BadClocks
	pastCounted    pastKind = "counted"     // a model whose record is gone had data for them
	pastSeconded   pastKind = "seconded"    // that was a second model
	pastEnds       pastKind = "ends"        // it had ends of split calls
	pastUnmet      pastKind = "unmet"       // those ends went before they had met all others
	pastLost       pastKind = "lost"        // their block is lost
	pastNoDetails  pastKind = "no-details"  // their block of details is lost, or a model went before that had it
	pastAwaited    pastKind = "awaited"     // see pastMarks.await
)

const (
	// A key takes marks until it is a day old and one of its kinds has maxPastLists reasons. Before that, further reasons share a list.
	maxPastLists = 256
	// It also ends with so many bytes of runs, so many records, or at the age of a month.
	maxPastRunBytes, maxPastRecords = 32 << 10, 128
)

// pastMarks is marks that are to be written down.
type pastMarks map[pastKind][]Range

func (m pastMarks) add(kind pastKind, runs ...Range) { m[kind] = append(m[kind], runs...) }

// addWindows adds a run for each of r's windows in a list.
func (m pastMarks) addWindows(kind pastKind, r *Region, windows []time.Time) {
	for _, w := range windows {
		m.add(kind, Range{Start: w, End: r.End(w.Add(1))})
	}
}

// addShares adds a run for each window that a model adds to. The model may be nil.
func (m pastMarks) addShares(kind pastKind, r *Region, rec *Record) {
	if rec == nil {
		return
	}
	for share := range r.shares(rec, rec.Oldest, rec.lastUse()) {
		m.add(kind, Range{Start: share.Window, End: share.Window.Add(rec.Length)})
	}
}

// past is the value of one key. Views share it, so it never changes.
type past struct {
	Began    time.Time  // the window that was next when the key was made
	From, To time.Time  // span all its runs and records
	Lists    []pastList `json:",omitempty"`
	Records  []*Record  `json:",omitempty"` // see foldedruns.go
}

// pastList is the runs of one kind that have the same reason.
type pastList struct {
	Kind   pastKind
	State  State       `json:",omitempty"`
	Reason mark.Reason `json:",omitzero"`
	// Runs has two varints for each, in milliseconds: from the end of the one before or from the Unix epoch, and its length.
	Runs []byte
}

// runs yields the list's runs in order.
func (l pastList) runs(yield func(Range) bool) {
	var end int64
	for in := codec.NewReader(l.Runs); in.Len() > 0 && in.Err() == nil; {
		start := end + in.Varint()
		end = start + in.Varint()
		if !yield(Range{Start: time.UnixMilli(start).UTC(), End: time.UnixMilli(end).UTC(), State: l.State, Reason: l.Reason}) {
			return
		}
	}
}

// setRuns replaces the list's runs. Only their bounds count.
func (l *pastList) setRuns(runs []Range) {
	for i := range runs {
		runs[i].Reason = mark.Reason{}
	}
	slices.SortFunc(runs, mark.Compare)
	var end int64
	l.Runs = nil
	for _, run := range mark.Join(runs) {
		start := run.Start.UnixMilli()
		l.Runs = binary.AppendVarint(binary.AppendVarint(l.Runs, start-end), run.End.UnixMilli()-start)
		end = run.End.UnixMilli()
	}
}

// bytes returns about how large the value is.
func (p *past) bytes() int {
	n := len(p.Records) * recordBytes / 2
	for _, l := range p.Lists {
		n += 100 + len(l.Reason.Detail) + 2*len(l.Runs)
	}
	return n
}

// full reports whether later marks go to a new key, when a window is next.
func (p *past) full(next time.Time) bool {
	var runBytes, most int
	lists := map[pastKind]int{}
	for _, l := range p.Lists {
		lists[l.Kind]++
		runBytes, most = runBytes+len(l.Runs), max(most, lists[l.Kind])
	}
	age := next.Sub(p.Began)
	return age >= periods[levels-1] || age >= day && most >= maxPastLists || age > 0 && (runBytes > maxPastRunBytes || len(p.Records) > maxPastRecords)
}

// widen makes the value span a run.
func (p *past) widen(start, end time.Time) {
	p.From, p.To = clock.Earlier(cmp.Or(p.From, start), start), clock.Later(p.To, end)
}

// listFor returns the index of the list that takes a run, which it adds if there is none.
func (p *past) listFor(kind pastKind, run Range) int {
	find := func(alike func(mark.Reason) bool) int {
		return slices.IndexFunc(p.Lists, func(l pastList) bool { return l.Kind == kind && l.State == run.State && alike(l.Reason) })
	}
	same := func(other mark.Reason) bool { return other == run.Reason }
	at, lists := find(same), 0
	for i := 0; at < 0 && i < len(p.Lists); i++ {
		if p.Lists[i].Kind == kind {
			lists++
		}
	}
	switch {
	case lists < maxPastLists || kind == pastAwaited:
	case kind == pastBadClock || kind == pastBadWindows:
		run.Reason = mark.Reason{} // any service
		at = find(same)
	default:
		words := withoutFigures(run.Reason)
		if at = find(func(other mark.Reason) bool { return withoutFigures(other) == words }); at < 0 {
			at = find(func(other mark.Reason) bool { return other.Code == run.Reason.Code })
		}
	}
	if at < 0 {
		at, p.Lists = len(p.Lists), append(p.Lists, pastList{Kind: kind, State: run.State, Reason: run.Reason})
	}
	return at
}

func withoutFigures(r mark.Reason) mark.Reason {
	r.Detail = strings.Join(strings.FieldsFunc(r.Detail, unicode.IsDigit), "")
	return r
}

// pastRuns returns the parts of a kind's runs that are in a range and have not expired, in order.
func (r *Region) pastRuns(kind pastKind, from, to time.Time) (runs []Range) {
	if from = clock.Later(from, r.Horizon.Sums); !from.Before(to) {
		return nil
	}
	for _, p := range r.past {
		for i := 0; i < len(p.Lists) && p.From.Before(to) && p.To.After(from); i++ {
			if p.Lists[i].Kind != kind {
				continue
			}
			for run := range p.Lists[i].runs {
				if run.End.After(from) && run.Start.Before(to) {
					run.Region, run.Start, run.End = r.Name, clock.Later(run.Start, from), clock.Earlier(run.End, to)
					runs = append(runs, run)
				}
			}
		}
	}
	slices.SortFunc(runs, mark.Compare)
	return mark.Join(runs)
}

// inPast reports whether a run of a kind holds a time.
func (r *Region) inPast(kind pastKind, t time.Time) bool {
	return len(r.pastRuns(kind, t, t.Add(1))) > 0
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

// newestPast returns the name of the key that was made last, or "".
func (r *Region) newestPast() string {
	return slices.Max(slices.AppendSeq([]string{""}, maps.Keys(r.past)))
}

// remember adds some marks and records to what r has written down, in a change. It returns r as it then is.
func (r *Region) remember(c *change, marks pastMarks, records []*Record) *Region {
	next := r.with(marks, records)
	c.putPast(r, next)
	return next
}

// with returns r with some marks and records written down.
func (r *Region) with(marks pastMarks, records []*Record) *Region {
	name, p := r.newestPast(), past{Began: r.Next}
	if old := r.past[name]; old == nil || old.full(r.Next) {
		name = timeName(r.Next)
	} else {
		p = *old
	}
	p.Lists = slices.Clone(p.Lists)
	added := map[int][]Range{}
	for _, kind := range slices.Sorted(maps.Keys(marks)) {
		for _, run := range r.unwritten(kind, marks[kind]) {
			at := p.listFor(kind, run)
			added[at] = append(added[at], run)
			p.widen(run.Start, run.End)
		}
	}
	if len(added)+len(records) == 0 {
		return r
	}
	for at, runs := range added {
		p.Lists[at].setRuns(slices.AppendSeq(runs, p.Lists[at].runs))
	}
	for _, rec := range records {
		p.Records = r.withRun(p.Records, rec)
		p.widen(rec.Start, rec.End)
	}
	return r.withKey(name, &p)
}

// withKey returns r with another value for one of its keys of marks.
func (r *Region) withKey(name string, p *past) *Region {
	next := *r
	next.past = map[string]*past{}
	maps.Copy(next.past, r.past)
	next.past[name] = p
	return &next
}

// unwritten returns those of some runs that have not expired, and that r has not written down yet.
func (r *Region) unwritten(kind pastKind, runs []Range) []Range {
	if len(runs) == 0 {
		return nil
	}
	slices.SortFunc(runs, mark.Compare)
	known := map[mark.Reason][]Range{}
	for _, run := range r.pastRuns(kind, runs[0].Start, r.Next.Add(day)) {
		known[run.Reason] = append(known[run.Reason], run)
	}
	return slices.DeleteFunc(mark.Join(runs), func(run Range) bool {
		start := clock.Later(run.Start, r.Horizon.Sums)
		return !start.Before(run.End) || slices.ContainsFunc(known[run.Reason], func(k Range) bool { return !k.Start.After(start) && !k.End.Before(run.End) })
	})
}

// putPast writes the keys of marks in which a region has changed.
func (c *change) putPast(old, next *Region) {
	for name, p := range next.past {
		if p != old.past[name] {
			c.put(kindPast, name, p)
		}
	}
}
