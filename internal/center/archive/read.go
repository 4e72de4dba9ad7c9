package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/query"
	"tracefold/internal/node/store"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
)

const (
	readLimit = 2 * time.Second // of one part of a file
	readers   = 8
)

func (a *Archive) read(ctx context.Context, e *entry, from, to int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	return a.files.ReadAt(ctx, e.file(), from, to-from)
}

func (a *Archive) index(ctx context.Context, e *entry) (*index, error) {
	if ix, ok := a.indexes.Get(e.name); ok {
		return ix, nil
	}
	wrapped, err := a.read(ctx, e, e.Index, e.Directory)
	if err != nil {
		return nil, err
	}
	ix, err := decodeIndex(wrapped)
	if err == nil {
		a.indexes.Add(e.name, ix)
	}
	return ix, err
}

// readDirectories reads those that are not in memory, and returns how many it could not.
func (a *Archive) readDirectories(ctx context.Context, v *view) int {
	var g errgroup.Group
	g.SetLimit(readers)
	var unread atomic.Int64
	for _, e := range slices.Backward(v.entries) {
		if e.Bytes == 0 || e.dir.Load() != nil {
			continue
		}
		g.Go(func() error {
			wrapped, err := a.read(ctx, e, e.Directory, e.Bytes)
			var d *directory
			if err == nil {
				d, err = decodeDirectory(wrapped)
			}
			if err == nil {
				e.dir.Store(d)
			} else if !errors.Is(err, store.ErrNotFound) { // that one has just expired
				unread.Add(1)
			}
			return nil
		})
	}
	_ = g.Wait()
	return int(unread.Load())
}

// readAhead keeps the directories in memory, so that no query waits for them.
func (a *Archive) readAhead(ctx context.Context) {
	for {
		v := a.view.Load()
		a.readDirectories(ctx, v)
		select {
		case <-v.replaced:
		case <-ctx.Done():
			return
		}
	}
}

// reading is one query's look at the stored traces.
type reading struct {
	*Archive
	view     *view
	unread   int // directories
	dropKeys map[string][]string
}

func (a *Archive) begin(ctx context.Context) (*reading, error) {
	v, err := a.current(ctx)
	var dropKeys map[string][]string
	if err == nil && a.cfg.DropKeys != nil {
		dropKeys, err = a.cfg.DropKeys(ctx)
	}
	if err != nil {
		return nil, err
	}
	return &reading{a, v, a.readDirectories(ctx, v), dropKeys}, nil
}

// source is a row, and its entry.
type source struct {
	*entry
	*row
}

// gather adds all that is stored of a trace to b. It also returns how many files it could not read.
func (r *reading) gather(ctx context.Context, b *builder) (sources []source, unread int) {
	b.dropKeys = r.dropKeys
	for _, e := range r.view.entries {
		if d := e.dir.Load(); d == nil || !d.mayHave(b.id) {
			continue
		}
		ix, err := r.index(ctx, e)
		for i := 0; err == nil && i < len(ix.rows); i++ {
			if row := &ix.rows[i]; row.trace == b.id {
				if err = r.addRow(ctx, b, e, row); err == nil {
					sources = append(sources, source{e, row})
				}
			}
		}
		if err != nil {
			unread++
		}
	}
	return sources, unread + r.unread
}

func (a *Archive) addRow(ctx context.Context, b *builder, e *entry, row *row) error {
	if err := b.held.Add(row.bytes); err != nil {
		return err
	}
	defer b.held.Count(-row.bytes)
	block, err := a.read(ctx, e, row.offset, row.offset+row.bytes)
	if err != nil {
		return err
	}
	pieces, err := exact.Unpack(block, new(any))
	unpacked := int64(exact.Size(pieces))
	if err := b.held.Add(unpacked); err != nil {
		return err
	}
	defer b.held.Count(-unpacked)
	came := interval{0, e.At}
	if e.Bundle != nil && row.kinds&exact.Sample != 0 {
		came = interval{e.Bundle.From, e.Bundle.To}
	}
	b.add(row.region, pieces, came)
	return err
}

// trace returns what is stored of a trace, or nil, and its size or the files that could not be read.
func (r *reading) trace(ctx context.Context, id span.TraceID, held *query.Reservation) (t *Trace, bytes, unread int) {
	b := newBuilder(id, held)
	sources, unread := r.gather(ctx, b)
	if t = b.trace(); t != nil {
		when := b.need()
		t.setNotes(when, r.storedWays(r.view, when, t, sources), b.cut, unread)
	}
	return t, b.bytes, unread
}

// Stored returns what the center holds of a trace, or a *Miss. It asks no region. It counts memory as Get does.
func (a *Archive) Stored(ctx context.Context, id span.TraceID) (*Trace, error) {
	if err := a.allow(ctx, fmt.Sprintf("look up %x", id[:])); err != nil {
		return nil, err
	}
	r, err := a.begin(ctx)
	if err != nil {
		return nil, err
	}
	held := query.Hold(ctx)
	defer held.Release()
	t, _, unread := r.trace(ctx, id, held)
	if err := held.Err(); err != nil {
		return nil, err
	}
	if t == nil {
		return nil, &Miss{id, []Reason{r.notStored(id, unread)}}
	}
	return t, nil
}

func (r *reading) notStored(id span.TraceID, unread int) Reason {
	why := "it is not among the exemplars, or the traces recalled before"
	if unread > 0 {
		return Reason{centerName, unreadNotes(unread)[0]}
	}
	var level exact.Level
	for _, list := range r.view.bundles {
		level = max(level, list[len(list)-1].Bundle.Level)
	}
	switch {
	case len(r.view.bundles) == 0 || level >= exact.None:
	case level.Keeps(id):
		why += ", or the sample that has come and is still kept"
	default:
		why += fmt.Sprintf(", and its id is not in the sample of 1 in %d", uint64(1)<<level)
	}
	return Reason{centerName, why}
}
