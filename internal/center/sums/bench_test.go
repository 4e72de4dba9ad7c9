package sums_test

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

var rate = flag.Float64("rate", 100_000, "spans a second in BenchmarkMinute")

// BenchmarkMinute makes the sums of one region's minute of the reference workload, and reads them.
func BenchmarkMinute(b *testing.B) {
	start, cfg := time.Unix(1_700_000_400, 0), model.Config{CrossRegion: true}
	f := model.NewFitter(cfg)
	for t := range workload.New(workload.Config{Seed: 1, SpansPerSecond: *rate, Regions: 12}).Traces(0, start, start.Add(time.Minute)) {
		var own []span.Span
		for i, s := range t.Spans {
			if t.Regions[i] == 0 {
				own = append(own, s)
			}
		}
		f.AddTrace(t.ID, own)
	}
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		b.Fatal(err)
	}
	f = nil
	timed := func(name string, fn func(b *testing.B) error) {
		b.Run(name, func(b *testing.B) {
			cpu := testenv.CPUTime()
			for b.Loop() {
				if err := fn(b); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((testenv.CPUTime()-cpu).Seconds()*1e3/float64(b.N), "cpu-ms/op")
		})
	}
	timed("write", func(b *testing.B) error {
		m, err := model.Open(file)
		if err != nil {
			return err
		}
		made, queryIndex, err := sums.FromModel(m, start)
		b.ReportMetric(float64(len(file)+len(queryIndex))/1e6, "MB-of-model-and-guide")
		b.ReportMetric(float64(len(made.Data))/1e6, "MB")
		b.ReportMetric(float64(made.Callees+made.Callers)/1e6, "MB-of-ends")
		return err
	})
	m, err := model.Open(file)
	if err != nil {
		b.Fatal(err)
	}
	made, queryIndex, err := sums.FromModel(m, start)
	catalog, catalogErr := m.Catalog()
	if err != nil || catalogErr != nil {
		b.Fatal(err, catalogErr)
	}
	var anchors []stitch.End
	for number := range catalog.Groups {
		g, err := m.Group(number)
		if err != nil {
			b.Fatal(err)
		}
		anchors = append(anchors, g.Links.Anchors...)
	}
	stored, open := slices.Concat(file, queryIndex), made.Data[:int64(len(made.Data))-made.Callees-made.Callers]
	timed("answer", func(b *testing.B) error { // as if all its anchors came out of a span index
		m, err := model.OpenAt(int64(len(stored)), func(offset, n int64) ([]byte, error) { return stored[offset : offset+n], nil })
		if err != nil {
			return err
		}
		callers, err := m.Callers(anchors)
		answers, encodeErr := sums.Answers{}.With(callers, 1, 0, open[int64(len(open))-made.Pools:])
		b.ReportMetric(float64(len(answers)+len(model.EncodeAnswered(anchors, nil)))/1e6, "MB")
		b.ReportMetric(float64(made.Pools)/1e6, "MB-of-decks")
		b.ReportMetric(float64(len(anchors)), "anchors")
		return errors.Join(err, encodeErr)
	})
	c := querytest.New(b, ledger.Config{})
	c.Deliver("r1", spool.Window{Start: start, Model: file})
	for joined := false; !joined; time.Sleep(100 * time.Millisecond) {
		v, err := c.Ledger.View(b.Context())
		if err != nil {
			b.Fatal(err)
		}
		joined = v.Joined(v.Region("r1")).After(start)
	}
	for name, q := range map[string]query.SumsQuery{
		"services": {By: query.ByService | query.ByServed}, "operations": {By: query.ByService | query.ByName},
		"edges":  {Table: sums.Calls, By: query.ByService | query.ByName},
		"ends":   {Table: sums.Calls, By: query.ByService | query.ByName | query.ByStatus, Exact: []span.Status{sums.Sent, sums.Received}},
		"routes": {By: query.ByService, ByDimensions: []string{span.DimRoute}},
	} {
		q.Unshared = true
		timed(name, func(b *testing.B) error { _, err := c.Sums(b.Context(), q); return err })
	}
	timed("doubts", func(b *testing.B) error {
		doubts, err := c.Doubts(b.Context(), query.SumsQuery{Table: sums.Calls, Unshared: true})
		b.ReportMetric(float64(len(doubts)), "edges-in-doubt")
		return err
	})
}
