package test

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

// witnessConfig is a Collector that passes spans on to an edge, and writes them down.
const witnessConfig = `
receivers: {otlp: {protocols: {http: {endpoint: %q}}}}
exporters:
  otlp_grpc: {endpoint: %q, tls: {insecure: true}, sending_queue: {wait_for_result: true}}
  file: {path: %q}
service:
  telemetry: {metrics: {level: none}}
  pipelines: {traces: {receivers: [otlp], exporters: [otlp_grpc, file]}}
`

// apps are the programs of the folder apps, which send to one Collector.
type apps struct {
	*system
	collector string // a URL
	stops     []func()
}

// witness starts the Collector, and returns the file that it writes.
func (a *apps) witness() string {
	dir := a.t.TempDir()
	address, config, truth := freeAddress(a.t), filepath.Join(dir, "collector.yaml"), filepath.Join(dir, "truth.jsonl")
	a.must(os.WriteFile(config, fmt.Appendf(nil, witnessConfig, address, a.edges()[0].OTLPGRPC, truth), 0o600))
	cmd := exec.CommandContext(a.t.Context(), testenv.Program(a.t, "otelcol"), "--config", config)
	a.must(cmd.Start())
	a.stops = append(a.stops, func() { a.must(cmp.Or(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())) })
	await(a.t, "the Collector to listen", func() bool { return listens(address) })
	a.collector = "http://" + address
	return truth
}

// launch starts a program, and returns its URL.
func (a *apps) launch(runtime, file, resource string, env ...string) string {
	cmd := exec.CommandContext(a.t.Context(), runtime, filepath.Join("apps", file))
	cmd.Env = slices.Concat(os.Environ(), env, []string{"OTEL_EXPORTER_OTLP_ENDPOINT=" + a.collector, "OTEL_RESOURCE_ATTRIBUTES=" + resource,
		"OTEL_BSP_SCHEDULE_DELAY=500", "OTEL_BSP_MAX_QUEUE_SIZE=100000"})
	cmd.Stderr = a.t.Output()
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	a.must(cmp.Or(inErr, outErr, cmd.Start()))
	a.stops = append(a.stops, func() { a.must(cmp.Or(in.Close(), cmd.Wait())) })
	port, err := bufio.NewReader(out).ReadString('\n')
	a.must(err)
	return "http://127.0.0.1:" + strings.TrimSpace(port)
}

// shop sends some requests to a gateway, and counts the answers by status code.
func (a *apps) shop(gateway string, requests int) map[int]int64 {
	var next atomic.Int64
	var mu sync.Mutex
	var shoppers sync.WaitGroup
	answers := map[int]int64{}
	for range 4 {
		shoppers.Go(func() {
			for n := int(next.Add(1)); n <= requests; n = int(next.Add(1)) {
				path := fmt.Sprint("/orders/", n)
				if n%7 < 2 {
					path = "/rates?currency=" + []string{"EUR", "USD"}[n%7]
				}
				req, _ := http.NewRequest(http.MethodGet, gateway+path, nil)
				req.Header.Set("X-Tenant", []string{"greedy", "north", "south", "east", "west"}[n%5])
				resp, err := http.DefaultClient.Do(req)
				if err != nil {
					a.t.Error(err)
					return
				}
				_, _ = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
				mu.Lock()
				answers[resp.StatusCode]++
				mu.Unlock()
			}
		})
	}
	shoppers.Wait()
	return answers
}

// appRuntimes installs what the programs need. Call it before t.Parallel, since it replaces what another test's programs would be using.
func appRuntimes(t *testing.T) (node, python string) {
	node, python = testenv.Program(t, "node"), testenv.Program(t, "python-with-opentelemetry")
	output(t, exec.CommandContext(t.Context(), "npm", "ci", "--prefix", "apps", "--ignore-scripts", "--no-audit", "--no-fund"))
	return node, python
}

// Python and Node programs under the real SDKs send through a real Collector. What the center
// exports is held to every fidelity gate, against what the Collector wrote down.
func TestRealApplicationsPassEveryGate(t *testing.T) {
	node, python := appRuntimes(t)
	a := &apps{system: up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})}
	truth, began := a.witness(), time.Now()

	var calls atomic.Int64
	partner := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1)%9 == 0 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer partner.Close()
	billing := func(environment, version string) string {
		return a.launch(python, "billing.py", "service.name=billing,deployment.environment="+environment+",service.version="+version)
	}
	gateway := func(environment string, backends ...string) string {
		return a.launch(node, "gateway.js", "service.name=gateway,deployment.environment.name="+environment, "PARTNER="+partner.URL, "BILLING="+strings.Join(backends, ","))
	}
	stable := billing("production", "1.9.0")
	production := a.shop(gateway("production", stable, stable, stable, stable, billing("production", "2.0.0")), 2500)
	staging := a.shop(gateway("staging", billing("staging", "1.9.0")), 500)
	t.Log("answers in production:", production, "in staging:", staging)
	for _, stop := range slices.Backward(a.stops) {
		stop()
	}

	all := period{began.Truncate(window).Unix(), time.Now().Truncate(window).Add(2 * window).Unix()}
	a.awaitApplied(all)
	a.requireAnswers(all, map[string]map[int]int64{"production": production, "staging": staging}, calls.Load())
	regenerated := filepath.Join(t.TempDir(), "regenerated.jsonl")
	a.must(os.WriteFile(regenerated, a.export(all.From, all.To), 0o600))
	report := a.run("fidelity", truth, "--regenerated", regenerated, "--window", window.String())
	if t.Log("\n", report); strings.Contains(report, "FLAGGED") {
		t.Error("a service was flagged")
	}
}
