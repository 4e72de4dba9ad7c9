package query_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/ledger"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/query"
	"tracefold/internal/query/querytest"
	"tracefold/internal/spool"
	"tracefold/internal/sums"
	"tracefold/internal/vfs"
	"tracefold/internal/workload"
)

var (
	modelDir  = flag.String("models", "", "where BenchmarkOperators keeps the reference workload's models between runs")
	spanRate  = flag.Float64("rate", 500_000, "the spans a second of those models")
	minutes   = flag.Int("minutes", 60, "how many windows are stored and asked for")
	regions   = flag.Int("regions", 12, "how many regions deliver those models")
	starts    = flag.Int("starts", 5, "how many different minutes their ranges start at")
	operators = flag.Int("operators", 50, "how many operators ask at once")
	pause     = flag.Duration("pause", 0, "how long an operator waits between queries, on average")
)

// The range that is asked for is not aligned to any roll-up. Later windows arrive meanwhile.
const firstMinute, arriving = 3, 2

var generator = sync.OnceValue(func() *workload.Generator { return workload.New(workload.Config{Seed: 1, SpansPerSecond: *spanRate}) })

// profiles is one minute's, which every minute reuses since they are slow to make.
var profiles = sync.OnceValue(func() (bodies [][]byte) {
	for p := range generator().Profiles(0, at(0), at(1)) {
		var pprof bytes.Buffer
		_ = p.Build().WriteUncompressed(&pprof)
		c, _ := stacks.Compact(pprof.Bytes(), stacks.Meta{Labels: p.Labels}) // AddProfile reports a failure
		bodies = append(bodies, c.Body)
	}
	return bodies
})

// referenceModel fits a minute of the reference workload, or reads it from an earlier run.
func referenceModel(minute int) ([]byte, error) {
	path := filepath.Join(*modelDir, fmt.Sprint(minute, ".model"))
	if file, err := os.ReadFile(path); err == nil {
		return file, nil
	}
	cfg := model.Config{MemoryBytes: 1 << 30, CrossRegion: true}
	f := model.NewFitter(cfg)
	for t := range generator().Traces(0, at(minute), at(minute+1)) {
		f.AddTrace(t.ID, t.Spans)
	}
	for _, body := range profiles() {
		if err := f.AddProfile(body, at(minute).UnixNano()); err != nil {
			return nil, err
		}
	}
	file, err := model.Finish(cfg, model.Budget{Soft: 37.5e6, Hard: 75e6}, f.Seal())
	if err != nil {
		return nil, err
	}
	return file, os.WriteFile(path, file, 0o644)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOperators stores an hour of the reference workload for each region,
// and times what operators ask of one service. All regions send the same models.
func BenchmarkOperators(b *testing.B) {
	if *modelDir == "" {
		b.Skip("it needs -models DIR, about 30 GB of disk, and the first time an hour of CPU")
	}
	var fitting errgroup.Group
	fitting.SetLimit(3)
	for minute := range *minutes + arriving {
		fitting.Go(func() error { _, err := referenceModel(firstMinute + minute); return err })
	}
	if err := fitting.Wait(); err != nil {
		b.Fatal(err)
	}
	c := querytest.OnDisk(b, vfs.OS(b.TempDir()), ledger.Config{})
	deliver := func(n int) {
		minute := firstMinute + n / *regions
		file, _ := referenceModel(minute)
		c.Deliver(fmt.Sprint("r", n%*regions), spool.Window{Start: at(minute), Model: file})
	}
	began, cpu, delivered := time.Now(), cpuTime(), 0
	for ; delivered < *minutes**regions; delivered++ {
		deliver(delivered)
	}
	modelBytes, sumsBytes := c.Ledger.Cached().Bytes()
	b.Logf("a window takes %s, and %s of CPU with its roll-ups; %d MB of models are kept, and %d MB of sums", time.Since(began)/time.Duration(delivered),
		(cpuTime()-cpu)/time.Duration(delivered), modelBytes/1e6, sumsBytes/1e6)
	time.Sleep(15 * time.Second)

	ctx, stop := context.WithCancel(b.Context())
	var arrivals sync.WaitGroup
	defer arrivals.Wait()
	defer stop()
	arrivals.Go(func() {
		for tick := time.Tick(time.Minute / time.Duration(*regions)); ctx.Err() == nil && delivered < (*minutes+arriving)**regions; <-tick {
			deliver(delivered)
			delivered++
		}
	})
	for _, route := range routes(c.Engine) {
		for _, choice := range services(b, c.Engine) {
			b.Run(route.name+"/"+choice.name, func(b *testing.B) {
				crowd(b, func() error {
					service := choice.services[rand.IntN(len(choice.services))]
					return route.ask(ctx, query.Filter{From: at(firstMinute + rand.IntN(*starts)), To: at(firstMinute + *minutes), Service: service})
				})
			})
		}
	}
}

type choice struct {
	name     string
	services []string
}

func services(b *testing.B, e *query.Engine) []choice {
	began := time.Now()
	all, err := e.Sums(b.Context(), query.SumsQuery{Filter: query.Filter{From: at(firstMinute), To: at(firstMinute + *minutes)}, By: query.ByService})
	if err != nil {
		b.Fatal(err)
	}
	b.Logf("the totals of all %d services take %s", len(all.Series), time.Since(began))
	slices.SortFunc(all.Series, func(x, y *query.Series) int { return int(y.Points[0].Count) - int(x.Points[0].Count) })
	var names []string
	for _, s := range all.Series {
		names = append(names, s.Service)
	}
	return []choice{{"busiest", names[:1]}, {"any", names}}
}

type route struct {
	name string
	ask  func(context.Context, query.Filter) error
}

func routes(e *query.Engine) []route {
	add := func(q query.SumsQuery) func(context.Context, query.Filter) error {
		return func(ctx context.Context, f query.Filter) error {
			q := q
			q.Filter = f
			_, err := e.Sums(ctx, q)
			return err
		}
	}
	return []route{
		{"operations", add(query.SumsQuery{By: query.ByRegion | query.ByService | query.ByName})},
		{"series", add(query.SumsQuery{By: query.ByRegion, Step: query.PerWindow})},
		{"series-by-operation", add(query.SumsQuery{By: query.ByName, Step: query.PerWindow})},
		{"edges", add(query.SumsQuery{Table: sums.Calls, By: query.ByName})},
		{"windows", func(ctx context.Context, f query.Filter) error { _, err := e.Windows(ctx, f); return err }},
		{"profile", func(ctx context.Context, f query.Filter) error {
			_, err := e.Profile(ctx, query.ProfileQuery{Filter: f})
			return err
		}},
		{"traces", func(ctx context.Context, f query.Filter) error {
			_, err := e.Search(ctx, query.TraceQuery{Filter: f})
			return err
		}},
	}
}

// crowd has all operators ask for 10 s, from whatever the caches hold.
func crowd(b *testing.B, ask func() error) {
	var mu sync.Mutex
	var took []time.Duration
	var asking errgroup.Group
	cpu, end := cpuTime(), time.Now().Add(10*time.Second)
	for range *operators {
		asking.Go(func() error {
			for time.Sleep(rand.N(2**pause + 1)); time.Now().Before(end); time.Sleep(rand.N(2**pause + 1)) {
				began := time.Now()
				if err := ask(); err != nil {
					return err
				}
				mu.Lock()
				took = append(took, time.Since(began))
				mu.Unlock()
			}
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		b.Error(err)
		return
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((cpuTime()-cpu).Seconds()*1e3/float64(len(took)), "cpu-ms/query")
	b.ReportMetric(0, "ns/op")
}
