package ledger

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/node/coord"
)

// A model may have early spans, which end in windows after its own. It expires with its own window all the
// same, or one fast clock would make the center choose between never freeing it and hiding the present.
// The sums of those later windows are small, and stay in a record that is Trimmed.

const (
	// trimBatch is the most records of a region that one step trims.
	trimBatch = 4
)

// trim returns rec with only its sums of the windows from first on. The caller deletes the files of rec.
func (l *Ledger) trim(ctx context.Context, c *change, rec *Record, first time.Time) (*Record, error) {
	var staged []coord.Op // c gets none if it fails
	kept := Record{name: rec.name, Start: rec.Start, End: rec.End, Length: rec.Length, Epoch: rec.Epoch, Hash: rec.Hash, Fresh: rec.Fresh, With: rec.With, Trimmed: true}
	kept.Sealer, kept.Stamps, kept.ReplaysFrom, kept.Succession = rec.Sealer, rec.Stamps, rec.ReplaysFrom, rec.Succession
	if later := summaries(slices.Collect(rec.Shares(first, rec.lastUse()))); len(later) > 0 {
		file, err := l.readSums(ctx, c.region, rec.Sums)
		if err == nil {
			file, err = sums.From(file, first)
		}
		if err != nil {
			return nil, err
		}
		stored, op, err := l.stageFile(ctx, "early", c.region, rec.Start, file)
		if err != nil {
			return nil, err
		}
		kept.Sums, staged = stored, []coord.Op{op}
		kept.setShares(later)
	}
	for to, joins := range map[**Record]*Record{&kept.Joins: rec.Joins, &kept.Ahead: rec.Ahead} {
		if joins != nil && joins.lastUse().After(first) {
			var err error
			if *to, err = l.trim(ctx, c, joins, first); err != nil {
				return nil, err
			}
		}
	}
	c.ops = append(c.ops, staged...)
	return &kept, nil
}

// earlyGaps returns the runs of windows in an aligned range that lack some traces or profiles, since their model has expired.
func (r *Region) earlyGaps(from, to time.Time) (gaps []Range) {
	var windows []time.Time
	for _, rec := range r.touching(from, to) {
		if (rec.second() || !rec.End.After(r.horizon(true))) && rec.Model.Name == "" && !rec.ModelLost {
			for share := range r.shares(rec, from, to) {
				windows = append(windows, share.Window)
			}
		}
	}
	slices.SortFunc(windows, time.Time.Compare)
	for _, w := range windows {
		if len(gaps) == 0 || w.After(gaps[len(gaps)-1].End) {
			gaps = append(gaps, Range{Region: r.Name, Start: w, State: Expired, Reason: mark.EarlyModelGone.Reason()})
		}
		gaps[len(gaps)-1].End = w.Add(r.Length)
	}
	return gaps
}
