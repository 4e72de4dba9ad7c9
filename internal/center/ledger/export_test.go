package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"path"
	"slices"
	"strconv"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
)

// These let a benchmark fill an hour without applying 720 models.

// Settled reports whether the keeper has no roll-up or join left to make.
func (v *View) Settled() bool {
	return !slices.ContainsFunc(v.Regions, func(r *Region) bool { return v.dueJoin(r) || r.dueRollup(false) != nil || r.dueRollup(true) != nil })
}

// Backdate gives a region the earlier windows that start at starts. Their sums are those of its first window, re-dated.
func (l *Ledger) Backdate(ctx context.Context, region string, starts []time.Time, modelOf func(time.Time) ([]byte, error)) error {
	r, err := l.region(ctx, region)
	if err != nil {
		return err
	}
	c, head := &change{region: region}, r.Head
	for _, start := range starts {
		data, err := modelOf(start)
		if err != nil {
			return err
		}
		m, err := model.Open(data)
		if err != nil {
			return err
		}
		guide, err := m.QueryIndex()
		if err != nil {
			return err
		}
		rec, err := l.redate(ctx, c, *r.Records[0], start)
		if err != nil {
			return err
		}
		var op coord.Op
		if rec.Model, op, err = l.stageFile(ctx, "model", region, start, sums.File{Data: append(data, guide...)}); err != nil {
			return err
		}
		c.ops, head.First = append(c.ops, op), clock.Earlier(head.First, start)
		c.put(kindWindow, timeName(start), rec)
	}
	c.put(kindHead, "", head)
	_, err = l.commit(ctx, c)
	return err
}

func (l *Ledger) redate(ctx context.Context, c *change, rec Record, start time.Time) (_ *Record, err error) {
	if rec.Joins != nil {
		if rec.Joins, err = l.redate(ctx, c, *rec.Joins, start); err != nil {
			return nil, err
		}
	}
	data, err := l.files.ReadAt(ctx, rec.Sums.Name, 0, rec.Sums.Bytes-rec.Sums.Callees-rec.Sums.Callers)
	if err != nil {
		return nil, err
	}
	sumsFormat := codec.Format{Magic: "TFSM", Version: codec.VersionOf(data)}
	index, err := sumsFormat.Unwrap(data[:rec.Sums.IndexBytes])
	if err != nil {
		return nil, err
	}
	_, n := binary.Varint(index)
	index = sumsFormat.Wrap(nil, append(binary.AppendVarint(nil, start.UnixMilli()), index[n:]...))
	shift := start.Sub(rec.Start)
	rec.Start, rec.End, rec.Oldest, rec.Newest = start, rec.End.Add(shift), rec.Oldest.Add(shift), rec.Newest.Add(shift)
	var op coord.Op
	rec.Sums, op, err = l.stageFile(ctx, "sums", c.region, start, sums.File{Data: append(index, data[rec.Sums.IndexBytes:]...), IndexBytes: len(index)})
	c.ops = append(c.ops, op)
	return &rec, err
}

// Share gives a region the roll-ups and earlier windows of another. Their files have new names for the same bytes on disk.
func (l *Ledger) Share(ctx context.Context, from, to string) error {
	v, err := l.View(ctx)
	if err != nil {
		return err
	}
	c, head := &change{region: to}, v.Region(to).Head
	rename := func(f *File) {
		if e, getErr := l.cluster.Get(ctx, "store/file/"+f.Name); getErr != nil {
			err = getErr
		} else {
			f.Name += "-" + to
			c.ops = append(c.ops, coord.Put("store/file/"+f.Name, e.Value))
		}
	}
	for _, old := range v.Region(from).Records[:firstAfter(v.Region(from).Records, head.First)] {
		rec := *old
		rename(&rec.Model)
		if rename(&rec.Sums); rec.Joins != nil {
			rec.Joins = new(*rec.Joins)
			rename(&rec.Joins.Sums)
		}
		c.put(kindWindow, rec.name, &rec)
	}
	for id, old := range v.Region(from).rollups {
		u := *old
		rename(&u.Sums)
		c.put(kindRollup, id.String(), &u)
	}
	head.First = v.Region(from).First
	if c.put(kindHead, "", head); err == nil {
		_, err = l.commit(ctx, c)
	}
	return err
}

// Keep does the keeper's work under a fence of the test's choice.
func (l *Ledger) Keep(ctx context.Context, fence coord.Cond) { l.keep(ctx, fence) }

// CopyOf returns the path of a stored file on a disk. It goes by the name's record, as two files can have the same content.
func (l *Ledger) CopyOf(ctx context.Context, name string, disk *vfs.Mem) string {
	e, _ := l.cluster.Get(ctx, "store/file/"+name)
	for _, file := range disk.Files() {
		id, _ := strconv.ParseUint(path.Base(file), 16, 64)
		if bytes.Contains(e.Value, binary.LittleEndian.AppendUint64(nil, id)) {
			return file
		}
	}
	return ""
}
