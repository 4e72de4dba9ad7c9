package spool

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

const (
	spanIndexPrefix = "spool/reserve/"
	// ReserveFilePrefix begins the names of span indexes in the store. A main file has its SpanIndex as a label, and a slot's has only the Start and the Sealer.
	ReserveFilePrefix = "reserve/"
)

// SpanIndex is a stored model.SpanIndex. It outlasts its window's Item, until the center has no more to ask of it, or has taken it over.
type SpanIndex struct {
	Start     time.Time
	ModelHash string
	File      string
	Bytes     int64
	PartBytes int64           `json:",omitempty"` // if its main file is stored in parts, the size of each but the last
	Slots     []SlotKeys      `json:",omitempty"` // in order
	Thinning  stitch.Thinning `json:",omitempty"`
	Yielding  int64           `json:",omitempty"` // about how many of the Bytes more thinning would free
	Sealer    string          `json:",omitempty"` // of its model
	// Place is set if it was taken over: to that of its model's Item, or without one, to its Start. The window may then have another span index too.
	Place time.Time `json:",omitzero"`
	rev   int64     // of its entry
}

func (r SpanIndex) key() string {
	key := fmt.Sprintf("%s%020d", spanIndexPrefix, r.Start.UnixNano())
	if !r.Place.IsZero() {
		key += "-" + r.ModelHash
	}
	return key
}

func (r SpanIndex) deletionOfFiles() (ops []coord.Op) {
	for _, name := range r.files() {
		ops = append(ops, store.DeleteOp(name))
	}
	return ops
}

func (r SpanIndex) deletion() []coord.Op { return append(r.deletionOfFiles(), coord.Delete(r.key())) }

// SpanIndexes returns all that are kept, the oldest first.
func (s *Spool) SpanIndexes(ctx context.Context) ([]SpanIndex, error) {
	entries, err := s.kv.List(ctx, spanIndexPrefix)
	list := make([]SpanIndex, len(entries))
	for i := 0; i < len(list) && err == nil; i++ {
		list[i].rev = entries[i].Rev
		err = format.UnwrapJSON(entries[i].Value, &list[i])
	}
	return list, err
}

// stageSpanIndex returns the operations that keep a window's span index.
func (s *Spool) stageSpanIndex(ctx context.Context, e Entry, w Window) ([]coord.Op, error) {
	return s.stageKeys(ctx, SpanIndex{Start: e.Start, ModelHash: e.ModelHash, Sealer: e.Sealer}, w.SpanIndex, w.MoreReserve, w.SlotKeys)
}

// stageKeys returns the operations that give a span index its file.
func (s *Spool) stageKeys(ctx context.Context, r SpanIndex, head []byte, rest scratch.Content, slots []StagedKeys) (ops []coord.Op, _ error) {
	keys := append(scratch.Content{scratch.Of(head)}, rest...)
	r.File, r.Bytes, r.Slots = fmt.Sprintf("%s%s-%d-%s", ReserveFilePrefix, s.region, r.Start.Unix(), rand.Text()), keys.Len(), nil
	if r.PartBytes = 0; r.Bytes > s.partBytes {
		r.PartBytes = s.partBytes
	}
	for _, slot := range slots {
		r.Bytes, r.Slots, ops = r.Bytes+slot.Bytes, append(r.Slots, SlotKeys{slot.At, slot.Bytes, slot.Name}), append(ops, slot.Op())
	}
	r.Yielding = r.Bytes - model.ThinnestBytes(head, r.Bytes)
	ops = append(ops, coord.Put(r.key(), format.WrapJSON(r)))
	names, size := r.mainFiles()
	for i, name := range names {
		ref, err := s.files.StageContent(ctx, name, keys.Slice(int64(i)*size, int64(i+1)*size), format.WrapJSON(r))
		if err != nil {
			return nil, fmt.Errorf("store the keys of window %s: %w", r.Start, err)
		}
		ops = append(ops, ref.Op())
	}
	return ops, nil
}

// takeOverReserves returns the operations that name the span indexes of some models again, for each that still has its own.
func (s *Spool) takeOverReserves(ctx context.Context, models []*Orphan) (pieces [][]coord.Op, _ error) {
	if !slices.ContainsFunc(models, func(o *Orphan) bool { return o.Withheld }) {
		return nil, nil
	}
	return s.nameSpanIndexes(ctx, func(r SpanIndex) (place time.Time) {
		if i := slices.IndexFunc(models, func(o *Orphan) bool { return o.Start.Equal(r.Start) && o.ModelHash == r.ModelHash }); i >= 0 {
			place = models[i].Place()
		}
		return place
	})
}

