package shard

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"tracefold/internal/edge/cut"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// benchSlices is what a shard that takes 100,000 spans/s reads: a slice for each second.
func benchSlices(b *testing.B, seconds int) (all [][]byte) {
	parser, encoder, from := record.NewParser(nil), record.NewEncoder(), time.Unix(0, epoch)
	generator := workload.New(workload.Config{Seed: 1, SpansPerSecond: 100_000, Services: 420})
	var enc workload.Encoder
	var frames [][]byte
	var request []byte
	spans := 0
	for batch := range generator.Batches(0, from, from.Add(time.Duration(seconds)*time.Second)) {
		request = enc.Append(request[:0], batch)
		parsed, err := parser.Traces(request)
		if err != nil {
			b.Fatal(err)
		}
		frames, spans = append(frames, encoder.Append(nil, parsed, false)), spans+parsed.Spans()
		if parsed.Release(); spans >= 100_000*(len(all)+1) {
			slice, _ := record.AppendSlice(nil, func(yield func([]byte, error) bool) {
				_ = slices.ContainsFunc(frames, func(f []byte) bool { return !yield(f, nil) })
			}, record.AllPartitions(), nil)
			all, frames = append(all, slice), nil
		}
	}
	return all
}

type countingSink struct{ spans int }

func (s *countingSink) doubt(span.TraceID) {}

func (s *countingSink) trace(_ span.TraceID, spans []span.Span, _ bool) { s.spans += len(spans) }
func (*countingSink) profile([]byte, int64)                             {}

// BenchmarkAssemble takes the CPU time from slices to traces without duplicates, once
// as many traces leave as come. Run it with -benchtime 1x.
func BenchmarkAssemble(b *testing.B) {
	const seconds, warmUp = 45, 25
	all := benchSlices(b, seconds)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for b.Loop() {
		a, out, decoder := &newRig(nil).a, new(countingSink), record.NewDecoder()
		a.out = out
		var gather, pass int64
		for i, slice := range all {
			if i == warmUp {
				gather, pass, out.spans = 0, 0, 0
			}
			a.begin(&cut.Cut{Time: epoch + int64(i+1)*second})
			a.since = a.now - second
			t0 := int64(testenv.ThreadTime())
			if err := a.read(decoder, slice); err != nil {
				b.Fatal(err)
			}
			t1 := int64(testenv.ThreadTime())
			a.passIdle()
			gather, pass = gather+t1-t0, pass+int64(testenv.ThreadTime())-t1
		}
		b.ReportMetric(float64(gather)/float64(out.spans), "gather-ns/span")
		b.ReportMetric(float64(pass)/float64(out.spans), "pass-ns/span")
	}
}
