package ledger

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/node/coord"
)

// silence is how long after its last heartbeat or delivery a region may lose its newest window.
const silence = time.Hour

// expire removes a batch from a region, and reports whether it removed any.
// It works on the cached view: the transactions fail if that is stale.
func (l *Ledger) expire(ctx context.Context, cached *Region, fence coord.Cond) (removed bool, _ error) {
	if l.cfg.Limits == nil {
		return false, nil
	}
	limits, err := l.cfg.Limits(ctx)
	v := l.Cached()
	r := v.Region(cached.Name)
	if err = cmp.Or(err, v.err); err != nil || r == nil || r.recovering() {
		return false, err
	}
	goal := l.target(v, limits)
	c, h, failures := l.expiry(ctx, r, goal, hold{v.retainedFrom(r), goal.full})
	r.expireBlocks(c, &h, goal)
	l.fold(ctx, v, r, &h, goal)
	if len(c.ops) == 0 && h.equal(r.Horizon) {
		dropped, err := l.saveFolded(ctx, v, r, fence)
		return dropped, errors.Join(failures, err)
	}
	if _, err := l.edit(ctx, r, c, h, fence, r.sameHead()); err != nil {
		return false, err
	}
	_, err = l.View(ctx)
	return true, errors.Join(failures, err)
}

// knownTarget is a target with all that it depends on.
type knownTarget struct {
	rev, second int64
	limits      Limits
	stuck       bool
	target      *target
}

// target is that of v. Working it out walks all regions, so those that a node owns share the result.
func (l *Ledger) target(v *View, limits Limits) target {
	now := knownTarget{rev: v.rev, second: v.Present().Unix(), limits: limits, stuck: l.outOfRoom.Load()}
	if last := l.lastTarget.Load(); last != nil {
		if now.target = last.target; now == *last {
			return *now.target
		}
	}
	now.target = new(v.target(limits, l.cfg.recordBytes(), now.stuck))
	l.lastTarget.Store(&now)
	return *now.target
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

// expiry returns a step towards a goal. The horizon moves in the transaction that removes the files.
// A record that cannot be trimmed now is left out of the step, and gives an error beside it.
func (l *Ledger) expiry(ctx context.Context, r *Region, goal target, held hold) (_ *change, _ Horizon, failures error) {
	c, h, keptFrom, trims := &change{region: r.Name}, r.Horizon, r.keptFrom(), 0
	goal.sums, goal.models = clock.Later(goal.sums, h.Sums), clock.Later(goal.models, h.Models)
	unkept := pastMarks{}
	r.planDetails(&h, &goal)
	for kind, records := range map[string][]*Record{kindWindow: r.Records, kindConflict: r.Conflicts} {
		for _, rec := range records {
			if !coord.Fits(c.ops) || trims == trimBatch || rec.End.After(keptFrom) || rec.Start.After(clock.Later(held.from, clock.Later(goal.sums, goal.models))) {
				break
			}
			switch until := clock.Earlier(rec.due(), keptFrom); {
			case !rec.due().After(goal.sums):
				if rec.Trimmed && rec.due().After(until) { // there is no room even for this
					until = h.Sums
				}
				var kept *Record
				early := rec.lastUse().After(clock.Later(until, h.Sums))
				if early && rec.lastUse().After(goal.sums) {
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
			case !rec.due().After(goal.models) && rec.Model.Name != "" && !rec.empty():
				if goal.keepDetails {
					unkept.addUnkept(r, rec)
				}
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
	r.remember(c, unkept, nil)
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
