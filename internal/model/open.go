package model

import (
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/flat"
	"tracefold/internal/model/legacy"
)

// Model is an opened file. It reads and decodes a table when it is first needed. It is safe for concurrent use.
type Model struct {
	file
	bare      int64 // the size without any query index
	id        uint64
	version   byte
	format    legacy.Format
	old       bool // of version 2, whose rows have no dimensions and whose buckets are not split
	since4    bool // of version 4 or later, which has stretches, and whose groups may have shared values
	summary   Summary
	stretches stretches
	flags     map[string][]string // what each flagged service gave up
	counted   map[string]bool     // the services of which some spans were only counted
	held      atomic.Int64
	spares    spares
	filters   spares // see linkPage
	hidden    hidden
	usage     entropy.Usage // nil unless Usage made this Model

	outlineBlob, linkBlob, flatBlob blob
	chunks                          []chunk
	shelves                         [Ranges]serviceRangeRef
	rows, groups                    int

	// arranging is set once a query index is being made for storing. That decodes every table, which Service.Suspects then need not.
	arranging  atomic.Pointer[func() ([]arrangement, error)]
	queryIndex lazy[*queryIndex]
	flat       lazy[*flat.Table]
}

// file is what blobs are read from.
type file struct {
	size int64
	read func(offset, n int64) ([]byte, error)
}

func inMemory(b []byte) file {
	return file{int64(len(b)), func(offset, n int64) ([]byte, error) { return b[offset : offset+n : offset+n], nil }}
}

// blob is a checksummed stretch of the file.
type blob struct {
	offset, size int64
	checksum     uint32
}

// cursor reads the references that put wrote, to blobs that lie one after another up to end.
type cursor struct {
	*codec.Reader
	at, end int64
}

func (c *cursor) skip() (size int64) {
	n := c.Uvarint()
	if n > uint64(c.end-c.at) {
		c.Fail("the model is cut short")
		return 0
	}
	c.at += int64(n)
	return int64(n)
}

func (c *cursor) blob() blob {
	b := blob{offset: c.at}
	if b.size = c.skip(); b.size > 0 {
		b.checksum = c.Uint32()
	}
	return b
}

// number reads a count of things, of which a byte of the file cannot hold more than a few thousand.
func (c *cursor) number() int {
	n := c.Uvarint()
	if n > uint64(min(c.end*16, math.MaxInt32/Ranges))+1<<16 {
		c.Fail("a count that is too large")
		return 0
	}
	return int(n)
}

// lazy is a value that is made on first use. A failure is not kept, since reading may work the next time.
type lazy[T any] struct {
	turn  turn
	made  atomic.Bool
	value T
}

func (l *lazy[T]) get(build func() (T, error)) (T, error) {
	if l.made.Load() {
		return l.value, nil
	}
	l.turn.take()
	defer l.turn.give()
	if !l.made.Load() {
		v, err := build()
		if err != nil {
			return v, err
		}
		l.value = v
		l.made.Store(true)
	}
	return l.value, nil
}

func corrupt(what string) error { return fmt.Errorf("%w: %s in a model", codec.ErrCorrupt, what) }

// Open checks a whole file, which has no query index, and reads its summary. It keeps file.
func Open(file []byte) (*Model, error) {
	m, err := OpenAt(int64(len(file)), inMemory(file).read)
	if err != nil {
		return nil, err
	}
	if m.bare < m.size {
		return nil, corrupt("bytes past the end")
	}
	return m, m.verify()
}

// Bare returns a file without the query index that may follow it.
func Bare(file []byte) ([]byte, error) {
	m, err := OpenAt(int64(len(file)), inMemory(file).read)
	if err != nil {
		return nil, err
	}
	return file[:m.bare], nil
}

// OpenAt reads the index of a file of that size, which may end with a query index.
// Other parts are read, and checked, as they are needed.
func OpenAt(size int64, read func(offset, n int64) ([]byte, error)) (*Model, error) {
	m := &Model{file: file{size, read}, flags: map[string][]string{}}
	index, at, version, err := m.index(fileFormat, 0)
	if err == nil {
		m.id, m.version, m.format = xxh3.Hash(index), version, legacy.Of(version)
		m.old, m.since4 = m.format.NoDimensions, !m.format.NoStretches
		m.held.Add(int64(8<<10 + 16*len(index)))
		err = m.readIndex(&cursor{codec.NewReader(index), at, size})
	}
	if err != nil {
		return nil, fmt.Errorf("open a model: %w", err)
	}
	return m, nil
}

