package ledger_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/api"
	"tracefold/internal/exact/archive"
	"tracefold/internal/jaeger"
	"tracefold/internal/ledger"
	"tracefold/internal/prom"
	"tracefold/internal/query"
	"tracefold/internal/query/querytest"
	"tracefold/internal/spool"
	"tracefold/internal/vfs"
	"tracefold/internal/webui"
)

var (
	operators = flag.Int("operators", 50, "how many operators ask at once")
	pause     = flag.Duration("pause", time.Second, "how long an operator waits between queries, on average")
	length    = flag.Duration("length", 5*time.Second, "how long they ask each route")
	quiet     = flag.Bool("quiet", false, "let no models arrive meanwhile, so that all the CPU time is the queries'")
)

// Only the last two minutes have trees and attributes, so the routes that sample those ask for no more.
const hour, recent = "service=$service&from=$from&to=$to", "service=$service&from=$recent&to=$to"

var routes = [][2]string{
	{"operations", "/tracefold/v1/operations?" + hour},
	{"edges", "/tracefold/v1/edges?" + hour},
	{"windows", "/tracefold/v1/windows?" + hour},
	{"profile", "/tracefold/v1/profile?" + hour},
	{"ui-series", "/ui/api/series?" + hour},
	{"ui-breakdown", "/ui/api/breakdown?by=operation&" + hour},
	{"ui-attributes", "/ui/api/attributes?" + recent},
	{"ui-trees", "/ui/api/trees?" + recent},
	{"ui-profile", "/ui/api/profile?" + hour},
	{"ui-traces", "/ui/api/traces?limit=20&" + hour},
	{"promql-rate", promQL(`sum by (region) (rate(traces_spanmetrics_calls_total{service="$service"}[5m]))`)},
	{"promql-p99", promQL(`histogram_quantile(0.99, sum(rate(traces_spanmetrics_latency{service="$service"}[5m])))`)},
	{"promql-p99-by-operation", promQL(`histogram_quantile(0.99, sum by (span_name) (rate(traces_spanmetrics_latency{service="$service"}[5m])))`)},
	{"jaeger-traces", "/api/traces?limit=20&service=$service&start=$from000000&end=$to000000"},
}

func promQL(q string) string {
	return "/api/v1/query_range?start=$from&end=$to&step=60&query=" + strings.ReplaceAll(url.QueryEscape(q), "%24", "$")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOperators stores an hour of the reference workload for each region on
// disk, and times the handlers that operators ask about one service while more arrives.
func BenchmarkOperators(b *testing.B) {
	if *modelDir == "" {
		b.Skip("it needs -models DIR, 8 GB of disk, and the first time half an hour of CPU")
	}
	fitModels(b)
	c := storeHour(b)
	ctx, stop := context.WithCancel(b.Context())
	var arrivals sync.WaitGroup
	defer arrivals.Wait()
	defer stop()
	arrivals.Go(func() {
		for n, tick := 0, time.Tick(time.Minute/regions); ctx.Err() == nil && !*quiet; n++ {
			deliver(b, c, n%regions, lastMinute+1+n/regions)
			<-tick
		}
	})
	names := services(b, c.Engine)
	for _, route := range routes {
		for _, choice := range []struct {
			name     string
			services []string
		}{{"busiest", names[:1]}, {"rare", names[len(names)-1:]}, {"any", names}} {
			b.Run(route[0]+"/"+choice.name, func(b *testing.B) {
				node := newNode(c)
				crowd(b, func() error { return ask(node, route[1], choice.services[rand.IntN(len(choice.services))]) })
			})
		}
	}
}

func deliver(b *testing.B, c *querytest.Center, region, minute int) {
	file, err := referenceModel(region, min(minute, lastMinute+arriving))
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
		began, cpu := time.Now(), cpuTime()
		if err := fn(); err != nil {
			b.Fatal(err)
		}
		for v, err := c.Ledger.View(b.Context()); err == nil && !v.Settled(); v = c.Ledger.Cached() {
			time.Sleep(50 * time.Millisecond)
		}
		b.Logf("%s: %.1f s, and %.1f s of CPU", what, time.Since(began).Seconds(), (cpuTime() - cpu).Seconds())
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
	b.Logf("a model has %d bytes, its sums %+v, and its joins %d", last.Model.Bytes, last.Sums, cmp.Or(last.Joins, &ledger.Record{}).Sums.Bytes)
	return c
}

// services returns the services, the busiest first.
func services(b *testing.B, e *query.Engine) (names []string) {
	all, err := e.Sums(b.Context(), query.SumsQuery{Filter: query.Filter{From: minuteAt(10), To: minuteAt(20)}, By: query.ByService, CountsOnly: true})
	if err != nil {
		b.Fatal(err)
	}
	slices.SortFunc(all.Series, func(x, y *query.Series) int { return int(y.Points[0].Count) - int(x.Points[0].Count) })
	for _, s := range all.Series {
		names = append(names, s.Service)
	}
	return names
}

// newNode returns the routes with empty caches, and the default limits of a machine with 4 cores and 16 GiB.
func newNode(c *querytest.Center) http.Handler {
	const memory = 8 << 30
	mux, e := http.NewServeMux(), query.New(c.Ledger, c.Store, query.Limits{MemoryBytes: memory / 4, CacheBytes: memory / 4})
	metrics := prom.New(e, prom.Config{Window: time.Minute, Grace: 20 * time.Second, MaxSamples: memory / 512})
	api.Mount(mux, e)
	webui.Mount(mux, e, nil)
	metrics.Mount(mux)
	jaeger.Mount(mux, e, noRealTraces{}, metrics)
	return mux
}

type noRealTraces struct{ jaeger.Archive }

func (noRealTraces) Search(context.Context, archive.Query) (*archive.Results, error) {
	return &archive.Results{}, nil
}

// ask gets a route for a range that starts at one of five minutes.
func ask(node http.Handler, route, service string) error {
	from, to := minuteAt(firstMinute+rand.IntN(5)).Unix(), minuteAt(lastMinute+1).Unix()
	target := strings.NewReplacer("$service", url.QueryEscape(service), "$from", fmt.Sprint(from), "$to", fmt.Sprint(to), "$recent", fmt.Sprint(to-120)).Replace(route)
	w := httptest.NewRecorder()
	if node.ServeHTTP(w, httptest.NewRequest(http.MethodGet, target, nil)); w.Code != http.StatusOK {
		return fmt.Errorf("%s: %d %s", target, w.Code, w.Body)
	}
	return nil
}

// crowd asks once with empty caches, and then has all operators ask.
func crowd(b *testing.B, ask func() error) {
	var mu sync.Mutex
	var took []time.Duration
	timed := func() (err error) {
		began := time.Now()
		pprof.Do(b.Context(), pprof.Labels("route", b.Name()), func(context.Context) { err = ask() })
		mu.Lock()
		defer mu.Unlock()
		took = append(took, time.Since(began))
		return err
	}
	if err := timed(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(took[0].Seconds()*1e3, "first-ms")
	took = nil
	var asking errgroup.Group
	cpu, end := cpuTime(), time.Now().Add(*length)
	for range *operators {
		asking.Go(func() (err error) {
			for time.Sleep(rand.N(2**pause + 1)); err == nil && time.Now().Before(end); time.Sleep(min(rand.N(2**pause+1), time.Until(end))) {
				err = timed()
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		b.Error(err)
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric((cpuTime()-cpu).Seconds()*1e3/float64(len(took)), "cpu-ms/query")
	b.ReportMetric(0, "ns/op")
}
