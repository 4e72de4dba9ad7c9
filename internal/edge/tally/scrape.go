package tally

import (
	"context"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tracefold/internal/link/live"
)

// ScrapePath serves a region's live counts in Prometheus's formats, with no need of the link.
const ScrapePath = "/metrics/live"

var (
	seriesLabels  = []string{"region", "service_name", "status_code"}
	requestsDesc  = prometheus.NewDesc(live.RequestsName, live.RequestsHelp, seriesLabels, nil)
	durationsDesc = prometheus.NewDesc(live.DurationsName, live.DurationsHelp, seriesLabels, nil)
	completeDesc  = prometheus.NewDesc(live.CompleteName, live.CompleteHelp, seriesLabels[:1], nil)
)

// A classic histogram's bounds are the powers of two from 2^leastBound to 2^greatestBound seconds, as those are bounds of the native one too.
const leastBound, greatestBound = -8, 5

// totals are the counters that a node serves. Only a scrape adds to them, so they cost nothing on a node that is not scraped.
type totals struct {
	mu       sync.Mutex
	services live.Totals
	last     int64 // the latest tick that they have
	complete bool  // in the ticks that the last scrape added
}

// Handler serves ScrapePath.
func (r *Region) Handler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{r})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 2})
}

// catchUp adds the ticks that have ended since the last scrape.
func (r *Region) catchUp(ctx context.Context) {
	const atOnce = 4 // so that a silent writer's waits overlap
	t := &r.totals
	last, _ := r.lastEnded()
	if last <= t.last {
		return
	}
	first := max(t.last+1, last-live.Ticks(writerKeeps)+2)
	if t.last == 0 {
		t.last, first = last-1, last
	}
	t.complete, t.last = first == t.last+1, last
	var adding sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for tick := first; tick <= last; tick++ {
		asking.Go(func() error {
			table, heading := r.sum(ctx, tick)
			report := table.Report(heading)
			r.sums.put(table)
			adding.Lock()
			defer adding.Unlock()
			t.complete = t.services.Add(report) && report.Complete() && t.complete
			return nil
		})
	}
	_ = asking.Wait() // none fails
	t.services.Forget(func(_ string, seen int64) bool { return seen < last-live.Ticks(live.Kept) })
}

type collector struct{ *Region }

func (collector) Describe(ch chan<- *prometheus.Desc) {
	ch <- requestsDesc
	ch <- durationsDesc
	ch <- completeDesc
}

func (c collector) Collect(ch chan<- prometheus.Metric) {
	t := &c.totals
	t.mu.Lock()
	defer t.mu.Unlock()
	c.catchUp(c.cfg.Cluster.Context())
	complete := 0.0
	if t.complete {
		complete = 1
	}
	ch <- prometheus.MustNewConstMetric(completeDesc, prometheus.GaugeValue, complete, c.cfg.Region)
	for name, total := range t.services.Services {
		for status, label := range live.StatusLabels { // also at zero, or a rate would miss a service's first failures
			d := &total.ByStatus[status]
			ch <- prometheus.MustNewConstMetric(requestsDesc, prometheus.CounterValue, float64(d.Count()), c.cfg.Region, name, label)
			if d.Counts != nil {
				ch <- newHistogram(d, c.cfg.Region, name, label)
			}
		}
	}
}

// histogram is a native one with classic buckets too, which client_golang has no constant form of.
type histogram struct {
	prometheus.Metric
	classic []*dto.Bucket
}

func newHistogram(d *live.Durations, labels ...string) histogram {
	var h histogram
	var zeros uint64
	var sum float64
	native := map[int]int64{}
	for bucket, n := range d.All {
		if sum += float64(n) * float64(live.Value(bucket)) / 1e9; bucket == 0 {
			zeros = n
		} else {
			native[bucket-live.BucketOfSecond] = int64(n)
		}
	}
	for power := leastBound; power <= greatestBound; power++ {
		var within uint64
		for bucket, n := range d.All {
			if bucket <= live.BucketOfSecond+power<<live.Scale {
				within += n
			}
		}
		h.classic = append(h.classic, &dto.Bucket{UpperBound: new(math.Ldexp(1, power)), CumulativeCount: &within})
	}
	h.Metric = prometheus.MustNewConstNativeHistogram(durationsDesc, d.Count(), sum, native, nil, zeros, live.Scale, 0, time.Time{}, labels...)
	return h
}

func (h histogram) Write(m *dto.Metric) error {
	if err := h.Metric.Write(m); err != nil {
		return err
	}
	both := proto.CloneOf(m.Histogram)
	both.Bucket, both.CreatedTimestamp, m.Histogram = h.classic, nil, both
	return nil
}
