package check

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tracefold/internal/tools/load/sent"
	"tracefold/internal/tools/workload"
)

// BenchmarkRecord reads and ranks ten minutes of a reference region, in which 6 s of traffic repeat. Run it with -benchtime 1x.
func BenchmarkRecord(b *testing.B) {
	const period = 6
	var requests []sent.Request
	for batch := range workload.New(workload.Config{Seed: 1, Regions: 12}).Batches(0, time.Unix(first, 0), time.Unix(first+period, 0)) {
		r := sent.Request{Region: "r1", Sent: batch.Due, Answered: batch.Due}
		for i := range batch.Len() {
			name, start, end, failed := batch.Span(i)
			caller, _, _ := batch.Caller(i)
			r.Spans = append(r.Spans, sent.Span{Service: batch.Service(), Name: name, End: end / 1e9, Duration: sent.DurationOf(end - start), Error: failed, Caller: sent.Caller{Service: caller}})
		}
		requests = append(requests, r)
	}
	f, err := os.Create(filepath.Join(b.TempDir(), "record"))
	if err != nil {
		b.Fatal(err)
	}
	w := sent.NewWriter(f)
	for range 600 / period {
		for i := range requests {
			r := &requests[i]
			w.Add(r)
			r.Sent, r.Answered = r.Sent.Add(period*time.Second), r.Answered.Add(period*time.Second)
			for j := range r.Spans {
				r.Spans[j].End += period
			}
		}
	}
	if err := errors.Join(w.Close(), f.Close()); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		records, err := recordedRegions([]string{f.Name()})
		if err != nil {
			b.Fatal(err)
		}
		e, err := expect(records, nil, "r1", length, 20)
		if err != nil {
			b.Fatal(err)
		}
		for _, w := range e.windows {
			for _, s := range w.services {
				for _, c := range s.cells {
					c.must.sort()
				}
			}
		}
		b.ReportMetric(float64(e.acknowledged), "spans")
	}
}
