package ledger

import (
	"slices"
	"time"

	"tracefold/internal/link/spool"
)

// A region that runs from a snapshot seals the windows that were open in it, with the data that had come by then. If its own disks
// come back, they bring models of those whole windows. Such a model counts in place of the snapshot's, which then adds nothing.
// So does that of a later snapshot, which can in turn give way to the whole one. This file guesses at that for models without coverage.

// Succession says which models add nothing, because a second model counts in their place.
type Succession struct {
	InPlace bool `json:",omitempty"` // of the window's first model
	// Outgrew has the hashes of their entries. It is empty in the records of earlier builds, which replaced only a first model.
	Outgrew []string `json:",omitempty"`
}

// leftBy returns the writers of a model if all its data had come before the run that sealed it started, and nil otherwise.
func leftBy(e *spool.Entry) []string {
	if stamps := allStamps(e); stamps == (spool.Stamps{}) || stamps[1] > e.SealerStarted.Unix() {
		return nil
	}
	return e.Writers
}

// outgrownBy returns whose place a second model can take, and whether there is any. The second's history must have followed
// the same writers at least as far, and every model that it shares data with must be one that it can outgrow too.
func (r *Region) outgrownBy(e *spool.Entry) (s Succession, ok bool) {
	all := r.modelsOf(e.Start)
	i := slices.IndexFunc(all, func(rec *Record) bool {
		return rec.LeftBy != nil && !r.Replaced(rec) && (!rec.second() || rec.InPlace || rec.mayBeReplayedBy(e))
	})
	if i < 0 || all[i].Length != e.Length || allStamps(e)[1] < all[i].Stamps[1] {
		return s, false
	}
	old := all[i]
	var spans uint64
	for share := range old.Shares(old.Oldest, old.lastUse()) {
		spans += share.Spans
	}
	if leftBy(e) != nil && e.Taken.Spans <= spans { // it is of a snapshot too
		return s, false
	}
	s = Succession{InPlace: old.InPlace || !old.second(), Outgrew: []string{old.Hash}}
	snapshots := map[string]bool{old.Sealer: true}
	for _, rec := range all {
		if slices.Contains(old.Outgrew, rec.Hash) || old.InPlace && !rec.second() {
			snapshots[rec.Sealer] = true
		}
	}
	s.Outgrew = append(s.Outgrew, old.Outgrew...)
	strange := func(writer string) bool {
		return !slices.Contains(e.Writers, writer) && !slices.ContainsFunc(r.writers()[writer].all(), func(c counted) bool { return c.rememberedBy(e) })
	}
	for _, rec := range r.everCounted() {
		shares := rec == old || rec.mayBeReplayedBy(e) && !r.Replaced(rec)
		if shares && (rec.LeftBy == nil || r.fixed(rec) || !snapshots[rec.Sealer] || slices.ContainsFunc(rec.LeftBy, strange)) {
			return Succession{}, false
		}
	}
	return s, true
}

// gaveWay reports whether the first model of a window adds nothing, as others count in its place.
func (r *Region) gaveWay(window time.Time) bool {
	return len(r.Verdicts) > 0 && r.uncounted(r.Record(window)) ||
		slices.ContainsFunc(r.seconds, func(rec *Record) bool { return rec.InPlace && rec.Start.Equal(window) })
}

// Replaced reports whether another model counts in place of rec's.
func (r *Region) Replaced(rec *Record) bool {
	if rec.second() {
		return r.outgrown[rec.Hash] || r.uncounted(rec)
	}
	return r.gaveWay(rec.Start)
}

// replacedSince reports whether a model that can have data for a block may have begun or ceased to count since that was made.
func (r *Region) replacedSince(b *Block) bool {
	for _, v := range r.Verdicts {
		if !v.Changed.Before(b.Through) && v.Reach.From.Before(b.end()) && v.Reach.To.After(b.Start) {
			return true
		}
	}
	return slices.ContainsFunc(r.seconds, func(by *Record) bool {
		return !by.With.Before(b.Through) && (by.InPlace && r.Record(by.Start).reaches(b) ||
			len(by.Outgrew) > 0 && slices.ContainsFunc(r.seconds, func(old *Record) bool { return slices.Contains(by.Outgrew, old.Hash) && old.reaches(b) }))
	})
}

// fixed reports whether a model can no longer begin or cease to count, since the only copy of some sums was made with it or without it.
func (r *Region) fixed(rec *Record) bool {
	for share := range rec.Shares(r.Horizon.Sums, r.Horizon.Folded) {
		for level := range levels {
			if r.inBlock(r.blocks.find(idAt(false, level, share.Window)), rec.own(), share.Window) {
				return true
			}
		}
	}
	return rec.Start.Before(r.Horizon.Folded) && !rec.second()
}

// findOutgrown sets r.outgrown, from the region's second models.
func (r *Region) findOutgrown() {
	r.outgrown = map[string]bool{}
	for _, rec := range r.seconds {
		for _, hash := range rec.Outgrew {
			r.outgrown[hash] = true
		}
	}
}
