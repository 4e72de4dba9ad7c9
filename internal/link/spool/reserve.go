package spool

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

const (
	reservePrefix = "spool/reserve/"
	// keepReserves is how long reserves wait for a region that does not deliver.
	keepReserves = 48 * time.Hour
	// mostEvicted bounds what one window adds to its commit.
	mostEvicted = 4
)

// Reserve is a stored model.Reserve. It outlasts its window's Item, until the center has no more to ask of it.
type Reserve struct {
	Start     time.Time
	ModelHash string
	File      string
	Bytes     int64
}

func (r Reserve) key() string { return fmt.Sprintf("%s%020d", reservePrefix, r.Start.UnixNano()) }

func (r Reserve) deletion() []coord.Op {
	return []coord.Op{coord.Delete(r.key()), store.DeleteOp(r.File)}
}

// Reserves returns all that are kept, the oldest first.
func (s *Spool) Reserves(ctx context.Context) ([]Reserve, error) {
	entries, err := s.kv.List(ctx, reservePrefix)
	list := make([]Reserve, len(entries))
	for i := 0; i < len(list) && err == nil; i++ {
		err = format.UnwrapJSON(entries[i].Value, &list[i])
	}
	return list, err
}

// stageReserve returns the operations that keep a window's reserve, and evict the oldest to make room.
// Keys never hold up counts, so one that does not fit is not kept. The center learns of either when it asks.
func (s *Spool) stageReserve(ctx context.Context, e Entry, w Window) (ops []coord.Op, _ error) {
	kept, err := s.Reserves(ctx)
	if err != nil {
		return nil, err
	}
	r := Reserve{e.Start, e.ModelHash, fmt.Sprintf("reserve/%s-%d-%s", s.region, e.Start.Unix(), rand.Text()), int64(len(w.Reserve))}
	room := w.ReserveRoom - r.Bytes
	for _, old := range kept {
		room -= old.Bytes
	}
	for _, old := range kept[:min(len(kept), mostEvicted)] {
		if room < 0 || e.Start.Sub(old.Start) > keepReserves {
			ops, room = append(ops, old.deletion()...), room+old.Bytes
		}
	}
	if room < 0 || r.Bytes > store.MaxSize {
		slog.Warn("There is no room for a window's keys, so its calls to other regions will not be joined", "window", e.Start, "bytes", r.Bytes)
		return ops, nil
	}
	ref, err := s.files.Stage(ctx, r.File, w.Reserve)
	if err != nil {
		return nil, fmt.Errorf("store the keys of window %s: %w", e.Start, err)
	}
	return append(ops, ref.Op(), coord.Put(r.key(), format.WrapJSON(r))), nil
}

// OpenReserve opens a reserve, which reads under ctx.
func (s *Spool) OpenReserve(ctx context.Context, r Reserve) (*model.Reserve, error) {
	return model.OpenReserve(r.Bytes, func(offset, n int64) ([]byte, error) { return s.files.ReadAt(ctx, r.File, offset, n) })
}

// Release deletes those of some reserves whose windows start before a time.
func (s *Spool) Release(ctx context.Context, kept []Reserve, before time.Time) error {
	var pieces [][]coord.Op
	for _, r := range kept {
		if r.Start.Before(before) {
			pieces = append(pieces, r.deletion())
		}
	}
	_, err := coord.Split(ctx, s.kv, nil, pieces)
	return err
}
