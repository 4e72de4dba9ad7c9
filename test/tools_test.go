package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"go.opentelemetry.io/collector/pdata/ptrace/ptraceotlp"
	"go.yaml.in/yaml/v3"
	"google.golang.org/grpc"
	_ "google.golang.org/grpc/encoding/gzip" // for the Collector's requests

	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

var lightLoad = workload.Config{Seed: 5, SpansPerSecond: 1000, Services: workload.SmallServices}

func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, out)
	}
	return string(out)
}

func listen(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// freeAddress returns an address for another program to listen on. No other test or outgoing connection can take it first.
func freeAddress(t *testing.T) string {
	claims := new(cluster.Claims)
	t.Cleanup(claims.Release)
	address, err := claims.Free()
	if err != nil {
		t.Fatal(err)
	}
	return address
}

// agent runs a Collector with the configuration in deploy/, and returns where it listens.
func agent(t *testing.T, edges string, env ...string) load.Node {
	addrs := []string{freeAddress(t), freeAddress(t)}
	var log bytes.Buffer
	cmd := exec.CommandContext(t.Context(), "otelcol", "--config", "../deploy/collector.yaml", "--set", "service.telemetry.metrics.level=none")
	cmd.Env = append(os.Environ(), "AGENT_GRPC="+addrs[0], "AGENT_HTTP="+addrs[1], "AGENT_QUEUE="+t.TempDir(), "TRACEFOLD_EDGES="+edges, "TRACEFOLD_TOKEN=none")
	if len(env) == 0 {
		env = []string{"TRACEFOLD_PLAIN=true"}
	}
	cmd.Env = append(cmd.Env, env...)
	if cmd.Stderr = &log; cmd.Start() != nil {
		t.Fatal("otelcol does not start")
	}
	t.Cleanup(func() {
		if _ = cmd.Wait(); t.Failed() {
			t.Logf("the Collector's log ends:\n%s", log.Bytes()[max(0, log.Len()-3000):])
		}
	})
	await(t, "the Collector to listen", func() bool { return listens(addrs[0]) && listens(addrs[1]) })
	return load.Node{GRPC: addrs[0], HTTP: addrs[1]}
}

type spanCounter struct {
	ptraceotlp.UnimplementedGRPCServer
	atomic.Int64
}

func (c *spanCounter) Export(_ context.Context, r ptraceotlp.ExportRequest) (ptraceotlp.ExportResponse, error) {
	c.Add(int64(r.Traces().SpanCount()))
	return ptraceotlp.NewExportResponse(), nil
}

// Spans go in through a real Collector, while its edge is down for a time, and out through another.
func TestCollectorInFrontAndBehind(t *testing.T) {
	testenv.Program(t, "otelcol")
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	edge, region := s.Select(pki.Edge, "r1")[0], s.regions[0]
	region.Nodes = []load.Node{agent(t, edge.OTLPGRPC)}
	s.kill(edge)
	report := s.send(load.Config{Regions: []load.Region{region}, Duration: window, Workload: lightLoad, NoProfiles: true})
	s.restart(edge)
	_, from, to := s.recorded()
	await(t, "the Collector's queue to be counted", func() bool {
		total := s.promQL(to, "sum(increase(traces_spanmetrics_calls_total[%ds]))", to-from)
		return len(total) == 1 && total[0].value() >= float64(report.Spans)
	})
	want, _, _ := s.recorded()
	s.agreeOnOperations(want, from, to)

	counter, server, l := &spanCounter{}, grpc.NewServer(), listen(t)
	ptraceotlp.RegisterGRPCServer(server, counter)
	go server.Serve(l) //nolint:errcheck // it ends with the test
	defer server.Stop()
	behind := agent(t, l.Addr().String())
	for _, endpoint := range []string{"grpc://" + behind.GRPC, "http://" + behind.HTTP} {
		s.export(from, to, "--endpoint", endpoint)
		await(t, "the export to "+endpoint, func() bool { return counter.Load() >= report.Spans })
		if n := counter.Swap(0); n != report.Spans {
			t.Errorf("%s passed on %d spans of %d", endpoint, n, report.Spans)
		}
	}
}

func TestPprofRecallAndOwnMetrics(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 1})
	s.send(load.Config{Duration: 2 * window, Workload: lightLoad})
	s.check(check.Config{})

	t.Run("go tool pprof", func(t *testing.T) {
		cmd := exec.Command("go", "tool", "pprof", "-top", "-nodecount=5", s.center+"/tracefold/v1/profile")
		cmd.Env = append(os.Environ(), "PPROF_TMPDIR="+t.TempDir())
		out := output(t, cmd)
		if !regexp.MustCompile(`(?s)Type: cpu.*of [1-9][0-9.]*(s|mins|hrs) total.*flat%.*\d% +\w`).MatchString(out) || strings.Contains(out, "symboliz") {
			t.Errorf("pprof printed:\n%s", out)
		}
	})
	t.Run("Jaeger recalls a real trace by a short id", func(t *testing.T) {
		const id = "008e00000000000000000000000000a1" // which no sample keeps
		now := time.Now().UnixNano()
		body := fmt.Sprintf(`{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":%q,"spanId":"00000000000000b2","name":"once",
			"startTimeUnixNano":"%d","endTimeUnixNano":"%d"}]}]}]}`, id, now-7e6, now)
		resp, err := http.Post("http://"+s.regions[0].Nodes[0].HTTP+"/v1/traces", "application/json", strings.NewReader(body))
		if err != nil || resp.Body.Close() != nil || resp.StatusCode != http.StatusOK {
			t.Fatal(resp, err)
		}
		await(t, "the recall", func() bool {
			return strings.Contains(fetch(t, s.center+"/api/traces/"+strings.ToUpper(id[2:])), `"traceID":"`+id+`","spanID":"00000000000000b2","operationName":"once"`)
		})
		if miss := fetch(t, s.center+"/api/v3/traces/8e"); !strings.Contains(miss, `"httpCode":404`) || !strings.Contains(miss, "; r1: ") {
			t.Errorf("a miss does not say why: %s", miss)
		}
	})
	t.Run("the alerts and the dashboard name only metrics that exist", func(t *testing.T) {
		// Only a center with a bucket has the second, and TestACenterIsRebuiltFromSeaweedFS asks for it.
		served := "\nup 1\n" + bucketMetric + " 1\n" + fetch(t, s.center+"/metrics") + fetch(t, "http://"+s.regions[0].Nodes[0].HTTP+"/metrics")
		for _, text := range deployedQueries(t) {
			expr, err := parser.NewParser(parser.Options{}).ParseExpr(strings.ReplaceAll(text, "$__rate_interval", "1m"))
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
				if n, ok := node.(*parser.VectorSelector); ok && !strings.Contains(served, "\n"+n.Name+" ") && !strings.Contains(served, "\n"+n.Name+"{") {
					t.Errorf("no node serves %s", n.Name)
				}
				return nil
			})
		}
	})
}

