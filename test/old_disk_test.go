package test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tracefold/internal/node/pki"
	"tracefold/internal/tools/cluster"
	"tracefold/test/audit"
)

// startOnAnOldDisk lets the second and third nodes work on without the first, kills them, and
// starts the first with an earlier copy of the second. It returns once both say that they wait.
func (s *system) startOnAnOldDisk(nodes []cluster.Process) {
	a, b, c := nodes[0], nodes[1], nodes[2]
	s.kill(a)
	faultLasts(window)
	s.etcdLeader(nodes[1:])
	s.must(s.Signal(b, syscall.SIGSTOP))
	restore := s.backUp(b)
	s.must(s.Signal(b, syscall.SIGCONT))
	copied := time.Now()
	faultLasts(settle)
	if b.Role == pki.Edge {
		s.awaitCommitted(copied) // its link is cut
	} else {
		s.awaitDecided(copied)
	}
	s.kill(b, c)
	restore()
	for _, n := range nodes[:2] {
		_, err := s.Start(n)
		s.must(err)
	}
	faultLasts(3 * window) // well past the time for which voters wait for one that is merely slow
	for _, n := range nodes[:2] {
		eventually(s.t, n.Name+" says what it waits for", func() bool {
			resp, err := http.Get("http://" + n.HTTP + "/readyz")
			if err != nil {
				return false
			}
			defer resp.Body.Close()
			text, _ := io.ReadAll(resp.Body)
			if resp.StatusCode == http.StatusOK {
				s.t.Fatalf("%s serves, although only %s has all the data", n.Name, c.Name)
			}
			return strings.Contains(string(text), "only "+c.Name) && strings.Contains(string(text), "stop-waiting")
		})
	}
}

func (s *system) awaitReady(nodes []cluster.Process) {
	for _, n := range nodes {
		s.must(s.AwaitReady(s.t.Context(), n))
	}
}

func TestOneOldDiskOfARegionLosesNothing(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	s.audited(audit.Config{}, func(*audit.Audit) {
		s.link("r1", "cut")
		s.startOnAnOldDisk(s.edges())
		s.restart(s.edges()[2])
		s.awaitReady(s.edges())
		s.link("r1", "heal")
	})
}

func TestOneOldDiskOfTheCenterLosesNothing(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 1, Centers: 3})
	s.audited(audit.Config{}, func(*audit.Audit) {
		s.startOnAnOldDisk(s.centers())
		s.restart(s.centers()[2])
		s.awaitReady(s.centers())
	})
}

func TestWhatIsLostWhenTheOperatorStopsWaitingIsMarked(t *testing.T) {
	s := upOnDisk(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	record := s.audited(mayLose, func(a *audit.Audit) {
		safe := s.confirmedUntil()
		s.link("r1", "cut")
		s.startOnAnOldDisk(s.edges())
		a.Destroyed(safe)
		s.run("stop-waiting", "--config", configPath(s.edges()[0]))
		s.awaitReady(s.edges()[:2])
		s.link("r1", "heal")
		s.restart(s.edges()[2])
	})
	if !slices.ContainsFunc(finalWindows(record), func(w audit.Window) bool { return strings.Contains(strings.Join(w.Incomplete, "\n"), "lost") }) {
		t.Error("no window says that data may be lost")
	}
}