// RecoverSpanIndexes names again the span indexes of some windows that the region has forgotten with etcd's data.
// The center may still ask them, though their models were delivered and are gone.
func (s *Spool) RecoverSpanIndexes(ctx context.Context, wanted func(window time.Time) bool) error {
	chain, err := s.Chain(ctx)
	if err != nil {
		return err
	}
	pieces, err := s.nameSpanIndexes(ctx, func(r SpanIndex) (place time.Time) {
		if wanted(r.Start) && regionOf(r.File, ReserveFilePrefix) == s.region && !chain.Remembers(r.Sealer, r.Start.Add(s.window)) {
			place = r.Start
		}
		return place
	})
	if len(pieces) == 0 || err != nil {
		return err
	}
	if ok, err := coord.Split(ctx, s.kv, nil, pieces); !ok {
		return cmp.Or(err, ErrChanged)
	}
	return nil
}

// nameSpanIndexes returns the operations that keep each nameless span index which is whole, is not kept already, and is given a Place.
func (s *Spool) nameSpanIndexes(ctx context.Context, placeOf func(SpanIndex) time.Time) (pieces [][]coord.Op, _ error) {
	files, err := s.files.Orphans(ctx, ReserveFilePrefix)
	if len(files) == 0 || err != nil {
		return nil, err
	}
	kept, err := s.SpanIndexes(ctx)
	found := map[string]store.Orphan{}
	for _, f := range files {
		found[f.Name] = f
	}
	for _, f := range files {
		var r SpanIndex
		same := func(other SpanIndex) bool { return other.Start.Equal(r.Start) && other.ModelHash == r.ModelHash }
		if format.UnwrapJSON(f.Label, &r) != nil || r.File != f.Name || slices.ContainsFunc(kept, same) {
			continue
		}
		var naming []coord.Op
		for _, file := range r.files() {
			if o, ok := found[file]; ok {
				naming = append(naming, o.Op())
			}
		}
		if r.Place = placeOf(r); !r.Place.IsZero() && len(naming) == len(r.files()) {
			pieces, kept = append(pieces, append(naming, coord.Put(r.key(), format.WrapJSON(r)))), append(kept, r)
		}
	}
	return pieces, err
}

// Released reports whether a nameless file is a span index of the region's own history, which has then deleted it.
func (c *Chain) Released(f store.Orphan, window time.Duration) bool {
	var r SpanIndex
	return strings.HasPrefix(f.Name, ReserveFilePrefix) && format.UnwrapJSON(f.Label, &r) == nil && c.Remembers(r.Sealer, r.Start.Add(window))
}

// followSpanIndexes keeps the list of span indexes current, until ctx ends.
func (s *Spool) followSpanIndexes(ctx context.Context) {
	byKey := map[string]SpanIndex{}
	s.kv.Watch(ctx, spanIndexPrefix, func(all bool, changed []coord.Entry) {
		if all {
			clear(byKey)
		}
		for _, e := range changed {
			var r SpanIndex
			if delete(byKey, e.Key); format.UnwrapJSON(e.Value, &r) == nil {
				byKey[e.Key] = r
			}
		}
		reserves := slices.SortedFunc(maps.Values(byKey), func(a, b SpanIndex) int { return a.Start.Compare(b.Start) })
		s.mu.Lock()
		defer s.mu.Unlock()
		s.reserves = reserves
	})
}

// BytesOf returns the size of one copy of some span indexes.
func BytesOf(reserves []SpanIndex) (bytes int64) {
	for _, r := range reserves {
		bytes += r.Bytes
	}
	return bytes
}

// SpanIndexBytes returns the size of one copy of all span indexes, as Run last saw them.
func (s *Spool) SpanIndexBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return BytesOf(s.reserves)
}

// FirmBytes returns how much of that the region never gives up for room, and the newest span index's part in it.
// That is what thinning leaves of the span indexes from stitch.Near before the first window that the center lacks, so no other region bears on it.
func (s *Spool) FirmBytes() (all, newest int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := s.confirmed.Add(s.window)
	if len(s.items) > 0 {
		first = s.items[0].Place()
	} else if n := len(s.reserves); n > 0 {
		first = clock.Later(first, s.reserves[n-1].Start.Add(s.window))
	}
	for _, r := range s.reserves {
		if s.Near(r, first) {
			newest = r.Bytes - r.Yielding
			all += newest
		}
	}
	return all, newest
}

