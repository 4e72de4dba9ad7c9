package ledger

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/node/coord"
)

const (
	// ledgerBytes bounds the records themselves, which are in etcd and in every node's memory.
	// Past it, those of single windows are merged. Merged ones have as much again, and so have those that cannot be merged. Then the oldest expire.
	ledgerBytes = 256 << 20
	// recordBytes is what a record counts for, besides its lists.
	recordBytes = 1024
	// silence is how long after its last heartbeat or delivery a region may lose its newest window.
	silence = time.Hour
)

// Reach returns for how long the ledger can hold the models of so many regions, whatever its Limits.
func Reach(regions int, window time.Duration) time.Duration {
	return max(time.Duration(ledgerBytes/recordBytes/max(regions, 1))*window, mergeAfter)
}

// Limits say when data goes: when it is older than its age, or when all of it together takes more than Bytes,
// counting each file once. Zero means no limit.
type Limits struct {
	RetainModels, RetainSums time.Duration
	Bytes                    int64
	// Digests is what the regions' digests of requests take of the models' part of Bytes.
	Digests int64
}

// use is bytes that can be freed once nothing before a time is shown.
type use struct {
	until time.Time
	bytes int64
}

type uses []use

func (us uses) total() (n int64) {
	for _, u := range us {
		n += u.bytes
	}
	return n
}

// cutoff returns the earliest time that frees enough to leave at most limit.
func (us uses) cutoff(limit int64) (t time.Time) {
	left := us.total()
	if left > limit {
		slices.SortFunc(us, func(a, b use) int { return a.until.Compare(b.until) })
	}
	for i := 0; left > limit; i++ {
		t = us[i].until
		left -= us[i].bytes
	}
	return t
}

// usage is what the files take, and the records: those that can be merged, and those that last.
type usage struct {
	models, sums, single, lasting uses
	unmergeable                   int64 // of lasting: lost windows and second models
}

func (v *View) uses() usage {
	var models, sums, single, lasting uses
	var unmergeable int64
	for _, r := range v.Regions {
		for _, rec := range slices.Concat(r.Records, r.Conflicts) {
			until := rec.due()
			if one := (use{until, r.weight(rec)}); rec.mergeable() && rec.Merged == nil {
				single = append(single, one)
			} else {
				lasting = append(lasting, one)
			}
			if !rec.mergeable() {
				unmergeable += r.weight(rec)
			}
			if rec.empty() {
				rec = &Record{Sums: rec.Model, Joins: rec.Joins, Ahead: rec.Ahead} // it goes with the sums
			}
			models = append(models, use{until, rec.joinModel().stored() + rec.Anchors.stored() + rec.Later.Anchors.stored() + rec.SpanIndex.stored()})
			sums = append(sums, use{until, rec.Sums.stored() + rec.Answers.stored() + rec.Later.Answers.stored() + rec.Parents.stored() + rec.Joins.joinsFile().Bytes + rec.Ahead.joinsFile().Bytes})
		}
		for _, u := range r.rollups {
			if one := (use{u.Start.Add(r.Length), u.Sums.Bytes}); u.Profiles {
				models = append(models, one)
			} else {
				sums = append(sums, one)
			}
		}
	}
	return usage{models, sums, single, lasting, unmergeable}
}

// weight is what a record counts for.
func (r *Region) weight(rec *Record) int64 {
	const noteBytes = 200
	lists := len(rec.Packed) + len(rec.Orphans)
	if rec.Merged == nil {
		return int64(recordBytes + 2*lists + base64.StdEncoding.EncodedLen(len(rec.Outline)) + 32*len(rec.BadClocks))
	}
	lists += len(rec.Merged.Members)
	for _, windows := range [...]*Record{rec.Joins, rec.Merged.Ends, rec.Merged.LateCallers} {
		if windows != nil {
			lists += len(windows.Packed)
		}
	}
	return int64(recordBytes + base64.StdEncoding.EncodedLen(lists) + noteBytes*len(r.notes[rec.Hash]))
}

// Bytes returns the size of one copy of all models, and of all sums.
func (v *View) Bytes() (models, sums int64) {
	u := v.uses()
	return u.models.total(), u.sums.total()
}

// Present returns the time from which ages count. That is the end of the newest window
// if it is before now, so one wrong clock expires nothing.
func (v *View) Present() time.Time {
	var newest time.Time
	for _, r := range v.Regions {
		newest = clock.Later(newest, r.Next)
	}
	return clock.Earlier(time.Now(), newest)
}

// target returns the horizon that brings v within its limits. Models and sums
// each have half of the bytes, and what the other leaves. full is how far the models must go for lack of bytes alone.
func (v *View) target(limits Limits, records int64) (h Horizon, full time.Time) {
	u := v.uses()
	models, sums := u.models, u.sums
	limit := cmp.Or(limits.Bytes, math.MaxInt64)
	h = Horizon{
		Models: models.cutoff(max(max(limit/2, limit-sums.total())-limits.Digests, 0)),
		Sums:   clock.Later(sums.cutoff(max(limit/2, limit-models.total()-limits.Digests)), u.lasting.cutoff(records+min(u.unmergeable, records))),
	}
	if full = h.Models; limits.RetainModels > 0 {
		h.Models = clock.Later(h.Models, v.Present().Add(-limits.RetainModels))
	}
	if limits.RetainSums > 0 {
		h.Sums = clock.Later(h.Sums, v.Present().Add(-limits.RetainSums))
	}
	return h, full
}

