package model

import (
	"encoding/binary"
	"math"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/group"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/tree"
)

// A region's slowest trees keep the start of each span, up to Config.TimedSpans in all. A small window so keeps those of every tree.
// Only a slot's owner sees all shards' counts, so it makes the choice. A shard logs the times of what it expects may be chosen.

// slownessScale is that of the buckets by which trees are ranked.
const slownessScale = 3

// slowness counts the spans of the trees that could be timed, by their trees' rank.
type slowness [hist.FineBuckets>>(hist.FineScale-slownessScale) + 1]uint64

// cutoff returns the lowest rank from which on there are at most so many spans.
func (s *slowness) cutoff(spans int64) uint16 {
	rank := len(s)
	for ; rank > 0 && spans >= int64(s[rank-1]); rank-- {
		spans -= int64(s[rank-1])
	}
	return uint16(rank)
}

// append appends each count that is not 0 after its rank plus one, and then a 0.
func (s *slowness) append(dst []byte) []byte {
	for rank, spans := range s {
		if spans > 0 {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(rank+1)), spans)
		}
	}
	return append(dst, 0)
}

// merge adds what append wrote.
func (s *slowness) merge(r *codec.Reader) {
	for rank := r.Uvarint(); rank > 0 && r.Err() == nil; rank = r.Uvarint() {
		s[min(rank, uint64(len(s)))-1] += r.Uvarint()
	}
}

// timer chooses the pieces whose times a shard logs.
type timer struct {
	slowness
	spans  int64  // the shard's part of Config.TimedSpans, with a margin
	cutoff uint16 // it only rises during a window
	seen   int64  // the spans that could be timed
	ranked int    // pieces
	exact  []tree.Exact
}

func newTimer(cfg Config) timer {
	share := min(float64(cfg.SlotBytes)/float64(cfg.mergeBytes()), 1)
	return timer{spans: int64(1.5 * share * float64(cfg.TimedSpans))}
}

// exactTimes ranks a piece of the trace at hand, and puts its times in its head if it may be among the slowest.
// A piece ranks by the duration of its top span. But a queue or a skewed clock can put spans far from a quick top, and
// only their own starts then say when they were. So it ranks by an eighth of the time that all its spans cover, if that is more.
func (f *Fitter) exactTimes(head *tree.Head, piece []int32, room bool) {
	t, spans := &f.timer, f.skeletons
	// A root without children has no start to keep. A fragment of one span is timed so that its duration is rounded as its siblings' are.
	if len(piece) == 1 && !head.Fragment || len(piece) > group.MaxTimed || t.spans <= 0 {
		return
	}
	first, last := spans[piece[0]].End, spans[piece[0]].End
	for _, i := range piece {
		first, last = min(first, spans[i].Start, spans[i].End), max(last, spans[i].End)
	}
	if uint64(last-first) >= tree.MaxExact {
		return
	}
	if head.Rank = math.MaxUint16; len(piece) <= group.LargeTree { // a few larger ones would leave room for no other, so they are not counted
		head.Rank = max(f.records[piece[0]].Bucket, hist.Fine((last-first)/8)) >> (hist.FineScale - slownessScale)
		t.slowness[head.Rank] += uint64(len(piece))
		t.seen += int64(len(piece))
	}
	if t.ranked++; t.ranked%1024 == 0 {
		t.cutoff = max(t.cutoff, t.slowness.cutoff(t.spans))
	}
	if head.Rank < t.cutoff && t.seen > t.spans || !room { // the window may be much smaller than the last
		return
	}
	t.exact = append(t.exact[:0], tree.Exact{Duration: spans[piece[0]].Duration()})
	for _, i := range piece[1:] {
		t.exact = append(t.exact, tree.Exact{End: spans[f.linker.Parent[i]].End - spans[i].End, Duration: spans[i].Duration()})
	}
	head.Exact = t.exact
}
