package dedup

import (
	"slices"

	"tracefold/internal/base/scratch"
)

// spill is blocks that an Index has made itself. They wait in a scratch file, and are searched as those of a stored file are.
type spill struct {
	scratch *scratch.File
	content scratch.Content
	ends    []int64 // the offset after each piece of content
}

// size is the offset of the next block.
func (s *spill) size() int64 {
	if len(s.ends) == 0 {
		return 0
	}
	return s.ends[len(s.ends)-1]
}

func (s *spill) put(blocks []byte) {
	s.content, s.ends = append(s.content, s.scratch.Put(blocks)), append(s.ends, s.size()+int64(len(blocks)))
}

// readAt is a ReadFunc for bytes that were put together.
func (s *spill) readAt(_ string, offset int64, size int) ([]byte, error) {
	i, _ := slices.BinarySearch(s.ends, offset+1)
	from := s.content[i].Len() - int(s.ends[i]-offset)
	return s.content[i].Slice(from, from+size).Bytes()
}
