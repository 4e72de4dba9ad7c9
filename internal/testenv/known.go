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
	// knownLimit is how long a marked test may take, unless it has its own limit. It allows for a busy machine.
	knownLimit = 30 * time.Minute
)

// A Bug says how a test is expected to fail.
type Bug struct {
	IDs     string // of files in journal/bugs
	Failure string // a regular expression that the failed test's output must match
	Race    bool   // whether the test may also pass
}

// Judge ends a test of the bug. It skips it if the outcome is the expected one, and fails it otherwise.
func (b Bug) Judge(t *testing.T, failed bool, output string) {
	t.Helper()
	verdict, expected := "still shows", true
	switch {
	case os.Getenv(strictSwitch) != "":
		if failed {
			t.Fatal(output)
		}
		return
	case failed && !regexp.MustCompile(b.Failure).MatchString(output):
		verdict, expected = fmt.Sprintf("is not why its test failed, as nothing matches %#q", b.Failure), false
	case !failed && b.Race:
		verdict = "did not show in this run"
	case !failed:
		verdict, expected = "did not show: if it is fixed, remove its mark", false
	}
	line := fmt.Sprintf("known bug %s %s (%s)", b.IDs, verdict, t.Name())
	if err := report(line); err != nil {
		t.Log(err)
	}
	if !expected {
		t.Fatalf("%s\n%s", line, output)
	}
	t.Skipf("%s\n%s", line, output[max(0, len(output)-4000):])
}

// KnownBug marks a test as expected to fail, because it asserts what the open bugs with these ids break.
// Call it first, or just after t.Parallel. Once they are fixed, delete the call.
//
// The rest of the test runs in a child process. If that fails with output that matches the regular expression failure,
// this test is skipped. If it passes, crashes, hangs or fails in another way, this test fails.
// With KNOWN_BUGS_FAIL=1 the call does nothing.
func KnownBug(t *testing.T, ids, failure string) {
	t.Helper()
	KnownBugWithin(t, knownLimit, ids, failure)
}

// KnownBugWithin is KnownBug for a test that may take as long as limit.
func KnownBugWithin(t *testing.T, limit time.Duration, ids, failure string) {
	t.Helper()
	Bug{IDs: ids, Failure: failure}.expect(t, limit)
}

// KnownRace is KnownBug for a bug that need not show in every run, so its test may also pass.
func KnownRace(t *testing.T, ids, failure string) {
	t.Helper()
	Bug{IDs: ids, Failure: failure, Race: true}.expect(t, knownLimit)
}

func (b Bug) expect(t *testing.T, limit time.Duration) {
	t.Helper()
	if os.Getenv(strictSwitch) == "" {
		failed, output := runAlone(t, limit)
		b.Judge(t, failed, output)
	}
}

// runAlone runs t as an ordinary test in a process of its own. It returns only if that test passed or failed.
func runAlone(t *testing.T, limit time.Duration) (failed bool, output string) {
	t.Helper()
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	// Not t.TempDir, which fails the test if something that outlives the child keeps it from being removed.
	dir, err := os.MkdirTemp("", "known-")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(t.Context(), 2*limit+time.Second) // the child's own limit does not cover its TestMain
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.v", "-test.timeout="+limit.String(), "-test.run="+strings.Join(levels, "/"))
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || f.Name == "test.short" {
			child.Args = append(child.Args, "-"+f.Name+"="+f.Value.String())
		}
	})
	child.Env = append(os.Environ(), strictSwitch+"=1", "TMPDIR="+dir)
	// A test that panics leaves its own children behind, so they get a group that can be ended.
	child.SysProcAttr, child.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, 20*time.Second // a busy machine can take seconds to read the last output
	out, err := child.CombinedOutput()
	if child.Process != nil {
		_ = syscall.Kill(-child.Process.Pid, syscall.SIGKILL) // fails if none is left
	}
	output = string(out)
	ended := func(how string) bool { return strings.Contains(output, "--- "+how+": "+t.Name()+" (") }
	switch {
	case ctx.Err() != nil || strings.Contains(output, "\npanic: ") || strings.Contains(output, "\nfatal error: "):
		t.Fatalf("the test of a known bug crashed or hung:\n%s", output)
	case ended("SKIP"):
		t.Skipf("the test of a known bug skipped itself:\n%s", output)
	case strings.Contains(output, "WARNING: DATA RACE"):
		t.Fatalf("the test of a known bug has a data race:\n%s", output)
	case !ended("FAIL") && !ended("PASS"):
		t.Fatalf("the test of a known bug did not run to its end: %v\n%s", err, output)
	}
	return ended("FAIL"), output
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
