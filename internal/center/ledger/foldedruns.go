package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link/spool"
)

// A model can turn up long after its window was folded, from an old disk or a restored region. Whether it may count then
// depends on where the models that do count came from. So each unbroken run of folded windows leaves one Record without
// files, which also has their length and epoch, or why they are lost. Each second model leaves one of its own.

// mostKnown bounds the Knew of a run. To forget a sealer can only keep a model from counting, and that is marked.
const mostKnown = 64

// findFolded sets r.folded and r.foldedSeconds.
func (r *Region) findFolded() {
	r.folded, r.foldedSeconds = nil, nil
	for _, name := range slices.Sorted(maps.Keys(r.past)) {
		for _, rec := range r.past[name].Records {
			if rec.second() {
				r.foldedSeconds = append(r.foldedSeconds, rec)
			} else {
				r.folded = append(r.folded, rec)
			}
		}
	}
	r.folded = apart(r.folded)
}

// runOf returns what is kept of a record. It says nothing of the data of a model that does not count.
func (r *Region) runOf(rec *Record) *Record {
	run := &Record{
		Start: rec.Start, End: rec.End, Length: rec.Length, Epoch: rec.Epoch, Hash: rec.Hash, Lost: rec.Lost, AppliedAt: rec.AppliedAt,
		ModelVersion: rec.ModelVersion, With: rec.With,
	}
	if !r.Replaced(rec) {
		run.Oldest, run.Newest, run.Sealer, run.Stamps, run.Knew = rec.Oldest, rec.Newest, rec.Sealer, rec.Stamps, rec.Knew
	}
	return run
}

// withRun returns a list of runs with one more, which continues the last if it can.
func (r *Region) withRun(runs []*Record, next *Record) []*Record {
	i := len(runs) - 1
	for i >= 0 && runs[i].second() {
		i--
	}
	if runs = slices.Clone(runs); i < 0 || next.second() || !r.continues(runs[i], next) {
		return append(runs, next)
	}
	run := *runs[i]
	run.End, run.Hash, run.AppliedAt = next.End, next.Hash, next.AppliedAt
	switch {
	case next.Oldest.IsZero():
	case run.Oldest.IsZero():
		run.Oldest, run.Newest, run.Sealer, run.Stamps, run.Knew = next.Oldest, next.Newest, next.Sealer, next.Stamps, next.Knew
	default:
		run.Oldest, run.Newest = clock.Earlier(run.Oldest, next.Oldest), clock.Later(run.Newest, next.Newest)
		run.Sealer, run.Stamps, run.Knew = next.Sealer, run.Stamps.Join(next.Stamps), knewBoth(runs[i], next)
	}
	runs[i] = &run
	return runs
}

func (r *Region) continues(run, next *Record) bool {
	return run.End.Equal(next.Start) && run.Length == next.Length && run.Epoch == next.Epoch && run.Lost == next.Lost &&
		run.ModelVersion == next.ModelVersion && !r.Restarted(run.Start, next.Start)
}

// knewBoth returns the Knew of a run that another continues.
func knewBoth(run, next *Record) map[string]int64 {
	all := map[string]int64{}
	maps.Copy(all, run.Knew)
	if maps.Copy(all, next.Knew); run.Sealer != "" {
		all[run.Sealer] = run.End.Unix()
	}
	delete(all, next.Sealer)
	newestFirst := slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Or(cmp.Compare(all[b], all[a]), cmp.Compare(a, b)) })
	for _, sealer := range newestFirst[min(len(all), mostKnown):] {
		delete(all, sealer)
	}
	return all
}

// everCounted returns the records of the models that count, and the runs of those that are folded.
func (r *Region) everCounted() []*Record { return slices.Concat(r.folded, r.foldedSeconds, r.models) }

// runAt returns the run or the record of the window that holds t, or nil.
func (r *Region) runAt(t time.Time) *Record { return cmp.Or(recordAt(r.folded, t), r.Record(t)) }

// foldedIn reports whether blocks have the model of an entry, whose hash is given.
// Where they no longer tell windows apart, that goes by the entry's sealer, which confirms only one model for each window.
func (r *Region) foldedIn(e *spool.Entry, hash string) bool {
	if slices.ContainsFunc(r.foldedSeconds, withHash(hash)) {
		return true
	}
	run := recordAt(r.folded, e.Start)
	switch {
	case run == nil || run.Lost != "" || !e.Start.Before(r.Horizon.Saved) || r.blockLostAt(e.Start):
		return false
	case r.stepAt(e.Start) == 0:
		return r.foldedStep(e.Start).hash == shortHash(hash)
	}
	return run.Hash == hash || e.Sealer != "" && (e.Sealer == run.Sealer || run.Knew[e.Sealer] >= e.End().Unix())
}

// blockLostAt reports whether the block of a folded window is lost.
func (r *Region) blockLostAt(t time.Time) bool {
	return recordAt(r.lost, t) != nil && r.inPast(pastLost, t)
}
