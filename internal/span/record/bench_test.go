package record

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/span/otlpfile"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// benchRequests is what one of five edges gets in 8 s of a reference region.
func benchRequests(variant workload.Variant, seconds int) (requests [][]byte) {
	from := time.Unix(1_800_000_000, 0)
	var enc workload.Encoder
	n := 0
	for b := range workload.New(workload.Config{Seed: 1, Variant: variant}).Batches(0, from, from.Add(time.Duration(seconds)*time.Second)) {
		if n++; n%5 == 0 {
			requests = append(requests, enc.Append(nil, b))
		}
	}
	return requests
}

// uniqueRequests has no attribute value twice, and no trace with two spans.
func uniqueRequests() (requests [][]byte) {
	var b builder
	for range 400 {
		requests = append(requests, marshal(b.traces("s", 512, func(_ int, s ptrace.Span) {
			for k := range 14 {
				s.Attributes().PutStr(fmt.Sprint("some.unique.key", k), fmt.Sprintf("%016x", rand.Uint64()))
			}
		})))
	}
	return requests
}

func captureRequests(path string) (requests [][]byte) {
	for request, err := range otlpfile.Requests(path) {
		requests = append(requests, must(request, err))
	}
	return requests
}

// BenchmarkPath takes each stage's CPU time on traffic that the encoder has not
// seen, after a warm-up of equal length. Run it with -benchtime 1x.
func BenchmarkPath(b *testing.B) {
	for _, variant := range []workload.Variant{workload.Reference, workload.Fleet, workload.Direct, workload.SmallBatches, workload.Cardinality} {
		b.Run(string(variant), func(b *testing.B) { benchPath(b, benchRequests(variant, 30)) })
	}
	b.Run("fat", func(b *testing.B) { benchPath(b, benchRequests(workload.Fat, 8)) })
	b.Run("unique", func(b *testing.B) { benchPath(b, uniqueRequests()) })
	paths := testenv.Captures(b, "traces/*.gz")
	for _, path := range paths {
		b.Run(filepath.Base(path), func(b *testing.B) { benchPath(b, captureRequests(path)) })
	}
}

func benchPath(b *testing.B, requests [][]byte) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for b.Loop() {
		p := newPath()
		p.run(requests[:len(requests)/2])
		p.totals = totals{}
		p.run(requests[len(requests)/2:])
		for name, v := range map[string]int64{
			"parse-ns": p.parse, "encode-ns": p.encode, "terms-ns": p.terms, "cut-ns": p.cut, "decode-ns": p.decode,
			"frame-B": p.frameBytes, "slice-B": p.sliceBytes, "definition-B": p.definitionBytes,
		} {
			b.ReportMetric(float64(v)/float64(p.spans), name+"/span")
		}
		b.ReportMetric(float64(dictionaryBytes-p.encoder.free)/1e6, "dictionary-MB")
		b.ReportMetric(float64(len(p.encoder.entries.starts[kindShape])), "shapes")
		b.ReportMetric(float64(p.encoder.policy.size)/1e6, "policy-MB")
	}
}

type totals struct {
	parse, encode, terms, cut, decode              int64
	spans, frameBytes, sliceBytes, definitionBytes int64
}

type path struct {
	totals
	parser   *Parser
	encoder  *Encoder
	decoder  *Decoder
	unpacker Unpacker
	batch    *span.Batch
}

func newPath() *path {
	return &path{parser: NewParser(nil), encoder: NewEncoder(), decoder: NewDecoder(), batch: span.NewBatch(1 << 30)}
}

// run writes the requests as one segment, with a cut every 8 MiB.
func (p *path) run(requests [][]byte) {
	segment, slice := make([]byte, 0, 16<<20), make([]byte, 0, 16<<20)
	var frames [][]byte
	var request []byte
	for i := range requests {
		request = append(request[:0], requests[i]...) // in the cache, as after decompression
		t0 := int64(testenv.ThreadTime())
		batch := must(p.parser.traces(request, screenLater, &budget{charge: anyMemory}))
		t1, start := int64(testenv.ThreadTime()), len(segment)
		segment = p.encoder.Append(segment, batch, i == 0)
		p.parse, p.encode = p.parse+t1-t0, p.encode+int64(testenv.ThreadTime())-t1
		t1 = int64(testenv.ThreadTime())
		batch.Contents()
		p.terms += int64(testenv.ThreadTime()) - t1
		p.spans, p.definitionBytes = p.spans+int64(batch.Spans()), p.definitionBytes+int64(len(segment)-start-len(batch.runs))
		batch.Release()
		if frames = append(frames, segment[start:]); len(segment) < 8<<20 && i < len(requests)-1 {
			continue
		}
		t0 = int64(testenv.ThreadTime())
		slice = must(AppendSlice(slice[:0], framesOf(frames...), AllPartitions(), p.decoder.Have()))
		t1 = int64(testenv.ThreadTime())
		must(0, p.decoder.Runs(slice, func(d *Dict, runs []Run) {
			p.batch.Reset()
			for _, run := range runs {
				p.unpacker.Add(p.batch, d, run.Data)
			}
			p.unpacker.Finish(p.batch)
		}, nil))
		p.cut, p.decode = p.cut+t1-t0, p.decode+int64(testenv.ThreadTime())-t1
		p.frameBytes, p.sliceBytes = p.frameBytes+int64(len(segment)), p.sliceBytes+int64(len(slice))
		segment, frames = segment[:0], frames[:0]
	}
}

// BenchmarkSlice cuts a fifth of the partitions from a second of one writer's frames.
func BenchmarkSlice(b *testing.B) {
	parser, encoder, spans := NewParser(nil), NewEncoder(), 0
	var frames [][]byte
	for _, request := range benchRequests(workload.Reference, 1) {
		batch := must(parser.Traces(request))
		frames, spans = append(frames, encoder.Append(nil, batch, false)), spans+batch.Spans()
		batch.Release()
	}
	var fifth PartitionSet
	for p := range Partitions / 5 {
		fifth.Add(p)
	}
	split := must(Split(framesOf(frames...)))
	b.ReportAllocs()
	for b.Loop() {
		split.Append(nil, fifth, nil)
	}
	b.ReportMetric(5*float64(b.Elapsed())/float64(b.N*spans), "ns/span")
}
