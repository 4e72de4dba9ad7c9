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

const spanIndexPrefix = "spool/reserve/"

// SpanIndex is a stored model.SpanIndex. It outlasts its window's Item, until the center has no more to ask of it, or has taken it over.
type SpanIndex struct {
	Start     time.Time
	ModelHash string
	File      string // its main file
	Bytes     int64
	Manifest  Manifest `json:",omitempty"`
}

func (r SpanIndex) key() string { return fmt.Sprintf("%s%020d", spanIndexPrefix, r.Start.UnixNano()) }

func (r SpanIndex) deletion() []coord.Op {
	return append(r.Manifest.deletion(r.File), coord.Delete(r.key()))
}

// SpanIndexes returns all that are kept, the oldest first.
func (s *Spool) SpanIndexes(ctx context.Context) ([]SpanIndex, error) {
	entries, err := s.kv.List(ctx, spanIndexPrefix)
	list := make([]SpanIndex, len(entries))
	for i := 0; i < len(list) && err == nil; i++ {
		err = format.UnwrapJSON(entries[i].Value, &list[i])
	}
	return list, err
}

// stageSpanIndex returns the operations that keep a window's span index.
func (s *Spool) stageSpanIndex(ctx context.Context, e Entry, keys Content) ([]coord.Op, error) {
	r := SpanIndex{e.Start, e.ModelHash, fmt.Sprintf("reserve/%s-%d-%s", s.region, e.Start.Unix(), rand.Text()), keys.Bytes(), keys.Manifest}
	if r.Bytes > store.MaxSize { // it could never be passed to the center, which learns of that when it asks
		slog.Warn("A window's keys are too many to store, so its calls to other regions will not be joined", "window", e.Start, "bytes", r.Bytes)
		return nil, nil
	}
	ref, err := s.files.Stage(ctx, r.File, keys.Main)
	if err != nil {
		return nil, fmt.Errorf("store the keys of window %s: %w", e.Start, err)
	}
	return append(keys.naming(), ref.Op(), coord.Put(r.key(), format.WrapJSON(r))), nil
}

// followSpanIndexes keeps SpanIndexBytes current, until ctx ends.
func (s *Spool) followSpanIndexes(ctx context.Context) {
	sizes := map[string]int64{}
	s.kv.Watch(ctx, spanIndexPrefix, func(all bool, changed []coord.Entry) {
		if all {
			clear(sizes)
		}
		for _, e := range changed {
			var r SpanIndex
			if delete(sizes, e.Key); format.UnwrapJSON(e.Value, &r) == nil {
				sizes[e.Key] = r.Bytes
			}
		}
		var total int64
		var newest string
		for key, n := range sizes {
			total, newest = total+n, max(newest, key)
		}
		s.reserved.Store(total)
		s.lastSpanIndex.Store(sizes[newest])
	})
}

// SpanIndexBytes returns the size of one copy of all span indexes, as Run last saw them.
func (s *Spool) SpanIndexBytes() int64 { return s.reserved.Load() }

// LastSpanIndexBytes is SpanIndexBytes for the newest alone.
func (s *Spool) LastSpanIndexBytes() int64 { return s.lastSpanIndex.Load() }

// KeyBytes returns how much of Usage is the keys in the models.
func (s *Spool) KeyBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keyBytes
}

func (s *Spool) spanIndexReader(ctx context.Context, r SpanIndex) *Reader {
	return NewReader(ctx, s.files, located(r.File, r.Bytes, r.Manifest))
}

// ReadSpanIndex returns a span index's file.
func (s *Spool) ReadSpanIndex(ctx context.Context, r SpanIndex) ([]byte, error) {
	return s.spanIndexReader(ctx, r).ReadAt(0, r.Bytes)
}

// OpenSpanIndex opens a span index, which reads under ctx.
func (s *Spool) OpenSpanIndex(ctx context.Context, r SpanIndex) (*model.SpanIndex, error) {
	return model.OpenSpanIndex(r.Bytes, s.spanIndexReader(ctx, r).ReadAt)
}

// Release deletes those of some span indexes whose windows start before a time.
func (s *Spool) Release(ctx context.Context, kept []SpanIndex, before time.Time) error {
	var pieces [][]coord.Op
	for _, r := range kept {
		if r.Start.Before(before) {
			pieces = append(pieces, r.deletion())
		}
	}
	_, err := coord.Split(ctx, s.kv, nil, pieces)
	return err
}