func fetch(t *testing.T, url string) string {
	resp, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(body)
}

func deployedQueries(t *testing.T) (all []string) {
	type queries []struct{ Expr string }
	var found struct {
		Groups []struct{ Rules queries }
		Panels []struct{ Targets queries }
	}
	for name, decode := range map[string]func([]byte, any) error{"alerts.yaml": yaml.Unmarshal, "dashboard.json": json.Unmarshal} {
		text, err := os.ReadFile(filepath.Join("../deploy", name))
		if err == nil {
			err = decode(text, &found)
		}
		if err != nil {
			t.Fatal(name, ": ", err)
		}
	}
	var list queries
	for _, g := range found.Groups {
		list = append(list, g.Rules...)
	}
	for _, p := range found.Panels {
		list = append(list, p.Targets...)
	}
	for _, q := range list {
		all = append(all, q.Expr)
	}
	if len(found.Groups) == 0 || len(found.Panels) == 0 {
		t.Fatal("the alerts or the panels are missing")
	}
	return all
}

func TestAlertRules(t *testing.T) {
	testenv.Program(t, "promtool")
	for _, args := range []string{"check config --syntax-only prometheus.yaml", "check rules alerts.yaml live-alerts.yaml", "test rules alerts_test.yaml"} {
		cmd := exec.Command("promtool", strings.Fields(args)...)
		cmd.Dir = "../deploy"
		output(t, cmd)
	}
}

func TestSystemdUnit(t *testing.T) {
	testenv.Program(t, "systemd-analyze")
	unit, err := os.ReadFile("../deploy/tracefold@.service")
	if err != nil || !bytes.Contains(unit, []byte("\nRestart=always\n")) {
		t.Fatal("the unit must restart a node that exits: ", err)
	}
	path := filepath.Join(t.TempDir(), "tracefold@edge.service")
	if err := os.WriteFile(path, bytes.Replace(unit, []byte("/usr/local/bin/tracefold"), []byte(binary), 1), 0o644); err != nil {
		t.Fatal(err)
	}
	if out := output(t, exec.Command("systemd-analyze", "verify", path)); strings.Contains(out, "tracefold@") {
		t.Error(out)
	}
}
