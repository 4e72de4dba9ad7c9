package shard

import (
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/span"
)

// Earlier releases gave a span without ids a fingerprint that leaves out its attributes and its resource.
// A span and its resend can lie on either side of an upgrade, so each looks for what the other would have left.

// countedAcrossUpgrade takes for duplicates a trace's new spans without ids that were counted
// under another release's fingerprint. It returns how many. hash is that of the trace's id.
func (a *assembler) countedAcrossUpgrade(t *span.Trace, hash uint64, arrival time.Duration) (n int) {
	for i := t.From; i < t.To; i++ {
		if s := &a.batch.Spans[i]; s.LacksIDs(t.ID) && a.verdicts[i] == dedup.New && a.hasOtherCopy(s, a.batch.Content(i), t.ID, hash, arrival) {
			a.verdicts[i] = dedup.Duplicate
			n++
		}
	}
	return n
}

func (a *assembler) hasOtherCopy(s *span.Skeleton, content uint64, trace span.TraceID, hash uint64, arrival time.Duration) bool {
	if a.index.FindNarrow(dedup.SpanKey(s.End, s.FingerprintByIDs(trace)), anyTime, arrival) == dedup.Duplicate { // as 2a0b32d stored it
		return true
	}
	old := s.FingerprintByOperation(trace)
	// The resend is read first if the holders of the old segment are away. It then leaves this mark for the old copy to find.
	mark := dedup.SpanKey(s.End, span.Fingerprint{Hash: ^old.Hash, Check: old.Check})
	if content == 0 {
		return a.index.FindSpan(hash, mark, arrival) == dedup.Duplicate
	}
	if a.index.FindSpan(hash, dedup.SpanKey(s.End, old), arrival) == dedup.Duplicate {
		return true
	}
	a.index.AddTrace(hash, []dedup.Key{mark}, true, arrival, make([]dedup.Verdict, 1))
	return false
}
