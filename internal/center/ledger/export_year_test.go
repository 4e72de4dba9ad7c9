package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/center/sums"
)

// OnlyServices returns a file of sums whose index is as long, but in which only some services have rows.
func OnlyServices(f sums.File, keep func(service string) bool) (sums.File, error) {
	sumsFormat := codec.Format{Magic: "TFSM", Version: codec.VersionOf(f.Data)}
	x, err := sums.ReadIndex(f.Data[:f.IndexBytes])
	if err != nil {
		return f, err
	}
	index := binary.AppendUvarint([]byte{0, 0}, uint64(x.Len())) // after its base and its dimensions
	for i := range x.Len() {
		index = codec.AppendBytes(index, x.Service(i))
	}
	var body []byte
	for t := range sums.ExactCounts + 1 {
		for i := range x.Len() {
			before := len(body)
			if keep(x.Service(i)) {
				body = append(body, f.Data[x.Offset(t, i):x.Offset(t, i+1)]...)
			}
			index = binary.AppendUvarint(index, uint64(len(body)-before))
		}
	}
	index = sumsFormat.Wrap(nil, index)
	return sums.File{Data: append(index, body...), IndexBytes: len(index)}, nil
}

// ReplayHistory gives some regions the blocks that the default ages leave of 13 months before a time. All their ten minutes are alike.
func (l *Ledger) ReplayHistory(ctx context.Context, regions []string, f sums.File, end time.Time) error {
	first := Floor(end.Add(-370*day), periods[levels-1])
	ages := [levels]time.Duration{8 * day, 35 * day, 90 * day, 400 * day} // no query here reads older minutes
	for level, period := range periods {
		if level > 0 {
			var err error
			if f, err = parentOf(f, first, level); err != nil {
				return err
			}
		}
		for start := Floor(end, period).Add(-period); !start.Before(first) && end.Sub(start) <= ages[level]; start = start.Add(-period) {
			b := Block{Start: start, Level: level, Through: end}
			var steps []stepRecord
			for t := start; t.Before(b.end()); t = t.Add(max(b.step(), time.Minute)) {
				if steps = append(steps, stepRecord{start: t, spans: 1, epoch: 1, length: time.Minute, appliedAt: t}); level > 0 && end.Sub(t) > ages[level-1] {
					b.Coarse |= b.bit(t)
				}
			}
			b.Steps = packSteps(start, steps)
			if err := l.shareBlock(ctx, regions, b, f); err != nil {
				return err
			}
		}
	}
	var err error
	for _, region := range regions {
		c := &change{region: region}
		c.put(kindHead, "", Head{First: first, Next: end, Length: time.Minute, Epoch: 1})
		c.put(kindHorizon, "", Horizon{Models: end, Folded: end})
		_, failed := l.commit(ctx, c)
		err = cmp.Or(err, failed)
	}
	return err
}

// parentOf compacts copies of a block into one of the next level.
func parentOf(f sums.File, start time.Time, level int) (sums.File, error) {
	var sources []sums.Source
	for t := start; t.Sub(start) < periods[level]; t = t.Add(periods[level-1]) {
		s, err := rebase(f, t).Source(func(time.Time) bool { return true })
		if sources = append(sources, s); err != nil {
			return f, err
		}
	}
	var body bytes.Buffer
	index, err := sums.Compact(sources, start, periods[level-1], &body)
	return sums.File{Data: append(index, body.Bytes()...), IndexBytes: len(index)}, err
}

func (l *Ledger) shareBlock(ctx context.Context, regions []string, b Block, f sums.File) error {
	file, err := l.storeShared(ctx, f, b.Start)
	all := new(change)
	for _, all.region = range regions {
		b.File = file(all, b.Start)
		all.putBlock(&b)
	}
	if err == nil {
		_, err = l.commit(ctx, all)
	}
	return err
}
