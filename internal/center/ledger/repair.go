package ledger

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// Repair deals with a region's file of which the store has no copy left. A block is dropped (see loseBlock), sums are made again from
// their model, and joins from their ends. Without the model a window has sums only, and without either it is lost.
// The work is done once for all who ask, and goes on if they stop waiting.
func (l *Ledger) Repair(ctx context.Context, region, file string) error {
	select {
	case done := <-l.repairing.DoChan(key(region, "", file), func() (any, error) { return nil, l.repair(l.life, region, file) }):
		return done.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Ledger) repair(ctx context.Context, region, file string) error {
	for joins := new(rejoined); ; {
		r, err := l.region(ctx, region)
		if err != nil {
			return err
		}
		c, err := l.mend(ctx, r, file, joins)
		h := r.Horizon
		if err == nil && file == h.Checkpoint.Name { // the owner makes another
			c.deleteFile(h.Checkpoint)
			h.Checkpoint = File{}
		}
		if err != nil || len(c.ops) == 0 {
			return err
		}
		h.Repairs, h.Repaired = h.Repairs+1, l.Now()
		if done, err := l.edit(ctx, r, c, h); done || err != nil {
			slog.Error("every copy of a file was lost", "region", region, "file", file, "err", err)
			return err
		}
	}
}

// findLosses repairs the files that the store knows to be lost, so that their
// windows show it before any query needs them.
func (l *Ledger) findLosses(ctx context.Context, r *Region, _ coord.Cond) (more bool, err error) {
	if l.files.Stats().Lost == 0 {
		return false, nil
	}
	files := []File{r.Horizon.Checkpoint}
	for _, rec := range slices.Concat(r.Records, r.Conflicts) {
		files = append(files, rec.files()...)
	}
	for b := range r.blocks.all {
		files = append(files, b.File)
	}
	for _, f := range files {
		isLost := func(part string) bool {
			if !l.files.Named(part) { // the uploader notices if the bucket loses it
				return false
			}
			_, err := l.files.ReadAt(ctx, part, 0, 1)
			return errors.Is(err, store.ErrLost)
		}
		if slices.ContainsFunc(f.parts(), isLost) {
			if repairErr := l.Repair(ctx, r.Name, f.Name); repairErr != nil {
				err = repairErr
			}
		}
	}
	return false, err
}

func (l *Ledger) mend(ctx context.Context, r *Region, file string, joins *rejoined) (*change, error) {
	c := &change{region: r.Name}
	for b := range r.blocks.all {
		if b.File.Name == file {
			r.loseBlock(c, b, mark.ReadLoss(lostBlock))
		}
	}
	for _, conflict := range r.Conflicts {
		if !conflict.second() && conflict.Model.Name == file {
			c.replace(kindConflict, conflict, nil)
		}
	}
	for _, old := range r.models {
		rec := *old
		switch file {
		case rec.Model.Name:
			rec.Model, rec.ModelLost = File{}, true
			rec.letGo()
			r.dropBlocks(c, old, true)
		case rec.Retained.Name:
			rec.letGo()
		case rec.Full.Name:
			rec.Full, rec.CutAt = File{}, time.Time{}
		case rec.SpanIndex.Name:
			rec.SpanIndex = File{}
		case rec.Parents.Name:
			rec.Parents = File{}
		case rec.Sums.Name:
			if err := l.remakeSums(ctx, r, c, &rec); errors.Is(err, store.ErrLost) {
				rec = r.lose(c, old)
			} else if err != nil {
				return nil, err
			}
		case rec.Joins.joinsFile().Name, rec.Ahead.joinsFile().Name:
			if err := l.mendJoins(ctx, r, c, &rec, file, joins); err != nil {
				return nil, err
			}
		case rec.Anchors.Name, rec.Answers.Name, rec.Later.Anchors.Name, rec.Later.Answers.Name: // no more answers are taken, since it is not known which are new
			c.put(kindNotes, "answers-"+rec.Hash, notes{{Reason: mark.JoinsLost.Sentence(), From: rec.Start, To: rec.End}})
			rec.Withheld, rec.Answered, rec.Later = false, Answered{}, Answered{}
		default:
			if !slices.ContainsFunc(rec.Joins.partFiles(), func(f File) bool { return f.Name == file }) {
				continue
			}
			rec.Joins = rec.Joins.withoutPartFiles()
		}
		c.replace(old.kind(), old, &rec)
	}
	return c, nil
}

func (l *Ledger) remakeSums(ctx context.Context, r *Region, c *change, rec *Record) error {
	file, err := l.sumsAgain(ctx, r, rec)
	if err != nil {
		return err
	}
	var op coord.Op
	rec.Sums, op, err = l.stageFile(ctx, "sums", c.region, rec.Start, file)
	c.ops = append(c.ops, op)
	return err
}

// sumsAgain makes rec's sums from its model.
func (l *Ledger) sumsAgain(ctx context.Context, r *Region, rec *Record) (file sums.File, _ error) {
	if rec.joinModel().Name == "" {
		return file, store.ErrLost
	}
	data, err := l.bareModel(ctx, rec.joinModel())
	if err != nil {
		return file, err
	}
	m, err := open(data, rec)
	if err != nil {
		return file, err
	}
	joined, err := l.joined(ctx, r, rec)
	if err != nil {
		return file, err
	}
	held, err := l.workspace.take(ctx, m)
	if err != nil {
		return file, err
	}
	defer held.keep(0)
	background.Do(func() {
		err = model.Guard(func() (err error) {
			rec.ProfilesTo = l.judgeProfiles(ctx, r, nil, m, rec.Start)
			file, err = sums.Again(m, r.Name, rec.Start, l.memory(ctx, r.Name, rec.Start), joined)
			return err
		})
	})
	return file, err
}

// joined reads what the files in reach of a record show of its lost sums. Those that are lost too show nothing.
func (l *Ledger) joined(ctx context.Context, r *Region, rec *Record) (j sums.Joined, _ error) {
	answers, err := l.openAnswers(ctx, rec)
	errs := []error{err}
	for _, list := range answers {
		errs = append(errs, j.AddCallers(list))
	}
	for _, later := range within(r.Records, rec.Start, rec.End.Add(r.reach())) {
		if later.Parents.Name != "" {
			b, err := l.files.Get(ctx, later.Parents.Name)
			errs = append(errs, err, j.AddParents(b))
		}
		for _, f := range []File{later.Sums, later.Joins.joinsFile()} {
			if f.Name == "" || f.Name == rec.Sums.Name {
				continue
			}
			x, err := l.sumsIndex(ctx, f)
			if errs = append(errs, err); err == nil {
				j.AddLater(x)
			}
		}
	}
	return j, errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, store.ErrLost) || ignoreReplaced(err) == nil })...)
}

