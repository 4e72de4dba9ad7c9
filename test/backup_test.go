package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

// follow runs the steps under a heading of the manual's page on backups, each on every center node.
func (s *system) follow(heading, backups string) {
	page, err := os.ReadFile("../docs/reference/backup.md")
	s.must(err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading)
	section, _, _ = strings.Cut(section, "\n## ")
	steps := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	if len(steps) == 0 {
		s.t.Fatalf("the page has no steps under %q", heading)
	}
	for _, step := range steps {
		for _, n := range s.centers() {
			for line := range strings.Lines(step[1]) {
				s.runOn(n, strings.TrimSpace(line), "DATA="+n.DataDir, "BACKUP="+filepath.Join(backups, n.Name+".tar"))
			}
		}
	}
	s.awaitReady(s.centers())
}

// runOn runs a line of shell as if on a node's host.
func (s *system) runOn(n cluster.Process, line string, env ...string) {
	switch line {
	case "systemctl stop tracefold@center":
		_ = s.Signal(n, syscall.SIGTERM) // it may have ended already
		s.await(n.Name+" has stopped", func() bool { return s.Signal(n, 0) != nil })
	case "systemctl start tracefold@center":
		_, err := s.Start(n)
		s.must(err)
	default:
		cmd := exec.Command("sh", "-c", line)
		cmd.Env = append(os.Environ(), env...)
		if out, err := cmd.CombinedOutput(); err != nil {
			s.t.Fatalf("%s: %v\n%s", line, err, out)
		}
	}
}

func TestTheManualsBackupRestoresTheCenter(t *testing.T) {
	testenv.Long(t)
	s, backups := upOnDisk(t, cluster.Local{Regions: 1, Edges: 1, Centers: 3}), t.TempDir()
	// deliver sends some load, requires every promise to hold for it, and returns its windows.
	deliver := func(meanwhile func()) (p period) {
		time.Sleep(time.Until(time.Now().Truncate(window).Add(window))) // so that it has them to itself
		s.records, p.From = nil, time.Now().Truncate(window).Unix()
		s.send(load.Config{Duration: window, Workload: workload.Config{Seed: 7, SpansPerSecond: 1000, Regions: 1, Services: workload.SmallServices}})
		meanwhile() // its windows are not sealed yet
		s.check(check.Config{})
		return period{p.From, p.From + int64(window/time.Second)}
	}
	early := deliver(func() {})
	want := s.answers(early)
	deliver(func() { s.follow("Backing up", backups) })
	late := deliver(func() {})

	s.kill(s.centers()...)
	s.wipe(s.centers()...)
	s.follow("Restoring", backups)

	s.insist("/v1/traces", "application/x-protobuf", exacttest.Request("batch", exacttest.Span{Trace: [16]byte{1}, ID: 1, Name: "tick", End: time.Now()}))
	s.awaitWindows(time.Now())
	if got := s.answers(early); got != want || !strings.Contains(got, "operations ") {
		t.Errorf("the restored center answers\n%.2000s\nwant\n%.2000s", got, want)
	}
	if got := s.rows("windows", late, "state"); strings.TrimSpace(got) != "windows lost" {
		t.Errorf("a window from after the backup shows as %q", got)
	}
	if got := s.rows("operations", lastDay(), "service", "count"); !strings.Contains(got, "operations batch 1\n") {
		t.Errorf("new spans are not counted after the restore:\n%.2000s", got)
	}
}
