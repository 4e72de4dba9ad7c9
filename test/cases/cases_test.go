// Package cases holds scripts that show open bugs on real processes. They are long and need root and Python,
// so they run only when asked:
//
//	go test ./test/cases -v -timeout 0 -parallel 4 -cases [-run /promql_no_timeout]
//
// The script run, beside this file, runs them without Go's tests, and with --control leaves out their triggers.
package cases

import (
	"flag"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

var asked = flag.Bool("cases", false, "run the scripts")

// When a bug is fixed and has an ordinary test, delete its rows and their scripts. A row without bugs must pass.
var cases = []struct{ bugs, script string }{
	{script: "voters/given_up_start_first.py"},
	{script: "voters/shrink_to_one.py"},
}

func TestCases(t *testing.T) {
	if !*asked {
		t.Skip("the scripts run only with -cases")
	}
	for _, c := range cases {
		t.Run(strings.TrimSuffix(path.Base(c.script), ".py"), func(t *testing.T) {
			t.Parallel()
			if c.bugs != "" {
				testenv.KnownBugWithin(t, 2*time.Hour, c.bugs) // run has its own limit
			}
			cmd := exec.CommandContext(t.Context(), "test/cases/run", c.script)
			cmd.Dir = "../.."
			out, err := cmd.CombinedOutput()
			if strings.Contains("\n"+string(out), "\nBUG ") || err != nil && c.bugs == "" {
				t.Errorf("%s", out)
			} else if err != nil {
				t.Skipf("the script gave no verdict: %v\n%s", err, out)
			}
		})
	}
}

func TestEveryScriptHasItsRow(t *testing.T) {
	scripts, err := filepath.Glob("*/*.py")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		if _, err := os.Stat(c.script); err != nil {
			t.Error(err)
		}
		scripts = slices.DeleteFunc(scripts, func(s string) bool { return s == c.script })
	}
	for _, s := range scripts {
		if path.Base(s) != "lib.py" {
			t.Errorf("%s has no row", s)
		}
	}
}

// Each run takes up to two minutes of CPU, and the large one about five.
func TestWorkloadsMeetTheirTimingGates(t *testing.T) {
	if !*asked {
		t.Skip("it runs only with -cases")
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
	t.Run("large", func(t *testing.T) { // most of its trees are not timed
		testenv.KnownBugWithin(t, time.Hour, "H6")
		run(t, "messy --seed 77001 --rate 150000 --services 800 --no-profiles")
	})
}
