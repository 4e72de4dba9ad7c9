package spool

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"time"

	"tracefold/internal/base/scratch"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

const reservePrefix = "spool/reserve/"

// Reserve is a stored model.Reserve. It outlasts its window's Item, until the center has no more to ask of it, or has taken it over.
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

// stageReserve returns the operations that keep a window's reserve.
func (s *Spool) stageReserve(ctx context.Context, e Entry, w Window) ([]coord.Op, error) {
	keys := append(scratch.Content{scratch.Of(w.Reserve)}, w.MoreReserve...)
	r := Reserve{e.Start, e.ModelHash, fmt.Sprintf("reserve/%s-%d-%s", s.region, e.Start.Unix(), rand.Text()), keys.Len()}
	if r.Bytes > store.MaxSize { // the center learns of that when it asks
		slog.Warn("A window's keys are too many to store, so its calls to other regions will not be joined", "window", e.Start, "bytes", r.Bytes)
		return nil, nil
	}
	ref, err := s.files.StageContent(ctx, r.File, keys, nil)
	if err != nil {
		return nil, fmt.Errorf("store the keys of window %s: %w", e.Start, err)
	}
	return []coord.Op{ref.Op(), coord.Put(r.key(), format.WrapJSON(r))}, nil
}

// followReserves keeps ReserveBytes current, until ctx ends.
func (s *Spool) followReserves(ctx context.Context) {
	sizes := map[string]int64{}
	s.kv.Watch(ctx, reservePrefix, func(all bool, changed []coord.Entry) {
		if all {
			clear(sizes)
		}
		for _, e := range changed {
			var r Reserve
			if delete(sizes, e.Key); format.UnwrapJSON(e.Value, &r) == nil {
				sizes[e.Key] = r.Bytes
			}
		}
		var total int64
		for _, n := range sizes {
			total += n
		}
		s.reserved.Store(total)
	})
}

// ReserveBytes returns the size of one copy of all reserves, as Run last saw them.
func (s *Spool) ReserveBytes() int64 { return s.reserved.Load() }

// KeyBytes returns how much of Usage is the keys in the models.
func (s *Spool) KeyBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keyBytes
}

// keyBytes returns how much of a model is keys.
func keyBytes(file []byte) (int64, error) {
	m, err := model.Open(file)
	if err != nil {
		return 0, err
	}
	return int64(m.Summary().Bytes["links"]), nil
}

// ReadReserve returns a reserve's file.
func (s *Spool) ReadReserve(ctx context.Context, r Reserve) ([]byte, error) {
	return s.files.Get(ctx, r.File)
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
