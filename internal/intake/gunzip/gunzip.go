// Package gunzip decompresses gzip (RFC 1952 and 1951) from one buffer into another.
//
// Decompression is the largest single cost of an edge. The libraries stream: they
// read a byte at a time and copy through a window. With both sides in memory this
// takes under half their time (journal/intake-speed.md). It is fuzzed against
// compress/gzip, and each member's CRC-32 checks every result.
package gunzip

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"sync"
)

var (
	errHeader   = errors.New("bad header")
	errChecksum = errors.New("bad checksum")
	errData     = errors.New("bad compressed data")
)

// Is reports whether b starts as gzip does.
func Is(b []byte) bool { return len(b) >= 2 && b[0] == 0x1f && b[1] == 0x8b }

// SizeHint is the size that src claims for its last member, within what is possible.
func SizeHint(src []byte) uint64 {
	const bestRatio = 1032
	if len(src) < 4 {
		return 0
	}
	return min(uint64(binary.LittleEndian.Uint32(src[len(src)-4:])), bestRatio*uint64(len(src)))
}

var inflaters = sync.Pool{New: func() any { return new(inflater) }}

// Into decompresses all members of src into dst and returns their size. The
// error is io.ErrShortBuffer if they do not fit. It may write anywhere in dst.
func Into(dst, src []byte) (n int, err error) {
	f := inflaters.Get().(*inflater)
	defer func() {
		f.stream = stream{}
		inflaters.Put(f)
	}()
	for {
		if src, err = skipHeader(src); err != nil {
			return 0, err
		}
		f.stream = stream{src: src, dst: dst[n:]}
		if err := f.inflate(); err != nil {
			return 0, err
		}
		if src = src[f.in:]; len(src) < 8 {
			return 0, io.ErrUnexpectedEOF
		}
		if crc32.ChecksumIEEE(f.dst[:f.out]) != binary.LittleEndian.Uint32(src) || uint32(f.out) != binary.LittleEndian.Uint32(src[4:]) {
			return 0, errChecksum
		}
		if n, src = n+f.out, src[8:]; len(src) == 0 {
			return n, nil
		}
	}
}

func skipHeader(member []byte) ([]byte, error) {
	const deflate, hasCRC, hasExtra, hasName, hasComment = 8, 2, 4, 8, 16
	if len(member) < 10 || !Is(member) || member[2] != deflate {
		return nil, errHeader
	}
	flags, rest := member[3], member[10:]
	if flags&hasExtra != 0 {
		if len(rest) < 2 || len(rest)-2 < int(binary.LittleEndian.Uint16(rest)) {
			return nil, errHeader
		}
		rest = rest[2+int(binary.LittleEndian.Uint16(rest)):]
	}
	for _, text := range []byte{hasName, hasComment} {
		if flags&text != 0 {
			_, rest, _ = bytes.Cut(rest, []byte{0})
		}
	}
	if flags&hasCRC != 0 {
		if len(rest) < 2 || uint16(crc32.ChecksumIEEE(member[:len(member)-len(rest)])) != binary.LittleEndian.Uint16(rest) {
			return nil, errHeader
		}
		rest = rest[2:]
	}
	return rest, nil
}
