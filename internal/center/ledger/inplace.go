package ledger

import (
	"slices"
	"time"

	"tracefold/internal/link/spool"
)

// A region that runs from a snapshot seals the windows that were open in it, with the data that had come by then. If its own disks
// come back, they bring models of those whole windows. Such a model counts in place of the first, which then adds nothing.

// leftBy returns the writers of a model if all its data had come before the run that sealed it started, and nil otherwise.
func leftBy(e *spool.Entry) []string {
	if stamps := allStamps(e); stamps == (spool.Stamps{}) || stamps[1] > e.SealerStarted.Unix() {
		return nil
	}
	return e.Writers
}

// outgrownBy returns the record whose place a second model can take, or nil. The second's history must have followed
// the same writers at least as far, and every model that it shares data with must be one that it can outgrow too.
func (r *Region) outgrownBy(e *spool.Entry) *Record {
	first, stamps := r.Record(e.Start), allStamps(e)
	if first == nil || first.LeftBy == nil || first.Length != e.Length || stamps[1] < first.Stamps[1] || r.gaveWay(e.Start) {
		return nil
	}
	var spans uint64
	for share := range first.Shares(first.Oldest, first.lastUse()) {
		spans += share.Spans
	}
	if leftBy(e) != nil && e.Taken.Spans <= spans { // it is of a snapshot too
		return nil
	}
	strange := func(writer string) bool {
		return !slices.Contains(e.Writers, writer) && !slices.ContainsFunc(r.writers()[writer].all(), func(c counted) bool { return c.rememberedBy(e) })
	}
	for _, rec := range r.models {
		if (rec == first || rec.mayBeReplayedBy(e)) && (rec.LeftBy == nil || rec.Sealer != first.Sealer || slices.ContainsFunc(rec.LeftBy, strange)) {
			return nil
		}
	}
	return first
}

// gaveWay reports whether a second model counts in place of the first of a window.
func (r *Region) gaveWay(window time.Time) bool {
	return slices.ContainsFunc(r.seconds, func(rec *Record) bool { return rec.InPlace && rec.Start.Equal(window) })
}

// Replaced reports whether another model counts in place of rec's.
func (r *Region) Replaced(rec *Record) bool { return !rec.second() && r.gaveWay(rec.Start) }

// replacedIn counts those that can have data for a roll-up.
func (r *Region) replacedIn(u *Rollup) (n int) {
	for _, rec := range r.seconds {
		if rec.InPlace && r.Record(rec.Start).reaches(u) {
			n++
		}
	}
	return n
}
