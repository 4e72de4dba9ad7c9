package ledger

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

const lostCalls = "the center lost some calls between regions or windows"

// Repair deals with a region's file of which the store has no copy left. A
// block is dropped (see loseBlock), and sums are made again from their model. Without the
// model a window has sums only, and without either it is lost.
func (l *Ledger) Repair(ctx context.Context, region, file string) error {
	for {
		r, err := l.region(ctx, region)
		if err != nil {
			return err
		}
		c, err := l.mend(ctx, r, file)
		if err != nil || len(c.ops) == 0 {
			return err
		}
		h := r.Horizon
		h.Repairs++
		if done, err := l.edit(ctx, r, c, h); done || err != nil {
			slog.Error("every copy of a file was lost", "region", region, "file", file, "err", err)
			return err
		}
	}
}

// findLosses repairs the files that the store knows to be lost, so that their
// windows show it before any query needs them.
func (l *Ledger) findLosses(ctx context.Context, region string, _ coord.Cond) (more bool, err error) {
	r := l.Cached().Region(region)
	if r == nil || l.files.Stats().Lost == 0 {
		return false, nil
	}
	var files []File
	for _, rec := range slices.Concat(r.Records, r.Conflicts) {
		files = append(files, rec.files()...)
	}
	for b := range r.blocks.all {
		files = append(files, b.File)
	}
	for _, f := range files {
		isLost := func(part string) bool {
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

func (l *Ledger) mend(ctx context.Context, r *Region, file string) (*change, error) {
	c := &change{region: r.Name}
	for b := range r.blocks.all {
		if b.File.Name == file {
			r.loseBlock(c, b)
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
		case rec.SpanIndex.Name:
			rec.SpanIndex = File{}
		case rec.Parents.Name:
			rec.Parents = File{}
		case rec.Ends.Name:
			if err := l.remake(ctx, r, c, &rec, true); errors.Is(err, store.ErrLost) {
				c.put(kindNotes, "answers-"+rec.Hash, notes{{Reason: lostCalls, From: rec.Start, To: rec.End}})
				rec.Ends = rec.Ends.gone()
			} else if err != nil {
				return nil, err
			}
		case rec.Sums.Name:
			if err := l.remake(ctx, r, c, &rec, false); errors.Is(err, store.ErrLost) {
				rec = r.lose(c, old)
			} else if err != nil {
				return nil, err
			}
		case rec.Joins.joinsFile().Name:
			c.put(kindNotes, "joins-"+rec.Hash, lostJoins(rec.Joins))
			rec.Joins = nil
		case rec.Ahead.joinsFile().Name:
			c.put(kindNotes, "ahead-"+rec.Hash, lostJoins(rec.Ahead))
			rec.Ahead = nil
		case rec.Anchors.Name, rec.Answers.Name, rec.Later.Anchors.Name, rec.Later.Answers.Name: // no more answers are taken, since it is not known which are new
			c.put(kindNotes, "answers-"+rec.Hash, notes{{Reason: lostCalls, From: rec.Start, To: rec.End}})
			rec.Withheld, rec.Answered, rec.Later = false, Answered{}, Answered{}
		default:
			continue
		}
		if old.second() {
			c.replace(kindConflict, old, &rec)
		} else {
			c.replace(kindWindow, old, &rec)
		}
	}
	return c, nil
}

// remake makes a record's ends again from its model, or else its sums.
func (l *Ledger) remake(ctx context.Context, r *Region, c *change, rec *Record, onlyEnds bool) error {
	if rec.joinModel().Name == "" {
		return store.ErrLost
	}
	data, err := l.bareModel(ctx, rec.joinModel())
	if err != nil {
		return err
	}
	m, err := open(data, rec)
	if err != nil {
		return err
	}
	d, err := l.digest(ctx, r, nil, m, rec.Start)
	if err != nil {
		return err
	}
	if file, ends := splitEnds(d.sums, rec.Withheld); onlyEnds {
		stored, ref, err := l.stageLabelled(ctx, endsKind, besideLabel(r.Name, rec), ends)
		rec.Ends, c.ops = stored, append(c.ops, ref.Op())
		return err
	} else if rec.Sums.Pools+rec.Sums.Callees+rec.Sums.Callers == 0 {
		d.sums = file
	}
	rec.ProfilesTo = d.profilesTo
	var op coord.Op
	rec.Sums, op, err = l.stageFile(ctx, "sums", c.region, rec.Start, d.sums)
	c.ops = append(c.ops, op)
	return err
}

// lose returns rec as a lost window, and removes its data from every view.
func (r *Region) lose(c *change, rec *Record) Record {
	r.dropBlocks(c, rec, false)
	r.dropBlocks(c, rec, true)
	c.put(kindNotes, "lost-"+rec.Hash, notes{reachNote(lostModel, rec, rec.Oldest, rec.Newest)})
	return Record{
		name: rec.name, Start: rec.Start, End: rec.End, Length: rec.Length, Epoch: rec.Epoch, Hash: rec.Hash, AppliedAt: rec.AppliedAt,
		Fresh: rec.Fresh, Resumed: rec.Resumed, Joins: rec.Joins, Ahead: rec.Ahead, Orphans: rec.Orphans,
		Lost: "the center lost every copy of its model and of its sums",
	}
}

func lostJoins(joins *Record) notes {
	return notes{{Reason: lostCalls, From: joins.Oldest, To: joins.Newest.Add(joins.Length)}}
}
