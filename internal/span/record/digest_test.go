package record

import (
	"slices"
	"testing"

	"tracefold/internal/tools/workload"
)

func TestADigestReachesOneShard(t *testing.T) {
	spans, profiles := must(NewParser(nil).Traces(benchRequests(workload.Reference, 1)[0])), ProfileBatch(Profile{Service: "s", Identity: 1, End: 2, Body: []byte("body")})
	for _, b := range []*Batch{spans, profiles} {
		want, _ := b.Digest()
		frames := must(Split(framesOf(NewEncoder().Append(nil, b, true))))
		var got []Digest
		for p := range Partitions {
			var parts PartitionSet
			parts.Add(p)
			d := &Decoder{OnDigest: func(d Digest) { got = append(got, d) }}
			must(0, d.Runs(frames.Append(nil, parts, nil), func(*Dict, []Run) {}, func(uint64, int64, []byte) {}))
		}
		if len(got) != 1 || got[0] != want || want.End == 0 {
			t.Errorf("the shards got %v for %v", got, want)
		}
	}
}

// BenchmarkDigest takes each digest straight after the parse, as intake does.
func BenchmarkDigest(b *testing.B) {
	batch := must(NewParser(nil).Traces(slices.MaxFunc(benchRequests(workload.Reference, 2), func(x, y []byte) int { return len(x) - len(y) })))
	for b.Loop() {
		batch.digestSpans()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batch.Spans()), "ns/span")
}
