package shard

import (
	"slices"
	"time"

	"tracefold/internal/edge/dedup"
	"tracefold/internal/span"
)

// Earlier releases gave a span without ids a fingerprint that leaves out its attributes and its resource, or its credentials.
// A span and its resend can lie on either side of an upgrade, so each looks for what the other would have left.

// countedAcrossUpgrade takes for duplicates a trace's new spans that were counted
// under another release's fingerprint. It returns how many. hash is that of the trace's id.
func (a *assembler) countedAcrossUpgrade(t *span.Trace, hash uint64, arrival time.Duration) (n int) {
	for i := t.From; i < t.To; i++ {
		if (a.batch.Spans[i].LacksIDs(t.ID) || len(a.batch.Former) > 0) && a.verdicts[i] == dedup.New && a.hasOtherCopy(i, t.ID, hash, arrival) {
			a.verdicts[i] = dedup.Duplicate
			n++
		}
	}
	return n
}

func (a *assembler) hasOtherCopy(i int, trace span.TraceID, hash uint64, arrival time.Duration) bool {
	s, content, former := &a.batch.Spans[i], a.batch.Content(i), a.batch.Former[i]
	has := func(f span.Fingerprint) bool {
		return a.index.FindSpan(hash, dedup.SpanKey(s.End, f), arrival) == dedup.Duplicate
	}
	if s.LacksIDs(trace) {
		if a.index.FindLegacy(dedup.SpanKey(s.End, s.FingerprintByIDs(trace)), anyTime, arrival) == dedup.Duplicate || // as 2a0b32d stored it
			has(resendMark(s.Fingerprint(trace, content))) {
			return true
		}
		if content != 0 {
			former = append([]span.Fingerprint{s.FingerprintByOperation(trace)}, former...)
		}
	}
	if slices.ContainsFunc(former, has) {
		return true
	}
	for _, f := range former {
		a.index.AddTrace(hash, []dedup.Key{dedup.SpanKey(s.End, resendMark(f))}, true, arrival, make([]dedup.Verdict, 1))
	}
	return false
}

// resendMark is what a resend leaves for the old copy with a fingerprint to find. The resend is read first if the holders of the old segment are away.
func resendMark(f span.Fingerprint) span.Fingerprint {
	return span.Fingerprint{Hash: ^f.Hash, Check: f.Check}
}
