package test

import (
	"net/http"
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

	"tracefold/internal/edge"
	"tracefold/internal/node/pki"
	"tracefold/internal/tools/check"
	"tracefold/internal/tools/cluster"
	"tracefold/internal/tools/load"
	"tracefold/internal/tools/workload"
)

// underLoad runs faults while a light load is sent for d, and then checks the record.
func (s *system) underLoad(d time.Duration, faults func()) {
	var wg sync.WaitGroup
	var acknowledged atomic.Int64
	wg.Go(func() {
		trafficFlows(2 * window)
		eventually(s.t, "spans are acknowledged", func() bool { return acknowledged.Load() > 0 })
		faults()
	})
	s.send(load.Config{Duration: d, OnSecond: func(second load.Second) { acknowledged.Add(second.Spans) }, Workload: workload.Config{
		Seed: 7, SpansPerSecond: 1000, Regions: len(s.regions), Services: workload.SmallServices,
	}})
	wg.Wait()
	s.check(check.Config{})
}

// must is for any goroutine, so it cannot stop the test.
func (s *system) must(err error) {
	if s.t.Helper(); err != nil {
		s.t.Error(err)
	}
}

func (s *system) kill(nodes ...cluster.Process) {
	for _, n := range nodes {
		s.must(s.Signal(n, syscall.SIGKILL))
	}
}

func (s *system) restart(nodes ...cluster.Process) {
	for _, n := range nodes {
		_, err := s.Start(n)
		s.must(err)
	}
	for _, n := range nodes {
		s.must(s.AwaitReady(s.t.Context(), n))
	}
}

// killFor kills nodes, and starts them again after d.
func (s *system) killFor(d time.Duration, nodes ...cluster.Process) {
	s.kill(nodes...)
	faultLasts(d)
	s.restart(nodes...)
}

func (s *system) link(region, action string) {
	resp, err := http.Post("http://"+s.Select(cluster.RoleLink, region)[0].HTTP+"/"+action, "", nil)
	if s.must(err); err == nil {
		resp.Body.Close()
	}
}

// regionStatus is what the first edge says of r1.
func (s *system) regionStatus() (status edge.Status) {
	(&system{t: s.t, center: "http://" + s.edges()[0].HTTP}).get(edge.StatusPath, &status)
	return status
}

// leader returns the edge that leads r1.
func (s *system) leader() (leader cluster.Process) {
	s.awaitRegion("an edge leads", func(status edge.Status) bool {
		return slices.ContainsFunc(s.edges(), func(n cluster.Process) bool { leader = n; return n.Name == status.Leader })
	})
	return leader
}

func (s *system) run(args ...string) string {
	out, err := exec.Command(binary, args...).CombinedOutput()
	if err != nil {
		s.t.Errorf("tracefold %v: %v\n%s", args, err, out)
	}
	return string(out)
}

func TestKilledEdgeCutLinkAndKilledCenter(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 2, Edges: 3, Centers: 3, Delay: 75 * time.Millisecond})
	s.underLoad(45*time.Second, func() {
		victim, center := s.leader(), s.Select(pki.Center, "")[1]
		s.link("r2", "cut")
		s.killFor(15*time.Second, victim, center)
		s.link("r2", "heal")
	})
	if out := s.run("status", "--center", s.center); strings.Count(out, "3 of 3 up") != 2 {
		t.Error(out)
	}
}

func TestLeaderPausedPastItsLease(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	s.underLoad(40*time.Second, func() { s.pause(18*time.Second, s.leader()) })
}

func TestEveryProcessKilledAtOnce(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	s.underLoad(40*time.Second, func() {
		trafficFlows(2 * window)
		s.killFor(window, s.Nodes...)
	})
}

func TestVotersReturnWithAnEmptyAndAnOldDisk(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 3})
	s.underLoad(45*time.Second, func() {
		wiped, old := s.leader(), s.Select(pki.Center, "")[0]
		backup := filepath.Join(s.dirBesideData(), "backup")
		s.kill(wiped, old)
		s.must(os.RemoveAll(wiped.DataDir))
		s.must(os.CopyFS(backup, os.DirFS(old.DataDir)))
		s.restart(wiped, old)
		s.trafficArrives(4 * window)
		s.kill(old)
		s.must(os.RemoveAll(old.DataDir))
		s.must(os.Rename(backup, old.DataDir))
		s.restart(old)
	})
}

func TestDrainedNodeLeavesForGood(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 4, Centers: 1})
	edges := s.Select(pki.Edge, "r1")
	config := edges[0].Command[len(edges[0].Command)-1]
	s.underLoad(40*time.Second, func() {
		s.run("drain", "--config", config, edges[3].Name)
		betweenFaults(3 * window)
		s.must(s.Signal(edges[3], syscall.SIGTERM))
		faultLasts(3 * window)
		s.run("forget", "--config", config, edges[3].Name)
	})
	if out := s.run("status", "--edge", edges[0].HTTP); !strings.Contains(out, "3 of 3 up") {
		t.Error(out)
	}
}
