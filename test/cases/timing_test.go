package cases

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

// Each run takes up to two minutes of CPU, and a large one about five.
func TestWorkloadsMeetTheirTimingGates(t *testing.T) {
	if *which != "all" {
		t.Skip("it runs only with -cases all")
	}
	run := func(t *testing.T, args string) {
		cmd := exec.CommandContext(t.Context(), "go", strings.Fields("run tracefold/cmd/tracefold fidelity --workload "+args)...)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s", out)
		}
	}
	t.Run("messy", func(t *testing.T) { run(t, "messy --seed 91104 --rate 30000 --services 400") })
	t.Run("fleet", func(t *testing.T) { run(t, "fleet --seed 91102 --rate 30000 --services 400") })
	t.Run("small", func(t *testing.T) {
		run(t, "messy --seed 91114 --rate 10000 --services 24 --regions 2 --window 20s --windows 2 --shards 2")
	})
	// In these, most trees are not timed.
	t.Run("large", func(t *testing.T) { run(t, "messy --seed 77001 --rate 150000 --services 800 --no-profiles") })
	t.Run("large fleet", func(t *testing.T) { run(t, "fleet --seed 77002 --rate 150000 --services 800 --no-profiles") })
	t.Run("two regions", func(t *testing.T) {
		testenv.KnownBugWithin(t, time.Hour, "H6", `missed gates: .*after_root`)
		run(t, "reference --seed 70211 --regions 2 --rate 70000 --services 400 --no-profiles")
	})
}
