package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// rollupInput is the most bytes that one step of a roll-up reads.
const rollupInput = 128 << 20

// rollUp returns a step that makes each region's most urgent roll-up of sums, or
// of profiles, and reports whether it made any.
func (l *Ledger) rollUp(profiles bool) func(context.Context, coord.Cond) (bool, error) {
	return func(ctx context.Context, fence coord.Cond) (made bool, err error) {
		for _, cached := range l.Cached().Regions {
			if cached.dueRollup(profiles) == nil {
				continue
			}
			r, viewErr := l.region(ctx, cached.Name)
			if viewErr != nil {
				return false, viewErr
			}
			if u := r.dueRollup(profiles); u != nil {
				done, buildErr := l.buildRollup(ctx, r, u, fence)
				made, err = made || done, errors.Join(err, buildErr)
			}
		}
		return made, err
	}
}

// dueRollup returns a roll-up that would save queries enough reads, or nil.
//
// Late spans keep adding pieces to a span that is rolled up. The older it is,
// the more of them it takes to redo it, so that senders with scattered clocks
// cannot make the center rewrite a whole day every few minutes.
func (r *Region) dueRollup(profiles bool) *Rollup {
	if r.Epoch == 0 {
		return nil
	}
	// The next model mostly has a few late spans, so wait for it.
	from, to := clock.Later(Floor(r.First, time.Hour), r.horizon(profiles)), r.Next.Add(-r.Length)
	for _, length := range slices.Backward(rollupLengths) {
		counts := map[int64]int{} // of the models that add to each span
		first := from
		if length < rollupLengths[0] { // merged records keep only the longest
			first = clock.Later(from, r.mergedTo())
		}
		for _, rec := range r.models {
			if !rec.delivered().Before(r.Next) { // a second model that no roll-up can take yet
				continue
			}
			var last time.Time
			weight := 1
			if rec.Merged != nil {
				if weight = 2; profiles || rec.Newest.Before(first) || r.rolledUp(rec, length) {
					continue
				}
			}
			for share := range r.shares(rec, Ceil(first, length), Floor(to, length)) {
				if start := Floor(share.Window, length); !start.Equal(last) {
					last = start
					if old := r.rollups[rollupID{start.UnixNano(), length, profiles}]; old == nil || r.outdated(old) || !rec.delivered().Before(old.Through) {
						counts[start.UnixNano()] += weight
					}
				}
			}
		}
		for _, start := range slices.Backward(slices.Sorted(maps.Keys(counts))) {
			need := 2
			if old := r.rollups[rollupID{start, length, profiles}]; old != nil && !r.outdated(old) {
				need = max(8, int(r.Next.Sub(old.end())/r.Length/4))
			}
			if counts[start] >= need {
				u := &Rollup{Start: time.Unix(0, start).UTC(), Length: length, Through: r.Next, Profiles: profiles, WithLost: true}
				u.Replaced = r.replacedIn(u)
				return u
			}
		}
	}
	return nil
}

// rolledUp reports whether roll-ups of sums have all of a record, without going through its shares.
func (r *Region) rolledUp(rec *Record, length time.Duration) bool {
	for start := Floor(rec.Oldest, length); !start.After(rec.Newest); start = start.Add(length) {
		if u := r.rollups[rollupID{start.UnixNano(), length, false}]; u == nil || r.outdated(u) || !rec.delivered().Before(u.Through) {
			return false
		}
	}
	return true
}

// outdated reports whether a roll-up no longer agrees with the windows that it was made of. Queries then do without it.
func (r *Region) outdated(u *Rollup) bool {
	if !u.WithLost && r.showsLost(r.Records, u.Start, u.end()) || r.replacedIn(u) > u.Replaced {
		return true
	}
	// A model that replays data takes the place of any early spans from before the restart.
	return slices.ContainsFunc(r.replaying, func(rec *Record) bool { return !rec.Start.Before(u.Through) && rec.reaches(u) })
}

