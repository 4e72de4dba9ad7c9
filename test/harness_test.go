// Package test runs the real binary: every node is a process, with its own sockets and disk.
package test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tracefold/internal/node/config"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

// Short windows keep the tests short.
const (
	window = 5 * time.Second
	grace  = 10 * time.Second
)

var binary string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return
	}
	if err := keepFilesInMemory(); err != nil {
		panic(err)
	}
	dir, err := os.MkdirTemp(os.Getenv("GOTMPDIR"), "tracefold-test-") // beside the tests' directories, which link to the binary
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "tracefold")
	if out, err := exec.Command("go", "build", "-o", binary, "../cmd/tracefold").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	m.Run()
}

// system is a running cluster, and the records of what was sent to it.
type system struct {
	*cluster.Running
	t       *testing.T
	dir     string
	regions []load.Region
	center  string // a URL
	records []string
	variant workload.Variant // of the load beside an audit
}

// up starts a cluster that stops when the test ends. It fills in the directory, the binary, the window and the grace.
func up(t *testing.T, local cluster.Local) *system {
	t.Parallel()
	local.Settings.Window, local.Settings.Grace = window, grace
	return start(t, local)
}

// start is up for a test that chooses its own window and grace.
func start(t *testing.T, local cluster.Local) *system {
	if local.Binary = binary; local.Dir == "" {
		local.Dir = t.TempDir()
	}
	if local.Settings.LinkRate == 0 {
		local.Settings.LinkRate = config.DefaultLinkRate
	}
	running, err := local.Up(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	s := &system{Running: running, t: t, dir: local.Dir}
	t.Cleanup(s.stop)
	regions, centers, err := load.ReadCluster(local.Dir)
	if err != nil {
		t.Fatal(err)
	}
	s.regions, s.center = regions, centers[0]
	return s
}

func (s *system) stop() {
	s.Stop()
	if !s.t.Failed() {
		return
	}
	for _, n := range s.Nodes {
		log, _ := os.ReadFile(n.Log) // a node that never started has none
		s.t.Logf("the log of %s ends:\n%s", n.Name, log[max(0, len(log)-3000):])
	}
}

// newRecord returns a file that check will read.
func (s *system) newRecord() *os.File {
	f, err := os.Create(filepath.Join(s.t.TempDir(), "record"))
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { f.Close() })
	s.records = append(s.records, f.Name())
	return f
}

// send runs a load, by default to every region, and records it.
func (s *system) send(cfg load.Config) load.Report {
	if cfg.Record = s.newRecord(); cfg.Regions == nil {
		cfg.Regions = s.regions
	}
	report, err := load.Run(s.t.Context(), cfg)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Log("\n", report)
	return report
}

// check holds everything recorded so far to the promises, with percentiles within 1.1%
// and data at most three minutes old.
func (s *system) check(cfg check.Config) *check.Result {
	cfg.Records, cfg.Center, cfg.Window, cfg.Grace = s.records, s.center, window, grace
	cfg.MaxError, cfg.MaxAge, cfg.Export = 0.011, 3*time.Minute, check.ExportCommand(binary, "", "--center", s.center)
	result, err := check.Run(s.t.Context(), cfg)
	if err != nil {
		s.t.Fatal(err)
	}
	if s.t.Log("\n", result); !result.Passed {
		s.t.Error("a promise was broken")
	}
	return result
}

// get decodes the answer of one of the center's routes.
func (s *system) get(path string, answer any) {
	resp, err := http.Get(s.center + path)
	if err != nil {
		s.t.Fatal(err)
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(resp.Body).Decode(answer); err != nil || resp.StatusCode != http.StatusOK {
		s.t.Fatalf("GET %s: %s, %v", path, resp.Status, err)
	}
}
