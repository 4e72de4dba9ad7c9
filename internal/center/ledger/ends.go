package ledger

import (
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
)

// A window's ends and answers serve only its joins, and are deleted once those of all regions are well past it.
//
// A center that loses its etcd data joins its windows again, which it cannot do without their ends. So each window's label
// names the files of joins that were final by then, and says before which window those are complete. After such a loss, the calls of the
// windows before that come from those files, and only the later ones are joined again. Ends are kept for as long as that may need them.

// The kinds of these files.
const (
	endsKind  = "ends"
	joinsKind = "joins"
)

// joinHops is how many reaches a step may go from a new end: to its caller, to that one's other callees, and to their other callers.
const joinHops = 3

// endsFile returns the file whose last bytes are the record's pools and lists of ends. Up to release 732badbd that was its sums.
func (r *Record) endsFile() File {
	if r.Ends != (File{}) {
		return r.Ends
	}
	return r.Sums
}

// keptEnds is endsFile, but has no bytes once they are gone.
func (r *Record) keptEnds() File {
	if f := r.endsFile(); f.Name != "" {
		return f
	}
	return File{}
}

// HasEnds reports whether the model has, or had, any span that may be joined with another model's.
func (r *Record) HasEnds() bool { return r.endsFile().Callers+r.endsFile().Callees > 0 || r.Withheld }

// gone returns what a record keeps of a file of ends that it no longer has.
func (f File) gone() File { return File{Callees: f.Callees, Callers: f.Callers} }

// splitEnds returns a model's sums and its ends as two files. The second begins with the model's structure, if answers may come.
func splitEnds(whole sums.File, withheld bool) (file, ends sums.File) {
	at := int64(len(whole.Data)) - whole.Pools - whole.Callees - whole.Callers
	file, ends = whole, sums.File{Data: whole.Data[at:], Pools: whole.Pools, Callees: whole.Callees, Callers: whole.Callers}
	file.Data, file.Pools, file.Callees, file.Callers = whole.Data[:at:at], 0, 0, 0
	const small = 1 << 10 // a model with so little structure is as quick to read, so that is not worth a file and its label
	if withheld && (len(ends.Data) > 0 || len(whole.Structure) > small) {
		ends.Data = slices.Concat(whole.Structure, ends.Data)
	}
	return file, ends
}

// joinedTo returns Record.JoinedTo for r's next window. A span may be a reach late, and its other end a reach later.
func (v *View) joinedTo(r *Region) (t time.Time) {
	if n := len(r.Records); n > 0 {
		t = r.Records[n-1].JoinedTo
	}
	if joined := v.Joined(r).Add(-2 * r.reach()); r.Epoch > 0 && joined.After(r.First) && len(r.joined) > 0 {
		return clock.Later(t, Floor(joined, r.Length))
	}
	return t
}

// endsMargin is how long before the first window that is joined again a model may start, and be needed for that.
func (r *Region) endsMargin() time.Duration { return joinHops*r.reach() + span.MaxEarly }

// endsNeededFrom returns the first window, of any region, whose ends some region may need.
func (v *View) endsNeededFrom() (first time.Time) {
	const unconfirmed = 16 // so many of the newest windows may not be salvaged
	for i, r := range v.Regions {
		joined := v.Joined(r)
		if len(r.joined) > 0 {
			var labelled time.Time
			if n := len(r.Records); n > unconfirmed {
				labelled = r.Records[n-1-unconfirmed].JoinedTo
			}
			joined = clock.Earlier(joined, labelled)
		}
		if from := joined.Add(-r.endsMargin()); i == 0 || from.Before(first) {
			first = from
		}
	}
	return first
}

// dropEnds deletes a batch of a region's ends that no join needs any more.
func (l *Ledger) dropEnds(ctx context.Context, region string, fence coord.Cond) (more bool, _ error) {
	v := l.Cached()
	r := v.Region(region)
	if r == nil || v.err != nil {
		return false, nil
	}
	c, h := &change{region: region}, r.Horizon
	for _, rec := range within(r.Records, h.Ends, v.endsNeededFrom()) {
		if !coord.Fits(c.ops) {
			break
		}
		if rec.Ends.Name+rec.Answers.Name+rec.Parents.Name != "" {
			bare := *rec
			bare.Ends, bare.Answers, bare.Later.Answers, bare.Parents = rec.Ends.gone(), File{}, File{}, File{}
			c.replace(kindWindow, rec, &bare)
			h.Ends = rec.End
		}
	}
	if len(c.ops) == 0 {
		return false, nil
	}
	return l.edit(ctx, r, c, h, fence)
}

// finalJoins is what a label says of the joins that can no longer change.
type finalJoins struct {
	recovery
	Hosts []*Record `json:",omitempty"` // the last two that have any, with only those and their Hash
}