// reaches reports whether r, which may be nil, can have data for a window of u.
func (r *Record) reaches(u *Rollup) bool {
	return r != nil && r.Oldest.Before(u.end()) && !r.Newest.Before(u.Start)
}

// buildRollup makes u from the pieces that a query would read, and swaps it in.
// Models applied meanwhile are past u.Through, so queries still add them.
func (l *Ledger) buildRollup(ctx context.Context, r *Region, u *Rollup, fence coord.Cond) (bool, error) {
	pieces, addUp := r.ProfilePieces(u.Start, u.end()), sums.RollUpProfiles
	if !u.Profiles {
		pieces, addUp = l.unmixed(ctx, r, u).pieces(u.Start, u.end(), 0, u.Through), sums.RollUp
	}
	pieces = slices.DeleteFunc(pieces, func(p Piece) bool { return p.Record != nil && !p.Record.delivered().Before(u.Through) })
	var sources []sums.Source
	file, _ := addUp(nil, u.Start) // there are no pieces if all their models were lost
	var bytes int64
	for i, p := range pieces {
		source, name, err := l.source(ctx, p, u.Profiles)
		if errors.Is(err, store.ErrLost) {
			return true, l.Repair(ctx, r.Name, name)
		}
		if err != nil {
			return false, err
		}
		sources = append(sources, source)
		bytes += int64(len(source.Data))
		if source.Model != nil {
			bytes += p.Record.Model.Bytes / 16 // only its directories stay in memory
		}
		if bytes > rollupInput || i == len(pieces)-1 {
			background.Do(func() { file, err = addUp(sources, u.Start) })
			if err != nil {
				return false, err
			}
			if u.TooLarge = len(file.Data) > l.cfg.fileBytes(); u.TooLarge {
				break
			}
			sources, bytes = []sums.Source{{File: file, Keep: new(Piece).Keep}}, 0
		}
	}
	return l.swapIn(ctx, r, u, file, fence)
}

// source opens a piece, and also returns the name of the file that that takes.
func (l *Ledger) source(ctx context.Context, p Piece, profiles bool) (s sums.Source, name string, err error) {
	s.Keep = p.Keep
	if profiles && p.Record != nil {
		s.Model, err = l.openModel(ctx, p.Record.Model)
		return s, p.Record.Model.Name, err
	}
	s.File = sums.File{IndexBytes: p.Sums.IndexBytes, Callees: p.Sums.Callees, Callers: p.Sums.Callers, Pools: p.Sums.Pools}
	s.Data, err = l.files.Get(ctx, p.Sums.Name)
	return s, p.Sums.Name, err
}

func (l *Ledger) openModel(ctx context.Context, f File) (*model.Model, error) {
	return model.OpenAt(f.Bytes, l.reader(ctx, f))
}

func (l *Ledger) reader(ctx context.Context, f File) func(offset, n int64) ([]byte, error) {
	return func(offset, n int64) ([]byte, error) { return l.files.ReadAt(ctx, f.Name, offset, n) }
}

// swapIn stores a roll-up that was made from r, in place of any older one.
func (l *Ledger) swapIn(ctx context.Context, r *Region, u *Rollup, file sums.File, fence coord.Cond) (done bool, err error) {
	var staged []coord.Op
	if !u.TooLarge {
		staged = make([]coord.Op, 1)
		u.Sums, staged[0], err = l.stageFile(ctx, "rollup", r.Name, u.Start, file)
	}
	// Expiry and joins may have moved on meanwhile, which does no harm. A repair does.
	for try := 0; try < 3 && !done && err == nil; try++ {
		var latest *Region
		if latest, err = l.region(ctx, r.Name); err != nil || latest.Horizon.Repairs != r.Horizon.Repairs {
			break
		}
		c := &change{region: r.Name, ops: staged}
		if old := latest.rollups[u.id()]; old != nil {
			c.deleteFile(old.Sums)
		}
		c.put(kindRollup, u.id().String(), u)
		done, err = l.edit(ctx, latest, c, latest.Horizon, fence)
	}
	return done, err
}
