package shard

import (
	"slices"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/span"
)

// replaying reports whether the open window holds data that the center may have counted before. See position.Replayed.
func (a *assembler) replaying() bool { return a.window < a.replayed.Before }

// postpones reports whether data with some end is late and not replayed, and so must stay out of the open window.
func (a *assembler) postpones(from *stretch, end int64) bool {
	return a.replaying() && end < a.window && from != nil && !slices.Contains(a.replayed.Writers, from.Segment.Writer())
}

// judgeTrace gives verdicts on the spans of a trace, and returns how many are new. Those that are postponed are Unknown, and leave no fingerprint.
func (a *assembler) judgeTrace(t *span.Trace, hash uint64, runs []unpackedRun, arrival time.Duration) (fresh int) {
	if !a.replaying() {
		return a.index.AddTrace(hash, a.keys[t.From:t.To], t.HasParents, arrival, a.verdicts[t.From:t.To])
	}
	for _, r := range runs {
		for i := r.from; i < r.to; i++ {
			if a.verdicts[i] = dedup.Unknown; !a.postpones(r.source.stretch, a.batch.Spans[i].End) {
				fresh += a.index.AddTrace(hash, a.keys[i:i+1], true, arrival, a.verdicts[i:i+1])
			}
		}
	}
	return fresh
}
