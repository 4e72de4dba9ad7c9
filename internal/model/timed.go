package model

import (
	"encoding/binary"
	"math"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/group"
	"tracefold/internal/model/tree"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// A region's slowest trees keep the real start of each span, up to Config.TimedSpans spans in all. In a small window that
// is every tree. Only a slot's merge worker sees all shards' counts, so it makes the choice. Each shard logs the times of
// the trees that it expects may be chosen.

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
	spans     int64  // the shard's part of Config.TimedSpans, with a margin
	cutoff    uint16 // it only rises during a window
	seen      int64  // the spans that could be timed
	ranked    int    // pieces
	irregular int64  // the spans of the irregular pieces that it has chosen
	exact     []tree.Exact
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
	if len(piece) <= group.LargeTree && t.irregular < irregularShare*t.spans && f.irregular(piece) {
		head.Rank, t.irregular = uint16(len(t.slowness)-1), t.irregular+int64(len(piece))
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

// irregularShare bounds the spans of irregular pieces that are timed, as a multiple of timer.spans. By default that is 15.7 million in a region.
const irregularShare = 5

// irregular reports whether a piece should keep its real times however quick it is, because histograms could not
// reproduce them. There are two cases. If its trace has other pieces in this model, those must line up with its own
// spans. And if a skewed clock put a server span far outside its caller, the next call's skew must undo exactly that
// distance.
// And it is so for a fragment with a consumer, whose spans end before or after the trace's root by their own waits.
func (f *Fitter) irregular(piece []int32) bool {
	const farBits = 24 // 8 ms
	return len(piece) < len(f.skeletons) || slices.ContainsFunc(piece[1:], func(i int32) bool {
		t, kind := &f.timings[i], f.skeletons[i].Kind
		return kind == span.KindServer && t.Place >= tree.Before && t.Gap >= farBits || kind == span.KindConsumer && f.skeletons[piece[0]].Parent != 0
	})
}
