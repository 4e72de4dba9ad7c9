package spool

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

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

// Orphan is a model that has outlived its entry, as its file's label describes it.
type Orphan struct {
	Item
	// Receipt is the leader's record of what was committed with the model.
	Receipt []byte `json:",omitempty"`
	// Coverage is the model's encoded coverage.Record.
	Coverage []byte `json:",omitempty"`

	file store.Orphan
}

// ReadOrphans returns the models among some files. It leaves out those of other regions, which so stay on their disks.
func (s *Spool) ReadOrphans(files []store.Orphan) (list []*Orphan) {
	for _, f := range files {
		if o := (&Orphan{Item: Item{File: f.Name}, file: f}); format.UnwrapJSON(f.Label, o) == nil && regionOf(f.Name, FilePrefix) == s.region {
			list = append(list, o)
		}
	}
	return list
}

// regionOf returns the region in the name of a file, after a prefix and before its window and a random part.
func regionOf(file, prefix string) string {
	parts := strings.Split(strings.TrimPrefix(file, prefix), "-")
	return strings.Join(parts[:max(len(parts)-2, 0)], "-")
}

// TakeOver spools models that the region has forgotten, with their reserves. Before a chain has begun, they are shipped first. Later they go behind
// those that it has sealed, and the center counts them unless it has their data. It must not overlap Stage, or the commit of what that returned.
func (s *Spool) TakeOver(ctx context.Context, list []*Orphan, conds []coord.Cond) error {
	spooled, err := s.List(ctx)
	if err != nil {
		return err
	}
	// A holder offers a file until it has seen its name. Of two entries with one file, the second could never be shipped.
	list = slices.DeleteFunc(slices.Clone(list), func(o *Orphan) bool {
		return slices.ContainsFunc(spooled, func(it *Item) bool { return it.File == o.File })
	})
	h, err := s.head(ctx)
	if list = Lineage(list, func(o *Orphan) *Entry { return &o.Entry }); err != nil || len(list) == 0 {
		return err
	}
	var pieces [][]coord.Op
	for _, o := range list {
		if o.Salvaged = true; h.Hash != "" || o.Start.Before(h.Next) {
			h.Queued++
			o.Queued = h.Next.Add(time.Duration(h.Queued) - time.Second)
		} else {
			h.Next = o.End()
		}
		pieces = append(pieces, []coord.Op{o.file.Op(), coord.Put(o.key(), format.WrapJSON(o.Item)), coord.Delete(lostPrefix + o.File)})
	}
	reserves, err := s.takeOverReserves(ctx, list)
	if err != nil {
		return err
	}
	if ok, err := coord.Split(ctx, s.kv, conds, slices.Concat([][]coord.Op{{h.put()}}, pieces, reserves)); !ok {
		return errors.Join(errors.New("the models of another history were not taken over"), err)
	}
	slog.Warn("spooled models again that the region had forgotten", "from", list[0].Start, "windows", len(list))
	return nil
}

// StoreInline moves the models with data that releases up to 732badbd kept in their entries to the store, so that they outlive a loss of etcd's data.
func (s *Spool) StoreInline(ctx context.Context) error {
	items, err := s.List(ctx)
	for _, it := range items {
		if it.Inline == nil || it.Oldest.IsZero() || it.Replaces != "" {
			continue
		}
		ops, err := s.stage(ctx, nil, it, Window{})
		if err != nil {
			return err
		}
		if ok, err := s.kv.Txn(ctx, []coord.Cond{coord.Unchanged(it.key(), it.rev)}, ops...); !ok {
			return cmp.Or(err, ErrChanged)
		}
	}
	return err
}

// Sealers returns this run's name, and the Earlier of the entry that follows if it seals the window that ends at a time.
func (s *Spool) Sealers(ctx context.Context, end time.Time) (own string, all map[string]int64, err error) {
	h, err := s.head(ctx)
	h.noteSealer(s.sealer, end)
	return s.sealer, h.Sealers, err
}

// Inherit returns the write which says that the region has taken over the fingerprints of what some runs sealed. It is committed as those of Stage are.
func (s *Spool) Inherit(ctx context.Context, sealers map[string]int64) (coord.Op, error) {
	h, err := s.head(ctx)
	for run, end := range sealers {
		h.noteSealer(run, time.Unix(end, 0))
	}
	return h.put(), err
}

// Chain is what the region knows of the windows that it has sealed.
type Chain struct {
	head     head
	restored time.Time
	lost     []coord.Entry
}

// Chain reads the present one.
func (s *Spool) Chain(ctx context.Context) (c Chain, err error) {
	if c.head, err = s.head(ctx); err != nil {
		return c, err
	}
	if c.lost, err = s.kv.List(ctx, lostPrefix); err != nil {
		return c, err
	}
	restored, err := s.kv.Get(ctx, coord.RestoredKey)
	_ = c.restored.UnmarshalText(restored.Value) // it is mostly absent
	return c, err
}

// Begun reports whether the region has sealed a window.
func (c *Chain) Begun() bool { return c.head.Hash != "" }

// End returns the end of the last window that has been spooled.
func (c *Chain) End() time.Time { return c.head.Next }

// Has reports whether an entry's chain began where this one did.
func (c *Chain) Has(e *Entry) bool { return c.Begun() && e.First.Equal(c.head.First) }

// Remembers reports whether the region has the fingerprints of the window that a run sealed, and that ends at a time.
func (c *Chain) Remembers(sealer string, end time.Time) bool {
	return c.head.Sealers[sealer] >= end.Unix()
}

// Lost reports whether the region had found no copy of a model.
func (c *Chain) Lost(o *Orphan) bool {
	return slices.ContainsFunc(c.lost, func(e coord.Entry) bool { return e.Key == lostPrefix+o.File })
}

// RestoredSince reports whether the region has started from a backup since a time.
func (c *Chain) RestoredSince(t time.Time) bool { return !c.restored.Before(t) }
