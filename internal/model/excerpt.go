package model

import (
	"encoding/binary"
	"errors"

	"tracefold/internal/base/codec"
)

// A structure ends with an excerpt of its model: its index, trees and names, without its attributes and profiles.
// So the center can still join a model's calls after it has lost the model and kept the sums.

// ErrNotInExcerpt is the error for whatever needs more of a model than its excerpt has.
var ErrNotInExcerpt = errors.New("only the trees and names of this model are left")

// appendExcerpt appends each part with its offset, and then the size of them all and of the model.
func (m *Model) appendExcerpt(dst []byte) ([]byte, error) {
	_, end, _, err := m.index(fileFormat, 0)
	start, parts := len(dst), []blob{{size: end}, m.outlineBlob, m.linkBlob, m.flatBlob}
	for i := range m.chunks {
		parts = append(parts, m.chunks[i].blob)
	}
	for r := range m.shelves {
		parts = append(parts, m.shelves[r].directory)
	}
	for _, part := range parts {
		if part.size > 0 && err == nil {
			var b []byte
			b, err = m.read(part.offset, part.size)
			dst = codec.AppendBytes(binary.AppendUvarint(dst, uint64(part.offset)), b)
		}
	}
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(len(dst)-start)), uint64(m.bare)), err
}

// OpenExcerpt opens the excerpt in a Tally.Structure of some size, for CallersIn.
func OpenExcerpt(size int64, read func(offset, n int64) ([]byte, error)) (*Model, error) {
	const trailer = 16
	b, err := read(max(size-trailer, 0), min(size, trailer))
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(b)
	n, bare := in.Uint64(), in.Uint64()
	if in.Err() != nil || n > uint64(size-trailer) {
		return nil, ErrNotInExcerpt
	}
	if b, err = read(size-trailer-int64(n), int64(n)); err != nil {
		return nil, err
	}
	m, err := OpenAt(int64(bare), func(offset, n int64) ([]byte, error) {
		for in := codec.NewReader(b); in.Len() > 0 && in.Err() == nil; {
			if at, part := int64(in.Uvarint()), in.Bytes(); at <= offset && offset+n <= at+int64(len(part)) {
				return part[offset-at:][:n], nil
			}
		}
		return nil, ErrNotInExcerpt
	})
	if err == nil {
		m.excerpt = true
	}
	return m, err
}
