// Package spool keeps a region's sealed windows, in order, until the center
// confirms them. Entries are in the region's etcd and models in its store, so
// any node can ship them. See docs/internals/formats/spool.md.
package spool

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/codec"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/store"
)

const (
	headKey     = "spool/head"
	entryPrefix = "spool/entry/"
	lostPrefix  = "spool/lost/"
	// FilePrefix begins the names of models in the store.
	FilePrefix = "spool/"

	// An empty model of up to inlineBytes, with no coverage, is kept in its entry. Any other is a file, which outlives a loss of etcd's data.
	inlineBytes = 512
	// EntryCost is what a window counts for besides its model: about the size
	// of its entry in etcd.
	EntryCost = 512
)

var format = codec.Format{Name: "spool entry", Magic: "TFSP", Version: 6, Oldest: 1}

// Item is a spooled window.
type Item struct {
	Entry
	File   string `json:",omitempty"` // the model's name in the store
	Inline []byte `json:",omitempty"` // or the model itself
	// KeyBytes is the part of the model that is keys.
	KeyBytes int64 `json:",omitempty"`
	// Cuts has the offsets in the model at which its large parts begin and end. Those may have crossed the link before the commit.
	Cuts []int64 `json:",omitempty"`
	// Dropped is the keys that intake is known to have dropped from everything in the model.
	Dropped []string `json:",omitempty"`
	// Queued is set for a model that was taken over from another history. It is a moment in the last window that was sealed then.
	Queued time.Time `json:",omitzero"`
	rev    int64     // of its entry, as Run saw it
}

// Place is the time by which items are ordered and shipped. No two have the same.
func (it *Item) Place() time.Time { return cmp.Or(it.Queued, it.Start) }

// Bytes is what the window counts for against the spool's bound. One without data counts
// for nothing, since a region that pushes back must go on sealing those.
func (it *Item) Bytes() int64 {
	if it.Oldest.IsZero() {
		return 0
	}
	return it.ModelBytes + EntryCost
}

func (it *Item) key() string { return fmt.Sprintf("%s%020d", entryPrefix, it.Place().UnixNano()) }

// head is the end of the chain. It outlives the entries. Until a chain begins, Next is the end of the models that were taken over.
type head struct {
	First, Next time.Time
	Hash        string
	Restored    int64 `json:",omitempty"` // the revision of coord.RestoredKey that an entry has reported
	// Those of the entries, until one is sure to be new to the center.
	RestoredAt, RestoredFrom time.Time        `json:",omitzero"`
	Sealers                  map[string]int64 `json:",omitempty"` // see Entry.Earlier
	Queued                   int64            `json:",omitempty"` // how many items have had that field
	// Reach is that of the next entry. It allows for the first ReachQueued of those items.
	Reach       Reach `json:",omitzero"`
	ReachQueued int64 `json:",omitempty"`
}

func (h *head) put() coord.Op { return coord.Put(headKey, format.WrapJSON(h)) }

// mostSealers is how many runs an entry names.
const mostSealers = 16

// noteSealer records that a run has sealed the window that ends at a time.
func (h *head) noteSealer(run string, end time.Time) {
	all := map[string]int64{}
	maps.Copy(all, h.Sealers) // an entry may have that map
	if all[run] = max(all[run], end.Unix()); len(all) > mostSealers {
		oldest := slices.Min(slices.Collect(maps.Values(all)))
		maps.DeleteFunc(all, func(_ string, end int64) bool { return end == oldest })
	}
	h.Sealers = all
}

// Spool is one node's handle on its region's spool.
type Spool struct {
	kv      coord.KV
	files   *store.Store
	region  string
	window  time.Duration
	sealer  string
	started time.Time
	// partBytes is the most of a span index that goes in one file.
	partBytes int64

	mu        sync.Mutex
	items     []*Item     // by Place
	reserves  []SpanIndex // by Start
	bytes     int64
	keyBytes  int64
	confirmed time.Time
	drained   time.Time     // the last window from before this run, if the spool was then found empty
	recent    []int64       // the Bytes of the latest windows with data, spooled or not
	changed   chan struct{} // closed when items changes
}

