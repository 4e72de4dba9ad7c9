package ledger

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
	"tracefold/internal/node/coord"
)

// A record's Joins are one file. A rule must tell what it has read of that from what was added since, and one window's
// joins from those of a backlog. So a step that comes out of its usual time is also kept by itself for a while.

const (
	// maxParts is the most that a record has. The last takes any further steps.
	maxParts = 32
	// partsLast is how long they stay apart.
	partsLast = time.Hour + LateReach
)

// JoinsPart is what some steps added to a record's Joins.
type JoinsPart struct {
	// From and To bound the windows whose models the steps took in.
	From  time.Time
	To    time.Time
	Joins *Record
}

// parts returns what adds up to a record's Joins, which may be nil.
func (r *Record) parts() []JoinsPart {
	switch {
	case r == nil:
		return nil
	case r.Parts == nil:
		return []JoinsPart{{r.Start, r.End, r}}
	}
	return r.Parts
}

// partFiles returns the files that only the parts of a record's Joins have.
func (r *Record) partFiles() (files []File) {
	for _, p := range r.parts() {
		if p.Joins.Sums != r.Sums {
			files = append(files, p.Joins.Sums)
		}
	}
	return files
}

// asOnePart returns a record's Joins as those of the windows in [from, to).
func (r *Record) asOnePart(from, to time.Time) *Record {
	whole := *r
	if whole.Parts = nil; from.Before(r.Start) {
		whole.Parts = []JoinsPart{{from, to, new(whole)}}
	}
	return &whole
}

// withoutPartFiles returns a record's Joins as one part.
func (r *Record) withoutPartFiles() *Record { return r.inPlaceOf(r, false) }

// inPlaceOf returns some joins, which may be nil, as those of the same windows as old ones. With keepParts, the old parts must add up to them.
func (r *Record) inPlaceOf(old *Record, keepParts bool) *Record {
	if r == nil {
		return nil
	}
	if keepParts && len(old.Parts) > 1 {
		whole := *r
		whole.Parts = old.Parts
		return &whole
	}
	all := old.parts()[0]
	for _, p := range old.parts() {
		all = all.widened(p)
	}
	return r.asOnePart(all.From, all.To)
}

func (p JoinsPart) widened(other JoinsPart) JoinsPart {
	return JoinsPart{clock.Earlier(p.From, other.From), clock.Later(p.To, other.To), p.Joins}
}

// stepOn returns the windows of a step of r that takes in the models up to next. None is after its host's.
func (v *View) stepOn(host *Record, r *Region, next joinedUpTo) JoinsPart {
	step := JoinsPart{From: host.Start}
	for _, other := range v.Regions {
		if end := next[other.Name]; end.After(r.joined[other.Name]) {
			step = step.widened(JoinsPart{From: Floor(r.unjoined(other)[0].Start, r.Length), To: Ceil(end, r.Length)})
		}
	}
	if step.From = clock.Later(step.From, Floor(r.First, r.Length)); !step.To.After(step.From) || step.To.After(host.End) {
		step.To = host.End
	}
	return step
}

// stageStep is stageJoins for a host's Joins or Ahead, and keeps the parts of the first.
func (l *Ledger) stageStep(ctx context.Context, c *change, host *Record, ahead time.Time, more *sums.Joins, step JoinsPart, awaited bool) (*Record, error) {
	old := *joinsOf(host, ahead)
	if joinsOf(host, ahead) == &host.Ahead || awaited && step.From.Equal(host.Start) && (old == nil || old.Parts == nil) {
		return l.stageJoins(ctx, c, host, old, more)
	}
	whole, err := l.addJoins(ctx, c, host, old, more)
	if err != nil {
		return nil, err
	}
	if old == nil {
		return whole.asOnePart(step.From, step.To), nil
	}
	parts := old.parts()
	if len(parts) > 1 { // or else it is the first
		c.deleteFile(old.Sums)
	}
	if len(parts) == maxParts {
		parts, step = parts[:maxParts-1], parts[maxParts-1].widened(step)
	}
	step.Joins, err = l.stageJoins(ctx, c, host, step.Joins, more)
	if err != nil {
		return nil, err
	}
	whole.AppliedAt, whole.Parts = step.Joins.AppliedAt, append(slices.Clone(parts), step)
	return whole, nil
}

// dropOldParts removes the files of the parts that have been kept for long enough, from one record of each region.
func (l *Ledger) dropOldParts(ctx context.Context, fence coord.Cond) (more bool, _ error) {
	for _, r := range l.Cached().Regions {
		older := r.Records[:firstAfter(r.Records, r.Next.Add(-partsLast-r.Length))]
		i := slices.IndexFunc(older, func(rec *Record) bool { return rec.Joins != nil && len(rec.Joins.Parts) > 1 })
		if i < 0 {
			continue
		}
		c, rec := &change{region: r.Name}, *older[i]
		rec.Joins = rec.Joins.withoutPartFiles()
		c.replace(kindWindow, older[i], &rec)
		done, err := l.edit(ctx, r, c, r.Horizon, fence)
		if more = more || done; err != nil {
			return false, err
		}
	}
	return more, nil
}
