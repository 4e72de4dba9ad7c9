package model

import (
	"cmp"
	"slices"
	"sync/atomic"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/model/group"
)

// The query index's groups are most of a stored model, and come last in it. Once few queries ask for a model's traces, they can be cut off.
// A group of such a lean model is found by decoding its whole chunk. The query index has all else that this takes in the chunk's preface.

// LeanSize returns the length to which the stored file can be cut. It then gives the same answers, but its trees take longer to read.
// The file of an earlier release, or one without a query index, has nothing to spare.
func (m *Model) LeanSize() (int64, error) {
	if m.bare == m.size || !m.mayBeLean() {
		return m.size, nil
	}
	x, err := m.openQueryIndex()
	if err != nil {
		return 0, err
	}
	if !x.prefaced {
		return m.size, nil
	}
	return x.groupsAt(), nil
}

// mayBeLean reports whether the model is of this release, and has no chunk with too many groups to keep in memory.
func (m *Model) mayBeLean() bool {
	return m.version == fileFormat.Version && !slices.ContainsFunc(m.chunks, func(c chunk) bool { return c.groups > mostPacked })
}

// BareSize returns the length of the file without its query index.
func (m *Model) BareSize() int64 { return m.bare }

func (x *queryIndex) groupsAt() int64 { return x.catalogBlob.offset + x.catalogBlob.size }

// storedGroup returns a group's bytes in the query index, and makes them again if they were cut off.
func (m *Model) storedGroup(c *Catalog, g int) ([]byte, error) {
	x := m.queryIndex.value
	if x.size > x.groupsAt() {
		return x.load(c.Groups[g].blob)
	}
	chunk := m.chunkOf(g)
	all, err := x.chunks[chunk].groups.get(&m.spares, func(bytes *atomic.Int64) ([][]byte, error) { return m.repack(c, chunk, bytes) })
	if err != nil {
		return nil, err
	}
	return all[g-m.chunks[chunk].first], nil
}

func (m *Model) repack(c *Catalog, chunk int, bytes *atomic.Int64) (all [][]byte, _ error) {
	preface, err := m.queryIndex.value.load(m.queryIndex.value.chunks[chunk].preface)
	if err == nil {
		preface, err = decompressor.DecodeAll(preface, nil)
	}
	data, failed := m.load(m.chunks[chunk].blob)
	if err = cmp.Or(err, failed); err != nil {
		return nil, err
	}
	in, decoder := codec.NewReader(preface), m.withWindow(group.NewDecoder(entropy.NewReader(data), false))
	decoder.SetServices(func(row uint32) uint64 {
		after, _ := slices.BinarySearch(c.firstRows, row+1)
		return uint64(c.firstRows[after-1])
	})
	var plain []byte
	for range m.chunks[chunk].groups {
		var g Group
		outline := group.ReadPlainOutline(in)
		if g.Links.Merge(in, 0); in.Err() != nil {
			return nil, in.Err()
		}
		if g.Group, err = decoder.Decode(outline); err == nil {
			err = decoder.DecodeShared()
		}
		if err != nil {
			return nil, err
		}
		plain = g.appendPlain(plain[:0], true)
		all = append(all, append(codec.AppendBytes(nil, compressor.EncodeAll(plain, nil)), in.Bytes()...))
		bytes.Add(int64(cap(all[len(all)-1])))
	}
	return all, in.Err()
}
