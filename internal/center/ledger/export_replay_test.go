package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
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

// ReadDetails does for one model what a block of details does for each, and makes a block of that one.
func (l *Ledger) ReadDetails(ctx context.Context, rec *Record) error {
	s, err := l.source(ctx, Piece{Sums: rec.Sums, Record: rec, windows: []time.Time{rec.Start}})
	if err == nil {
		s, err = l.detailsOf(ctx, rec.Model, s)
	}
	if err == nil {
		_, err = sums.CompactDetails([]sums.Source{s}, rec.Start, io.Discard)
	}
	return err
}

// Minute is an applied window's sums, and those of its joins.
type Minute struct {
	Record      *Record
	Sums, Joins sums.File
}

// ListsOf returns a record's lists of callees, of callers and of answers.
func (l *Ledger) ListsOf(ctx context.Context, rec *Record) ([][]byte, error) {
	ends, err := l.ReadAt(ctx, rec.Ends, rec.Ends.Bytes-rec.Ends.Callers-rec.Ends.Callees, rec.Ends.Callers+rec.Ends.Callees)
	if err != nil {
		return nil, err
	}
	lists := [][]byte{ends[:rec.Ends.Callees], ends[rec.Ends.Callees:]}
	for _, a := range rec.answered() {
		list, getErr := l.files.Get(ctx, a.Answers.Name)
		lists, err = append(lists, list), cmp.Or(err, getErr)
	}
	return lists, err
}

// MinuteOf reads those of a record.
func (l *Ledger) MinuteOf(ctx context.Context, rec *Record) (Minute, error) {
	own, err := l.files.Get(ctx, rec.Sums.Name)
	joins, joinsErr := l.files.Get(ctx, rec.Joins.Sums.Name)
	return Minute{rec, sums.File{Data: own, IndexBytes: rec.Sums.IndexBytes}, sums.File{Data: joins, IndexBytes: rec.Joins.Sums.IndexBytes}}, cmp.Or(err, joinsErr)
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
		for _, f := range []sums.File{minuteAt(t).Sums, minuteAt(t).Joins} {
			s, err := rebase(f, t).Source(func(w time.Time) bool { return Floor(w, periods[0]).Equal(start) })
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

// storeShared stores a file once. It returns a function that names it in a change, under a name of the region's own.
func (l *Ledger) storeShared(ctx context.Context, f sums.File, start time.Time) (func(*change) File, error) {
	file, op, err := l.stageFile(ctx, sumsKind, "all", start, rebase(f, start))
	if err == nil {
		_, err = l.commit(ctx, &change{ops: []coord.Op{op}})
	}
	stored, getErr := l.cluster.Get(ctx, "store/file/"+file.Name)
	return func(c *change) File {
		own := file
		own.Name += "-" + c.region
		c.ops = append(c.ops, coord.Put("store/file/"+own.Name, stored.Value))
		return own
	}, cmp.Or(err, getErr)
}

// Replay stores a minute as another. It returns a function that applies it in a region without a model, and then again with its joins.
func (l *Ledger) Replay(ctx context.Context, m Minute, start time.Time) (func(region string, joined bool) error, error) {
	own, err := l.storeShared(ctx, m.Sums, start)
	joins, joinsErr := l.storeShared(ctx, m.Joins, start)
	redate := func(old *Record, f File) *Record {
		shift := start.Sub(old.Start)
		return &Record{Start: start, End: start.Add(time.Minute), Length: time.Minute, AppliedAt: clock.Earlier(l.Now(), start.Add(2*time.Minute)),
			Sums: f, Oldest: old.Oldest.Add(shift), Newest: old.Newest.Add(shift), Packed: old.Packed}
	}
	return func(region string, joined bool) error {
		c := &change{region: region}
		rec := redate(m.Record, own(c))
		if rec.Epoch, rec.Hash = 1, start.String(); joined {
			rec.Joins = redate(m.Record.Joins, joins(c))
		}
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
		b.File, b.Steps = file(c), packSteps(start, r.stepRecords(nil, start, b.end(), b.step()))
		if c.putBlock(b); err == nil {
			_, err = l.commit(ctx, c)
		}
	}
	return err
}
