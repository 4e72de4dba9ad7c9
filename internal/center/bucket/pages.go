package bucket

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"tracefold/internal/base/codec"
)

// An object is stored as pages, each followed by a checksum. The last page is short, and may be empty.
// The checksum also covers the page's number and the object's name, so a range of any other object is refused.
const (
	pageBytes       = 8 << 10
	storedPageBytes = pageBytes + 4
	maxObject       = 1 << 30
)

// paged is some data as it is stored. It is read without a copy of the whole, which for a model is hundreds of megabytes.
type paged struct {
	name string
	data []byte
}

func checksum(name string, number int64, page []byte) uint32 {
	return codec.Checksum(page) + codec.Checksum([]byte(name)) + uint32(number)
}

func (p paged) size() int64 { return int64(len(p.data) + 4*(len(p.data)/pageBytes+1)) }

// ReadAt implements io.ReaderAt.
func (p paged) ReadAt(b []byte, offset int64) (n int, _ error) {
	var stored [storedPageBytes]byte
	for n < len(b) {
		if offset >= p.size() {
			return n, io.EOF
		}
		number := int(offset / storedPageBytes)
		page := p.data[number*pageBytes : min((number+1)*pageBytes, len(p.data))]
		whole := binary.LittleEndian.AppendUint32(append(stored[:0], page...), checksum(p.name, int64(number), page))
		copied := copy(b[n:], whole[offset%storedPageBytes:])
		n, offset = n+copied, offset+int64(copied)
	}
	return n, nil
}

// verify returns the data of some stored pages, in their own memory, given the number of the first.
func verify(name string, stored []byte, number int64) ([]byte, error) {
	data := stored[:0]
	for page := range slices.Chunk(stored, storedPageBytes) {
		end := len(page) - 4
		if end < 0 || binary.LittleEndian.Uint32(page[end:]) != checksum(name, number, page[:end]) {
			return nil, fmt.Errorf("%w: page %d has a wrong checksum", codec.ErrCorrupt, number)
		}
		data, number = append(data, page[:end]...), number+1
	}
	return data, nil
}
