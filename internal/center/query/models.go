package query

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/model"
	"tracefold/internal/span/redact"
)

// Model is an applied model, and which of its windows belong in an answer.
type Model struct {
	*model.Model
	Region string
	Start  time.Time // of the window that it was sealed for

	windows []time.Time
	sums    ledger.File
	usage   *usage
	stored  string // if set, the only one to read of the stored services that a blanked name stands for
}

// eachStored calls fn with m narrowed to each of the services that a name stands for.
func (m Model) eachStored(name string, fn func(Model) error) error {
	if !redact.HasBlank(name) {
		return fn(m)
	}
	services, err := m.Named(name)
	for i := 0; i < len(services) && err == nil; i++ {
		m.stored = services[i].Name
		err = fn(m)
	}
	return err
}

// Service is that of the model, within eachStored too.
func (m Model) Service(name string) (*model.Service, error) {
	return m.Model.Service(cmp.Or(m.stored, name))
}

// Keep reports whether the model's data for a window belongs in the answer.
// The rest is outside the range, or in windows that are not applied.
func (m Model) Keep(window time.Time) bool {
	_, ok := slices.BinarySearchFunc(m.windows, window, time.Time.Compare)
	return ok
}

// Take counts memory that the answer keeps, and fails past the query's limit.
func (m Model) Take(bytes int64) error { return m.usage.take(bytes) }

// Models calls add with each model that has data for the filter's windows, by
// region and in order, whatever the filter's Service. The answer may start
// again from nothing, so add's state comes from begin.
func Models[T any](ctx context.Context, e *Engine, f Filter, begin func() T, add func(T, Model) error) (T, Coverage, error) {
	var coverage Coverage
	state, err := run(ctx, e, f, func(ctx context.Context, s *selection) (T, error) {
		state := begin()
		var err error
		if coverage, err = s.marksByName(ctx, about{models: true}, ""); err != nil {
			return state, err
		}
		all, _, err := s.sample(ctx, 0)
		if err != nil {
			return state, err
		}
		return state, e.each(ctx, s, all, func(m Model) error { return add(state, m) })
	})
	return state, coverage, err
}

// ModelsVersion is equal for two filters only while they select the same
// service, and the same windows of the same models.
func (e *Engine) ModelsVersion(ctx context.Context, f Filter) (string, error) {
	return run(ctx, e, f, func(_ context.Context, s *selection) (string, error) {
		var pieces []ledger.Piece
		for _, sc := range s.scopes {
			pieces = append(pieces, sc.modelPieces()...)
		}
		return answerKey(f.Service+e.droppedVersion(), pieces).file, nil
	})
}

// sample waits for a turn, and returns at most so many of the selection's models, unless that is 0.
func (s *selection) sample(ctx context.Context, most int) (chosen []heldBy, models int, _ error) {
	if err := s.admit(ctx); err != nil {
		return nil, 0, err
	}
	var all []heldBy
	for _, sc := range s.scopes {
		for _, p := range sc.modelPieces() {
			all = append(all, heldBy{sc.Name, &p})
		}
	}
	return spread(all, most), len(all), nil
}

