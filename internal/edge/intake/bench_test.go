package intake

import (
	"bytes"
	"flag"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/grpc"

	"tracefold/internal/tools/workload"
)

var serverProfile = flag.String("serverprofile", "", "write the CPU profile of the benchmarks' server to this file")

// benchRequests is what one of five edges gets from a reference region.
func benchRequests(variant workload.Variant, d time.Duration, e Encoding, convert func([]byte) []byte) (requests [][]byte) {
	from := time.Unix(1_800_000_000, 0)
	var enc workload.Encoder
	n := 0
	for b := range workload.New(workload.Config{Seed: 1, Variant: variant}).Batches(0, from, from.Add(d)) {
		if n++; n%5 == 0 {
			requests = append(requests, enc.Append(nil, b))
		}
	}
	inParallel(4, len(requests), func(i int) { requests[i] = compress(e, convert(requests[i])) })
	return requests
}

func inParallel(workers, n int, fn func(i int)) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for range workers {
		wg.Go(func() {
			for i := next.Add(1); i <= int64(n); i = next.Add(1) {
				fn(int(i - 1))
			}
		})
	}
	wg.Wait()
}

// compressed lets a gRPC client send bytes that were compressed beforehand.
type compressed Encoding

func (c compressed) Type() string                 { return Encoding(c).String() }
func (compressed) Do(w io.Writer, b []byte) error { _, err := w.Write(b); return err }

// BenchmarkServer measures the CPU of a one-core server, from the socket to the
// frame, with 8 requests in flight. The first half of the traffic warms it up.
// Run it with -benchtime 1x.
func BenchmarkServer(b *testing.B) {
	for _, c := range []struct {
		variant   workload.Variant
		transport string
		encoding  Encoding
		traffic   time.Duration
	}{
		{workload.Reference, "grpc", Gzip, 20 * time.Second}, {workload.Reference, "http", Gzip, 20 * time.Second},
		{workload.SmallBatches, "grpc", Gzip, 20 * time.Second}, {workload.SmallBatches, "http", Gzip, 20 * time.Second},
		{workload.Fat, "grpc", Gzip, 6 * time.Second}, {workload.Reference, "json", Gzip, 6 * time.Second},
		{workload.Reference, "grpc", Zstd, 20 * time.Second}, {workload.Reference, "grpc", Snappy, 20 * time.Second},
		{workload.Reference, "http", Identity, 20 * time.Second}, {workload.Direct, "http", Identity, 30 * time.Second},
	} {
		b.Run(string(c.variant)+"/"+c.transport+"/"+c.encoding.String(), func(b *testing.B) {
			contentType, convert := typeProtobuf, func(r []byte) []byte { return r }
			if c.transport == "json" {
				contentType, convert = typeJSON, func(r []byte) []byte { return asJSON(must(new(ptrace.ProtoUnmarshaler).UnmarshalTraces(r))) }
			}
			requests := benchRequests(c.variant, c.traffic, c.encoding, convert)
			for b.Loop() {
				server := startChild(b, childConfig{Profile: *serverProfile}, "GOMAXPROCS=1")
				conn := dial(b, server.grpcAddr, grpc.WithCompressor(compressed(c.encoding))) //nolint:staticcheck // the newer way is global
				client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8}}
				send := func(i int) {
					if c.transport == "grpc" {
						must(0, conn.Invoke(b.Context(), exportMethod, requests[i], nil))
					} else if r := post(client, server.url, bytes.NewReader(requests[i]), "Content-Type", contentType, "Content-Encoding", c.encoding.String()); r.code != http.StatusOK {
						b.Errorf("answer: %+v", r)
					}
				}
				half := len(requests) / 2
				inParallel(8, half, send)
				before := server.usage()
				inParallel(8, half, func(i int) { send(half + i) })
				after := server.usage()
				spans := float64(after.Spans - before.Spans)
				b.ReportMetric(float64(after.CPU-before.CPU)/spans, "cpu-ns/span")
				b.ReportMetric(float64(after.Allocs-before.Allocs)/spans, "allocs/span")
				b.ReportMetric(spans/float64(half), "spans/request")
			}
		})
	}
}
