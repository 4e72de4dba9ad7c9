package testenv

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	// strictSwitch, when set, makes the tests of known bugs ordinary ones.
	strictSwitch = "KNOWN_BUGS_FAIL"
	// reportSwitch names a file that gets a line for each test of a known bug.
	reportSwitch = "KNOWN_BUGS_REPORT"
	// knownLimit is how long a marked test may take, unless it has its own limit.
	knownLimit = 5 * time.Minute
)

// KnownBug marks a test as expected to fail, because it asserts what the open bugs with these ids break.
// Call it first, or just after t.Parallel. Once they are fixed, delete the call.
//
// The rest of the test runs in a child process, so that not even a panic or a hang fails this one, which
// is skipped with the outcome as its reason. With KNOWN_BUGS_FAIL=1 the call does nothing.
func KnownBug(t *testing.T, ids ...string) {
	t.Helper()
	KnownBugWithin(t, knownLimit, ids...)
}

// KnownBugWithin is KnownBug for a test that may take as long as limit.
func KnownBugWithin(t *testing.T, limit time.Duration, ids ...string) {
	t.Helper()
	if os.Getenv(strictSwitch) != "" {
		return
	}
	verdict, output := runAlone(t, limit)
	line := fmt.Sprintf("known bug %s %s (%s)", strings.Join(ids, ", "), verdict, t.Name())
	if err := report(line); err != nil {
		t.Log(err)
	}
	t.Skipf("%s\n%s", line, output[max(0, len(output)-4000):])
}

// runAlone runs t as an ordinary test in a process of its own, and says what became of it.
func runAlone(t *testing.T, limit time.Duration) (verdict, output string) {
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	// Not t.TempDir, which fails the test if something that outlives the child keeps it from being removed.
	dir, err := os.MkdirTemp("", "known-")
	if err != nil {
		return fmt.Sprintf("was not tried: %v", err), ""
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(t.Context(), 2*limit+time.Second) // the child's own limit does not cover its TestMain
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.timeout="+limit.String(), "-test.run="+strings.Join(levels, "/"))
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			child.Args = append(child.Args, "-"+f.Name+"="+f.Value.String())
		}
	})
	child.Env = append(os.Environ(), strictSwitch+"=1", "TMPDIR="+dir)
	// A test that panics leaves its own children behind, so they get a group that can be ended.
	child.SysProcAttr, child.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	out, err := child.CombinedOutput()
	if child.Process != nil {
		_ = syscall.Kill(-child.Process.Pid, syscall.SIGKILL) // fails if none is left
	}
	output = string(out)
	ended := func(how string) bool { return strings.Contains(output, "--- "+how+": "+t.Name()+" (") }
	switch {
	case ctx.Err() != nil || strings.Contains(output, "\npanic: ") || strings.Contains(output, "\nfatal error: "):
		return "ended its test with a crash or a hang", output
	case ended("FAIL"):
		return "still shows", output
	case ended("PASS"):
		return "DID NOT SHOW: if it is fixed, remove its mark", output
	case ended("SKIP"):
		return "was not tried, as its test skipped itself", output
	}
	return fmt.Sprintf("was not tried, as its test did not run: %v", err), output
}

func report(line string) error {
	path := os.Getenv(reportSwitch)
	if path == "" {
		return nil
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = fmt.Fprintln(f, line)
	return err
}
