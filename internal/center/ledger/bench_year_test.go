package ledger_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/base/vfs"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/sums"
	"tracefold/internal/testenv"
)

// BenchmarkReplayedYear times the first request for a week and for a year of the median service and of the busiest, one request at a time.
// Only those two have rows. Every block repeats the same minutes, so its histograms have fewer buckets than a real one's would.
func BenchmarkReplayedYear(b *testing.B) {
	if *modelDir == "" {
		b.Skip("it needs -models DIR, after BenchmarkJoins has run there")
	}
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	_, block := replayed(must)
	x, err := sums.ReadIndex(block.Data[:block.IndexBytes])
	must(err)
	var services, names []string
	sizes := map[string]int{}
	for i := range x.Len() {
		if size := int(x.Offset(sums.Operations, i+1) - x.Offset(sums.Operations, i)); size > 0 {
			services, sizes[x.Service(i)] = append(services, x.Service(i)), size
		}
	}
	slices.SortFunc(services, func(a, b string) int { return sizes[a] - sizes[b] })
	services = []string{services[len(services)/2], services[len(services)-1]}
	block, err = ledger.OnlyServices(block, func(service string) bool { return slices.Contains(services, service) })
	must(err)
	for region := range regions {
		names = append(names, fmt.Sprint("r", region))
	}
	end := minuteAt(50)
	c := querytest.OnDisk(b, vfs.OS(b.TempDir()), ledger.Config{Now: func() time.Time { return end }})
	c.Ledger.StopCompacting()
	must(c.Ledger.ReplayHistory(b.Context(), names, block, end))
	idle, stop := context.WithCancel(b.Context())
	stop()
	routes := newNode(idle, c)

	const day = 24 * time.Hour
	for _, reach := range [][2]time.Duration{{7 * day, time.Hour}, {365 * day, day}} {
		from, step := end.Add(-reach[0]), int(reach[1].Seconds())
		period := fmt.Sprintf("service=SERVICE&from=%d&to=%d", from.Unix(), end.Unix())
		p99 := func(by string) string {
			return fmt.Sprintf("/api/v1/query_range?start=%d&end=%d&step=%d&query=%s", ledger.Floor(from, reach[1]).Unix(), ledger.Floor(end, reach[1]).Unix(), step,
				url.QueryEscape(fmt.Sprintf(`histogram_quantile(0.99, sum by (%s) (rate(traces_spanmetrics_latency{service="SERVICE"}[%ds])))`, by, step)))
		}
		for _, route := range [][2]string{
			{"charts", "/ui/api/series?" + period}, {"windows", "/ui/api/windows?" + period}, {"operations", "/ui/api/breakdown?by=operation&" + period},
			{"edges", "/tracefold/v1/edges?" + period}, {"p99", p99("")}, {"p99 by operation", p99("span_name")},
		} {
			fmt.Printf("%3d days  %-18s", reach[0]/day, route[0])
			for _, service := range services {
				w, began, cpu := httptest.NewRecorder(), time.Now(), testenv.CPUTime()
				pprof.Do(b.Context(), pprof.Labels("route", route[0]), func(ctx context.Context) {
					routes.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, strings.ReplaceAll(route[1], "SERVICE", service), http.NoBody))
				})
				if w.Code != http.StatusOK {
					b.Errorf("%s: %.300s", route[0], w.Body)
				}
				fmt.Printf("%7d ms %6d CPU-ms %6d kB", time.Since(began).Milliseconds(), (testenv.CPUTime() - cpu).Milliseconds(), w.Body.Len()/1000)
			}
			fmt.Println()
		}
	}
}
