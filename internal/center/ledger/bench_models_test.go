package ledger_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/tools/workload"
)

var (
	modelDir = flag.String("models", "", "where BenchmarkStoredHour keeps the reference workload's models between runs")
	spanRate = flag.Float64("rate", workload.ReferenceRate, "the spans a second of those models")
)

// The hour that is asked for is not aligned to any roll-up. Later minutes arrive meanwhile.
const regions, firstMinute, lastMinute, arriving = 12, 3, 62, 2

func minuteAt(n int) time.Time { return time.Unix(1_772_445_600+60*int64(n), 0).UTC() }

var generator = sync.OnceValue(func() *workload.Generator {
	return workload.New(workload.Config{Seed: 1, SpansPerSecond: *spanRate, Regions: regions})
})

// profiles is one minute's, which every minute reuses since they are slow to make.
var profiles = sync.OnceValue(func() (bodies [][]byte) {
	for p := range generator().Profiles(0, minuteAt(0), minuteAt(1)) {
		var pprof bytes.Buffer
		_ = p.Build().WriteUncompressed(&pprof)
		c, _ := stacks.Compact(pprof.Bytes(), stacks.Meta{Labels: p.Labels}) // AddProfile reports a failure
		bodies = append(bodies, c.Body)
	}
	return bodies
})

// referenceModel fits a minute of the reference workload, or reads it from an
// earlier run. Fitting all 744 would take half a day of CPU. So only the last
// minute differs by region, and all but the one before it have profiles only.
func referenceModel(region, minute int) ([]byte, error) {
	if minute != lastMinute {
		region = 0
	}
	path := filepath.Join(*modelDir, fmt.Sprintf("%d-%d.model", region, minute))
	if file, err := os.ReadFile(path); err == nil {
		return file, nil
	}
	cfg := model.Config{MemoryBytes: 1 << 30, CrossRegion: true, Withhold: true}
	f := model.NewFitter(cfg)
	if minute >= lastMinute-1 {
		for t := range generator().Traces(region, minuteAt(minute), minuteAt(minute+1)) {
			f.AddTrace(t.ID, t.Spans)
		}
	}
	for _, body := range profiles() {
		if err := f.AddProfile(body, minuteAt(minute).UnixNano()); err != nil {
			return nil, err
		}
	}
	file, err := model.Finish(cfg, model.Budget{Soft: 37.5e6, Hard: 75e6}, f.Seal())
	if err != nil {
		return nil, err
	}
	return file, os.WriteFile(path, file, 0o644)
}

func fitModels(b *testing.B) {
	var fitting errgroup.Group
	fitting.SetLimit(3)
	fit := func(region, minute int) {
		fitting.Go(func() error { _, err := referenceModel(region, minute); return err })
	}
	for minute := lastMinute + arriving; minute >= firstMinute; minute-- {
		fit(0, minute)
	}
	for region := 1; region < regions; region++ {
		fit(region, lastMinute)
	}
	if err := fitting.Wait(); err != nil {
		b.Fatal(err)
	}
}
