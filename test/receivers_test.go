package test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/notify"
	"tracefold/internal/center/notify/notifytest"
	"tracefold/internal/node/access"
	"tracefold/internal/node/config"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

// The demo's incident has three causes, in three services. Meanwhile Prometheus goes away, and the nodes that send are killed.
func TestPrometheusGetsEverySpanAndEachCauseOfTheIncidentPagesOnce(t *testing.T) {
	t.Parallel()
	prometheus, manager := notifytest.StartPrometheus(t, ""), notifytest.StartAlertmanager(t)
	target, _ := url.Parse(prometheus.URL)
	var away atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if away.Load() {
			http.Error(w, "down for repair", http.StatusServiceUnavailable)
		} else {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	s := start(t, cluster.Local{Regions: 2, Edges: 1, Centers: 3, Settings: config.Node{
		Window: window, Grace: grace,
		RemoteWrite: config.RemoteWrite{URL: proxy.URL + "/api/v1/write"}, Alertmanager: config.Alertmanager{URLs: []string{manager.URL}},
	}})
	receiver := func(kind string, test func(notify.Health) bool) (h notify.Health) {
		notifytest.Await(t, func() error {
			var answer struct{ Receivers []notify.Health }
			err := access.Client{URL: s.center}.GetJSON(t.Context(), notify.Path, &answer)
			for _, h = range answer.Receivers {
				if h.Kind == kind && h.Node != "" && test(h) {
					return nil
				}
			}
			return fmt.Errorf("%+v, %w", answer, err)
		})
		return h
	}
	// replaceSender kills the node that sends to a receiver, and starts it again once another has taken over.
	replaceSender := func(kind string) {
		centers, first := s.Select(pki.Center, ""), receiver(kind, func(notify.Health) bool { return true }).Node
		i := slices.IndexFunc(centers, func(p cluster.Process) bool { return p.Name == first })
		s.center = "http://" + centers[(i+1)%len(centers)].HTTP
		s.kill(centers[i])
		receiver(kind, func(h notify.Health) bool { return h.Node != first })
		s.restart(centers[i])
	}

	onset := time.Now().Add(8 * window)
	traffic := workload.Config{Seed: 1, Variant: workload.Incident, Onset: onset, SpansPerSecond: 5000, Regions: 2, Services: workload.SmallServices}
	causes := map[string]string{}
	for _, c := range workload.New(traffic).Causes() {
		causes[c.Service] = c.Key + "=" + c.Value
	}
	var sending sync.WaitGroup
	var acknowledged atomic.Int64
	sending.Go(func() {
		s.send(load.Config{Duration: 20 * window, Workload: traffic, OnSecond: func(second load.Second) { acknowledged.Add(second.Spans) }})
	})
	defer sending.Wait()

	receiver(notify.RemoteWrite, func(h notify.Health) bool { return h.SentUntil["r1"].After(onset.Add(-6 * window)) })
	away.Store(true)
	receiver(notify.RemoteWrite, func(h notify.Health) bool { return h.Error != "" })
	if status := s.run("status", "--center", s.center); !strings.Contains(status, "down for repair") || !strings.Contains(status, "Alertmanager at "+manager.URL) {
		t.Errorf("status prints:\n%s", status)
	}
	replaceSender(notify.RemoteWrite)
	receiver(notify.Alertmanager, func(h notify.Health) bool { return h.Firing > 0 }) // so windows were applied all the while
	away.Store(false)
	replaceSender(notify.Alertmanager)

	sending.Wait()
	end := time.Now()
	for service, cause := range causes {
		var alert notifytest.Page
		notifytest.Await(t, func() error {
			firing := manager.Firing(t)
			for _, alert = range firing {
				if alert.Labels["service"] == service && strings.Contains(alert.Annotations["cause"], cause) {
					return nil
				}
			}
			return fmt.Errorf("no alert names %s in %s: %+v", cause, service, firing)
		})
		_, id, _ := strings.Cut(alert.Annotations["trace"], "/trace?id=")
		var trace archive.Summary
		if s.get(archive.Path+"/"+id, &trace); trace.ID != id || trace.Spans == 0 {
			t.Errorf("%+v links to %+v", alert, trace)
		}
	}
	// The load's end is a change too. That no other service pages is tested in package alerts, where no clock decides the traffic.
	notifytest.Await(t, func() error {
		pages := map[string]int{}
		for _, page := range manager.Pages("firing") {
			if service := page.Labels["service"]; causes[service] != "" && page.Labels["measure"] != "less_traffic" {
				pages[service]++
			}
		}
		if !maps.EqualFunc(pages, causes, func(n int, _ string) bool { return n == 1 }) {
			return fmt.Errorf("the pages were %+v", manager.Pages("firing"))
		}
		return nil
	})

	// The load dates some spans up to a few seconds ahead.
	h := receiver(notify.RemoteWrite, func(h notify.Health) bool {
		return h.SentUntil["r1"].After(end.Add(window)) && h.SentUntil["r2"].After(end.Add(window))
	})
	var counted api.Operations
	s.get("/tracefold/v1/operations", &counted)
	want, total := map[string]float64{}, 0.0
	for _, o := range counted.Operations {
		want[fmt.Sprintf("{region=%q, service_name=%q}", o.Region, o.Service)] += float64(o.Count)
		total += float64(o.Count)
	}
	got := prometheus.Query(`sum by (region, service_name) (max_over_time(traces_span_metrics_calls_total[1h]) - min_over_time(traces_span_metrics_calls_total[1h]))`, time.Now())
	if !maps.Equal(got, want) || total != float64(acknowledged.Load()) || h.Refusal != "" {
		t.Errorf("of %d spans the center has %v:\n%v\nand Prometheus:\n%v\n%+v", acknowledged.Load(), total, want, got, h)
	}
	if requests := prometheus.Query(`sum(increase(tracefold_live_requests_total[1h]))`, time.Now())["{}"]; requests == 0 || requests > total {
		t.Errorf("Prometheus has %v live requests, of %v spans", requests, total)
	}
	if resets := prometheus.Query(`sum(resets(traces_span_metrics_calls_total[1h]))`, time.Now()); resets["{}"] != 0 {
		t.Errorf("%v counters fell", resets)
	}
}
