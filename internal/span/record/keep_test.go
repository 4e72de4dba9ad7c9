package record

import (
	"bytes"
	"testing"
)

func TestARangeKeepsJustSomePartitions(t *testing.T) {
	w := newWriter(1)
	var frames [][]byte
	var kept, some PartitionSet
	for p := range Partitions / 2 {
		frames = append(frames, w.write(p == 0).frame)
		kept.Add(2 * p)
		some.Add(4 * (p / 2))
	}
	whole, part := must(Split(framesOf(frames...))), must(Split(framesOf(frames...)))
	part.Keep(kept)
	if !bytes.Equal(part.Append(nil, some, nil), whole.Append(nil, some, nil)) {
		t.Error("a slice of partitions that were kept has changed")
	}
	if left := part.Append(nil, AllPartitions(), nil); !bytes.Equal(left, whole.Append(nil, kept, nil)) || len(left) >= len(whole.Append(nil, AllPartitions(), nil)) {
		t.Error("the other partitions are still there")
	}
}
