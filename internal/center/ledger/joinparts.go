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
// joins from those of a backlog. So a step that comes out of its usual time is also kept by itself for a while, in a part for each sums.Portion.

const (
	// maxParts is the most that a record has. Further steps are added to the last ones.
	maxParts = 64
	// partsLast is how long they stay apart.
	partsLast = time.Hour + LateReach
)

// JoinsPart is what some steps added to a record's Joins.
type JoinsPart struct {
	// From and To bound the turns of its changes. Within those, a window's changes have their turn Late after it.
	From  time.Time
	To    time.Time
	Late  time.Duration `json:",omitempty"`
	Joins *Record
}

// parts returns what adds up to a record's Joins, which may be nil.
func (r *Record) parts() []JoinsPart {
	switch {
	case r == nil:
		return nil
	case r.Parts == nil:
		return []JoinsPart{{r.Start, r.End, 0, r}}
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

// asOnePart returns a record's Joins with the turns of a part.
func (r *Record) asOnePart(p JoinsPart) *Record {
	whole := *r
	if whole.Parts = nil; !p.isTurn(r.Start, r.Length) {
		p.Joins = new(whole)
		whole.Parts = []JoinsPart{p}
	}
	return &whole
}

// isTurn reports whether all of the part has its turn with one window.
func (p JoinsPart) isTurn(window time.Time, length time.Duration) bool {
	return p.From.Equal(window) && p.To.Equal(window.Add(length))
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
	return r.asOnePart(all)
}

func (p JoinsPart) widened(other JoinsPart) JoinsPart {
	return JoinsPart{clock.Earlier(p.From, other.From), clock.Later(p.To, other.To), p.Late, p.Joins}
}

// step is what one step of a region's joins found.
type step struct {
	*sums.Joins
	portions []sums.Portion
	awaited  time.Time // the first window that waited for it
}

// partOf returns the turns of a portion, in windows of some length.
func partOf(p sums.Portion, length time.Duration) JoinsPart {
	return JoinsPart{From: p.First, To: p.Last.Add(length), Late: p.Late}
}

// isTurn reports whether all of the step has its turn with one window.
func (s step) isTurn(window time.Time, length time.Duration) bool {
	return len(s.portions) == 1 && partOf(s.portions[0], length).isTurn(window, length)
}

// on returns where the step is filed on a host. It is Ahead if another region was only the first to deliver the next window.
func (s step) on(host *Record) **Record {
	if s.isTurn(host.End, host.Length) {
		return &host.Ahead
	}
	return &host.Joins
}

// stageStep is stageJoins for a host's Joins or Ahead, and keeps the parts of the first.
func (l *Ledger) stageStep(ctx context.Context, c *change, host *Record, s step) (*Record, error) {
	old := *s.on(host)
	if s.on(host) == &host.Ahead || s.awaited.Equal(host.Start) && s.isTurn(host.Start, host.Length) && (old == nil || old.Parts == nil) {
		return l.stageJoins(ctx, c, host, old, s.Joins)
	}
	whole, err := l.addJoins(ctx, c, host, old, s.Joins)
	if err != nil {
		return nil, err
	}
	if old == nil && len(s.portions) == 1 {
		return whole.asOnePart(partOf(s.portions[0], host.Length)), nil
	}
	parts := slices.Clone(old.parts())
	if len(parts) > 1 { // or else it is the first
		c.deleteFile(old.Sums)
	}
	var added []JoinsPart
	for _, portion := range s.portions {
		p := partOf(portion, host.Length)
		if len(parts)+len(added) >= maxParts {
			i := lastLike(parts, p)
			p, parts = parts[i].widened(p), slices.Delete(parts, i, i+1)
		}
		if p.Joins, err = l.stageJoins(ctx, c, host, p.Joins, portion.Joins); err != nil {
			return nil, err
		}
		whole.AppliedAt, added = p.Joins.AppliedAt, append(added, p)
	}
	whole.Parts = slices.Concat(parts, added)
	return whole, nil
}

// lastLike returns the index of the last part that is as late as p, or failing that of the last of all.
func lastLike(parts []JoinsPart, p JoinsPart) int {
	for i, other := range slices.Backward(parts) {
		if other.Late == p.Late {
			return i
		}
	}
	return len(parts) - 1
}

// dropOldParts removes the files of the parts that have been kept for long enough, from one record of a region.
func (l *Ledger) dropOldParts(ctx context.Context, r *Region, fence coord.Cond) (more bool, _ error) {
	older := r.Records[:firstAfter(r.Records, r.Next.Add(-partsLast-r.Length))]
	i := slices.IndexFunc(older, func(rec *Record) bool { return rec.Joins != nil && len(rec.Joins.Parts) > 1 })
	if i < 0 {
		return false, nil
	}
	c, rec := &change{region: r.Name}, *older[i]
	rec.Joins = rec.Joins.withoutPartFiles()
	c.replace(kindWindow, older[i], &rec)
	return l.edit(ctx, r, c, r.Horizon, fence)
}

// LateReach is the most lateness that queries look for.
const LateReach = 10 * time.Minute
