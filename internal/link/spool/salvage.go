package spool

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// Lineage sorts list by window and keeps one entry for each. Where a window was sealed
// twice, that is the one that a later entry follows, if any does.
func Lineage[T any](list []T, entry func(T) *Entry) []T {
	followed := map[string]int{}
	for _, v := range list {
		followed[entry(v).Prev] = 1
	}
	slices.SortFunc(list, func(v, w T) int {
		a, b := entry(v), entry(w)
		if order := a.Start.Compare(b.Start); order != 0 {
			return order
		}
		return followed[b.Hash()] - followed[a.Hash()]
	})
	return slices.CompactFunc(list, func(v, w T) bool { return entry(v).Start.Equal(entry(w).Start) })
}

// orphan is a model that has outlived its entry.
type orphan struct {
	Item
	file store.Orphan
}

// readOrphans leaves out the models of other regions, which so stay on their disks.
func (s *Spool) readOrphans(files []store.Orphan) (list []*orphan) {
	for _, f := range files {
		if o := (&orphan{Item{File: f.Name}, f}); format.UnwrapJSON(f.Label, &o.Entry) == nil && regionOf(f.Name) == s.region {
			list = append(list, o)
		}
	}
	return list
}

// regionOf returns the region in the name of a model's file, before its window and a random part.
func regionOf(file string) string {
	parts := strings.Split(strings.TrimPrefix(file, filePrefix), "-")
	return strings.Join(parts[:max(len(parts)-2, 0)], "-")
}

// Salvage takes over the models of windows before t, unless a chain has begun. It returns the end of the last, from which one can begin.
func (s *Spool) Salvage(ctx context.Context, t time.Time) (end time.Time, err error) {
	h, err := s.head(ctx)
	if err != nil || h.Hash != "" {
		return end, err
	}
	if err := s.salvage(ctx, h, t); err != nil {
		return end, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.salvaged, nil
}

// salvage spools again the models from before the region lost its etcd data. It must
// run before a new chain begins at start, so that they are shipped first.
func (s *Spool) salvage(ctx context.Context, h head, start time.Time) error {
	files, err := s.files.Orphans(ctx, filePrefix)
	if err != nil {
		return err
	}
	list := Lineage(s.readOrphans(files), func(o *orphan) *Entry { return &o.Entry })
	var pieces [][]coord.Op
	for _, o := range list {
		if o.Start.Before(start) {
			pieces = append(pieces, []coord.Op{o.file.Op(), coord.Put(o.key(), format.WrapJSON(o.Item))})
		}
	}
	if ok, err := coord.Split(ctx, s.kv, []coord.Cond{h.unchanged()}, pieces); !ok {
		return errors.Join(errors.New("the models of an earlier spool were not taken over"), err)
	}
	if len(pieces) > 0 {
		s.mu.Lock()
		s.salvaged = list[len(pieces)-1].End()
		s.mu.Unlock()
		slog.Warn("spooled models again that had lost their entries", "from", list[0].Start, "windows", len(pieces))
	}
	return nil
}

// TakeOverTime is how long after its start a node keeps files that the leader may yet take over.
const TakeOverTime = 10 * time.Minute

// TakeOver spools the nameless models of windows before t that the region does not remember, behind those that it has sealed.
// The center counts them unless it has their data. It does nothing before a chain has begun: that is for Salvage.
// It must not overlap Stage, or the commit of what that returned.
func (s *Spool) TakeOver(ctx context.Context, t time.Time, conds []coord.Cond) error {
	h, err := s.head(ctx)
	if err != nil || h.Hash == "" {
		return err
	}
	files, err := s.files.Orphans(ctx, filePrefix)
	if err != nil {
		return err
	}
	list := slices.DeleteFunc(s.readOrphans(files), func(o *orphan) bool {
		return !o.Start.Before(t) || o.First.Equal(h.First) && h.remembers(o.Sealer, o.End())
	})
	if list = Lineage(list, func(o *orphan) *Entry { return &o.Entry }); len(list) == 0 {
		return nil
	}
	var pieces [][]coord.Op
	for _, o := range list {
		h.Queued++
		o.Queued = h.Next.Add(time.Duration(h.Queued) - s.window)
		pieces = append(pieces, []coord.Op{o.file.Op(), coord.Put(o.key(), format.WrapJSON(o.Item))})
	}
	if ok, err := coord.Split(ctx, s.kv, conds, append([][]coord.Op{{h.put()}}, pieces...)); !ok {
		return errors.Join(errors.New("the models of another history were not taken over"), err)
	}
	slog.Warn("spooled models again that the region had forgotten", "from", list[0].Start, "windows", len(list))
	return nil
}

// Sealers returns this run's name, and the Earlier of the entry that follows if it seals the window that ends at a time.
func (s *Spool) Sealers(ctx context.Context, end time.Time) (own string, all map[string]int64, err error) {
	h, err := s.head(ctx)
	h.noteSealer(s.sealer, end)
	return s.sealer, h.Sealers, err
}

// Remembers returns a test of whether the region has the fingerprints of the window that a run sealed, and that ends at a time.
func (s *Spool) Remembers(ctx context.Context) (func(sealer string, end time.Time) bool, error) {
	h, err := s.head(ctx)
	return h.remembers, err
}

// Inherit records that the region has taken over the fingerprints of what some runs sealed. It must not overlap Stage either.
func (s *Spool) Inherit(ctx context.Context, fence coord.Cond, sealers map[string]int64) error {
	h, err := s.head(ctx)
	if err != nil {
		return err
	}
	for run, end := range sealers {
		h.noteSealer(run, time.Unix(end, 0))
	}
	if ok, err := s.kv.Txn(ctx, []coord.Cond{fence, h.unchanged()}, h.put()); !ok {
		return cmp.Or(err, ErrChanged)
	}
	return nil
}

// tendOrphans deletes this node's copies of models that the present chain has gone past:
// those were confirmed, or never committed. It keeps those of any other chain, and those from
// before a restore, which the region may have forgotten. Those that the region does not remember first get TakeOverTime.
func (s *Spool) tendOrphans(ctx context.Context) {
	for wait := time.Duration(0); clock.Sleep(ctx, wait); wait = time.Minute {
		files, _ := s.files.OwnOrphans(ctx, filePrefix)
		if len(files) == 0 {
			return
		}
		h, headErr := s.head(ctx)
		restored, err := s.kv.Get(ctx, coord.RestoredKey)
		var since time.Time
		_ = since.UnmarshalText(restored.Value) // it is mostly absent
		for _, o := range s.readOrphans(files) {
			settled := h.remembers(o.Sealer, o.End()) || time.Since(s.started) > TakeOverTime
			if err == nil && headErr == nil && settled && o.First.Equal(h.First) && o.Start.After(since) && o.Start.Before(h.Next) {
				s.files.Abandon(o.file)
			}
		}
	}
}
