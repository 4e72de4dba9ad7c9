package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/link/spool"
)

// A region that goes back to an earlier state reads its segments again, and so may put spans into a
// second model that the center has counted already. We say that such a model replays them. Coverage tells that exactly
// (see verdicts.go), but releases up to 1672ed94 sent none. This file guesses wherever one of the two models may be without.
//
// Each entry names the writers, which are runs of edge processes, from whose segments its model was made.
// With each it has the stretch of that writer's frames. The ledger keeps the same for the models that it has counted.
// A new model replays data if its stretch overlaps that of another, and neither was made with the other's fingerprints.
// No run outlives a restore, so whatever a region acknowledges afterwards has other writers, and counts.

// mostWriters bounds the list. The oldest beyond it are joined under spool.AnyWriter.
const mostWriters = 256

// mostOthers bounds counted.Others. The oldest beyond it are joined.
const mostOthers = 8

// counted is an unbroken run of models that had some of a writer's data.
type counted struct {
	// Sealer and End identify the last. Sealer is empty if no region can remember all models with that writer's data.
	Sealer string `json:",omitempty"`
	End    time.Time
	// AppliedAt is a time before which all their data had arrived.
	AppliedAt time.Time
	// Reach is the end of the last window that any of those models added to.
	Reach time.Time
	// Stamps is zero if a release up to c298602d made or applied one of the models. The run may then span breaks.
	Stamps spool.Stamps `json:",omitzero"`
	Epoch  int          `json:",omitempty"` // 0 for second models
	// Knew is the first model's Earlier, if the writer may have run before the break.
	Knew map[string]int64 `json:",omitempty"`
	// Others is the writer's earlier runs of models, the oldest first.
	Others []counted `json:",omitempty"`
}

// all returns c's Others, and then c without them.
func (c counted) all() []counted {
	others := slices.Clone(c.Others)
	c.Others = nil
	return append(others, c)
}

// rememberedBy reports whether the region that sealed e had the fingerprints of c's model.
func (c counted) rememberedBy(e *spool.Entry) bool {
	if c.Sealer == e.Sealer && c.End.After(e.Start) { // e is of an attempt at a commit that failed
		return false
	}
	return c.Sealer != "" && e.Follows(c.Sealer, c.End)
}

// writers is by name. It is never changed, as views share it.
type writers map[string]counted

// writersOf returns those of a model with data. Releases up to 732badbd named none.
func writersOf(e *spool.Entry) []string {
	if len(e.Writers) == 0 {
		return []string{spool.AnyWriter}
	}
	return e.Writers
}

// replays reports whether e's model may have data that was counted in one that its region has forgotten.
func (ws writers) replays(e *spool.Entry) bool {
	if e.Oldest.IsZero() {
		return false
	}
	own := writersOf(e)
	for name, runs := range ws {
		unknown, i := name == spool.AnyWriter || slices.Contains(own, spool.AnyWriter), slices.Index(own, name)
		for _, c := range runs.all() {
			shared := unknown && e.Arrived.Before(c.AppliedAt) || !unknown && i >= 0 && c.Stamps.Overlaps(spool.StampsAt(e.Stamps, i))
			if shared && !c.rememberedBy(e) && c.Knew[e.Sealer] < e.End().Unix() {
				return true
			}
		}
	}
	return false
}

// forgottenBy returns the end of the last window with data whose fingerprints e's region may lack.
func (ws writers) forgottenBy(e *spool.Entry) (reach time.Time) {
	for _, runs := range ws {
		for _, c := range runs.all() {
			if !c.rememberedBy(e) {
				reach = clock.Later(reach, c.Reach)
			}
		}
	}
	return reach
}

