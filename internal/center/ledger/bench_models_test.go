package ledger_test

import (
	"bytes"
	"flag"
	"sync"
	"time"

	"tracefold/internal/model/stacks"
	"tracefold/internal/tools/workload"
)

var (
	modelDir = flag.String("models", "", "where BenchmarkJoins keeps its models between runs, and what it makes of them; use another for each workload")
	spanRate = flag.Float64("rate", workload.ReferenceRate, "the spans a second of those models")
	variant  = flag.String("variant", string(workload.Reference), "their workload")
	loadSeed = flag.Uint64("workload.seed", 1, "its seed")
)

func minuteAt(n int) time.Time { return time.Unix(1_772_445_600+60*int64(n), 0).UTC() }

var generator = sync.OnceValue(func() *workload.Generator {
	return workload.New(workload.Config{Seed: *loadSeed, Variant: workload.Variant(*variant), SpansPerSecond: *spanRate, Regions: *joinRegions})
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
