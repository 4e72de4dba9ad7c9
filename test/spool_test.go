package test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

// The Collector answers only once an edge has, so its answer is an acknowledgement too.
const collectorConfig = `
receivers: {otlp: {protocols: {http: {endpoint: %q}}}}
exporters:
  otlp_grpc:
    endpoint: %q
    tls: {insecure: true}
    sending_queue: {wait_for_result: true, queue_size: 100000}
service:
  telemetry: {metrics: {level: none}}
  pipelines: {traces: {receivers: [otlp], exporters: [otlp_grpc]}}
`

// collector starts an OpenTelemetry Collector in front of an edge, and returns its address.
func (s *system) collector(target cluster.Process) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		s.t.Fatal(err)
	}
	address, file := listener.Addr().String(), filepath.Join(s.t.TempDir(), "collector.yaml")
	s.must(listener.Close())
	s.must(os.WriteFile(file, fmt.Appendf(nil, collectorConfig, address, target.OTLPGRPC), 0o600))
	cmd := exec.CommandContext(s.t.Context(), testenv.Program(s.t, "otelcol"), "--config", file)
	if err := cmd.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = cmd.Wait() }) // it is killed
	for range 600 {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return address
		}
		time.Sleep(100 * time.Millisecond)
	}
	s.t.Fatal("the Collector does not listen")
	return ""
}

func TestLinkCutUntilTheSpoolIsFull(t *testing.T) {
	const bound = 1600 << 10 // about eight windows
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1, Settings: config.Node{SpoolBytes: bound}})
	record := s.audited(audit.Config{Terms: audit.Terms{MayCoarsen: true}, Collector: s.collector(s.edges()[0])}, func(a *audit.Audit) {
		s.link("r1", "cut")
		for end := time.Now().Add(4 * time.Minute); !a.PushedBack() && time.Now().Before(end); {
			time.Sleep(time.Second)
		}
		time.Sleep(settle)
		status := s.regionStatus()
		if t.Log(s.run("status", "--edge", s.edges()[0].HTTP)); status.SpoolBytes > bound {
			t.Errorf("the spool holds %d bytes", status.SpoolBytes)
		}
		s.link("r1", "heal")
	})
	if !slices.ContainsFunc(finalWindows(record), func(w audit.Window) bool { return strings.Contains(fmt.Sprint(w.Incomplete), "spool") }) {
		t.Error("no window says that the spool was full")
	}
}