// noteWriters records whether an arrival's model replays data, and whose data it has. A model that was judged by its coverage replays none.
func (b *transaction) noteWriters(a *arrival, judged bool) {
	rec := a.record
	if b.head.WritersFrom.IsZero() && a.NamesWriters() && !rec.second() {
		b.head.WritersFrom = rec.Start
	}
	if rec.Fresh = judged || rec.second() || !b.head.Writers.replays(&a.Entry); rec.Oldest.IsZero() {
		return
	}
	rec.Sealer, rec.Stamps, rec.Knew, rec.LeftBy = a.Sealer, allStamps(&a.Entry), lately(&a.Entry), leftBy(&a.Entry)
	if !rec.Fresh && rec.Stamps != (spool.Stamps{}) {
		rec.ReplaysFrom = b.before.Next
		all := slices.Concat(b.before.folded, b.before.Records)
		if i := slices.IndexFunc(all, func(old *Record) bool { return old.mayBeReplayedBy(&a.Entry) }); i >= 0 {
			rec.ReplaysFrom = all[i].Start
		}
	}
	b.head.Writers = b.head.Writers.with(&a.Entry, rec, b.head.Broke)
}

// mayBeReplayedBy reports whether e's model may have some of r's data, and was made without r's fingerprints.
func (r *Record) mayBeReplayedBy(e *spool.Entry) bool {
	remembered := counted{Sealer: r.Sealer, End: r.End}.rememberedBy(e)
	earlier := r.Stamps == spool.Stamps{} && !r.Trimmed && e.Arrived.After(clock.Later(r.AppliedAt, r.End))
	return !r.Oldest.IsZero() && r.Stamps.Overlaps(allStamps(e)) && !remembered && !earlier
}

// with returns ws after the model of e was counted as rec. broke is Head.Broke.
func (ws writers) with(e *spool.Entry, rec *Record, broke time.Time) writers {
	next := writers{}
	maps.Copy(next, ws)
	for i, name := range writersOf(e) {
		c := counted{
			Sealer: e.Sealer, End: rec.End, AppliedAt: clock.Later(rec.AppliedAt, rec.End), Reach: rec.Newest.Add(rec.Length),
			Stamps: spool.StampsAt(e.Stamps, i), Epoch: rec.Epoch,
		}
		if first := c.Stamps[0]; first != 0 && first < broke.Unix() {
			c.Knew = e.Earlier
		}
		if old, known := next[name]; known {
			c = c.after(old.all(), e, rec.Fresh)
		}
		next[name] = c
	}
	if len(next) > mostWriters {
		names := slices.SortedFunc(maps.Keys(next), func(a, b string) int { return cmp.Or(next[a].End.Compare(next[b].End), cmp.Compare(a, b)) })
		names = slices.DeleteFunc(names, func(name string) bool { return name == spool.AnyWriter })
		for _, name := range names[:len(names)+1-mostWriters] {
			for _, c := range next[name].all() {
				next[spool.AnyWriter] = c.joined(next[spool.AnyWriter])
			}
			delete(next, name)
		}
	}
	return next
}

// after returns c, which is of e's model alone, with the writer's earlier runs.
func (c counted) after(runs []counted, e *spool.Entry, fresh bool) counted {
	var others []counted
	for _, old := range runs {
		remembered := old.rememberedBy(e)
		if old.Stamps.Join(c.Stamps) != (spool.Stamps{}) && (!remembered || old.Epoch != c.Epoch) {
			others = append(others, old)
			continue
		}
		if !remembered && !fresh {
			c.Sealer = ""
		}
		c = c.joined(old)
	}
	if len(others) > mostOthers {
		others[1] = others[1].joined(others[0])
		others[1].Sealer, others[1].Knew = "", nil
		others = others[1:]
	}
	c.Others = others
	return c
}

// joined returns what stands for c and an earlier run.
func (c counted) joined(other counted) counted {
	if other.End.After(c.End) {
		c.Sealer, c.End = other.Sealer, other.End
	}
	c.AppliedAt, c.Reach = clock.Later(c.AppliedAt, other.AppliedAt), clock.Later(c.Reach, other.Reach)
	c.Stamps, c.Knew = c.Stamps.Join(other.Stamps), other.Knew
	return c
}

// writers returns r.Writers. A ledger of 732badbd or earlier has no such list, so all that it has counted is under spool.AnyWriter.
func (r *Region) writers() writers {
	if r.Writers != nil || r.Epoch == 0 {
		return r.Writers
	}
	all := counted{Sealer: r.Sealer, End: r.Next, AppliedAt: r.Next, Reach: r.Next}
	for _, rec := range r.Records {
		all = all.joined(counted{AppliedAt: rec.AppliedAt, Reach: rec.Newest.Add(rec.Length)})
	}
	return writers{spool.AnyWriter: all}
}
