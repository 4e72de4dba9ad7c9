package record

import (
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// BenchmarkContents takes the CPU time of finding a batch's terms, just after it was encoded. Run it with -benchtime 3x.
func BenchmarkContents(b *testing.B) {
	run := func(name string, made func() [][]byte) {
		b.Run(name, func(b *testing.B) {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			requests, p := made(), newPath()
			var took time.Duration
			var spans, terms int
			var request, frame []byte
			for b.Loop() {
				for i := range requests {
					request = append(request[:0], requests[i]...)
					batch := must(p.parser.Traces(request))
					frame = p.encoder.Append(frame[:0], batch, i == 0)
					began := testenv.ThreadTime()
					terms += len(batch.Contents().Terms)
					took, spans = took+testenv.ThreadTime()-began, spans+batch.Spans()
					batch.Release()
				}
			}
			b.ReportMetric(float64(took)/float64(spans), "ns/span")
			b.ReportMetric(float64(terms)/float64(spans), "terms/span")
		})
	}
	for _, variant := range []workload.Variant{workload.Reference, workload.Fleet, workload.Direct, workload.Fat} {
		run(string(variant), func() [][]byte { return benchRequests(variant, 8) })
	}
	for _, path := range testenv.Captures(b, "traces/astronomy*.gz") {
		run(filepath.Base(path), func() [][]byte { return captureRequests(path) })
	}
}