const headerBytes = codec.Overhead + 8

// header returns what goes before an index.
func header(format codec.Format, index []byte) []byte {
	return format.Wrap(nil, binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(index))), codec.Checksum(index)))
}

// index returns the index whose header is at an offset, where it ends, and its version.
func (f file) index(format codec.Format, offset int64) (index []byte, end int64, version byte, _ error) {
	wrapped, err := f.read(offset, min(f.size-offset, headerBytes))
	var header []byte
	if err == nil {
		header, err = format.Unwrap(wrapped)
	}
	if err != nil {
		return nil, 0, 0, err
	}
	if offset += headerBytes; len(header) != 8 || offset+int64(binary.LittleEndian.Uint32(header)) > f.size {
		return nil, 0, 0, corrupt("an index that is cut short")
	}
	index, err = f.load(blob{offset, int64(binary.LittleEndian.Uint32(header)), binary.LittleEndian.Uint32(header[4:])})
	return index, offset + int64(len(index)), codec.VersionOf(wrapped), err
}

func (m *Model) readIndex(c *cursor) error {
	bytes := map[string]int{"index": int(c.at)}
	m.summary = Summary{Window: time.Duration(c.Uvarint()), Bytes: bytes}
	summary := entropy.NewReader(c.Bytes())
	m.readSummary(summary)
	if summary.Err() != nil || m.summary.Window <= 0 {
		c.Fail("a bad summary")
	}
	bytes["attributes"], bytes["profiles"] = int(c.Uvarint()), int(c.Uvarint())
	if m.stretches = (stretches{}); m.since4 {
		m.stretches.merge(c.Reader)
	}
	m.outlineBlob, m.linkBlob, m.flatBlob = c.blob(), c.blob(), c.blob()
	bytes["paths"], bytes["links"], bytes["flat"] = int(m.outlineBlob.size), int(m.linkBlob.size), int(m.flatBlob.size)
	for r := 0; r < Ranges && !m.old; r++ {
		m.shelves[r].directory = c.blob()
	}
	for range c.Count() {
		ch := chunk{first: m.groups, groups: c.number(), blob: c.blob()}
		m.chunks = append(m.chunks, ch)
		m.groups += ch.groups
		bytes["trees"] += int(ch.size)
	}
	bytes["names"] = -bytes["attributes"] - bytes["profiles"] // a directory has some of the attributes
	for r := range m.shelves {
		sh := &m.shelves[r]
		if sh.firstRow = m.rows; m.old {
			sh.directory = c.blob()
		}
		if sh.offset = c.at; sh.directory.size > 0 {
			sh.rows, sh.size = c.number(), c.skip()
		}
		m.rows += sh.rows
		bytes["names"] += int(sh.directory.size + sh.size)
	}
	m.bare = c.at
	if c.Len() > 0 {
		c.Fail("bytes past the end of an index")
	}
	return c.Err()
}

func (f file) load(b blob) ([]byte, error) {
	if b.size == 0 {
		return nil, nil
	}
	data, err := f.read(b.offset, b.size)
	if err != nil {
		return nil, fmt.Errorf("read a model: %w", err)
	}
	if int64(len(data)) != b.size || codec.Checksum(data) != b.checksum {
		return nil, corrupt("a checksum that does not match")
	}
	return data, nil
}

// block returns a reader of a blob.
func (m *Model) block(b blob) (*entropy.Reader, error) {
	data, err := m.load(b)
	r := entropy.NewReader(data)
	r.Measure(m.usage)
	return r, err
}

func (m *Model) verify() error {
	blobs := []blob{m.outlineBlob, m.linkBlob, m.flatBlob}
	for _, c := range m.chunks {
		blobs = append(blobs, c.blob)
	}
	for s, err := range m.services("") {
		if err != nil {
			return err
		}
		blobs = append(blobs, s.attrBlob, s.symbolBlob, s.stackBlob)
		if s == s.serviceRange.services[0] {
			blobs = append(blobs, s.serviceRange.wordBlob)
		}
	}
	for _, b := range blobs {
		if _, err := m.load(b); err != nil {
			return err
		}
	}
	return nil
}

// ID is a hash of the file.
func (m *Model) ID() uint64 { return m.id }

// Bytes is about the memory that the model holds in decoded tables. It grows as they are used.
func (m *Model) Bytes() int64 { return m.held.Load() + m.SpareBytes() + m.FilterBytes() }