func (e *Engine) each(ctx context.Context, s *selection, models []heldBy, add func(Model) error) error {
	for _, h := range models {
		m, done, err := e.open(ctx, h.region, h.piece.Record)
		if err == nil {
			err = add(Model{
				Model:   m,
				Region:  h.region,
				Start:   h.piece.Record.Start,
				windows: h.piece.Windows(),
				sums:    h.piece.Record.Sums,
				usage:   &s.usage,
			})
			done()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eachService is each, once for every stored service that the selection's name stands for.
func (e *Engine) eachService(ctx context.Context, s *selection, models []heldBy, add func(Model) error) error {
	return e.each(ctx, s, models, func(m Model) error { return m.eachStored(s.Service, add) })
}

// readers is how many files a query about one service reads at once. An hour's files do not fit in memory, so it may wait for the disk.
const readers = 12

// inOrder calls read with the numbers below n, side by side and a batch at a time, and add with each result in order.
func inOrder[T any](ctx context.Context, n int, read func(i int) (T, error), add func(T) error) error {
	const batch = 2 * readers
	for first := 0; first < n; first += batch {
		var reading errgroup.Group
		reading.SetLimit(readers)
		results := make([]T, min(batch, n-first))
		for i := range results {
			reading.Go(func() (err error) {
				results[i], err = read(first + i)
				return err
			})
		}
		err := cmp.Or(reading.Wait(), ctx.Err())
		for i := 0; i < len(results) && err == nil; i++ {
			err = add(results[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// spread picks at most so many models, evenly by their spans in the answer.
func spread(all []heldBy, most int) (chosen []heldBy) {
	if most <= 0 || len(all) <= most {
		return all
	}
	spans := make([]uint64, len(all))
	var total uint64
	for i, h := range all {
		windows := h.piece.Windows()
		for share := range h.piece.Record.Shares(windows[0], windows[len(windows)-1].Add(1)) {
			spans[i] += share.Spans
		}
		total += spans[i]
	}
	stride := total/uint64(most) + 1
	for i, sum := 0, stride/2; i < len(all); i++ {
		if sum += spans[i]; sum >= stride {
			chosen = append(chosen, all[i])
			sum %= stride
		}
	}
	return chosen
}

// modelPieces returns the models that have data to show in the scope.
func (sc scope) modelPieces() []ledger.Piece {
	pieces := sc.Pieces(clock.Later(sc.from, sc.Horizon.Models), sc.to, PerWindow)
	return slices.DeleteFunc(pieces, func(p ledger.Piece) bool { return p.Record.Model.Name == "" })
}

// loadLimit bounds one read by a model, which belongs to no one query.
const loadLimit = 10 * time.Second

// open returns a model, which reads its parts as they are needed and keeps what
// it decodes. Call done after using it, so that the cache sees how it has grown.
func (e *Engine) open(ctx context.Context, region string, rec *ledger.Record) (m *model.Model, done func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	file, dropped := e.ledger.ModelFile(region, rec), e.dropped(region)
	key := part{file: file.Name}
	if len(dropped) > 0 {
		key.file += fmt.Sprint(dropped)
	}
	m, err = cached(ctx, e.models, key, func() (*model.Model, int64, error) {
		m, err := model.OpenAt(file.Bytes, e.reader(region, file))
		if err != nil {
			return nil, 0, err
		}
		m.Hide(dropped, rec.Start)
		return m, m.Bytes(), nil
	})
	return m, func() { e.models.put(key, m, m.Bytes()) }, err
}

// reader reads a file for something that is cached.
func (e *Engine) reader(region string, file ledger.File) func(offset, n int64) ([]byte, error) {
	return func(offset, n int64) ([]byte, error) {
		ctx, cancel := context.WithTimeout(context.Background(), loadLimit)
		defer cancel()
		b, err := e.read(ctx, region, file, offset, n)
		return bytes.Clone(b), err // the store's buffer may be far larger
	}
}

// openAnswered is open for the anchors that came out of a model's span index. A later answer replaces
// their files, so a query that cannot start again asks for lasting ones.
func (e *Engine) openAnswered(ctx context.Context, region string, rec *ledger.Record, lasting bool) (a *model.Answered, done func(), err error) {
	opened := map[part]*model.Answered{}
	done = func() {
		for key, a := range opened {
			e.models.put(key, a, a.Bytes())
		}
	}
	if lasting && rec.Anchors.Name != "" {
		a, err = e.openLasting(ctx, region, rec, rec)
		return a, done, err
	}
	a, err = bothAnswered(rec, func(file ledger.File) (*model.Answered, error) {
		a, err := cached(ctx, e.models, part{file: file.Name}, func() (*model.Answered, int64, error) {
			a, err := model.OpenAnswered(file.Bytes, e.reader(region, file))
			return a, 0, err
		})
		if err == nil {
			opened[part{file: file.Name}] = a
		}
		return a, err
	})
	return a, done, err
}

// bothAnswered opens a record's files of anchors as one. It returns nil if there is none.
func bothAnswered(rec *ledger.Record, open func(ledger.File) (*model.Answered, error)) (*model.Answered, error) {
	if rec.Anchors.Name == "" {
		return nil, nil
	}
	first, err := open(rec.Anchors)
	if err != nil || rec.Later.Anchors.Name == "" {
		return first, err
	}
	later, err := open(rec.Later.Anchors)
	if err != nil {
		return nil, err
	}
	return first.With(later), nil
}

// openLasting returns the anchors that rec had. They are read from the files of the same record at some time since, and once those are gone, from the next.
func (e *Engine) openLasting(ctx context.Context, region string, rec, since *ledger.Record) (*model.Answered, error) {
	reopen := func(failure error) (*model.Answered, error) {
		if v, err := e.ledger.View(ctx); err == nil && v.Region(region) != nil {
			if now := v.Region(region).Latest(rec); now != nil && now.Hash == rec.Hash && now.LatestAnswer() > since.LatestAnswer() && now.Anchors.Name != "" {
				return e.openLasting(ctx, region, rec, now)
			}
		}
		return nil, failure
	}
	a, err := bothAnswered(since, func(file ledger.File) (*model.Answered, error) {
		return model.OpenAnswered(file.Bytes, e.reader(region, file))
	})
	if err != nil {
		return reopen(err)
	}
	a.AsOf(rec.LatestAnswer(), reopen)
	return a, nil
}
