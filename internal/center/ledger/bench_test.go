package ledger_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync"
	"testing"
	"time"

	"tracefold/internal/base/background"
	"tracefold/internal/base/vfs"
	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/webui"
	"tracefold/internal/link/spool"
	"tracefold/internal/node"
	"tracefold/internal/testenv"
)

var (
	listen = flag.String("listen", "127.0.0.1:7400", "where BenchmarkStoredHour answers")
	length = flag.Duration("length", 5*time.Minute, "for how long")
	quiet  = flag.Bool("quiet", false, "let no models arrive meanwhile, so that all the CPU time is the queries'")
)

// BenchmarkStoredHour stores an hour of the reference workload for each region on disk,
// and serves it to bench/operators. Each minute, a model of every region arrives at once.
func BenchmarkStoredHour(b *testing.B) {
	if *modelDir == "" {
		b.Skip("it needs -models DIR, 5 GB of disk, and the first time 20 minutes of CPU")
	}
	fitModels(b)
	background.Enable(background.Cores() + 4) // as a center does
	c := storeHour(b)
	public, err := net.Listen("tcp", *listen)
	if err != nil {
		b.Fatal(err)
	}
	ctx, stop := context.WithTimeout(b.Context(), *length)
	defer stop()
	var arrivals sync.WaitGroup
	defer arrivals.Wait()
	for region := 0; region < regions && !*quiet; region++ {
		arrivals.Go(func() {
			for minute, tick := lastMinute+1, time.Tick(time.Minute); ctx.Err() == nil && minute <= lastMinute+arriving; minute++ {
				deliver(b, c, region, minute)
				<-tick
			}
		})
	}
	fmt.Printf("serving http://%s\n", public.Addr())
	if err := node.ServeHTTP(ctx, public, newNode(c)); err != nil {
		b.Error(err)
	}
}

func deliver(b *testing.B, c *querytest.Center, region, minute int) {
	file, err := referenceModel(region, minute)
	if err != nil {
		b.Error(err)
		return
	}
	c.Deliver(fmt.Sprint("r", region), spool.Window{Start: minuteAt(minute), Model: file})
}

// storeHour applies each region's last minute, and re-dates the first region's sums for the others.
func storeHour(b *testing.B) *querytest.Center {
	c := querytest.OnDisk(b, vfs.OS(b.TempDir()), ledger.Config{})
	settle := func(what string, fn func() error) {
		began, cpu := time.Now(), testenv.CPUTime()
		if err := fn(); err != nil {
			b.Fatal(err)
		}
		for v, err := c.Ledger.View(b.Context()); err == nil && !v.Settled(); v = c.Ledger.Cached() {
			time.Sleep(50 * time.Millisecond)
		}
		fmt.Printf("%s: %.1f s, and %.1f s of CPU\n", what, time.Since(began).Seconds(), (testenv.CPUTime() - cpu).Seconds())
	}
	settle("applying and joining a minute of all regions", func() error {
		for region := range regions {
			deliver(b, c, region, lastMinute)
		}
		return nil
	})
	var starts []time.Time
	for minute := firstMinute; minute < lastMinute; minute++ {
		starts = append(starts, minuteAt(minute))
	}
	settle("storing and rolling up an hour of one", func() error {
		return c.Ledger.Backdate(b.Context(), "r0", starts, func(t time.Time) ([]byte, error) {
			return referenceModel(0, int(t.Sub(minuteAt(0))/time.Minute))
		})
	})
	for region := 1; region < regions; region++ {
		if err := c.Ledger.Share(b.Context(), "r0", fmt.Sprint("r", region)); err != nil {
			b.Fatal(err)
		}
	}
	last := c.Ledger.Cached().Region("r0").Record(minuteAt(lastMinute))
	fmt.Printf("a model has %d bytes, its sums %+v, and its joins %d\n", last.Model.Bytes, last.Sums, cmp.Or(last.Joins, &ledger.Record{}).Sums.Bytes)
	return c
}

// newNode returns the routes with empty caches, and the default limits of a machine with 4 cores and 16 GiB.
func newNode(c *querytest.Center) http.Handler {
	const memory = 8 << 30
	mux, e := http.NewServeMux(), query.New(c.Ledger, c.Store, query.Limits{MemoryBytes: memory / 4, CacheBytes: memory / 4})
	metrics := prom.New(e, prom.Config{Window: time.Minute, Grace: 20 * time.Second, MaxSamples: memory / 512})
	api.Mount(mux, e)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	webui.Mount(mux, e, nil)
	metrics.Mount(mux)
	jaeger.Mount(mux, e, noRealTraces{}, metrics)
	return mux
}

type noRealTraces struct{ jaeger.Archive }

func (noRealTraces) Search(context.Context, archive.Query) (*archive.Results, error) {
	return &archive.Results{}, nil
}
