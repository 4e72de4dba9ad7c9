package ring

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/record"
)

const (
	dir                     = "ring"
	dataSuffix, indexSuffix = ".requests", ".index"

	// A record's body starts with its encoding and its time of arrival.
	bodyHead = 9
	// encodingS2 is a request that came uncompressed, and that the ring compressed.
	encodingS2 = 0x80

	// An index entry is the low half of a key, and the offset of a record. The
	// key's top byte picks the entry's bucket.
	buckets, entryBytes = 256, 8
	headerBytes         = codec.Overhead + 3*8 + 4*buckets
	indexOverhead       = headerBytes + 4*buckets
)

var (
	recordFormat = codec.Format{Name: "request in the recall ring", Magic: "TFRQ", Version: 1}
	indexFormat  = codec.Format{Name: "index of the recall ring", Magic: "TFRI", Version: 1}
	le           = binary.LittleEndian
)

func keyOf(id span.TraceID) uint64 { return xxh3.Hash(id[:]) }

// appendKeys appends the key of each of b's traces, most of them once.
func appendKeys(keys []uint64, b *record.Batch) []uint64 {
	for id := range b.Traces() {
		keys = append(keys, keyOf(id))
	}
	return keys
}

func arrivalOf(body []byte) int64 { return int64(le.Uint64(body[1:])) }

func appendRecord(dst []byte, encoding byte, arrival int64, request []byte) []byte {
	head := [bodyHead]byte{encoding}
	le.PutUint64(head[1:], uint64(arrival))
	return recordFormat.Wrap(le.AppendUint32(dst, uint32(codec.Overhead+bodyHead+len(request))), head[:], request)
}

// readRecord returns the body of the record at offset in size bytes of data, and where the next starts.
func readRecord(data io.ReaderAt, offset, size int64) (body []byte, next int64, err error) {
	return readWrapped(recordFormat, data, offset, size)
}

// readWrapped is readRecord for anything that is wrapped, and follows its length.
func readWrapped(format codec.Format, data io.ReaderAt, offset, size int64) (body []byte, next int64, err error) {
	var head [4]byte
	if _, err := data.ReadAt(head[:], offset); err != nil {
		return nil, 0, err
	}
	n := int64(le.Uint32(head[:]))
	if next = offset + 4 + n; next > size || n < codec.Overhead+bodyHead {
		return nil, 0, fmt.Errorf("%w: the record at %d has a bad length", codec.ErrCorrupt, offset)
	}
	wrapped := make([]byte, n)
	if _, err := data.ReadAt(wrapped, offset+4); err != nil {
		return nil, 0, err
	}
	body, err = format.Unwrap(wrapped)
	return body, next, err
}

// walkRecord lends fn a record's spans, and tells it the request's size once inflated.
func walkRecord(body []byte, p *record.Parser, fn func(b *record.Batch, size int)) error {
	walk := func(request []byte) error {
		b, err := p.Traces(request)
		if err == nil {
			defer b.Release()
			fn(b, len(request))
		}
		return err
	}
	if body[0] != encodingS2 {
		return intake.Request{Encoding: intake.Encoding(body[0]), Body: body[bodyHead:]}.Protobuf(walk)
	}
	request, err := codec.ReadS2(nil, body[bodyHead:], 4*intake.MaxRequestBytes)
	if err != nil {
		return err
	}
	return walk(request)
}

// file is a run of records, with their two indexes: of traces, and of terms. It does not change once both are on disk.
type file struct {
	number      uint64
	first, last int64 // times of arrival
	size        int64 // of the whole records
	counts      [buckets]uint32
	entries     int64
	terms       termIndex

	data    vfs.File // nil once it is sealed
	out     *vfs.Appender
	buckets *[buckets][]byte // the index of traces, until that is on disk
}

func (f *file) name(suffix string) string { return fmt.Sprintf("%s/%016x%s", dir, f.number, suffix) }

func (f *file) bytes() int64 { return f.size + f.indexBytes() + f.terms.bytes() }

func (f *file) indexBytes() int64 { return f.entries*entryBytes + indexOverhead }

func (f *file) unreadable() exact.Gap {
	return exact.Gap{From: f.first, To: f.last, Why: "cannot read part of its ring"}
}

// listFiles returns the numbers of the files, in order, even those of which only the index is left.
func listFiles(disk vfs.FS) (numbers []uint64) {
	infos, _ := disk.List(dir) // without a directory the ring is empty
	for _, info := range infos {
		digits, _, _ := strings.Cut(info.Name, ".")
		if n, err := strconv.ParseUint(digits, 16, 64); err == nil {
			numbers = append(numbers, n)
		}
	}
	return slices.Compact(numbers)
}

func createFile(disk vfs.FS, number uint64, now int64) (f *file, err error) {
	f = &file{number: number, first: now, last: now, buckets: new([buckets][]byte)}
	if err = disk.MkdirAll(dir); err == nil {
		f.data, err = disk.Create(f.name(dataSuffix))
	}
	if err == nil {
		f.out = vfs.NewAppender(f.data, nil)
	}
	return f, err
}

