package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/center/sums"
	"tracefold/internal/node/coord"
)

// StopCompacting has the node make no more blocks.
func (l *Ledger) StopCompacting() {
	for range cap(l.compacting) {
		l.compacting <- struct{}{}
	}
}

// Minute is an applied window with its files, by name.
type Minute struct {
	Record *Record
	Files  map[string][]byte
	// StandIn, if set, has the model that it is replayed with at another date than its own. That has no trace of the time, but is searched for keys.
	StandIn *Minute
}

// MinuteOf reads those of a record that queries need.
func (l *Ledger) MinuteOf(ctx context.Context, rec *Record) (m Minute, err error) {
	m = Minute{Record: rec, Files: map[string][]byte{}}
	for _, f := range []File{rec.Sums, rec.Joins.Sums, rec.Model, rec.Anchors, rec.Later.Anchors} {
		if f.Name != "" && err == nil {
			m.Files[f.Name], err = l.ReadAt(ctx, f, 0, f.Bytes)
		}
	}
	return m, err
}

// file leaves out the ends of calls, so that a replayed minute is not joined again.
func (m Minute) file(f File) sums.File {
	return sums.File{Data: m.Files[f.Name][:f.Bytes-f.Pools-f.Callees-f.Callers], IndexBytes: f.IndexBytes}
}

// rebase returns a file of sums as that of a period with another start.
func rebase(f sums.File, start time.Time) sums.File {
	sumsFormat := codec.Format{Magic: "TFSM", Version: codec.VersionOf(f.Data)}
	index, _ := sumsFormat.Unwrap(f.Data[:f.IndexBytes]) // queries report a bad one
	_, n := binary.Varint(index)
	index = sumsFormat.Wrap(nil, append(binary.AppendVarint(nil, start.UnixMilli()), index[n:]...))
	return sums.File{Data: append(index, f.Data[f.IndexBytes:]...), IndexBytes: len(index)}
}

// BlockOf makes the block of ten minutes from a start, given the Minute that is replayed at each time.
func BlockOf(start time.Time, minuteAt func(time.Time) Minute) (sums.File, error) {
	var sources []sums.Source
	for t := start.Add(-5 * time.Minute); !t.After(start.Add(periods[0])); t = t.Add(time.Minute) {
		m := minuteAt(t)
		for _, f := range []File{m.Record.Sums, m.Record.Joins.Sums} {
			s, err := rebase(m.file(f), t).Source(func(w time.Time) bool { return Floor(w, periods[0]).Equal(start) })
			if err != nil {
				return sums.File{}, err
			}
			s.First, s.OfJoins = start, len(sources)%2 == 1
			sources = append(sources, s)
		}
	}
	var body bytes.Buffer
	index, err := sums.Compact(sources, start, 1, &body)
	return sums.File{Data: append(index, body.Bytes()...), IndexBytes: len(index)}, err
}

// storeShared stores a file once. It returns a function that names it in a change, under a name of the region's and the time's own.
func (l *Ledger) storeShared(ctx context.Context, f sums.File, start time.Time) (func(*change, time.Time) File, error) {
	if f.IndexBytes > 0 {
		f = rebase(f, start)
	}
	file, op, err := l.stageFile(ctx, "sums", "all", start, f)
	if err == nil {
		_, err = l.commit(ctx, &change{ops: []coord.Op{op}})
	}
	stored, getErr := l.cluster.Get(ctx, "store/file/"+file.Name)
	return func(c *change, at time.Time) File {
		own := file
		own.Name += fmt.Sprint("-", c.region, "-", at.Unix())
		c.ops = append(c.ops, coord.Put("store/file/"+own.Name, stored.Value))
		return own
	}, cmp.Or(err, getErr)
}

// others has the stored files of models, by their first names.
var others = map[string]func(*change, time.Time) File{"": func(*change, time.Time) File { return File{} }}

// Replay stores a minute as another. It returns a function that applies it in a region, and then again with its joins.
func (l *Ledger) Replay(ctx context.Context, m Minute, start time.Time) (func(region string, joined bool) error, error) {
	own, err := l.storeShared(ctx, m.file(m.Record.Sums), start)
	joins, joinsErr := l.storeShared(ctx, m.file(m.Record.Joins.Sums), start)
	modelOf := cmp.Or(m.StandIn, new(Minute))
	if start.Equal(m.Record.Start) {
		modelOf = &m
	}
	fitted := cmp.Or(modelOf.Record, new(Record))
	for _, f := range []File{fitted.Model, fitted.Anchors, fitted.Later.Anchors} {
		if others[f.Name] == nil && err == nil { // it is stored once, and then needs no memory
			others[f.Name], err = l.storeShared(ctx, modelOf.file(f), start)
			delete(modelOf.Files, f.Name)
		}
	}
	redate := func(old *Record, f File) *Record {
		shift := start.Sub(old.Start)
		return &Record{Start: start, End: start.Add(time.Minute), Length: time.Minute, AppliedAt: clock.Earlier(l.Now(), start.Add(2*time.Minute)),
			Sums: f, Oldest: old.Oldest.Add(shift), Newest: old.Newest.Add(shift), Packed: old.Packed}
	}
	return func(region string, joined bool) error {
		c := &change{region: region}
		rec := redate(m.Record, own(c, start))
		if rec.Epoch, rec.Hash = 1, start.String(); joined {
			rec.Joins = redate(m.Record.Joins, joins(c, start))
		}
		rec.ModelHash, rec.ModelVersion, rec.ProfilesTo = m.Record.ModelHash, fitted.ModelVersion, fitted.ProfilesTo
		rec.Model, rec.Anchors, rec.Later.Anchors = others[fitted.Model.Name](c, start), others[fitted.Anchors.Name](c, start), others[fitted.Later.Anchors.Name](c, start)
		head := Head{First: start, Next: rec.End, Length: rec.Length, Hash: rec.Hash, Epoch: 1}
		if r, err := l.region(ctx, region); err == nil && r.Epoch > 0 {
			head.First, rec.AppliedAt = r.First, cmp.Or(r.Record(start), rec).AppliedAt
		}
		c.put(kindWindow, timeName(start), rec)
		c.put(kindHead, "", head)
		_, err := l.commit(ctx, c)
		return err
	}, cmp.Or(err, joinsErr)
}

// ReplayBlock gives every region a block of ten minutes.
func (l *Ledger) ReplayBlock(ctx context.Context, f sums.File, start time.Time) error {
	file, err := l.storeShared(ctx, f, start)
	for _, r := range l.Cached().Regions {
		c, b := &change{region: r.Name}, &Block{Start: start, Through: start.Add(periods[0] + 2*time.Minute)}
		b.File, b.Steps = file(c, start), packSteps(start, r.stepRecords(nil, start, b.end(), b.step()))
		if c.putBlock(b); err == nil {
			_, err = l.commit(ctx, c)
		}
	}
	return err
}
