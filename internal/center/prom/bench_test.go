package prom_test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

// referenceMinute returns a span for each histogram bucket of two services in a
// minute of the reference workload, and one of every other service. So the
// indexes, and the sums of those two, are about as large as the real ones.
func referenceMinute(start time.Time) (spans []span.Span, busiest, median string) {
	type bucket struct {
		op     uint64
		status span.Status
		index  uint16
	}
	buckets, counts, resource := map[string]map[bucket]span.Span{}, map[string]int{}, span.NewResource(nil)
	for t := range workload.New(workload.Config{Seed: 1, SpansPerSecond: 500_000}).Traces(0, start, start.Add(time.Minute)) {
		for _, s := range t.Spans {
			if counts[s.Op.Service]++; buckets[s.Op.Service] == nil {
				buckets[s.Op.Service] = map[bucket]span.Span{}
			}
			buckets[s.Op.Service][bucket{s.Op.Hash, s.Status, hist.Index(s.Duration())}] = span.Span{ID: 1, Start: -s.Duration(), Op: s.Op, Status: s.Status, Resource: resource}
		}
	}
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return counts[b] - counts[a] })
	busiest, median = names[0], names[len(names)/2]
	for name, all := range buckets {
		for _, s := range all {
			if spans = append(spans, s); name != busiest && name != median {
				break
			}
		}
	}
	return spans, busiest, median
}

// BenchmarkServiceHour graphs an hour of one service in 12 regions, over HTTP.
func BenchmarkServiceHour(b *testing.B) {
	c := newCenter(b, prom.Config{})
	spans, busiest, median := referenceMinute(c.epoch)
	for m := range 68 {
		traces := make([]querytest.Trace, len(spans))
		for i, s := range spans {
			s.Start, s.End = s.Start+c.at(m).UnixNano(), c.at(m).UnixNano()
			traces[i] = querytest.Trace{ID: span.TraceID{byte(i), byte(i >> 8), byte(i >> 16), 1}, Spans: []span.Span{s}}
		}
		w := c.window(m, traces)
		for r := range 12 {
			c.Deliver(fmt.Sprint("r", r), w)
		}
	}
	time.Sleep(10 * time.Second) // for the roll-ups
	for _, q := range [][2]string{
		{"rate", `sum(rate(traces_spanmetrics_calls_total{service=%q}[5m]))`},
		{"rate-by-operation", `sum by (span_name) (rate(traces_spanmetrics_calls_total{service=%q}[5m]))`},
		{"p99-by-region", `histogram_quantile(0.99, sum by (region) (rate(traces_spanmetrics_latency{service=%q}[5m])))`},
		{"p99-by-operation", `histogram_quantile(0.99, sum by (span_name, le) (rate(traces_spanmetrics_latency_bucket{service=%q}[5m])))`},
		{"heat-map", `sum(rate(traces_spanmetrics_latency{service=%q}[1m]))`},
		// The first, with the sum left to the engine.
		{"unfolded-rate", `sum(rate(traces_spanmetrics_calls_total{service=%q}[5m]) * 1)`},
	} {
		for _, service := range [][2]string{{"busiest", busiest}, {"median", median}} {
			address := c.url + "/api/v1/query_range?" + url.Values{"query": {fmt.Sprintf(q[1], service[1])}, "step": {"60"},
				"start": {fmt.Sprint(c.at(8).Unix())}, "end": {fmt.Sprint(c.at(68).Unix())}}.Encode()
			b.Run(q[0]+"/"+service[0], func(b *testing.B) { operators(b, address) })
		}
	}
}

// operators times one request on its own, and then 50 that come at the same moment.
func operators(b *testing.B, address string) {
	ask := func() error {
		resp, err := http.Get(address)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if body, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK {
			return fmt.Errorf("%s", body)
		}
		return nil
	}
	began := time.Now()
	if err := ask(); err != nil {
		b.Fatal(err)
	}
	first, cpu := time.Since(began), testenv.CPUTime()
	for b.Loop() {
		_ = ask()
	}
	b.ReportMetric(first.Seconds()*1e3, "first-ms")
	b.ReportMetric((testenv.CPUTime()-cpu).Seconds()*1e3/float64(b.N), "cpu-ms/op")
	var all sync.WaitGroup
	began = time.Now()
	for range 50 {
		all.Go(func() {
			if err := ask(); err != nil {
				b.Error(err)
			}
		})
	}
	all.Wait()
	b.ReportMetric(time.Since(began).Seconds()*1e3, "last-of-50-ms")
}