// recovery says that the records that start Before a time have all the joins of the windows before Windows.
type recovery struct {
	Windows time.Time
	Before  time.Time
}

func (r *Region) finalJoins() *finalJoins {
	n := len(r.Records)
	if n == 0 || len(r.joined) == 0 {
		return nil
	}
	final := &finalJoins{recovery: recovery{r.Records[n-1].JoinedTo, r.Records[n-1].Start}}
	for i := n - 2; i >= 0 && len(final.Hosts) < 2; i-- {
		if rec := r.Records[i]; rec.Joins != nil || rec.Ahead != nil || rec.Orphans != nil {
			final.Hosts = append(final.Hosts, &Record{Hash: rec.Hash, Joins: rec.Joins, Ahead: rec.Ahead, Orphans: rec.Orphans})
		}
	}
	if final.Hosts == nil && r.Horizon.Ends.IsZero() && r.Records[n-1].Ends == (File{}) {
		return nil
	}
	return final
}

// recovered reports whether a salvage has brought back the joins of a model's spans in a window.
func (a *asked) recovered(model, window time.Time) bool {
	return slices.ContainsFunc(a.Recoveries, func(c recovery) bool { return model.Before(c.Before) && window.Before(c.Windows) })
}

// recovering reports whether a record that starts at a time is one whose joins a salvage brings back. It takes no others.
func (a *asked) recovering(start time.Time) bool {
	return slices.ContainsFunc(a.Recoveries, func(c recovery) bool { return start.Before(c.Before) })
}

// planRecovery adds the recovery that some salvaged windows allow, and marks the calls that neither it nor new joins can give.
func (r *Region) planRecovery(a *asked, windows []*orphanFiles) {
	var plan recovery
	for _, w := range windows {
		if w.Final != nil {
			plan = w.Final.recovery
		}
	}
	if plan.Windows.After(r.Next) && !a.recovering(plan.Before.Add(-1)) {
		if len(r.joined) > 0 { // the ledger went back, perhaps to the middle of a record's joins
			a.Missed = a.Missed.with(missedRun(r.Name, r.Name, r.Next.Add(-2*r.reach()), r.Next.Add(r.reach()), mark.AnswersGone), 0)
		}
		a.Recoveries = append(slices.DeleteFunc(slices.Clone(a.Recoveries), func(c recovery) bool { return c.Before.Before(windows[0].Entry.Start) }), plan)
	}
	for _, w := range windows {
		rec := &w.Record
		if !a.recovering(rec.Start) || rec.Start.Before(plan.Windows.Add(r.reach())) || !rec.HasEnds() {
			continue
		}
		for share := range rec.Shares(rec.Oldest, plan.Windows) { // so late that their joins may not have been final
			a.Missed = a.Missed.with(missedRun(r.Name, r.Name, share.Window, share.Window.Add(rec.Length), mark.AnswersGone), 0)
		}
	}
}

// needsEnds reports whether a salvaged window is to be joined again, or may bear on one that is.
func (r *Region) needsEnds(a *asked, start time.Time) bool {
	n := len(a.Recoveries)
	return n == 0 || !start.Before(a.Recoveries[n-1].Windows.Add(-r.endsMargin()))
}

// attachJoins gives a revived window what it had of the joins that are not made again. It returns notes on those that are lost.
func (w *orphanFiles) attachJoins(r *Region, a *arrival) (lost notes) {
	at := slices.IndexFunc(r.asked.Recoveries, func(c recovery) bool { return a.record.Start.Before(c.Before) })
	if at < 0 || w.joins == nil {
		return nil
	}
	before := r.asked.Recoveries[at].Windows
	for to, joins := range map[**Record]*Record{&a.record.Joins: w.joins.Joins, &a.record.Ahead: w.joins.Ahead} {
		if joins == nil || !joins.Oldest.Before(before) {
			continue
		}
		var windows []model.WindowSummary
		for share := range joins.Shares(joins.Oldest, before) {
			windows = append(windows, model.WindowSummary{Start: share.Window})
		}
		kept := *joins
		kept.Packed = nil
		kept.setShares(windows)
		if f := w.find(joinsKind, func(f *nameless) bool { return f.Name == joins.Sums.Name }); f != nil {
			*to, a.files = &kept, append(a.files, f.Op())
		} else {
			lost = append(lost, lostJoins(&kept)...)
		}
	}
	orphans := map[int64]sums.Orphans{}
	unpackOrphans(orphans, w.joins.Orphans)
	maps.DeleteFunc(orphans, func(window int64, _ sums.Orphans) bool { return window >= before.UnixMilli() })
	a.record.Orphans = withOrphans(nil, orphans)
	return lost
}
