package test

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/api"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

// answerOf returns the series of an instant query of a center or a Prometheus, or none if it does not answer.
func answerOf(address, expr string) []sample {
	resp, err := http.Get(address + "/api/v1/query?query=" + url.QueryEscape(expr))
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	var answer struct{ Data struct{ Result []sample } }
	_ = json.NewDecoder(resp.Body).Decode(&answer) // or there are none
	return answer.Data.Result
}

func (s *system) awaitLive(address, expr string) {
	s.t.Helper()
	await(s.t, expr, func() bool { return len(answerOf(address, expr)) > 0 })
}

func TestEveryCenterNodeHasLiveCountsThatEqualTheExactOnes(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	s.awaitLive(s.center, "tracefold_live_complete == 1")
	from := time.Now().Add(-window).Truncate(window).Unix()
	s.send(load.Config{Duration: 2 * window, Workload: workload.Config{Seed: 3, Variant: "fleet", SpansPerSecond: 1000, Services: workload.SmallServices}})
	to := time.Now().Add(window).Truncate(window).Unix()
	s.awaitDelivery(from, to)
	var exact api.Operations
	s.get(fmt.Sprintf("/tracefold/v1/operations?kind=served&from=%d&to=%d", from, to), &exact)
	want := map[string]float64{}
	for _, op := range exact.Operations {
		if want[op.Service] += float64(op.Count); op.Errors > 0 {
			want[op.Service+" failed"] += float64(op.Errors)
		}
	}
	for _, n := range s.centers() {
		got := map[string]float64{}
		for _, series := range answerOf("http://"+n.HTTP, "tracefold_live_requests_total") {
			service := series.Metric["service_name"]
			if got[service] += series.value(); series.Metric["status_code"] == "STATUS_CODE_ERROR" {
				got[service+" failed"] += series.value()
			}
		}
		if len(want) < 10 || !maps.Equal(got, want) {
			t.Errorf("%s has the live counts\n%v\nand the exact ones are\n%v", n.Name, got, want)
		}
	}
}

// serveRequests sends requests of a second and a half that have just ended.
func (s *system) serveRequests(service string, n int, status ptrace.StatusCode) {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", service)
	for range n {
		var id pcommon.TraceID
		_, _ = rand.Read(id[:]) // it never fails
		span := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		span.SetTraceID(id)
		span.SetSpanID(pcommon.SpanID{1})
		span.SetKind(ptrace.SpanKindServer)
		span.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now().Add(-1500 * time.Millisecond)))
		span.SetEndTimestamp(span.StartTimestamp() + 1500e6)
		span.Status().SetCode(status)
	}
	request, _ := new(ptrace.ProtoMarshaler).MarshalTraces(traces) // it cannot fail
	s.ingest(request)
}

func TestARegionsOwnPrometheusAlertsWhileItsLinkIsCut(t *testing.T) {
	program := testenv.Program(t, "prometheus")
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	s.awaitLive(s.center, "tracefold_live_complete == 1")
	s.link("r1", "cut")

	dir := t.TempDir()
	rules, err := filepath.Abs("../deploy/live-alerts.yaml")
	settings := fmt.Sprintf("rule_files: [%q]\nscrape_configs:\n- {job_name: live, metrics_path: /metrics/live, scrape_interval: 2s, static_configs: [{targets: [%q]}]}\n", rules, s.edges()[2].HTTP)
	if err := cmp.Or(err, os.WriteFile(filepath.Join(dir, "prometheus.yaml"), []byte(settings), 0o644)); err != nil {
		t.Fatal(err)
	}
	address := freeAddress(t)
	prometheus := exec.CommandContext(t.Context(), program, "--config.file=prometheus.yaml", "--storage.tsdb.path=data", "--enable-feature=native-histograms", "--web.listen-address="+address)
	if prometheus.Dir = dir; prometheus.Start() != nil {
		t.Fatal("Prometheus does not start")
	}
	t.Cleanup(func() { _ = prometheus.Wait() }) // the test's context has killed it
	local := "http://" + address

	s.awaitLive(local, "tracefold_live_complete == 1")
	for n := 100; n <= 200; n += 100 { // Prometheus sees no increase in a series' first sample
		s.serveRequests("shop", 100, ptrace.StatusCodeUnset)
		s.awaitLive(local, fmt.Sprintf(`tracefold_live_requests_total{region="r1", service_name="shop", status_code="STATUS_CODE_UNSET"} == %d`, n))
	}
	s.awaitLive(local, `increase(tracefold_live_requests_total[4m] offset 30s) >= 50`) // which the rule takes for usual
	if firing := answerOf(local, `ALERTS{alertstate="firing"}`); len(firing) > 0 {
		t.Errorf("%v fire in a healthy region", firing)
	}
	if p50 := answerOf(local, `histogram_quantile(0.5, tracefold_live_request_seconds)`); len(p50) != 1 || math.Abs(p50[0].value()/1.5-1) > 0.045 {
		t.Errorf("the median of requests of 1.5 s is %v", p50)
	}
	s.serveRequests("shop", 50, ptrace.StatusCodeError)
	s.awaitLive(local, `ALERTS{alertname="RequestsFailNow", alertstate="firing", region="r1", service_name="shop"}`)

	s.awaitLive(s.center, "tracefold_live_complete == 0")
	if got := answerOf(s.center, "rate(tracefold_live_requests_total[30s])"); len(got) > 0 {
		t.Errorf("during the cut the center has %v", got)
	}
}
