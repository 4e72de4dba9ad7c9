package ring

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"syscall"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/vfs"
	"tracefold/internal/span/exact"
)

var errNoRoom = errors.New("its disk was nearly full")

// flush writes the queue, and deletes the files that there is no room for.
func (r *Ring) flush() {
	r.disk.Lock()
	defer r.disk.Unlock()
	if r.cfg.Bytes < 0 {
		return
	}
	r.mu.Lock()
	q := r.queue
	r.queue = r.spare
	r.mu.Unlock()

	r.makeRoom(vfs.Block) // the open file is padded to a whole block
	for rest, at := q.requests, (queued{}); len(rest) > 0; {
		n := r.write(&q, at, rest)
		at, rest = rest[n-1], rest[n:]
	}
	r.spare = queue{records: q.records[:0], keys: q.keys[:0], terms: q.terms[:0], requests: q.requests[:0]}
	if cap(q.records) > 8*flushBytes {
		r.spare = queue{}
	}
	since, _ := r.Reach()
	r.size.Store(r.bytes())
	ringBytes.Set(float64(r.size.Load()))
	ringReach.Set(time.Since(time.Unix(0, since)).Seconds())
}

// write puts the first of requests, which starts at start, and as many more as
// suit one write into the open file. It returns how many it dealt with.
func (r *Ring) write(q *queue, start queued, requests []queued) (n int) {
	fileBytes := min(r.limit/leastFiles, maxFileBytes, cmp.Or(r.cfg.FileBytes, maxFileBytes))
	if requests[0].afterGap {
		r.breakOff()
	}
	for n = 1; n < len(requests) && !requests[n].afterGap && int64(requests[n-1].record-start.record) < min(fileBytes, 2*flushBytes); {
		n++
	}
	end := requests[n-1]
	out, first, last := q.records[start.record:end.record], requests[0].arrival, end.arrival
	terms := termIndex{requests: n, entries: end.terms - start.terms}
	f, err := r.writable(int64(len(out)+vfs.Block+entryBytes*(end.keys-start.keys)+indexOverhead)+terms.bytes(), first)
	if err == nil {
		copy(f.out.Extend(len(out)), out)
		err = f.out.Flush(nil)
	}
	if err != nil {
		r.breakOff()
		r.mu.Lock()
		defer r.mu.Unlock()
		r.skip(n, first, last, err.Error())
		return n
	}
	at := start
	for _, next := range requests[:n] {
		f.index(q.keys[at.keys:next.keys], q.terms[at.terms:next.terms], next.summary, f.size+int64(at.record-start.record))
		at = next
	}
	f.size += int64(len(out))
	f.last = max(f.last, last)
	if f.bytes() >= fileBytes || f.terms.entries >= maxFileTerms || f.terms.requests >= maxFileRequests {
		if r.full = (fullFile{entries: f.entries, terms: f.terms.entries}); !f.terms.shared {
			r.full.memory = f.terms.terms
		}
		f.seal(r.fs)
	}
	return n
}

// breakOff seals the open file and leaves out a number, which tells a later run
// that requests may be missing here.
func (r *Ring) breakOff() {
	if f := r.open(); f != nil {
		f.seal(r.fs)
	}
	r.next++
}

// writable returns the open file, once there is room for need more bytes.
func (r *Ring) writable(need, now int64) (*file, error) {
	if need > r.limit/2 {
		return nil, fmt.Errorf("they were too large for its ring of %d bytes", r.limit)
	}
	if !r.makeRoom(need) {
		return nil, errNoRoom
	}
	if f := r.open(); f != nil {
		return f, nil
	}
	f, err := createFile(r.fs, r.next, now)
	r.next++
	if err == nil {
		f.reserve(r.full)
		r.files, r.full.memory = append(r.files, f), nil
	}
	return f, err
}

func (r *Ring) open() *file {
	if n := len(r.files); n > 0 && r.files[n-1].data != nil {
		return r.files[n-1]
	}
	return nil
}

func (r *Ring) bytes() (n int64) {
	for _, f := range r.files {
		n += f.bytes()
	}
	return n
}

// makeRoom deletes the oldest files until need more bytes fit, and reports whether they do.
func (r *Ring) makeRoom(need int64) bool {
	used := r.bytes()
	free, total, err := r.fs.Space()
	if r.limit = r.cfg.Bytes; r.cfg.Spare != nil && err == nil {
		// used is a little more than the disk holds, as it has an upper bound for each index, written or not. A file's size covers that.
		r.limit = max(r.limit, min(r.limit+r.cfg.Spare(), used-used/leastFiles+free-total/4))
	}
	if r.cfg.Promised != nil {
		free -= r.cfg.Promised()
	}
	excess := used + need - r.limit
	if err == nil {
		excess = max(excess, r.cfg.KeepFree+need-free)
	}
	for excess > 0 && len(r.files) > 0 || len(r.files) > maxFiles {
		f := r.files[0]
		size := f.bytes()
		if err := f.remove(r.fs); err != nil {
			return false
		}
		excess, r.files = excess-size, slices.Delete(r.files, 0, 1)
		r.mu.Lock()
		r.since = max(r.since, f.last)
		r.mu.Unlock()
	}
	return excess <= 0
}

// load takes over the files of earlier runs, and indexes again those that were open.
// A new run leaves out a number too.
func (r *Ring) load(ctx context.Context) {
	r.disk.Lock()
	defer r.disk.Unlock()
	var gaps []exact.Gap
	follows := uint64(math.MaxUint64) // the number that would leave no gap
	gap := func(to int64) {
		if n := len(r.files); n > 0 {
			gaps = append(gaps, exact.Gap{From: r.files[n-1].last, To: to})
		}
	}
	for _, number := range listFiles(r.fs) {
		f := &file{number: number}
		r.next = number + 2
		sealed, err := r.reopen(ctx, f)
		switch {
		case ctx.Err() != nil:
			r.cfg.Bytes = -1
			return
		case errors.Is(err, codec.ErrVersion):
			slog.Warn("A file of the recall ring is left for a later build", "file", f.name(dataSuffix), "error", err)
			continue
		case err != nil:
			slog.Warn("A file of the recall ring cannot be read, and is dropped", "file", f.name(dataSuffix), "error", err)
			_ = f.remove(r.fs) // the next run tries again
			continue
		case !sealed:
			f.seal(r.fs)
		default:
			f.readTerms(r.fs)
		}
		if number != follows {
			gap(f.first)
		}
		r.files = append(r.files, f)
		follows = number + 1
		if !sealed {
			follows = math.MaxUint64
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	gap(r.since)
	if len(r.files) > 0 {
		r.since = min(r.since, r.files[0].first-1)
	}
	for _, l := range gaps {
		r.note(l.From, l.To, "restarted, and may have lost some requests")
	}
}

// reopen reads or rebuilds the index of a file from an earlier run. A file that fails is dropped, so an I/O error must last.
func (r *Ring) reopen(ctx context.Context, f *file) (sealed bool, err error) {
	for tries := 5; ; tries-- {
		*f = file{number: f.number}
		if err = f.readIndex(r.fs); err == nil || errors.Is(err, codec.ErrVersion) {
			return err == nil, err
		}
		if err = f.rebuild(ctx, r.fs, r.parser, tries == 1); tries == 1 || !errors.Is(err, syscall.EIO) {
			return false, err
		}
	}
}