// New returns the spool of a region whose windows have the given length.
func New(kv coord.KV, files *store.Store, region string, window time.Duration) *Spool {
	return &Spool{kv: kv, files: files, region: region, window: window, sealer: rand.Text()[:10], started: time.Now(), partBytes: store.MaxLabelled, changed: make(chan struct{})}
}

// Window returns the length of the region's windows.
func (s *Spool) Window() time.Duration { return s.window }

// Stage stores the windows' models and returns the operations that append the
// windows to the spool, at most 2*len(windows)+1, and 2 more for a reserve. Windows must follow each
// other, and the last one committed, without a gap unless they MaySkip. The caller
// commits the operations in one transaction, which must fail if another append has been
// committed since Stage was called.
func (s *Spool) Stage(ctx context.Context, windows ...Window) ([]coord.Op, error) {
	if len(windows) == 0 {
		return nil, nil
	}
	h, err := s.head(ctx)
	if start := windows[0].Start.UTC(); err == nil && h.Hash == "" {
		h.First, h.Next, h.Hash = start, start, rand.Text()
		h.Reach, h.ReachQueued = Reach{Until: start.Unix()}, h.Queued
	}
	if err != nil {
		return nil, err
	}
	restored, err := s.kv.Get(ctx, coord.RestoredKey)
	if err != nil {
		return nil, err
	}
	if h.Reach.Until == 0 || h.ReachQueued != h.Queued { // an earlier release sealed the last window, or forgotten models were queued behind it
		h.Reach, h.ReachQueued = h.Reach.withAny(h.Next), h.Queued
	}
	var ops []coord.Op
	for _, w := range windows {
		if w.Start.Before(h.Next) || w.Start.After(h.Next) && !w.MaySkip {
			return nil, fmt.Errorf("cannot spool window %s: the next one is %s", w.Start.UTC(), h.Next)
		}
		it := &Item{Inline: w.Model, Cuts: w.Cuts, Dropped: w.Dropped}
		if it.Entry, err = Describe(w, s.window, h.First, h.Hash); err != nil {
			return nil, err
		}
		if it.KeyBytes, err = keyBytes(w.Model); err != nil {
			return nil, err
		}
		if it.Sealer, it.Earlier = s.sealer, h.Sealers; s.started.After(it.Start) {
			it.SealerStarted = s.started.UTC()
		}
		h.noteSealer(s.sealer, it.End())
		if h.Restored != restored.Rev && h.RestoredAt.UnmarshalText(restored.Value) == nil {
			h.Restored, h.RestoredFrom = restored.Rev, cmp.Or(h.RestoredFrom, it.Start)
		}
		if it.Restored, it.RestoredFrom = h.RestoredAt, h.RestoredFrom; it.Start.After(h.RestoredAt) {
			h.RestoredAt, h.RestoredFrom = time.Time{}, time.Time{}
		}
		it.Reach, h.Reach = h.Reach, h.Reach.With(&it.Entry)
		var reserving errgroup.Group
		var reserveOps []coord.Op
		if it.Withheld {
			reserving.Go(func() (err error) { reserveOps, err = s.stageSpanIndex(ctx, it.Entry, w); return err })
		}
		ops, err = s.stage(ctx, ops, it, w)
		if err = cmp.Or(err, reserving.Wait()); err != nil {
			return nil, err
		}
		ops, h.Next, h.Hash = append(ops, reserveOps...), it.End(), it.Hash()
	}
	return append(ops, h.put()), nil
}

// stage appends the operations that spool an item, and moves its model to the store unless that is empty.
func (s *Spool) stage(ctx context.Context, ops []coord.Op, it *Item, w Window) ([]coord.Op, error) {
	if len(it.Inline) > inlineBytes || !it.Oldest.IsZero() || w.Coverage != nil {
		it.File = fmt.Sprintf("%s%s-%d-%s", FilePrefix, s.region, it.Start.Unix(), rand.Text())
		label := Orphan{Item: Item{Entry: it.Entry, KeyBytes: it.KeyBytes}, Receipt: w.Receipt}
		if w.Coverage != nil {
			label.Coverage = w.Coverage.Encode()
		}
		ref, err := s.files.StageLabelled(ctx, it.File, it.Inline, format.WrapJSON(label))
		if err != nil {
			return nil, fmt.Errorf("spool window %s: %w", it.Start, err)
		}
		if it.Inline, ops = nil, append(ops, ref.Op()); w.Stored != nil {
			w.Stored(ref)
		}
	}
	return append(ops, coord.Put(it.key(), format.WrapJSON(it))), nil
}

