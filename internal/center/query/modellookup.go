package query

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/model/stitch"
)

// modelLookup is the regen.ModelLookup of one moment of the ledger. It opens models as traces lead to them.
type modelLookup struct {
	engine  *Engine
	ctx     context.Context
	view    *ledger.View
	lasting bool // see openAnswered

	sources map[*ledger.Record]regen.Source
	records map[regen.Source]shelved
	polls   map[serviceIn]sums.Polls
	done    []func()
	asked   extent
}

type shelved struct {
	region *ledger.Region
	*ledger.Record
}

// extent is the times from one to another, both included. The zero value has none.
type extent struct{ from, to time.Time }

func (x *extent) add(times ...time.Time) {
	for _, t := range times {
		if x.from.IsZero() {
			x.from = t
		}
		x.from, x.to = clock.Earlier(x.from, t), clock.Later(x.to, t)
	}
}

// withSources calls fn with the models of all regions that have data in a range, and returns the times
// around which it looked for more. Every window in the range must take the same models: see Region.Alike. See openAnswered for lasting.
func (e *Engine) withSources(ctx context.Context, v *ledger.View, from, to time.Time, lasting bool, fn func([]regen.Source) error) (extent, error) {
	s := &modelLookup{engine: e, ctx: ctx, view: v, lasting: lasting, sources: map[*ledger.Record]regen.Source{}, records: map[regen.Source]shelved{}, polls: map[serviceIn]sums.Polls{}}
	defer func() {
		for _, done := range s.done {
			done()
		}
	}()
	s.asked.add(from, to)
	var all []shelved
	for _, r := range v.Regions {
		all = append(all, holding(r, from, to)...)
	}
	sources, err := s.open(all)
	if err == nil {
		err = fn(sources)
	}
	return s.asked, err
}

func holding(r *ledger.Region, from, to time.Time) (found []shelved) {
	for _, rec := range r.Holding(r.Align(from, to)) {
		if r.Adds(rec, from) {
			found = append(found, shelved{r, rec})
		}
	}
	return found
}

// open returns the sources of some records. It opens the new ones side by side, as hundreds may be in reach, and on other nodes.
func (s *modelLookup) open(records []shelved) ([]regen.Source, error) {
	const atOnce = 8
	sources, done := make([]regen.Source, len(records)), make([][]func(), len(records))
	var opening errgroup.Group
	opening.SetLimit(atOnce)
	for i, rec := range records {
		var opened bool
		if sources[i], opened = s.sources[rec.Record]; opened {
			continue
		}
		opening.Go(func() error {
			return model.Guard(func() (err error) {
				sources[i], done[i], err = s.openOne(rec)
				return err
			})
		})
	}
	err := opening.Wait()
	if s.done = append(s.done, slices.Concat(done...)...); err != nil {
		return nil, err
	}
	for i, rec := range records {
		s.records[sources[i]], s.sources[rec.Record] = rec, sources[i]
	}
	return sources, nil
}

func (s *modelLookup) openOne(rec shelved) (_ regen.Source, done []func(), _ error) {
	m, modelDone, err := s.engine.open(s.ctx, rec.region.Name, rec.Record)
	if err != nil {
		return regen.Source{}, nil, err
	}
	answered, answeredDone, err := s.engine.openAnswered(s.ctx, rec.region.Name, rec.Record, s.lasting)
	return regen.Source{Region: rec.region.Name, Model: m, Answered: answered, Sealed: rec.Start, ModelLookup: s}, []func(){modelDone, answeredDone}, err
}

// Holding implements regen.ModelLookup. A region's windows may have had other lengths.
func (s *modelLookup) Holding(region string, window int64) ([]regen.Source, error) {
	var found []shelved
	r := s.view.Region(region)
	for _, rec := range r.Models() {
		start := time.Unix(0, window*int64(rec.Length))
		for range rec.Shares(start, start.Add(1)) {
			if rec.Model.Name != "" && r.Adds(rec, start) {
				found = append(found, shelved{r, rec})
				s.asked.add(start)
			}
		}
	}
	return s.open(found)
}

// Near implements regen.ModelLookup. Two models are near if they were sealed within reach of each other,
// as for the ledger's joins, or if their busiest windows are, as when one has mostly late spans.
func (s *modelLookup) Near(of regen.Source) ([]regen.Source, error) {
	own := s.records[of]
	home := busiest(own.Record)
	s.asked.add(own.Start, home)
	var found []shelved
	for _, r := range s.view.Regions {
		for _, rec := range r.Models() {
			reach := stitch.Reach + max(own.Length, rec.Length)
			near := rec.Start.Sub(own.Start).Abs() <= reach ||
				home.Sub(rec.Newest) <= reach && rec.Oldest.Sub(home) <= reach && busiest(rec).Sub(home).Abs() <= reach
			if near && rec.Model.Name != "" && !rec.Oldest.IsZero() && !r.Replaced(rec) && !r.ReplayedAcross(rec.Start, own.Start) && !own.region.ReplayedAcross(rec.Start, own.Start) {
				found = append(found, shelved{r, rec})
			}
		}
	}
	return s.open(found)
}

// busiest returns the window for which a model has the most spans.
func busiest(rec *ledger.Record) time.Time {
	most := ledger.Share{Window: rec.Oldest}
	for share := range rec.Shares(rec.Oldest, rec.Newest.Add(1)) {
		if share.Spans > most.Spans {
			most = share
		}
	}
	return most.Window
}

// around names all of the ledger, in any region, that regeneration at some times
// depends on. Windows that arrive far from those times do not change it.
func around(v *ledger.View, x extent) string {
	var state []byte
	var longest time.Duration
	for _, r := range v.Regions {
		longest = max(longest, r.Length)
	}
	margin := stitch.Reach + 2*longest
	from, to := x.from.Add(-margin), x.to.Add(margin)
	for _, r := range v.Regions {
		sealed := slices.DeleteFunc(slices.Clone(r.Records), func(rec *ledger.Record) bool { return rec.Start.Before(from) || rec.Start.After(to) })
		for _, rec := range slices.Concat(sealed, r.Holding(from, to)) {
			state = append(state, rec.Model.Name+rec.Anchors.Name+rec.Later.Anchors.Name...)
		}
		state = fmt.Appendln(state, r.Name, r.Epoch, r.Horizon, clock.Earlier(r.Next, to))
	}
	return answerKey(string(state), nil).file
}
