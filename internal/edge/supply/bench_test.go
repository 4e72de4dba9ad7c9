package supply

import (
	"context"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/edge/intake"
	"tracefold/internal/edge/ring"
	"tracefold/internal/node/coord"
	"tracefold/internal/node/peer"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/record"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

type request struct {
	intake.Request
	batch *record.Batch
}

// reference returns a fifth of the requests of a reference region, as one of five edges gets them.
func reference(b *testing.B) (requests []request, spans int) {
	from, n := time.Unix(1_800_000_000, 0), 0
	for batch := range workload.New(workload.Config{Seed: 1}).Batches(0, from, from.Add(6*time.Second)) {
		if n++; n%5 == 0 {
			otlp := new(workload.Encoder).Append(nil, batch)
			parsed, err := record.NewParser(nil).Traces(otlp)
			if err != nil {
				b.Fatal(err)
			}
			requests, spans = append(requests, request{intake.Request{Encoding: intake.Gzip, Body: exacttest.Gzip(otlp)}, parsed}), spans+parsed.Spans()
		}
	}
	return requests, spans
}

// BenchmarkNode measures the CPU of the whole process, with the kernel's time for
// writing to the page cache. Run it with -benchtime 1x.
func BenchmarkNode(b *testing.B) {
	requests, spans := reference(b)
	start := func(b *testing.B, oneIn int) *Node {
		ctx, cancel := context.WithCancel(b.Context())
		n := New(Config{Ring: ring.Config{Bytes: 400 << 20}, OneIn: oneIn}, vfs.OS(b.TempDir()), coord.NewMem(1).Join(ctx, coord.Member{Name: "a"}), peer.New(peer.NewMem().Host("a"), nil))
		done := make(chan struct{})
		go func() { n.Run(ctx); close(done) }()
		b.Cleanup(func() { cancel(); <-done })
		return n
	}
	// feed returns the size of the sample on the link.
	feed := func(n *Node) (sample int) {
		for i, r := range requests {
			if n.OnStored(r.Request, r.batch); i%100 != 99 {
				continue
			}
			n.ring.Find(b.Context(), ring.Search{}) // waits for the disk
			if i%500 == 499 || i+100 >= len(requests) {
				body, _ := n.serveCollect(b.Context(), collection{Bytes: poolBytes, Delivered: token(n)})
				pieces, _ := exact.Unpack(body, new(report))
				sample += len(exact.Compress(pieces))
			}
		}
		return sample
	}
	for name, oneIn := range map[string]int{"ring": -1, "ring and 1 in 2048": 2048, "ring and 1 in 256": 256, "ring and 1 in 16": 16} {
		b.Run(name, func(b *testing.B) {
			const passes = 12
			n, began, sample := start(b, oneIn), testenv.CPUTime(), 0
			for range passes {
				sample += feed(n)
			}
			b.ReportMetric(float64(testenv.CPUTime()-began)/float64(passes*spans), "cpu-ns/span")
			b.ReportMetric(float64(sample)/float64(passes*spans), "link-B/span")
		})
	}
	// Taking the same sample out of the ring is also what an exemplar costs.
	for name, level := range map[string]exact.Level{"1 in 2048 from the ring": 11, "1 in 256 from the ring": 8} {
		b.Run(name, func(b *testing.B) {
			n, wanted, wire := start(b, -1), map[span.TraceID]bool{}, 0
			feed(n)
			search := ring.Search{TraceBytes: 1 << 30, Bytes: 1 << 30}
			for _, r := range requests {
				wire += len(r.Body)
				for id := range r.batch.Traces() {
					if level.Keeps(id) && !wanted[id] {
						wanted[id], search.Traces = true, append(search.Traces, id)
					}
				}
			}
			began := testenv.CPUTime()
			found := n.ring.Find(b.Context(), search)
			took := float64(testenv.CPUTime() - began)
			b.ReportMetric(took/float64(spans), "cpu-ns/span")
			b.ReportMetric(took/float64(found.Walked), "cpu-ns/walked")
			b.ReportMetric(float64(found.Walked)/float64(len(wanted)), "walked/trace")
			b.ReportMetric(float64(wire)/float64(spans), "request-B/span")
		})
	}
}

func token(n *Node) uint64 {
	if n.handed == nil {
		return 0
	}
	return n.handed.token
}