// expire removes a batch from each region, and reports whether it removed any.
// It works on the cached view: the transactions fail if that is stale.
func (l *Ledger) expire(ctx context.Context, fence coord.Cond) (removed bool, failures error) {
	if l.cfg.Limits == nil {
		return false, nil
	}
	limits, err := l.cfg.Limits(ctx)
	v := l.Cached()
	if err = cmp.Or(err, v.err); err != nil {
		return false, err
	}
	target, full := v.target(limits, l.cfg.recordBytes())
	for _, r := range v.Regions {
		c, h, err := l.expiry(ctx, r, target, hold{v.retainedFrom(r), full})
		if failures = errors.Join(failures, err); len(c.ops) == 0 {
			continue
		}
		if _, err := l.edit(ctx, r, c, h, fence, r.sameHead()); err != nil {
			return false, err
		}
		removed = true
	}
	if removed {
		_, err = l.View(ctx)
	}
	return removed, errors.Join(failures, err)
}

// keptFrom returns the time that the region's horizon never passes. No window expires before it is applied.
// The newest stays while the region is heard, as the next model comes as a difference from it.
func (r *Region) keptFrom() time.Time {
	delivered := len(r.Records) > 0 && r.now().Sub(r.Records[len(r.Records)-1].AppliedAt) < silence
	if delivered || r.Heartbeat != nil && r.now().Sub(r.Heartbeat.At) < silence {
		return r.Next.Add(-r.Length)
	}
	return r.Next
}

// expiry returns a step towards target. The horizon moves in the transaction that removes the files.
// A record that cannot be trimmed now is left out of the step, and gives an error beside it.
func (l *Ledger) expiry(ctx context.Context, r *Region, target Horizon, held hold) (_ *change, _ Horizon, failures error) {
	c, h, keptFrom, trims := &change{region: r.Name}, r.Horizon, r.keptFrom(), 0
	target.Sums, target.Models = clock.Later(target.Sums, h.Sums), clock.Later(target.Models, h.Models)
	for kind, records := range map[string][]*Record{kindWindow: r.Records, kindConflict: r.Conflicts} {
		for _, rec := range records {
			if !coord.Fits(c.ops) || trims == trimBatch || rec.End.After(keptFrom) || rec.Start.After(clock.Later(held.from, clock.Later(target.Sums, target.Models))) {
				break
			}
			switch until := clock.Earlier(rec.due(), keptFrom); {
			case !rec.due().After(target.Sums):
				if rec.Trimmed && rec.due().After(until) { // there is no room even for this
					until = h.Sums
				}
				var kept *Record
				early := rec.lastUse().After(clock.Later(until, h.Sums))
				if early && rec.lastUse().After(target.Sums) {
					trims++
					var err error
					if kept, err = l.trim(ctx, c, rec, clock.Later(until, h.Sums)); err != nil && !errors.Is(err, syscall.ENOSPC) {
						failures = errors.Join(failures, err)
						continue
					}
				}
				c.replace(kind, rec, kept)
				if early && kept == nil {
					c.put(kindNotes, "early-"+rec.name, notes{{Reason: mark.EarlySumsGone.Sentence(), From: clock.Later(until, rec.Oldest), To: rec.lastUse()}})
				}
				h.Sums = clock.Later(h.Sums, until)
			case !rec.due().After(target.Models) && rec.Model.Name != "" && !rec.empty():
				bare := *rec
				if bare.Model, bare.Retained = (File{}), rec.Model; kind != kindWindow || !held.covers(rec) {
					bare.letGo()
				}
				c.replace(kind, rec, &bare)
				h.Models = clock.Later(h.Models, until)
			case (rec.Retained.Name != "" || rec.SpanIndex.Name != "") && !held.covers(rec):
				bare := *rec
				bare.letGo()
				c.replace(kind, rec, &bare)
			}
		}
	}
	for _, u := range r.rollups {
		moved, limit := &h.Sums, clock.Later(h.Sums, target.Sums)
		if u.Profiles {
			moved, limit = &h.Models, clock.Later(limit, clock.Later(h.Models, target.Models))
		}
		if u.Start.Before(clock.Earlier(limit, keptFrom)) && coord.Fits(c.ops) {
			c.deleteRollup(u)
			*moved = clock.Later(*moved, Floor(u.Start, r.Length).Add(r.Length)) // or it would be made again
		}
	}
	for name, ns := range r.notes {
		if !ns.lastUse().After(h.Sums) && coord.Fits(c.ops) {
			c.delete(kindNotes, name)
		}
	}
	return c, h, failures
}

// replace puts a record in place of old, or none, and deletes the files that only old names.
func (c *change) replace(kind string, old, rec *Record) {
	if rec == nil {
		c.delete(kind, old.name)
		rec = new(Record)
	} else {
		c.put(kind, old.name, rec)
	}
	for _, f := range old.files() {
		if !slices.Contains(rec.files(), f) {
			c.deleteFile(f)
		}
	}
}
