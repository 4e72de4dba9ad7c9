package ring

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/base/vfs"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
)

// spanBytes is a little over a usual span.
const spanBytes = 1024

// Search says what to find.
type Search struct {
	Traces []span.TraceID
	// A trace is Cut once it has TraceBytes, and every further one once all have Bytes.
	TraceBytes, Bytes int
}

// Found is what a search found.
type Found struct {
	Pieces []exact.Piece
	Walked int // how many spans it had to read; large ones count for each spanBytes
	Since  int64
	Lapses []exact.Lapse // those of Reach, and what could not be searched
}

// Find returns the spans of some traces in all that was added before the call. If
// ctx ends it returns what it has, with a lapse.
func (r *Ring) Find(ctx context.Context, s Search) Found {
	select {
	case <-r.loaded:
	case <-ctx.Done():
		since, _ := r.Reach()
		return Found{Since: since, Lapses: []exact.Lapse{{From: 1, To: since, Why: "is still reading its ring after a restart"}}}
	}
	r.flush()
	f := &finder{Ring: r, Search: s, taken: map[span.TraceID]int{}}
	for _, id := range s.Traces {
		key := keyOf(id)
		f.taken[id] = 0
		f.keys[key>>56] = append(f.keys[key>>56], uint32(key))
	}
	for _, file := range slices.Backward(r.snapshot()) {
		switch err := f.file(ctx, &file); {
		case ctx.Err() != nil:
			f.found.Lapses = append(f.found.Lapses, exact.Lapse{From: 1, To: file.last, Why: "had no time to search its whole ring"})
			return f.result()
		case err != nil:
			f.found.Lapses = append(f.found.Lapses, exact.Lapse{From: file.first, To: file.last, Why: "cannot read part of its ring"})
		}
	}
	return f.result()
}

// snapshot returns the files as they are now. Writes only append to what it shares.
func (r *Ring) snapshot() (list []file) {
	r.disk.Lock()
	defer r.disk.Unlock()
	for _, f := range r.files {
		c := *f
		if f.buckets != nil {
			c.buckets = new(*f.buckets)
		}
		list = append(list, c)
	}
	return list
}

type finder struct {
	*Ring
	Search
	keys  [buckets][]uint32
	taken map[span.TraceID]int // bytes, of each trace that is wanted and not yet cut
	total int
	found Found
}

func (f *finder) result() Found {
	since, lapses := f.Reach()
	f.found.Since = since
	// A file that has just left the ring is not missing.
	f.found.Lapses = append(slices.DeleteFunc(f.found.Lapses, func(l exact.Lapse) bool { return l.To <= since }), lapses...)
	return f.found
}

func (f *finder) file(ctx context.Context, file *file) error {
	offsets, indexErr := f.offsets(file)
	if len(offsets) == 0 {
		return indexErr
	}
	return errors.Join(indexErr, withFile(f.fs, file.name(dataSuffix), func(data vfs.File, size int64) (failed error) {
		for i := 0; i < len(offsets) && len(f.taken) > 0 && ctx.Err() == nil; i++ {
			if err := f.record(data, offsets[i], size); err != nil {
				failed = err
			}
		}
		return failed
	}))
}

// offsets returns the records that may hold a wanted trace, in order.
func (f *finder) offsets(file *file) (offsets []int64, err error) {
	scan := func(i int, bucket []byte) {
		for _, key := range f.keys[i] {
			for b := bucket; len(b) >= entryBytes; b = b[entryBytes:] {
				if entry := le.Uint64(b); uint32(entry>>32) == key {
					offsets = append(offsets, int64(uint32(entry)))
				}
			}
		}
	}
	if file.buckets != nil {
		for i, bucket := range file.buckets {
			scan(i, bucket)
		}
	} else {
		err = withFile(f.fs, file.name(indexSuffix), func(index vfs.File, _ int64) error { return f.readBuckets(file, index, scan) })
	}
	slices.Sort(offsets)
	return slices.Compact(offsets), err
}

// readBuckets calls fn with each bucket that a wanted key is in, and that is whole.
func (f *finder) readBuckets(file *file, index vfs.File, fn func(int, []byte)) (failed error) {
	var buf []byte
	at := int64(headerBytes)
	for i, count := range file.counts {
		n := int(count) * entryBytes
		if len(f.keys[i]) > 0 && n > 0 {
			buf = reuse.Resize(buf, n+4)
			if _, err := index.ReadAt(buf, at); err != nil || le.Uint32(buf[n:]) != codec.Checksum(buf[:n]) {
				failed = fmt.Errorf("%w: bucket %d of %s", codec.ErrCorrupt, i, file.name(indexSuffix))
			} else {
				fn(i, buf[:n])
			}
		}
		at += int64(n + 4)
	}
	return failed
}

func (f *finder) record(data vfs.File, offset, size int64) error {
	body, _, err := readRecord(data, offset, size)
	if err != nil {
		return err
	}
	return walkRecord(body, f.parser, func(b *record.Batch, inflated int) {
		f.found.Walked += max(b.Spans(), inflated/spanBytes)
		b.Scrub()
		b.Extract(func(id span.TraceID) bool { _, ok := f.taken[id]; return ok },
			func(id span.TraceID, otlp []byte) { f.take(id, otlp, arrivalOf(body)) })
	})
}

func (f *finder) take(id span.TraceID, otlp []byte, arrived int64) {
	p := exact.Piece{Trace: id, OTLP: otlp, Arrived: arrived}
	if f.taken[id] += len(otlp); otlp == nil || f.taken[id] > f.TraceBytes || f.total+len(otlp) > f.Bytes {
		p.OTLP, p.Marks = nil, exact.Cut
		delete(f.taken, id)
	}
	f.total += len(p.OTLP)
	f.found.Pieces = append(f.found.Pieces, p)
}
