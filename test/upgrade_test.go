package test

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"tracefold/internal/node/pki"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
)

// releases are the commits that users may be running, the oldest first.
var releases = []string{"2a0b32d", "2416ff7", "732badbd", "c298602d", "1672ed94", "0ab53f81"}

// spawn starts a program that is interrupted when the test ends.
func spawn(t *testing.T, log, program string, args ...string) {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = out, out, 20*time.Second
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGINT) }
	if err := cmp.Or(err, cmd.Start(), out.Close()); err != nil {
		t.Error(err)
		return
	}
	t.Cleanup(func() {
		if _ = cmd.Wait(); t.Failed() {
			text, _ := os.ReadFile(log)
			t.Logf("%s ends:\n%s", log, text[max(0, len(text)-3000):])
		}
	})
}

// replaceBuild stops some nodes of the released build together, and starts them with this one.
func (s *system) replaceBuild(nodes ...cluster.Process) {
	for _, n := range nodes {
		s.must(syscall.Kill(n.PID, syscall.SIGTERM))
	}
	for _, n := range nodes {
		await(s.t, n.Name+" to end", func() bool { return errors.Is(syscall.Kill(n.PID, 0), syscall.ESRCH) })
	}
	for _, n := range nodes {
		spawn(s.t, n.Log, binary, n.Command[1:]...)
	}
	for _, n := range nodes {
		await(s.t, n.Name+" to be ready", func() bool {
			resp, err := http.Get("http://" + n.HTTP + "/readyz")
			return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
		})
	}
}

// The released build has stored windows, a spool that it cannot deliver, and segments that it has not sealed.
// It is upgraded under load, as the changelog says: the center first, and then the whole region.
// What the released center answered about earlier traffic must still be the answer afterwards.
func TestUpgradeFromEachReleaseUnderLoad(t *testing.T) {
	t.Parallel()
	for _, released := range releases {
		t.Run(released, func(t *testing.T) { upgradeUnderLoad(t, released) })
	}
}

// upReleased starts a cluster of a released build, with three edges in each region and three center nodes.
func upReleased(t *testing.T, released string, regions int) *system {
	old, dir := testenv.BuildRelease(t, "..", released), t.TempDir()
	spawn(t, filepath.Join(dir, "up.log"), old, "cluster", "up", "--dir", dir, fmt.Sprint("--regions=", regions), "--edges=3", "--centers=3", "--window", window.String(), "--grace", grace.String())
	s := &system{Running: new(cluster.Running), t: t}
	await(t, "the released cluster", func() bool {
		var err error
		s.Manifest, err = cluster.ReadManifest(dir)
		return err == nil
	})
	found, centers, err := load.ReadCluster(dir)
	if err != nil {
		t.Fatal(err)
	}
	s.regions, s.center = found, centers[0]
	return s
}

func upgradeUnderLoad(t *testing.T, released string) {
	t.Parallel()
	s := upReleased(t, released, 1)
	requireMended := func() {}
	if released == spoilsIndexes {
		requireMended = s.spoilWindow()
	}
	s.send(load.Config{Duration: window, Workload: lightLoad})
	_, from, to := s.recorded()
	earlier := period{from, to}
	s.awaitApplied(period{from, time.Now().Unix() + 1}) // with any spans that came late
	answers := func() string {
		return s.rows("operations", earlier, "service", "operation", "count", "errors", "p50_ns", "p99_ns") +
			s.rows("profiles", earlier, "service", "type", "profiles", "samples", "nanos") + s.stacks(earlier)
	}
	before := answers()
	if !strings.Contains(before, "operations ") {
		t.Fatal("the released center has no operations")
	}

	began := time.Now()
	s.underLoad(70*time.Second, func() {
		trafficFlows(grace + window)
		s.awaitDecided(began)
		s.replaceBuild(s.Select(pki.Center, "")...)
		betweenFaults(2 * window)
		s.cutUntilSpooled(3 * window)
		s.replaceBuild(s.edges()...)
		faultLasts(window)
		s.link("r1", "heal")
	})
	if out := s.run("status", "--center", s.center); !strings.Contains(out, "3 of 3 up") {
		t.Error(out)
	}
	if diff := gocmp.Diff(before, answers()); diff != "" {
		t.Errorf("the earlier answers changed (-before +after):\n%s", diff)
	}
	requireMended()
}

// The center is upgraded first, so it must take the last release's deliveries. A node that is upgraded out of turn must say so (Y131).
func TestAnUpgradeThatIsHalfDone(t *testing.T) {
	t.Parallel()
	s := upReleased(t, releases[len(releases)-1], 1)
	s.replaceBuild(s.centers()...)
	s.underLoad(3*window, func() {})

	early := s.edges()[0]
	s.must(syscall.Kill(early.PID, syscall.SIGTERM))
	await(t, early.Name+" to end", func() bool { return errors.Is(syscall.Kill(early.PID, 0), syscall.ESRCH) })
	spawn(t, early.Log, binary, early.Command[1:]...)
	s.awaitLog(early, "runs another release of tracefold")
	s.awaitLog(early, "of another release of tracefold was refused")
	log, err := os.ReadFile(early.Log)
	_, sinceStop, _ := strings.Cut(string(log), "Stopped")
	if s.must(err); strings.Contains(sinceStop, "empty disk") {
		t.Errorf("it advises an empty disk:\n%s", sinceStop)
	}
}
