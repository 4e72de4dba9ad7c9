package stacks

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// ParseFolded reduces a CPU profile in folded text: one stack a line, as frames
// from the root with semicolons between them, then a space and a count of samples.
func ParseFolded(folded []byte, meta Meta) (Compacted, error) {
	if bytes.HasPrefix(folded, []byte("\xff\xfe")) || bytes.HasPrefix(folded, []byte("\xfe\xff")) {
		return Compacted{}, fmt.Errorf("folded stacks must be UTF-8, and these are UTF-16")
	}
	var b builder
	index := map[string]uint32{}
	number := 0
	for line := range strings.Lines(strings.TrimPrefix(string(folded), "\uFEFF")) {
		number++
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		space := strings.LastIndexAny(line, " \t")
		count, err := strconv.ParseUint(line[space+1:], 10, 64)
		if err != nil {
			return Compacted{}, fmt.Errorf("line %d of the folded stacks does not end in a count of samples", number)
		}
		from := len(b.frames)
		for name := range strings.SplitSeq(strings.TrimSpace(line[:space+1]), ";") {
			if name == "" {
				continue
			}
			fn, known := index[name]
			if !known {
				fn = uint32(len(b.names))
				index[name], b.names = fn, append(b.names, name)
			}
			if b.frames = append(b.frames, fn); len(b.frames) > MaxFrames {
				return Compacted{}, errTooManyFrames
			}
		}
		if err := b.add(from, count, [2]uint64{product(count, meta.period())}); err != nil {
			return Compacted{}, err
		}
	}
	b.sort()
	s, err := b.series(CPU)
	if err != nil {
		return Compacted{}, err
	}
	return compacted(meta, 0, s), nil
}
