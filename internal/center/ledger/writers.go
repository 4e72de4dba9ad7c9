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
// second model that the center has counted already. We say that such a model replays them.
//
// Each entry names the writers, which are runs of edge processes, from whose segments its model was made.
// The ledger keeps, for each writer, the last model that had its data. A new model replays data
// if it shares a writer with a model that its region has forgotten. No run outlives a restore,
// so whatever a region acknowledges afterwards has other writers, and counts.

// mostWriters bounds the list. The oldest beyond it are joined under spool.AnyWriter.
const mostWriters = 256

// counted is the last model that had some of a writer's data.
type counted struct {
	// Sealer and End identify it. Sealer is empty if no region can remember all models with that writer's data.
	Sealer string `json:",omitempty"`
	End    time.Time
	// AppliedAt is a time before which all its data had arrived.
	AppliedAt time.Time
	// Reach is the end of the last window that any of those models added to.
	Reach time.Time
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
	for name, c := range ws {
		unknown := name == spool.AnyWriter || slices.Contains(own, spool.AnyWriter)
		shared := unknown && e.Arrived.Before(c.AppliedAt) || !unknown && slices.Contains(own, name)
		if shared && !c.rememberedBy(e) {
			return true
		}
	}
	return false
}

// forgottenBy returns the end of the last window with data whose fingerprints e's region may lack.
func (ws writers) forgottenBy(e *spool.Entry) (reach time.Time) {
	for _, c := range ws {
		if !c.rememberedBy(e) {
			reach = clock.Later(reach, c.Reach)
		}
	}
	return reach
}

// with returns ws after the model of e was counted as rec.
func (ws writers) with(e *spool.Entry, rec *Record) writers {
	next := writers{}
	maps.Copy(next, ws)
	for _, name := range writersOf(e) {
		c := counted{e.Sealer, rec.End, clock.Later(rec.AppliedAt, rec.End), rec.Newest.Add(rec.Length)}
		old, known := next[name]
		if known && !old.rememberedBy(e) && !rec.Fresh {
			c.Sealer = ""
		}
		next[name] = c.joined(old)
	}
	if len(next) > mostWriters {
		names := slices.SortedFunc(maps.Keys(next), func(a, b string) int { return cmp.Or(next[a].End.Compare(next[b].End), cmp.Compare(a, b)) })
		names = slices.DeleteFunc(names, func(name string) bool { return name == spool.AnyWriter })
		for _, name := range names[:len(names)+1-mostWriters] {
			next[spool.AnyWriter] = next[name].joined(next[spool.AnyWriter])
			delete(next, name)
		}
	}
	return next
}

// joined returns what stands for both models.
func (c counted) joined(other counted) counted {
	if other.End.After(c.End) {
		c.Sealer, c.End = other.Sealer, other.End
	}
	c.AppliedAt, c.Reach = clock.Later(c.AppliedAt, other.AppliedAt), clock.Later(c.Reach, other.Reach)
	return c
}

// writers returns r.Writers. A ledger of 732badbd or earlier has no such list, so all that it has counted is under spool.AnyWriter.
func (r *Region) writers() writers {
	if r.Writers != nil || r.Epoch == 0 {
		return r.Writers
	}
	all := counted{r.Sealer, r.Next, r.Next, r.Next}
	for _, rec := range r.Records {
		all = all.joined(counted{AppliedAt: rec.AppliedAt, Reach: rec.Newest.Add(rec.Length)})
	}
	return writers{spool.AnyWriter: all}
}
