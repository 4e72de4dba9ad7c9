package spool

import (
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
	if h, err := s.head(ctx); err != nil || h.Hash != "" {
		return end, err
	}
	if err := s.salvage(ctx, t); err != nil {
		return end, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.salvaged, nil
}

// salvage spools again the models from before the region lost its etcd data. It must
// run before a new chain begins at start, so that they are shipped first.
func (s *Spool) salvage(ctx context.Context, start time.Time) error {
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
	if ok, err := coord.Split(ctx, s.kv, []coord.Cond{coord.Unchanged(headKey, 0)}, pieces); !ok {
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

// tendOrphans deletes this node's copies of models that the present chain has gone past:
// those were confirmed, or never committed. It keeps those of any other chain, and those from
// before a restore, which the region may have forgotten.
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
			if err == nil && headErr == nil && o.First.Equal(h.First) && o.Start.After(since) && o.Start.Before(h.Next) {
				s.files.Abandon(o.file)
			}
		}
	}
}
