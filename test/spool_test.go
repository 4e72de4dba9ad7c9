package test

import (
	"fmt"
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
	address, file := freeAddress(s.t), filepath.Join(s.t.TempDir(), "collector.yaml")
	s.must(os.WriteFile(file, fmt.Appendf(nil, collectorConfig, address, target.OTLPGRPC), 0o600))
	cmd := exec.CommandContext(s.t.Context(), testenv.Program(s.t, "otelcol"), "--config", file)
	if err := cmd.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = cmd.Wait() }) // it is killed
	s.await("the Collector listens", func() bool { return listens(address) })
	return address
}

// smallSpool holds about eight windows of an audited run.
const smallSpool = 1600 << 10

func TestLinkCutUntilTheSpoolIsFull(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1, Settings: config.Node{SpoolBytes: smallSpool}})
	record := s.audited(audit.Config{Terms: audit.Terms{MayCoarsen: true}, Collector: s.collector(s.edges()[0])}, func(a *audit.Audit) {
		s.link("r1", "cut")
		comesTrue(4*time.Minute, time.Second, a.PushedBack)
		faultLasts(settle)
		status := s.regionStatus()
		if t.Log(s.run("status", "--edge", s.edges()[0].HTTP)); status.SpoolBytes > smallSpool {
			t.Errorf("the spool holds %d bytes", status.SpoolBytes)
		}
		s.link("r1", "heal")
	})
	if !slices.ContainsFunc(finalWindows(record), func(w audit.Window) bool { return strings.Contains(fmt.Sprint(w.Incomplete), "spool") }) {
		t.Error("no window says that the spool was full")
	}
}
