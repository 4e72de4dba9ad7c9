package sums

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
)

// A block has a service's rows of every window that a model reaches, so nothing bounds it.
// A large one is therefore written and read in parts, and is never in memory whole but for its compressed form.

// partBytes is about how many bytes of rows a part has.
const partBytes = 8 << 20

// compresses reports whether a table's rows have names, which makes them worth compressing.
func compresses(t Table) bool {
	return t == Operations || t == Rows || t == Calls || t == Callers || t == Deployments || t == Timeline || t == ExactCalls || t == ExactCallers || t == Values || t.isCopy()
}

// spill moves rows into their block, which may be nil at first, once they fill a part.
func spill(t Table, block, rows []byte) (_, rest []byte) {
	if len(rows) < partBytes || !compresses(t) {
		return block, rows
	}
	return endBlock(t, block, rows), rows[:0]
}

// endBlock adds rows to what spill has made of those before them.
func endBlock(t Table, block, rows []byte) []byte {
	if block == nil {
		return blockOf(t, rows)
	}
	return compressorOf(t).EncodeAll(rows, block)
}

// HasParts reports whether a block is too large to unpack at once.
func HasParts(t Table, block []byte) bool {
	if isSection(block) {
		return block[0] == sectionLarge
	}
	var first zstd.Header
	return compresses(t) && len(block) > 0 && block[0] == blockZstd && first.Decode(block[1:]) == nil && first.FrameContentSize >= partBytes
}

// Parts calls fn with one stretch of a block's rows after another, which fn may keep.
type Parts func(fn func(rows []byte) error) error

// Parts is Unpack for a block of any size.
func (x *Index) Parts(t Table, block []byte) Parts { return x.PartsAs(t, block, Grain{ByStep: true}) }

// PartsAs is UnpackAs for a block of any size.
func (x *Index) PartsAs(t Table, block []byte, grain Grain) Parts {
	return func(fn func(rows []byte) error) error {
		pass := func(block []byte) error {
			rows, err := x.UnpackAs(t, block, grain)
			if err != nil {
				return err
			}
			return fn(rows)
		}
		if !HasParts(t, block) {
			return pass(block)
		}
		if isSection(block) {
			return unpackSection(block, grain, partBytes/8, fn)
		}
		return x.split(block[1:], pass)
	}
}

// split cuts compressed rows into plain blocks. It does not go by frames, as version 6 has only one of any size.
func (x *Index) split(compressed []byte, fn func(block []byte) error) error {
	in, err := zstd.NewReader(bytes.NewReader(compressed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(partBytes))
	if err != nil {
		return err
	}
	defer in.Close()
	for rest, last := []byte(nil), false; !last; {
		part := bytes.NewBuffer(append(append(make([]byte, 0, 1+len(rest)+partBytes/8+bytes.MinRead), blockPlain), rest...))
		_, err := io.CopyN(part, in, partBytes/8)
		if last = errors.Is(err, io.EOF); err != nil && !last {
			return fmt.Errorf("%w: a block of sums: %w", codec.ErrCorrupt, err)
		}
		end := part.Len()
		if !last {
			end = 1 + x.wholeRows(part.Bytes()[1:])
		}
		if rest = part.Bytes()[end:]; len(rest) > partBytes {
			return fmt.Errorf("%w: a row of sums without an end", codec.ErrCorrupt)
		}
		if err := fn(part.Bytes()[:end:end]); err != nil {
			return err
		}
	}
	return nil
}

// wholeRows returns the length of some rows without the last, if that is cut short.
func (x *Index) wholeRows(rows []byte) (n int) {
	for r := new(Row); ; n = r.end {
		if x.findRow(rows, r); r.end > len(rows) {
			return n
		}
	}
}
