package ring

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/base/vfs"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const (
	termsSuffix = ".terms"

	// A file is sealed once it has so many terms or requests. The first bounds its index in memory,
	// and the second leaves each entry enough bits for its term.
	maxFileTerms, maxFileRequests = 4 << 20, 1 << 15

	termBytes, summaryBytes = 4, 25
	// There are up to 2^maxBucketBits buckets, of about bucketTerms entries each.
	maxBucketBits, bucketTerms = 10, 2048
	// termsOverhead is what an index of terms takes at most, besides its entries and summaries and a 256th of those.
	termsOverhead = 64
)

var termsFormat = codec.Format{Name: "index of terms of the recall ring", Magic: "TFRT", Version: 1}

// summary is what the index has of a request, besides its terms.
type summary struct {
	offset      int64 // of its record
	first, last int64 // its spans are counted between these times
	longest     time.Duration
	partial     bool // some of its terms are missing
}

func (s summary) appendTo(dst []byte) []byte {
	milliseconds := min(s.longest/time.Millisecond+1, math.MaxUint32)
	dst = le.AppendUint32(le.AppendUint32(dst, uint32(s.offset)), uint32(milliseconds))
	return append(le.AppendUint64(le.AppendUint64(dst, uint64(s.first)), uint64(s.last)), flag(s.partial))
}