// Near reports whether a span index is within stitch.Near of the windows from a time on.
func (s *Spool) Near(r SpanIndex, from time.Time) bool {
	return !r.Start.Before(from.Add(-stitch.Near - s.window))
}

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

// ReadSpanIndex returns all bytes of a span index.
func (s *Spool) ReadSpanIndex(ctx context.Context, r SpanIndex) ([]byte, error) {
	return s.readSpanIndex(ctx, r, 0, r.Bytes)
}

// OpenSpanIndex opens a span index, which reads under ctx.
func (s *Spool) OpenSpanIndex(ctx context.Context, r SpanIndex) (*model.SpanIndex, error) {
	return model.OpenSpanIndex(r.Bytes, func(offset, n int64) ([]byte, error) { return s.readSpanIndex(ctx, r, offset, n) })
}

func (s *Spool) readSpanIndex(ctx context.Context, r SpanIndex, offset, n int64) (all []byte, _ error) {
	var at int64
	for _, part := range r.stretches() {
		from, to := max(offset-at, 0), min(offset+n-at, part.bytes)
		if at += part.bytes; from >= to {
			continue
		}
		b, err := s.files.ReadAt(ctx, part.file, part.offset+from, to-from)
		if err != nil || to-from == n {
			return b, s.unlessReplaced(ctx, r, err)
		}
		all = append(slices.Grow(all, int(n)-len(all)), b...)
	}
	return all, nil
}

// unlessReplaced returns the error of reading a span index's file, or ErrChanged if that is no longer its file.
func (s *Spool) unlessReplaced(ctx context.Context, r SpanIndex, failure error) error {
	if failure == nil {
		return nil
	}
	kept, err := s.SpanIndexes(ctx)
	if err != nil || !slices.ContainsFunc(kept, func(now SpanIndex) bool { return now.File == r.File }) {
		return cmp.Or(err, ErrChanged)
	}
	return failure
}

// Thinned records that a span index has taken a step. file replaces its own, unless it is nil.
func (s *Spool) Thinned(ctx context.Context, r SpanIndex, step stitch.Thinning, file []byte) (err error) {
	if r.Thinning = step; step == stitch.Thinnest && file == nil { // the estimate was too high
		r.Yielding = 0
	}
	ops := []coord.Op{coord.Put(r.key(), format.WrapJSON(r))}
	if file != nil {
		if ops, err = s.stageKeys(ctx, r, file, nil, nil); err != nil {
			return err
		}
		ops = append(ops, r.deletionOfFiles()...)
	}
	return s.changeReserves(ctx, []SpanIndex{r}, ops)
}

// changeReserves commits some operations, or returns ErrChanged if any of the span indexes has changed since it was listed.
func (s *Spool) changeReserves(ctx context.Context, reserves []SpanIndex, ops []coord.Op) error {
	var conds []coord.Cond
	for _, r := range reserves {
		conds = append(conds, coord.Unchanged(r.key(), r.rev))
	}
	if ok, err := s.kv.Txn(ctx, conds, ops...); !ok {
		return cmp.Or(err, ErrChanged)
	}
	return nil
}

// Drop deletes one span index.
func (s *Spool) Drop(ctx context.Context, r SpanIndex) error {
	return s.changeReserves(ctx, []SpanIndex{r}, r.deletion())
}

// Release deletes the span indexes of the windows that start before a time.
func (s *Spool) Release(ctx context.Context, to time.Time) error {
	for {
		due, err := s.SpanIndexes(ctx)
		due = slices.DeleteFunc(due, func(r SpanIndex) bool { return !r.Start.Before(to) })
		most := 1
		for _, r := range due {
			most = max(most, len(r.deletion()))
		}
		for some := range slices.Chunk(due, max(coord.BatchOps/most, 1)) {
			var ops []coord.Op
			for _, r := range some {
				ops = append(ops, r.deletion()...)
			}
			if err == nil {
				err = s.changeReserves(ctx, some, ops)
			}
		}
		if !errors.Is(err, ErrChanged) {
			return err
		}
	}
}
