// Package testenv gives tests the programs and the public data that they use, and clocks for benchmarks.
package testenv

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Program returns the path of a program. Without it the test is skipped, or in CI fails.
func Program(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "" {
		t.Fatalf("%v; .ci/run should have installed it", err)
	} else if err != nil {
		t.Skip(name, " is not in PATH")
	}
	return path
}

// Captures returns the files that match pattern in ../shared/data, beside the
// repository. Without any the test is skipped, as they are not ours to ship.
func Captures(t testing.TB, pattern string) []string {
	t.Helper()
	module, err := exec.CommandContext(t.Context(), "go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(string(module)), "../shared/data", pattern))
	if err != nil {
		t.Fatal(err)
	} else if len(paths) == 0 {
		t.Skipf("../shared/data has no %s", pattern)
	}
	return paths
}
