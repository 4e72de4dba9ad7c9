package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/sums"
	"tracefold/internal/node/store"
)

// Releases up to c298602d did not record which ends a file of joins had taken in, so its steps cannot be taken again.
// But all of a region's files of joins add up to what its ends amount to. If such a file is lost, the ledger therefore
// joins its windows from nothing, and subtracts what the other files have for them. The remainder takes the file's place.

// mendOldJoins puts such a remainder in the place of host's lost Joins or Ahead. It reports false if some of the ends are gone too.
func (l *Ledger) mendOldJoins(ctx context.Context, r *Region, c *change, host *Record, lost **Record, again *rejoined) (mended bool, _ error) {
	// Steps that are taken meanwhile leave the remainder as it is. The repair of another file does not.
	if again.lost != (*lost).Sums.Name || again.repairs != r.Horizon.Repairs {
		err := l.repairingFirst(ctx, func(v *View) error { return l.makeRemainder(ctx, v, v.Region(r.Name), host, *lost, again) })
		if err != nil {
			return false, err
		}
	}
	if again.exact {
		r.dropBlocks(c, *lost, false) // the remainder may stand for other lost files too
		c.ops, *lost = append(c.ops, again.staged.ops...), again.joins
	}
	return again.exact, nil
}

func (l *Ledger) makeRemainder(ctx context.Context, v *View, r *Region, host, lost *Record, again *rejoined) (err error) {
	*again = rejoined{lost: lost.Sums.Name, repairs: r.Horizon.Repairs, staged: change{region: r.Name}}
	defer func() {
		if err != nil {
			*again = rejoined{}
		}
	}()
	windows := map[int64]bool{}
	for share := range r.shares(lost, lost.Oldest, lost.Newest.Add(1)) {
		windows[share.Window.UnixMilli()] = true
	}
	wanted := func(window time.Time) bool { return windows[window.UnixMilli()] }
	has := func(rec *Record) bool {
		return slices.ContainsFunc(slices.Collect(r.shares(rec, lost.Oldest, lost.Newest.Add(1))), func(s Share) bool { return wanted(s.Window) })
	}
	if host.Merged != nil || !v.hasEnds(r, lost.Oldest, r.joined) {
		return nil
	}
	rest := sums.NewRemainder(host.Start)
	for _, run := range r.runsOf(has) {
		whole, ok, err := l.joinAnew(ctx, v, r, run, wanted)
		if err == nil && whole.Data != nil {
			err = addFile(rest.Add, whole, wanted)
		}
		if err != nil || !ok {
			return err
		}
	}
	for _, other := range r.Records {
		for _, joins := range allJoins([]*Record{other}) {
			if joins.Sums == lost.Sums || !has(joins) {
				continue
			}
			data, err := l.files.Get(ctx, joins.Sums.Name)
			if _, known := r.progressBefore(other); errors.Is(err, store.ErrLost) && !known {
				continue // its own repair will subtract this remainder
			}
			if err == nil {
				keep := func(window time.Time) bool { return wanted(window) && r.Adds(joins, window) }
				err = addFile(rest.Subtract, sums.File{Data: data, IndexBytes: joins.Sums.IndexBytes}, keep)
			}
			if err != nil {
				return err
			}
		}
	}
	again.exact = true
	if file, shares := rest.Finish(); len(shares) > 0 {
		again.joins, err = l.stageJoinsFile(ctx, &again.staged, host, file, shares)
		again.joins.AppliedAt = lost.AppliedAt
	}
	return err
}

func addFile(add func(sums.Source) error, f sums.File, keep func(time.Time) bool) error {
	s, err := f.Source(keep)
	if err != nil {
		return err
	}
	return add(s)
}

// runsOf returns the times in which the models came that match. Models that are near each other share a run.
func (r *Region) runsOf(match func(*Record) bool) (runs []Period) {
	for _, rec := range r.Records {
		if !slices.ContainsFunc(r.comingWith(rec), match) {
			continue
		}
		if n := len(runs); n > 0 && rec.Start.Sub(runs[n-1].To) < joinHops*r.reach() {
			runs[n-1].To = rec.End
		} else {
			runs = append(runs, Period{rec.Start, rec.End})
		}
	}
	return runs
}

// joinAnew returns all that r's joins have changed, in the wanted windows, for the models that came in a run. It reports false if it may lack a parent for that.
func (l *Ledger) joinAnew(ctx context.Context, v *View, r *Region, run Period, wanted func(time.Time) bool) (_ sums.File, ok bool, _ error) {
	from, to := progress{maps.Clone(r.joined), r.taken}, progress{maps.Clone(r.joined), r.taken}
	for region, joined := range r.joined {
		from.joined[region], to.joined[region] = clock.Earlier(joined, run.From), clock.Earlier(joined, run.To.Add(joinHops*r.reach()))
	}
	ok = true
	file, _, err := l.replay(ctx, v, *r, run.From, from, to, func(p *sums.Party) {
		keep, claimed := p.Keep, p.Claimed
		p.Keep = func(window time.Time) bool {
			return wanted(window) && !p.Came.Before(run.From) && p.Came.Before(run.To) && keep(window)
		}
		p.Claimed = func(claims *sums.Claims) error { // the first releases did not store the parents of claims, and their models expire
			holder := v.Region(cmp.Or(p.Region, r.Name))
			if rec := holder.Record(p.Start); (rec == nil || rec.Parents.Name == "") && holder.Horizon.Models.After(p.Start.Add(-r.reach())) {
				ok = false
			}
			return claimed(claims)
		}
	})
	return file, ok, err
}