const lostFiles = "the center lost every copy of its model and of its sums"

// lose returns rec as a lost window, and removes its data from every view, unless blocks have all of that and answer for it.
func (r *Region) lose(c *change, rec *Record) Record {
	if !rec.lastUse().After(r.Horizon.Folded) && r.compacted(rec, false) { // it was kept only for its ends
		bare := *rec
		bare.Model, bare.Retained, bare.Sums, bare.Packed, bare.ModelLost, bare.Withheld = File{}, File{}, File{}, nil, true, false
		return bare
	}
	r.dropBlocks(c, rec, false)
	r.dropBlocks(c, rec, true)
	c.put(kindNotes, "lost-"+rec.Hash, notes{reachNote(mark.HeldByLostModel, rec, rec.Oldest, rec.Newest)})
	return Record{
		name: rec.name, Start: rec.Start, End: rec.End, Length: rec.Length, Epoch: rec.Epoch, Hash: rec.Hash, AppliedAt: rec.AppliedAt,
		Fresh: rec.Fresh, Resumed: rec.Resumed, Joins: rec.Joins, Ahead: rec.Ahead, Orphans: rec.Orphans, Progress: rec.Progress,
		Lost: lostFiles,
	}
}

func lostJoins(joins *Record) notes {
	return notes{{Reason: mark.JoinsLost.Sentence(), From: joins.Oldest, To: joins.Newest.Add(joins.Length)}}
}

// readSums reads a whole file of a region. If that is lost, it has it repaired for the next try.
func (l *Ledger) readSums(ctx context.Context, region string, f File) (sums.File, error) {
	data, err := l.files.Get(ctx, f.Name)
	if errors.Is(err, store.ErrLost) {
		err = errors.Join(err, l.Repair(ctx, region, f.Name))
	}
	return sums.File{Data: data, IndexBytes: f.IndexBytes, Callees: f.Callees, Callers: f.Callers, Pools: f.Pools}, err
}