func summaryAt(summaries []byte, request int) summary {
	b := summaries[request*summaryBytes:]
	s := summary{int64(le.Uint32(b)), int64(le.Uint64(b[8:])), int64(le.Uint64(b[16:])), time.Duration(le.Uint32(b[4:])) * time.Millisecond, b[24] != 0}
	if s.longest == math.MaxUint32*time.Millisecond {
		s.longest = math.MaxInt64
	}
	return s
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// termIndex says which of a file's requests have each record.Term. While the file is open it is a plain list in
// memory, which only grows, so a copy of it can be read without a lock. The seal sorts that into buckets on disk.
type termIndex struct {
	requests    int // 0 if the file has no such index
	entries     int
	first, last int64 // of all summaries
	partial     bool  // some request is

	// Until it is written.
	terms     []record.Term
	ends      []uint32 // of each request in terms
	summaries []byte
	shared    bool // a search may be reading terms, so the next file cannot have their memory

	bucketEnds []uint32 // once it is written
}

func (x *termIndex) bytes() int64 {
	n := int64(x.entries*termBytes + x.requests*summaryBytes)
	return n + n/256 + termsOverhead
}

func (x *termIndex) add(s summary, terms []record.Term) {
	if x.requests == 0 {
		x.first, x.last = s.first, s.last
	}
	x.first, x.last, x.partial = min(x.first, s.first), max(x.last, s.last), x.partial || s.partial
	x.terms, x.summaries = append(x.terms, terms...), s.appendTo(x.summaries)
	x.requests, x.entries, x.ends = x.requests+1, len(x.terms), append(x.ends, uint32(len(x.terms)))
}

// summarize returns the summary of a request, without its offset. A span with a bad clock counts at its arrival.
func summarize(c *record.Contents, arrival int64) summary {
	s := summary{first: c.FirstEnd, last: c.LastEnd, longest: c.Longest, partial: c.Partial}
	if s.first < arrival-int64(span.MaxLate) || s.last > arrival+int64(span.MaxEarly) {
		s.first, s.last = min(s.first, arrival), max(s.last, arrival)
	}
	return s
}

// A term's top bucketBits pick its bucket. An entry has the rest of the term above the number of a request, which
// takes the place of the term's low bits if both do not fit.
func (x *termIndex) bucketBits() int     { return bits.Len(uint(len(x.bucketEnds))) - 1 }
func (x *termIndex) requestMask() uint32 { return 1<<bits.Len(uint(x.requests-1)) - 1 }

func (x *termIndex) headerBytes() int { return 4 + codec.Overhead + 29 + 4*len(x.bucketEnds) }

// bucketAt returns where a bucket starts in the file, and its size without its checksum.
func (x *termIndex) bucketAt(i int) (offset, size int) {
	var start uint32
	if i > 0 {
		start = x.bucketEnds[i-1]
	}
	return x.headerBytes() + x.requests*summaryBytes + 4 + (int(start)+i)*termBytes, int(x.bucketEnds[i]-start) * termBytes
}

// encode returns the index as it is on disk, for a file with so many bytes of records, and what stays of it in memory. It uses the memory of buf.
func (x termIndex) encode(buf []byte, records int64) ([]byte, termIndex) {
	shift := min(bits.Len(uint(len(x.terms)/bucketTerms)), maxBucketBits)
	var next [1 << maxBucketBits]uint32 // at first each bucket's size, then where its next entry goes
	for _, t := range x.terms {
		next[uint64(t)<<(shift&63)>>32%uint64(len(next))]++
	}
	header := le.AppendUint64(le.AppendUint64(le.AppendUint64(nil, uint64(records)), uint64(x.first)), uint64(x.last))
	header = append(le.AppendUint32(header, uint32(x.requests)), flag(x.partial))
	var end uint32
	for _, n := range next[:1<<shift] {
		end += n
		x.bucketEnds, header = append(x.bucketEnds, end), le.AppendUint32(header, end)
	}
	out := le.AppendUint32(slices.Grow(buf[:0], int(x.bytes())), uint32(x.headerBytes()-4))
	out = le.AppendUint32(append(termsFormat.Wrap(out, header), x.summaries...), codec.Checksum(x.summaries))
	for i := range x.bucketEnds {
		offset, size := x.bucketAt(i)
		next[i], out = uint32(offset), out[:offset+size+4]
	}
	var start uint32
	for request, end := range x.ends {
		scatter(out, &next, x.terms[start:end], shift, x.requestMask(), uint32(request))
		start = end
	}
	for i := range x.bucketEnds {
		offset, size := x.bucketAt(i)
		le.PutUint32(out[offset+size:], codec.Checksum(out[offset:offset+size]))
	}
	x.terms, x.ends, x.summaries = nil, nil, nil
	return out, x
}

// scatter writes the entries of one request into their buckets.
//
//go:noinline
func scatter(out []byte, next *[1 << maxBucketBits]uint32, terms []record.Term, shift int, requestMask, request uint32) {
	for _, t := range terms {
		wide := uint64(t) << (shift & 63)
		at := &next[wide>>32%uint64(len(next))]
		le.PutUint32(out[*at:], uint32(wide)&^requestMask|request)
		*at += termBytes
	}
}

// writeTerms moves the index of terms to the disk. It is not synced, and is given up if that fails: the file is then scanned instead.
func (f *file) writeTerms(disk vfs.FS, buf *[]byte) {
	open := f.terms
	if f.terms = (termIndex{}); open.requests == 0 {
		return
	}
	out, written := open.encode(*buf, f.size)
	*buf = out
	index, err := disk.Create(f.name(termsSuffix))
	if err != nil {
		return
	}
	if errors.Join(vfs.WriteDirect(index, out), index.Close()) == nil {
		f.terms = written
	} else {
		_ = disk.Remove(f.name(termsSuffix)) // it goes with the file at the latest
	}
}

// readTerms reads the header of a sealed file's index of terms, if it has a good one.
func (f *file) readTerms(disk vfs.FS) {
	_ = withFile(disk, f.name(termsSuffix), func(index vfs.File, size int64) error {
		header, _, err := readWrapped(termsFormat, index, 0, min(size, 8<<maxBucketBits))
		in := codec.NewReader(header)
		records := int64(in.Uint64())
		x := termIndex{first: int64(in.Uint64()), last: int64(in.Uint64()), requests: int(in.Uint32()), partial: in.Byte() != 0}
		for in.Len() > 0 && in.Err() == nil {
			x.entries = int(in.Uint32())
			x.bucketEnds = append(x.bucketEnds, uint32(x.entries))
		}
		if err == nil && in.Err() == nil && records == f.size && bits.OnesCount(uint(len(x.bucketEnds))) == 1 &&
			slices.IsSorted(x.bucketEnds) && int64(x.entries*termBytes+x.requests*summaryBytes) < size {
			f.terms = x
		}
		return nil
	})
}

// readChecked reads some bytes that their checksum follows, into buf if they fit.
func readChecked(buf []byte, index vfs.File, offset, size int) ([]byte, error) {
	buf = reuse.Resize(buf, size+4)
	if _, err := index.ReadAt(buf, int64(offset)); err != nil {
		return nil, err
	}
	if le.Uint32(buf[size:]) != codec.Checksum(buf[:size]) {
		return nil, fmt.Errorf("%w: an index of the ring, at %d", codec.ErrCorrupt, offset)
	}
	return buf[:size], nil
}
