package record

import (
	"testing"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/workload"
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

// BenchmarkPath times each stage on traffic that the encoder has not seen,
// after a warm-up of equal length. Run it with -benchtime 1x.
func BenchmarkPath(b *testing.B) {
	for _, variant := range []workload.Variant{workload.Reference, workload.SmallBatches, workload.Cardinality, workload.Fat} {
		b.Run(string(variant), func(b *testing.B) {
			seconds := 30
			if variant == workload.Fat {
				seconds = 8
			}
			requests := benchRequests(variant, seconds)
			for b.Loop() {
				p := newPath()
				p.run(requests[:len(requests)/2])
				p.totals = totals{}
				p.run(requests[len(requests)/2:])
				for name, v := range map[string]int64{
					"parse-ns": p.parse.Nanoseconds(), "encode-ns": p.encode.Nanoseconds(), "split-ns": p.split.Nanoseconds(),
					"decode-ns": p.decode.Nanoseconds(), "frame-B": p.frameBytes, "slice-B": p.sliceBytes, "definition-B": p.definitionBytes,
				} {
					b.ReportMetric(float64(v)/float64(p.spans), name+"/span")
				}
				b.ReportMetric(float64(dictionaryBytes-p.encoder.free)/1e6, "dictionary-MB")
				b.ReportMetric(float64(p.encoder.policy.size)/1e6, "policy-MB")
			}
		})
	}
}

type totals struct {
	parse, encode, split, decode                   time.Duration
	spans, frameBytes, sliceBytes, definitionBytes int64
}

type path struct {
	totals
	parser  *Parser
	encoder *Encoder
	decoder *Decoder
}

func newPath() *path {
	return &path{parser: NewParser(nil), encoder: NewEncoder(), decoder: NewDecoder()}
}

// run writes the requests as one segment, with a cut every 8 MiB.
func (p *path) run(requests [][]byte) {
	segment, slice := make([]byte, 0, 16<<20), make([]byte, 0, 16<<20)
	var frames [][]byte
	var request []byte
	var s span.Span
	var attrs []span.Attr
	for i := range requests {
		request = append(request[:0], requests[i]...) // in the cache, as after decompression
		t0 := time.Now()
		batch := must(p.parser.Traces(request))
		t1, start := time.Now(), len(segment)
		segment = p.encoder.Append(segment, batch, i == 0)
		p.parse, p.encode = p.parse+t1.Sub(t0), p.encode+time.Since(t1)
		p.spans, p.definitionBytes = p.spans+int64(batch.Spans()), p.definitionBytes+int64(len(p.encoder.definitions))
		batch.Release()
		if frames = append(frames, segment[start:]); len(segment) < 8<<20 && i < len(requests)-1 {
			continue
		}
		t0 = time.Now()
		slice = must(Split(framesOf(frames...))).Append(slice[:0], AllPartitions(), p.decoder.Have())
		t1 = time.Now()
		must(0, p.decoder.Decode(slice, func(_ span.TraceID, _ int64, d *Dict, rec []byte) { attrs = d.Span(rec, &s, attrs[:0]) }, nil))
		p.split, p.decode = p.split+t1.Sub(t0), p.decode+time.Since(t1)
		p.frameBytes, p.sliceBytes = p.frameBytes+int64(len(segment)), p.sliceBytes+int64(len(slice))
		segment, frames = segment[:0], frames[:0]
	}
}
