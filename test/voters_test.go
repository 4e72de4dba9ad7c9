package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"tracefold/internal/node/config"
	"tracefold/internal/testenv"
	"tracefold/internal/tools/cluster"
)

func TestAForgottenVoterShowsAsAway(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 4, Centers: 1})
	first, gone := s.edges()[0], s.edges()[2]
	s.kill(gone)
	eventually(t, "it is forgotten, and the operator is told of its seat", func() bool {
		out, err := exec.CommandContext(t.Context(), binary, "forget", "--config", configPath(first), gone.Name).Output()
		return err == nil && strings.Contains(string(out), "still a voter")
	})
	if out := s.run("status", "--edge", "http://"+first.HTTP); !strings.Contains(out, "3 of 4 up") || !strings.Contains(out, "none to spare") {
		t.Fatal(out)
	}
}

// The nodes keep their configurations and keep running, while every voter but one is replaced and then the region shrinks to that one.
func TestVotersChangeUnderLoad(t *testing.T) {
	testenv.Long(t)
	s := up(t, cluster.Local{Regions: 1, Edges: 5, Centers: 1})
	first := configPath(s.edges()[0])
	voters := func(want string, args ...string) {
		t.Helper()
		if out := s.run(append([]string{"voters"}, append(args, "--config", first)...)...); !strings.Contains(out, "The voters are "+want+".") {
			t.Fatal(out)
		}
	}
	s.underLoad(10*window, func() {
		trafficFlows(window)
		voters("r1-edge-1, r1-edge-2, r1-edge-3")
		voters("r1-edge-1, r1-edge-2, r1-edge-3, r1-edge-4, r1-edge-5", "add", "r1-edge-4", "r1-edge-5")
		betweenFaults(window)
		voters("r1-edge-1, r1-edge-4, r1-edge-5", "remove", "r1-edge-2", "r1-edge-3")
		betweenFaults(window)
		voters("r1-edge-5", "remove", "r1-edge-1", "r1-edge-4")
	})
	for _, n := range s.edges() {
		if log, _ := os.ReadFile(n.Log); troubled.Match(log) {
			t.Errorf("%s did not carry on: %s", n.Name, troubled.Find(log))
		}
	}
}

func TestAnEdgeWithAnotherGraceStaysOut(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 3, Centers: 1})
	odd := s.edges()[0]
	s.kill(odd)
	s.must(config.Set(configPath(odd), "grace", "4m"))
	_, err := s.Start(odd)
	s.must(err)
	s.awaitLog(odd, "grace 4m0s, but most voters have")
	s.must(s.AwaitReady(t.Context(), s.edges()[1]))
}
