package test

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"tracefold/internal/tools/cluster"
)

func TestAForgottenVoterStaysOutUntilThatIsUndone(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 3})
	config, gone := configPath(s.centers()[0]), s.centers()[2]
	s.must(s.Signal(gone, syscall.SIGTERM))
	s.awaitLog(gone, "Stopped")
	eventually(t, "it is forgotten", func() bool {
		return exec.CommandContext(t.Context(), binary, "forget", "--config", config, gone.Name).Run() == nil
	})
	out, err := exec.CommandContext(t.Context(), gone.Command[0], gone.Command[1:]...).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "forget --undo "+gone.Name) {
		t.Fatalf("%v: %s", err, out)
	}
	s.run("forget", "--undo", "--config", config, gone.Name)
	s.restart(gone)
}

// Y112: the alert on restarts reads this metric.
func TestARestartWithinOneProcessShowsInTheMetrics(t *testing.T) {
	s := up(t, cluster.Local{Regions: 1, Edges: 1, Centers: 3})
	n := s.centers()[0]
	started := s.metric(n, "tracefold_start_time_seconds")
	s.killFor(0, s.centers()[1:]...) // the group must start again, and n with it
	s.awaitLog(n, "Joining the group again")
	s.must(s.AwaitReady(t.Context(), n))
	if again := s.metric(n, "tracefold_start_time_seconds"); again <= started {
		t.Errorf("%s has joined again, and says that it started at %.0f", n.Name, again)
	}
}
