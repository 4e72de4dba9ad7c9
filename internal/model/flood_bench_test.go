package model_test

import (
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/model"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // fails only for other arguments
	return time.Duration(used.Utime.Nano())
}

// BenchmarkFloodedWindow merges the 300,000 spans a second that a region takes when it is offered some times as many.
// A request has the spans of one service, so refusals break nearly every trace.
func BenchmarkFloodedWindow(b *testing.B) {
	for _, times := range []uint64{1, 2, 4} {
		for _, shed := range []bool{false, true} {
			b.Run(fmt.Sprintf("times=%d,shed=%v", times, shed), func(b *testing.B) {
				cfg, from := model.Config{CrossRegion: true, Withhold: true}.Drained(model.Ranges), time.Unix(1800000000, 0)
				g, f := workload.New(workload.Config{Seed: 1, Services: 1260, SpansPerSecond: float64(times) * 300_000}), model.NewFitter(cfg)
				var spans []span.Span
				n := 0
				for t := range g.Traces(0, from, from.Add(time.Minute)) {
					spans = slices.DeleteFunc(append(spans[:0], t.Spans...), func(s span.Span) bool { return xxh3.HashSeed(t.ID[:], s.Op.ServiceHash)%times != 0 })
					if len(spans) > 0 {
						f.AddTrace(t.ID, spans)
					}
					if n++; shed && n%50_000 == 0 {
						f.Shed(0, times > 1)
					}
				}
				parts := f.Seal()
				runtime.GC()
				began := cpuTime()
				file, err := model.Finish(cfg, model.Budget{}, parts)
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric((cpuTime() - began).Seconds(), "merge-cpu-s")
				b.ReportMetric(float64(len(file))/1e6, "model-MB")
			})
		}
	}
}