// head reads the end of the chain. Its Hash is empty if there is none.
func (s *Spool) head(ctx context.Context) (h head, err error) {
	e, err := s.kv.Get(ctx, headKey)
	if err != nil || e.Rev == 0 {
		return h, err
	}
	err = format.UnwrapJSON(e.Value, &h)
	return h, err
}

// Model reads an item's model. The error is store.ErrLost if no copy is left.
func (s *Spool) Model(ctx context.Context, it *Item) ([]byte, error) {
	if it.File == "" {
		return it.Inline, nil
	}
	data, err := s.files.Get(ctx, it.File)
	if errors.Is(err, store.ErrLost) { // so that a copy which turns up does not pass for that of a confirmed model
		now, unchanged, err := s.Find(ctx, it.Place())
		if now != nil && now.File == it.File { // or else it was withdrawn, and must not count
			_, err = s.kv.Txn(ctx, []coord.Cond{unchanged}, coord.Put(lostPrefix+it.File, format.WrapJSON(it.Start)))
		}
		if err != nil {
			return nil, err
		}
	}
	return data, err
}

// Coverage reads the encoded coverage.Record of an item's model. That is nil if it has none, or if no copy is left.
func (s *Spool) Coverage(ctx context.Context, it *Item) ([]byte, error) {
	if it.CoverageID == "" {
		return nil, nil
	}
	var label Orphan
	b, err := s.files.Label(ctx, it.File)
	if err == nil {
		err = format.UnwrapJSON(b, &label)
	}
	if errors.Is(err, store.ErrLost) {
		return nil, nil
	}
	return label.Coverage, err
}

// List returns all items as they are now, in order. It leaves out those whose entries are damaged, as they are never sent.
func (s *Spool) List(ctx context.Context) (items []*Item, _ error) {
	entries, err := s.kv.List(ctx, entryPrefix)
	for _, e := range entries {
		if it := (&Item{rev: e.Rev}); format.UnwrapJSON(e.Value, it) == nil {
			items = append(items, it)
		}
	}
	return items, err
}

// ErrChanged says that items are out of date. If a model was withdrawn, the center has yet to learn of that.
var ErrChanged = errors.New("the spool has changed since it was read")

// Confirm removes items that the center has made durable. Removing them twice is harmless.
func (s *Spool) Confirm(ctx context.Context, items []*Item) error {
	for some := range slices.Chunk(items, coord.BatchOps/2) {
		var conds []coord.Cond
		var ops []coord.Op
		for _, it := range some {
			conds, ops = append(conds, coord.Unchanged(it.key(), it.rev)), append(ops, coord.Delete(it.key()))
			if it.File != "" {
				ops = append(ops, store.DeleteOp(it.File))
			}
		}
		if ok, err := s.kv.Txn(ctx, conds, ops...); err != nil {
			return err
		} else if ok {
			continue
		}
		if last, _, err := s.Find(ctx, some[len(some)-1].Place()); err != nil || last != nil {
			return cmp.Or(err, ErrChanged)
		}
	}
	return nil
}

// Usage returns the size of one copy of the spool and the number of windows in
// it, as Run last saw them.
func (s *Spool) Usage() (bytes int64, windows int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bytes, len(s.items)
}

// Largest returns the most Bytes among the last few windows that had data.
func (s *Spool) Largest() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Max(append([]int64{0}, s.recent...))
}

// After waits until the spool has items whose Place is after t, and returns the
// oldest of them, at most limit.
func (s *Spool) After(ctx context.Context, t time.Time, limit int) ([]*Item, error) {
	for {
		s.mu.Lock()
		i, found := slices.BinarySearchFunc(s.items, t, comparePlace)
		if found {
			i++
		}
		items, changed := slices.Clone(s.items[i:min(i+limit, len(s.items))]), s.changed
		s.mu.Unlock()
		if len(items) > 0 {
			return items, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func comparePlace(it *Item, t time.Time) int { return it.Place().Compare(t) }

// Oldest returns the first items, at most limit, without waiting.
func (s *Spool) Oldest(limit int) []*Item {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.items[:min(limit, len(s.items))])
}
