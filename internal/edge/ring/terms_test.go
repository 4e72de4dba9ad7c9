package ring

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
)

// BenchmarkSeal takes the CPU time of sorting the terms of a full file of the reference workload into buckets.
func BenchmarkSeal(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var x termIndex
	terms := make([]record.Term, 1000)
	for range 3000 {
		for i := range terms {
			terms[i] = record.Term(rand.Uint32())
		}
		x.add(summary{}, terms)
	}
	var buf []byte
	began := testenv.ThreadTime()
	for b.Loop() {
		buf, _ = x.encode(buf, 0)
	}
	b.ReportMetric(float64(testenv.ThreadTime()-began)/float64(b.N*x.entries), "ns/term")
}
