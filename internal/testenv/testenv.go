// Package testenv gives tests the programs and the public data that they use, clocks for benchmarks, and the mark for known bugs.
package testenv

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Lacks skips a test for which the machine lacks something. In CI, which must have it all, the test fails.
func Lacks(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}

// Long marks a test that takes over about five seconds.
// The quick run, which passes -short, skips it. The full run does not.
func Long(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("a long test")
	}
}

// Program returns the path of a program, which .ci/run installs.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		Lacks(t, "%v", err)
	}
	return path
}

// Captures returns the files that match pattern in ../shared/data, beside the
// repository. They are not ours to ship, so without them the test is skipped, except in CI.
func Captures(t testing.TB, pattern string) []string {
	t.Helper()
	module, err := exec.CommandContext(t.Context(), "go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	dir := filepath.Join(filepath.Dir(string(module)), "../shared/data")
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	if err != nil {
		t.Fatal(err)
	} else if len(paths) == 0 {
		Lacks(t, "../shared/data has no %s", pattern)
	}
	return paths
}
