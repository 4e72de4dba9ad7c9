// Package cases runs scripts that show bugs, open or fixed, on real processes. They need root and Python.
// table.txt says how each must end, and docs/internals/testing.md how to run them.
package cases

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/testenv"
)

var (
	which   = flag.String("cases", "", `the rows of table.txt to run: "always" or "all"`)
	control = flag.Bool("control", false, "leave out each script's trigger, so that it must pass")
)

const root = "../.."

var (
	rowFormat    = regexp.MustCompile(`^([^|]+) \| (always|asked) \| (\S+)([^|]*) \| (?:passes|(fails|may fail): (.+))$`)
	needsRelease = regexp.MustCompile(`TRACEFOLD_732BADBD|\bold\(\)`)
)

type row struct {
	script string
	flags  []string
	always bool
	bug    testenv.Bug // has no Failure if the script must pass
}

func table(t *testing.T) (rows []row) {
	for line := range strings.Lines(read(t, "table.txt")) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		m := rowFormat.FindStringSubmatch(line)
		if m == nil {
			t.Fatalf("table.txt has a malformed row: %s", line)
		}
		if _, err := regexp.Compile(m[6]); err != nil {
			t.Fatalf("table.txt: %v", err)
		}
		rows = append(rows, row{m[3], strings.Fields(m[4]), m[2] == "always", testenv.Bug{IDs: m[1], Failure: m[6], Race: m[5] == "may fail"}})
	}
	return rows
}

func TestCases(t *testing.T) {
	if *which == "" {
		t.Skip("the scripts run only with -cases")
	}
	env := append(os.Environ(), "TRACEFOLD="+testenv.Build(t, root), "COLLECTOR_YAML="+abs(t, root+"/deploy/collector.yaml"), "ALERTS="+abs(t, root+"/deploy/alerts.yaml"),
		"PYTHONPATH="+abs(t, "."), "PYTHONDONTWRITEBYTECODE=1", "PYTHONUNBUFFERED=1")
	for _, r := range table(t) {
		if !r.always && *which != "all" {
			continue
		}
		t.Run(strings.Join(append([]string{strings.ReplaceAll(r.script, "/", ".")}, r.flags...), ""), func(t *testing.T) {
			t.Parallel()
			switch failed, output := r.run(t, slices.Clone(env)); {
			case r.bug.Failure != "" && !*control:
				r.bug.Judge(t, failed, output)
			case failed:
				t.Error(output)
			}
		})
	}
}

// run returns a script's verdict, and fails the test if it gives none.
// The script has its own network, mounts and process ids, so nothing that it starts outlives it.
func (r row) run(t *testing.T, env []string) (failed bool, output string) {
	source := read(t, r.script+".py")
	if needsRelease.MatchString(source) {
		env = append(env, "TRACEFOLD_732BADBD="+testenv.BuildRelease(t, root, "732badbd"))
	}
	for _, release := range []string{"2416ff7", "c298602d", "0ab53f81"} {
		if variable := "TRACEFOLD_" + strings.ToUpper(release); strings.Contains(source, variable) {
			env = append(env, variable+"="+testenv.BuildRelease(t, root, release))
		}
	}
	if strings.Contains(source, "OTELCOL") {
		env = append(env, "OTELCOL="+testenv.Program(t, "otelcol"))
	}
	limit := 45 * time.Minute
	if r.always {
		limit = 10 * time.Minute
	}
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	// The shell stays as the first process, which signals treat differently.
	cmd := exec.CommandContext(ctx, testenv.Program(t, "unshare"), "--net", "--pid", "--mount-proc", "--kill-child",
		"sh", "-c", `ip link set lo up || exit 2; "$@"; exit $?`, "-", testenv.Program(t, "python3"), abs(t, r.script+".py"))
	cmd.Args = append(cmd.Args, r.flags...)
	cmd.Env = slices.Concat(env, []string{"TMPDIR=" + t.TempDir()})
	if *control {
		cmd.Args = append(cmd.Args, "--control")
	}
	out, err := cmd.CombinedOutput()
	if output = string(out); err != nil && (cmd.ProcessState.ExitCode() != 1 || strings.Contains("\n"+output, "\nTraceback")) {
		t.Fatalf("the script gave no verdict: %v\n%s", err, out)
	}
	return err != nil, output
}

func TestEveryScriptHasItsRow(t *testing.T) {
	scripts, err := filepath.Glob("*/*.py")
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range table(t) {
		if _, err := os.Stat(r.script + ".py"); err != nil {
			t.Error(err)
		}
		scripts = slices.DeleteFunc(scripts, func(s string) bool { return s == r.script+".py" })
	}
	for _, s := range scripts {
		if filepath.Base(s) != "lib.py" {
			t.Errorf("%s has no row", s)
		}
	}
}

func read(t *testing.T, path string) string {
	b, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(b)
}

func abs(t *testing.T, path string) string {
	path, err := filepath.Abs(path)
	if err != nil {
		t.Fatal(err)
	}
	return path
}
