package sums_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"testing"
	"time"

	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/workload"
)

var minutes = flag.Int("minutes", 10, "how many minutes BenchmarkBlocks compacts")

func referenceMinute(start time.Time) ([]byte, error) {
	cfg, g := model.Config{CrossRegion: true}, workload.New(workload.Config{Seed: 1, SpansPerSecond: *rate})
	f := model.NewFitter(cfg)
	for t := range g.Traces(0, start, start.Add(time.Minute)) {
		f.AddTrace(t.ID, t.Spans)
	}
	for p := range g.Profiles(0, start, start.Add(time.Minute)) {
		var pprof bytes.Buffer
		err := p.Build().WriteUncompressed(&pprof)
		c, compactErr := stacks.Compact(pprof.Bytes(), stacks.Meta{Labels: p.Labels})
		if err := errors.Join(err, compactErr, f.AddProfile(c.Body, p.End.UnixNano())); err != nil {
			return nil, err
		}
	}
	return model.Finish(cfg, model.Budget{Soft: 37.5e6, Hard: 75e6}, f.Seal())
}

// BenchmarkBlocks makes the blocks of some minutes of one region of the reference workload, and reads one of them.
func BenchmarkBlocks(b *testing.B) {
	start, all := time.Unix(1_700_000_400, 0), func(time.Time) bool { return true }
	models, own := make([][]byte, *minutes), make([]sums.Source, *minutes)
	fit := func(i int) (err error) {
		window := start.Add(time.Duration(i) * time.Minute)
		if models[i], err = referenceMinute(window); err != nil {
			return err
		}
		m, _ := model.Open(models[i]) // it was just made
		file, queryIndex, err := sums.FromModel(m, window)
		if models[i] = append(models[i], queryIndex...); err == nil {
			own[i], err = file.Source(func(w time.Time) bool { return !w.Before(start) })
		}
		return err
	}
	for i := range *minutes {
		if err := fit(i); err != nil {
			b.Fatal(err)
		}
	}
	size := func(s sums.Source) float64 { return float64(s.Offset(sums.Values, s.Len())) / 1e6 }
	b.Logf("a minute's model has %.1f MB with its query index, and its tables of sums %.1f", float64(len(models[0]))/1e6, size(own[0]))
	timed := func(name string, write func(io.Writer) ([]byte, error)) (block sums.Source) {
		b.Run(name, func(b *testing.B) {
			cpu := testenv.CPUTime()
			for b.Loop() {
				var body bytes.Buffer
				index, err := write(&body)
				if err == nil && index != nil {
					block, err = sums.File{Data: append(index, body.Bytes()...), IndexBytes: len(index)}.Source(all)
					b.ReportMetric(size(block), "MB")
					b.ReportMetric(size(block)-float64(block.Offset(sums.Values, 0))/1e6, "MB-of-values")
				}
				if err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((testenv.CPUTime()-cpu).Seconds()/float64(b.N), "cpu-s/op")
		})
		return block
	}
	block := timed("sums", func(w io.Writer) ([]byte, error) { return sums.Compact(own, start, 1, w) })
	for _, grain := range []sums.Grain{{CountsOnly: true}, {}, {ByStep: true}} {
		timed(fmt.Sprintf("operations%+v", grain), func(io.Writer) (_ []byte, err error) {
			for i := 0; i < block.Len() && err == nil; i++ {
				section, _ := block.Read(block.Offset(sums.Operations, i), block.Offset(sums.Operations, i+1)-block.Offset(sums.Operations, i))
				_, err = block.UnpackAs(sums.Operations, section, grain)
			}
			return nil, err
		})
	}
	details := make([]sums.Source, *minutes)
	timed("details-of-models", func(io.Writer) (_ []byte, err error) {
		for i := 0; i < *minutes && err == nil; i++ {
			var m *model.Model
			if m, err = model.OpenAt(int64(len(models[i])), func(offset, n int64) ([]byte, error) { return models[i][offset:][:n], nil }); err == nil {
				details[i], err = sums.Details(m, own[i])
			}
		}
		return nil, err
	})
	timed("details", func(w io.Writer) ([]byte, error) { return sums.CompactDetails(details, start, w) })
}
