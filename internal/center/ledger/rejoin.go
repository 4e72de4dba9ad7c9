package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
	"tracefold/internal/center/sums"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
)

// What joins add up to depends only on which ends they have taken in. Each record says how far they had come while it was
// the newest. So if a file of joins is lost, the steps from the record before it are taken again.

// progress is how far a region has taken in each region's models and answers.
type progress struct {
	joined joinedUpTo
	taken  map[string]uint32
}

// pack returns the Progress of the record that starts at a time.
func (p progress) pack(start time.Time) (b []byte) {
	for _, name := range slices.Sorted(maps.Keys(p.joined)) {
		b = binary.AppendVarint(codec.AppendBytes(b, name), p.joined[name].Sub(start).Milliseconds())
		b = binary.AppendUvarint(b, uint64(p.taken[name]))
	}
	return b
}

func (r *Record) progress() progress {
	p := progress{joinedUpTo{}, map[string]uint32{}}
	for in := codec.NewReader(r.Progress); in.Len() > 0 && in.Err() == nil; {
		name := in.Text()
		p.joined[name], p.taken[name] = r.Start.Add(time.Duration(in.Varint())*time.Millisecond), uint32(in.Uvarint())
	}
	return p
}

// progressBefore returns where the steps of a record's joins began. Releases up to c298602d did not keep that, and a merged record has no ends.
func (r *Region) progressBefore(host *Record) (_ progress, known bool) {
	if host.Progress == nil || host.Merged != nil {
		return progress{}, false
	}
	for _, rec := range slices.Backward(r.Records[:firstAfter(r.Records, host.Start)]) {
		if rec.Progress != nil || rec.Joins != nil || rec.Ahead != nil {
			return rec.progress(), rec.Progress != nil
		}
	}
	return progress{}, !r.Horizon.Sums.After(r.First)
}

// rejoined is the joins of a record, made again. It outlasts a try of a repair, which any other change to the region can undo.
type rejoined struct {
	progress []byte // the record's
	staged   change
	joins    *Record
	exact    bool
}

// mendJoins deals with the loss of a file of rec's Joins or Ahead.
func (l *Ledger) mendJoins(ctx context.Context, r *Region, c *change, rec *Record, file string, again *rejoined) error {
	from, known := r.progressBefore(rec)
	if known && !bytes.Equal(again.progress, rec.Progress) {
		if err := l.rejoin(ctx, r.Name, rec, from, again); err != nil {
			return err
		}
	}
	for name, joins := range map[string]**Record{"joins-": &rec.Joins, "ahead-": &rec.Ahead} {
		if *joins != nil && (known && !again.exact || !known && (*joins).Sums.Name == file) {
			if c.put(kindNotes, name+rec.Hash, slices.Concat(r.notes[name+rec.Hash], lostJoins(*joins))); !known {
				*joins = nil
			}
		}
	}
	if !known {
		return nil
	}
	if c.ops = append(c.ops, again.staged.ops...); rec.Joins == nil {
		rec.Ahead = again.joins
	} else {
		rec.Joins, rec.Ahead = again.joins.inPlaceOf(rec.Joins, again.exact && rec.Ahead == nil), nil
	}
	return nil
}

// rejoin makes one file for host's Joins and Ahead. It first repairs any other file that it needs and finds lost.
func (l *Ledger) rejoin(ctx context.Context, region string, host *Record, from progress, again *rejoined) error {
	for repaired := ""; ; {
		v, err := l.View(ctx)
		if err != nil {
			return err
		}
		file, windows, err := l.replay(ctx, v, *v.Region(region), host, from)
		if lost, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(lost, store.ErrLost) && lost.Path != repaired {
			repaired = lost.Path
			for _, other := range v.Regions {
				if err := l.Repair(ctx, other.Name, repaired); err != nil {
					return err
				}
			}
			continue
		}
		*again = rejoined{host.Progress, change{region: region}, nil, v.hasEndsFor(v.Region(region), host)}
		if err != nil || len(windows) == 0 {
			return err
		}
		again.joins, err = l.stageJoinsFile(ctx, &again.staged, host, file, windows)
		again.joins.AppliedAt = cmp.Or(host.Joins, host.Ahead).AppliedAt
		return err
	}
}

// replay takes the steps of r's joins again, from some progress to that of host. It returns their sums, and the windows of those.
func (l *Ledger) replay(ctx context.Context, v *View, r Region, host *Record, from progress) (file sums.File, windows []time.Time, _ error) {
	to := host.progress()
	for r.joined, r.taken = from.joined, from.taken; ; {
		next := progress{maps.Clone(to.joined), to.taken}
		for _, other := range v.Regions {
			if batch := r.unjoined(other); len(batch) > 0 && batch[len(batch)-1].End.Before(to.joined[other.Name]) {
				next.joined[other.Name] = batch[len(batch)-1].End
			}
		}
		joins, err := sums.Join(l.parties(ctx, v, &r, next, nil), l.workspace.most)
		if err == nil && !joins.Empty() {
			file, windows, err = joins.Finish(host.Start, file)
		}
		if err != nil || maps.EqualFunc(next.joined, to.joined, time.Time.Equal) {
			return file, windows, err
		}
		r.joined, r.taken = next.joined, next.taken
	}
}

// hasEndsFor reports whether the ledger still has every end that can bear on the joins of one of r's records.
func (v *View) hasEndsFor(r *Region, host *Record) bool {
	first, to := host.Start, host.progress().joined
	for _, joins := range allJoins([]*Record{host}) {
		first = clock.Earlier(first, joins.Oldest)
	}
	first = first.Add(-span.MaxEarly - joinHops*r.reach())
	return !slices.ContainsFunc(v.Regions, func(other *Region) bool {
		gone := clock.Later(other.Horizon.Sums, other.mergedTo())
		return gone.After(clock.Later(first, other.First)) || slices.ContainsFunc(slices.Concat(other.Records, other.Conflicts), func(rec *Record) bool {
			return rec.End.After(first) && rec.Start.Before(to[other.Name]) &&
				(rec.ModelLost || other.notes["lost-"+rec.Hash] != nil || other.notes["answers-"+rec.Hash] != nil)
		})
	})
}
