package ledger

import (
	"context"
	"crypto/rand"
	"log/slog"
	"strings"
	"time"

	"tracefold/internal/node/coord"
)

// About half of a stored model only makes its traces quick to read, and most searches are for the last half hour.
// So after that the file is replaced by its lean first part, which gives the same answers. See model.Model.LeanSize.

const (
	leanAfter = 30 * time.Minute
	// fullFor is how much longer the whole file stays, for an export that has it open. Unlike a query, that cannot start again.
	fullFor = 15 * time.Minute
	// leastCut is the fewest bytes that are worth a new file.
	leastCut   = 64 << 10
	leanSuffix = ".lean"
)

// cutModels returns the owner's job that makes one model lean in each step.
func (l *Ledger) cutModels() job {
	var done time.Time // earlier models have been looked at
	return func(ctx context.Context, r *Region, fence coord.Cond) (bool, error) {
		region := r.Name
		for _, rec := range within(r.Records, r.Horizon.Models, r.Next.Add(-leanAfter)) {
			switch {
			case rec.Full.Name != "" && l.Now().Sub(rec.CutAt).Abs() > fullFor:
				next := *rec
				next.Full, next.CutAt = File{}, time.Time{}
				c := &change{region: region}
				c.replace(kindWindow, rec, &next)
				_, err := l.edit(ctx, r, c, r.Horizon, fence)
				return true, err
			case rec.End.After(done) && rec.Model.Bytes > leastCut && !strings.HasSuffix(rec.Model.Name, leanSuffix):
				// It only saves bytes, so a failure is not worth another try, or another owner.
				if err := l.cutModel(ctx, region, rec, fence); ignoreReplaced(err) != nil && ctx.Err() == nil {
					slog.Warn("cannot make a model lean", "region", region, "window", rec.Start, "err", err)
				}
				done = rec.End
				return true, nil
			}
		}
		return false, nil
	}
}

func (l *Ledger) cutModel(ctx context.Context, region string, rec *Record, fence coord.Cond) error {
	defer l.takeTurn(ctx)()
	full := rec.Model
	label, err := l.files.Store.Label(ctx, full.Name) // one that is only in the bucket stays as it is
	if err != nil {
		return err
	}
	m, err := l.openModel(ctx, full)
	if err != nil {
		return err
	}
	size, err := m.LeanSize()
	if err != nil || full.Bytes-size < leastCut {
		return err
	}
	data, err := l.wholeReader(ctx, full)(0, size)
	if err != nil {
		return err
	}
	ref, err := l.files.StageLabelled(ctx, full.Name+"-"+rand.Text()[:6]+leanSuffix, data, label)
	for tried := int64(-1); err == nil; {
		var r *Region
		if r, err = l.region(ctx, region); err != nil {
			break
		}
		latest := r.Record(rec.Start)
		if latest == nil || latest.Model != full || r.horizonRev == tried { // it is done, or was overtaken
			break
		}
		c, next := &change{region, []coord.Op{ref.Op()}}, *latest
		next.Model, next.Full, next.CutAt = File{Name: ref.Name, Bytes: size, LabelBytes: ref.LabelSize}, full, l.Now()
		c.replace(kindWindow, latest, &next)
		_, err = l.edit(ctx, r, c, r.Horizon, fence)
		tried = r.horizonRev
	}
	return err
}

// ModelFile returns the file from which to read a record's model. It may have become lean since the record's view.
func (l *Ledger) ModelFile(region string, rec *Record) File {
	if latest := l.Cached().Region(region).Record(rec.Start); latest != nil && strings.HasPrefix(latest.Model.Name, rec.Model.Name) {
		return latest.Model
	}
	return rec.Model
}
