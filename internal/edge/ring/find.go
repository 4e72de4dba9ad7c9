package ring

import (
	"context"
	"errors"
	"slices"
	"time"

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
	// A trace is Truncated once it has TraceBytes, and every further one once all have Bytes.
	TraceBytes, Bytes int
	// Each of these that is set narrows the search: to the files with requests that arrived from From to To, and to the Newest so many bytes.
	From, To, Newest int64
	Pace             Pace // may be nil
}

// Found is what a search found.
type Found struct {
	Pieces []exact.Piece
	Walked int // how many spans it had to read; large ones count for each spanBytes
	Since  int64
	Gaps   []exact.Gap `json:"Lapses"` // those of Reach, and what could not be searched
}

// Find returns the spans of some traces in all that was added before the call. If
// ctx ends it returns what it has, with a gap.
func (r *Ring) Find(ctx context.Context, s Search) Found {
	files, loaded := r.view(ctx, false)
	if !loaded {
		since, _ := r.Reach()
		return Found{Since: since, Gaps: []exact.Gap{{From: 1, To: time.Now().UnixNano(), Why: "is still reading its ring after a restart"}}}
	}
	f := &finder{Ring: r, Search: s, taken: map[span.TraceID]int{}}
	for _, id := range s.Traces {
		key := keyOf(id)
		f.taken[id] = 0
		f.keys[key>>56] = append(f.keys[key>>56], uint32(key))
	}
	for _, file := range slices.Backward(f.within(files)) {
		if f.file(ctx, file); ctx.Err() != nil {
			f.found.Gaps = append(f.found.Gaps, exact.Gap{From: 1, To: file.last, Why: "had no time to search its whole ring"})
			break
		}
	}
	f.found.Since, f.found.Gaps = r.withReach(f.found.Gaps)
	return f.found
}

// current returns the files with all that was added before the call, oldest first, unless ctx ends while the ring is being loaded.
func (r *Ring) current(ctx context.Context) (files []*file, loaded bool) { return r.view(ctx, true) }

// view is current, but the open file has its list of terms only if that is asked for.
func (r *Ring) view(ctx context.Context, terms bool) (files []*file, loaded bool) {
	select {
	case <-r.loaded:
	case <-ctx.Done():
		return nil, false
	}
	r.flush()
	r.disk.Lock()
	defer r.disk.Unlock()
	files = slices.Clone(r.files)
	for i, f := range files {
		if f.buckets != nil { // writes only append to what the copy shares
			files[i] = new(*f)
			files[i].buckets = new(*f.buckets)
			if f.terms.shared = f.terms.shared || terms; !terms {
				files[i].terms.terms = nil
			}
		}
	}
	return files, true
}

// withReach returns Reach, with more gaps. A file that has just left the ring is not missing.
func (r *Ring) withReach(more []exact.Gap) (since int64, gaps []exact.Gap) {
	since, gaps = r.Reach()
	return since, append(slices.DeleteFunc(more, func(l exact.Gap) bool { return l.To <= since }), gaps...)
}

type finder struct {
	*Ring
	Search
	keys  [buckets][]uint32
	taken map[span.TraceID]int // bytes, of each trace that is wanted and not yet cut
	total int
	found Found
}

// within returns the files that are to be searched, and notes a gap for the others.
func (f *finder) within(files []*file) []*file {
	const why = "searched only part of its ring"
	if i := slices.IndexFunc(files, func(x *file) bool { return x.first > f.To }); f.To != 0 && i >= 0 {
		f.found.Gaps = append(f.found.Gaps, exact.Gap{From: files[i].first, To: files[len(files)-1].last, Why: why})
		files = files[:i]
	}
	var size int64
	for i, x := range slices.Backward(files) {
		if size += x.bytes(); x.last < f.From || f.Newest != 0 && size > f.Newest {
			f.found.Gaps = append(f.found.Gaps, exact.Gap{From: 1, To: x.last, Why: why})
			return files[i+1:]
		}
	}
	return files
}

func (f *finder) file(ctx context.Context, file *file) {
	var offsets []int64 // of the records that may hold a wanted trace
	damage := file.eachBucket(f.fs, func(i int) bool { return len(f.keys[i]) > 0 }, func(i int, bucket []byte) {
		for _, key := range f.keys[i] {
			for b := bucket; len(b) >= entryBytes; b = b[entryBytes:] {
				if entry := le.Uint64(b); uint32(entry>>32) == key {
					offsets = append(offsets, int64(uint32(entry)))
				}
			}
		}
	})
	slices.Sort(offsets)
	if _, err := f.eachRecord(ctx, file, slices.Compact(offsets), f.Pace, f.record); errors.Join(damage, err) != nil {
		f.found.Gaps = append(f.found.Gaps, file.unreadable())
	}
}

// eachBucket lends fn each bucket of the index of traces that is wanted, and that is whole.
func (f *file) eachBucket(disk vfs.FS, wanted func(int) bool, fn func(int, []byte)) error {
	if f.buckets != nil {
		for i, bucket := range f.buckets {
			if wanted(i) {
				fn(i, bucket)
			}
		}
		return nil
	}
	return withFile(disk, f.name(indexSuffix), func(index vfs.File, _ int64) (failed error) {
		var buf []byte
		at := headerBytes
		for i, count := range f.counts {
			n := int(count) * entryBytes
			if n > 0 && wanted(i) {
				var err error
				if buf, err = readChecked(buf, index, at, n); err != nil {
					failed = err
				} else {
					fn(i, buf)
				}
			}
			at += n + 4
		}
		return failed
	})
}

func (f *finder) record(_ int64, body []byte) error {
	if len(f.taken) == 0 {
		return errEnough
	}
	wanted := func(id span.TraceID) bool { _, ok := f.taken[id]; return ok }
	return walkRecord(body, f.parser.Only(wanted), func(b *record.Batch, inflated int) {
		f.found.Walked += max(b.Spans()+b.Skipped(), inflated/spanBytes)
		b.Scrub()
		b.Extract(wanted, func(id span.TraceID, otlp []byte) { f.take(id, otlp, arrivalOf(body)) })
	})
}

func (f *finder) take(id span.TraceID, otlp []byte, arrived int64) {
	p := exact.Piece{Trace: id, OTLP: otlp, Arrived: arrived}
	if f.taken[id] += len(otlp); otlp == nil || f.taken[id] > f.TraceBytes || f.total+len(otlp) > f.Bytes {
		p.OTLP, p.Marks = nil, exact.Truncated
		delete(f.taken, id)
	}
	f.total += len(p.OTLP)
	f.found.Pieces = append(f.found.Pieces, p)
}
