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

func (r *Record) progress() progress { return unpackProgress(r.Progress, r.Start) }

func unpackProgress(packed []byte, start time.Time) progress {
	p := progress{joinedUpTo{}, map[string]uint32{}}
	for in := codec.NewReader(packed); in.Len() > 0 && in.Err() == nil; {
		name := in.Text()
		p.joined[name], p.taken[name] = start.Add(time.Duration(in.Varint())*time.Millisecond), uint32(in.Uvarint())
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
	return progress{}, !r.recordsFrom().After(r.First)
}

// rejoined is the joins of a record, made again. It outlasts a try of a repair, which any other change to the region can undo.
type rejoined struct {
	progress []byte // the record's
	// For the file of an earlier release: its name, and the region's Horizon.Repairs.
	lost    string
	repairs int

	staged change
	joins  *Record
	exact  bool
}

// mendJoins deals with the loss of a file of rec's Joins or Ahead.
func (l *Ledger) mendJoins(ctx context.Context, r *Region, c *change, rec *Record, file string, again *rejoined) error {
	both := map[string]**Record{"joins-": &rec.Joins, "ahead-": &rec.Ahead}
	note := func(name string) {
		c.put(kindNotes, name+rec.Hash, slices.Concat(r.notes[name+rec.Hash], lostJoins(*both[name])))
	}
	from, known := r.progressBefore(rec)
	if !known {
		name := "ahead-"
		if rec.Joins.joinsFile().Name == file {
			name = "joins-"
		}
		mended, err := l.mendOldJoins(ctx, r, c, rec, both[name], again)
		if err == nil && !mended {
			note(name)
			*both[name] = nil
		}
		return err
	}
	if !bytes.Equal(again.progress, rec.Progress) {
		if err := l.repairingFirst(ctx, func(v *View) error { return l.rejoin(ctx, v, v.Region(r.Name), rec, from, again) }); err != nil {
			return err
		}
	}
	for name, joins := range both {
		if *joins != nil && !again.exact {
			note(name)
		}
	}
	if c.ops = append(c.ops, again.staged.ops...); rec.Joins == nil {
		rec.Ahead = again.joins
	} else {
		rec.Joins, rec.Ahead = again.joins.inPlaceOf(rec.Joins, again.exact && rec.Ahead == nil), nil
	}
	return nil
}

// repairingFirst calls try with the latest view. If that finds a file lost, it repairs the file and tries again.
func (l *Ledger) repairingFirst(ctx context.Context, try func(*View) error) error {
	for repaired := ""; ; {
		v, err := l.View(ctx)
		if err != nil {
			return err
		}
		err = try(v)
		lost, ok := errors.AsType[*fs.PathError](err)
		if !ok || !errors.Is(lost, store.ErrLost) || lost.Path == repaired {
			return err
		}
		repaired = lost.Path
		for _, other := range v.Regions {
			if err := l.Repair(ctx, other.Name, repaired); err != nil {
				return err
			}
		}
	}
}

// rejoin makes one file for host's Joins and Ahead.
func (l *Ledger) rejoin(ctx context.Context, v *View, r *Region, host *Record, from progress, again *rejoined) error {
	file, windows, err := l.replay(ctx, v, *r, host.Start, from, host.progress(), func(*sums.Party) {})
	if err != nil {
		return err
	}
	first := host.Start
	for _, joins := range allJoins([]*Record{host}) {
		first = clock.Earlier(first, joins.Oldest)
	}
	*again = rejoined{progress: host.Progress, staged: change{region: r.Name}, exact: v.hasEnds(r, first, host.progress().joined)}
	if len(windows) == 0 {
		return nil
	}
	again.joins, err = l.stageJoinsFile(ctx, &again.staged, host, file, windows)
	again.joins.AppliedAt = cmp.Or(host.Joins, host.Ahead).AppliedAt
	return err
}

// replay takes the steps of r's joins again, from one progress to another. adjust may change each party to them.
// It returns their sums, as a file for the record that begins at start, and the windows of those.
func (l *Ledger) replay(ctx context.Context, v *View, r Region, start time.Time, from, to progress, adjust func(*sums.Party)) (file sums.File, windows []time.Time, _ error) {
	for r.joined, r.taken = from.joined, from.taken; ; {
		next := progress{maps.Clone(to.joined), to.taken}
		for _, other := range v.Regions {
			if batch := r.unjoined(other); len(batch) > 0 && batch[len(batch)-1].End.Before(to.joined[other.Name]) {
				next.joined[other.Name] = batch[len(batch)-1].End
			}
		}
		parties, filed := l.parties(ctx, v, &r, next, nil)
		for _, p := range parties {
			adjust(p)
		}
		joins, err := sums.Join(parties, filed, l.workspace.most)
		if err == nil && !joins.Empty() {
			file, windows, err = joins.Finish(start, file)
		}
		if err != nil || maps.EqualFunc(next.joined, to.joined, time.Time.Equal) {
			return file, windows, err
		}
		r.joined, r.taken = next.joined, next.taken
	}
}

// hasEnds reports whether the ledger still has every end that can bear on the joins of r's windows from first on, up to some progress.
func (v *View) hasEnds(r *Region, first time.Time, to joinedUpTo) bool {
	first = first.Add(-span.MaxEarly - joinHops*r.reach())
	return !slices.ContainsFunc(v.Regions, func(other *Region) bool {
		gone := clock.Later(other.recordsFrom(), other.mergedTo())
		return gone.After(clock.Later(first, other.First)) || slices.ContainsFunc(slices.Concat(other.Records, other.Conflicts), func(rec *Record) bool {
			return rec.End.After(first) && rec.Start.Before(to[other.Name]) &&
				(rec.ModelLost || other.notes["lost-"+rec.Hash] != nil || other.notes["answers-"+rec.Hash] != nil)
		})
	})
}