// index adds the record at an offset to both indexes.
func (f *file) index(keys []uint64, terms []record.Term, s summary, offset int64) {
	s.offset = offset
	f.terms.add(s, terms)
	for _, key := range keys {
		f.buckets[key>>56] = le.AppendUint64(f.buckets[key>>56], key<<32|uint64(offset))
	}
	f.entries += int64(len(keys))
}

var indexBuffers reuse.Pool[[]byte]

// reserve makes room in the indexes for a little more than a full file had, since growing would copy them several times.
func (f *file) reserve(like fullFile) {
	f.terms.terms = like.memory[:0]
	if cap(like.memory) < like.terms {
		f.terms.terms = make([]record.Term, 0, like.terms+like.terms/8)
	}
	each := int(like.entries+like.entries/8) / buckets * entryBytes
	all := make([]byte, buckets*each)
	for i := range f.buckets {
		f.buckets[i] = all[i*each:][:0:each]
	}
}

// fullFile is what the next file can learn from one that was filled.
type fullFile struct {
	entries int64
	terms   int
	memory  []record.Term // that of its terms, if no search has them
}

// seal ends the file and writes its indexes. If that fails, the one of traces stays in memory.
func (f *file) seal(disk vfs.FS) {
	if f.data != nil {
		_ = f.data.Truncate(f.size) // only to free the padding
		f.data.Close()
		f.out.Release()
		f.data, f.out = nil, nil
	}
	buf := indexBuffers.Get()
	defer indexBuffers.Put(buf)
	f.writeTerms(disk, buf) // first, so that a crash in between has both made again
	header := le.AppendUint64(le.AppendUint64(le.AppendUint64(nil, uint64(f.first)), uint64(f.last)), uint64(f.size))
	for i, b := range f.buckets {
		f.counts[i] = uint32(len(b) / entryBytes)
		header = le.AppendUint32(header, f.counts[i])
	}
	out := indexFormat.Wrap(slices.Grow((*buf)[:0], int(f.indexBytes())), header)
	for _, b := range f.buckets {
		out = le.AppendUint32(append(out, b...), codec.Checksum(b))
	}
	index, err := disk.Create(f.name(indexSuffix))
	if err != nil {
		return
	}
	if _, err := index.Write(out); errors.Join(err, index.Sync(), index.Close()) == nil {
		f.buckets = nil
	}
}

// readIndex reads the header of a sealed file's index, and checks the sizes of both.
func (f *file) readIndex(disk vfs.FS) error {
	var wrapped [headerBytes]byte
	var header []byte
	err := withFile(disk, f.name(indexSuffix), func(index vfs.File, size int64) (err error) {
		if _, err = index.ReadAt(wrapped[:], 0); err == nil {
			header, err = indexFormat.Unwrap(wrapped[:])
		}
		in := codec.NewReader(header)
		f.first, f.last, f.size = int64(in.Uint64()), int64(in.Uint64()), int64(in.Uint64())
		for i := range f.counts {
			f.counts[i] = in.Uint32()
			f.entries += int64(f.counts[i])
		}
		return errors.Join(err, atLeast(size, f.indexBytes()))
	})
	if err != nil {
		return err
	}
	return withFile(disk, f.name(dataSuffix), func(_ vfs.File, size int64) error { return atLeast(size, f.size) })
}

func atLeast(size, want int64) error {
	if size < want {
		return io.ErrUnexpectedEOF
	}
	return nil
}

// rebuild indexes the records up to the first that is damaged, and cuts off the rest. An I/O error counts as damage only at the last try.
func (f *file) rebuild(ctx context.Context, disk vfs.FS, p *record.Parser, lastTry bool) (err error) {
	*f = file{number: f.number, buckets: new([buckets][]byte)}
	data, err := disk.Append(f.name(dataSuffix))
	if err != nil {
		return err
	}
	defer data.Close()
	size, err := data.Size()
	for err == nil && f.size < size && ctx.Err() == nil {
		var body []byte
		var next int64
		if body, next, err = readRecord(data, f.size, size); err == nil {
			err = walkRecord(body, p, func(b *record.Batch, _ int) {
				b.Scrub()
				f.index(appendKeys(nil, b), b.Contents().Terms, summarize(b.Contents(), arrivalOf(body)), f.size)
			})
		}
		if err == nil {
			f.last = arrivalOf(body)
			if f.size == 0 {
				f.first = f.last
			}
			f.size = next
		}
	}
	if f.size == 0 || ctx.Err() != nil || errors.Is(err, syscall.EIO) && !lastTry {
		return errors.Join(err, ctx.Err(), io.ErrUnexpectedEOF)
	}
	return data.Truncate(f.size)
}

// remove deletes the file, data first.
func (f *file) remove(disk vfs.FS) error {
	for _, suffix := range []string{dataSuffix, indexSuffix, termsSuffix} {
		if err := disk.Remove(f.name(suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if f.data != nil {
		f.data.Close()
	}
	return nil
}

func withFile(disk vfs.FS, name string, fn func(f vfs.File, size int64) error) error {
	f, err := disk.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return err
	}
	return fn(f, size)
}
