package sums

import (
	"fmt"
	"math"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
)

// How a block is stored, in its first byte. A block without rows has no bytes.
const (
	blockPlain byte = iota
	blockZstd
)

var compressor, decompressor = codec.Zstd(zstd.SpeedFastest, 1<<18, 1<<30)

// quickCompressor leaves out the entropy coding. A block of counts is small and is read many times, and most of that time went into its Huffman table.
var quickCompressor, _ = codec.ZstdWith(zstd.SpeedFastest, 1<<18, 1<<30, "", zstd.WithNoEntropyCompression(true))

func compressorOf(t Table) *zstd.Encoder {
	if t.isCopy() {
		return quickCompressor
	}
	return compressor
}

// Unpack returns the rows of one of the file's blocks, for Scan: one for each key and window or step.
func (x *Index) Unpack(t Table, block []byte) ([]byte, error) {
	return x.UnpackAs(t, block, Grain{ByStep: true})
}

// UnpackAs is Unpack for a reader that needs only so much.
func (x *Index) UnpackAs(t Table, block []byte, grain Grain) ([]byte, error) {
	return new(Unpacker).Unpack(x, t, block, grain)
}

// Unpacker unpacks one block after another into the same memory.
type Unpacker struct{ rows []byte }

// Unpack is Index.UnpackAs. The rows are valid until its next call.
func (u *Unpacker) Unpack(x *Index, t Table, block []byte, grain Grain) (rows []byte, err error) {
	if isSection(block) {
		err = unpackSection(block, grain, math.MaxInt, func(all []byte) error { rows = all; return nil })
		return rows, err
	}
	if rows, err = decompressed(block, u.rows[:0]); err != nil {
		return nil, err
	}
	if len(block) > 0 && block[0] == blockZstd {
		u.rows = rows
	}
	return x.blank(t, rows)
}

// decompressed returns the bytes of a plain block, or appends those of a compressed one to dst.
func decompressed(block, dst []byte) ([]byte, error) {
	switch {
	case len(block) == 0:
		return nil, nil
	case block[0] == blockPlain:
		return block[1:], nil
	}
	rows, err := decompressor.DecodeAll(block[1:], dst)
	if err != nil {
		return nil, fmt.Errorf("%w: a block of sums: %w", codec.ErrCorrupt, err)
	}
	return rows, nil
}
