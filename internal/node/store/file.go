package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/background"
	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/base/vfs"
)

// A copy on disk is a header, one checksum for each block, and the content.
const (
	dir        = "store"
	blockSize  = 8 << 10
	headerSize = codec.Overhead + 32
)

var fileFormat = codec.Format{Name: "store file", Magic: "TFSF", Version: 1}

func path(id uint64) string { return fmt.Sprintf("%s/%016x", dir, id) }

func blocks(size int64) int64 { return (size + blockSize - 1) / blockSize }

func (o Object) contentOffset() int64 { return headerSize + 4*blocks(o.Size) }
func (o Object) diskSize() int64      { return o.contentOffset() + o.Size }

func (o Object) header() []byte {
	var b []byte
	for _, v := range []uint64{o.ID, o.Sum, uint64(o.Size), uint64(o.LabelSize)} {
		b = binary.LittleEndian.AppendUint64(b, v)
	}
	return fileFormat.Wrap(nil, b)
}

func readHeader(disk vfs.FS, id uint64) (Object, error) {
	f, err := disk.Open(path(id))
	if err != nil {
		return Object{}, err
	}
	defer f.Close()
	b := make([]byte, headerSize)
	if err := readFull(f, b, 0); err != nil {
		return Object{}, err
	}
	body, err := fileFormat.Unwrap(b)
	r := codec.NewReader(body)
	o := Object{ID: r.Uint64(), Sum: r.Uint64(), Size: int64(r.Uint64()), LabelSize: int64(r.Uint64())}
	if err == nil && (o.ID != id || !o.valid()) {
		err = fmt.Errorf("%w: %s has the header of another file", codec.ErrCorrupt, path(id))
	}
	return o, err
}

// appendSums appends the checksums of content, which starts at the given block. They
// depend on the object and the position, so that misplaced blocks are noticed too.
func (o Object) appendSums(dst []byte, block int64, content []byte) []byte {
	for ; len(content) > 0; block++ {
		n := min(len(content), blockSize)
		dst = binary.LittleEndian.AppendUint32(dst, codec.Checksum(content[:n])+uint32(o.ID)+uint32(block))
		content = content[n:]
	}
	return dst
}

// writeCopy takes the content a piece at a time, and makes no file if that is not o's.
func writeCopy(disk vfs.FS, o Object, content io.Reader) (err error) {
	background.Do(func() { err = vfs.Replace(disk, path(o.ID), func(f vfs.File) error { return fill(f, o, content) }) })
	return err
}

func fill(f vfs.File, o Object, content io.Reader) error {
	pooled := fillBuffers.Get()
	defer fillBuffers.Put(pooled)
	*pooled = reuse.Resize(*pooled, int(min(o.Size, vfs.SyncEvery)))
	head, hash, buffer := o.header(), xxh3.New(), *pooled
	for at := int64(0); at < o.Size; at += vfs.SyncEvery {
		piece := buffer[:min(o.Size-at, vfs.SyncEvery)]
		if _, err := io.ReadFull(content, piece); err != nil {
			return fmt.Errorf("receiving the content: %w", err)
		}
		_, _ = hash.Write(piece) // which never fails
		head = o.appendSums(head, at/blockSize, piece)
		_, err := f.WriteAt(piece, o.contentOffset()+at)
		if err == nil && len(piece) == vfs.SyncEvery {
			err = f.Sync()
		}
		if err != nil {
			return err
		}
	}
	if more, _ := content.Read(make([]byte, 1)); more > 0 || hash.Sum64() != o.Sum {
		return fmt.Errorf("%w: the content does not match its checksum", codec.ErrCorrupt)
	}
	_, err := f.WriteAt(head, 0)
	return err
}

// readCopy returns n verified bytes at offset, which must lie within o. A read from
// the first block checks the header too. A copy of another version is not damaged.
func readCopy(disk vfs.FS, o Object, offset, n int64) ([]byte, error) {
	b, err := readBlocks(disk, o, offset, n)
	if errors.Is(err, codec.ErrCorrupt) {
		if _, headerErr := readHeader(disk, o.ID); errors.Is(headerErr, codec.ErrVersion) {
			return nil, fmt.Errorf("%s: %w", path(o.ID), headerErr)
		}
	}
	return b, err
}

func readBlocks(disk vfs.FS, o Object, offset, n int64) ([]byte, error) {
	f, err := disk.Open(path(o.ID))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	first, last := offset/blockSize, blocks(offset+n)
	content := make([]byte, min(last*blockSize, o.Size)-first*blockSize)
	if err := readFull(f, content, o.contentOffset()+first*blockSize); err != nil {
		return nil, err
	}
	var want []byte
	at := headerSize + 4*first
	if first == 0 {
		want, at = o.header(), 0
	}
	want = o.appendSums(want, first, content)
	got := make([]byte, len(want))
	if err := readFull(f, got, at); err != nil {
		return nil, err
	}
	if !bytes.Equal(got, want) {
		return nil, fmt.Errorf("%w: a checksum of %s does not match", codec.ErrCorrupt, path(o.ID))
	}
	return content[offset-first*blockSize:][:n:n], nil
}

func readFull(f vfs.File, b []byte, offset int64) error {
	n, err := f.ReadAt(b, offset)
	if n == len(b) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the file is cut short", codec.ErrCorrupt)
	}
	return err
}

// ruined tells a copy that is gone or damaged from an error that may pass. An I/O
// error counts as passing, since deleting on it could destroy a good last copy.
func ruined(err error) bool {
	return errors.Is(err, codec.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
}

// freeRoom returns what copies may still take. A twentieth of the disk, up to 512 MiB, stays free for etcd.
func freeRoom(disk vfs.FS) (int64, error) {
	free, total, err := disk.Space()
	return max(free-min(total/20, 512<<20), 0), err
}

func checkRoom(disk vfs.FS, size int64) error {
	free, err := freeRoom(disk)
	if err == nil && free < size {
		err = fmt.Errorf("%d bytes are free for stored files: %w", free, syscall.ENOSPC)
	}
	return err
}

var fillBuffers reuse.Pool[[]byte]
