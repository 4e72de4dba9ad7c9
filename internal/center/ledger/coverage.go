package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tracefold/internal/link/coverage"
	"tracefold/internal/node/store"
)

// A model's coverage is in the labels of its files. The ledger has only its ID and its outline, so a label is read only when
// two models may overlap that did not follow each other.

// hearing is what one transaction needs to judge its arrivals.
type hearing struct {
	judge   *coverage.Judge
	arrived map[*arrival]*coverage.Record
	records map[coverage.ID]*Record
	// unreadable means that the center has lost the coverage of a model that may overlap an arrival.
	unreadable bool
}

// hear reads the coverage of some arrivals, and of the models that their verdicts may depend on.
func (l *Ledger) hear(ctx context.Context, r *Region, arrivals []*arrival) (*hearing, error) {
	h := &hearing{arrived: map[*arrival]*coverage.Record{}, records: map[coverage.ID]*Record{}}
	var read, arrived []*coverage.Record
	for _, a := range arrivals {
		if a.Coverage == nil || a.record.Lost != "" || a.conflict && !a.addsAsSecond() {
			continue
		}
		c, err := coverage.Decode(a.Coverage)
		if err != nil {
			return nil, fmt.Errorf("the coverage of %s: %w", a.Start, err)
		}
		h.arrived[a], arrived = c, append(arrived, c)
	}
	// readNear reads the records that may overlap some ranges, and then those near the ones that do not count, or may cease to.
	var readNear func(ranges coverage.Ranges, wanted func(*Record) bool) error
	readNear = func(ranges coverage.Ranges, wanted func(*Record) bool) error {
		for _, rec := range r.near(ranges) {
			if h.records[rec.Coverage] != nil || !wanted(rec) {
				continue
			}
			c, err := l.coverageOf(ctx, rec)
			if h.records[rec.Coverage], h.unreadable = rec, h.unreadable || c == nil; c != nil {
				if read = append(read, c); r.uncounted(rec) || slices.ContainsFunc(slices.Concat(arrived, read), c.Conflicts) {
					err = readNear(c.Took, func(*Record) bool { return true })
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	var all coverage.Ranges
	for _, c := range arrived {
		all = coverage.Union(all, c.Took, c.Whole)
	}
	err := readNear(all, func(rec *Record) bool {
		return r.uncounted(rec) || slices.ContainsFunc(arrived, func(c *coverage.Record) bool {
			_, skipped := c.Skipped[rec.Coverage]
			return !skipped && c.Took.Extents().MayOverlap(rec.Outline)
		})
	})
	var standings map[coverage.ID]coverage.Standing
	h.judge = coverage.NewJudge(read, func(id coverage.ID) bool {
		if standings == nil {
			standings = r.standings()
		}
		return standings[id] == coverage.Counted
	})
	for id, rec := range h.records {
		if r.fixed(rec) {
			h.judge.Fix(id)
		}
	}
	return h, err
}

// near returns the records whose models may have taken any of some ranges, and that count or may come to.
func (r *Region) near(ranges coverage.Ranges) (near []*Record) {
	extents := ranges.Extents()
	for _, rec := range r.models {
		if extents.MayOverlap(rec.Outline) && (r.uncounted(rec) || !r.Replaced(rec)) {
			near = append(near, rec)
		}
	}
	return near
}

func (r *Region) standings() map[coverage.ID]coverage.Standing {
	all := map[coverage.ID]coverage.Standing{}
	for _, rec := range r.models {
		if rec.Coverage != "" {
			all[rec.Coverage] = r.standing(rec)
		}
	}
	return all
}

// coverageOf returns nil if no file of the record has it any more.
func (l *Ledger) coverageOf(ctx context.Context, rec *Record) (*coverage.Record, error) {
	var failures error
	for _, f := range []File{rec.Sums, rec.joinModel()} {
		if f.Name == "" {
			continue
		}
		b, err := l.files.Label(ctx, f.Name)
		if err != nil && !errors.Is(err, store.ErrLost) {
			failures = errors.Join(failures, err)
		} else if lab, err := readLabel(b); err == nil && lab.Coverage != nil {
			return coverage.Decode(lab.Coverage)
		}
	}
	return nil, failures
}

// Coverage tells a region what the center counts of its log.
func (l *Ledger) Coverage(ctx context.Context, region string, q coverage.Question) (a coverage.Answer, _ error) {
	orphans, err := l.files.Orphans(ctx, modelKind+"/"+region+"-", sumsKind+"/"+region+"-")
	if err != nil {
		return a, err
	}
	r, err := l.region(ctx, region)
	if err != nil {
		return a, err
	}
	a.Recovering = slices.ContainsFunc(groupOrphanFiles(region, orphans), func(w *orphanFiles) bool {
		return !w.Entry.Oldest.IsZero() && (!w.Entry.Start.Before(r.Next) || r.lacks(w.label))
	})
	a.Since, a.Standings = r.coveredSince(&r.Head), map[coverage.ID]coverage.Standing{}
	standings, bytes := r.standings(), 0
	for _, id := range q.Models {
		a.Standings[id] = standings[id]
	}
	for _, rec := range r.near(q.Ranges) {
		if r.uncounted(rec) || slices.Contains(q.Have, rec.Coverage) {
			continue
		}
		if a.More = bytes > coverage.MostAnswerBytes; a.More {
			break
		}
		c, err := l.coverageOf(ctx, rec)
		if err != nil {
			return a, err
		}
		if c != nil && c.Took.Overlaps(q.Ranges) {
			a.Records, bytes = append(a.Records, c), bytes+len(c.Detail)
		}
	}
	return a, nil
}
