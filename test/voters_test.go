package test

import (
	"os/exec"
	"strings"
	"testing"

	"tracefold/internal/node/config"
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
