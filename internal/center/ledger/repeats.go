package ledger

import (
	"cmp"
	"maps"
	"slices"

	"tracefold/internal/link/spool"
)

// The list of writers sums up runs of models, which serves for a model that comes after them all. One that
// belongs before or between them overlaps such a run without having any of its data. So it is held against each record.

// repeats reports whether a model for a decided window may have data that is counted already.
func (r *Region) repeats(e *spool.Entry) bool {
	return r.writers().replays(e) && slices.ContainsFunc(r.everCounted(), func(rec *Record) bool {
		sameWindows := rec.Oldest.Before(e.Newest.Add(e.Length)) && e.Oldest.Before(rec.Newest.Add(rec.Length))
		return sameWindows && rec.mayBeReplayedBy(e) && !rec.knew(e) && !r.Replaced(rec)
	})
}

// knew reports whether r's model was made with the fingerprints of e's.
func (r *Record) knew(e *spool.Entry) bool {
	return e.Sealer != "" && !r.Start.Before(e.End()) && (r.Sealer == e.Sealer || r.Knew[e.Sealer] >= e.End().Unix())
}

// lately returns the part of an entry's Earlier that is worth its room in a record: the runs that sealed while its data came.
func lately(e *spool.Entry) map[string]int64 {
	since, runs := cmp.Or(e.Arrived, e.Start).Add(-spool.Horizon).Unix(), maps.Clone(e.Earlier)
	maps.DeleteFunc(runs, func(run string, end int64) bool { return run == e.Sealer || end < since })
	return runs
}

// allStamps spans those of all of an entry's writers.
func allStamps(e *spool.Entry) spool.Stamps {
	all := spool.StampsAt(e.Stamps, 0)
	for _, stamps := range e.Stamps {
		all = all.Join(stamps)
	}
	return all
}
