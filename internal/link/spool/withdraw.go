package spool

import (
	"cmp"
	"context"
	"errors"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

// Recount says that later models will have the spans of one that was withdrawn.
type Recount struct {
	Since time.Time // the earliest arrival of its data
	Until time.Time // the first window whose Unread allows for that data
}

// Find reads a window's item as it is now, and returns a condition that it stays so.
// The item is nil once it is confirmed, or if its entry is damaged, as that is never sent.
func (s *Spool) Find(ctx context.Context, start time.Time) (*Item, coord.Cond, error) {
	it := &Item{Entry: Entry{Start: start}}
	e, err := s.kv.Get(ctx, it.key())
	if err == nil && e.Rev != 0 {
		if err = format.UnwrapJSON(e.Value, it); err == nil {
			return it, coord.Unchanged(e.Key, e.Rev), nil
		} else if !errors.Is(err, codec.ErrVersion) {
			err = nil
		}
	}
	return nil, coord.Cond{}, err
}

// Withdraw returns the operations that put an empty model in place of the item's. It keeps its place in the chain.
func (it *Item) Withdraw(empty []byte, r Recount) []coord.Op {
	next := Item{Entry: it.Entry, Inline: empty}
	next.Replaces, next.Recount, next.CoverageID = it.Hash(), r, ""
	next.ModelHash, next.ModelBytes, next.Withheld, next.Taken = Hash(empty), int64(len(empty)), false, model.Totals{}
	ops := []coord.Op{coord.Put(it.key(), format.WrapJSON(next))}
	if it.File != "" {
		ops = append(ops, store.DeleteOp(it.File), coord.Delete(lostPrefix+it.File))
	}
	return ops
}

// Confirmed returns the start of a window that the center is known to have, with all before it. It may be zero.
func (s *Spool) Confirmed() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.confirmed
}

// EverConfirmed is Confirmed, and also knows of the time before this node started.
func (s *Spool) EverConfirmed() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.confirmed, s.drained)
}
